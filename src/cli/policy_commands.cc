// The commands layout, job and account.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "cli/client_connection.h"
#include "cli/option_values.h"
#include "cluster/admin_client.h"
#include "common/parse.h"
#include "common/pool_names.h"

namespace fairfs {
namespace {

struct LayoutArguments {
  std::string path;
  OptionalText stripe_unit;
  std::optional<uint32_t> stripe_count;
  OptionalText servers;
  OptionalText write_pool;
  OptionalText capacity_pool;
};

struct JobArguments {
  std::string name;
  std::optional<double> weight;
  OptionalText reservation;
  OptionalText limit;
  OptionalText account;
  OptionalText owner;
};

Result<uint32_t> ParseOwner(const std::string& text) { return text == "any" ? kAnyUid : ParseUser(text); }

std::string FormatOwner(std::optional<uint32_t> uid) {
  if (!uid) return "-";
  return *uid == kAnyUid ? "any" : std::to_string(*uid);
}

Result<uint32_t> ParseStripeUnit(const std::string& text) {
  const Result<uint64_t> size = ParseSize(text);
  if (!size) return ForwardError(size);
  if (*size > UINT32_MAX) return MakeError(ErrorCode::kInvalidArgument, "{} is too large", text);
  return static_cast<uint32_t>(*size);
}

Result<std::vector<ServerId>> ParseServers(const std::string& text) {
  std::vector<ServerId> servers;
  if (absl::AsciiStrToLower(text) == "all") return servers;
  for (const std::string& item : std::vector<std::string>(absl::StrSplit(text, ','))) {
    const Result<uint32_t> index = ParseInteger<uint32_t>(item);
    if (!index) return ForwardError(index);
    servers.push_back(ServerId{*index});
  }
  return servers;
}

template <typename Request>
Result<typename Request::Reply> CallOnPath(AdminClient& client, const std::string& path, Request request) {
  constexpr Duration kTimeout = 15s;  // Long enough for the election of a leader.
  if (path.empty()) return MakeError(ErrorCode::kInvalidArgument, "the path is empty");
  request.path = {.path = path};
  return AddPathToError(path, client.CallLeader(std::move(request), kTimeout));
}

std::string FormatPoolChoice(const PoolChoice& pool) {
  return pool.is_default ? fmt::format("{} ({})", kDefaultPoolKeyword, pool.name) : pool.name;
}

Result<void> PrintLayout(AdminClient& client, const LayoutArguments& arguments) {
  const Result<LayoutPolicy> layout = CallOnPath(client, arguments.path, GetLayoutPolicyRequest());
  if (!layout) return ForwardError(layout);
  const Result<PoolChoices> pools = CallOnPath(client, arguments.path, GetPoolPolicyRequest());
  if (!pools) return ForwardError(pools);
  fmt::print("stripe unit: {}\nstripe count: {}\nservers: {}\nwrite pool: {}\ncapacity pool: {}\n",
             layout->stripe_unit == 0 ? "auto" : FormatSize(layout->stripe_unit),
             layout->stripe_count == 0 ? "auto" : std::to_string(layout->stripe_count),
             layout->servers.empty() ? "all" : fmt::format("{}", fmt::join(layout->servers, ",")),
             FormatPoolChoice(pools->write_pool), FormatPoolChoice(pools->capacity_pool));
  return {};
}

Result<void> SetLayout(AdminClient& client, const LayoutArguments& arguments) {
  Result<LayoutPolicy> layout = CallOnPath(client, arguments.path, GetLayoutPolicyRequest());
  if (!layout) return ForwardError(layout);
  FAIRFS_RETURN_IF_ERROR(
      ParseOption("--stripe-unit", arguments.stripe_unit, ParseStripeUnit, layout->stripe_unit));
  FAIRFS_RETURN_IF_ERROR(ParseOption("--servers", arguments.servers, ParseServers, layout->servers));
  layout->stripe_count = arguments.stripe_count.value_or(layout->stripe_count);
  FAIRFS_RETURN_IF_ERROR(CallOnPath(client, arguments.path,
                                    SetLayoutPolicyRequest{.policy = std::move(*layout),
                                                           .write_pool = arguments.write_pool,
                                                           .capacity_pool = arguments.capacity_pool}));
  return {};
}

Result<void> SetJob(Client& client, const JobArguments& arguments) {
  JobChanges changes{.weight = arguments.weight, .account = arguments.account};
  FAIRFS_RETURN_IF_ERROR(
      ParseOption("--reservation", arguments.reservation, ParseRate, changes.reservation_bytes_per_s));
  FAIRFS_RETURN_IF_ERROR(ParseOption("--limit", arguments.limit, ParseRate, changes.limit_bytes_per_s));
  FAIRFS_RETURN_IF_ERROR(ParseOption("--owner", arguments.owner, ParseOwner, changes.owner_uid));
  return client.SetJob(arguments.name, changes);
}

Result<void> PrintJobs(Client& client) {
  const Result<std::vector<JobDescription>> jobs = client.ListJobs();
  if (!jobs) return ForwardError(jobs);
  const auto format_rate = [](uint64_t rate) { return rate == 0 ? "-" : FormatSize(rate) + "/s"; };
  constexpr std::string_view kRow = "{:<24} {:>8} {:>14} {:>14} {:>7}  {}\n";
  fmt::print(kRow, "JOB", "WEIGHT", "RESERVATION", "LIMIT", "OWNER", "ACCOUNT");
  for (const JobDescription& job : *jobs) {
    fmt::print(kRow, EscapeText(job.name), job.weight, format_rate(job.reservation_bytes_per_s),
               format_rate(job.limit_bytes_per_s), FormatOwner(job.owner_uid),
               job.account.empty() ? "-" : EscapeText(job.account));
  }
  return {};
}

void RegisterLayoutCommands(Command root) {
  const auto arguments = std::make_shared<LayoutArguments>();
  const auto make_action = [arguments](auto* action) {
    return [arguments, action](const GlobalOptions& options) -> Result<void> {
      const auto client = AdminClient::Connect(options.config_path);
      return client ? action(**client, *arguments) : ForwardError(client);
    };
  };
  const Command layout = root.AddSubcommand("layout", "Show or constrain the placement of data");
  layout.AddSubcommand("get", "Show the constraints of a file or directory")
      .AddRequiredOption("PATH", arguments->path, "The file or directory")
      .SetAction(make_action(PrintLayout));
  layout.AddSubcommand("set", "Constrain a file's future segments or a directory's future entries")
      .AddRequiredOption("PATH", arguments->path, "The file or directory")
      .AddOption("--stripe-unit", arguments->stripe_unit, "A power of two from 64KiB to 1MiB; 0 is automatic")
      .AddOption("--stripe-count", arguments->stripe_count, "The number of replica groups; 0 is automatic")
      .AddOption("--servers", arguments->servers, "Server indexes such as 5,6,7, or all")
      .AddOption("--write-pool", arguments->write_pool, "The pool that takes new data, or auto")
      .AddOption("--capacity-pool", arguments->capacity_pool,
                 "The pool that takes migrated and spilled data, or auto")
      .SetAction(make_action(SetLayout));
}

void RegisterJobCommands(Command root) {
  const auto arguments = std::make_shared<JobArguments>();
  const Command job = root.AddSubcommand("job", "Manage the weights, reservations and limits of jobs");
  job.AddSubcommand("set", "Create a job or change the given settings")
      .AddRequiredOption("NAME", arguments->name, "The job")
      .AddOption("--weight", arguments->weight, "Its relative share of the bandwidth")
      .AddOption("--reservation", arguments->reservation, "A guaranteed rate such as 200MiB/s; 0 is none")
      .AddOption("--limit", arguments->limit, "A maximum rate; 0 is none")
      .AddOption("--account", arguments->account, "The account whose weight the job shares")
      .AddOption("--owner", arguments->owner, "The user who may charge the job, or any (the default)")
      .SetAction(MakeClientAction([arguments](Client& client) { return SetJob(client, *arguments); }));
  job.AddSubcommand("list", "List the configured and the recently active jobs")
      .SetAction(MakeClientAction(PrintJobs));
  job.AddSubcommand("remove", "Return a job to the default settings")
      .AddRequiredOption("NAME", arguments->name, "The job")
      .SetAction(MakeClientAction([arguments](Client& client) { return client.RemoveJob(arguments->name); }));

  const Command account = root.AddSubcommand("account", "Manage the weights that groups of jobs share");
  account.AddSubcommand("set", "Create an account or change its weight")
      .AddRequiredOption("NAME", arguments->name, "The account")
      .AddRequiredOption("--weight", arguments->weight, "Its relative share of the bandwidth")
      .SetAction(MakeClientAction(
          [arguments](Client& client) { return client.SetAccount(arguments->name, arguments->weight); }));
  account.AddSubcommand("remove", "Return an account to the default weight")
      .AddRequiredOption("NAME", arguments->name, "The account")
      .SetAction(MakeClientAction(
          [arguments](Client& client) { return client.SetAccount(arguments->name, std::nullopt); }));
}

void RegisterCommands(Command root) {
  RegisterLayoutCommands(root);
  RegisterJobCommands(root);
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
