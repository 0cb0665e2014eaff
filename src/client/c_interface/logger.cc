// Sends the library's log lines to standard error. spdlog's default logger writes to standard output, and
// belongs to the application.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "common/log_formatter.h"

// exports.map keeps this definition local, so it replaces spdlog's own only for calls within libfairfs.so.
spdlog::logger* spdlog::default_logger_raw() {
  // Never destroyed, because threads of the library may log during the exit of the process.
  static auto* const stderr_logger = [] {
    auto* const created = new spdlog::logger("fairfs", std::make_shared<sinks::stderr_sink_mt>());
    created->set_formatter(std::make_unique<fairfs::EscapingLogFormatter>());
    return created;
  }();
  return stderr_logger;
}
