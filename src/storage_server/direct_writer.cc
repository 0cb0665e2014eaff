#include "storage_server/direct_writer.h"

namespace fairfs {

Service DirectWriter::ServeJob(JobState& job) {
  const std::shared_ptr<DirectWrite> write = job.direct_writes.front();
  const uint64_t offset = write->submitted_bytes;
  const DiskRange range{write->address + offset,
                        std::min(write->data.size() - offset, pipeline_.GetSliceLength(options_.slice_time))};
  write->submitted_bytes += range.length;
  device_.Write(range.address, write->data.Slice(offset, range.length), TrackOperation(write));
  Service service{range.length, pipeline_.BeginOperation(DevicePipeline::Kind::kWrite, range)};
  if (write->submitted_bytes == write->data.size()) {
    job.direct_writes.pop_front();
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
