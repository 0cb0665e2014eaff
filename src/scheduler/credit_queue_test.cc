#include "scheduler/credit_queue.h"

#include <gtest/gtest.h>

#include <map>

namespace fairfs {
namespace {

constexpr uint64_t kSize = 64 * kKiB;
constexpr double kLinkBytesPerSecond = 50e6;

// Backlogged senders, whose payloads cross one link in order of their grants.
class CreditQueueTest : public testing::Test {
 protected:
  struct Sender {
    LinkShare share;
    Duration delay = 200us;  // From its grant to the link.
    bool is_dead = false;
    uint64_t byte_count = 0;
  };

  Sender& AddSender(double weight, uint32_t request_count = 200) {
    Sender& sender = senders_.emplace_back(Sender{{JobId{senders_.size() + 100}, weight}});
    for (uint32_t index = 0; index < request_count; ++index) Enqueue(sender);
    return sender;
  }

  // Returns the longest time that a payload has waited for the link.
  Duration RunFor(Duration duration) {
    for (Sender& sender : senders_) sender.byte_count = 0;
    Duration max_queue_time{};
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100us) {
      queue_.AdvanceTime(now_);
      while (!departures_.empty() && departures_.begin()->first <= now_) {
        link_idle_time_ = std::max(link_idle_time_, now_) + ConvertFromSeconds(kSize / kLinkBytesPerSecond);
        max_queue_time = std::max(max_queue_time, link_idle_time_ - now_);
        arrivals_.emplace(link_idle_time_, departures_.extract(departures_.begin()).mapped());
      }
      while (!arrivals_.empty() && arrivals_.begin()->first <= now_) {
        const uint64_t id = arrivals_.extract(arrivals_.begin()).mapped();
        EXPECT_TRUE(queue_.Return(id));
        owners_.at(id)->byte_count += kSize;
        Enqueue(*owners_.at(id));
      }
      while (const std::optional<uint64_t> id = queue_.GrantNext()) {
        if (const Sender& sender = *owners_.at(*id); !sender.is_dead)
          departures_.emplace(now_ + sender.delay, *id);
      }
    }
    return max_queue_time;
  }

  CreditQueue queue_;

 private:
  void Enqueue(Sender& sender) {
    owners_.push_back(&sender);
    queue_.Enqueue({owners_.size() - 1, sender.share, now_, kSize, /*is_returned=*/true,
                    ClientId{sender.share.job.value}});
  }

  TimePoint now_{1h};
  TimePoint link_idle_time_;
  std::deque<Sender> senders_;
  std::vector<Sender*> owners_;  // By request id.
  std::multimap<TimePoint, uint64_t> departures_;
  std::multimap<TimePoint, uint64_t> arrivals_;
};

TEST_F(CreditQueueTest, FullLinkKeepsAShortQueueAndDividesByWeight) {
  const Sender& light = AddSender(1);
  const Sender& heavy = AddSender(3);
  RunFor(2s);
  EXPECT_LT(RunFor(30s), 4 * LinkWindow::kTargetQueueTime);
  EXPECT_NEAR(heavy.byte_count / 30.0, 0.75 * kLinkBytesPerSecond, 0.03 * kLinkBytesPerSecond);
  EXPECT_NEAR(light.byte_count / 30.0, 0.25 * kLinkBytesPerSecond, 0.03 * kLinkBytesPerSecond);
  EXPECT_TRUE(queue_.GetLoad().is_limited);
}

TEST_F(CreditQueueTest, LongRoundTripIsNotTakenForAQueue) {
  Sender& sender = AddSender(1);
  sender.delay = 40ms;
  RunFor(5s);
  RunFor(10s);
  EXPECT_GT(sender.byte_count / 10.0, 0.85 * kLinkBytesPerSecond);
}

TEST_F(CreditQueueTest, SlowAndDeadSendersDoNotIdleTheLink) {
  const Sender& fast = AddSender(1);
  Sender& slow = AddSender(1, /*request_count=*/20);
  slow.delay = 500ms;
  AddSender(1).is_dead = true;
  RunFor(3s);
  RunFor(10s);
  EXPECT_GT((fast.byte_count + slow.byte_count) / 10.0, 0.8 * kLinkBytesPerSecond);
}

TEST_F(CreditQueueTest, SlowSenderWithMostPayloadsDoesNotThrottleALaterOne) {
  AddSender(1, /*request_count=*/16).delay = 80ms;
  RunFor(3s);
  const Sender& fast = AddSender(1);
  RunFor(2s);
  RunFor(10s);
  EXPECT_GT(fast.byte_count / 10.0, 0.6 * kLinkBytesPerSecond);  // The slow one can take a quarter.
}

TEST_F(CreditQueueTest, OnlyRequestOfALightJobWaitsAboutASecond) {
  AddSender(1e9);
  const Sender& light = AddSender(1, /*request_count=*/1);
  RunFor(2s);
  RunFor(10s);
  EXPECT_GE(light.byte_count / kSize, 10U);
}

TEST_F(CreditQueueTest, NewJobHasLittleCreditAndLightJobDoesNotStarve) {
  const Sender& first = AddSender(1);
  const Sender& light = AddSender(1e-6);
  RunFor(5s);
  AddSender(1);
  RunFor(1s);
  RunFor(10s);
  EXPECT_GT(first.byte_count / 10.0, 0.45 * kLinkBytesPerSecond);
  EXPECT_GT(light.byte_count, 0U);
}

TEST_F(CreditQueueTest, LimitEndsAfterTheLoad) {
  Sender& sender = AddSender(1, /*request_count=*/50);
  RunFor(2s);
  EXPECT_TRUE(queue_.NeedsCredit());
  sender.is_dead = true;
  RunFor(30s);
  EXPECT_FALSE(queue_.NeedsCredit());
}

}  // namespace
}  // namespace fairfs
