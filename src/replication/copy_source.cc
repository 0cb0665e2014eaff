#include "replication/copy_source.h"

#include <algorithm>
#include <set>

#include "common/checksum.h"
#include "replication/extent_diff.h"
#include "replication/lost_page.h"
#include "replication/plan_reader.h"

namespace fairfs {
namespace {

constexpr size_t kRequestPageSize = 4096;

Result<void> ValidateRanges(const std::vector<ByteRange>& ranges) {
  uint64_t previous_end = 0;
  for (const auto& [begin, end] : ranges) {
    if (begin < previous_end || begin >= end || end > kMaxFileSize) {
      return MakeError(ErrorCode::kInvalidArgument, "range [{}, {}) is empty, too large or before offset {}",
                       begin, end, previous_end);
    }
    previous_end = end;
  }
  return {};
}

// Gives the older pieces of `reply` the version of `request`, and fills the rest of its ranges with holes.
void ReplaceVersions(const Store& store, const FetchRequest& request, FetchReply& reply) {
  std::set<Version> old_versions;
  for (const Piece& piece : reply.pieces) {
    if (piece.extent.version < request.version) old_versions.insert(piece.extent.version);
  }
  // An uncommitted write becomes visible here, so its retry must not apply it again.
  for (const RequestEntry& entry : store.ListRequests(request.object.group)) {
    if (old_versions.contains(entry.version)) reply.requests.push_back(entry);
  }
  std::vector<Extent> ranges;
  for (const auto& [begin, end] : request.ranges) {
    if (begin < reply.end)
      ranges.push_back({begin, std::min(end, reply.end) - begin, request.version, /*is_hole=*/true});
  }
  std::vector<Extent> stored;
  for (Piece& piece : reply.pieces) {
    piece.extent.version = std::max(piece.extent.version, request.version);
    stored.push_back(piece.extent);
  }
  for (const Extent& gap : FindNewerExtents(ranges, stored)) reply.pieces.push_back({gap});
  std::ranges::sort(reply.pieces, {}, [](const Piece& piece) { return piece.extent.offset; });
}

}  // namespace

ListObjectsReply ListObjectPage(const Store& store, const ListObjectsRequest& request) {
  return {store.ListObjects(request.first, kObjectPageSize)};
}

std::vector<RequestEntry> ListRequestPage(const Store& store, const ListRequestsRequest& request) {
  return store.ListRequests(request.target.group, request.after, kRequestPageSize);
}

void ListExtentPage(DiskContext& disk, const ListExtentsRequest& request, Callback<ListExtentsReply> done) {
  if (request.offset >= kMaxFileSize) {
    return done(
        MakeError(ErrorCode::kInvalidArgument, "offset {} exceeds the maximum file size", request.offset));
  }
  auto reply_with_plan = [&disk, request, done = std::move(done)](Result<ReadPlan> plan) mutable {
    const ObjectSummary summary = disk.GetStore().FindObject(request.object).value_or(ObjectSummary{});
    std::vector<EvictionRecord> evictions = disk.GetStore().ListEvictions(request.object);
    if (plan) {
      return done(ListExtentsReply{summary.generation, GetExtents(*plan), GetLostExtents(*plan),
                                   plan->offset + plan->length, /*is_page_lost=*/false,
                                   disk.GetStore().FindCompleteEpoch(request.object).has_value(),
                                   /*committed_bounds=*/{}, std::move(evictions)});
    }
    if (summary.damage != ObjectDamage::kLostPage) return done(ForwardError(plan));
    // This replaces every write of earlier epochs. The receiver has those of this epoch.
    std::vector<Extent> lost;
    if (request.offset < summary.data_end) {
      lost.push_back({request.offset, summary.data_end - request.offset,
                      MakeLostPageVersion(request.target.epoch, summary.digest)});
    }
    ListExtentsReply reply{summary.generation, lost, lost, kMaxFileSize, /*is_page_lost=*/true};
    reply.evictions = std::move(evictions);
    for (const auto& [epoch, sequence] : disk.first_uncommitted_sequences[request.object.group])
      reply.committed_bounds.push_back({epoch, sequence});
    done(std::move(reply));
  };
  PlanRange(disk, request.object, request.offset, kMaxFileSize - request.offset, std::move(reply_with_plan),
            kMaxPageExtentCount);
}

Coroutine ReadPieces(DiskContext& disk, FetchRequest request, ReplyCallback<FetchRequest> done) {
  if (const Result<void> valid = ValidateRanges(request.ranges); !valid) co_return done(ForwardError(valid));
  FetchReply reply;
  std::vector<PlannedExtent> extents;
  std::vector<std::shared_ptr<void>> pins;
  uint64_t payload_size = 0;
  // Only the first plan can wait, for the index page, so together the plans are one snapshot.
  for (size_t index = 0; index < request.ranges.size() && reply.end == kMaxFileSize; ++index) {
    const ByteRange range = request.ranges[index];
    Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
      PlanRange(disk, request.object, range.begin, range.end - range.begin, std::move(resume),
                kMaxBatchExtentCount - extents.size());
    });
    if (!plan) co_return done(ForwardError(plan));
    pins.push_back(std::move(plan->pin));
    if (range.begin + plan->length != range.end) reply.end = range.begin + plan->length;
    for (PlannedExtent& planned : plan->extents) {
      payload_size += planned.blocks.length == 0 ? 0 : planned.extent.length;
      if (payload_size > kMaxStripeUnit) {
        reply.end = planned.extent.offset;
        break;
      }
      extents.push_back(std::move(planned));
    }
  }
  const bool restores_page = disk.CanRestoreLostPage(request.object, request.version);
  const Result<std::vector<ExtentData>> parts = co_await AwaitCallback<std::vector<ExtentData>>(
      [&](auto resume) { ReadExtents(disk, request.job, request.object, extents, std::move(resume)); });
  if (!parts) co_return done(ForwardError(parts));
  std::vector<Buffer> buffers;
  for (const ExtentData& part : *parts) {
    reply.pieces.push_back({part.extent, ComputeBlockChecksums(part.data.view())});
    buffers.push_back(part.data);
  }
  if (restores_page) ReplaceVersions(disk.GetStore(), request, reply);
  done(WithPayload<FetchReply>{std::move(reply), JoinBuffers(buffers)});
}

Buffer JoinBuffers(const std::vector<Buffer>& parts) {
  if (parts.size() == 1) return parts.front();
  size_t size = 0;
  for (const Buffer& part : parts) size += part.size();
  Buffer joined = Buffer::Allocate(size);
  char* position = joined.data();
  for (const Buffer& part : parts) position = std::ranges::copy(part.view(), position).out;
  return joined;
}

}  // namespace fairfs
