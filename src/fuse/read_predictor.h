// Predicts the next reads of one descriptor. Performs no I/O.
#pragma once

#include <vector>

#include "common/units.h"
#include "protocol/layout.h"

namespace fairfs {

// Knows consecutive reads of any lengths, and any short cycle of strides and lengths, such as the rows and
// planes of one or several blocks of a 3D array. It looks ahead by no more than the pattern has lasted, and
// by no more than the descriptor reads in about 0.5 s.
class ReadPredictor {
 public:
  // `block_size` is the granularity in which the caller fetches.
  explicit ReadPredictor(uint64_t block_size) : block_size_(block_size) {}

  void RecordRead(uint64_t offset, uint64_t length, TimePoint now);
  // The length of the consecutive reads that led up to the last one.
  uint64_t preceding_length() const { return preceding_length_; }
  // Whether the last read has continued a pattern.
  bool IsRegular() const { return consecutive_count_ >= kMinRegularCount || !cycle_.empty(); }
  // Returns the ranges to fetch now, in order, so that about `max_bytes` or less are ahead. Each is returned
  // once, and they come in batches of half a window or more, so that neighbours merge.
  std::vector<ByteRange> TakePredictions(uint64_t max_bytes);

 private:
  static constexpr uint64_t kMinRegularCount = 3;

  // Leads from one read to the next.
  struct Step {
    int64_t gap = 0;  // From the end of the previous read.
    uint64_t length = 0;

    friend bool operator==(const Step&, const Step&) = default;
  };
  struct Run {
    Step step;
    uint64_t count = 0;
  };
  // A position in the endless repetition of `cycle_`.
  struct Cursor {
    size_t run_index = 0;
    uint64_t step_count = 0;  // The steps of that run that have been taken.
    uint64_t end = 0;         // Of the last read.
    uint64_t read_count = 0;  // These two count from the choice of the cycle.
    uint64_t fetched_bytes = 0;
  };

  // Returns the approximate number of bytes that the caller fetches for `step`.
  uint64_t EstimateFetchedBytes(Step step) const;
  Step Advance(Cursor& cursor) const;
  // Finds the cycle that explains the most recent steps.
  void ChooseCycle();
  // Returns the number of recent steps that equal those `period` runs earlier.
  uint64_t CountRepeatedSteps(size_t period) const;

  uint64_t block_size_;
  uint64_t end_ = 0;
  uint64_t length_ = 0;
  uint64_t consecutive_count_ = 0;
  uint64_t preceding_length_ = 0;
  uint64_t predicted_end_ = 0;
  TimePoint read_time_;  // Of the last read.
  uint64_t last_fetched_bytes_ = 0;
  double recent_fetched_bytes_ = 0;  // A decaying sum over the reads before the last, as of `read_time_`.

  std::vector<Run> history_;     // The latest is last.
  std::vector<Run> cycle_;       // Empty if there is no pattern.
  bool has_gaps_ = false;        // In `cycle_`.
  uint64_t evidence_count_ = 0;  // The reads that had followed `cycle_` when it was chosen.
  Cursor actual_;
  Cursor predicted_;
};

}  // namespace fairfs
