// Predicts the next reads of one descriptor. Performs no I/O.
#pragma once

#include <vector>

#include "protocol/layout.h"

namespace fairfs {

// Knows consecutive reads of any lengths, and reads of one length with one or two levels of strides, such as
// the rows and planes of a rank's block of a 3D array. It looks ahead by no more than the pattern has lasted.
class ReadPredictor {
 public:
  // `block_size` is the granularity in which the caller fetches.
  explicit ReadPredictor(uint64_t block_size) : block_size_(block_size) {}

  void RecordRead(uint64_t offset, uint64_t length);
  // The length of the consecutive reads that led up to the last one.
  uint64_t preceding_length() const { return preceding_length_; }
  // Whether the last read has continued a pattern.
  bool IsRegular() const { return consecutive_count_ >= kMinRegularCount || read_count_ >= kMinRegularCount; }
  // Returns the ranges to fetch now, in order, so that about `max_bytes` or less are ahead. Each is returned
  // once, and they come in batches of half a window or more, so that neighbours merge.
  std::vector<ByteRange> TakePredictions(uint64_t max_bytes);

 private:
  static constexpr uint64_t kMinRegularCount = 3;

  void RecordStride(uint64_t offset, uint64_t length);
  uint64_t PredictOffset(uint64_t index) const;

  uint64_t block_size_;
  uint64_t end_ = 0;
  uint64_t consecutive_count_ = 0;
  uint64_t preceding_length_ = 0;
  uint64_t predicted_end_ = 0;

  // Read number i is at `origin_ + i / run_length_ * run_stride_ + i % run_length_ * stride_`.
  uint64_t origin_ = 0;
  uint64_t length_ = 0;
  uint64_t stride_ = 0;
  uint64_t run_length_ = UINT64_MAX;  // The reads in one run; unknown until the first run ends.
  uint64_t run_stride_ = 0;
  uint64_t read_count_ = 0;
  uint64_t predicted_count_ = 0;
};

}  // namespace fairfs
