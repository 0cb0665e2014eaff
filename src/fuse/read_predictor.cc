#include "fuse/read_predictor.h"

#include <algorithm>
#include <span>

#include "scheduler/tuning.h"

namespace fairfs {
namespace {

constexpr uint64_t kMaxPredictedReadCount = 4096;
constexpr size_t kMaxRunCount = 64;
// A longer step starts a new pattern.
constexpr int64_t kMaxGap = kTiB;
// Irregular reads repeat a few steps by chance.
constexpr uint64_t kMinCycleEvidenceCount = 8;
// The window is at most this time multiplied by the read rate. A throttled job's reads queue behind its
// read-ahead, so this bounds their additional latency.
constexpr Duration kMaxLeadTime = 500ms;

}  // namespace

uint64_t ReadPredictor::EstimateFetchedBytes(Step step) const {
  return step.length + std::min<uint64_t>(step.gap, block_size_);
}

ReadPredictor::Step ReadPredictor::Advance(Cursor& cursor) const {
  if (cursor.step_count == cycle_[cursor.run_index].count) {
    cursor.run_index = (cursor.run_index + 1) % cycle_.size();
    cursor.step_count = 0;
  }
  const Step step = cycle_[cursor.run_index].step;
  ++cursor.step_count;
  ++cursor.read_count;
  cursor.end += step.gap + step.length;
  cursor.fetched_bytes += EstimateFetchedBytes(step);
  return step;
}

void ReadPredictor::RecordRead(uint64_t offset, uint64_t length, TimePoint now) {
  const Step step{static_cast<int64_t>(offset - end_), length};
  recent_fetched_bytes_ +=
      static_cast<double>(std::exchange(last_fetched_bytes_, EstimateFetchedBytes(step)));
  recent_fetched_bytes_ *= ComputeDecay(now - std::exchange(read_time_, now), kMaxLeadTime);
  if (step.gap == 0) {
    preceding_length_ += length_;
  } else {
    preceding_length_ = consecutive_count_ = predicted_end_ = 0;
  }
  ++consecutive_count_;
  const bool is_first = std::exchange(length_, length) == 0;
  end_ = offset + length;

  if (is_first || step.gap > kMaxGap || step.gap < -kMaxGap) {
    history_.clear();
    cycle_.clear();
    return;
  }
  if (history_.empty() || history_.back().step != step) history_.push_back({step});
  ++history_.back().count;
  if (history_.size() > kMaxRunCount) history_.erase(history_.begin());
  if (cycle_.empty() || Advance(actual_) != step) ChooseCycle();
}

uint64_t ReadPredictor::CountRepeatedSteps(size_t period) const {
  const size_t last = history_.size() - 1;
  uint64_t count = 0;
  for (size_t index = last; index >= period; --index) {
    const Run& run = history_[index];
    const Run& earlier = history_[index - period];
    if (run.step != earlier.step || (index == last && run.count > earlier.count)) break;
    count += std::min(run.count, earlier.count);
    if (index != last && run.count != earlier.count) break;
  }
  return count;
}

void ReadPredictor::ChooseCycle() {
  const Run& current = history_.back();
  cycle_.clear();
  uint64_t max_repeated_count = 0;
  for (size_t period = 2; period < history_.size(); ++period) {
    const uint64_t repeated_count = CountRepeatedSteps(period);
    if (repeated_count <= max_repeated_count) continue;
    const auto runs = std::span(history_).last(period + 1).first(period);
    uint64_t evidence_count = repeated_count;
    double distance = 0;
    for (const auto& [step, count] : runs) {
      evidence_count += count >= kMinRegularCount ? count : 0;
      distance +=
          static_cast<double>(count) * (static_cast<double>(step.gap) + static_cast<double>(step.length));
    }
    // A cycle that does not advance is a process that polls.
    if (evidence_count < kMinCycleEvidenceCount || distance <= 0) continue;
    max_repeated_count = repeated_count;
    evidence_count_ = evidence_count;
    cycle_.assign(runs.begin(), runs.end());
  }
  if (cycle_.empty() && current.count + 1 >= kMinRegularCount && current.step.gap >= 0) {
    cycle_ = {{current.step, UINT64_MAX}};
    evidence_count_ = current.count;
  }
  has_gaps_ = std::ranges::any_of(cycle_, [](const Run& run) { return run.step.gap != 0; });
  actual_ = predicted_ = {.step_count = current.count, .end = end_};
}

std::vector<ByteRange> ReadPredictor::TakePredictions(uint64_t max_bytes) {
  if (!IsRegular()) return {};
  max_bytes = std::min(max_bytes, static_cast<uint64_t>(recent_fetched_bytes_));
  if (!has_gaps_ || cycle_.empty()) {
    const uint64_t window = std::min(max_bytes, preceding_length_);
    const uint64_t begin = std::max(predicted_end_, end_);
    if (begin > end_ + window / 2) return {};
    predicted_end_ = end_ + window;
    return {{begin, predicted_end_}};
  }
  if (predicted_.read_count < actual_.read_count) predicted_ = actual_;
  const uint64_t max_count = std::min(evidence_count_ + actual_.read_count, kMaxPredictedReadCount);
  if (predicted_.read_count - actual_.read_count > max_count / 2 ||
      predicted_.fetched_bytes - actual_.fetched_bytes > max_bytes / 2)
    return {};
  std::vector<ByteRange> ranges;
  while (predicted_.read_count - actual_.read_count < max_count) {
    Cursor next = predicted_;
    const Step step = Advance(next);
    if (next.fetched_bytes - actual_.fetched_bytes > max_bytes || next.end < step.length ||
        next.end > INT64_MAX)
      break;
    predicted_ = next;
    if (ranges.empty() || static_cast<uint64_t>(step.gap) >= block_size_)
      ranges.push_back({next.end - step.length});
    ranges.back().end = next.end;
  }
  return ranges;
}

}  // namespace fairfs
