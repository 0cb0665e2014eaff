// The commands put, get, ls, stat, mkdir, mv and rm.
#include <sys/stat.h>

#include <algorithm>

#include "cli/attribute_text.h"
#include "cli/copy_session.h"
#include "cli/symlink_check.h"
#include "client/threaded_client.h"
#include "client/tree_remover.h"

namespace fairfs {
namespace {

struct PathArguments {
  std::vector<std::string> paths;
  bool is_long = false;
  bool is_recursive = false;
  bool is_forced = false;
  bool creates_parents = false;
};

using PathAction = Result<void> (*)(Client&, const PathArguments&, const std::string& path);

const char* GetTypeName(FileType type) {
  constexpr std::array kNames{"file",   "directory",    "symlink",         "fifo",
                              "socket", "block device", "character device"};
  return static_cast<size_t>(type) < kNames.size() ? kNames[static_cast<size_t>(type)] : "unknown";
}

Result<void> PrintLongEntry(Client& client, const std::string& path, DirectoryEntry entry) {
  FileAttributes& attributes = entry.attributes;
  if (!attributes.is_size_exact) {
    const Result<FileAttributes> exact = client.Stat(path, /*follow_symlink=*/false);
    if (!exact) return exact.error().code == ErrorCode::kNotFound ? Result<void>() : ForwardError(exact);
    attributes = *exact;
  }
  if (attributes.type == FileType::kSymlink) entry.name += " -> " + client.ReadLink(path).value_or("?");
  fmt::print("{} {}\n", FormatLongAttributes(attributes), EscapeText(entry.name));
  return {};
}

Result<void> ListPath(Client& client, const PathArguments& arguments, const std::string& path) {
  Result<std::vector<DirectoryEntry>> entries = client.List(path);
  const bool is_directory = entries.has_value();
  if (!is_directory) {
    const Result<FileAttributes> attributes = client.Stat(path, /*follow_symlink=*/false);
    if (!attributes || attributes->type == FileType::kDirectory) return ForwardError(entries);
    entries = std::vector<DirectoryEntry>{{.name = path, .attributes = *attributes}};
  } else if (arguments.paths.size() > 1) {
    fmt::print("{}:\n", EscapeText(path));
  }
  for (const DirectoryEntry& entry : *entries) {
    if (arguments.is_long) {
      FAIRFS_RETURN_IF_ERROR(PrintLongEntry(client, is_directory ? JoinPath(path, entry.name) : path, entry));
    } else {
      fmt::print("{}\n", EscapeText(entry.name));
    }
  }
  return {};
}

Result<void> StatPath(Client& client, const PathArguments&, const std::string& path) {
  const Result<FileAttributes> attributes = client.Stat(path, /*follow_symlink=*/false);
  if (!attributes) return ForwardError(attributes);
  fmt::print(
      "path: {}\ntype: {}\nsize: {}\ninode: {}\nmode: {:04o}\nlinks: {}\nuid: {}\ngid: {}\nmodified: "
      "{}\nchanged: {}\n",
      EscapeText(path), GetTypeName(attributes->type), attributes->size, attributes->inode, attributes->mode,
      attributes->link_count, attributes->uid, attributes->gid, FormatTime(attributes->modification_time),
      FormatTime(attributes->change_time));
  if (attributes->type != FileType::kSymlink) return {};
  const Result<std::string> target = client.ReadLink(path);
  if (!target) return ForwardError(target);
  fmt::print("target: {}\n", EscapeText(*target));
  return {};
}

bool IsDirectory(Client& client, const std::string& path) {
  const Result<FileAttributes> attributes = client.Stat(path);
  return attributes && attributes->type == FileType::kDirectory;
}

Result<void> MakeDirectory(Client& client, const PathArguments& arguments, const std::string& path) {
  const mode_t mask = umask(0);
  umask(mask);
  // The leader applies the umask, unless the parent has a default ACL.
  const auto make_directory = [&](const std::string& new_path) -> Result<void> {
    FAIRFS_RETURN_IF_ERROR(GetRuntime(client).CallMetadata(
        MakeNodeRequest{.path = {.path = new_path}, .mode = ACCESSPERMS, .umask = mask}));
    return {};
  };
  if (!arguments.creates_parents) return make_directory(path);
  for (size_t end = 0; end != std::string::npos;) {
    end = path.find('/', end + 1);
    const std::string prefix = path.substr(0, end);
    Result<void> made = make_directory(prefix);
    if (!made && !IsDirectory(client, prefix)) return made;
  }
  return {};
}

Result<void> RemovePath(Client& client, const PathArguments& arguments, const std::string& path) {
  const std::string name = GetBaseName(path);
  if (name.empty() || name == "." || name == "..") {
    return MakeError(ErrorCode::kInvalidArgument,
                     "refusing to remove \"{}\": it is the root or ends with . or ..", path);
  }
  // With a trailing slash, the path of a symlink would name its target.
  const std::string entry_path = path.substr(0, path.find_last_not_of('/') + 1);
  if (entry_path != path) {
    const Result<FileAttributes> attributes = client.Stat(entry_path, /*follow_symlink=*/false);
    if (!attributes && attributes.error().code != ErrorCode::kNotFound) return ForwardError(attributes);
    if (attributes && attributes->type != FileType::kDirectory && attributes->type != FileType::kSymlink)
      return MakeError(ErrorCode::kNotDirectory, "it ends with a slash, but is not a directory");
  }
  Result<void> removed =
      arguments.is_recursive ? RemoveTree(GetRuntime(client), path) : client.Unlink(entry_path);
  if (removed || (arguments.is_forced && removed.error().code == ErrorCode::kNotFound)) return {};
  if (arguments.is_recursive || removed.error().code != ErrorCode::kIsDirectory) return removed;
  removed = client.RemoveDirectory(entry_path);
  if (!removed && removed.error().code == ErrorCode::kNotEmpty) removed.error().message += "; use -r";
  return removed;
}

// Runs `action` for each path, and stops at the first error.
CommandAction MakePathAction(std::shared_ptr<PathArguments> arguments, PathAction action) {
  return MakeClientAction([arguments, action](Client& client) -> Result<void> {
    if (arguments->paths.empty()) arguments->paths = {"/"};
    for (const std::string& path : arguments->paths) {
      if (path.empty()) return MakeError(ErrorCode::kInvalidArgument, "the path is empty");
      FAIRFS_RETURN_IF_ERROR(AddPathToError(path, action(client, *arguments, path)));
    }
    return {};
  });
}

Result<void> CheckNotEmpty(const CopyArguments& arguments) {
  if (!arguments.source.empty() && !arguments.destination.empty()) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the {} path is empty",
                   arguments.source.empty() ? "source" : "destination");
}

using CopyFunction = Result<void> (*)(Client&, const CopyArguments&);

void SetCopyAction(Command command, const std::shared_ptr<CopyArguments>& arguments, CopyFunction copy,
                   CopyFunction copy_archive) {
  command.AddOption("-r,--recursive", arguments->is_recursive, "Copy a directory")
      .AddOption("-a,--archive", arguments->is_archive,
                 "Keep owners, times, hard links, ACLs and extended attributes, and copy only what differs")
      .AddOption("--verify", arguments->verifies, "With --archive, compare the contents of every file")
      .AddOption("--part", arguments->part, "With --archive, copy only part I/N of the files, from 0/N")
      .SetAction([arguments, copy, copy_archive](const GlobalOptions& options) -> Result<void> {
        FAIRFS_RETURN_IF_ERROR(CheckNotEmpty(*arguments));
        if (!arguments->is_archive && (arguments->verifies || arguments->part))
          return MakeError(ErrorCode::kInvalidArgument, "--verify and --part need --archive");
        const Result<std::unique_ptr<Client>> client = ConnectClient(options, CopySession::kEventLoopCount);
        if (!client) return ForwardError(client);
        return (arguments->is_archive ? copy_archive : copy)(**client, *arguments);
      });
}

// The rename would replace the file with a symlink to itself.
Result<void> CheckNotSymlinkTo(Client& client, const std::string& source, const std::string& destination) {
  // An error of a path is left to the rename, which also moves a dangling symlink.
  const auto ignore_path_error = [](const auto& failure) -> Result<void> {
    if (ClassifyError(failure.error().code) == ErrorClass::kPermanent) return {};
    return ForwardError(failure);
  };
  const Result<FileAttributes> replaced = client.Stat(destination, /*follow_symlink=*/false);
  if (!replaced) return ignore_path_error(replaced);
  const Result<FileAttributes> moved = client.Stat(source, /*follow_symlink=*/false);
  if (!moved) return ignore_path_error(moved);
  if (moved->type != FileType::kSymlink || replaced->type != FileType::kRegular) return {};
  const FileId replaced_id{replaced->inode};
  return CheckSymlinkMayReplace(client, source,
                                {.matches_inode = [&](FileId id) { return id == replaced_id; },
                                 .matches_local_path =
                                     [&](const std::string& path) {
                                       return IsSameFile(client, {.name = path}, {replaced_id},
                                                         /*follows_remote_symlink=*/false, {});
                                     }});
}

Result<void> MovePath(Client& client, const CopyArguments& arguments) {
  FAIRFS_RETURN_IF_ERROR(CheckNotEmpty(arguments));
  const std::string destination = IsDirectory(client, arguments.destination)
                                      ? JoinPath(arguments.destination, GetBaseName(arguments.source))
                                      : arguments.destination;
  Result<void> renamed = CheckNotSymlinkTo(client, arguments.source, destination);
  if (renamed) renamed = client.Rename(arguments.source, destination);
  if (renamed) return {};
  return MakeError(renamed.error().code, "cannot move {} to {}: {}", arguments.source, destination,
                   renamed.error().message);
}

void RegisterCommands(Command root) {
  const auto copy = std::make_shared<CopyArguments>();
  SetCopyAction(root.AddSubcommand("put", "Copy a local file or directory into the file system")
                    .AddRequiredOption("LOCAL", copy->source, "The source; /dev/stdin reads standard input")
                    .AddRequiredOption("REMOTE", copy->destination, "The new path, or an existing directory"),
                copy, PutPath, PutArchive);
  SetCopyAction(root.AddSubcommand("get", "Copy a file or directory out of the file system")
                    .AddRequiredOption("REMOTE", copy->source, "The source")
                    .AddRequiredOption("LOCAL", copy->destination,
                                       "The new path, an existing directory, or - for standard output"),
                copy, GetPath, GetArchive);
  root.AddSubcommand("mv", "Rename a file or directory atomically")
      .AddRequiredOption("SOURCE", copy->source, "The current path")
      .AddRequiredOption("DESTINATION", copy->destination, "The new path, or an existing directory")
      .SetAction(MakeClientAction([copy](Client& client) { return MovePath(client, *copy); }));

  const auto arguments = std::make_shared<PathArguments>();
  root.AddSubcommand("ls", "List directories")
      .AddOption("PATH", arguments->paths, "The directories or files (default /)")
      .AddOption("-l,--long", arguments->is_long, "Show the mode, owner, size and modification time")
      .SetAction(MakePathAction(arguments, ListPath));
  root.AddSubcommand("stat", "Show the attributes of files")
      .AddRequiredOption("PATH", arguments->paths, "The files")
      .SetAction(MakePathAction(arguments, StatPath));
  root.AddSubcommand("mkdir", "Create directories")
      .AddRequiredOption("PATH", arguments->paths, "The new directories")
      .AddOption("-p,--parents", arguments->creates_parents,
                 "Create missing parents; an existing directory is no error")
      .SetAction(MakePathAction(arguments, MakeDirectory));
  root.AddSubcommand("rm", "Remove files and empty directories")
      .AddRequiredOption("PATH", arguments->paths, "The files")
      .AddOption("-r,--recursive", arguments->is_recursive, "Remove directories with their contents")
      .AddOption("-f,--force", arguments->is_forced, "A missing path is no error")
      .SetAction(MakePathAction(arguments, RemovePath));
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
