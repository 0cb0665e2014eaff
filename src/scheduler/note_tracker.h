// The client's half of dmClock.
#pragma once

#include "protocol/scheduling_messages.h"

namespace fairfs {

// Builds the service notes of one client for one job, in constant time and space. Not thread-safe.
class NoteTracker {
 public:
  NoteTracker(ClientId client, TimePoint now) : client_(client), start_time_(now) {}

  ServiceNote BuildNote(TimePoint now) const {
    return {.client = client_, .total_cost = total_cost_, .age = now - start_time_};
  }
  void RecordReceipt(const ServiceReceipt& receipt) { total_cost_ += receipt.cost; }

 private:
  ClientId client_;
  TimePoint start_time_;
  uint64_t total_cost_ = 0;
};

}  // namespace fairfs
