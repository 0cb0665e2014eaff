#include "replication/fetch.h"

#include <algorithm>

#include "replication/plan_reader.h"

namespace fairfs {
namespace {

// The timeout doubles, because a source whose repair job has a small share may need this long.
constexpr Duration kFirstFetchTimeout = 10s;
constexpr Duration kLastFetchTimeout = 80s;

// Only a backfill waits for the window, because clients wait for the other fetches.
Coroutine SendFetch(GroupContext& group, const FetchRequest& request, ReplyCallback<FetchRequest> done) {
  DiskContext& disk = group.disk;
  uint64_t length = 0;
  for (const ByteRange& range : request.ranges) length += range.end - range.begin;
  std::optional<TransferWindow::Transfer> transfer;
  if (request.job == kRepairJob) {
    const auto acquired = co_await AwaitCallback<TransferWindow::Transfer>([&](auto resume) {
      disk.repair_window.Acquire(request.target.disk.value, std::min<uint64_t>(length, kMaxStripeUnit),
                                 std::move(resume));
    });
    transfer = *acquired;
  }
  const TimePoint start_time = disk.executor.GetTime();
  Result<WithPayload<FetchReply>> reply;
  // A repetition keeps its part of the window. If it waited again, the source would answer the call that has
  // timed out.
  for (Duration timeout = kFirstFetchTimeout;; timeout = std::min(2 * timeout, kLastFetchTimeout)) {
    const TimePoint send_time = disk.executor.GetTime();
    reply = co_await AwaitCallback<WithPayload<FetchReply>>([&](auto resume) {
      if (group.is_retired) return resume(group.MakeRetiredError());
      SendRequest(disk.transport, group.GetAddress(request.target.disk), Lane::kData, request, Buffer(),
                  timeout, std::move(resume));
    });
    // A backfill that gave up would request the same data again, behind the reads that it abandoned.
    if (reply || disk.executor.GetTime() - send_time <= timeout / 2 ||
        (timeout == kLastFetchTimeout && request.job != kRepairJob))
      break;
  }
  if (reply) disk.ReturnRepairCredit(request.target.disk, reply->body.repair_credit);
  if (transfer && reply) {
    disk.repair_window.Release(*transfer, disk.executor.GetTime() - start_time -
                                              std::clamp<Duration>(reply->body.server_time, 0s, 1h));
  } else if (transfer) {
    disk.repair_window.Abort(*transfer);
  }
  done(std::move(reply));
}

}  // namespace

Coroutine FetchExtents(std::shared_ptr<GroupContext> group, DiskId source, JobId job, ObjectId object,
                       std::vector<Extent> extents, Version lost_version, PieceConsumer consume,
                       Callback<void> done) {
  FetchRequest request{group->MakeTarget(source), job, object};
  for (const Extent& extent : extents) request.ranges.push_back({extent.offset, extent.end()});
  request.version = lost_version;
  if (job == kRepairJob) request.repaired_disk = group->disk.disk;
  while (!request.ranges.empty()) {
    request.id = uint64_t{group->disk.disk.value + 1} << 32 | group->fetch_count++;
    if (group->is_retired) co_return done(group->MakeRetiredError());
    Result<WithPayload<FetchReply>> reply = co_await AwaitCallback<WithPayload<FetchReply>>(
        [&](auto resume) { SendFetch(*group, request, std::move(resume)); });
    if (!reply) co_return done(ForwardError(reply));
    Result<void> result = VerifyPayload(reply->body.pieces, reply->payload);
    const uint64_t end = reply->body.end;
    if (result && !reply->body.pieces.empty()) {
      result = co_await AwaitCallback<void>([&](auto resume) {
        consume(std::move(reply->body), std::move(reply->payload), std::move(resume));
      });
    }
    if (!result) co_return done(std::move(result));
    std::erase_if(request.ranges, [end](ByteRange range) { return range.end <= end; });
    if (!request.ranges.empty()) request.ranges.front().begin = std::max(request.ranges.front().begin, end);
  }
  done({});
}

std::vector<std::vector<Extent>> SplitIntoBatches(const std::vector<Extent>& extents) {
  std::vector<std::vector<Extent>> batches;
  uint64_t batch_bytes = 0;
  for (auto first = extents.begin(), last = first; first != extents.end(); first = last) {
    const uint64_t window_end = AlignDown(first->offset, kMaxStripeUnit) + kMaxStripeUnit;
    uint64_t window_bytes = 0;
    size_t extent_count = 0;
    for (; last != extents.end() && last->offset < window_end && extent_count < kMaxBatchExtentCount;
         ++last) {
      window_bytes += last->length;
      ++extent_count;
    }
    if (batches.empty() || batch_bytes + window_bytes > kMaxStripeUnit ||
        batches.back().size() + extent_count > kMaxBatchExtentCount) {
      batches.emplace_back();
      batch_bytes = 0;
    }
    batches.back().insert(batches.back().end(), first, last);
    batch_bytes += window_bytes;
  }
  return batches;
}

}  // namespace fairfs
