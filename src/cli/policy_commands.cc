// The commands layout, job, account and quota.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <pwd.h>

#include "cli/client_connection.h"
#include "common/parse.h"
#include "common/user_name.h"

namespace fairfs {
namespace {

using OptionalText = std::optional<std::string>;

struct LayoutArguments {
  std::string path;
  OptionalText stripe_unit;
  std::optional<uint32_t> stripe_count;
  OptionalText servers;
};

struct JobArguments {
  std::string name;
  std::optional<double> weight;
  OptionalText reservation;
  OptionalText limit;
  OptionalText account;
  OptionalText owner;
};

struct QuotaArguments {
  std::string user;
  OptionalText byte_limit;
  OptionalText file_limit;
};

// Stores the value of the option `name` in `value`, if the option was given.
template <typename T, typename Parse>
Result<void> ParseOption(std::string_view name, const OptionalText& text, Parse parse, T& value) {
  if (!text) return {};
  auto parsed = parse(*text);
  if (!parsed) return MakeError(parsed.error().code, "{}: {}", name, parsed.error().message);
  value = std::move(*parsed);
  return {};
}

template <typename Integer>
Result<Integer> ParseInteger(std::string_view text) {
  Integer value = 0;
  if (absl::SimpleAtoi(std::string(text), &value)) return value;
  return MakeError(ErrorCode::kInvalidArgument, "\"{}\" is not an integer in [0, {}]", text,
                   std::numeric_limits<Integer>::max());
}

Result<uint32_t> ParseUser(const std::string& text) {
  if (Result<uint32_t> uid = ParseInteger<uint32_t>(text)) return uid;
  if (const passwd* user = getpwnam(text.c_str())) return user->pw_uid;
  return MakeError(ErrorCode::kNotFound, "\"{}\" is neither a user name nor a uid", text);
}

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

Result<std::vector<uint32_t>> ParseServers(const std::string& text) {
  std::vector<uint32_t> servers;
  if (absl::AsciiStrToLower(text) == "all") return servers;
  for (const std::string& item : std::vector<std::string>(absl::StrSplit(text, ','))) {
    const Result<uint32_t> index = ParseInteger<uint32_t>(item);
    if (!index) return ForwardError(index);
    servers.push_back(*index);
  }
  return servers;
}

Result<void> PrintLayout(Client& client, const LayoutArguments& arguments) {
  const Result<Layout> layout = AddPathToError(arguments.path, client.GetLayout(arguments.path));
  if (!layout) return ForwardError(layout);
  fmt::print("stripe unit: {}\nstripe count: {}\nservers: {}\n",
             layout->stripe_unit == 0 ? "auto" : FormatSize(layout->stripe_unit),
             layout->stripe_count == 0 ? "auto" : std::to_string(layout->stripe_count),
             layout->servers.empty() ? "all" : fmt::to_string(fmt::join(layout->servers, ",")));
  return {};
}

Result<void> SetLayout(Client& client, const LayoutArguments& arguments) {
  Result<Layout> layout = AddPathToError(arguments.path, client.GetLayout(arguments.path));
  if (!layout) return ForwardError(layout);
  FAIRFS_RETURN_IF_ERROR(
      ParseOption("--stripe-unit", arguments.stripe_unit, ParseStripeUnit, layout->stripe_unit));
  FAIRFS_RETURN_IF_ERROR(ParseOption("--servers", arguments.servers, ParseServers, layout->servers));
  layout->stripe_count = arguments.stripe_count.value_or(layout->stripe_count);
  return AddPathToError(arguments.path, client.SetLayout(arguments.path, *layout));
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

Result<void> SetQuota(Client& client, const QuotaArguments& arguments) {
  const Result<uint32_t> uid = ParseUser(arguments.user);
  if (!uid) return ForwardError(uid);
  std::optional<uint64_t> byte_limit;
  std::optional<uint64_t> file_limit;
  FAIRFS_RETURN_IF_ERROR(ParseOption("--bytes", arguments.byte_limit, ParseSize, byte_limit));
  FAIRFS_RETURN_IF_ERROR(ParseOption("--files", arguments.file_limit, ParseInteger<uint64_t>, file_limit));
  return client.SetQuota(*uid, byte_limit, file_limit);
}

Result<void> PrintQuotas(Client& client) {
  const Result<std::vector<QuotaDescription>> quotas = client.ListQuotas();
  if (!quotas) return ForwardError(quotas);
  constexpr std::string_view kRow = "{:>7} {:>12} {:>12} {:>12} {:>12}  {}\n";
  fmt::print(kRow, "UID", "BYTES", "BYTE_LIMIT", "FILES", "FILE_LIMIT", "USER");
  for (const QuotaDescription& quota : *quotas) {
    fmt::print(kRow, quota.uid, FormatSize(quota.used_bytes),
               quota.byte_limit == 0 ? "-" : FormatSize(quota.byte_limit), quota.file_count,
               quota.file_limit == 0 ? "-" : std::to_string(quota.file_limit),
               EscapeText(GetUserName(quota.uid)));
  }
  return {};
}

void RegisterLayoutCommands(Command root) {
  const auto arguments = std::make_shared<LayoutArguments>();
  const Command layout = root.AddSubcommand("layout", "Show or constrain the placement of data");
  layout.AddSubcommand("get", "Show the constraints of a file or directory")
      .AddRequiredOption("PATH", arguments->path, "The file or directory")
      .SetAction(MakeClientAction([arguments](Client& client) { return PrintLayout(client, *arguments); }));
  layout.AddSubcommand("set", "Constrain a file's future segments or a directory's future entries")
      .AddRequiredOption("PATH", arguments->path, "The file or directory")
      .AddOption("--stripe-unit", arguments->stripe_unit, "A power of two from 64KiB to 1MiB; 0 is automatic")
      .AddOption("--stripe-count", arguments->stripe_count, "The number of replica groups; 0 is automatic")
      .AddOption("--servers", arguments->servers, "Server indexes such as 5,6,7, or all")
      .SetAction(MakeClientAction([arguments](Client& client) { return SetLayout(client, *arguments); }));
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
  const auto arguments = std::make_shared<QuotaArguments>();
  const Command quota = root.AddSubcommand("quota", "Manage the space and file limits of users");
  quota.AddSubcommand("set", "Change the given limits of a user")
      .AddRequiredOption("USER", arguments->user, "A user name or uid")
      .AddOption("--bytes", arguments->byte_limit, "A size such as 10TiB; 0 is unlimited")
      .AddOption("--files", arguments->file_limit, "A number of files; 0 is unlimited")
      .SetAction(MakeClientAction([arguments](Client& client) { return SetQuota(client, *arguments); }));
  quota.AddSubcommand("list", "Show usage and limits").SetAction(MakeClientAction(PrintQuotas));
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
