#include "fuse/read_predictor.h"

#include <algorithm>

#include "common/units.h"

namespace fairfs {
namespace {

constexpr uint64_t kMaxPredictedReadCount = 4096;
// With these bounds, and offsets below 2^63, a predicted offset cannot overflow.
constexpr uint64_t kMaxStride = kTiB;

}  // namespace

uint64_t ReadPredictor::PredictOffset(uint64_t index) const {
  return origin_ + index / run_length_ * run_stride_ + index % run_length_ * stride_;
}

void ReadPredictor::RecordRead(uint64_t offset, uint64_t length) {
  if (offset == end_) {
    preceding_length_ += length_;
  } else {
    preceding_length_ = consecutive_count_ = predicted_end_ = 0;
  }
  ++consecutive_count_;
  RecordStride(offset, length);
  end_ = offset + length;
}

void ReadPredictor::RecordStride(uint64_t offset, uint64_t length) {
  const bool is_forward = length == length_ && offset >= end_ && offset - end_ <= kMaxStride;
  if (is_forward && read_count_ == 1) {
    stride_ = offset - origin_;
  } else if (is_forward && offset != PredictOffset(read_count_) && read_count_ >= kMinRegularCount &&
             run_length_ == UINT64_MAX && offset - origin_ <= kMaxStride) {
    run_length_ = read_count_;
    run_stride_ = offset - origin_;
    predicted_count_ = 0;
  } else if (!is_forward || offset != PredictOffset(read_count_)) {
    origin_ = offset;
    length_ = length;
    run_length_ = UINT64_MAX;
    read_count_ = predicted_count_ = 0;
  }
  ++read_count_;
}

std::vector<ByteRange> ReadPredictor::TakePredictions(uint64_t max_bytes) {
  // One jump may be chance, so the runs are trusted once the read after it has kept the stride.
  if (!IsRegular() || read_count_ - 1 == run_length_) return {};
  if (consecutive_count_ >= kMinRegularCount && run_length_ == UINT64_MAX) {
    const uint64_t window = std::min(max_bytes, preceding_length_);
    const uint64_t begin = std::max(predicted_end_, end_);
    if (begin > end_ + window / 2) return {};
    predicted_end_ = end_ + window;
    return {{begin, predicted_end_}};
  }
  const uint64_t bytes_per_read = std::max<uint64_t>(std::min(stride_, length_ + block_size_), 1);
  const uint64_t window = std::min({max_bytes / bytes_per_read, read_count_ - 1, kMaxPredictedReadCount});
  predicted_count_ = std::max(predicted_count_, read_count_);
  if (predicted_count_ > read_count_ + window / 2) return {};
  std::vector<ByteRange> ranges;
  for (; predicted_count_ < read_count_ + window; ++predicted_count_) {
    const uint64_t offset = PredictOffset(predicted_count_);
    if (ranges.empty() || offset >= ranges.back().end + block_size_) ranges.push_back({offset});
    ranges.back().end = offset + length_;
  }
  return ranges;
}

}  // namespace fairfs
