// Lays out frames in the log, and writes and flushes them.
#pragma once

#include <deque>

#include "store/context.h"
#include "store/zone_table.h"

namespace fairfs::store {

class LogWriter {
 public:
  // `on_commit` runs when durable_sequence() has advanced or failure() has been set.
  LogWriter(Context& context, ZoneTable& zones, Task on_commit);

  // Continues the log at `start`, whose position is block-aligned.
  void Start(LogCursor start, uint64_t frame_marker);

  // Fails with kNoSpace if less than `reserve_bytes` would remain available. Shares the bytes of `payload`
  // until they have been written.
  Result<Frame> AppendFrame(LogEntry entry, const Buffer& payload, uint64_t reserve_bytes);

  // As in Store. They ignore the bytes past the write limit.
  uint64_t GetUnwrittenBytes() const { return GetWritableEnd() - written_position_; }
  uint64_t GetUnflushedBytes() const { return GetWritableEnd() - flushed_position_; }
  DiskRange WriteSlice(uint64_t max_length, bool is_last, Task done);
  void Flush(Task done);

  // Holds back the bytes from the block-aligned `position` on.
  void SetWriteLimit(uint64_t position) { write_limit_ = position; }
  uint64_t write_limit() const { return write_limit_; }
  // Stops all further writes. The device's state is unknown after an error, so nothing is retried.
  void SetFailure(const Error& error);

  uint64_t frame_marker() const { return frame_marker_; }
  uint64_t head_position() const { return head_.position; }
  uint64_t head_sequence() const { return head_.sequence; }
  uint64_t durable_sequence() const { return durable_sequence_; }
  const std::optional<Error>& failure() const { return failure_; }
  // Returns the bytes that can be appended without releasing a zone.
  uint64_t GetAvailableBytes() const { return zones_.GetLogEnd() - head_.position + zones_.GetFreeBytes(); }

 private:
  // Operations retire in submission order, so a flush commits nothing if an earlier write fails.
  struct Operation {
    bool is_complete = false;
    uint64_t committed_sequence = 0;  // Zero for a write.
    Task on_retire;
  };

  uint64_t GetWritableEnd() const;
  void StageBytes(Buffer bytes);
  // `length` is less than a block.
  void StagePadding(uint64_t length);
  // Removes the first `length` bytes from `unwritten_parts_`.
  std::vector<Buffer> TakeUnwrittenParts(uint64_t length);
  void CompleteOperation(uint64_t operation_id, const Result<void>& result);

  Context& context_;
  ZoneTable& zones_;
  Task on_commit_;
  const Buffer zeros_;  // One block.
  uint64_t frame_marker_ = 0;
  std::optional<Error> failure_;

  std::deque<Buffer> unwritten_parts_;  // The bytes from `written_position_` to the head.
  std::string encoded_entry_;

  LogCursor head_;
  uint64_t write_limit_ = 0;
  uint64_t written_position_ = 0;
  uint64_t flushed_position_ = 0;
  std::deque<uint64_t> unwritten_frame_ends_;
  uint64_t durable_sequence_ = 0;
  std::deque<Operation> operations_;
  uint64_t first_operation_id_ = 0;
};

}  // namespace fairfs::store
