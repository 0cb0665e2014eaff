#include "client/tree_remover.h"

#include "common/parallel_tasks.h"

namespace fairfs {
namespace {

constexpr uint32_t kRemovalThreadCount = 64;

struct Entry {
  std::shared_ptr<Entry> parent;
  PathReference name;
  bool is_directory = false;
  std::optional<PathReference> ancestor;  // See RemoveRequest. Absent for the top.
  uint64_t depth = 0;
  std::atomic<size_t> pending_count = 1;  // Its own listing, and the children that still exist.
};

Result<void> AddEntryPath(const Entry& entry, const Error& error) {
  std::vector<std::string_view> names;
  for (const Entry* current = &entry; current != nullptr; current = current->parent.get())
    names.push_back(current->name.path);
  return MakeError(error.code, "{}: {}", fmt::join(names.rbegin(), names.rend(), "/"), error.message);
}

// Another client has removed the entry, or has moved it out of the tree.
bool IsGone(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kStaleHandle;
}

// Has many requests in flight. The task that removes a directory's last entry also removes the directory.
class TreeRemover {
 public:
  TreeRemover(ClientRuntime& runtime, const CallOptions& options) : runtime_(runtime), options_(options) {}

  Result<void> Run(const std::string& path) {
    const auto top = std::make_shared<Entry>();
    top->name.path = path;
    top->is_directory = true;
    const Result<FileAttributes> attributes = runtime_.CallMetadata(StatRequest{.path = top->name}, options_);
    if (!attributes) return ForwardError(attributes);
    return tasks_.Run([&] { return RemoveEntry(top, FileId{attributes->inode}); });
  }

 private:
  Result<void> AddChildren(const std::shared_ptr<Entry>& directory, FileId id) {
    PathReference ancestor = directory->ancestor.value_or(directory->name);
    if (directory->depth != 0 && directory->depth % kMaxDirectoryDepth == 0) ancestor = {id};
    for (ListRequest request{.path = {id}};;) {
      Result<ListReply> page = runtime_.CallMetadata(request, options_);
      if (!page && IsGone(page.error())) return {};
      if (!page) return AddEntryPath(*directory, page.error());
      directory->pending_count += page->entries.size();
      for (DirectoryEntry& listed : page->entries) {
        const auto child = std::make_shared<Entry>();
        child->parent = directory;
        child->name = {page->directory, std::move(listed.name)};
        child->ancestor = ancestor;
        child->depth = directory->depth + 1;
        child->is_directory = listed.attributes.type == FileType::kDirectory;
        tasks_.Add([this, child, id = FileId{listed.attributes.inode}] { return RemoveEntry(child, id); });
      }
      if (page->is_last_page || page->entries.empty()) return {};
      request = {.path = {page->directory}, .cookie = page->entries.back().cookie};
    }
  }

  // Listing by `id` never follows a symlink that has replaced the directory meanwhile.
  Result<void> RemoveEntry(std::shared_ptr<Entry> entry, FileId id) {
    if (entry->is_directory) FAIRFS_RETURN_IF_ERROR(AddChildren(entry, id));
    for (; entry != nullptr && --entry->pending_count == 0; entry = std::move(entry->parent)) {
      const Result<RemoveReply> removed = runtime_.CallMetadata(
          RemoveRequest{
              .path = entry->name, .is_directory = entry->is_directory, .ancestor = entry->ancestor},
          options_);
      if (!removed && !(entry->ancestor && IsGone(removed.error())))
        return AddEntryPath(*entry, removed.error());
    }
    return {};
  }

  ClientRuntime& runtime_;
  const CallOptions& options_;
  ParallelTasks tasks_{kRemovalThreadCount};
};

}  // namespace

Result<void> RemoveTree(ClientRuntime& runtime, const std::string& path, const CallOptions& options) {
  // With a trailing slash, the path of a symlink would name its target.
  const std::string entry_path = path.substr(0, path.find_last_not_of('/') + 1);
  const Result<RemoveReply> removed =
      runtime.CallMetadata(RemoveRequest{.path = {.path = entry_path}}, options);
  if (removed) return {};
  if (removed.error().code != ErrorCode::kIsDirectory) return ForwardError(removed);
  return TreeRemover(runtime, options).Run(entry_path);
}

}  // namespace fairfs
