// Bursts of metadata calls on slow and fast links.
#include "client/test_fixture.h"

namespace fairfs {
namespace {

class CallWindowTest : public ClientTest {
 protected:
  static constexpr size_t kAttributeSize = 60'000;

  // Gives each direction of the link of `first` this rate and an unlimited queue.
  void LimitLink(uint64_t bytes_per_s, Duration latency = 50us) {
    network.SetDeliveryPolicy([=, this](const Envelope& envelope) {
      if (envelope.source != "first" && envelope.destination != "first") return Delivery{};
      if (isolated_hosts.contains("first")) return Delivery{.is_dropped = true};
      TimePoint& idle_time = idle_times_[envelope.source == "first"];
      idle_time = std::max(idle_time, executor.GetTime()) + Duration(1s) * (envelope.size + 64) / bytes_per_s;
      max_link_delay = std::max(max_link_delay, idle_time - executor.GetTime());
      return Delivery{.delay = idle_time - executor.GetTime() + latency};
    });
  }

  template <typename Request>
  void StartCalls(size_t count, const Request& request) {
    for (pending_count += count; count > 0; --count) {
      first.core.CallMetadata(request, {}, [this](const auto& reply) {
        EXPECT_OK(reply);
        --pending_count;
      });
    }
  }

  static SetExtendedAttributeRequest BuildLargeRequest() {
    return {.name = "user.history", .value = std::string(kAttributeSize, 'x')};
  }

  // Returns the time until the calls of StartCalls have ended.
  Duration WaitForCalls() {
    const TimePoint start_time = executor.GetTime();
    while (pending_count != 0 && executor.GetTime() - start_time < 60s) executor.RunFor(1ms);
    EXPECT_EQ(pending_count, 0);
    return executor.GetTime() - start_time;
  }

  template <typename Request>
  Duration MeasureCall(const Request& request) {
    const TimePoint start_time = executor.GetTime();
    EXPECT_OK(Call(first, request, {.timeout = 30s}));
    return executor.GetTime() - start_time;
  }

  size_t pending_count = 0;
  Duration max_link_delay{};

 private:
  std::array<TimePoint, 2> idle_times_;
};

TEST_F(CallWindowTest, LargeRequestsCrossASlowLinkOnceAtItsRate) {
  LimitLink(1'000'000);
  StartCalls(256, BuildLargeRequest());
  EXPECT_LT(WaitForCalls(), 17s);  // The link needs 15.4 s.
  EXPECT_EQ(first.transport.call_counts[SetExtendedAttributeRequest::kType], 256);
  EXPECT_LT(max_link_delay, 400ms);
}

TEST_F(CallWindowTest, LargeRepliesCrossASlowLinkOnce) {
  ASSERT_OK(Call(first, BuildLargeRequest()));
  const GetExtendedAttributeRequest request{.name = "user.history"};
  ASSERT_OK(Call(first, request));
  LimitLink(1'000'000);
  StartCalls(256, request);
  EXPECT_LT(WaitForCalls(), 17s);
  EXPECT_EQ(first.transport.call_counts[GetExtendedAttributeRequest::kType], 257);
}

TEST_F(CallWindowTest, JobDoesNotWaitForTheQueueOfAnother) {
  LimitLink(1'000'000);
  StartCalls(256, BuildLargeRequest());
  for (int count = 0; count < 10; ++count) ASSERT_LT(MeasureCall(StatRequest{{.job = "other"}}), 500ms);
  EXPECT_GT(pending_count, 128);
}

TEST_F(CallWindowTest, WindowOpensOnAFastLinkWithALongRoundTrip) {
  LimitLink(1'000'000'000, 25ms);
  StartCalls(256, BuildLargeRequest());
  EXPECT_LT(WaitForCalls(), 10 * 50ms);  // The window doubles in each round trip.
}

TEST_F(CallWindowTest, RequestsThatWaitAtTheLeaderTakeNoRoom) {
  ASSERT_OK(Call(first, StatRequest{}));
  network.SetDeliveryPolicy([](const Envelope& envelope) {
    return envelope.is_reply && envelope.type == StatRequest::kType ? Delivery{.delay = 3s} : Delivery{};
  });
  StartCalls(5000, StatRequest{});
  EXPECT_LT(MeasureCall(GetUsageRequest{}), 10ms);
}

TEST_F(CallWindowTest, SessionClosesAfterTheQueuedCalls) {
  LimitLink(1'000'000);
  SetExtendedAttributeRequest request = BuildLargeRequest();
  request.context.job = "other";
  StartCalls(32, request);
  EXPECT_OK(Wait<void>([&](auto done) { first.core.CloseSession({}, std::move(done)); }));
  WaitForCalls();
}

TEST_F(CallWindowTest, ManyWritableFilesRecoverFromAnExpiredSessionOnASlowLink) {
  constexpr size_t kFileCount = 1000;
  std::vector<std::shared_ptr<FileHandle>> files;
  while (files.size() < kFileCount) files.push_back(Open(first, std::to_string(files.size())));
  LimitLink(100'000);
  isolated_hosts.insert("first");
  executor.RunFor(2 * kSessionTimeout);
  isolated_hosts.clear();
  for (int count = 0; count < 30; ++count) {
    executor.RunFor(1s);
    ASSERT_LT(MeasureCall(StatRequest{}), count == 0 ? 3s : 1s);
  }
  const uint64_t call_count = first.core.GetMetadataCallCount();
  executor.RunFor(20s);
  EXPECT_LT(first.core.GetMetadataCallCount() - call_count, 10);
  EXPECT_OK(Write(*files.back(), 0, "data"));
}

}  // namespace
}  // namespace fairfs
