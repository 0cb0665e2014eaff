// fairfs status and df.
#include <thread>

#include "admin/pool_health.h"
#include "admin/releases.h"
#include "admin/sampler.h"
#include "admin/stripe_health.h"
#include "cli/commands.h"
#include "cli/path_text.h"
#include "common/parse.h"

namespace fairfs {
namespace {

struct StatusArguments {
  bool is_json = false;
  double wait_s = 0;
};

std::string EscapeField(const Json& field) { return EscapeText(field.get<std::string>()); }

void PrintHealth(const Json& sample) {
  fmt::print("cluster {}: {}\n", EscapeField(sample["cluster"]), EscapeField(sample["health"]));
  for (const Json& problem : sample["problems"]) fmt::print("  - {}\n", EscapeField(problem));
  for (const Json& warning : sample["warnings"]) fmt::print("  warning: {}\n", EscapeField(warning));
}

void PrintSummary(const Json& sample) {
  const auto count_up = [](const Json& entries) {
    const auto is_in_use = [](const Json& entry) { return entry.value("mode", "") != "removed"; };
    const auto is_up = [&](const Json& entry) { return is_in_use(entry) && entry["is_up"] == true; };
    return fmt::format("{} of {} up", std::count_if(entries.begin(), entries.end(), is_up),
                       std::count_if(entries.begin(), entries.end(), is_in_use));
  };
  fmt::print("metadata servers  {}\ndisks             {}\nreplica groups   ",
             count_up(sample["metadata_servers"]), count_up(sample["disks"]));
  const char* separator = " ";
  for (const auto& [state, count] : sample["groups"].items()) {
    if (count != 0 || state == "healthy")
      fmt::print("{}{} {}", std::exchange(separator, ", "), count.dump(), state);
  }
  if (sample["stripes"]["total"] != 0) fmt::print("\nencoded stripes   {}", FormatStripes(sample["stripes"]));
  const Json& usage = sample["usage"];
  fmt::print("\nspace             {} of {} free, {} files\n", FormatSize(usage["free_bytes"]),
             FormatSize(usage["capacity_bytes"]), usage["file_count"].dump());
  const Json& age_s = sample["migration"]["backlog_age_s"];
  fmt::print("not encoded       {}{}\n", FormatSize(sample["migration"]["unencoded_bytes"]),
             age_s.is_null() ? "" : fmt::format(", waiting for up to {} s", age_s.dump()));
  for (const Json& pool : sample["pools"]) {
    if (sample["pools"].size() > 1)
      fmt::print("{:<17} {}\n", "pool " + EscapeField(pool["name"]), FormatPoolSummary(pool));
  }
  fmt::print("release           {}\n", EscapeText(FormatReleases(sample["releases"])));
}

Result<void> ShowStatus(AdminClient& client, const StatusArguments& arguments) {
  const auto is_settled = [](const Json& sample) {
    return sample["health"] == "healthy" && sample["groups"]["moving"] == 0 &&
           sample["stripes"]["incomplete_member_count"] == 0 &&
           sample["stripes"]["has_pending_moves"] == false;
  };
  const TimePoint deadline =
      std::chrono::steady_clock::now() + ConvertFromSeconds(std::clamp(arguments.wait_s, 0.0, 1e8));
  Json sample = Sampler(client).TakeSample();
  while (!is_settled(sample) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kHeartbeatInterval);
    sample = Sampler(client).TakeSample();
  }
  sample.erase("jobs");
  if (arguments.is_json) {
    fmt::print("{}\n", FormatJson(sample, 2));
  } else {
    PrintHealth(sample);
    if (sample["has_leader"]) PrintSummary(sample);
  }
  if (!sample["has_leader"]) return MakeError(ErrorCode::kUnavailable, "no metadata leader answers");
  if (arguments.wait_s <= 0 || is_settled(sample)) return {};
  return MakeError(ErrorCode::kDeadlineExceeded, "the cluster has not settled within {} s", arguments.wait_s);
}

Result<void> ShowSpace(AdminClient& client, const StatusArguments& arguments) {
  constexpr Duration kConnectTimeout = 15s;
  const Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{}, kConnectTimeout);
  FAIRFS_RETURN_IF_ERROR(status);
  const Json health = DescribeHealth(client.config(), status, {});
  if (arguments.is_json) {
    fmt::print(
        "{}\n",
        FormatJson({{"usage", health["usage"]}, {"pools", health["pools"]}, {"disks", health["disks"]}}, 2));
    return {};
  }
  constexpr std::string_view kRow = "{:>5} {:>6} {:<8} {:>10} {:>10} {:>4}  {}\n";
  const auto print_row = [&](const std::string& id, const std::string& server, const std::string& state,
                             const Json& space, const std::string& path) {
    const uint64_t capacity = space["capacity_bytes"];
    const uint64_t free = space["free_bytes"];
    fmt::print(kRow, id, server, state, FormatSize(capacity), FormatSize(free),
               fmt::format("{}%", 100 * (capacity - free) / std::max<uint64_t>(capacity, 1)), path);
  };
  fmt::print(kRow, "DISK", "SERVER", "STATE", "SIZE", "FREE", "USE", "PATH");
  for (const Json& disk : health["disks"]) {
    if (disk["mode"] == "removed") continue;
    print_row(fmt::to_string(fmt::join(disk["partition_ids"].get<std::vector<uint32_t>>(), ",")),
              disk["server"].dump(), disk["is_up"] ? disk["mode"].get<std::string>() : "down", disk,
              EscapeField(disk["path"]) +
                  (health["pools"].size() > 1 ? " (" + EscapeField(disk["pool"]) + ")" : ""));
  }
  for (const Json& pool : health["pools"]) {
    if (health["pools"].size() > 1) print_row("pool", "", "", pool, EscapeField(pool["name"]));
  }
  print_row("total", "", "", health["usage"], "(for files, without copies and parity)");
  return {};
}

void RegisterCommands(Command root) {
  auto arguments = std::make_shared<StatusArguments>();
  const auto add_command = [&](const char* name, const char* description, auto* show) {
    const Command command =
        root.AddSubcommand(name, description).AddOption("--json", arguments->is_json, "Print JSON");
    command.SetAction([arguments, show](const GlobalOptions& options) -> Result<void> {
      const auto client = AdminClient::Connect(options.config_path);
      return client ? show(**client, *arguments) : ForwardError(client);
    });
    return command;
  };
  add_command("status", "Say whether the cluster is healthy, and if not, why", ShowStatus)
      .AddOption("--wait", arguments->wait_s,
                 "Wait up to this many seconds until it is healthy and no data is moving");
  add_command("df", "Show the space on each disk and in each pool", ShowSpace);
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
