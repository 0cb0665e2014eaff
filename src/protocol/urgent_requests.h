// Writes for which other jobs may be waiting, because their client holds a file's append lock.
#pragma once

#include "protocol/object.h"
#include "protocol/scheduling_messages.h"

namespace fairfs {

// Precedes the keys of the job's other requests. See FairQueue::AdmitUrgentWrite.
inline constexpr WallTime kUrgentOrderingKey{Duration(1)};

inline bool IsUrgentWrite(const RequestTag& tag, bool is_write, uint64_t bytes) {
  return is_write && tag.ordering_key == kUrgentOrderingKey && bytes <= kMinStripeUnit;
}

}  // namespace fairfs
