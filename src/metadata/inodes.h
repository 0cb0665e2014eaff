// Inodes, their handles and their quota charges.
#pragma once

#include "metadata/transaction.h"

namespace fairfs {

// Returns kStaleHandle if the file has been deleted.
Result<Inode> LoadInode(Transaction& transaction, FileId file);
void StoreInode(Transaction& transaction, const Inode& inode);
// Stores `inode`, or deletes it and schedules the deletion of its objects if it has no name and no handle.
void StoreOrDeleteInode(Transaction& transaction, const Inode& inode);

// Returns an inode with a new id and one link, which the caller stores.
Result<Inode> AllocateInode(Transaction& transaction, FileType type, uint32_t mode, uint32_t uid,
                            uint32_t gid);
void CreateRootIfMissing(Transaction& transaction);

UserQuota LoadQuota(Transaction& transaction, uint32_t uid);
// Returns kQuotaExceeded if the user cannot be charged that much more.
Result<void> CheckQuota(Transaction& transaction, uint32_t uid, uint64_t byte_count, uint64_t file_count);
void ChargeQuota(Transaction& transaction, uint32_t uid, int64_t byte_count, int64_t file_count);
void SetChargedBytes(Transaction& transaction, Inode& inode, uint64_t charged_bytes);

// Removes a handle and stores or deletes its inode. `key` is the handle's.
void ReleaseHandle(Transaction& transaction, std::string key, const HandleRecord& handle, Inode& inode);

// Returns the segments of `inode` with indexes in [first_index, end_index).
std::vector<SegmentLayout> LoadSegments(Transaction& transaction, const Inode& inode, uint64_t first_index,
                                        uint64_t end_index, size_t max_count, ScanOrder order);
// The caller stores `inode`.
void StoreSegment(Transaction& transaction, Inode& inode, const SegmentLayout& layout);

}  // namespace fairfs
