#include "metadata/threaded_transport.h"

#include <thread>

#include "rpc/loop_test_support.h"

namespace fairfs {
namespace {

class ThreadedTransportTest : public testing::Test {
 protected:
  ThreadedTransportTest() {
    auto echo = [thread = std::this_thread::get_id()](const Peer&, Message request, Callback<Message> done) {
      EXPECT_EQ(std::this_thread::get_id(), thread);
      done(std::move(request));
    };
    address_ = server_->Listen("127.0.0.1:0", echo).value();
  }

  void SendEcho(const std::string& body) {
    client_->Call(address_, Lane::kControl, {.body = body}, 60s, [this, body](Result<Message> reply) {
      ++reply_count_;
      if (reply) {
        EXPECT_EQ(reply->body, body);
      } else {
        EXPECT_ERROR(reply, ErrorCode::kUnavailable);
        ++refusal_count_;
      }
    });
  }

  bool WaitForReplies(size_t count) {
    return RunUntil(*client_loop_, [&] {
      RunFor(*server_loop_, 1ms);
      return reply_count_ == count;
    });
  }

  const std::unique_ptr<EventLoop> server_loop_ = EventLoop::Create();
  const std::unique_ptr<EventLoop> client_loop_ = EventLoop::Create();
  const std::unique_ptr<Transport> server_ = CreateThreadedTransport(*server_loop_, {});
  const std::unique_ptr<Transport> client_ = client_loop_->CreateTransport({});
  Address address_;
  size_t reply_count_ = 0;
  size_t refusal_count_ = 0;
};

TEST_F(ThreadedTransportTest, EachRequestGetsItsReplyFromTheHandlerLoop) {
  for (int index = 0; index < 1000; ++index) SendEcho(std::to_string(index));
  ASSERT_TRUE(WaitForReplies(1000));
  EXPECT_EQ(refusal_count_, 0);
}

TEST_F(ThreadedTransportTest, BoundsTheBacklogOfAStalledHandlerLoop) {
  constexpr size_t kRequestCount = kMaxUndeliveredRequestBytes / kMiB + 2;
  for (size_t index = 0; index < kRequestCount; ++index) {
    SendEcho(std::string(kMiB, 'x'));
    RunFor(*client_loop_, 1ms);  // Otherwise a slow build exceeds the timeout of the connection's handshake.
  }
  ASSERT_TRUE(RunUntil(*client_loop_, [&] { return refusal_count_ == 2; }));
  ASSERT_TRUE(WaitForReplies(kRequestCount));
  SendEcho("after the stall");
  ASSERT_TRUE(WaitForReplies(kRequestCount + 1));
  EXPECT_EQ(refusal_count_, 2);
}

}  // namespace
}  // namespace fairfs
