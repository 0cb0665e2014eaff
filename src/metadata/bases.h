// The records of bases and of the attempts that write them. See journal/migration-protocol.md.
#pragma once

#include "metadata/inodes.h"
#include "protocol/migration_messages.h"

namespace fairfs {

enum class BaseState : uint8_t {
  kAbsent,     // Its deletion has ended, or a restore has lost it.
  kWriting,    // Its chunks are neither read, repaired nor deleted.
  kCommitted,  // It is in its segment's layout.
  kDeleting,
};

BaseState GetBaseState(Transaction& transaction, BaseId id);

// No chunk or eviction record has a higher id, not even after a restore.
BaseId GetLastBaseId(Transaction& transaction);
BaseId IssueBaseId(Transaction& transaction);

struct AttemptId {
  SegmentId segment;
  BaseId base;

  friend auto operator<=>(const AttemptId&, const AttemptId&) = default;
};

std::string MakeAttemptKey(const AttemptId& id);
AttemptId ParseAttemptKey(std::string_view key);

std::vector<AttemptRecord> LoadAttempts(Transaction& transaction, SegmentId segment);
void StoreAttempt(Transaction& transaction, const AttemptRecord& attempt);
// Does nothing unless the attempt is kWriting.
void AbortAttempt(Transaction& transaction, const AttemptId& id);

// Call this for a base that a restore adds to a layout. Ends an attempt with that id.
void AdoptBase(Transaction& transaction, FileId file, uint32_t segment, BaseId id);
// Logs the deletion of the chunks of `base`, which the same transaction must remove from its layout.
void RetireBase(Transaction& transaction, FileId file, uint32_t segment, BaseRecord base);

// Applies a truncation to the bases of one segment, and stores its layout. The caller stores `inode`.
void TruncateSegmentBases(Transaction& transaction, Inode& inode, uint32_t index, uint64_t size);

// False while a restore may still adopt the file's chunks, whatever its attempts say.
bool MayEndAttempts(Transaction& transaction, FileId file);

}  // namespace fairfs
