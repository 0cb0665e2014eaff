// Inodes and their handles.
#pragma once

#include <absl/functional/function_ref.h>

#include "metadata/quotas.h"

namespace fairfs {

inline constexpr uint32_t kMaxLinkCount = 65000;

Counters LoadCounters(Transaction& transaction);

// Returns kStaleHandle if the file has been deleted.
Result<Inode> LoadInode(Transaction& transaction, FileId file);
// For a client that names the file without a handle. A dormant inode counts as deleted.
Result<Inode> LoadVisibleInode(Transaction& transaction, FileId file);
// Calls Transaction::Require for the inodes of `files`.
void RequireInodes(Transaction& transaction, const std::vector<FileId>& files);
void StoreInode(Transaction& transaction, const Inode& inode);
// Stores `inode`, or deletes it and schedules the deletion of its objects if it has no name and no handle.
// With a name in the trash, it becomes dormant instead.
void StoreOrDeleteInode(Transaction& transaction, const Inode& inode);
// Also calls `change`, which may modify `inode`, and updates the file count and the quotas. The caller stores
// it.
Result<void> SetDormant(Transaction& transaction, Inode& inode, bool is_dormant,
                        absl::FunctionRef<void()> change);

// These record the directories of the names of `inode`. The caller stores it.
void AddOtherLink(Transaction& transaction, Inode& inode, FileId directory);
void MoveLink(Transaction& transaction, Inode& inode, FileId source, FileId destination);
// Returns directories besides `inode.parent` in which `inode` has a name.
std::vector<FileId> ListOtherLinkDirectories(Transaction& transaction, const Inode& inode, size_t max_count);
// Removes the link of one name in `directory` from `inode`, and stores or deletes it.
void DropLink(Transaction& transaction, Inode& inode, FileId directory);

// Gives `inode` a new id, one link and the current times, and charges it. The caller stores it.
Result<void> AllocateInode(Transaction& transaction, Inode& inode);
void CreateRootIfMissing(Transaction& transaction);

// Segment indexes have 32 bits.
inline uint64_t GetMaxSize(const Inode& inode) { return inode.segment_size.GetMaxFileSize(UINT32_MAX); }

// Returns the value of kWriteBehindAttribute.
std::optional<std::string> LoadWriteBehindSetting(Transaction& transaction, const Inode& inode);

// Removes a handle and stores or deletes its inode. `key` is the handle's.
void ReleaseHandle(Transaction& transaction, std::string key, const HandleRecord& handle, Inode& inode);

// Returns the segments of `inode` with indexes in [first_index, end_index).
std::vector<SegmentLayout> LoadSegments(Transaction& transaction, const Inode& inode, uint64_t first_index,
                                        uint64_t end_index, size_t max_count, ScanOrder order);
std::optional<SegmentLayout> LoadSegment(Transaction& transaction, const Inode& inode, uint32_t index);
// The caller stores `inode`.
void StoreSegment(Transaction& transaction, Inode& inode, const SegmentLayout& layout);

}  // namespace fairfs
