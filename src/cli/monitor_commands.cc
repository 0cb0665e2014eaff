// fairfs top and monitor.
#include <unistd.h>

#include "admin/monitor.h"
#include "cli/commands.h"
#include "common/escape_text.h"

namespace fairfs {
namespace {

constexpr size_t kMonitorSampleCount = 300;

struct MonitorArguments {
  bool is_json = false;
  std::optional<uint32_t> sample_count;
  double interval_s = 1;
  std::string listen_address = "127.0.0.1:9464";
};

std::string EscapeField(const Json& field) { return EscapeText(field.get<std::string>()); }

void PrintHealth(const Json& sample) {
  fmt::print("cluster {}: {}\n", EscapeField(sample["cluster"]), EscapeField(sample["health"]));
  for (const Json& problem : sample["problems"]) fmt::print("  - {}\n", EscapeField(problem));
}

void PrintJobs(const Json& sample) {
  PrintHealth(sample);
  fmt::print("{:<24} {:>7} {:>9} {:>9} {:>9} {:>8} {:>8}  {}\n", "JOB", "WEIGHT", "ENTITLED", "DELIVERED",
             "MiB/s", "REQ/s", "P99 ms", "WAIT ms: CLIENT   QUEUE    DISK");
  for (const Json& job : sample["jobs"]) {
    const auto get = [&](const char* field) { return job[field].get<double>(); };
    fmt::print(
        "{:<24} {:>7.3g} {:>8.1f}% {:>8.1f}% {:>9.1f} {:>8.0f} {:>8.1f}  {:>15.1f} {:>7.1f} {:>7.1f}\n",
        EscapeField(job["name"]), get("weight"), 100 * get("entitled_share"), 100 * get("delivered_share"),
        get("bytes_per_s") / kMiB, get("requests_per_s"), get("p99_ms"), get("client_wait_ms"),
        get("queue_wait_ms"), get("disk_wait_ms"));
  }
}

Result<void> ShowJobs(AdminClient& client, const MonitorArguments& arguments) {
  if (!(arguments.interval_s >= 0.1 && arguments.interval_s <= 60)) {
    return MakeError(ErrorCode::kInvalidArgument, "--interval {} is not in [0.1, 60]", arguments.interval_s);
  }
  const bool is_live = isatty(STDOUT_FILENO) != 0 && !arguments.is_json;
  Sampler sampler(client);
  sampler.TakeSample();
  for (uint32_t index = 0; index < arguments.sample_count.value_or(is_live ? UINT32_MAX : 1); ++index) {
    std::this_thread::sleep_for(ConvertFromSeconds(arguments.interval_s));
    const Json sample = sampler.TakeSample();
    if (is_live) fmt::print("\033[H\033[J");
    if (arguments.is_json) {
      fmt::print(
          "{}\n",
          FormatJson({{"time", sample["time"]}, {"health", sample["health"]}, {"jobs", sample["jobs"]}}));
    } else {
      PrintJobs(sample);
    }
    std::fflush(stdout);
  }
  return {};
}

void RegisterCommands(Command root) {
  auto arguments = std::make_shared<MonitorArguments>();
  root.AddSubcommand("top", "Show each job's share, bandwidth, latency and waits")
      .AddOption("--json", arguments->is_json, "Print JSON")
      .AddOption("-n,--count", arguments->sample_count,
                 "The number of samples; default: endless on a terminal, else 1")
      .AddOption("--interval", arguments->interval_s, "Seconds between samples")
      .SetAction([arguments](const GlobalOptions& options) -> Result<void> {
        const auto client = AdminClient::Connect(options.config_path);
        return client ? ShowJobs(**client, *arguments) : ForwardError(client);
      });
  root.AddSubcommand("monitor", "Serve a read-only web page and Prometheus metrics")
      .AddOption("--listen", arguments->listen_address, "HOST:PORT; default 127.0.0.1:9464")
      .SetAction([arguments](const GlobalOptions& options) -> Result<void> {
        auto client = AdminClient::Connect(options.config_path);
        FAIRFS_RETURN_IF_ERROR(client);
        return ServeMonitor(Monitor(std::move(*client), kMonitorSampleCount), arguments->listen_address);
      });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
