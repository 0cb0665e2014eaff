// The commands find and purge.
#include <iostream>

#include "admin/damage_finder.h"
#include "cli/attribute_text.h"
#include "cli/client_connection.h"
#include "cli/option_values.h"
#include "cli/tree_scanner.h"
#include "client/threaded_client.h"
#include "common/parse.h"

namespace fairfs {
namespace {

struct ScanArguments {
  std::string path = "/";
  OptionalText unused_age;
  OptionalText access_age;
  OptionalText modification_age;
  OptionalText user;
  OptionalText group;
  OptionalText min_size;
  OptionalText max_size;
  OptionalText type;
  bool is_null_terminated = false;
  bool is_long = false;
  bool is_damaged = false;
  bool is_dry_run = false;
  bool is_quiet = false;
};

// With a trailing slash, the path of a symlink would name its target.
std::string GetTopPath(const ScanArguments& arguments) {
  return arguments.path.substr(0, std::max<size_t>(arguments.path.find_last_not_of('/') + 1, 1));
}

Result<FileType> ParseType(const std::string& text) {
  constexpr std::string_view kLetters = "fdlpsbc";  // In the order of FileType.
  const size_t index = text.size() == 1 ? kLetters.find(text) : std::string_view::npos;
  if (index != std::string_view::npos) return static_cast<FileType>(index);
  return MakeError(ErrorCode::kInvalidArgument, "\"{}\" is not one of the letters {}", text, kLetters);
}

Result<EntryFilter> ParseFilter(const ScanArguments& arguments) {
  EntryFilter filter;
  FAIRFS_RETURN_IF_ERROR(ParseOption("--unused-for", arguments.unused_age, ParseAge, filter.min_unused_age));
  FAIRFS_RETURN_IF_ERROR(ParseOption("--unread-for", arguments.access_age, ParseAge, filter.min_access_age));
  FAIRFS_RETURN_IF_ERROR(
      ParseOption("--unmodified-for", arguments.modification_age, ParseAge, filter.min_modification_age));
  FAIRFS_RETURN_IF_ERROR(ParseOption("--user", arguments.user, ParseUser, filter.uid));
  FAIRFS_RETURN_IF_ERROR(ParseOption("--group", arguments.group, ParseGroup, filter.gid));
  FAIRFS_RETURN_IF_ERROR(ParseOption("--min-size", arguments.min_size, ParseSize, filter.min_size));
  FAIRFS_RETURN_IF_ERROR(ParseOption("--max-size", arguments.max_size, ParseSize, filter.max_size));
  FAIRFS_RETURN_IF_ERROR(ParseOption("--type", arguments.type, ParseType, filter.type));
  // EntryFilter takes a bound that excludes no size for no condition, but it still selects regular files.
  if ((arguments.min_size || arguments.max_size) && !filter.HasSizeCondition()) {
    if (filter.type.value_or(FileType::kRegular) != FileType::kRegular) filter.min_size = 1;
    filter.type = filter.type.value_or(FileType::kRegular);
  }
  return filter;
}

Result<void> PrintPath(const ScanArguments& arguments, const std::string& path, std::string line = {}) {
  line += arguments.is_null_terminated ? path + '\0' : EscapeText(path) + '\n';
  if (fwrite(line.data(), 1, line.size(), stdout) == line.size()) return {};
  return MakeSystemError(errno, "cannot write standard output");
}

Result<void> CheckTotals(const TreeScanTotals& totals) {
  if (fflush(stdout) != 0) return MakeSystemError(errno, "cannot write standard output");
  if (totals.failure_count == 0) return {};
  return MakeError(ErrorCode::kIoError, "{} entries could not be processed", totals.failure_count);
}

Result<void> PrintMatch(ClientRuntime& runtime, const ScanArguments& arguments, const EntryFilter& filter,
                        const std::string& path, FileAttributes attributes) {
  if (!attributes.is_size_exact && (arguments.is_long || filter.HasSizeCondition())) {
    ClientThread& thread = runtime.SelectThread();
    const Result<FileAttributes> exact = thread.Wait<FileAttributes>(
        [&](auto done) { thread.core().ResolveSize(runtime.caller(), attributes, {}, std::move(done)); });
    if (!exact && exact.error().code != ErrorCode::kStaleHandle)
      return ForwardError(AddPathToError(path, exact));
    if (!exact || !filter.MatchesSize(exact->size)) return {};
    attributes = *exact;
  }
  return PrintPath(arguments, path, arguments.is_long ? FormatLongAttributes(attributes) + ' ' : "");
}

// With `damage_finder`, lists only the files that it names.
Result<void> FindEntries(ClientRuntime& runtime, const ScanArguments& arguments,
                         DamageFinder* damage_finder) {
  const Result<EntryFilter> filter = ParseFilter(arguments);
  if (!filter) return ForwardError(filter);
  const auto print_matches = [&](const std::string& directory,
                                 const std::vector<ScanMatch>& matches) -> Result<void> {
    for (const auto& [name, attributes] : matches) {
      if (damage_finder != nullptr) {
        if (!attributes || attributes->type != FileType::kRegular) continue;
        const Result<bool> is_damaged = damage_finder->IsDamaged(FileId{attributes->inode});
        FAIRFS_RETURN_IF_ERROR(is_damaged);
        if (!*is_damaged) continue;
      }
      FAIRFS_RETURN_IF_ERROR(PrintMatch(runtime, arguments, *filter, JoinPath(directory, name),
                                        attributes.value_or(FileAttributes())));
    }
    return {};
  };
  const Result<TreeScanTotals> totals =
      ScanTree(runtime, {.path = GetTopPath(arguments), .filter = *filter, .handle_matches = print_matches});
  return totals ? CheckTotals(*totals) : ForwardError(totals);
}

Result<void> RunFind(const GlobalOptions& options, const ScanArguments& arguments) {
  const auto find = [&](DamageFinder* finder) {
    return MakeClientAction(
        [&](Client& client) { return FindEntries(GetRuntime(client), arguments, finder); })(options);
  };
  if (!arguments.is_damaged) return find(nullptr);
  const auto client = AdminClient::Connect(options.config_path);
  FAIRFS_RETURN_IF_ERROR(client);
  Result<DamageFinder> finder = DamageFinder::Create(**client);
  FAIRFS_RETURN_IF_ERROR(finder);
  return find(&*finder);
}

Result<void> PurgeEntries(ClientRuntime& runtime, const ScanArguments& arguments) {
  const Result<EntryFilter> filter = ParseFilter(arguments);
  if (!filter) return ForwardError(filter);
  if (Encode(*filter) == Encode(EntryFilter{.type = filter->type})) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "give a condition, such as --unused-for 30d; `rm -r` removes everything");
  }
  const auto print_matches = [&](const std::string& directory,
                                 const std::vector<ScanMatch>& matches) -> Result<void> {
    if (arguments.is_quiet) return {};
    for (const ScanMatch& match : matches)
      FAIRFS_RETURN_IF_ERROR(PrintPath(arguments, JoinPath(directory, match.name)));
    return {};
  };
  const Result<TreeScanTotals> totals = ScanTree(
      runtime, {GetTopPath(arguments), *filter, ScanAction::kRemove, arguments.is_dry_run, print_matches});
  if (!totals) return ForwardError(totals);
  Result<void> checked = CheckTotals(*totals);
  std::cerr << fmt::format("{} {} of {} entries, {}; skipped {} that are open or of unknown size\n",
                           arguments.is_dry_run ? "Would remove" : "Removed", totals->match_count,
                           totals->entry_count, FormatSize(totals->removed_bytes), totals->skipped_count);
  return checked;
}

Command AddSharedOptions(Command command, ScanArguments& arguments) {
  return command
      .AddOption("--unused-for", arguments.unused_age,
                 "Not read, modified or changed for an age such as 30d, and not open")
      .AddOption("--unread-for", arguments.access_age, "The least age of the access time")
      .AddOption("--unmodified-for", arguments.modification_age, "The least age of the modification time")
      .AddOption("--user", arguments.user, "The owner's name or uid")
      .AddOption("--group", arguments.group, "The group's name or gid")
      .AddOption("--min-size", arguments.min_size, "Regular files of at least this size, such as 1GiB")
      .AddOption("--max-size", arguments.max_size, "Regular files of at most this size")
      .AddOption("--null", arguments.is_null_terminated, "Print unescaped paths that end with a null byte");
}

void RegisterCommands(Command root) {
  const auto arguments = std::make_shared<ScanArguments>();
  AddSharedOptions(root.AddSubcommand("find", "List the entries below a directory that meet all conditions"),
                   *arguments)
      .AddOption("PATH", arguments->path, "The directory (default /)")
      .AddOption("--type", arguments->type, "f, d, l, p, s, b or c, as for find(1)")
      .AddOption("-l,--long", arguments->is_long, "Show the mode, owner, size and modification time")
      .AddOption("--damaged", arguments->is_damaged, "Files with data that is lost or cannot be read now")
      .SetAction([arguments](const GlobalOptions& options) { return RunFind(options, *arguments); });
  AddSharedOptions(
      root.AddSubcommand("purge", "Remove and list the files below a directory that meet all conditions"),
      *arguments)
      .AddRequiredOption("PATH", arguments->path, "The directory")
      .AddOption("-n,--dry-run", arguments->is_dry_run, "List the files, but remove none")
      .AddOption("-q,--quiet", arguments->is_quiet, "Print only the totals")
      .SetAction(MakeClientAction(
          [arguments](Client& client) { return PurgeEntries(GetRuntime(client), *arguments); }));
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
