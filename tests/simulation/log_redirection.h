// Log output for simulations.
#pragma once

#include <spdlog/logger.h>

#include "simulation/event_scheduler.h"

namespace fairfs {

// While this exists, log messages go to standard output with the virtual time and the process name.
class LogRedirection {
 public:
  explicit LogRedirection(const EventScheduler& scheduler);
  ~LogRedirection();
  LogRedirection(const LogRedirection&) = delete;
  LogRedirection& operator=(const LogRedirection&) = delete;

 private:
  const std::shared_ptr<spdlog::logger> previous_logger_;
};

}  // namespace fairfs
