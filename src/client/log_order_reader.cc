#include "client/log_order_reader.h"

#include <cstring>

#include "client/transfer.h"
#include "scheduler/tuning.h"

namespace fairfs {
namespace {

// The servers' own read-ahead is enough for smaller files, and for files that were written in larger pieces.
constexpr uint64_t kMinFileSize = 64 * kMiB;
constexpr uint32_t kMaxUnit = 128 * kKiB;
// A stream's extents are located this far ahead, which also bounds the data that is kept for it.
constexpr uint64_t kHorizonBytes = 128 * kMiB;
constexpr uint64_t kMinLocateBytes = kHorizonBytes / 4;
constexpr size_t kMaxGroupCount = kHorizonBytes / (2 * kMiB);
constexpr size_t kMaxExtentCount = 1 << 20;
// A handle's first run is active from this length on, and a later one if it or its predecessor is long.
constexpr uint64_t kMinFirstRunBytes = 256 * kKiB;
constexpr uint64_t kLongRunBytes = 8 * kMiB;
// With sparser extents the servers do better, because they see the requests of all clients.
constexpr double kMinDensity = 0.65;
// For the same reason, fewer streams do not start on disks at which their reads have queued this long.
constexpr size_t kMinSharingStreamCount = 8;
constexpr Duration kBusyQueueTime = 20ms;

constexpr uint64_t kMinBatchBytes = 256 * kKiB;
constexpr uint64_t kInitialBatchBytes = 2 * kMiB;
constexpr uint64_t kMaxBatchBytes = 4 * kMiB;
// One batch for each stream takes a disk at most this long. A read waits for much less, because two replicas
// share the work and a stream's batches on different disks end at different offsets.
constexpr Duration kBatchCycleTime = 6s;
// A batch takes at most this long at the client's rate, so it shrinks as more clients or jobs share the disk.
constexpr Duration kMaxBatchTime = 100ms;
// A read that has waited this long fetches its remaining extents without their neighbours.
constexpr Duration kMaxBatchingWait = 700ms;
// With a higher latency, fetching early would only delay other readers. If the batches are also short, the
// servers' read-ahead does better for few streams.
constexpr Duration kCongestedLatency = 200ms;
constexpr double kMinCongestedBatchBytes = 512 * kKiB;
constexpr uint64_t kMaxRefillBytes = 2 * kMiB;  // A disk with less in flight gets its next batch.
// An idle disk fetches what a stream will read in about twice this time.
constexpr Duration kLeadTime = 500ms;
constexpr uint64_t kLeadStepBytes = 2 * kMiB;
constexpr uint64_t kMaxLeadBytes = 64 * kMiB;

constexpr Duration kMaxMetadataWait = 1s;  // For a layout, the cluster map or the lease.
constexpr Duration kDiscardInterval = 200ms;
constexpr Duration kStreamTimeout = 10s;
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 32s;
constexpr size_t kMaxGapCount = 256;

}  // namespace

struct LogOrderReader::PendingRead {
  HandleAccess access;
  ReadExtent extent;
  Deadline deadline;
  ReadCallback done;
  Stream* stream = nullptr;
  uint64_t cursor = 0;  // Each earlier byte has been copied or is in `gaps`.
  TimePoint start_time;
  std::vector<ReadExtent> gaps;  // The parts that `table_` lacks.

  uint64_t end() const { return extent.offset + extent.data.size(); }
  void ReadWhole() { StartRead(access, {&extent, 1}, /*is_streaming=*/true, deadline, std::move(done)); }
};

LogOrderReader::LogOrderReader(ClientContext& context, std::shared_ptr<LayoutCache> layouts, FileId file)
    : context_(context), layouts_(std::move(layouts)), file_(file), retry_delay_(kMinRetryDelay) {}

LogOrderReader::~LogOrderReader() = default;

void LogOrderReader::DiscardWaiters() {
  reads_.clear();
  fetcher_.reset();
}

bool LogOrderReader::TryRead(const HandleAccess& access, const ReadExtent& extent, uint64_t file_size,
                             const Deadline& deadline, ReadCallback& done) {
  if (file_size < kMinFileSize || context_.options.max_read_ahead_bytes == 0 || extent.data.empty())
    return false;
  const auto [key, is_new] = stream_keys_.try_emplace(access.handle.get(), last_key_ + 1);
  if (is_new)
    streams_[++last_key_] = {.handle = access.handle, .begin = extent.offset, .position = extent.offset};
  Stream& stream = streams_.at(key->second);
  if (!lease_) file_size_ = file_size;
  RecordRead(stream, extent);
  if (!stream.is_active) return false;
  if (state_ == State::kOff) {
    if (context_.executor.GetTime() < retry_time_ || !HasSmallUnits(extent.offset)) return false;
    const FileStatistics& statistics = access.handle->source().statistics;
    if (streams_.size() < kMinSharingStreamCount &&
        statistics.queue_time > statistics.request_count * kBusyQueueTime)
      return false;
    Start();
  }
  stream.cursors.insert(extent.offset);
  reads_.push_back({access, extent, deadline, std::move(done), &stream, extent.offset, stream.access_time});
  if (stream.position > stream.limit) UpdateLimits();
  HandleProgress({});
  return true;
}

void LogOrderReader::RecordRead(Stream& stream, const ReadExtent& extent) {
  const TimePoint now = context_.executor.GetTime();
  if (extent.offset != stream.position) {
    // The pending reads of the previous run would wait for extents that are no longer located.
    if (!stream.cursors.empty()) Stop();
    stream.previous_length = stream.confirmed_bytes == 0 ? 0 : stream.position - stream.begin;
    stream.begin = extent.offset;
    active_count_ -= std::exchange(stream.is_active, false) ? 1 : 0;
  }
  stream.confirmed_bytes = extent.offset - stream.begin;
  stream.position = extent.offset + extent.data.size();
  stream.recent_bytes = stream.recent_bytes * ComputeDecay(now - stream.access_time, kLeadTime) +
                        static_cast<double>(extent.data.size());
  stream.access_time = now;
  const bool is_likely_long = stream.previous_length
                                  ? std::max(*stream.previous_length, stream.confirmed_bytes) >= kLongRunBytes
                                  : stream.position - stream.begin >= kMinFirstRunBytes;
  if (stream.is_active || !is_likely_long) return;
  stream.is_active = true;
  ++active_count_;
  stream.run_number = ++last_run_number_;
  stream.is_locating = false;
  stream.located_end = AlignDown(extent.offset, kMinStripeUnit);
  if (state_ != State::kOff) UpdateLimits();
}

bool LogOrderReader::HasSmallUnits(uint64_t offset) const {
  const StripeMap* map =
      layouts_->FindLayout(GetSegmentIndex(std::max(offset, kFirstSegmentSize), layouts_->segment_size()));
  if (map == nullptr) map = layouts_->FindLayout(1);
  return map != nullptr && map->layout().bases.bases.empty() && map->layout().stripe_unit <= kMaxUnit &&
         map->layout().targets.size() <= kMaxGroupCount;
}

// A run is expected to end where another began, or at the length of the previous one.
void LogOrderReader::UpdateLimits() {
  std::vector<uint64_t> begins;
  for (const auto& [key, stream] : streams_) {
    if (stream.is_active) begins.push_back(stream.begin);
  }
  std::ranges::sort(begins);
  for (auto& [key, stream] : streams_) {
    const auto next = std::ranges::lower_bound(begins, stream.position);
    stream.limit = next == begins.end() ? UINT64_MAX : *next;
    if (const uint64_t end = stream.begin + stream.previous_length.value_or(0); end >= stream.position)
      stream.limit = std::min(stream.limit, end);
  }
}

void LogOrderReader::Start() {
  state_ = State::kLocating;
  start_time_ = progress_time_ = context_.executor.GetTime();
  fetcher_ = std::make_unique<ExtentFetcher>(context_, layouts_, table_,
                                             [this](const Result<void>& result) { HandleProgress(result); });
  for (auto& [key, stream] : streams_) stream.is_locating = false;
  UpdateLimits();
  ScheduleCheck();
}

void LogOrderReader::Stop() {
  if (std::exchange(state_, State::kOff) == State::kOff) return;
  const TimePoint now = context_.executor.GetTime();
  ++start_count_;
  retry_delay_ = now - start_time_ > kMaxRetryDelay ? kMinRetryDelay : retry_delay_;
  retry_time_ = now + std::exchange(retry_delay_, std::min(2 * retry_delay_, kMaxRetryDelay));
  fetcher_.reset();
  lease_.reset();
  table_ = {};
  for (auto& [key, stream] : streams_) {
    stream.cursors.clear();
    stream.located_end = AlignDown(stream.position, kMinStripeUnit);
  }
  for (PendingRead& read : std::exchange(reads_, {})) read.ReadWhole();
}

void LogOrderReader::RemoveHandle(const HandleState& handle) {
  const auto key = stream_keys_.extract(&handle);
  if (key.empty()) return;
  const auto stream = streams_.find(key.mapped());
  FAIRFS_CHECK(stream->second.cursors.empty());
  active_count_ -= stream->second.is_active ? 1 : 0;
  streams_.erase(stream);
  if (streams_.empty()) Stop();
}

void LogOrderReader::HandleProgress(const Result<void>& result) {
  if (!result) return Stop();
  if (state_ == State::kFetching) {
    if (!lease_->IsValid()) return Stop();
    for (auto read = reads_.begin(); read != reads_.end();) {
      const auto current = read++;
      if (!AdvanceRead(*current)) continue;
      CompleteRead(std::move(*current));
      reads_.erase(current);
    }
    FetchBatches();
  }
  bool is_locating = false;
  for (auto& [key, stream] : streams_) {
    if (stream.is_active && !stream.is_locating) LocateAhead(stream);
    is_locating = is_locating || (stream.is_active && stream.is_locating);
  }
  if (state_ == State::kLocating && !is_locating)
    table_.ComputeDensity() < kMinDensity ? Stop() : AcquireLease();
}

void LogOrderReader::AcquireLease() {
  if (reads_.empty()) return Stop();
  state_ = State::kAcquiring;
  context_.contents_leases.Acquire(
      reads_.front().access.handle->caller(), file_, [this] { Stop(); },
      lifetime_.Guard(
          [this, start_count = start_count_](Result<std::unique_ptr<ContentsLeases::Lease>> lease) {
            if (start_count != start_count_) return;
            if (!lease) return Stop();
            lease_ = std::move(*lease);
            file_size_ = lease_->GetFileSize();
            state_ = State::kFetching;
            HandleProgress({});
          }));
}

void LogOrderReader::LocateAhead(Stream& stream) {
  stream.located_end = std::max(stream.located_end, AlignDown(stream.GetCursor(), kMinStripeUnit));
  const uint64_t run_end = std::min(stream.limit, file_size_);
  const uint64_t horizon = stream.GetCursor() + kHorizonBytes;
  const ByteRange segment = GetSegmentRange(GetSegmentIndex(stream.located_end, layouts_->segment_size()),
                                            layouts_->segment_size());
  if (stream.located_end >= run_end || std::min(stream.located_end + kMinLocateBytes, run_end) > horizon)
    return;
  const ByteRange range{stream.located_end,
                        std::min(AlignUp(std::min(run_end, horizon), kMinStripeUnit), segment.end)};
  stream.is_locating = true;
  fetcher_->LocateRange(
      stream.handle, range,
      [this, key = stream_keys_.at(stream.handle.get()), run_number = stream.run_number, range] {
        const auto entry = streams_.find(key);
        if (entry == streams_.end() || entry->second.run_number != run_number) return;
        entry->second.is_locating = false;
        entry->second.located_end = range.end;
      });
}

bool LogOrderReader::AdvanceRead(PendingRead& read) {
  Stream& stream = *read.stream;
  const uint64_t first_cursor = read.cursor;
  const uint64_t read_end = std::clamp(file_size_, read.extent.offset, read.end());
  const uint64_t end = std::min(read_end, stream.located_end);
  while (read.cursor < end) {
    const std::span<char> destination = read.extent.data.subspan(read.cursor - read.extent.offset);
    const ExtentTable::Entry* entry = table_.FindNext(read.cursor);
    if (entry == nullptr || entry->offset > read.cursor) {
      const uint64_t length = std::min(end, entry == nullptr ? end : entry->offset) - read.cursor;
      read.gaps.push_back({read.cursor, destination.first(length)});
      read.cursor += length;
      continue;
    }
    if (entry->data.empty()) break;
    read.cursor +=
        entry->data.view().copy(destination.data(), end - read.cursor, read.cursor - entry->offset);
    // An earlier read of this stream may still need the start of the entry.
    if (read.cursor == entry->end() &&
        (entry->offset >= read.extent.offset || stream.GetCursor() == first_cursor))
      table_.Erase(entry->offset);
  }
  const bool is_complete = read.cursor >= read_end || read.gaps.size() > kMaxGapCount;
  if (read.cursor != first_cursor || is_complete) {
    stream.cursors.erase(stream.cursors.find(first_cursor));
    if (!is_complete) stream.cursors.insert(read.cursor);
  }
  return is_complete;
}

void LogOrderReader::CompleteRead(PendingRead read) {
  const size_t length = read.cursor - read.extent.offset;
  if (read.gaps.empty()) return context_.PostResult(std::move(read.done), std::vector{length});
  if (read.gaps.size() > kMaxGapCount) return read.ReadWhole();
  const auto pending = std::make_shared<PendingRead>(std::move(read));
  StartRead(pending->access, pending->gaps, /*is_streaming=*/true, pending->deadline,
            [this, pending, length, start_count = start_count_](Result<std::vector<size_t>> lengths) {
              if (!lengths) return pending->done(std::move(lengths));
              // The two parts belong to one version of the file only if the lease has lasted.
              if (start_count != start_count_ || !lease_->IsValid()) return pending->ReadWhole();
              pending->done(std::vector{length});
            });
}

bool LogOrderReader::IsCongested() const { return fetcher_->mean_latency() > kCongestedLatency; }

void LogOrderReader::FetchBatches() {
  for (const auto& [disk, state] : fetcher_->disks()) {
    while (FetchBatch(disk, state)) {
    }
  }
}

bool LogOrderReader::FetchBatch(DiskId disk, const ExtentFetcher::DiskState& state) {
  const TimePoint now = context_.executor.GetTime();
  const bool has_memory = *context_.read_ahead_bytes < context_.options.max_read_ahead_bytes;
  // An overdue read does not wait for the batches in flight.
  const bool is_disk_busy = state.in_flight_bytes >= (IsCongested() ? 1 : kMaxRefillBytes);
  const Stream* stream = nullptr;
  ByteRange required_range;
  Duration read_wait{};
  for (const PendingRead& read : reads_) {
    if (is_disk_busy && now - read.start_time <= kMaxBatchingWait) break;
    required_range = {read.cursor, std::min(read.end(), read.stream->located_end)};
    if (!table_.FindUnrequested(disk, required_range)) continue;
    stream = read.stream;
    read_wait = now - read.start_time;
    break;
  }
  if (stream == nullptr && !is_disk_busy && has_memory && fetcher_->mean_latency() > 0s && !IsCongested()) {
    uint64_t min_distance = UINT64_MAX;
    for (const auto& [key, candidate] : streams_) {
      if (!candidate.is_active) continue;
      const uint64_t lead_bytes = std::min(
          {static_cast<uint64_t>(2 * candidate.recent_bytes), kMaxLeadBytes, 2 * candidate.confirmed_bytes});
      const uint64_t end =
          std::min({candidate.position + lead_bytes, candidate.located_end, candidate.limit});
      const std::optional<uint64_t> offset = table_.FindUnrequested(disk, {candidate.position, end});
      if (!offset || *offset - candidate.position >= min_distance) continue;
      min_distance = *offset - candidate.position;
      stream = &candidate;
      required_range = {*offset, std::min(*offset + kLeadStepBytes, end)};
    }
  }
  if (stream == nullptr) return false;

  const uint64_t initial_bytes = std::min(kInitialBatchBytes, kMinBatchBytes * active_count_);
  double max_bytes = std::clamp(stream->confirmed_bytes + stream->previous_length.value_or(0), initial_bytes,
                                kMaxBatchBytes);
  if (state.recent_seconds > 0) {
    const double bytes_per_s = state.recent_bytes / state.recent_seconds;
    max_bytes = std::min({max_bytes, bytes_per_s * ConvertToSeconds(kBatchCycleTime) / active_count_,
                          bytes_per_s * ConvertToSeconds(kMaxBatchTime)});
  }
  const uint64_t batch_bytes = std::max(static_cast<uint64_t>(max_bytes), kMinBatchBytes);
  const bool is_overdue = read_wait > kMaxBatchingWait;
  fetcher_->FetchBatch(stream->handle, disk,
                       table_.TakeBatch(disk, required_range, has_memory && !is_overdue ? batch_bytes : 0),
                       read_wait);
  return true;
}

void LogOrderReader::ScheduleCheck() {
  if (state_ == State::kOff || std::exchange(is_check_scheduled_, true)) return;
  context_.executor.ScheduleAfter(kDeadlineCheckInterval, lifetime_.Guard([this] {
    is_check_scheduled_ = false;
    if (state_ != State::kOff) CheckProgress();
    ScheduleCheck();
  }));
}

void LogOrderReader::CheckProgress() {
  const TimePoint now = context_.executor.GetTime();
  const auto has_expired = [now](const PendingRead& read) { return read.deadline.HasPassed(now); };
  const auto is_busy = [](const auto& entry) { return entry.second.request_count != 0; };
  if (reads_.empty() || std::ranges::any_of(fetcher_->disks(), is_busy)) progress_time_ = now;
  if (std::ranges::any_of(reads_, has_expired) || !fetcher_->ProbeDisks() ||
      now - progress_time_ > kMaxMetadataWait || table_.size() > kMaxExtentCount)
    return Stop();
  if (streams_.size() < kMinSharingStreamCount && IsCongested() &&
      fetcher_->mean_batch_bytes() < kMinCongestedBatchBytes)
    return Stop();
  if (now - discard_time_ < kDiscardInterval) return;
  discard_time_ = now;
  DiscardUnusedExtents();
  if (active_count_ == 0) Stop();
}

void LogOrderReader::DiscardUnusedExtents() {
  std::vector<ByteRange> ranges;
  for (auto& [key, stream] : streams_) {
    if (stream.cursors.empty() && context_.executor.GetTime() - stream.access_time > kStreamTimeout)
      active_count_ -= std::exchange(stream.is_active, false) ? 1 : 0;
    if (!stream.is_active) continue;
    const uint64_t cursor = stream.GetCursor();
    const uint64_t end = std::min(stream.limit, cursor + kHorizonBytes);
    if (!stream.is_locating) stream.located_end = std::min(stream.located_end, AlignUp(end, kMinStripeUnit));
    const uint64_t retained_end =
        stream.is_locating ? cursor + kHorizonBytes + kMinStripeUnit : stream.located_end;
    if (cursor < retained_end) ranges.push_back({cursor, retained_end});
  }
  table_.RetainRanges(MergeRanges(std::move(ranges), /*max_gap=*/0, SIZE_MAX));
}

}  // namespace fairfs
