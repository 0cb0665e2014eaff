// Separates a request's time in its server from its time in the network.
#pragma once

#include <algorithm>

#include "protocol/scheduling_messages.h"

namespace fairfs {

inline Duration GetServerTime(const ServiceReceipt& receipt) {
  return std::clamp<Duration>(receipt.queue_time, 0s, 1h) + std::clamp<Duration>(receipt.disk_time, 0s, 1h);
}

}  // namespace fairfs
