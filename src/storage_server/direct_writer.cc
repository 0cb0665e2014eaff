#include "storage_server/direct_writer.h"

#include <algorithm>

namespace fairfs {
namespace {

// A write that continues the previous one overtakes only those that arrived less than this much earlier.
constexpr Duration kMaxOvertakenAge = 500ms;
// Seals take two flushes and two seeks. A busy disk does that at most once in this multiple of their time.
constexpr int kSealIntervalFactor = 8;
// A seek cannot be preempted either, so a read should not wait for a whole slice too.
constexpr uint64_t kSliceLengthAfterSeek = 16 * kKiB;

uint64_t GetNextAddress(const std::shared_ptr<DirectWrite>& write) {
  return write->address + write->submitted_bytes;
}

// The pieces of several chunks arrive interleaved, and a seek for each would take most of the disk's time.
auto ChooseWrite(JobState& job) {
  auto& writes = job.direct_writes;
  const auto next = std::ranges::find(writes, job.direct_write_end, GetNextAddress);
  const bool may_continue =
      next != writes.end() && (*next)->arrival_time - writes.front()->arrival_time < kMaxOvertakenAge;
  return may_continue ? next : writes.begin();
}

}  // namespace

void DirectWriter::Submit(JobState& job, DirectWrite write) {
  job.direct_write_bytes += write.data.size();
  const auto owned = std::make_shared<DirectWrite>(std::move(write));
  owned->data.empty() ? job.direct_flushes.push_back(owned) : job.direct_writes.push_back(owned);
}

TimePoint DirectWriter::GetOldestArrivalTime(const JobState& job) {
  return std::min(job.direct_writes.empty() ? TimePoint::max() : job.direct_writes.front()->arrival_time,
                  job.direct_flushes.empty() ? TimePoint::max() : job.direct_flushes.front()->arrival_time);
}

bool DirectWriter::IsInRun(JobState& job) const {
  if (job.direct_writes.empty()) return false;
  return GetNextAddress(*ChooseWrite(job)) == pipeline_.GetHeadAddress();
}

// Waiting for the arrival of a seal, and not for a timer, lets that seal share the flush without any delay.
bool DirectWriter::IsFlushDue(const JobState& job, TimePoint now) const {
  if (job.direct_flushes.empty()) return false;
  const Duration interval = kSealIntervalFactor * 2 * (pipeline_.GetSeekTime() + pipeline_.GetFlushTime());
  return job.direct_writes.empty() ||
         job.direct_flushes.back()->arrival_time >= job.direct_flush_time + interval ||
         now >= job.direct_flushes.front()->arrival_time + interval;
}

Service DirectWriter::SubmitFlush(JobState& job, TimePoint now) {
  job.direct_flush_time = now;
  job.has_flushed_seals = true;
  device_.Flush([this, flushes = std::exchange(job.direct_flushes, {}),
                 id = pipeline_.GetNextId()](const Result<void>& result) {
    pipeline_.EndOperation(id);
    for (const auto& flush : flushes) flush->done(result);
    on_completion_();
  });
  return {0, pipeline_.BeginOperation(DevicePipeline::Kind::kFlush, {})};
}

Service DirectWriter::ServeJob(JobState& job, TimePoint now) {
  if (IsFlushDue(job, now)) return SubmitFlush(job, now);
  const auto position = ChooseWrite(job);
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): outlives the erasure of `position`.
  const std::shared_ptr<DirectWrite> write = *position;
  const uint64_t offset = write->submitted_bytes;
  const bool is_slow_seek = GetNextAddress(write) != pipeline_.GetHeadAddress() &&
                            pipeline_.GetSeekTime() > options_.slice_time && pipeline_.IsPreemptionLikely();
  const uint64_t max_length =
      is_slow_seek ? kSliceLengthAfterSeek : pipeline_.GetSliceLength(options_.slice_time);
  const DiskRange range{write->address + offset, std::min(write->data.size() - offset, max_length)};
  write->submitted_bytes += range.length;
  job.direct_write_bytes -= range.length;
  job.direct_write_end = range.address + range.length;
  device_.Write(range.address, write->data.Slice(offset, range.length), TrackOperation(write));
  Service service{range.length, pipeline_.BeginOperation(DevicePipeline::Kind::kWrite, range)};
  if (write->submitted_bytes < write->data.size()) return service;
  job.direct_writes.erase(position);
  if (write->durability == Durability::kFlushed) {
    device_.Flush(TrackOperation(write));
    service.device_time += pipeline_.BeginOperation(DevicePipeline::Kind::kFlush, {});
  }
  return service;
}

Callback<void> DirectWriter::TrackOperation(const std::shared_ptr<DirectWrite>& write) {
  ++write->operation_count;
  return [this, write, id = pipeline_.GetNextId()](Result<void> result) {
    pipeline_.EndOperation(id);
    const bool is_last = --write->operation_count == 0 && write->submitted_bytes == write->data.size();
    // An error is reported at once, because a failed flush may have lost the log's writes too.
    if (write->done && (is_last || !result)) std::exchange(write->done, nullptr)(std::move(result));
    on_completion_();
  };
}

}  // namespace fairfs
