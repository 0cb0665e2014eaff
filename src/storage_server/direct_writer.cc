#include "storage_server/direct_writer.h"

#include <algorithm>

namespace fairfs {
namespace {

// A write that continues the previous one overtakes only those that arrived less than this much earlier.
constexpr Duration kMaxOvertakenAge = 500ms;

// The pieces of several chunks arrive interleaved, and a seek for each would take most of the disk's time.
auto ChooseWrite(JobState& job) {
  auto& writes = job.direct_writes;
  const auto next = std::ranges::find(writes, job.direct_write_end, [](const auto& write) {
    return write->address + write->submitted_bytes;
  });
  const bool may_continue =
      next != writes.end() && (*next)->arrival_time - writes.front()->arrival_time < kMaxOvertakenAge;
  return may_continue ? next : writes.begin();
}

}  // namespace

Service DirectWriter::ServeJob(JobState& job) {
  const auto position = ChooseWrite(job);
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): outlives the erasure of `position`.
  const std::shared_ptr<DirectWrite> write = *position;
  const uint64_t offset = write->submitted_bytes;
  const DiskRange range{write->address + offset,
                        std::min(write->data.size() - offset, pipeline_.GetSliceLength(options_.slice_time))};
  write->submitted_bytes += range.length;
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
