#include "admin/monitor.h"

#include <httplib.h>

#include <condition_variable>

#include "admin/dashboard.h"
#include "admin/metrics.h"
#include "common/parse.h"

namespace fairfs {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr size_t kHistoryJobCount = 24;

}  // namespace

Monitor::Monitor(std::unique_ptr<AdminClient> client, size_t max_sample_count)
    : client_(std::move(client)), sampler_(*client_), max_sample_count_(max_sample_count) {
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
  Json sample = sampler_.TakeSample();
  Json summary = sample;
  summary.erase("disks");
  Json& jobs = summary["jobs"];
  if (jobs.size() > kHistoryJobCount) jobs.erase(jobs.begin() + kHistoryJobCount, jobs.end());
  const std::lock_guard lock(mutex_);
  latest_sample_ = std::move(sample);
  history_.push_back(std::move(summary));
  if (history_.size() > max_sample_count_) history_.pop_front();
}

Json Monitor::GetLatestSample() const {
  const std::lock_guard lock(mutex_);
  return latest_sample_;
}

Json Monitor::GetHistory() const {
  const std::lock_guard lock(mutex_);
  return history_;
}

Result<void> ServeMonitor(const Monitor& monitor, const std::string& address) {
  const Result<HostPort> endpoint = ParseAddress(address);
  FAIRFS_RETURN_IF_ERROR(endpoint);
  httplib::Server server;
  server.set_payload_max_length(0);
  // The library's default also sets SO_REUSEPORT, which would let two monitors share a port.
  server.set_socket_options([](int descriptor) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  server.Get("/", [&](const httplib::Request&, httplib::Response& response) {
    response.set_content(RenderDashboard(monitor.GetHistory(), /*is_live=*/true), "text/html; charset=utf-8");
  });
  server.Get("/history.json", [&](const httplib::Request&, httplib::Response& response) {
    response.set_content(FormatJson(monitor.GetHistory()), "application/json");
  });
  server.Get("/metrics", [&](const httplib::Request&, httplib::Response& response) {
    response.set_content(FormatMetrics(monitor.GetLatestSample()), "text/plain; version=0.0.4");
  });
  if (!server.bind_to_port(endpoint->host, endpoint->port))
    return MakeSystemError(errno, "cannot listen on " + address);
  fmt::print("Serving http://{}/\n", address);
  std::fflush(stdout);
  server.listen_after_bind();
  return MakeSystemError(errno, "cannot accept connections on " + address);
}

}  // namespace fairfs
