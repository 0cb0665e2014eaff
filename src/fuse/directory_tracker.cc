#include "fuse/directory_tracker.h"

#include <sys/stat.h>
#include <unistd.h>

#include <charconv>

namespace fairfs {
namespace {

// The caller of the lookup may hold a lock that the agent's lookup needs.
constexpr Duration kRelocationTimeout = 1s;
constexpr Duration kLockedRelocationTimeout = 50ms;
constexpr Duration kLookupRetryInterval = 1ms;
constexpr int kMaxRelocationAttemptCount = 32;
// The reply to this mount's own rename follows its notices.
constexpr Duration kChangeCheckDelay = 100ms;
// Every node that has cached a tree would otherwise repeat another node's work on it.
constexpr size_t kMaxCheckedChangeCount = 8;

ListRequest BuildListRequest(FileId directory, uint64_t cookie, uint32_t entry_count) {
  return {BuildDaemonContext(), {directory}, cookie, entry_count};
}

std::string PrependName(const std::string& name, const std::string& path) {
  return path.empty() ? name : name + "/" + path;
}

bool IsTracked(FileType type) { return type != FileType::kRegular && type != FileType::kSymlink; }

}  // namespace

FileAttributes BuildUnreachableDirectoryAttributes() {
  return {.inode = kUnreachableDirectory.value,
          .type = FileType::kDirectory,
          .mode = S_IXUSR,
          .link_count = 2,
          .uid = geteuid(),
          .gid = getegid()};
}

FileId DirectoryTracker::RecordName(const PathReference& name, FileId directory) {
  const Name key{name.base, name.path};
  const FileId previous = FindDirectory(name);
  if (previous == directory) return {};
  EraseName(previous);
  EraseName(directory);
  if (directory == FileId{}) return previous;
  directories_[names_[directory] = key] = directory;
  inodes_[directory].last_parent = name.base;
  return previous;
}

std::vector<SavedDirectoryName> DirectoryTracker::ListNames() const {
  std::vector<SavedDirectoryName> names;
  names.reserve(names_.size());
  for (const auto& [directory, name] : names_) names.push_back({name.first, name.second, directory});
  return names;
}

FileId DirectoryTracker::FindDirectory(const PathReference& name) const {
  const auto entry = directories_.find({name.base, name.path});
  return entry == directories_.end() ? FileId{} : entry->second;
}

FileId DirectoryTracker::ParsePlaceholderName(std::string_view name) const {
  if (!name.starts_with(placeholder_prefix_)) return {};
  FileId directory;
  const char* end = name.data() + name.size();
  return std::from_chars(name.data() + placeholder_prefix_.size(), end, directory.value).ptr == end
             ? directory
             : FileId{};
}

void DirectoryTracker::LookUpPlaceholder(FileId parent, FileId directory, const CallOptions& options,
                                         Callback<FileAttributes> done) {
  if (parent == kRootDirectory && directory == kUnreachableDirectory)
    return done(BuildUnreachableDirectoryAttributes());
  if (parent == kUnreachableDirectory)
    return metadata_.LookUp({BuildDaemonContext, options}, directory, "", std::move(done));
  client_.CallMetadata(StatRequest{BuildDaemonContext(), {directory, ".."}}, options,
                       [this, parent, directory, options,
                        done = std::move(done)](const Result<FileAttributes>& found) mutable {
                         if (!found) return done(found);
                         if (found->inode != parent.value)
                           return done(MakeError(ErrorCode::kNotFound, "directory {} is not in directory {}",
                                                 directory, parent));
                         metadata_.LookUp({BuildDaemonContext, options}, directory, "", std::move(done));
                       });
}

void DirectoryTracker::EraseName(FileId directory) {
  if (const auto node = names_.extract(directory)) directories_.erase(node.mapped());
  if (const auto inode = inodes_.find(directory); inode != inodes_.end())
    inode->second.verified_change_time.reset();
}

void DirectoryTracker::RecordEntryReply(const FileAttributes& attributes) {
  if (!IsTracked(attributes.type)) return;
  KernelInode& inode = inodes_[FileId{attributes.inode}];
  ++inode.reference_count;
  inode.attributes = attributes;
  // A change of an ancestor can make the directory reachable again.
  if (inode.last_parent != kUnreachableDirectory) inode.verified_change_time = attributes.change_time;
}

void DirectoryTracker::RecordAttributes(const FileAttributes& attributes) {
  if (IsTracked(attributes.type)) inodes_[FileId{attributes.inode}].attributes = attributes;
}

std::vector<FileAttributes> DirectoryTracker::ListAttributes() const {
  std::vector<FileAttributes> attributes;
  for (const auto& [file, inode] : inodes_) {
    if (inode.attributes.inode != 0) attributes.push_back(inode.attributes);
  }
  return attributes;
}

void DirectoryTracker::Forget(FileId file, uint64_t reference_count) {
  if (const auto inode = inodes_.find(file);
      inode != inodes_.end() && inode->second.reference_count > reference_count) {
    inode->second.reference_count -= reference_count;
    return;
  }
  inodes_.erase(file);
  EraseName(file);
}

std::optional<FileAttributes> DirectoryTracker::FindRemovedAttributes(FileId file) const {
  const auto inode = inodes_.find(file);
  // A name that a restart from an earlier release has restored has no attributes.
  if (inode == inodes_.end() || inode->second.attributes.inode == 0) return std::nullopt;
  FileAttributes attributes = inode->second.attributes;
  attributes.link_count = 0;
  if (attributes.type == FileType::kDirectory) attributes.size = 0;
  return attributes;
}

std::function<void()> DirectoryTracker::AddTimeout(Duration timeout, Task done) {
  auto finish = [pending = std::make_shared<Task>(std::move(done))] {
    if (*pending) std::exchange(*pending, nullptr)();
  };
  executor_.ScheduleAfter(timeout, finish);
  return finish;
}

bool DirectoryTracker::DetectPendingMove(const PathReference& name, FileId directory, bool is_agent_lookup) {
  const auto entry = inodes_.find(directory);
  if (entry == inodes_.end()) return false;
  KernelInode& inode = entry->second;
  if (inode.last_parent != FileId{} && inode.last_parent != name.base) {
    inode.is_move_pending = true;
    if (!is_agent_lookup) ++inode.move_count;
  }
  return inode.is_move_pending;
}

bool DirectoryTracker::IsMovePending(FileId directory) const {
  const auto inode = inodes_.find(directory);
  return inode != inodes_.end() && inode->second.is_move_pending;
}

void DirectoryTracker::RelocateIfAliased(FileId directory) {
  const auto inode = inodes_.find(directory);
  if (inode == inodes_.end() || !std::exchange(inode->second.has_alias, false)) return;
  RelocateMoved(directory, [] {});
}

void DirectoryTracker::RelocateMoved(FileId directory, Task done) {
  if (const auto inode = inodes_.find(directory); inode != inodes_.end()) {
    inode->second.is_move_pending = true;
    ++inode->second.move_count;
  }
  Relocate(directory, std::move(done));
}

void DirectoryTracker::RecordNotice(FileId file) {
  const auto name = names_.find(file);
  if (name == names_.end() && file != kRootDirectory) return;
  if (changed_directories_.empty())
    executor_.ScheduleAfter(kChangeCheckDelay, [this] { CheckChangedDirectories(); });
  changed_directories_[file] = name == names_.end() ? std::nullopt : std::optional(name->second);
}

// The request takes no lease, which would make the directory's next change wait for this mount.
void DirectoryTracker::CheckChangedDirectories() {
  const auto changed = std::exchange(changed_directories_, {});
  size_t checked_count = 0;
  for (const auto& [directory, name] : changed) {
    if (!name || !changed.contains(name->first)) continue;
    const PathReference path{name->first, name->second};
    if (FindDirectory(path) != directory) continue;
    if (++checked_count > kMaxCheckedChangeCount) return;
    client_.CallMetadata(StatRequest{.context = BuildDaemonContext(), .path = path, .follow_symlink = false},
                         {kRelocationTimeout},
                         [this, path, directory = directory](const Result<FileAttributes>& found) {
                           const bool has_left = found ? found->inode != directory.value
                                                       : found.error().code == ErrorCode::kNotFound;
                           if (has_left && FindDirectory(path) == directory) RelocateMoved(directory, [] {});
                         });
  }
}

void DirectoryTracker::VerifyLocation(const FileAttributes& attributes, Task done) {
  const FileId directory{attributes.inode};
  if (attributes.type != FileType::kDirectory || directory == kRootDirectory) return done();
  const auto inode = inodes_.find(directory);
  if (inode != inodes_.end() && inode->second.is_move_pending) return Relocate(directory, std::move(done));
  if (inode != inodes_.end() && inode->second.verified_change_time == attributes.change_time) return done();
  const auto entry = names_.find(directory);
  if (entry == names_.end()) return RelocateMoved(directory, std::move(done));
  const Name name = entry->second;
  // A directory that other clients keep changing has no lease, so each lookup would wait for their commits.
  // Its change time stays unverified, because the notice of a move may be on its way.
  if (const std::shared_ptr<CachedInode> parent = metadata_.Find(name.first);
      parent && !metadata_.Find(directory)) {
    const auto cached = parent->names.find(name.second);
    if (cached != parent->names.end() && cached->second == directory) return done();
  }
  metadata_.LookUp(GetDaemonCaller(), name.first, name.second,
                   [this, directory, done = std::move(done)](const Result<FileAttributes>& found) mutable {
                     if (!found || found->inode != directory.value)
                       return RelocateMoved(directory, std::move(done));
                     if (const auto current = inodes_.find(directory); current != inodes_.end())
                       current->second.verified_change_time = found->change_time;
                     done();
                   });
}

void DirectoryTracker::VerifyAncestors(FileId directory, Task done, size_t depth) {
  // The recorded names can form a cycle.
  for (; depth < kMaxPathLength; ++depth) {
    const auto name = names_.find(directory);
    if (name == names_.end() || name->second.first == kRootDirectory) break;
    directory = name->second.first;
    const std::shared_ptr<CachedInode> cached = metadata_.Find(directory);
    if (cached && IsLocationVerified(directory, cached->attributes.change_time)) continue;
    Task verify_next = [this, directory, depth, done = std::move(done)]() mutable {
      VerifyAncestors(directory, std::move(done), depth + 1);
    };
    return metadata_.LookUp(
        GetDaemonCaller(), directory, "",
        [this, verify_next = std::move(verify_next)](const Result<FileAttributes>& found) mutable {
          found ? VerifyLocation(*found, std::move(verify_next)) : verify_next();
        });
  }
  done();
}

bool DirectoryTracker::IsLocationVerified(FileId directory, FileTime change_time) const {
  const auto inode = inodes_.find(directory);
  return inode != inodes_.end() && !inode->second.is_move_pending &&
         inode->second.verified_change_time == change_time;
}

std::optional<std::vector<FileId>> DirectoryTracker::ListVerifiedAncestors(const FileAttributes& attributes) {
  std::vector<FileId> ancestors;
  FileId directory{attributes.inode};
  if (directory == kRootDirectory) return ancestors;
  FileTime change_time = attributes.change_time;
  while (ancestors.size() < kMaxPathLength) {
    const auto name = names_.find(directory);
    if (name == names_.end() || !IsLocationVerified(directory, change_time)) break;
    directory = name->second.first;
    if (directory == kRootDirectory) return ancestors;
    const std::shared_ptr<CachedInode> cached = metadata_.Find(directory);
    if (!cached) break;
    change_time = cached->attributes.change_time;
    ancestors.push_back(directory);
  }
  return std::nullopt;
}

void DirectoryTracker::Relocate(FileId directory, Task done) {
  const auto start_inode = inodes_.find(directory);
  const uint64_t move_count = start_inode == inodes_.end() ? 0 : start_inode->second.move_count;
  AttemptRelocation(directory, executor_.GetTime() + kRelocationTimeout, /*attempt_number=*/1,
                    [this, directory, move_count,
                     finish = AddTimeout(kRelocationTimeout, std::move(done))](AttemptResult result) {
                      // After a later move, this attempt may have looked up an earlier path.
                      if (const auto inode = inodes_.find(directory); inode != inodes_.end() &&
                                                                      result != AttemptResult::kBlocked &&
                                                                      inode->second.move_count == move_count)
                        inode->second.is_move_pending = false;
                      finish();
                    });
}

void DirectoryTracker::AttemptRelocation(FileId directory, TimePoint deadline, int attempt_number,
                                         AttemptCallback done) {
  FindParent(
      directory, "",
      [this, directory, deadline, attempt_number, done = std::move(done)](AttemptResult result) mutable {
        if (result == AttemptResult::kDenied)
          return DetachFromFormerParent(directory, deadline, std::move(done));
        if (result != AttemptResult::kPathOutdated) return done(result);
        if (attempt_number >= kMaxRelocationAttemptCount || executor_.GetTime() >= deadline)
          return done(AttemptResult::kBlocked);
        AttemptRelocation(directory, deadline, attempt_number + 1, std::move(done));
      });
}

// Unlike a ListRequest, this request needs no read permission if the user owns the directory.
void DirectoryTracker::DetachFromFormerParent(FileId directory, TimePoint deadline, AttemptCallback done) {
  client_.CallMetadata(
      LeasedListRequest{.context = BuildDaemonContext(), .directory = directory, .max_entry_count = 1},
      {kRelocationTimeout},
      [this, directory, deadline, done = std::move(done)](const Result<LeasedListReply>& reply) mutable {
        const auto inode = inodes_.find(directory);
        if (!reply || inode == inodes_.end() || inode->second.last_parent == FileId{} ||
            inode->second.last_parent == reply->page.parent)
          return done(AttemptResult::kFinished);
        LookUpPath(
            fmt::format("{0}{1}/{0}{2}", placeholder_prefix_, kUnreachableDirectory.value, directory.value),
            deadline, std::move(done));
      });
}

void DirectoryTracker::RelocateUnderLock(FileId directory, Task done) {
  Relocate(directory, AddTimeout(kLockedRelocationTimeout, std::move(done)));
}

void DirectoryTracker::RelocateAfterRenames(FileId directory, const CallOptions& options, Task done) {
  RepeatRelocation(directory, options, executor_.GetTime() + kRenameTimeout, std::move(done));
}

void DirectoryTracker::RepeatRelocation(FileId directory, const CallOptions& options, TimePoint deadline,
                                        Task done) {
  Relocate(directory, [this, directory, options, deadline, done = std::move(done)]() mutable {
    if (!IsMovePending(directory) || executor_.GetTime() >= deadline || options.cancellation->IsCancelled())
      return done();
    RepeatRelocation(directory, options, deadline, std::move(done));
  });
}

// ESTALE means that a rename holds the mutex that the kernel needs to move its entry.
void DirectoryTracker::LookUpPath(const std::string& path, TimePoint deadline, AttemptCallback done) {
  agent_.Send({.kind = AgentCommand::Kind::kStat, .path = path},
              [this, path, deadline, done = std::move(done)](int64_t result) mutable {
                if (result == -EACCES) return done(AttemptResult::kDenied);
                if (result == -ENOENT) return done(AttemptResult::kPathOutdated);
                if (result != -ESTALE) return done(AttemptResult::kFinished);
                if (executor_.GetTime() >= deadline) return done(AttemptResult::kBlocked);
                executor_.ScheduleAfter(kLookupRetryInterval,
                                        [this, path, deadline, done = std::move(done)]() mutable {
                                          LookUpPath(path, deadline, std::move(done));
                                        });
              });
}

DirectoryTracker::AttemptResult DirectoryTracker::ConvertSearchError(const Error& error) {
  if (ClassifyError(error.code) != ErrorClass::kPermanent) return AttemptResult::kBlocked;
  return error.code == ErrorCode::kPermissionDenied ? AttemptResult::kDenied : AttemptResult::kFinished;
}

void DirectoryTracker::FindParent(FileId directory, std::string path, AttemptCallback done) {
  if (path.size() > kMaxPathLength) return done(AttemptResult::kFinished);
  if (directory == kRootDirectory)
    return LookUpPath(path, executor_.GetTime() + kRelocationTimeout, std::move(done));
  client_.CallMetadata(
      BuildListRequest(directory, 0, 1), {kRelocationTimeout},
      [this, directory, path = std::move(path), done = std::move(done)](Result<ListReply> page) mutable {
        if (page) return FindKnownName(directory, page->parent, std::move(path), std::move(done));
        if (page.error().code != ErrorCode::kPermissionDenied) return done(ConvertSearchError(page.error()));
        // Unlike a listing, this needs only search permission.
        client_.CallMetadata(StatRequest{BuildDaemonContext(), {directory, ".."}}, {kRelocationTimeout},
                             [this, directory, path = std::move(path),
                              done = std::move(done)](const Result<FileAttributes>& parent) mutable {
                               if (parent)
                                 return FindKnownName(directory, FileId{parent->inode}, std::move(path),
                                                      std::move(done));
                               done(ConvertSearchError(parent.error()));
                             });
      });
}

// One lookup of the recorded name usually saves a listing of the whole parent.
void DirectoryTracker::FindKnownName(FileId directory, FileId parent, std::string path,
                                     AttemptCallback done) {
  const auto known = names_.find(directory);
  if (known == names_.end()) return FindName(directory, parent, 0, std::move(path), std::move(done));
  const std::string name = known->second.second;
  metadata_.LookUp(GetDaemonCaller(), parent, name,
                   [this, directory, parent, name, path = std::move(path),
                    done = std::move(done)](const Result<FileAttributes>& found) mutable {
                     if (!found || found->inode != directory.value)
                       return FindName(directory, parent, 0, std::move(path), std::move(done));
                     FindParent(parent, PrependName(name, path), std::move(done));
                   });
}

void DirectoryTracker::FindName(FileId directory, FileId parent, uint64_t cookie, std::string path,
                                AttemptCallback done) {
  client_.CallMetadata(
      BuildListRequest(parent, cookie, kMaxListPageSize), {kRelocationTimeout},
      [this, directory, parent, path = std::move(path),
       done = std::move(done)](Result<ListReply> page) mutable {
        if (!page && page.error().code == ErrorCode::kPermissionDenied) {
          return FindParent(parent,
                            PrependName(fmt::format("{}{}", placeholder_prefix_, directory.value), path),
                            std::move(done));
        }
        if (!page) return done(ConvertSearchError(page.error()));
        for (const DirectoryEntry& entry : page->entries) {
          if (entry.attributes.inode == directory.value)
            return FindParent(parent, PrependName(entry.name, path), std::move(done));
        }
        if (page->is_last_page) return done(AttemptResult::kPathOutdated);
        FindName(directory, parent, page->entries.back().cookie, std::move(path), std::move(done));
      });
}

}  // namespace fairfs
