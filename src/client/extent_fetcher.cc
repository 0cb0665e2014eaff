#include "client/extent_fetcher.h"

#include "common/checksum.h"
#include "protocol/link_messages.h"
#include "scheduler/tuning.h"

namespace fairfs {
namespace {

constexpr Duration kRequestTimeout = 4s;
constexpr Duration kProbeDelay = 200ms;
constexpr Duration kMaxSilence = 1s;
constexpr Duration kMapRetryDelay = 5ms;
constexpr int kAveragedBatchCount = 128;
constexpr Duration kRateTime = 500ms;

// Keeps `data` in `context.read_ahead_bytes` until its last slice is destroyed.
Buffer CountBuffer(ClientContext& context, const Buffer& data) {
  *context.read_ahead_bytes += data.size();
  return {{data.data(), [data, byte_count = context.read_ahead_bytes](char*) { *byte_count -= data.size(); }},
          data.size()};
}

}  // namespace

ExtentFetcher::ExtentFetcher(ClientContext& context, std::shared_ptr<LayoutCache> layouts, ExtentTable& table,
                             std::function<void(Result<void>)> on_progress)
    : context_(context), layouts_(std::move(layouts)), table_(table), on_progress_(std::move(on_progress)) {}

bool ExtentFetcher::ProbeDisks() {
  for (auto& [id, disk] : disks_) {
    const Duration silence = disk.request_count == 0 ? 0s : context_.executor.GetTime() - disk.reply_time;
    if (silence > kMaxSilence) return false;
    if (silence < kProbeDelay || std::exchange(disk.is_probing, true)) continue;
    SendRequest(context_.transport, context_.map_cache.map().disks[id.value].address,
                LocateExtentsRequest{disk.last_target, {0, 1}}, kRequestTimeout,
                lifetime_.Guard([this, &state = disk](const Result<LocateExtentsReply>& reply) {
                  state.is_probing = false;
                  if (reply) state.reply_time = context_.executor.GetTime();
                }));
  }
  return true;
}

void ExtentFetcher::ReportProgress(Result<void> result) {
  const auto on_progress = on_progress_;  // The call may destroy the member.
  on_progress(std::move(result));
}

const Address& ExtentFetcher::BeginRequest(ObjectTarget& target) {
  const ClusterMap& map = context_.map_cache.map();
  target.epoch = map.FindGroup(target.object.group)->epoch;
  DiskState& disk = disks_[target.disk];
  if (disk.request_count++ == 0) disk.reply_time = context_.executor.GetTime();
  disk.last_target = target;
  return map.disks[target.disk.value].address;
}

void ExtentFetcher::LocateRange(const std::shared_ptr<HandleState>& handle, ByteRange range, Task done) {
  const auto segment = static_cast<uint32_t>(GetSegmentIndex(range.begin, layouts_->segment_size()));
  if (layouts_->FindLayout(segment) != nullptr)
    return SendLocateRequests(handle, segment, range, std::move(done));
  layouts_->Resolve({handle, segment}, context_.MakeSharedDeadline(),
                    lifetime_.Guard([=, this, done = std::move(done)](Result<bool> is_allocated) mutable {
                      if (!is_allocated) return ReportProgress(ForwardError(is_allocated));
                      SendLocateRequests(handle, segment, range, std::move(done));
                    }));
}

void ExtentFetcher::SendLocateRequests(const std::shared_ptr<HandleState>& handle, uint32_t segment,
                                       ByteRange range, Task done) {
  const StripeMap* layout = layouts_->FindLayout(segment);
  const std::vector<GroupId> groups =
      layout == nullptr ? std::vector<GroupId>() : ListLayoutGroups(layout->layout());
  const ClusterMap& map = context_.map_cache.map();
  const auto unknown_group =
      std::ranges::find(groups, nullptr, [&](GroupId id) { return map.FindGroup(id); });
  if (unknown_group != groups.end()) {
    context_.map_cache.FetchGroup(*unknown_group);
    context_.executor.ScheduleAfter(kMapRetryDelay,
                                    lifetime_.Guard([=, this, done = std::move(done)]() mutable {
                                      SendLocateRequests(handle, segment, range, std::move(done));
                                    }));
    return;
  }
  struct Round {
    Task done;
    size_t pending_count = 1;
  };
  const auto round = std::make_shared<Round>(Round{std::move(done)});
  const auto end_request = [this, round] {
    if (--round->pending_count != 0) return;
    round->done();
    ReportProgress({});
  };
  for (const GroupId id : groups) {
    for (const GroupMember& member : map.FindGroup(id)->members) {
      if (!member.is_synced) continue;
      LocateExtentsRequest request{
          {.object = {id, handle->file(), segment}, .disk = member.disk, .capability = handle->capability()},
          range};
      const Address& address = BeginRequest(request.target);
      ++round->pending_count;
      auto insert_extents = [this, range, end_request, disk = member.disk,
                             object = request.target.object](Result<WithPayload<LocateExtentsReply>> reply) {
        --disks_[disk].request_count;
        if (!reply) return ReportProgress(ForwardError(reply));
        for (const ExtentLocation& location : reply->body.extents) {
          if (location.offset >= range.begin && location.offset < range.end && location.length != 0 &&
              location.length <= kMaxStripeUnit)
            table_.Insert(location, disk, object);
        }
        end_request();
      };
      SendRequest(context_.transport, address, Lane::kData, request, Buffer(), kRequestTimeout,
                  lifetime_.Guard(std::move(insert_extents)));
    }
  }
  context_.executor.Post(lifetime_.Guard(end_request));
}

void ExtentFetcher::FetchBatch(const std::shared_ptr<HandleState>& handle, DiskId disk,
                               const std::vector<ExtentTable::Entry>& batch, Duration read_wait) {
  const RequestTag tag{.job = handle->capability().job,
                       .ordering_key = context_.executor.GetWallTime() - read_wait,
                       .client_wait = read_wait};
  if (disks_[disk].in_flight_bytes == 0) disks_[disk].transfer_time = context_.executor.GetTime();
  uint64_t batch_bytes = 0;
  std::vector<ReadExtentsRequest> requests;
  std::map<ObjectId, std::pair<size_t, uint64_t>> last_requests;  // The index in `requests`, and the length.
  for (const ExtentTable::Entry& entry : batch) {
    auto& [index, length] = last_requests[entry.object];
    if (length == 0 || length + entry.length > kMaxStripeUnit ||
        requests[index].ranges.size() == kMaxReadExtentCount) {
      index = requests.size();
      length = 0;
      requests.push_back({{.object = entry.object, .disk = disk, .capability = handle->capability()}, tag});
    }
    requests[index].ranges.push_back({entry.offset, entry.end()});
    length += entry.length;
    batch_bytes += entry.length;
  }
  disks_[disk].in_flight_bytes += batch_bytes;
  batch_count_ = std::min(batch_count_ + 1, kAveragedBatchCount);
  mean_batch_bytes_ += (static_cast<double>(batch_bytes) - mean_batch_bytes_) / batch_count_;
  for (ReadExtentsRequest& request : requests)
    SendRead(handle, std::move(request), context_.executor.GetTime());
}

void ExtentFetcher::SendRead(const std::shared_ptr<HandleState>& handle, ReadExtentsRequest request,
                             TimePoint start_time) {
  const TimePoint now = context_.executor.GetTime();
  const Address& address = BeginRequest(request.target);
  request.tag.note =
      handle->source().notes.BuildNote(GetDiskPool(context_.map_cache.map(), request.target.disk), now);
  auto handle_reply = [this, handle, request, start_time, now,
                       address](Result<WithPayload<ReadReply>> reply) mutable {
    if (!reply) return ReportProgress(ForwardError(reply));
    ReturnCredit(context_.transport, address, reply->body.receipt.link.credit_id);
    if (reply->body.receipt.is_admitted) {
      const Duration latency = context_.executor.GetTime() - start_time;
      mean_latency_ += (latency - mean_latency_) / (mean_latency_ == 0s ? 1 : 8);
      return StoreReply(*handle, request, std::move(*reply));
    }
    context_.executor.ScheduleAfter(
        std::clamp<Duration>(reply->body.receipt.retry_delay, 1ms, kRequestTimeout),
        lifetime_.Guard([this, handle, request, start_time, now]() mutable {
          request.tag.client_wait += context_.executor.GetTime() - now;
          SendRead(handle, request, start_time);
          --disks_[request.target.disk].request_count;
        }));
  };
  SendRequest(context_.transport, address, Lane::kData, request, Buffer(), kRequestTimeout,
              lifetime_.Guard(std::move(handle_reply)));
}

void ExtentFetcher::StoreReply(HandleState& handle, const ReadExtentsRequest& request,
                               WithPayload<ReadReply> reply) {
  const uint32_t length = ComputePayloadLength(request).value();
  if (reply.payload.size() != length || ComputeChecksum(reply.payload.view()) != reply.body.checksum) {
    return ReportProgress(MakeError(ErrorCode::kCorrupt, "data at offset {} of file {} fails its checksum",
                                    request.ranges.front().begin, handle.file()));
  }
  handle.source().RecordReceipt(GetDiskPool(context_.map_cache.map(), request.target.disk),
                                reply.body.receipt, request.tag.client_wait);
  const TimePoint now = context_.executor.GetTime();
  DiskState& disk = disks_[request.target.disk];
  const Duration elapsed = now - std::exchange(disk.transfer_time, now);
  disk.reply_time = now;
  const double decay = ComputeDecay(elapsed, kRateTime);
  disk.recent_bytes = disk.recent_bytes * decay + length;
  disk.recent_seconds = disk.recent_seconds * decay + ConvertToSeconds(elapsed);
  disk.in_flight_bytes -= length;
  --disk.request_count;

  const Buffer data = CountBuffer(context_, reply.payload);
  uint64_t position = 0;
  for (const auto& [begin, end] : request.ranges) {
    // The entry may have been erased, and located again.
    ExtentTable::Entry* entry = table_.FindNext(begin);
    if (entry != nullptr && entry->is_requested && entry->offset == begin && entry->end() == end)
      entry->data = data.Slice(position, end - begin);
    position += end - begin;
  }
  ReportProgress({});
}

}  // namespace fairfs
