// Which clients have each file open for writing, and the rounds that wait for their writes in flight.
//
// A round sends one kDrainWrites notice to each writer. It ends when each has acknowledged or has no writable
// handle any more, so a paused writer is awaited until its session expires. Exists for one term.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "metadata/lease_holders.h"

namespace fairfs {

class WriterTracker {
 public:
  WriterTracker(Executor& executor, LeaseHolders& holders);

  // Observes the handles that this term opens and releases.
  void HandleWrites(const WriteSet& writes);
  bool IsKnown(ClientId client, HandleId handle) const { return files_.contains(std::pair(client, handle)); }
  // For a writable handle that was opened in an earlier term.
  void AddEarlierHandle(FileId file, ClientId client, HandleId handle);
  // The known writable handles of `client`, which are among those in Inode::writer_count.
  uint32_t CountHandles(FileId file, ClientId client) const;
  std::vector<ClientId> ListClients(FileId file) const;

  // Returns the ticket of a round that starts now or later. `writer_count` is the inode's.
  uint64_t RequestRound(FileId file, uint32_t writer_count);
  bool IsTicketValid(uint64_t ticket) const { return ticket > ticket_base_ && ticket <= last_ticket_; }
  // Returns a barrier that is pending until the round of the valid `ticket` has ended, or null if it has.
  std::shared_ptr<NoticeBarrier> FindBarrier(FileId file, uint64_t ticket) const;
  // Zero if no round is running.
  Duration GetRoundAge(FileId file) const;

  void HandleAcknowledgement(const LeaseHolder& holder, const LeaseNotice& notice);
  void FailRequests(const Error& error);

 private:
  struct Writers {
    absl::btree_map<ClientId, uint32_t> handle_counts;
    uint32_t handle_count = 0;
  };

  struct Round {
    uint64_t ticket = 0;
    std::shared_ptr<NoticeBarrier> barrier;  // Null if there is no such round.
  };

  struct SentNotice {
    LeaseEpoch epoch = 0;  // Zero until the writer is registered.
    uint64_t sequence = 0;
  };

  struct Drain {
    uint32_t writer_count = 0;  // The inode's.
    Round running;
    Round next;
    TimePoint start_time;
    TimePoint next_start_time;
    absl::btree_map<ClientId, SentNotice> pending_writers;
  };

  void AddHandle(FileId file, ClientId client, HandleId handle);
  void RemoveHandle(ClientId client, HandleId handle);
  // Ends the running round and starts the next one, if it is time for that.
  void Advance(FileId file);
  void StartRound(FileId file, Drain& drain);
  // Notifies the pending writers that have had no notice in their present registration.
  void SendNotices(FileId file, Drain& drain);

  Executor& executor_;
  LeaseHolders& holders_;
  absl::flat_hash_map<std::pair<ClientId, HandleId>, FileId> files_;
  absl::flat_hash_map<FileId, Writers> writers_;
  std::map<FileId, Drain> drains_;
  const uint64_t ticket_base_;  // Random, so that a ticket of another term is invalid.
  uint64_t last_ticket_;
  Lifetime lifetime_;
};

}  // namespace fairfs
