#include "fakes/memory_transport.h"

#include "common/test_support.h"

namespace fairfs {
namespace {

class MemoryTransportTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(server_->Listen("server:1", [this](const Peer& peer, Message request, Callback<Message> done) {
      EXPECT_EQ(peer.uid, 1000);
      ++request_count_;
      if (request.body == "crash") return executor_.Post([this] { server_.reset(); });
      done(std::move(request));
    }));
  }

  Result<Message> Call(std::string body = "echo") {
    return WaitForResult<Message>(executor_, [&](Callback<Message> done) {
      client_->Call("server:1", Lane::kControl, {1, body}, 1s, std::move(done));
    });
  }

  ManualExecutor executor_;
  MemoryNetwork network_;
  std::unique_ptr<Transport> client_ = network_.CreateTransport(executor_, "client", {.uid = 1000});
  std::unique_ptr<Transport> server_ = network_.CreateTransport(executor_, "server");
  int request_count_ = 0;
};

TEST_F(MemoryTransportTest, DuplicatedRequestIsHandledTwiceAndAnsweredOnce) {
  network_.SetDeliveryPolicy([](const Envelope&) { return Delivery{.delay = 3ms, .duplicate_delay = 4ms}; });
  const TimePoint start_time = executor_.GetTime();
  EXPECT_EQ(Call()->body, "echo");
  EXPECT_EQ(executor_.GetTime() - start_time, 6ms);
  executor_.RunFor(2s);
  EXPECT_EQ(request_count_, 2);
}

TEST_F(MemoryTransportTest, DroppedReplyGivesUnknownOutcome) {
  network_.SetDeliveryPolicy(
      [](const Envelope& envelope) { return Delivery{.is_dropped = envelope.source == "server"}; });
  EXPECT_ERROR(Call(), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(request_count_, 1);
}

TEST_F(MemoryTransportTest, DestroyedServerResetsAndThenRefusesCalls) {
  const TimePoint start_time = executor_.GetTime();
  EXPECT_ERROR(Call("crash"), ErrorCode::kOutcomeUnknown);
  EXPECT_ERROR(Call(), ErrorCode::kUnavailable);
  EXPECT_LT(executor_.GetTime() - start_time, 1ms);
}

TEST_F(MemoryTransportTest, DestroyedClientGetsNoCallback) {
  client_->Call("server:1", Lane::kControl, {}, 1s, [](Result<Message>) { ADD_FAILURE(); });
  client_.reset();
  executor_.RunFor(2s);
  EXPECT_EQ(request_count_, 1);
}

}  // namespace
}  // namespace fairfs
