// What a sender knows about the link of one server.
#pragma once

#include <algorithm>

#include "protocol/scheduling_messages.h"

namespace fairfs {

// Smaller payloads need no credit.
inline constexpr size_t kMinCreditSize = 16 * kKiB;

// The credit for a payload of kRepairJob on the links of both servers. An id of 0 means no credit.
struct RepairCredit {
  uint64_t sender_credit_id = 0;
  uint64_t receiver_credit_id = 0;
};

class RemoteLink {
 public:
  void RecordNotice(const LinkNotice& notice, TimePoint now) {
    if (notice.server_time == TimePoint()) return;
    notice_time_ = now;
    needs_credit_ = notice.needs_credit;
    // The reply with the shortest delay gives the highest offset.
    if (const Duration offset = notice.server_time.time_since_epoch() - now.time_since_epoch();
        offset >= clock_offset_ || now >= offset_time_ + kOffsetRenewalAge) {
      clock_offset_ = offset;
      offset_time_ = now;
    }
  }

  // Also without a recent notice, because thousands of senders may begin at the same moment.
  bool NeedsCredit(TimePoint now) const { return needs_credit_ || now >= notice_time_ + kNoticeLifetime; }
  // Returns the value for RequestTag::send_time.
  TimePoint EstimateTime(TimePoint now) const {
    return now < offset_time_ + kOffsetLifetime ? now + clock_offset_ : TimePoint();
  }

 private:
  static constexpr Duration kOffsetRenewalAge = 1s;
  static constexpr Duration kNoticeLifetime = 2s;
  static constexpr Duration kOffsetLifetime = 10s;  // Clocks drift by about a millisecond in this time.

  TimePoint notice_time_ = TimePoint::min();
  TimePoint offset_time_ = TimePoint::min();
  Duration clock_offset_{};
  bool needs_credit_ = false;
};

}  // namespace fairfs
