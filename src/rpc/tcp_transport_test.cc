#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <poll.h>

#include <random>

#include "rpc/authenticator.h"
#include "rpc/frame.h"
#include "rpc/loop_test_support.h"
#include "rpc/socket.h"

namespace fairfs {
namespace {

using testing::HasSubstr;

enum RequestType : uint16_t { kEcho = 1, kFail, kHold, kLargeReply };

std::string GenerateBytes(size_t size, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

std::string EncodeRequest(Message message) {
  const Frame frame{FrameKind::kRequest, 1, std::move(message)};
  const EncodedFrameHeader header = EncodeFrameHeader(frame);
  return std::string(header.data(), header.size()) + frame.message.body +
         std::string(frame.message.payload.view());
}

// The client names its uid, and the server accepts that.
class UidAuthenticator final : public Authenticator {
 public:
  explicit UidAuthenticator(uint32_t uid = 0) : uid_(uid) {}

  std::unique_ptr<Handshake> StartClientHandshake(const Address&) const override {
    return std::make_unique<UidHandshake>(uid_, /*step_count=*/2);
  }
  std::unique_ptr<Handshake> StartServerHandshake(const Address&) const override {
    return std::make_unique<UidHandshake>(uid_, /*step_count=*/1);
  }

 private:
  class UidHandshake final : public Handshake {
   public:
    UidHandshake(uint32_t uid, int step_count) : uid_(uid), step_count_(step_count) {}

    Result<std::string> Advance(std::string_view input) override {
      --step_count_;
      if (!input.empty()) uid_ = std::stoul(std::string(input));
      return std::to_string(uid_);
    }
    bool MayBlock() const override { return false; }
    bool IsComplete() const override { return step_count_ == 0; }
    Peer GetPeer() const override { return {.is_server = false, .uid = uid_}; }

   private:
    uint32_t uid_;
    int step_count_;
  };

  const uint32_t uid_;
};

class TcpTransportTest : public testing::Test {
 protected:
  void StartServer(const TransportOptions& options = {}, const Address& address = "127.0.0.1:0") {
    server_ = loop_->CreateTransport(options);
    const Result<Address> bound =
        server_->Listen(address, [this](const Peer&, Message request, Callback<Message> done) {
          ++request_count_;
          if (request.type == kFail) return done(MakeError(ErrorCode::kNoSpace, "disk 3 is full"));
          if (request.type == kHold) return held_.push_back(std::move(done));
          if (request.type == kLargeReply) request.payload = large_payload_;
          done(std::move(request));
        });
    ASSERT_OK(bound);
    address_ = *bound;
  }

  Result<Message> Call(Message request, Duration timeout = 30s) {
    return WaitForResult<Message>(*loop_, [&](Callback<Message> done) {
      client_->Call(address_, Lane::kData, std::move(request), timeout, std::move(done));
    });
  }

  // Connects to the test's server without a transport, and sends `bytes`.
  FileDescriptor ConnectAndSend(std::string_view bytes) {
    FileDescriptor socket =
        StartConnecting(ResolveAddress(address_, NameLookup::kNumericOnly)->front()).value();
    EXPECT_TRUE(RunUntil(*loop_, [&] {
      const ssize_t size = send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
      bytes.remove_prefix(std::max<ssize_t>(size, 0));
      return bytes.empty();
    }));
    return socket;
  }

  static bool IsClosedByPeer(const FileDescriptor& socket) {
    pollfd entry{.fd = socket.get(), .events = POLLRDHUP};
    return poll(&entry, 1, 0) == 1;
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  std::unique_ptr<Transport> client_ = loop_->CreateTransport({});
  std::unique_ptr<Transport> server_;
  Address address_;
  size_t request_count_ = 0;
  std::vector<Callback<Message>> held_;
  const Buffer large_payload_ = Buffer::CopyFrom(std::string(kMaxMessagePayloadSize, 'x'));
};

TEST_F(TcpTransportTest, CallUsesEagerConnection) {
  StartServer({.max_connection_count = 1});
  client_->Connect(address_, Lane::kData);
  RunFor(*loop_, 5ms);
  EXPECT_OK(Call({kEcho}));
}

TEST_F(TcpTransportTest, PollingLoopHandlesRequestsAndTimers) {
  StartServer();
  loop_->SetIdlePolicy([] { return IdlePolicy{.poll_end_time = TimePoint::max()}; });
  EXPECT_OK(Call({kEcho}));
  EXPECT_THAT(Call({kHold}, 5ms).error().message, HasSubstr("no reply"));
}

TEST_F(TcpTransportTest, SocketDelayPostponesRequestsButNotTimers) {
  StartServer();
  loop_->SetIdlePolicy([] { return IdlePolicy{.socket_delay = 1h}; });
  const FileDescriptor socket = ConnectAndSend(EncodeRequest({kHold}));
  ASSERT_TRUE(RunUntil(*loop_, [&] { return request_count_ == 1; }));
  RunFor(*loop_, 10ms);  // A new connection suspends the delay.

  const std::string request = EncodeRequest({kHold});
  int wait_count = 0;
  int early_wait_count = 0;
  const TimePoint timer_time = loop_->GetTime() + 50ms;
  loop_->SetIdlePolicy([&] {
    // The first wait consumes the wake-up of the previous Stop.
    if (++wait_count == 2) send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL);
    early_wait_count += request_count_ == 2 && loop_->GetTime() < timer_time ? 1 : 0;
    return IdlePolicy{.socket_delay = 1h};
  });
  loop_->ScheduleAt(timer_time, [&] { loop_->Stop(); });
  loop_->Run();
  EXPECT_TRUE(RunUntil(*loop_, [&] { return request_count_ == 2 || wait_count < 2; }));
  EXPECT_EQ(early_wait_count, 0);
}

TEST_F(TcpTransportTest, ConcurrentCallsOfMixedSizesGetTheirOwnReplies) {
  StartServer();
  std::mt19937_64 random(1);
  constexpr size_t kCallCount = 600;
  size_t reply_count = 0;
  // Generated first: under a sanitizer this takes longer than the connect timeout.
  std::vector<Message> requests;
  requests.reserve(kCallCount);
  for (size_t index = 0; index < kCallCount; ++index) {
    requests.push_back({kEcho, GenerateBytes(random() % (1 << random() % 17), index),
                        Buffer::CopyFrom(GenerateBytes(random() % (1 << random() % 21), ~index))});
  }
  for (size_t index = 0; index < kCallCount; ++index) {
    const std::string& body = requests[index].body;
    const Buffer& payload = requests[index].payload;
    client_->Call(address_, static_cast<Lane>(index % 2), {kEcho, body, payload}, 60s,
                  [&, body, payload](Result<Message> reply) {
                    ++reply_count;
                    ASSERT_OK(reply);
                    EXPECT_TRUE(reply->body == body && reply->payload.view() == payload.view());
                  });
  }
  EXPECT_TRUE(RunUntil(*loop_, [&] { return reply_count == kCallCount; }));
}

TEST_F(TcpTransportTest, FramesThatBreakARunOfEqualSizesArriveIntact) {
  StartServer();
  std::mt19937_64 random(1);
  constexpr size_t kPayloadSize = 64 * kKiB;
  const std::vector<FrameSizes> choices = {{100, kPayloadSize},     {99, kPayloadSize},
                                           {101, kPayloadSize},     {100, 0},
                                           {100, kPayloadSize + 1}, {0, 0}};
  size_t pending_count = 0;
  for (int index = 0; index < 1000; ++index) {
    const FrameSizes sizes = choices[random() % 3 != 0 ? 0 : random() % choices.size()];
    const Message request{kEcho, GenerateBytes(sizes.body_size, index),
                          Buffer::CopyFrom(GenerateBytes(sizes.payload_size, ~index))};
    ++pending_count;
    client_->Call(address_, Lane::kData, request, 60s, [&, request](Result<Message> reply) {
      --pending_count;
      ASSERT_OK(reply);
      EXPECT_TRUE(reply->body == request.body && reply->payload.view() == request.payload.view());
    });
    if (random() % 2 == 0) {
      ASSERT_TRUE(RunUntil(*loop_, [&] { return pending_count == 0; }));
    }
  }
  EXPECT_TRUE(RunUntil(*loop_, [&] { return pending_count == 0; }));
}

TEST_F(TcpTransportTest, CarriesLargestMessageAndRefusesLarger) {
  StartServer();
  EXPECT_OK(Call({kEcho, std::string(kMaxMessageBodySize, 'b'), large_payload_}));
  EXPECT_ERROR(Call({kEcho, "", Buffer::Allocate(kMaxMessagePayloadSize + 1)}), ErrorCode::kLimitExceeded);
}

TEST_F(TcpTransportTest, ReturnsHandlerError) {
  StartServer();
  const Result<Message> reply = Call({kFail});
  EXPECT_ERROR(reply, ErrorCode::kNoSpace);
  EXPECT_EQ(reply.error().message, "disk 3 is full");
}

TEST_F(TcpTransportTest, ResolvesHostNames) {
  StartServer({}, "localhost:0");
  EXPECT_THAT(address_, testing::StartsWith("localhost:"));
  EXPECT_OK(Call({kEcho}));
}

TEST_F(TcpTransportTest, MalformedAddressIsNamedInError) {
  address_ = "127.0.0.1:70000";
  EXPECT_THAT(Call({kEcho}).error().message, HasSubstr("port up to 65535"));
  EXPECT_ERROR(client_->Listen("no-port", nullptr), ErrorCode::kInvalidArgument);
}

TEST_F(TcpTransportTest, ServerRestartFailsSentCallAndRefusesUnsentCall) {
  StartServer();
  loop_->SchedulePeriodically(1ms, [this] {
    if (!std::exchange(held_, {}).empty()) server_.reset();
  });
  EXPECT_ERROR(Call({kHold}), ErrorCode::kOutcomeUnknown);
  EXPECT_ERROR(Call({kEcho}), ErrorCode::kUnavailable);
  StartServer({}, address_);
  EXPECT_OK(Call({kEcho}));
}

TEST_F(TcpTransportTest, TimeoutDoesNotFailOtherCallsOnConnection) {
  StartServer();
  std::optional<Result<Message>> slow_reply;
  client_->Call(address_, Lane::kData, {kHold}, 60s,
                [&](Result<Message> reply) { slow_reply = std::move(reply); });
  ASSERT_TRUE(RunUntil(*loop_, [&] { return held_.size() == 1; }));
  EXPECT_ERROR(Call({kHold}, 200ms), ErrorCode::kOutcomeUnknown);
  held_[0](Message{kHold, "late"});
  ASSERT_TRUE(RunUntil(*loop_, [&] { return slow_reply.has_value(); }));
  EXPECT_EQ(slow_reply.value_or(Message{})->body, "late");
}

TEST_F(TcpTransportTest, SilentConnectionIsReplacedAndReleasesPayloads) {
  StartServer({.max_request_count = 1});
  client_->Call(address_, Lane::kData, {kHold}, 60s, [](Result<Message>) {});
  ASSERT_TRUE(RunUntil(*loop_, [&] { return held_.size() == 1; }));

  // The server no longer receives on this connection, so these calls are sent in part or not at all.
  std::vector<ErrorCode> codes;
  constexpr size_t kCallCount = 32;
  for (size_t index = 0; index < kCallCount; ++index) {
    auto is_released = std::make_shared<bool>(false);
    Buffer payload({large_payload_.data(), [is_released](char*) { *is_released = true; }},
                   large_payload_.size());
    client_->Call(address_, Lane::kData, {kEcho, "", std::move(payload)}, 300ms,
                  [&, is_released](Result<Message> reply) {
                    EXPECT_TRUE(*is_released);
                    codes.push_back(reply.error().code);
                  });
  }
  ASSERT_TRUE(RunUntil(*loop_, [&] { return codes.size() == kCallCount; }));
  EXPECT_EQ(codes.front(), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(codes.back(), ErrorCode::kUnavailable);
  EXPECT_EQ(request_count_, 1);
  EXPECT_OK(Call({kEcho}));
}

TEST_F(TcpTransportTest, ReplyThatIsArrivingOutlastsTheTimeoutUntilItStops) {
  constexpr Duration kTimeout = 1s;
  const ListeningSocket listener = OpenListeningSocket("127.0.0.1:0").value();
  std::vector<Result<Message>> replies;
  for (int index = 0; index < 3; ++index) {
    client_->Call(listener.address, Lane::kControl, {kEcho}, kTimeout,
                  [&](Result<Message> reply) { replies.push_back(std::move(reply)); });
  }
  FileDescriptor socket;
  ASSERT_TRUE(RunUntil(*loop_, [&] {
    socket = FileDescriptor(accept4(listener.descriptor.get(), nullptr, nullptr, SOCK_CLOEXEC));
    return static_cast<bool>(socket);
  }));
  const auto encode_reply = [](uint64_t call_id) {
    const Frame frame{FrameKind::kReply, call_id, {kEcho, std::string(100, 'x')}};
    const EncodedFrameHeader header = EncodeFrameHeader(frame);
    return std::string(header.data(), header.size()) + frame.message.body;
  };
  const auto send_bytes = [&](std::string_view bytes) {
    ASSERT_EQ(send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
  };
  const std::string first_reply = encode_reply(1);
  size_t sent_size = kFrameHeaderSize;
  send_bytes(first_reply.substr(0, sent_size));
  // The bytes are sent from the loop that has the timers, so a pause of this process leaves no gap.
  while (sent_size < kFrameHeaderSize + 30) {
    send_bytes(first_reply.substr(sent_size++, 1));
    const TimePoint end_time = loop_->GetTime() + kTimeout / 20;
    ASSERT_TRUE(RunUntil(*loop_, [&] { return loop_->GetTime() >= end_time; }));
  }
  send_bytes(first_reply.substr(sent_size) + encode_reply(2) +
             encode_reply(3).substr(0, kFrameHeaderSize + 1));
  ASSERT_TRUE(RunUntil(*loop_, [&] { return replies.size() == 3; }));
  EXPECT_OK(replies[0]);
  EXPECT_OK(replies[1]);
  EXPECT_ERROR(replies[2], ErrorCode::kOutcomeUnknown);
}

TEST_F(TcpTransportTest, SilentConnectionIsUsedAgainIfItAnswersBeforeItsSuccessor) {
  StartServer({.max_connection_count = 1});
  bool has_reply = false;
  client_->Call(address_, Lane::kData, {kHold}, 60s,
                [&](const Result<Message>& reply) { has_reply = reply.has_value(); });
  client_->Call(address_, Lane::kData, {kHold}, 60s, [](const Result<Message>&) {});  // Keeps it open.
  ASSERT_TRUE(RunUntil(*loop_, [&] { return held_.size() == 2; }));
  client_->ReconnectIfSilent(address_, Lane::kData, 60s);
  EXPECT_OK(Call({kEcho}));
  client_->ReconnectIfSilent(address_, Lane::kData, 0s);
  EXPECT_FALSE(Call({kEcho}));  // The server refuses a second connection.
  held_[0](Message{kHold});
  ASSERT_TRUE(RunUntil(*loop_, [&] { return has_reply; }));
  EXPECT_OK(Call({kEcho}));
}

TEST_F(TcpTransportTest, ReceivingResumesBelowRequestLimit) {
  StartServer({.max_request_count = 2});
  size_t reply_count = 0;
  for (int index = 0; index < 6; ++index) {
    client_->Call(address_, Lane::kData, {kHold, "", large_payload_}, 60s,
                  [&](Result<Message> reply) { reply_count += reply.has_value(); });
  }
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(RunUntil(*loop_, [&] { return held_.size() >= 2; }));
    RunFor(*loop_, 20ms);
    EXPECT_EQ(held_.size(), 2);
    for (Callback<Message>& done : std::exchange(held_, {})) done(Message{});
  }
  EXPECT_TRUE(RunUntil(*loop_, [&] { return reply_count == 6; }));
}

TEST_F(TcpTransportTest, MalformedFrameClosesOnlyItsConnection) {
  StartServer();
  ASSERT_OK(Call({kEcho}));
  const std::string valid = EncodeRequest({kEcho, "body"});
  std::vector<std::string> inputs = {
      EncodeRequest({kEcho, std::string(kMaxMessageBodySize + 1, 'b')}).substr(0, kFrameHeaderSize)};
  for (size_t index = 0; index < valid.size(); ++index) inputs.emplace_back(valid)[index] ^= 1;
  for (const std::string& input : inputs) {
    const FileDescriptor socket = ConnectAndSend(input);
    EXPECT_TRUE(RunUntil(*loop_, [&] { return IsClosedByPeer(socket); }));
  }
  EXPECT_OK(Call({kEcho}));
  EXPECT_EQ(request_count_, 2);
}

TEST_F(TcpTransportTest, RefusesConnectionsAboveLimit) {
  StartServer({.max_connection_count = 1});
  ASSERT_OK(Call({kEcho}));
  const FileDescriptor socket = ConnectAndSend("f");
  EXPECT_TRUE(RunUntil(*loop_, [&] { return IsClosedByPeer(socket); }));
  EXPECT_OK(Call({kEcho}));
}

TEST_F(TcpTransportTest, OneUserCannotTakeAllConnections) {
  constexpr uint32_t kMaxConnectionCount = 16;
  StartServer(
      {.authenticator = std::make_shared<UidAuthenticator>(), .max_connection_count = kMaxConnectionCount});
  std::vector<std::unique_ptr<Transport>> clients;
  const auto connect_as = [&](uint32_t uid) {
    client_ = loop_->CreateTransport({.authenticator = std::make_shared<UidAuthenticator>(uid)});
    const bool is_connected = Call({kEcho}).has_value();
    clients.push_back(std::move(client_));
    return is_connected;
  };
  size_t connection_count = 0;
  for (uint32_t index = 0; index < kMaxConnectionCount; ++index) connection_count += connect_as(1000) ? 1 : 0;
  EXPECT_EQ(connection_count, 14);
  EXPECT_TRUE(connect_as(1001));
}

// SEC17, expected to fail.
TEST_F(TcpTransportTest, KnownIssueUnauthenticatedConnectionsExcludeAUser) {
  constexpr uint32_t kMaxConnectionCount = 4;
  TransportOptions options{.authenticator = std::make_shared<UidAuthenticator>(),
                           .max_connection_count = kMaxConnectionCount};
  options.connect_timeout = 1h;
  StartServer(options);
  std::array<FileDescriptor, kMaxConnectionCount> sockets;
  for (FileDescriptor& socket : sockets) socket = ConnectAndSend("f");
  client_ = loop_->CreateTransport({.authenticator = std::make_shared<UidAuthenticator>(1000)});
  const bool is_connected = Call({kEcho}).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_connected), "is_connected");
}

TEST_F(TcpTransportTest, PeerThatReadsNoRepliesIsPausedAndDelaysNobody) {
  StartServer({.max_unsent_reply_bytes = 8 * kMiB});
  const std::string request = EncodeRequest({kLargeReply, std::string(2 * kKiB, 'b')});
  const FileDescriptor socket = ConnectAndSend(request);
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL), request.size());
    RunFor(*loop_, 100us);
  }
  EXPECT_OK(Call({kEcho}));
  EXPECT_LT(request_count_, 50);
}

TEST_F(TcpTransportTest, IncompleteRequestIsClosedAfterStallTimeout) {
  StartServer({.stall_timeout = 50ms});
  const FileDescriptor socket = ConnectAndSend(EncodeRequest({kEcho, "body"}).substr(0, kFrameHeaderSize));
  EXPECT_TRUE(RunUntil(*loop_, [&] { return IsClosedByPeer(socket); }));
}

TEST_F(TcpTransportTest, MemoryLimitClosesLongestStalledPeer) {
  StartServer({.max_buffered_bytes = 11 * kMiB, .stall_timeout = 1h});
  const std::string header = EncodeRequest({kEcho, "", large_payload_}).substr(0, kFrameHeaderSize);
  std::vector<FileDescriptor> sockets;
  for (int index = 0; index < 3; ++index) {
    sockets.push_back(ConnectAndSend(header));
    ASSERT_OK(Call({kEcho}));
    ASSERT_OK(Call({kEcho}));
  }
  EXPECT_TRUE(RunUntil(*loop_, [&] { return IsClosedByPeer(sockets[0]); }));
  EXPECT_FALSE(IsClosedByPeer(sockets[1]) || IsClosedByPeer(sockets[2]));
}

}  // namespace
}  // namespace fairfs
