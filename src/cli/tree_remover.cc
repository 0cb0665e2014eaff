#include "cli/tree_remover.h"

#include "cli/path_text.h"
#include "common/parallel_tasks.h"

namespace fairfs {
namespace {

constexpr uint32_t kRemovalThreadCount = 64;

struct Entry {
  std::shared_ptr<Entry> parent;
  PathReference name;
  bool is_directory = false;
  std::atomic<size_t> pending_count = 1;  // Its own listing, and the children that still exist.
};

std::string BuildPath(const Entry& entry) {
  std::vector<std::string_view> names;
  for (const Entry* current = &entry; current != nullptr; current = current->parent.get())
    names.push_back(current->name.path);
  return fmt::to_string(fmt::join(names.rbegin(), names.rend(), "/"));
}

// Has many requests in flight. The task that removes a directory's last entry also removes the directory.
class TreeRemover {
 public:
  explicit TreeRemover(ClientRuntime& runtime) : runtime_(runtime) {}

  Result<void> Run(const std::string& path) {
    const auto top = std::make_shared<Entry>();
    top->name.path = path;
    top->is_directory = true;
    return tasks_.Run([&] { return RemoveEntry(top); });
  }

 private:
  Result<void> AddChildren(const std::shared_ptr<Entry>& directory, FileId id) {
    for (ListRequest request{.path = id == FileId{} ? directory->name : PathReference{id}};;) {
      Result<ListReply> page = runtime_.CallMetadata(request);
      if (!page) return AddPathToError(BuildPath(*directory), Result<void>(ForwardError(page)));
      directory->pending_count += page->entries.size();
      for (DirectoryEntry& listed : page->entries) {
        const auto child = std::make_shared<Entry>();
        child->parent = directory;
        child->name = {page->directory, std::move(listed.name)};
        child->is_directory = listed.attributes.type == FileType::kDirectory;
        tasks_.Add([this, child, id = FileId{listed.attributes.inode}] { return RemoveEntry(child, id); });
      }
      if (page->is_last_page || page->entries.empty()) return {};
      request = {.path = {page->directory}, .cookie = page->entries.back().cookie};
    }
  }

  // Listing by `id` never follows a symlink that has replaced the directory meanwhile.
  Result<void> RemoveEntry(std::shared_ptr<Entry> entry, FileId id = {}) {
    if (entry->is_directory) FAIRFS_RETURN_IF_ERROR(AddChildren(entry, id));
    for (; entry != nullptr && --entry->pending_count == 0; entry = std::move(entry->parent)) {
      const Result<RemoveReply> removed =
          runtime_.CallMetadata(RemoveRequest{.path = entry->name, .is_directory = entry->is_directory});
      if (!removed) return AddPathToError(BuildPath(*entry), Result<void>(ForwardError(removed)));
    }
    return {};
  }

  ClientRuntime& runtime_;
  ParallelTasks tasks_{kRemovalThreadCount};
};

}  // namespace

Result<void> RemoveTree(ClientRuntime& runtime, const std::string& path) {
  return TreeRemover(runtime).Run(path);
}

}  // namespace fairfs
