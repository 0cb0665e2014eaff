// fairfs top and monitor.
#include <sys/ioctl.h>
#include <unistd.h>

#include <thread>

#include "admin/load_sources.h"
#include "admin/monitor.h"
#include "cli/commands.h"
#include "common/escape_text.h"

namespace fairfs {
namespace {

constexpr size_t kMinVisibleJobCount = 4;

struct MonitorArguments {
  bool is_json = false;
  bool shows_sources = false;
  std::optional<uint32_t> sample_count;
  double interval_s = 1;
  std::string listen_address = "127.0.0.1:9464";
};

// Returns the number of jobs that fit on the terminal below `header_line_count` lines.
size_t CountVisibleJobs(size_t header_line_count) {
  winsize size{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row == 0) return SIZE_MAX;
  return std::max<size_t>(size.ws_row, header_line_count + kMinVisibleJobCount) - header_line_count;
}

std::string DescribeShortfall(const Json& job) {
  const std::string cause = job["shortfall_cause"];
  if (cause == "in_flight")
    return fmt::format("too little in flight ({:.1f})", job["in_flight_request_count"].get<double>());
  if (cause == "layout") return "files on few servers";
  if (cause == "limit") return "at its limit";
  return cause.empty() ? "" : "below its entitlement";
}

// Returns the tables of LoadSources::DescribeSources.
std::string FormatSources(const Json& sources) {
  constexpr std::string_view kRow = "{:>20} {:>8} {:>7} {:<12} {}\n";
  std::string text;
  for (const auto& [key, id_title, name_title] :
       {std::tuple("clients", "CLIENT", "PROCESS"), std::tuple("files", "INODE", "PATH")}) {
    text += "\n" + fmt::format(kRow, id_title, "MiB/s", "REQ/s", "JOB", name_title);
    for (const Json& source : sources[key]) {
      const std::string name = source["name"];
      text += fmt::format(kRow, source["id"].is_null() ? "-" : source["id"].dump(),
                          fmt::format("{:.1f}", source["bytes_per_s"].get<double>() / kMiB),
                          std::llround(source["requests_per_s"].get<double>()),
                          source["job"].get<std::string>(), name.empty() ? "-" : name);
    }
  }
  if (sources["silent_shard_count"] != 0)
    text += fmt::format("{} shards did not answer.\n", sources["silent_shard_count"].dump());
  return text;
}

void PrintJobs(const JobSample& sample, bool is_live, const std::string& footer) {
  const Json& health = sample.health;
  fmt::print("cluster {}: {}\n", EscapeText(health["cluster"].get<std::string>()),
             health["health"].get<std::string>());
  for (const Json& problem : health["problems"])
    fmt::print("  - {}\n", EscapeText(problem.get<std::string>()));
  const Json jobs = DescribeJobs(sample.interval, is_live ? CountVisibleJobs(health["problems"].size() + 4 +
                                                                             std::ranges::count(footer, '\n'))
                                                          : SIZE_MAX);
  size_t name_width = 12;
  for (const Json& job : jobs) name_width = std::max(name_width, job["name"].get<std::string>().size());
  constexpr std::string_view kRow =
      "{:<{}} {:<8} {:>5} {:>6} {:>8} {:>9} {:>8} {:>7} {:>6} {:>7} {:>7} {:>7} {:>7}  {}\n";
  fmt::print(kRow, "JOB", name_width, "USER", "NODES", "WEIGHT", "ENTITLED", "DELIVERED", "MiB/s", "REQ/s",
             "META/s", "P99_MS", "CLIENT", "QUEUE", "DISK", "BELOW_WEIGHT");
  for (const Json& job : jobs) {
    const auto format_field = [&](const char* field, int digit_count, double scale = 1) {
      return fmt::format("{:.{}f}", scale * job[field].get<double>(), digit_count);
    };
    const bool has_nodes = job["node_count"] != 0;
    fmt::print(kRow, job["name"].get<std::string>(), name_width,
               has_nodes ? job["user"].get<std::string>() : "-", has_nodes ? job["node_count"].dump() : "-",
               job["weight"].is_null() ? "-" : fmt::format("{:.3g}", job["weight"].get<double>()),
               format_field("entitled_share", 1, 100) + "%", format_field("delivered_share", 1, 100) + "%",
               format_field("bytes_per_s", 1, 1.0 / kMiB), format_field("requests_per_s", 0),
               format_field("metadata_requests_per_s", 0), format_field("p99_ms", 1),
               format_field("client_wait_ms", 1), format_field("queue_wait_ms", 1),
               format_field("disk_wait_ms", 1), DescribeShortfall(job));
  }
  if (jobs.size() < sample.interval.jobs.size()) {
    fmt::print("The slowest and busiest {} of {} jobs; `fairfs top | less` lists all.\n", jobs.size(),
               sample.interval.jobs.size());
  }
  fmt::print("{}", footer);
}

Result<void> ShowJobs(AdminClient& client, const MonitorArguments& arguments) {
  if (!(arguments.interval_s >= 0.1 && arguments.interval_s <= 60)) {
    return MakeError(ErrorCode::kInvalidArgument, "--interval {} is not in [0.1, 60]", arguments.interval_s);
  }
  const bool is_live = isatty(STDOUT_FILENO) != 0 && !arguments.is_json;
  Sampler sampler(client);
  LoadSources load_sources(client);
  sampler.TakeJobSample();
  for (uint32_t index = 0; index < arguments.sample_count.value_or(is_live ? UINT32_MAX : 1); ++index) {
    const Duration interval = ConvertFromSeconds(arguments.interval_s);
    if (arguments.shows_sources) {
      FAIRFS_RETURN_IF_ERROR(load_sources.MeasureLoad(interval));
    } else {
      std::this_thread::sleep_for(interval);
    }
    const JobSample sample = sampler.TakeJobSample();
    const Json sources = arguments.shows_sources ? load_sources.DescribeSources(sample.interval) : Json();
    if (is_live) fmt::print("\033[H\033[J");
    if (arguments.is_json) {
      Json document = {{"time", sample.health["time"]},
                       {"health", sample.health["health"]},
                       {"jobs", DescribeJobs(sample.interval, SIZE_MAX)}};
      if (arguments.shows_sources) document.update(sources);
      fmt::print("{}\n", FormatJson(document));
    } else {
      PrintJobs(sample, is_live, arguments.shows_sources ? FormatSources(sources) : "");
    }
    std::fflush(stdout);
  }
  return {};
}

void RegisterCommands(Command root) {
  auto arguments = std::make_shared<MonitorArguments>();
  root.AddSubcommand("top", "Show each job's share, bandwidth, latency and waits")
      .AddOption("--json", arguments->is_json, "Print JSON")
      .AddOption("--sources", arguments->shows_sources, "Also show the busiest clients and files")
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
        return ServeMonitor(std::move(*client), arguments->listen_address);
      });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
