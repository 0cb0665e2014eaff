#include "storage_server/disk_reader.h"

#include <cstring>

#include "protocol/extent_messages.h"
#include "scheduler/job_weights.h"

namespace fairfs {
namespace {

// Record headers and padding are read through. A longer gap would hold cache memory, and the head passes
// over it in the same time without transferring it.
constexpr uint64_t kMaxMergedGap = 16 * kKiB;
// A read pays for up to this part of a chunk that it does not need, so that its neighbour is not queued
// twice.
constexpr uint32_t kMaxPrepaidDivisor = 16;

// Returns the bytes of `planned` that the device reads of `chunks` do not pay for.
uint64_t ClaimPrepaidBytes(std::span<const std::shared_ptr<Chunk>> chunks, const PlannedExtent& planned) {
  const uint64_t begin = planned.blocks.address + planned.skip_length;
  const uint64_t end = begin + planned.extent.length;
  uint64_t unpaid_bytes = planned.extent.length;
  for (const auto& chunk : chunks) {
    const uint64_t overlap =
        std::clamp(chunk->end(), begin, end) - std::clamp(chunk->range.address, begin, end);
    const uint64_t claimed_bytes = std::min<uint64_t>(overlap, chunk->prepaid_bytes);
    chunk->prepaid_bytes -= claimed_bytes;
    unpaid_bytes -= claimed_bytes;
  }
  return unpaid_bytes;
}

}  // namespace

DiskReader::DiskReader(Executor& executor, BlockDevice& device, Store& store, DevicePipeline& pipeline,
                       const DiskEngineOptions& options, Task on_completion)
    : executor_(executor),
      device_(device),
      pipeline_(pipeline),
      options_(options),
      on_completion_(std::move(on_completion)),
      cache_(options.cache_bytes),
      read_ahead_(executor, store, cache_, options.cache_bytes / 8 * 7,
                  [this](DiskRange range, ChunkList& chunks) { Prefetch(range, chunks); }),
      chunk_read_ahead_(executor, store, cache_, 2 * options.cache_bytes / 16 * 15) {}

void DiskReader::SubmitRead(JobState& job, const RequestTag& tag, ReadPlan plan, uint32_t streaming_unit,
                            bool is_throttled, Callback<ServedRead> done) {
  PendingRead& request = AddRequest(job);
  request.ordering_key = tag.ordering_key;
  request.fragment_count = tag.fragment_count;
  request.plan = std::move(plan);
  request.done.emplace<0>(std::move(done));
  const bool is_scrub = job.id == kScrubJob;
  const bool is_new = StartRequest(request, is_scrub);
  // Copying and scrubbing go through one object at a time, and not through a file.
  if (options_.is_read_ahead_enabled && !IsSystemJob(job.id) && !request.chunks.empty() &&
      streaming_unit != kNoReadAhead) {
    submitting_job_ = &job;
    read_ahead_.HandleRead(job.id, request.plan, streaming_unit, is_new, is_throttled);
  }
  chunk_read_ahead_.HandleRead(job, request.plan);
  RefillQueues();
}

void DiskReader::AddChunkHint(JobState& job, const ChunkHint& hint) {
  if (!options_.is_read_ahead_enabled) return;
  chunk_read_ahead_.AddHint(job, hint);
  RefillQueues();
}

void DiskReader::RefillQueues() { chunk_read_ahead_.RefillQueues(GetMaxChunkLength(), changed_jobs_); }

bool DiskReader::RemoveIdleState() {
  read_ahead_.ExpireRuns();
  chunk_read_ahead_.ExpireHints();
  cache_.ExpireLargeChunks();
  RefillQueues();
  return !changed_jobs_.empty();
}

void DiskReader::SubmitRawRead(JobState& job, DiskRange range, Callback<Buffer> done) {
  PendingRead& request = AddRequest(job);
  request.plan.length = range.length;  // Otherwise bulk reads would count as seek-bound, and preempt.
  request.plan.extents.push_back({.blocks = range});
  request.done.emplace<1>(std::move(done));
  // The store verifies these bytes itself, so they could be bad without the cache learning of it.
  StartRequest(request, /*is_private=*/true);
}

PendingRead& DiskReader::AddRequest(JobState& job) {
  PendingRead& request = requests_.emplace_back();
  request.position = std::prev(requests_.end());
  request.job = &job;
  request.arrival_time = request.dispatch_time = executor_.GetTime();
  ++job.reference_count;
  return request;
}

uint64_t DiskReader::GetMaxChunkLength() const {
  // The margin keeps an unaligned extent of one slice in one chunk.
  return pipeline_.GetSliceLength(options_.slice_time) + 2 * BlockDevice::kBlockSize;
}

bool DiskReader::StartRequest(PendingRead& request, bool is_private) {
  const uint64_t max_chunk_length = GetMaxChunkLength();
  ++request.job->pending_read_count;
  request.job->pending_read_bytes += request.plan.length;
  bool is_new = false;
  for (const PlannedExtent& planned : request.plan.extents) {
    if (!planned.extent.is_hole && planned.blocks.length != 0) {
      const size_t first_chunk = request.chunks.size();
      cache_.PinRange(planned.blocks, max_chunk_length, is_private, request.chunks);
      request.unpaid_bytes += ClaimPrepaidBytes(std::span(request.chunks).subspan(first_chunk), planned);
    }
    request.chunk_ends.push_back(request.chunks.size());
  }
  for (const auto& chunk : request.chunks) {
    if (chunk->state == Chunk::State::kReady) continue;
    if (chunk->state == Chunk::State::kQueued) {
      is_new = is_new || chunk->pin_count == 1;
      request.job->reads.Push(chunk, /*is_demanded=*/true, request.arrival_time);
    }
    chunk->waiters.push_back(&request);
    ++request.missing_count;
  }
  if (request.missing_count == 0) {
    ++hit_count_;
    if (!QueueIfUnpaid(request)) executor_.Post([this, &request] { CompleteRequest(request); });
  }
  return is_new;
}

void DiskReader::Prefetch(DiskRange range, ChunkList& chunks) {
  cache_.PinRange(range, GetMaxChunkLength(), /*is_private=*/false, chunks);
  for (const auto& chunk : chunks) {
    if (chunk->state == Chunk::State::kQueued) submitting_job_->reads.Push(chunk, /*is_demanded=*/false, {});
  }
}

Service DiskReader::ServeJob(JobState& job) {
  const TimePoint now = executor_.GetTime();
  const uint64_t max_length = options_.is_merging_enabled ? GetMaxChunkLength() : 0;
  const std::optional<uint64_t> run_address =
      options_.is_sorting_enabled ? chunk_read_ahead_.ChooseAddress(job, GetMaxChunkLength()) : std::nullopt;
  ChunkList batch = run_address ? job.reads.PopBatchAt(*run_address, max_length, kMaxMergedGap)
                                : job.reads.PopBatch(now, max_length, kMaxMergedGap, job.IsSorted(options_),
                                                     /*has_deadline=*/!IsBackgroundJob(job.id));
  if (run_address) chunk_read_ahead_.AdvanceRun(job, batch.back()->end());
  Service service;
  for (const auto& chunk : batch) {
    chunk->state = Chunk::State::kInFlight;
    ++chunk->pin_count;
    // Read-ahead is charged when it is requested, so that shares count only what applications receive. A run
    // reads what the job has announced, so it is charged at once.
    if (chunk->waiters.empty() && !run_address) {
      chunk->prepaid_bytes = 0;
    } else {
      // A small read pays only for its own part of the blocks. A later read of the rest pays as a cache hit.
      const bool has_claims = chunk->prepaid_bytes < chunk->range.length;
      service.bytes += chunk->range.length;
      if (has_claims && chunk->prepaid_bytes > chunk->range.length / kMaxPrepaidDivisor)
        service.bytes -= std::exchange(chunk->prepaid_bytes, 0);
    }
  }
  const DiskRange range{batch.front()->range.address, batch.back()->end() - batch.front()->range.address};
  const DevicePipeline::OperationId id = pipeline_.GetNextId();
  service.device_time = pipeline_.BeginOperation(DevicePipeline::Kind::kRead, range);
  ++job.reference_count;
  device_.Read(range.address, range.length,
               [this, id, &job, range, now, batch = std::move(batch)](const Result<Buffer>& data) {
                 job.counters.device_time += pipeline_.EndOperation(id);
                 --job.reference_count;
                 CompleteDeviceRead(batch, range, now, data);
                 RefillQueues();
                 on_completion_();
               });
  RefillQueues();
  return service;
}

void DiskReader::CompleteDeviceRead(const ChunkList& batch, DiskRange range, TimePoint dispatch_time,
                                    const Result<Buffer>& data) {
  if (data) cache_.Fill(batch, range.address, *data);
  absl::InlinedVector<PendingRead*, 8> completed_requests;
  for (const auto& chunk : batch) {
    if (!data) {
      chunk->state = Chunk::State::kFailed;
      cache_.Invalidate(chunk->range);
    }
    for (PendingRead* request : chunk->waiters) {
      request->dispatch_time = std::max(request->dispatch_time, dispatch_time);
      if (--request->missing_count == 0) completed_requests.push_back(request);
    }
    chunk->waiters.clear();
  }
  cache_.Unpin(batch);
  for (PendingRead* request : completed_requests) {
    if (!QueueIfUnpaid(*request)) CompleteRequest(*request);
  }
}

bool DiskReader::QueueIfUnpaid(PendingRead& request) {
  if (request.unpaid_bytes == 0) return false;
  std::deque<PendingRead*>& hits = request.job->cache_hits;
  hits.insert(std::ranges::upper_bound(hits, request.arrival_time, {}, &PendingRead::arrival_time), &request);
  changed_jobs_.push_back(request.job);
  return true;
}

Service DiskReader::ServeCacheHits(JobState& job) {
  Service service;
  const uint64_t max_bytes = GetMaxChunkLength();
  while (!job.cache_hits.empty() && service.bytes < max_bytes) {
    PendingRead& request = *job.cache_hits.front();
    job.cache_hits.pop_front();
    service.bytes += request.unpaid_bytes;
    request.dispatch_time = executor_.GetTime();
    executor_.Post([this, &request] { CompleteRequest(request); });
  }
  return service;
}

Result<Buffer> DiskReader::AssembleData(const PendingRead& request) {
  for (const auto& chunk : request.chunks) {
    if (chunk->state != Chunk::State::kReady) {
      return MakeError(ErrorCode::kCorrupt, "device read of {} bytes at address {} failed",
                       chunk->range.length, chunk->range.address);
    }
  }
  const ReadPlan& plan = request.plan;
  if (request.done.index() == 1) {
    return request.chunks.empty() ? Buffer() : GatherRange(request.chunks, plan.extents.front().blocks);
  }

  Buffer data;
  uint64_t filled_length = 0;
  for (size_t index = 0; index < plan.extents.size(); ++index) {
    const PlannedExtent& planned = plan.extents[index];
    const uint32_t first_chunk = index == 0 ? 0 : request.chunk_ends[index - 1];
    const auto chunks =
        std::span(request.chunks).subspan(first_chunk, request.chunk_ends[index] - first_chunk);
    if (planned.is_lost()) {
      return MakeError(ErrorCode::kCorrupt, "{} bytes at offset {} of file {} were lost to disk damage",
                       planned.extent.length, planned.extent.offset, plan.object.file);
    }
    if (chunks.empty()) continue;
    Result<Buffer> verified = VerifyExtent(planned, GatherRange(chunks, planned.blocks));
    if (!verified) cache_.Invalidate(planned.blocks);
    if (!verified || verified->size() == plan.length) return verified;

    if (data.empty()) data = Buffer::Allocate(plan.length);
    const uint64_t position = planned.extent.offset - plan.offset;
    std::memset(data.data() + filled_length, 0, position - filled_length);
    std::memcpy(data.data() + position, verified->data(), verified->size());
    filled_length = position + verified->size();
  }
  if (filled_length < plan.length) {
    if (data.empty()) data = Buffer::Allocate(plan.length);
    std::memset(data.data() + filled_length, 0, plan.length - filled_length);
  }
  return data;
}

void DiskReader::CompleteRequest(PendingRead& request) {
  Result<Buffer> data = AssembleData(request);
  JobState& job = *request.job;
  --job.pending_read_count;
  job.pending_read_bytes -= request.plan.length;
  // Read-ahead is charged before its requests arrive, so receipts report the job's charges gradually.
  const uint64_t cost = std::min(job.unreported_read_cost, request.plan.length + job.last_read_cost);
  job.unreported_read_cost -= cost;
  const ServiceReceipt receipt{.cost = cost,

                               .queue_time = request.dispatch_time - request.arrival_time,
                               .disk_time = executor_.GetTime() - request.dispatch_time};
  if (data) {
    ++job.counters.read_count;
    job.counters.read_bytes += data->size();
    job.RecordCompletion(receipt);
  } else if (!request.plan.may_be_stale || std::ranges::any_of(request.chunks, [](const auto& chunk) {
               return chunk->state == Chunk::State::kFailed;
             })) {
    ++error_count_;
  }
  --job.reference_count;
  auto done = std::move(request.done);
  cache_.Unpin(request.chunks);
  requests_.erase(request.position);

  if (done.index() == 1) {
    std::get<1>(done)(std::move(data));
  } else if (data) {
    std::get<0>(done)(ServedRead{std::move(*data), receipt});
  } else {
    std::get<0>(done)(ForwardError(data));
  }
}

void DiskReader::AddCounters(DiskCounters& counters) const {
  counters.read_error_count += error_count_;
  counters.cache_hit_count += hit_count_;
  counters.prefetched_bytes += read_ahead_.prefetched_bytes() + chunk_read_ahead_.prefetched_bytes();
  counters.unused_prefetched_bytes += read_ahead_.unused_bytes() + chunk_read_ahead_.unused_bytes();
  counters.cached_bytes += cache_.used_bytes();
  counters.pending_request_count += requests_.size();
}

}  // namespace fairfs
