// Blocking calls to one etcd member.
#pragma once

#include <grpcpp/grpcpp.h>

#include <optional>
#include <vector>

#include "etcd.grpc.pb.h"
#include "metadata/consensus_log.h"
#include "metadata/log_format.h"
#include "security/etcd_certificates.h"

namespace fairfs {

inline constexpr uint64_t kEtcdPageEntryCount = 32;

// Decodes the result of a read of the head key. A missing key is an empty log.
Result<LogHead> DecodeHead(const Result<etcdserverpb::RangeResponse>& response);

// Thread-safe.
class EtcdConnection {
 public:
  template <typename Stub, typename Request, typename Response>
  using Method = grpc::Status (Stub::*)(grpc::ClientContext*, const Request&, Response*);

  // With `key`, uses mutual TLS.
  EtcdConnection(Address address, const std::optional<ClusterKey>& key);

  // A call on a failed channel returns at once, and gRPC advances a handshake only while a thread waits on
  // the channel, or else every 5 s. At that rate TLS never completes within gRPC's connection timeout.
  void WaitUntilConnected(Duration timeout) const {
    channel_->WaitForConnected(std::chrono::system_clock::now() + timeout);
  }

  // Fails with kDeadlineExceeded after `timeout`, and otherwise with kOutcomeUnknown.
  template <typename Stub, typename Request, typename Response>
  Result<Response> Call(Method<Stub, Request, Response> method, const Request& request, Duration timeout,
                        bool needs_leader = true) const {
    WaitUntilConnected(kConnectionWait);
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + timeout);
    if (needs_leader) context.AddMetadata("hasleader", "true");  // A member without a leader refuses at once.
    Response response;
    const grpc::Status status =
        (*std::get<std::unique_ptr<Stub>>(stubs_).*method)(&context, request, &response);
    if (status.ok()) return response;
    const bool has_timed_out = status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED;
    return MakeError(has_timed_out ? ErrorCode::kDeadlineExceeded : ErrorCode::kOutcomeUnknown,
                     "etcd at {}: {}", address_, status.error_message());
  }

  // Returns the member's --quota-backend-bytes, which only its metrics reveal. Blocks SIGPIPE in this thread.
  Result<double> FetchQuotaBytes(Duration timeout) const;

 private:
  static constexpr Duration kConnectionWait = 50ms;

  const Address address_;
  std::optional<TlsCredentials> tls_;
  std::shared_ptr<grpc::Channel> channel_;
  std::tuple<std::unique_ptr<etcdserverpb::KV::Stub>, std::unique_ptr<etcdserverpb::Maintenance::Stub>,
             std::unique_ptr<etcdserverpb::Cluster::Stub>>
      stubs_;
};

struct EtcdHead {
  LogHead head;
  int64_t revision = 0;  // Of the member's database.
};

// Makes a linearizable read.
Result<EtcdHead> FetchHead(const EtcdConnection& member, const EtcdKeys& keys, Duration timeout);

// etcd has no checksum of a value, and each member compares an append with its own copy of the head. So a
// member with a damaged head forks, and keeps answering. Succeeds once one of `others` confirms `observed`,
// which `member` has returned. Otherwise fails with kCorrupt if one contradicts it, or else with
// kUnavailable.
Result<void> ConfirmHead(const EtcdConnection& member, const EtcdHead& observed,
                         const std::vector<const EtcdConnection*>& others, const EtcdKeys& keys);

}  // namespace fairfs
