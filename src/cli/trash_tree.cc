#include "cli/trash_tree.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>

#include "cli/path_text.h"

namespace fairfs {
namespace {

// The caller sees only a part of the trash, and entries can expire at any time.
bool IsHidden(const Error& error) {
  return error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kStaleHandle;
}

class TrashTreeReader {
 public:
  explicit TrashTreeReader(ClientRuntime& runtime) : runtime_(runtime) {}

  Result<std::deque<TrashNode>> Read(const std::string& path) {
    FAIRFS_RETURN_IF_ERROR(ResolvePath(path));
    if (const TrashNode& top = nodes_.back(); top.IsExistingDirectory())
      FAIRFS_RETURN_IF_ERROR(FindExistingDirectories(FileId{top.existing->inode}));
    for (size_t index = nodes_.size() - 1; index < nodes_.size(); ++index)
      FAIRFS_RETURN_IF_ERROR(AddPathToError(nodes_[index].path, AddChildren(nodes_[index])));
    return std::move(nodes_);
  }

 private:
  using Children = std::map<std::string, std::vector<TrashEntry>>;

  Result<void> ResolvePath(const std::string& path) {
    nodes_.push_back(
        {.path = "/", .existing = FileAttributes{.inode = kRootInode, .type = FileType::kDirectory}});
    const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
    for (const std::string& name : names) {
      if (name == ".") continue;
      TrashNode& parent = nodes_.back();
      parent.is_ancestor = true;
      Result<Children> children = ListRemovals(parent, name);
      if (!children) return ForwardError(children);
      nodes_.push_back({JoinPath(parent.path, name), &parent, {}, std::move((*children)[name])});
      FAIRFS_RETURN_IF_ERROR(LookUp(nodes_.back(), name, /*follows_symlink=*/&name != &names.back()));
    }
    return {};
  }

  Result<void> LookUp(TrashNode& node, const std::string& name, bool follows_symlink) {
    if (!node.parent->IsExistingDirectory()) return {};
    const Result<FileAttributes> attributes = runtime_.CallMetadata(
        StatRequest{.path = {FileId{node.parent->existing->inode}, name}, .follow_symlink = follows_symlink});
    if (attributes) node.existing = *attributes;
    return attributes || attributes.error().code == ErrorCode::kNotFound ? Result<void>()
                                                                         : ForwardError(attributes);
  }

  // Covers every directory that has had the path of `node`.
  Result<Children> ListRemovals(const TrashNode& node, const std::optional<std::string>& name) {
    std::vector<uint64_t> directories;
    if (node.IsExistingDirectory()) directories.push_back(node.existing->inode);
    for (const TrashEntry& entry : node.entries) {
      if (entry.attributes.type == FileType::kDirectory) directories.push_back(entry.attributes.inode);
    }
    Children children;
    for (const uint64_t directory : directories) {
      for (std::optional<TrashKey> next = TrashKey{FileId{directory}, name.value_or("")}; next;) {
        Result<ListTrashReply> page =
            runtime_.CallMetadata(ListTrashRequest{.first = *next, .is_one_name = name.has_value()});
        if (!page && IsHidden(page.error())) break;
        if (!page) return ForwardError(page);
        for (TrashEntry& entry : page->entries) children[entry.key.name].push_back(entry);
        next = std::move(page->next);
      }
    }
    for (auto& [child_name, entries] : children)
      std::ranges::sort(entries, std::greater(), [](const TrashEntry& entry) { return entry.key.sequence; });
    return children;
  }

  // Finds the directories that lead from `top` to removals, so that no other is listed.
  Result<void> FindExistingDirectories(FileId top) {
    for (std::optional<FileId> next = FileId{}; next;) {
      const auto page = runtime_.CallMetadata(FindTrashDirectoriesRequest{.top = top, .first = *next});
      if (!page) return ForwardError(page);
      for (FileId directory : page->directories) {
        while (directory != top && directory != kRootDirectory) {
          const Result<FileAttributes> parent = runtime_.CallMetadata(StatRequest{.path = {directory, ".."}});
          if (!parent && IsHidden(parent.error())) break;
          if (!parent) return ForwardError(parent);
          const bool is_parent_known = subdirectories_.contains(parent->inode);
          subdirectories_[parent->inode].insert(directory.value);
          if (is_parent_known) break;
          directory = FileId{parent->inode};
        }
      }
      next = page->next;
    }
    return {};
  }

  // Returns the names of the subdirectories of `node` that lead to removals.
  Result<std::set<std::string>> ListSubdirectories(const TrashNode& node) {
    std::set<std::string> names;
    const auto found = node.existing ? subdirectories_.find(node.existing->inode) : subdirectories_.end();
    if (found == subdirectories_.end()) return names;
    for (uint64_t cookie = 0; names.size() < found->second.size();) {
      const Result<ListReply> page =
          runtime_.CallMetadata(ListRequest{.path = {FileId{found->first}}, .cookie = cookie});
      if (!page && IsHidden(page.error())) break;
      if (!page) return ForwardError(page);
      for (const DirectoryEntry& entry : page->entries) {
        if (found->second.contains(entry.attributes.inode)) names.insert(entry.name);
        cookie = entry.cookie;
      }
      if (page->is_last_page) break;
    }
    return names;
  }

  Result<void> AddChildren(TrashNode& node) {
    Result<Children> children = ListRemovals(node, std::nullopt);
    if (!children) return ForwardError(children);
    const Result<std::set<std::string>> subdirectories = ListSubdirectories(node);
    if (!subdirectories) return ForwardError(subdirectories);
    for (const std::string& name : *subdirectories) children->try_emplace(name);
    for (auto& [name, entries] : *children) {
      TrashNode& child =
          nodes_.emplace_back(TrashNode{JoinPath(node.path, name), &node, {}, std::move(entries)});
      const auto is_directory = [](const TrashEntry& entry) {
        return entry.attributes.type == FileType::kDirectory;
      };
      if (!subdirectories->contains(name) && std::ranges::none_of(child.entries, is_directory)) continue;
      const Result<void> found = LookUp(child, name, /*follows_symlink=*/false);
      if (!found && !IsHidden(found.error())) return ForwardError(found);
      if (!found) nodes_.pop_back();
    }
    return {};
  }

  ClientRuntime& runtime_;
  std::deque<TrashNode> nodes_;
  std::map<uint64_t, std::set<uint64_t>> subdirectories_;  // By inode. Only those that lead to removals.
};

}  // namespace

Result<std::deque<TrashNode>> ReadTrashTree(ClientRuntime& runtime, const std::string& path) {
  if (path.empty()) return MakeError(ErrorCode::kInvalidArgument, "the path is empty");
  return AddPathToError(path, TrashTreeReader(runtime).Read(path));
}

}  // namespace fairfs
