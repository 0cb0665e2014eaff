#include "rpc/parallel_transport.h"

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

// The server has a thread of its own, so the client's loop waits for most of the time.
class GuestTurnTest : public testing::Test {
 protected:
  void SetUp() override {
    const Result<Address> bound = server_->Listen(
        "127.0.0.1:0",
        [](const Peer&, Message request, Callback<Message> done) { done(std::move(request)); });
    ASSERT_OK(bound);
    address_ = *bound;
    server_thread_ = std::jthread([this] { server_loop_->Run(); });
  }
  void TearDown() override { server_loop_->Stop(); }

  // Repeats a call until its callback runs on an I/O thread, and then runs `task` there.
  void RunAsGuest(Task task) {
    client_->Call(address_, Lane::kData, {kEcho, "", BuildPayload('a')}, 60s,
                  [this, task = std::move(task)](const Result<Message>& reply) mutable {
                    ASSERT_OK(reply);
                    is_io_thread ? task() : RunAsGuest(std::move(task));
                  });
  }

  static inline thread_local bool is_io_thread = false;

  const std::unique_ptr<EventLoop> server_loop_ = EventLoop::Create();
  const std::unique_ptr<Transport> server_ = server_loop_->CreateTransport({});
  std::jthread server_thread_;
  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  const std::unique_ptr<Transport> client_ = CreateParallelTransport(
      *loop_, {.max_io_thread_count = 3, .min_io_thread_count = 3}, [] { is_io_thread = true; });
  Address address_;
};

TEST_F(GuestTurnTest, CallbacksAndTimersNeverOverlap) {
  constexpr int kCallCount = 3000;
  constexpr int kStreamCount = 24;
  const Buffer payload = Buffer::CopyFrom(std::string(kMinBulkSize, 'a'));
  std::atomic<int> running_count = 0;
  const auto check_exclusion = [&] {
    EXPECT_EQ(++running_count, 1);
    for (const TimePoint end_time = loop_->GetTime() + 10us; loop_->GetTime() < end_time;) continue;
    --running_count;
  };
  int reply_count = 0;
  int guest_reply_count = 0;
  int stream_count = kStreamCount;
  std::function<void()> start_call = [&] {
    client_->Call(address_, Lane::kData, {kEcho, "", payload}, 60s, [&](const Result<Message>& reply) {
      EXPECT_OK(reply);
      check_exclusion();
      guest_reply_count += is_io_thread ? 1 : 0;
      if (++reply_count < kCallCount || guest_reply_count == 0) return start_call();
      if (--stream_count == 0) loop_->Stop();
    });
  };
  loop_->SchedulePeriodically(300us, check_exclusion);
  for (int count = 0; count < kStreamCount; ++count) start_call();
  loop_->Run();
  EXPECT_GE(reply_count, kCallCount);
}

TEST_F(GuestTurnTest, TimerOfAGuestEndsTheSleepOfTheLoop) {
  bool has_fired = false;
  RunAsGuest([&] {
    loop_->ScheduleAfter(1ms, [&] {
      has_fired = !is_io_thread;
      loop_->Stop();
    });
  });
  loop_->Run();
  EXPECT_TRUE(has_fired);
}

TEST_F(GuestTurnTest, LoopFinishesALongChainOfTasks) {
  int task_count = 0;
  std::function<void()> post_task = [&] { ++task_count == 100 ? loop_->Stop() : loop_->Post(post_task); };
  RunAsGuest(post_task);
  loop_->Run();
  EXPECT_EQ(task_count, 100);
}

TEST_F(GuestTurnTest, GuestDetachesThePayloadsOfAllThreads) {
  constexpr int kCallCount = 32;
  const Buffer payload = BuildPayload('a');
  int reply_count = 0;
  RunAsGuest([&] {
    for (int index = 0; index < kCallCount; ++index) {
      client_->Call(address_, Lane::kData, {kEcho, "", payload}, 60s, [&](const Result<Message>& reply) {
        if (++reply_count == kCallCount) loop_->Stop();
        ASSERT_OK(reply);
        EXPECT_EQ(reply->payload.view().find_first_not_of('a'), std::string_view::npos);
      });
    }
    client_->DetachPayloads();
    std::fill_n(payload.data(), payload.size(), 'b');
  });
  loop_->Run();
  EXPECT_EQ(reply_count, kCallCount);
}

TEST_F(GuestTurnTest, StoppedLoopAdmitsNoGuest) {
  std::atomic<bool> is_inspected = false;
  std::atomic<bool> has_replied = false;
  client_->CallWithHooks(address_, Lane::kData, {kEcho, "", BuildPayload('a')}, 60s,
                         {.inspect_reply = [&](Message&) { is_inspected = true; }},
                         [&](const Result<Message>&) { has_replied = true; });
  while (!is_inspected) std::this_thread::yield();
  std::this_thread::sleep_for(10ms);
  EXPECT_FALSE(has_replied);
  EXPECT_TRUE(RunUntil(*loop_, [&] { return has_replied.load(); }));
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
      EXPECT_LE(work * 4 / 5, 0.85 * std::max(count, 1U)) << work;
      EXPECT_GE(work * 4 / 5, 0.75 * (count - 1.0)) << work;
      if (work < 0.5) {
        EXPECT_EQ(count, 0) << work;
      }
    }
  }
}

}  // namespace
}  // namespace fairfs
