// Finds the frames to replay, and tells a torn tail from damage.
#pragma once

#include <deque>

#include "store/context.h"
#include "store/zone_table.h"

namespace fairfs::store {

// A missing frame or a bad payload is damage if a later frame, or the superblock, states that it was
// durable. Otherwise it is the torn tail, and the log ends before it.
class LogReader {
 public:
  LogReader(Context& context, const ZoneTable& zones, const Superblock& superblock);

  // The loss of `frames` is not a loss of records. Must precede ReadFrames.
  void SetCheckpointFrames(std::vector<SequenceRange> frames) { checkpoint_frames_ = std::move(frames); }

  // Returns the next frames to apply, or none at the end of the log.
  void ReadFrames(Callback<std::vector<Frame>> done);

  // These are valid at the end of the log.
  bool HasLostRecords() const { return has_skipped_records_ || MayHaveRecords(proven_sequence_); }
  LogCursor GetResumeCursor() const;

 private:
  struct Candidate {
    Frame frame;
    bool has_valid_payload = false;
  };

  enum class ParseOutcome : uint8_t { kParsed, kInvalid, kIncomplete };

  // Parses the buffered frames. Returns false if the search has ended, and true if it needs more bytes.
  bool ScanBuffer();
  ParseOutcome ParseFrame();
  std::vector<Frame> AcceptCandidates();
  bool HasLostFrames() const { return has_skipped_frames_ || proven_sequence_ > accepted_.sequence; }
  // Returns true unless the frames after the accepted ones, up to `last_sequence`, are all of the checkpoint.
  bool MayHaveRecords(uint64_t last_sequence) const;
  uint64_t GetBufferEnd() const { return buffer_position_ + buffer_.size(); }
  std::string_view ViewLog(uint64_t position, uint64_t length) const {
    return std::string_view(buffer_).substr(position - buffer_position_, length);
  }

  Context& context_;
  const ZoneTable& zones_;
  const uint64_t frame_marker_;
  const uint64_t log_end_;
  const uint64_t search_length_;

  std::string buffer_;
  uint64_t buffer_position_;
  uint64_t scan_position_;
  uint64_t search_end_;
  uint32_t probe_count_ = 0;

  std::deque<Candidate> candidates_;
  LogCursor parsed_;
  LogCursor accepted_;
  uint64_t proven_sequence_;  // Every frame up to this one was durable.
  std::vector<SequenceRange> checkpoint_frames_;
  bool has_skipped_frames_ = false;
  bool has_skipped_records_ = false;
};

}  // namespace fairfs::store
