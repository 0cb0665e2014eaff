// Sends the library's log lines to standard error. spdlog's default logger writes to standard output, and
// belongs to the application.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "common/log_formatter.h"

namespace {

// The logger is never destroyed, because threads of the library may log during the exit of the process.
spdlog::logger* CreateLogger() {
  auto* const logger = new spdlog::logger("fairfs", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(std::make_unique<fairfs::EscapingLogFormatter>());
  return logger;
}

}  // namespace

#ifdef SPDLOG_HEADER_ONLY
// exports.map keeps this library's copy of spdlog's registry local.
[[gnu::constructor]] static void SetDefaultLogger() {
  spdlog::set_default_logger({CreateLogger(), [](spdlog::logger*) {}});
}
#else
// exports.map keeps this definition local, so it replaces spdlog's own only for calls within libfairfs.so.
spdlog::logger* spdlog::default_logger_raw() {
  static spdlog::logger* const logger = CreateLogger();
  return logger;
}
#endif
