// A base keeps the bytes that have been truncated. These functions charge them until BaseRewriter has removed
// them.
#pragma once

#include <span>

#include "metadata/operation.h"
#include "protocol/base_grant.h"

namespace fairfs {

// Call this when the bases of `layout` replace `old_bases`. The caller stores `inode`.
void AccountForTruncatedBases(Transaction& transaction, Inode& inode, std::span<const BaseRecord> old_bases,
                              const SegmentLayout& layout);

// A disk takes a short first segment that has never migrated for a small file, and leaves it on flash. Call
// this when the last writer has closed `inode`, so that BaseRewriter encodes that segment of a migrated file.
void LogUnmigratedHeader(Transaction& transaction, const Inode& inode);

// Returns unsigned grants for the bases that have only bytes which `uid`, a reader of the file, may read now,
// or will be or has been allowed to read. Of the present bases, it considers those of `layouts`.
std::vector<BaseGrant> ListBaseGrants(Transaction& transaction, const Inode& inode, uint32_t uid,
                                      std::span<const SegmentLayout> layouts);

// True if `layout` has a base that is worth encoding again for its space.
bool HasHeavilyTruncatedBase(const SegmentLayout& layout);

// Such a base depends on its groups. If they have no write to it, no storage server starts its migration.
bool HasReopenedBase(const SegmentLayout& layout);

// Makes BaseRewriter review the segments of `file` from `index` on.
void LogRewrite(Transaction& transaction, FileId file, uint32_t index);

inline constexpr size_t kRewritePageSegmentCount = 16;

}  // namespace fairfs
