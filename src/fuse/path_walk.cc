#include "fuse/path_walk.h"

namespace fairfs {
namespace {

constexpr Duration kExpiryInterval = 2s;

}  // namespace

void PathWalk::BeginLookup() {
  if (request_count_ > 1) Reset();
  // The kernel checks a directory's permissions before each lookup, except between the two of a rename.
  if (std::exchange(has_permission_check_, false)) preceding_node_ = last_node_ = 0;
  request_count_ = 0;
  has_lookup_ = true;
}

NodeId PathWalk::FinishLookup(const PathReference& name, NodeId node, const FileAttributes& attributes) {
  // The kernel looks a name up a second time if the first reply differs from its cached entry.
  if (name.base != last_name_.base || name.path != last_name_.path) preceding_node_ = last_node_;
  last_name_ = name;
  last_attributes_ = attributes;
  last_node_ = node == preceding_node_ ? node ^ kRenameAliasBit : node;
  return last_node_;
}

std::optional<FileAttributes> PathWalk::FindLookupAttributes(NodeId node) const {
  return request_count_ == 1 && node == last_node_ ? std::optional(last_attributes_) : std::nullopt;
}

std::optional<uint64_t> PathWalk::TakeReportedSize(NodeId node) {
  const auto [reported_node, size] = std::exchange(reported_size_, {});
  return reported_node == node ? std::optional(size) : std::nullopt;
}

int PathWalk::HandleStaleInode() {
  // Directories and special files cannot be pinned.
  if (is_retry_ && has_lookup_ && request_count_ <= 1) return ENOENT;
  Reset();
  is_retry_ = true;
  return ESTALE;
}

void PathWalk::PinFile(std::shared_ptr<FileHandle> file) {
  if (pinned_file_) pinned_file_->Close({kNoTimeout}, [](const Result<void>&) {});
  pinned_file_ = std::move(file);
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

void PathWalkTable::ExpireIdleWalks() {
  absl::erase_if(entries_, [](auto& item) {
    Entry& entry = item.second;
    const bool is_expired = std::exchange(entry.is_idle, entry.walk.use_count() == 1);
    if (is_expired) entry.walk->PinFile(nullptr);
    return is_expired;
  });
}

}  // namespace fairfs
