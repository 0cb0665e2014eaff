#include "replication/group_context.h"

#include "common/checksum.h"
#include "protocol/link_messages.h"

namespace fairfs {

void DiskContext::ReturnRepairCredit(DiskId source, RepairCredit credit) const {
  ReturnCredit(transport, map.disks[source.value].address, credit.sender_credit_id);
  if (credit.receiver_credit_id != 0) on_repair_payload(credit.receiver_credit_id);
}

std::vector<GroupMember> GroupContext::ListPeers() const {
  std::vector<GroupMember> peers = info.members;
  std::erase_if(peers, [&](const GroupMember& member) { return member.disk == disk.disk; });
  return peers;
}

tl::unexpected<Error> GroupContext::MakeRetiredError() const {
  return MakeError(ErrorCode::kEpochMismatch, "epoch {} of group {} has ended", info.epoch, info.id);
}

void GroupContext::AppendRecord(JobId job, Record record, Buffer payload, Callback<void> done) const {
  if (is_retired) return done(MakeRetiredError());
  // The group serves nothing until its merge ends, and those writes had reserved their space in their epoch.
  const uint64_t size = job == kRepairJob ? payload.size() : 0;
  if (const Result<void> acquired =
          disk.space.AcquireRepairSpace(size, disk.GetStore().GetUsage().free_bytes);
      !acquired)
    return done(acquired);
  disk.storage.SubmitWrite(
      MakeTag(job), /*is_replica=*/false, std::move(record), std::move(payload),
      [&space = disk.space, size, done = std::move(done)](Result<ServiceReceipt> receipt) mutable {
        space.ReleaseRepairSpace(size);
        if (!receipt) return done(ForwardError(receipt));
        done({});
      });
}

void GroupContext::AppendCompleteEpoch(Callback<void> done) const {
  if (disk.GetStore().GetLostEpochs(info.id).lost_version < info.lost_version) {
    // After a failure, the next epoch repeats it.
    AppendRecord(kUrgentJob, LostEpochsRecord{info.id, info.first_intact_epoch, info.lost_version}, Buffer(),
                 [](const Result<void>&) {});
  }
  AppendRecord(kUrgentJob, CompleteEpochRecord{info.id, info.epoch}, Buffer(), std::move(done));
}

void PlanRange(DiskContext& disk, const ObjectId& object, uint64_t offset, uint64_t length,
               Callback<ReadPlan> done, size_t max_extent_count) {
  if (std::optional<ReadPlan> plan = disk.GetStore().PlanRead(object, offset, length, max_extent_count)) {
    return done(std::move(*plan));
  }
  disk.GetStore().LoadObject(object, [&disk, object, offset, length, max_extent_count,
                                      done = std::move(done)](Result<void> loaded) mutable {
    if (loaded) return PlanRange(disk, object, offset, length, std::move(done), max_extent_count);
    if (loaded.error().code == ErrorCode::kCorrupt) disk.damaged_objects.insert(object);
    done(ForwardError(loaded));
  });
}

Result<void> CheckStoredGeneration(const Store& store, const ObjectTarget& target) {
  const std::optional<ObjectSummary> summary = store.FindObject(target.object);
  if (!summary && store.IsFileDeleted(target.object.file)) {
    return MakeError(ErrorCode::kStaleHandle, "file {} has been deleted", target.object.file);
  }
  if (summary && summary->generation > target.generation) {
    return MakeError(ErrorCode::kStaleGeneration, "generation {} of file {} is older than {}",
                     target.generation, target.object.file, summary->generation);
  }
  return {};
}

Result<void> ValidateRange(uint64_t offset, uint64_t length) {
  if (length == 0 || offset >= kMaxFileSize || length > kMaxStripeUnit - offset % kMaxStripeUnit) {
    return MakeError(ErrorCode::kInvalidArgument, "offset {} and length {} are not inside one stripe unit",
                     offset, length);
  }
  return {};
}

Result<void> VerifyBlocks(uint64_t offset, std::string_view bytes, std::span<const uint32_t> checksums) {
  if (checksums.size() != DivideRoundingUp(bytes.size(), kChecksumBlockSize)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} payload bytes have {} checksums", bytes.size(),
                     checksums.size());
  }
  for (size_t index = 0; index < checksums.size(); ++index) {
    if (ComputeChecksum(bytes.substr(index * kChecksumBlockSize, kChecksumBlockSize)) != checksums[index])
      return MakeError(ErrorCode::kUnavailable, "data at offset {} was damaged in transit", offset);
  }
  return {};
}

Result<void> VerifyPayload(const std::vector<Piece>& pieces, const Buffer& payload) {
  std::string_view remaining = payload.view();
  for (const Piece& piece : pieces) {
    if (piece.checksums.empty()) continue;
    if (piece.extent.length > remaining.size()) {
      return MakeError(ErrorCode::kInvalidArgument, "piece of length {} has {} payload bytes",
                       piece.extent.length, remaining.size());
    }
    FAIRFS_RETURN_IF_ERROR(
        VerifyBlocks(piece.extent.offset, remaining.substr(0, piece.extent.length), piece.checksums));
    remaining.remove_prefix(piece.extent.length);
  }
  if (remaining.empty()) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} payload bytes belong to no piece", remaining.size());
}

}  // namespace fairfs
