#include "simulation/log_redirection.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

namespace fairfs {
namespace {

class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit VirtualTimeSink(const EventScheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print("{:.6f} {}: {}\n", ConvertToSeconds(scheduler_.GetTime().time_since_epoch()),
               scheduler_.GetRunningName(), message.payload);
    std::fflush(stdout);  // The next task may abort.
  }
  void flush_() override {}

  const EventScheduler& scheduler_;
};

}  // namespace

LogRedirection::LogRedirection(const EventScheduler& scheduler) : previous_logger_(spdlog::default_logger()) {
  // The default logger is global, so only simulations without a log can run on several threads.
  if (previous_logger_->level() == spdlog::level::off) return;
  auto logger = std::make_shared<spdlog::logger>("", std::make_shared<VirtualTimeSink>(scheduler));
  logger->set_level(previous_logger_->level());
  spdlog::set_default_logger(std::move(logger));
}

LogRedirection::~LogRedirection() {
  if (spdlog::default_logger() != previous_logger_) spdlog::set_default_logger(previous_logger_);
}

}  // namespace fairfs
