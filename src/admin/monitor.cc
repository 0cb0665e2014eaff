#include "admin/monitor.h"

#include <condition_variable>

#include "admin/dashboard.h"
#include "admin/http_server.h"
#include "admin/metrics.h"

namespace fairfs {
namespace {

constexpr Duration kSampleInterval = 1s;
// The choices of dashboard.html.
constexpr Duration kDefaultWindow = 10min;
constexpr std::array<Duration, 4> kWindows = {1min, kDefaultWindow, 1h, 24h};

}  // namespace

Monitor::Monitor(std::unique_ptr<AdminClient> client, std::optional<Duration> retention)
    : client_(std::move(client)), sampler_(*client_), history_(retention) {
  RecordSample();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex sleep_mutex;
    std::unique_lock lock(sleep_mutex);
    std::condition_variable_any sleeper;
    while (!sleeper.wait_for(lock, stop, kSampleInterval, [&] { return stop.stop_requested(); }))
      RecordSample();
  });
}

void Monitor::RecordSample() {
  JobSample sample = sampler_.TakeJobSample();
  const std::lock_guard lock(mutex_);
  history_.AddSample(std::move(sample.health), std::move(sample.interval));
  sample_time_ = std::chrono::steady_clock::now();
}

Json Monitor::DescribePage(Duration window) const {
  const std::lock_guard lock(mutex_);
  Json page_data = history_.DescribePage(window);
  page_data["age_s"] = ConvertToSeconds(std::chrono::steady_clock::now() - sample_time_);
  return page_data;
}

std::string Monitor::BuildMetrics() const {
  const std::lock_guard lock(mutex_);
  return FormatMetrics(history_.health(), history_.MergeIntervals(kSampleInterval),
                       std::chrono::steady_clock::now() - sample_time_);
}

History Monitor::StopSampling() {
  thread_ = {};
  RecordSample();
  return std::move(history_);
}

Result<void> ServeMonitor(std::unique_ptr<AdminClient> client, const std::string& address) {
  const Monitor monitor(std::move(client), kWindows.back());
  std::map<std::string, HttpRoute> routes;
  routes["/"] = {"text/html; charset=utf-8",
                 [&] { return RenderDashboard(monitor.DescribePage(kDefaultWindow)); }};
  routes["/metrics"] = {"text/plain; version=0.0.4", [&] { return monitor.BuildMetrics(); }};
  for (const Duration window : kWindows) {
    routes[fmt::format("/history/{}.json", window / 1s)] = {
        "application/json", [&, window] { return FormatJson(monitor.DescribePage(window)); }};
  }
  return ServeHttp(address, std::move(routes));
}

}  // namespace fairfs
