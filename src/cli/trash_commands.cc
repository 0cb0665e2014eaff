// The commands under `fairfs trash`.
#include <algorithm>
#include <atomic>
#include <iostream>
#include <map>
#include <ranges>
#include <set>

#include "cli/attribute_text.h"
#include "cli/client_connection.h"
#include "cli/option_values.h"
#include "cli/trash_tree.h"
#include "client/threaded_client.h"
#include "common/parallel_tasks.h"

namespace fairfs {
namespace {

constexpr size_t kThreadCount = 64;

struct TrashArguments {
  std::string path = "/";
  OptionalText retention;
  OptionalText min_age;
  OptionalText max_age;
};

bool IsDirectory(const TrashEntry& entry) { return entry.attributes.type == FileType::kDirectory; }

Result<Duration> ParseDuration(const std::string& text) { return text == "0" ? Duration() : ParseAge(text); }

std::string FormatDuration(Duration duration) {
  for (const auto& [length, symbol] :
       {std::pair<Duration, const char*>{24h, "d"}, {1h, "h"}, {1min, "min"}}) {
    if (duration >= length && duration % length == 0s) return fmt::format("{}{}", duration / length, symbol);
  }
  return fmt::format("{}s", duration / 1s);
}

// Counts the outcomes of the requests for single entries. Thread-safe.
class Totals {
 public:
  // Reports a permanent error and carries on.
  template <typename T>
  Result<void> Record(const std::string& path, const Result<T>& result) {
    if (result) {
      ++done_count_;
      return {};
    }
    const Result<T> named = AddPathToError(path, result);
    if (ClassifyError(result.error().code) != ErrorClass::kPermanent) return ForwardError(named);
    ++failed_count_;
    std::cerr << EscapeText(named.error().message) + '\n';
    return {};
  }

  Result<void> Print(std::string_view verb) const {
    fmt::print("{} {} entries\n", verb, done_count_.load());
    if (failed_count_ == 0) return {};
    return MakeError(ErrorCode::kIoError, "{} entries were not {}", failed_count_.load(), verb);
  }

  bool IsEmpty() const { return done_count_ + failed_count_ == 0; }

 private:
  std::atomic<uint64_t> done_count_ = 0;
  std::atomic<uint64_t> failed_count_ = 0;
};

// The nodes of a command's path, and the test of --within.
struct Selection {
  std::deque<TrashNode> nodes;
  FileTime min_removal_time;

  bool Contains(const TrashNode& node, const TrashEntry& entry) const {
    return !node.is_ancestor && entry.may_restore && entry.removal_time >= min_removal_time;
  }
};

Result<Selection> SelectEntries(Client& client, const TrashArguments& arguments) {
  std::optional<Duration> max_age;
  FAIRFS_RETURN_IF_ERROR(ParseOption("--within", arguments.max_age, ParseAge, max_age));
  Result<std::deque<TrashNode>> nodes = ReadTrashTree(GetRuntime(client), arguments.path);
  if (!nodes) return ForwardError(nodes);
  return Selection{std::move(*nodes),
                   max_age ? std::chrono::system_clock::now() - *max_age : FileTime::min()};
}

Result<void> ListTrash(Client& client, const TrashArguments& arguments) {
  const Result<Selection> selection = SelectEntries(client, arguments);
  if (!selection) return ForwardError(selection);
  std::vector<std::pair<const TrashNode*, const TrashEntry*>> rows;
  for (const TrashNode& node : selection->nodes) {
    for (const TrashEntry& entry : node.entries) {
      if (selection->Contains(node, entry) && !entry.is_restored) rows.emplace_back(&node, &entry);
    }
  }
  std::ranges::stable_sort(rows, {}, [](const auto& row) -> const std::string& { return row.first->path; });
  for (const auto& [node, entry] : rows) {
    fmt::print("removed {}  expires {}  {} {}\n", FormatTime(entry->removal_time),
               FormatTime(entry->expiry_time), FormatLongAttributes(entry->attributes),
               EscapeText(node->path));
  }
  return {};
}

Result<FileAttributes> RestoreEntry(ClientRuntime& runtime, const TrashNode& node, const TrashEntry& entry) {
  if (!node.parent->IsExistingDirectory())
    return MakeError(ErrorCode::kNotDirectory, "{}: the directory {} is missing", node.path,
                     node.parent->path);
  return runtime.CallMetadata(
      RestoreTrashRequest{.key = entry.key, .destination = FileId{node.parent->existing->inode}});
}

// Returns the entry of `parent`, which must not exist, that gives `child` the permissions that protected it.
const TrashEntry& FindParentEntry(const TrashNode& parent, const TrashEntry& child) {
  const auto original = std::ranges::find(parent.entries, child.key.directory.value,
                                          [](const TrashEntry& entry) { return entry.attributes.inode; });
  if (original->may_restore && !original->is_restored) return *original;
  // A later removal may be that of its restored copy, whose permissions count instead.
  return *std::find_if(parent.entries.begin(), original, [](const TrashEntry& entry) {
    return IsDirectory(entry) && entry.may_restore && !entry.is_restored;
  });
}

// Adds the missing directories that lead to `entries`. Where these lay in several directories of one path,
// the latest is chosen.
void AddParentEntries(const std::deque<TrashNode>& nodes,
                      std::map<const TrashNode*, const TrashEntry*>& entries) {
  for (const TrashNode& node : std::views::reverse(nodes)) {
    const auto child = entries.find(&node);
    if (child == entries.end() || node.parent->existing) continue;
    const TrashEntry& candidate = FindParentEntry(*node.parent, *child->second);
    const TrashEntry*& chosen = entries[node.parent];
    if (chosen == nullptr || chosen->key.sequence < candidate.key.sequence) chosen = &candidate;
  }
}

// Restores the latest removal of each path that is free, and the directories that lead to it.
Result<void> RestoreTrash(Client& client, const TrashArguments& arguments) {
  ClientRuntime& runtime = GetRuntime(client);
  Result<Selection> selection = SelectEntries(client, arguments);
  if (!selection) return ForwardError(selection);
  std::map<const TrashNode*, const TrashEntry*> entries;
  std::vector<const TrashNode*> files;
  std::set<const TrashNode*>
      superseded_nodes;  // A file has had their path, or that of a directory above, since.
  std::atomic<uint64_t> occupied_count = 0;
  for (const TrashNode& node : selection->nodes) {
    const bool is_below_file = superseded_nodes.contains(node.parent);
    const TrashEntry* latest = node.entries.empty() ? nullptr : &node.entries.front();
    const bool is_file = latest != nullptr && !IsDirectory(*latest);
    if (is_below_file || (!node.is_ancestor && !node.IsExistingDirectory() && (is_file || node.existing)))
      superseded_nodes.insert(&node);
    if (is_below_file || latest == nullptr || latest->is_restored || !selection->Contains(node, *latest))
      continue;
    if (node.existing) {
      if (is_file || !node.IsExistingDirectory()) ++occupied_count;
      continue;
    }
    if (is_file) files.push_back(&node);
    entries[&node] = latest;
  }
  AddParentEntries(selection->nodes, entries);

  Totals totals;
  for (TrashNode& node : selection->nodes) {
    const auto entry = entries.find(&node);
    if (entry == entries.end() || !IsDirectory(*entry->second)) continue;
    const Result<FileAttributes> restored = RestoreEntry(runtime, node, *entry->second);
    if (restored) node.existing = *restored;
    FAIRFS_RETURN_IF_ERROR(totals.Record(node.path, restored));
  }
  FAIRFS_RETURN_IF_ERROR(RunInParallel(files.size(), kThreadCount, [&](size_t index) -> Result<void> {
    const Result<FileAttributes> restored =
        RestoreEntry(runtime, *files[index], files[index]->entries.front());
    if (restored || restored.error().code != ErrorCode::kAlreadyExists)
      return totals.Record(files[index]->path, restored);
    ++occupied_count;
    return {};
  }));
  if (occupied_count != 0)
    std::cerr << fmt::format("{} entries stay in the trash because their paths exist; rename those first\n",
                             occupied_count.load());
  if (totals.IsEmpty())
    return MakeError(ErrorCode::kNotFound, "{}: the trash has nothing there that you can restore",
                     arguments.path);
  return totals.Print("restored");
}

Result<void> EmptyTrash(Client& client, const TrashArguments& arguments) {
  const Result<Selection> selection = SelectEntries(client, arguments);
  if (!selection) return ForwardError(selection);
  std::vector<std::pair<const TrashNode*, const TrashEntry*>> files;
  std::vector<std::pair<const TrashNode*, const TrashEntry*>> directories;
  for (const TrashNode& node : selection->nodes) {
    for (const TrashEntry& entry : node.entries) {
      if (selection->Contains(node, entry))
        (IsDirectory(entry) ? directories : files).emplace_back(&node, &entry);
    }
  }
  Totals totals;
  const auto discard = [&](const auto& row) {
    return totals.Record(row.first->path,
                         GetRuntime(client).CallMetadata(DiscardTrashRequest{.key = row.second->key}));
  };
  FAIRFS_RETURN_IF_ERROR(
      RunInParallel(files.size(), kThreadCount, [&](size_t index) { return discard(files[index]); }));
  std::ranges::reverse(directories);
  for (const auto& row : directories) FAIRFS_RETURN_IF_ERROR(discard(row));
  return totals.Print("deleted");
}

Result<void> SetPolicy(Client& client, const TrashArguments& arguments) {
  SetTrashPolicyRequest request{.path = {.path = arguments.path}};
  FAIRFS_RETURN_IF_ERROR(
      ParseOption("--retention", arguments.retention, ParseDuration, request.policy.retention));
  FAIRFS_RETURN_IF_ERROR(ParseOption("--min-age", arguments.min_age, ParseDuration, request.policy.min_age));
  if (!arguments.retention && !arguments.min_age)
    return MakeError(ErrorCode::kInvalidArgument, "give --retention, --min-age or both");
  FAIRFS_RETURN_IF_ERROR(AddPathToError(arguments.path, GetRuntime(client).CallMetadata(std::move(request))));
  return {};
}

Result<void> PrintPolicy(Client& client, const TrashArguments& arguments) {
  const Result<TrashPolicy> policy = AddPathToError(
      arguments.path,
      GetRuntime(client).CallMetadata(GetTrashPolicyRequest{.path = {.path = arguments.path}}));
  if (!policy) return ForwardError(policy);
  fmt::print("retention: {}\nmin-age: {}\n",
             FormatDuration(policy->retention.value_or(kDefaultTrashRetention)),
             FormatDuration(policy->min_age.value_or(kDefaultTrashMinAge)));
  return {};
}

void RegisterCommands(Command root) {
  const auto arguments = std::make_shared<TrashArguments>();
  const auto make_action = [arguments](Result<void> (*run)(Client&, const TrashArguments&)) {
    return MakeClientAction([arguments, run](Client& client) -> Result<void> {
      if (arguments->path.empty()) return MakeError(ErrorCode::kInvalidArgument, "the path is empty");
      return run(client, *arguments);
    });
  };
  const std::string within_help = "Only what was removed in this time, such as 10min";
  const Command trash = root.AddSubcommand("trash", "List and restore removed files");
  trash.AddSubcommand("list", "List the removed files that you can restore")
      .AddOption("PATH", arguments->path, "Only those at or below this path (default /)")
      .AddOption("--within", arguments->max_age, within_help)
      .SetAction(make_action(ListTrash));
  trash.AddSubcommand("restore", "Restore a file, or everything that was removed at or below a directory")
      .AddRequiredOption("PATH", arguments->path, "Its former path")
      .AddOption("--within", arguments->max_age, within_help)
      .SetAction(make_action(RestoreTrash));
  trash.AddSubcommand("empty", "Delete removed files for good")
      .AddRequiredOption("PATH", arguments->path, "Those at or below this path")
      .SetAction(make_action(EmptyTrash));
  trash.AddSubcommand("set", "Set what the trash keeps of later removals below a directory")
      .AddRequiredOption("PATH", arguments->path, "The directory")
      .AddOption("--retention", arguments->retention,
                 "How long a removed file is kept, such as 7d; 0 keeps none")
      .AddOption("--min-age", arguments->min_age, "A younger file is deleted at once")
      .SetAction(make_action(SetPolicy));
  trash.AddSubcommand("get", "Show the settings that apply to a directory")
      .AddRequiredOption("PATH", arguments->path, "The directory")
      .SetAction(make_action(PrintPolicy));
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
