// Holds copies of one file's writes that have completed but are not yet acknowledged.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <span>

#include "client/buffer_grant.h"
#include "client/handle_state.h"

namespace fairfs {

struct SharedFile;

// Sends writes in order, merges small adjacent ones, and never has overlapping ones in flight. A failed
// write is reported to its handle's next Sync or Close.
class WriteBehindBuffer {
 public:
  bool IsEmpty() const { return buffered_bytes_ == 0; }
  // Whether a buffered write has a byte of `range`.
  bool Overlaps(ByteRange range) const;

  // Completes once `extents`, of at most `limit_bytes` in total, have been copied. That waits until the
  // buffer would hold at most `limit_bytes`. With a `grant`, the write never replaces another client's later
  // one.
  void Write(const std::shared_ptr<SharedFile>& file, std::shared_ptr<HandleState> handle,
             std::shared_ptr<BufferGrant> grant, std::span<const WriteExtent> extents, uint64_t limit_bytes,
             const Deadline& deadline, Callback<void> done);
  // Runs `task` once every write that has completed so far has been acknowledged or has failed.
  void Flush(const std::shared_ptr<SharedFile>& file, Task task);
  // As Flush, but also covers the writers that are blocked now.
  void FlushBlockedWriters(const std::shared_ptr<SharedFile>& file, Task task);

  uint64_t failure_count() const { return failure_count_; }
  const std::optional<Error>& last_error() const { return last_error_; }

  // The grants of the open handles.
  void AddGrant(std::shared_ptr<BufferGrant> grant) { grants_.push_back(std::move(grant)); }
  void RemoveGrant(const std::shared_ptr<BufferGrant>& grant) { std::erase(grants_, grant); }
  // Stops buffering, and releases the grants once all admitted writes have ended.
  void RevokeGrants(const std::shared_ptr<SharedFile>& file);

  void DiscardWaiters();

 private:
  struct Entry {
    uint64_t sequence = 0;
    std::shared_ptr<HandleState> handle;
    std::shared_ptr<BufferGrant> grant;
    uint64_t offset = 0;
    std::vector<char> data;
    uint64_t lease_sequence = 0;  // From WriteLease::BeginWrite.
    uint32_t attempt_count = 0;

    ByteRange GetRange() const { return {offset, offset + data.size()}; }
  };

  struct BlockedWriter {
    uint64_t byte_count = 0;
    uint64_t limit_bytes = 0;
    Callback<void> resume;
  };

  void AddExtent(const std::shared_ptr<HandleState>& handle, const std::shared_ptr<BufferGrant>& grant,
                 const WriteExtent& extent);
  bool OverlapsInFlight(ByteRange range) const;
  void SendEntries(const std::shared_ptr<SharedFile>& file);
  void SendEntry(const std::shared_ptr<SharedFile>& file, const std::shared_ptr<Entry>& entry);
  void HandleResult(const std::shared_ptr<SharedFile>& file, const Entry& entry, Result<void> result);

  uint64_t buffered_bytes_ = 0;  // With a fixed overhead for each entry.
  SequenceWindow sequences_;
  std::deque<Entry> queue_;
  std::map<uint64_t, uint64_t> in_flight_;  // From offset to end.
  std::deque<BlockedWriter> blocked_writers_;
  std::deque<std::pair<uint64_t, Task>> flushes_;  // Each waits for the sequences below its own.
  std::vector<std::shared_ptr<BufferGrant>> grants_;
  uint64_t failure_count_ = 0;
  std::optional<Error> last_error_;
};

}  // namespace fairfs
