#include "fuse/path_walk.h"

#include "fuse/process_inspector.h"

namespace fairfs {
namespace {

constexpr Duration kExpiryInterval = 2s;
// A stat can consist of lookups alone, so nothing else may show that the retried call has ended.
constexpr uint64_t kMaxRetryLookupCount = 1024;

bool IsSameName(const PathReference& first, const PathReference& second) {
  return first.base == second.base && first.path == second.path;
}

}  // namespace

void PathWalk::BeginLookup() {
  if (request_count_ > 1 || (is_retry_ && lookup_count_ >= kMaxRetryLookupCount)) Reset();
  request_count_ = 0;
  created_.reset();
  ++lookup_count_;
}

void PathWalk::RecordPermissionCheck() {
  if (request_count_ != 0) --request_count_;
  has_permission_check_ = true;
}

NodeId PathWalk::FinishLookup(uint32_t thread_id, const PathReference& name, NodeId node,
                              const FileAttributes& attributes, const PathReference* cached_name) {
  // During a rename, the kernel cannot move a directory's entry to another parent, and repeats the call.
  const auto may_need_alias = [&](const PathReference& other_name) {
    return attributes.type != FileType::kDirectory || name.base == other_name.base;
  };
  // The kernel looks a name up a second time if the first reply differs from its cached entry.
  if (!IsSameName(name, last_name_)) preceding_node_ = may_need_alias(last_name_) ? last_node_ : 0;
  // No permission check separates the lookups of a rename's source and destination.
  if (std::exchange(has_permission_check_, false)) preceding_node_ = 0;
  // A repeated walk uses no cached entry.
  if (cached_name != nullptr && !is_retry_ && !IsSameName(name, *cached_name) && may_need_alias(*cached_name))
    preceding_node_ = node;
  if (retried_create_name_ && IsSameName(name, *retried_create_name_)) retried_create_name_.reset();
  last_name_ = name;
  last_attributes_ = attributes;
  last_node_ = node == preceding_node_ && MayBeRenaming(thread_id) ? node ^ kRenameAliasBit : node;
  if (attributes.type != FileType::kDirectory) last_file_node_ = last_node_;
  return last_node_;
}

bool PathWalk::HasAlias(const PathReference& name) const {
  return (last_node_ & kRenameAliasBit) != 0 && IsSameName(name, last_name_);
}

std::optional<FileAttributes> PathWalk::FindLookupAttributes(NodeId node) const {
  return request_count_ == 1 && node == last_node_ ? std::optional(last_attributes_) : std::nullopt;
}

bool PathWalk::FollowsLinkLookups(NodeId node) const {
  return request_count_ == 1 && node == last_node_ && !IsSameName(found_directory_.first, last_name_);
}

NodeId PathWalk::FindLookupNode(const PathReference& name) const {
  return IsSameName(name, last_name_) ? last_node_ : 0;
}

FileId PathWalk::TakeMovedDirectory() {
  if (moved_directory_ != FileId{} && !is_moved_directory_detached_) {
    relocated_directory_ = moved_directory_;
    found_directory_ = {};
  }
  return std::exchange(moved_directory_, {});
}

bool PathWalk::MayBeRepeatedRename(const PathReference& name) const {
  return relocated_directory_ != FileId{} && name.base != relocated_directory_ &&
         found_directory_.second != refused_directory_ &&
         (found_directory_.second == relocated_directory_ || preceding_directory_ == relocated_directory_);
}

void PathWalk::RecordFoundDirectory(const PathReference& name, FileId directory) {
  if (!IsSameName(name, found_directory_.first)) preceding_directory_ = found_directory_.second;
  found_directory_ = {name, directory};
}

std::optional<FileId> PathWalk::FindDirectory(const PathReference& name) const {
  const auto& [found_name, directory] = found_directory_;
  return found_name.base == name.base && found_name.path == name.path ? std::optional(directory)
                                                                      : std::nullopt;
}

void PathWalk::FinishCreate(const FileAttributes& attributes) { created_ = {request_count_, attributes}; }

std::optional<FileAttributes> PathWalk::TakeCreatedAttributes(NodeId node) {
  const auto created = std::exchange(created_, std::nullopt);
  if (!created || created->first + 1 != request_count_ || created->second.inode != node) return std::nullopt;
  return created->second;
}

int PathWalk::HandleStaleInode(NodeId file) {
  // Directories and special files cannot be pinned. A retry looks its file up, so any other file belongs to a
  // later call, which has used a cached entry.
  if (is_retry_ && lookup_count_ != 0 && request_count_ <= 1 && (file == 0 || file == last_file_node_))
    return ENOENT;
  Reset();
  is_retry_ = true;
  return ESTALE;
}

// `is_retry_` cannot decide this: it outlives a retry that ends without a request, as outside the mount.
bool PathWalk::BeginCreateRetry(const PathReference& name) {
  const bool is_repeated = retried_create_name_ && IsSameName(name, *retried_create_name_);
  Reset();
  if (is_repeated) return false;
  is_retry_ = true;
  retried_create_name_ = name;
  return true;
}

void PathWalk::PinFile(std::shared_ptr<FileHandle> file) {
  if (pinned_file_) pinned_file_->Close({kNoTimeout}, [](const Result<void>&) {});
  pinned_file_ = std::move(file);
}

void PathWalk::RecordRefusedAlias(FileId directory) {
  Reset();
  refused_directory_ = directory;
}

void PathWalk::Reset() {
  PinFile(nullptr);
  *this = {};
}

PathWalkTable::PathWalkTable(Executor& executor) {
  executor.SchedulePeriodically(kExpiryInterval, [this] { ExpireIdleWalks(); });
}

std::shared_ptr<PathWalk> PathWalkTable::RecordRequest(uint32_t thread_id) {
  Entry& entry = entries_[thread_id];
  entry.is_idle = false;
  entry.walk->RecordRequest();
  return entry.walk;
}

void PathWalkTable::UnpinFiles() {
  for (auto& [thread_id, entry] : entries_) entry.walk->PinFile(nullptr);
}

void PathWalkTable::ExpireIdleWalks() {
  absl::erase_if(entries_, [](auto& item) {
    Entry& entry = item.second;
    const bool is_expired = std::exchange(entry.is_idle, entry.walk.use_count() == 1);
    if (is_expired) entry.walk->PinFile(nullptr);
    return is_expired;
  });
}

}  // namespace fairfs
