// The part of GroupReplica that serves a client's read-ahead.
#include <algorithm>

#include "common/checksum.h"
#include "replication/eviction_checks.h"
#include "replication/group_replica.h"
#include "replication/plan_reader.h"

namespace fairfs {

void GroupReplica::LocateExtents(const LocateExtentsRequest& request, Callback<LocateExtentsReply> done) {
  const auto [begin, end] = request.range;
  if (begin >= end || end > kMaxFileSize)
    return done(MakeError(ErrorCode::kInvalidArgument, "range [{}, {}) is empty or too large", begin, end));
  if (is_slower_replica_) return done(LocateExtentsReply());
  auto list_extents = [done = std::move(done)](Result<ReadPlan> plan) mutable {
    if (!plan) return done(ForwardError(plan));
    LocateExtentsReply reply;
    for (const PlannedExtent& planned : plan->extents) {
      const Extent& extent = planned.extent;
      if (planned.blocks.length == 0 || extent.length > kMaxStripeUnit) continue;
      reply.extents.push_back({extent.offset, static_cast<uint32_t>(extent.length),
                               planned.blocks.address + planned.skip_length});
    }
    done(std::move(reply));
  };
  PlanRange(group_->disk, request.target.object, begin, end - begin, std::move(list_extents),
            kMaxLocatedExtentCount);
}

void GroupReplica::ReadExtents(const ReadExtentsRequest& request, ReplyCallback<ReadExtentsRequest> done) {
  const auto read_loaded_object = [](GroupReplica& replica, const ReadExtentsRequest& loaded_request,
                                     ReplyCallback<ReadExtentsRequest> reply) {
    Result<ReadPlan> plan = replica.PlanCommittedRanges(loaded_request);
    if (!plan) return reply(ForwardError(plan));
    replica.group_->disk.storage.SubmitRead(loaded_request.tag, std::move(*plan), kNoReadAhead,
                                            [reply = std::move(reply)](Result<ServedRead> read) mutable {
                                              if (!read) return reply(ForwardError(read));
                                              const ReadReply body{read->receipt,
                                                                   static_cast<uint32_t>(read->data.size()),
                                                                   ComputeChecksum(read->data.view())};
                                              reply(WithPayload<ReadReply>{body, std::move(read->data)});
                                            });
  };
  PlanRange(group_->disk, request.target.object, /*offset=*/0, /*length=*/1,
            [self = shared_from_this(), read_loaded_object, request,
             done = std::move(done)](const Result<ReadPlan>& loaded) mutable {
              loaded ? read_loaded_object(*self, request, std::move(done)) : done(ForwardError(loaded));
            });
}

Result<ReadPlan> GroupReplica::PlanCommittedRanges(const ReadExtentsRequest& request) const {
  const auto is_committed = [this](const PlannedExtent& planned) {
    return IsCommitted(planned.extent.version);
  };
  ReadPlan packed_plan{request.target.object};
  auto pins = std::make_shared<std::vector<std::shared_ptr<void>>>();
  for (const auto& [begin, end] : request.ranges) {
    std::optional<ReadPlan> plan =
        group_->disk.GetStore().PlanRead(request.target.object, begin, end - begin, kMaxBatchExtentCount);
    if (!plan || CountDataBytes(*plan) != end - begin || !std::ranges::all_of(plan->extents, is_committed) ||
        HasExtentFromLostEpoch(group_->info, *plan) ||
        packed_plan.extents.size() + plan->extents.size() > kMaxBatchExtentCount) {
      return MakeError(
          ErrorCode::kUnavailable,
          "range [{}, {}) has a hole, a recent write, a write of a lost epoch or too many extents", begin,
          end);
    }
    if (copier_) FAIRFS_RETURN_IF_ERROR(copier_->CheckPlan(*plan));
    for (PlannedExtent& planned : plan->extents) {
      planned.extent.offset = packed_plan.length;
      packed_plan.length += planned.extent.length;
      packed_plan.extents.push_back(std::move(planned));
    }
    pins->push_back(std::move(plan->pin));
  }
  packed_plan.pin = std::move(pins);
  // As in StartRead, the lease is checked after the snapshot, and stored data is current in every generation.
  const Result<void> checked = CheckReadable(request.target);
  if (!checked && (checked.error().code != ErrorCode::kStaleGeneration || MayHaveMoved(packed_plan)))
    return ForwardError(checked);
  return packed_plan;
}

}  // namespace fairfs
