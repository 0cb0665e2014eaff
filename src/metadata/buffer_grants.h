// Lets a mount buffer writes only while no other client can write the file. See docs/mount.md.
//
// Unlike a lease, a grant is part of the inode. It outlasts an election and a short pause of its client,
// because the writes that it covers have already returned.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/lease_holders.h"
#include "metadata/operation.h"
#include "protocol/file_messages.h"

namespace fairfs {

// Blocks `operation` while another client may have buffered writes of `inode`, and otherwise ends the grant
// of that client. The caller stores `inode`.
Result<void> WaitForBufferedWrites(Operation& operation, Inode& inode);

Result<SetBufferingReply> Execute(Operation& operation, const SetBufferingRequest& request);

// Exists for one term.
class BufferGrantTable {
 public:
  BufferGrantTable(Executor& executor, LeaseHolders& holders);

  // Sets `reply.buffer_grant_number` if `request` asks for a grant and may have it. `own_handle_count` is at
  // most the number of the client's other writable handles of the file.
  void GrantBuffering(Operation& operation, const OpenRequest& request, uint32_t own_handle_count,
                      OpenReply& reply) const;
  // Asks the client of `grant` to flush its buffer. Each retry of a blocked request repeats this.
  void RevokeGrant(FileId file, const BufferGrantRecord& grant);
  // `observer` gets each file whose revoked grant is no longer in use.
  void SetReleaseObserver(absl::AnyInvocable<void(FileId)> observer) {
    release_observer_ = std::move(observer);
  }
  void HandleInodeWrite(FileId file, const std::optional<std::string>& value);

 private:
  struct Revocation {
    ClientId client;
    uint64_t grant_number = 0;
    TimePoint notice_time;
  };

  const Revocation* FindRevocation(FileId file, const BufferGrantRecord& grant) const;

  Executor& executor_;
  LeaseHolders& holders_;
  absl::flat_hash_map<FileId, Revocation> revocations_;
  absl::AnyInvocable<void(FileId)> release_observer_;
  Lifetime lifetime_;
};

}  // namespace fairfs
