// A simulated cluster in which messages carry the fields that a later release has appended.
#include "request_list.h"
#include "simulation/scenario.h"

namespace fairfs {
namespace {

// Follows the known fields of each body and each extensible struct.
constexpr std::string_view kUnknownFields = "\xff\xff\xff\xff\xff";

template <typename T>
std::string EncodeWithUnknownFields(const T& value);

template <typename T>
void AppendWithUnknownFields(const T& value, std::string& output) {
  using namespace codec_internal;
  if constexpr (Extensible<T>) {
    AppendEncoded(EncodeWithUnknownFields(value), output);
  } else if constexpr (kIsInstance<T, std::vector>) {
    AppendEncoded(static_cast<uint32_t>(value.size()), output);
    for (const auto& element : value) AppendWithUnknownFields(element, output);
  } else if constexpr (kIsInstance<T, std::optional>) {
    AppendEncoded(value.has_value(), output);
    if (value) AppendWithUnknownFields(*value, output);
  } else if constexpr (std::is_aggregate_v<T> && !kIsArray<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { AppendWithUnknownFields(field, output); });
  } else {
    AppendEncoded(value, output);
  }
}

template <typename T>
std::string EncodeWithUnknownFields(const T& value) {
  std::string output;
  if constexpr (!std::is_empty_v<T>)
    boost::pfr::for_each_field(value, [&](const auto& field) { AppendWithUnknownFields(field, output); });
  return output.append(kUnknownFields);
}

template <typename Body>
void AddUnknownFields(std::string& body) {
  const std::string extended = EncodeWithUnknownFields(Decode<Body>(body).value());
  EXPECT_TRUE(Encode(DecodeMessage<Body>(extended).value()) == body) << typeid(Body).name();
  body = extended;
}

struct Extenders {
  void (*extend_request)(std::string& body) = nullptr;
  void (*extend_reply)(std::string& body) = nullptr;
};

template <typename... Requests>
std::map<MessageType, Extenders> BuildExtenders(std::type_identity<std::tuple<Requests...>>) {
  return {{Requests::kType, {AddUnknownFields<Requests>, AddUnknownFields<typename Requests::Reply>}}...};
}

using LaterReleaseTest = Scenario;

TEST_F(LaterReleaseTest, ServersRestartOneAtATimeUnderLoadWhileAllMessagesHaveUnknownFields) {
  StartCluster();
  const auto types = std::make_shared<std::set<MessageType>>();
  cluster_->network().InterceptOutgoing(
      [types, extenders = BuildExtenders(std::type_identity<RequestList>())](const InterceptedCall& call) {
        types->insert(call.request.type);
        const Extenders extender = extenders.at(call.request.type);
        extender.extend_request(call.request.body);
        call.done = [extender, done = std::move(call.done)](Result<Message> reply) mutable {
          if (reply) extender.extend_reply(reply->body);
          done(std::move(reply));
        };
      });

  const auto restart_under_load = [&](SimulatedHost& host) {
    const OperationId interrupted_write = Submit(0, MakeWrite(kLength));
    host.CutPower();
    ExpectData(1, Run(0, MakeWrite()).id);
    host.Start();
    ExpectSuccess(interrupted_write);
    Run(1, MakeWrite(4 * kMiB));
    Run(0, MakeTruncation(kLength));
    const Result<ClusterStatus> status = cluster_->WaitUntilSettled();
    ASSERT_OK(status);
    EXPECT_OK(cluster_->CheckReplicasAreEqual(status->map));
  };
  for (SimulatedHost& host : cluster_->metadata_hosts()) restart_under_load(host);
  for (SimulatedHost& host : cluster_->storage_hosts()) restart_under_load(host);
  EXPECT_THAT(*types,
              testing::IsSupersetOf({WriteRequest::kType, HeartbeatRequest::kType, FetchRequest::kType,
                                     TruncateRequest::kType, GetReplicaStatusRequest::kType}));
}

}  // namespace
}  // namespace fairfs
