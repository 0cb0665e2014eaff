// fairfs quota set | remove | list
#include <grp.h>

#include <iostream>
#include <map>

#include "cli/client_connection.h"
#include "cli/option_values.h"
#include "cli/tree_scanner.h"
#include "client/threaded_client.h"
#include "common/parse.h"
#include "common/user_name.h"

namespace fairfs {
namespace {

struct QuotaArguments {
  OptionalText user;
  OptionalText group;
  OptionalText project;
  OptionalText byte_limit;
  OptionalText file_limit;
  bool lists_groups = false;
  bool lists_projects = false;
};

Result<QuotaId> ResolveQuotaId(Client& client, const QuotaArguments& arguments) {
  if (std::ranges::count(
          std::array{arguments.user.has_value(), arguments.group.has_value(), arguments.project.has_value()},
          true) != 1) {
    return MakeError(ErrorCode::kInvalidArgument, "give exactly one of USER, --group and --project");
  }
  if (arguments.project) {
    const std::string& path = *arguments.project;
    if (path.empty()) return MakeError(ErrorCode::kInvalidArgument, "the path is empty");
    const Result<FileAttributes> top = AddPathToError(path, client.Stat(path, /*follow_symlink=*/false));
    if (!top) return ForwardError(top);
    if (top->type != FileType::kDirectory)
      return MakeError(ErrorCode::kNotDirectory, "{} is not a directory", path);
    return QuotaId{QuotaKind::kProject, top->inode};
  }
  const Result<uint32_t> id =
      arguments.user ? ParseUser(*arguments.user) : ParseGroup(arguments.group.value_or(""));
  if (!id) return ForwardError(id);
  return QuotaId{arguments.user ? QuotaKind::kUser : QuotaKind::kGroup, *id};
}

// Gives the existing entries below `path`, if there is one, the project of their directory.
Result<void> AssignProject(ClientRuntime& runtime, const OptionalText& path) {
  if (!path) return {};
  // An empty scan only reads the counter.
  const Result<ScanReply> start = runtime.CallMetadata(PreviewScanRequest());
  if (!start) return ForwardError(start);
  constexpr int kMaxScanCount = 32;
  uint64_t move_count = start->unassigned_move_count;
  for (int scan_count = 0; scan_count < kMaxScanCount; ++scan_count) {
    const Result<TreeScanTotals> totals =
        ScanTree(runtime, {.path = *path, .action = ScanAction::kAssignProject, .is_preview = false});
    if (!totals) return ForwardError(totals);
    if (totals->failure_count != 0)
      return MakeError(ErrorCode::kIoError, "{} directories keep their earlier project",
                       totals->failure_count);
    if (std::exchange(move_count, totals->unassigned_move_count) == totals->unassigned_move_count) return {};
  }
  return MakeError(ErrorCode::kUnavailable,
                   "entries were renamed during each of {} scans; repeat the command", kMaxScanCount);
}

Result<void> SetQuota(Client& client, const QuotaArguments& arguments) {
  const Result<QuotaId> id = ResolveQuotaId(client, arguments);
  if (!id) return ForwardError(id);
  SetQuotaRequest request{.id = *id};
  FAIRFS_RETURN_IF_ERROR(ParseOption("--bytes", arguments.byte_limit, ParseSize, request.byte_limit));
  FAIRFS_RETURN_IF_ERROR(
      ParseOption("--files", arguments.file_limit, ParseInteger<uint64_t>, request.file_limit));
  FAIRFS_RETURN_IF_ERROR(GetRuntime(client).CallMetadata(request));
  return AssignProject(GetRuntime(client), arguments.project);
}

Result<void> RemoveQuota(Client& client, const QuotaArguments& arguments) {
  const Result<QuotaId> id = ResolveQuotaId(client, arguments);
  if (!id) return ForwardError(id);
  FAIRFS_RETURN_IF_ERROR(GetRuntime(client).CallMetadata(RemoveQuotaRequest{.id = *id}));
  return AssignProject(GetRuntime(client), arguments.project);
}

// Finds the current paths of directories. Lists each ancestor once.
class DirectoryNames {
 public:
  explicit DirectoryNames(ClientRuntime& runtime) : runtime_(runtime) {}

  // Returns nothing if the directory has been removed, or the caller may not list one of its ancestors.
  std::optional<std::string> FindPath(FileId directory) {
    std::string path;
    while (directory != kRootDirectory) {
      if (!entries_.contains(directory)) ListSiblings(directory);
      const auto entry = entries_.find(directory);
      if (entry == entries_.end() || path.size() > kMaxPathLength) return std::nullopt;
      path.insert(0, "/" + entry->second.path);
      directory = entry->second.base;
    }
    return path.empty() ? "/" : path;
  }

 private:
  void ListSiblings(FileId directory) {
    for (ListRequest request{.path = {directory, ".."}};;) {
      const Result<ListReply> page = runtime_.CallMetadata(request);
      if (!page) return;
      for (const DirectoryEntry& entry : page->entries) {
        if (entry.attributes.type == FileType::kDirectory)
          entries_.try_emplace(FileId{entry.attributes.inode}, PathReference{page->directory, entry.name});
        request.cookie = entry.cookie;
      }
      if (page->is_last_page || page->entries.empty()) return;
    }
  }

  ClientRuntime& runtime_;
  std::map<FileId, PathReference> entries_;
};

std::string FindQuotaName(QuotaId id, DirectoryNames& directories) {
  if (id.kind == QuotaKind::kProject) return directories.FindPath(FileId{id.value}).value_or("?");
  if (id.kind == QuotaKind::kUser) return GetUserName(id.value);
  const group* entry = getgrgid(id.value);
  return entry != nullptr ? entry->gr_name : std::to_string(id.value);
}

Result<void> PrintQuotas(Client& client, const QuotaArguments& arguments) {
  const Result<ListQuotasReply> reply = GetRuntime(client).CallMetadata(ListQuotasRequest{});
  if (!reply) return ForwardError(reply);
  DirectoryNames directories(GetRuntime(client));
  const auto print_table = [&](QuotaKind kind, const char* id_heading, const char* name_heading) {
    constexpr std::string_view kRow = "{:>{}} {:>12} {:>12} {:>12} {:>12}  {}\n";
    const int id_width = kind == QuotaKind::kProject ? 16 : 7;
    fmt::print(kRow, id_heading, id_width, "BYTES", "BYTE_LIMIT", "FILES", "FILE_LIMIT", name_heading);
    for (const QuotaStatus& quota : reply->quotas) {
      if (quota.id.kind != kind) continue;
      fmt::print(kRow, quota.id.value, id_width, FormatSize(quota.used_bytes),
                 quota.byte_limit == 0 ? "-" : FormatSize(quota.byte_limit), quota.file_count,
                 quota.file_limit == 0 ? "-" : std::to_string(quota.file_limit),
                 EscapeText(FindQuotaName(quota.id, directories)));
    }
  };
  if (!arguments.lists_groups && !arguments.lists_projects) print_table(QuotaKind::kUser, "UID", "USER");
  if (arguments.lists_groups) print_table(QuotaKind::kGroup, "GID", "GROUP");
  if (arguments.lists_projects) print_table(QuotaKind::kProject, "INODE", "PROJECT");
  if (reply->is_recounting)
    std::cerr << fmt::format("The files from before the upgrade are still being counted.\n");
  return {};
}

void RegisterCommands(Command root) {
  const auto arguments = std::make_shared<QuotaArguments>();
  const Command quota =
      root.AddSubcommand("quota", "Manage the space and file limits of users, groups and projects");
  const auto add_command = [&](const std::string& name, const std::string& description) {
    return quota.AddSubcommand(name, description)
        .AddOption("USER", arguments->user, "A user name or uid")
        .AddOption("--group", arguments->group, "A group name or gid")
        .AddOption("--project", arguments->project, "A directory, with everything below it");
  };
  const Command set = add_command("set", "Change the given limits");
  set.AddOption("--bytes", arguments->byte_limit, "A size such as 10TiB; 0 is unlimited")
      .AddOption("--files", arguments->file_limit, "A number of files; 0 is unlimited")
      .SetAction(MakeClientAction([arguments](Client& client) { return SetQuota(client, *arguments); }));
  add_command("remove", "Remove the limits, or end a project")
      .SetAction(MakeClientAction([arguments](Client& client) { return RemoveQuota(client, *arguments); }));
  quota.AddSubcommand("list", "Show the usage and limits of users")
      .AddOption("--groups", arguments->lists_groups, "Show groups instead")
      .AddOption("--projects", arguments->lists_projects, "Show projects instead")
      .SetAction(MakeClientAction([arguments](Client& client) { return PrintQuotas(client, *arguments); }));
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
