#include "migration/live_read_service.h"

#include "common/checksum.h"
#include "migration/range_planner.h"

namespace fairfs {
namespace {

constexpr uint64_t kMemoryBytes = 160 * kMiB;
constexpr uint64_t kReservedMemoryBytes = 80 * kMiB;
constexpr uint64_t kMinReadMemoryBytes = 256 * kKiB;  // Covers the copy of a layout.
constexpr size_t kMaxLayoutCount = 256;
constexpr Duration kMaxReplyDelay = 1s;
constexpr Duration kBusyReplyDelay = 50ms;
constexpr Duration kResultLifetime = 2s;  // If the result is ready between two requests.

WithPayload<ReadLiveBytesReply> BuildReply(const std::vector<BaseData>& parts) {
  WithPayload<ReadLiveBytesReply> reply{{.is_complete = true}};
  std::vector<ByteRange>& ranges = reply.body.ranges;
  for (const auto& [offset, data, checksum] : parts) ranges.push_back({offset, offset + data.size()});
  if (!parts.empty()) reply.payload = Buffer::Allocate(CountBytes(ranges));
  char* destination = reply.payload.data();
  for (const BaseData& part : parts) destination += part.data.view().copy(destination, part.data.size());
  reply.body.checksum = ComputeChecksum(reply.payload.view());
  return reply;
}

}  // namespace

LiveReadService::LiveReadService(WorkerContext& context)
    : context_(context), executor_(context.executor()), memory_(kMemoryBytes, kReservedMemoryBytes) {}

void LiveReadService::HandleRequest(const ReadLiveBytesRequest& request,
                                    ReplyCallback<ReadLiveBytesRequest> done) {
  const auto [begin, end] = request.range;
  if (begin >= end || end > kMaxFileSize || end - begin > kMaxStripeUnit) {
    return done(MakeError(ErrorCode::kInvalidArgument,
                          "range [{}, {}) is empty, longer than {} or past the largest file size", begin, end,
                          kMaxStripeUnit));
  }
  const Capability& capability = request.capability;
  const ReadKey key{capability.uid, capability.file, request.read_id};
  const uint64_t memory_bytes = std::max(end - begin, kMinReadMemoryBytes);
  const bool is_new = !reads_.contains(key);
  if (is_new) {
    if (!memory_.CanAcquire(capability.job, memory_bytes)) {
      executor_.ScheduleAfter(kBusyReplyDelay, [done = std::move(done)]() mutable { done(Reply()); });
      return;
    }
    memory_.Acquire(capability.job, memory_bytes);
    reads_.emplace(key, Read{capability.job, memory_bytes});
  }
  Read& read = reads_.at(key);
  if (!read.result) SendReply(key);
  read.waiter = std::move(done);
  if (read.result) return SendReply(key);
  read.timer = executor_.ScheduleAfter(kMaxReplyDelay, [this, key] { SendReply(key); });
  if (is_new)
    ReadBytes(request, [this, key](const Result<std::vector<BaseData>>& parts) { FinishRead(key, parts); });
}

Coroutine LiveReadService::ReadBytes(ReadLiveBytesRequest request, Callback<std::vector<BaseData>> done) {
  const LayoutKey key{request.capability.uid, {request.capability.file, request.segment}};
  for (bool may_use_cache = true;; may_use_cache = false) {
    const auto cached = layouts_.find(key);
    const bool is_cached = may_use_cache && cached != layouts_.end();
    Result<ClaimedSegment> segment;
    if (is_cached) {
      cached->second.use_time = executor_.GetTime();
      segment = cached->second.segment;
    } else {
      const DescribeSegmentRequest description{.segment = key.second};
      segment = co_await context_.AwaitLeader(description);
      if (!segment) co_return done(ForwardError(segment));
      StoreLayout(key, *segment);
    }
    if (context_.map().version < segment->layout.map_version) context_.RefreshMap();
    segment->job = request.capability.job;
    SegmentReader reader(context_, request.capability.file, *segment);
    Result<std::vector<BaseData>> parts = co_await AwaitCallback<std::vector<BaseData>>(
        [&](auto resume) { reader.ReadLiveBytes(request.base, request.range, std::move(resume)); });
    if (parts || !is_cached) co_return done(std::move(parts));
  }
}

void LiveReadService::StoreLayout(const LayoutKey& key, const ClaimedSegment& segment) {
  layouts_.insert_or_assign(key, CachedLayout{segment, executor_.GetTime()});
  if (layouts_.size() <= kMaxLayoutCount) return;
  layouts_.erase(
      std::ranges::min_element(layouts_, {}, [](const auto& entry) { return entry.second.use_time; }));
}

void LiveReadService::FinishRead(const ReadKey& key, const Result<std::vector<BaseData>>& parts) {
  Read& read = reads_.at(key);
  read.result = parts ? Result<Reply>(BuildReply(*parts)) : ForwardError(parts);
  if (read.waiter) return SendReply(key);
  read.timer = executor_.ScheduleAfter(kResultLifetime, [this, key] { EraseRead(key); });
}

void LiveReadService::SendReply(const ReadKey& key) {
  Read& read = reads_.at(key);
  executor_.CancelTimer(std::exchange(read.timer, 0));
  ReplyCallback<ReadLiveBytesRequest> waiter = std::exchange(read.waiter, nullptr);
  if (!waiter) return;
  if (!read.result) return waiter(Reply());
  Result<Reply> result = std::move(*read.result);
  EraseRead(key);
  waiter(std::move(result));
}

void LiveReadService::EraseRead(const ReadKey& key) {
  const auto node = reads_.extract(key);
  memory_.Release(node.mapped().job, node.mapped().memory_bytes);
}

}  // namespace fairfs
