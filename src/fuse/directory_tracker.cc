#include "fuse/directory_tracker.h"

namespace fairfs {
namespace {

// The caller of the lookup may hold a lock that the agent's lookup needs.
constexpr Duration kRelocationTimeout = 1s;

ListRequest BuildListRequest(FileId directory, uint64_t cookie, uint32_t entry_count) {
  return {{{geteuid(), getegid()}}, {directory}, cookie, entry_count};
}

}  // namespace

FileId DirectoryTracker::RecordName(const PathReference& name, FileId directory) {
  const Name key{name.base, name.path};
  const auto entry = directories_.find(key);
  const FileId previous = entry == directories_.end() ? FileId{} : entry->second;
  if (previous == directory) return {};
  Forget(previous);
  Forget(directory);
  if (directory != FileId{}) directories_[names_[directory] = key] = directory;
  return previous;
}

std::vector<SavedDirectoryName> DirectoryTracker::ListNames() const {
  std::vector<SavedDirectoryName> names;
  names.reserve(names_.size());
  for (const auto& [directory, name] : names_) names.push_back({name.first, name.second, directory});
  return names;
}

void DirectoryTracker::Forget(FileId directory) {
  if (const auto node = names_.extract(directory)) directories_.erase(node.mapped());
}

void DirectoryTracker::Relocate(FileId directory, Task done) {
  const auto finish = [pending = std::make_shared<Task>(std::move(done))] {
    if (*pending) std::exchange(*pending, nullptr)();
  };
  executor_.ScheduleAfter(kRelocationTimeout, finish);
  FindParent(directory, "", finish);
}

void DirectoryTracker::FindParent(FileId directory, std::string path, Task done) {
  if (path.size() > kMaxPathLength) return done();
  if (directory == kRootDirectory) {
    return agent_.Send({.kind = AgentCommand::Kind::kStat, .path = std::move(path)},
                       [done = std::move(done)](int64_t) mutable { done(); });
  }
  client_.CallMetadata(
      BuildListRequest(directory, 0, 1), {kRelocationTimeout},
      [this, directory, path = std::move(path), done = std::move(done)](Result<ListReply> page) mutable {
        page ? FindName(directory, page->parent, 0, std::move(path), std::move(done)) : done();
      });
}

void DirectoryTracker::FindName(FileId directory, FileId parent, uint64_t cookie, std::string path,
                                Task done) {
  client_.CallMetadata(
      BuildListRequest(parent, cookie, kMaxListPageSize), {kRelocationTimeout},
      [this, directory, parent, path = std::move(path),
       done = std::move(done)](Result<ListReply> page) mutable {
        if (!page) return done();
        for (const DirectoryEntry& entry : page->entries) {
          if (entry.attributes.inode == directory.value)
            return FindParent(parent, path.empty() ? entry.name : entry.name + "/" + path, std::move(done));
        }
        if (page->is_last_page) return done();
        FindName(directory, parent, page->entries.back().cookie, std::move(path), std::move(done));
      });
}

}  // namespace fairfs
