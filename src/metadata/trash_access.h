// Who may reach an entry of the trash, and where it may be restored.
#pragma once

#include "metadata/trash.h"

namespace fairfs {

// Returns the directory whose present permissions apply to the entries of directory `id`: that one, or its
// restored copy. The caller must have the access `mask` to it, and must be able to search those above it.
Result<Inode> LoadTrashDirectory(Operation& operation, FileId id, uint32_t mask);

// Whether the caller could look the name up at its removal.
Result<void> CheckWasReachable(const CallerCredentials& credentials, const TrashRecord& record);

// The caller must have been able to remove the name at its removal, and must be able to now. So a later
// change of permissions exposes no file that was removed before it. `directory` is from LoadTrashDirectory.
Result<void> CheckRestorable(const CallerCredentials& credentials, const Inode& directory,
                             const TrashRecord& record, const Inode& inode);

// Fails if `destination`, which is not the entry's own directory, would give anybody but the caller an access
// to the entry that they did not have at its removal.
Result<void> CheckForeignDestination(Operation& operation, const TrashRecord& record,
                                     const Inode& destination);

}  // namespace fairfs
