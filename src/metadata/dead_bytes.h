// A base keeps the bytes that have been truncated or overwritten, and a read capability covers all of a
// file's chunks. These functions charge such bytes, and keep them from later readers, until BaseRewriter has
// removed them.
#pragma once

#include <span>

#include "metadata/operation.h"

namespace fairfs {

// Call this when the bases of `layout` replace `old_bases`. The caller stores `inode`.
void AccountForTruncatedBases(Transaction& transaction, Inode& inode, std::span<const BaseRecord> old_bases,
                              const SegmentLayout& layout);

// True if a change of mode or owner from `old_attributes` may let another user read `inode`.
bool MayHaveNewReaders(const FileAttributes& old_attributes, const Inode& inode);
// Call this when more users may read `inode`. The caller stores it.
void RecordExposure(Transaction& transaction, Inode& inode, uint32_t old_owner_uid);
// Call this before the caller of `operation` gets its first read capability for `inode`.
Result<void> WaitForExposedBases(Operation& operation, const Inode& inode);

// True if `layout` has a base up to `last_base` that may store dead bytes.
bool HasExposedBase(const SegmentLayout& layout, BaseId last_base);
// True if `layout` has a base that is worth encoding again for its space.
bool HasHeavilyTruncatedBase(const SegmentLayout& layout);
// True if a base of `file` up to `last_base` may be being written, evicting or being deleted.
bool MayHaveAttempt(Transaction& transaction, FileId file, BaseId last_base);

inline constexpr size_t kRewritePageSegmentCount = 16;

}  // namespace fairfs
