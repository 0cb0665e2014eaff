#include <atomic>
#include <set>
#include <thread>

#include "rpc/io_threads.h"
#include "rpc/loop_test_support.h"

namespace fairfs {
namespace {

enum RequestType : uint16_t { kEcho = 1, kHold };

constexpr size_t kPayloadSize = kMiB;

Buffer BuildPayload(char value) { return Buffer::CopyFrom(std::string(kPayloadSize, value)); }

class ParallelTransportTest : public testing::Test {
 protected:
  void SetUp() override {
    const Result<Address> bound =
        server_->Listen("127.0.0.1:0", [this](const Peer&, Message request, Callback<Message> done) {
          request.type == kHold ? held_.push_back(std::move(done)) : done(std::move(request));
        });
    ASSERT_OK(bound);
    address_ = *bound;
  }

  Result<Message> Call(Message request, Duration timeout, CallHooks hooks = {}) {
    return WaitForResult<Message>(*loop_, [&](Callback<Message> done) {
      client_->CallWithHooks(address_, Lane::kData, std::move(request), timeout, std::move(hooks),
                             std::move(done));
    });
  }

  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  std::unique_ptr<Transport> server_ = loop_->CreateTransport({});
  std::unique_ptr<Transport> client_ =
      loop_->CreateTransport({.max_io_thread_count = 3, .min_io_thread_count = 3});
  Address address_;
  std::vector<Callback<Message>> held_;
};

TEST_F(ParallelTransportTest, HooksOfBulkCallsRunOnAllThreadsAndCallbacksOnTheLoop) {
  constexpr int kCallCount = 48;
  const std::thread::id loop_thread = std::this_thread::get_id();
  std::vector<std::thread::id> hook_threads(kCallCount);
  int reply_count = 0;
  for (int index = 0; index < kCallCount; ++index) {
    CallHooks hooks{
        .prepare_request = [index](Message& request) { request.body = std::to_string(index); },
        .inspect_reply = [&, index](Message&) { hook_threads[index] = std::this_thread::get_id(); }};
    client_->CallWithHooks(
        address_, Lane::kData, {kEcho, "", BuildPayload(static_cast<char>(index))}, 60s, std::move(hooks),
        [&, index](Result<Message> reply) {
          ++reply_count;
          EXPECT_EQ(std::this_thread::get_id(), loop_thread);
          ASSERT_OK(reply);
          EXPECT_EQ(reply->body, std::to_string(index));
          EXPECT_TRUE(reply->payload.view() == BuildPayload(static_cast<char>(index)).view());
        });
  }
  ASSERT_TRUE(RunUntil(*loop_, [&] { return reply_count == kCallCount; }));
  const std::set<std::thread::id> distinct_threads(hook_threads.begin(), hook_threads.end());
  EXPECT_EQ(distinct_threads.size(), 3);
  EXPECT_FALSE(distinct_threads.contains(loop_thread));
}

TEST_F(ParallelTransportTest, SmallCallStaysOnTheLoop) {
  std::thread::id hook_thread;
  ASSERT_OK(Call({kEcho, "", Buffer::CopyFrom("small")}, 60s,
                 {.prepare_request = [&](Message&) { hook_thread = std::this_thread::get_id(); }}));
  EXPECT_EQ(hook_thread, std::this_thread::get_id());
}

// The server shares the loop, so it receives nothing before the payloads are overwritten.
TEST_F(ParallelTransportTest, DetachedPayloadsMayBeOverwritten) {
  constexpr int kCallCount = 64;
  const Buffer payload = BuildPayload('a');
  int reply_count = 0;
  for (int index = 0; index < kCallCount; ++index) {
    client_->Call(address_, Lane::kData, {kEcho, "", payload}, 60s, [&](Result<Message> reply) {
      ++reply_count;
      ASSERT_OK(reply);
      EXPECT_EQ(reply->payload.view().find_first_not_of('a'), std::string_view::npos);
    });
  }
  client_->DetachPayloads();
  std::fill_n(payload.data(), payload.size(), 'b');
  ASSERT_TRUE(RunUntil(*loop_, [&] { return reply_count == kCallCount; }));
}

TEST_F(ParallelTransportTest, PayloadIsReleasedOnTheLoopBeforeTheCallback) {
  const Buffer memory = BuildPayload('a');
  std::thread::id deleter_thread;
  Buffer payload(
      std::shared_ptr<char>(memory.data(), [&](char*) { deleter_thread = std::this_thread::get_id(); }),
      memory.size());
  bool has_replied = false;
  client_->Call(address_, Lane::kData, {kEcho, "", std::move(payload)}, 60s, [&](const Result<Message>&) {
    has_replied = true;
    EXPECT_EQ(deleter_thread, std::this_thread::get_id());
  });
  ASSERT_TRUE(RunUntil(*loop_, [&] { return has_replied; }));
}

TEST_F(ParallelTransportTest, OnlyAnUnsentCallIsUnavailable) {
  std::optional<Result<Message>> held_result;
  client_->Call(address_, Lane::kData, {kHold, "", BuildPayload('a')}, 60s,
                [&](Result<Message> reply) { held_result = std::move(reply); });
  ASSERT_TRUE(RunUntil(*loop_, [&] { return !held_.empty(); }));
  server_.reset();
  ASSERT_TRUE(RunUntil(*loop_, [&] { return held_result.has_value(); }));
  EXPECT_ERROR(*held_result, ErrorCode::kOutcomeUnknown);
  EXPECT_ERROR(Call({kEcho, "", BuildPayload('a')}, 60s), ErrorCode::kUnavailable);
}

TEST_F(ParallelTransportTest, DestructionDropsTheCallbacksOfPostedResults) {
  std::atomic<bool> is_inspected = false;
  bool has_replied = false;
  client_->CallWithHooks(address_, Lane::kData, {kHold, "", BuildPayload('a')}, 60s,
                         {.inspect_reply = [&](Message&) { is_inspected = true; }},
                         [&](const Result<Message>&) { has_replied = true; });
  ASSERT_TRUE(RunUntil(*loop_, [&] { return !held_.empty(); }));
  loop_->Post([&] {
    held_.front()(Message{kHold});
    loop_->Stop();
  });
  loop_->Run();
  while (!is_inspected) std::this_thread::yield();
  client_.reset();
  RunFor(*loop_, 5ms);
  EXPECT_FALSE(has_replied);
}

// Alternates between a loop that is busy and one that is idle, so that the connections move in both
// directions with requests and replies in progress.
TEST(IncomingPeerTest, ConnectionsFollowTheLoadAndLoseNoMessage) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create();
  const std::unique_ptr<Transport> server = loop->CreateTransport({.max_io_thread_count = 2});
  const std::thread::id loop_thread = std::this_thread::get_id();
  std::atomic<bool> is_received_on_loop = true;
  const Result<Address> address = server->ListenWithCheck(
      "127.0.0.1:0",
      [&](const Message& request) -> Result<void> {
        is_received_on_loop = std::this_thread::get_id() == loop_thread;
        if (request.body.ends_with('7')) return MakeError(ErrorCode::kCorrupt, "refused");
        return {};
      },
      [&](const Peer&, Message request, Callback<Message> done) {
        EXPECT_EQ(std::this_thread::get_id(), loop_thread);
        loop->ScheduleAfter(3ms, [request, done = std::move(done)]() mutable { done(std::move(request)); });
      });
  ASSERT_OK(address);
  const std::unique_ptr<Transport> client = loop->CreateTransport({});
  int call_count = 0;
  int reply_count = 0;
  const auto start_call = [&] {
    const Message request{kEcho, std::to_string(call_count),
                          Buffer::CopyFrom(std::string(100 * kKiB, static_cast<char>(call_count)))};
    client->Call(*address, call_count++ % 2 == 0 ? Lane::kData : Lane::kControl, request, 60s,
                 [&, request](const Result<Message>& reply) {
                   ++reply_count;
                   if (request.body.ends_with('7')) {
                     EXPECT_ERROR(reply, ErrorCode::kCorrupt);
                     return;
                   }
                   ASSERT_OK(reply);
                   EXPECT_EQ(reply->body, request.body);
                   EXPECT_TRUE(reply->payload.view() == request.payload.view());
                 });
  };
  for (const bool is_busy : {true, false, true, false}) {
    const TimePoint deadline = loop->GetTime() + 60s;
    while (is_received_on_loop == is_busy && loop->GetTime() < deadline) {
      start_call();
      if (is_busy) {
        loop->Post([] { std::this_thread::sleep_for(5ms); });
        RunFor(*loop, 100us);
      } else {
        RunFor(*loop, 2ms);
        std::this_thread::sleep_for(10ms);
      }
    }
    ASSERT_EQ(is_received_on_loop, !is_busy);
  }
  EXPECT_TRUE(RunUntil(*loop, [&] { return reply_count == call_count; }));
}

TEST(IoThreadPolicyTest, CountSettlesForAnyAmountOfWork) {
  for (int percent = 0; percent <= 500; percent += 5) {
    const double work = percent / 100.0;  // In threads, of which a fifth cannot leave the state thread.
    const auto choose_count = [&](uint32_t count) {
      return ChooseIoThreadCount(count, count == 0
                                            ? ThreadLoad{std::min(work, 1.0), 0}
                                            : ThreadLoad{work / 5, std::min<double>(work * 4 / 5, count)});
    };
    for (uint32_t count : {0, 12}) {
      for (int step = 0; step < 12; ++step) count = choose_count(count);
      EXPECT_EQ(choose_count(count), count) << work;
      EXPECT_LE(work * 4 / 5, 0.7 * std::max(count, 1U)) << work;
      if (work < 0.5) {
        EXPECT_EQ(count, 0) << work;
      }
    }
  }
}

}  // namespace
}  // namespace fairfs
