// What the parts of one disk's replica of a group share during one epoch.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "common/transfer_window.h"
#include "protocol/cluster_map.h"
#include "protocol/cluster_messages.h"
#include "protocol/remote_link.h"
#include "replication/flash_shares.h"
#include "replication/growth_tracker.h"
#include "replication/lost_page.h"
#include "replication/peer_messages.h"
#include "replication/replica_storage.h"
#include "replication/settled_prefix_table.h"
#include "replication/space_ledger.h"
#include "replication/streaming_replica.h"

namespace fairfs {

// The references outlive every replica on the disk.
struct DiskContext {
  Executor& executor;
  Transport& transport;
  ReplicaStorage& storage;
  const ClusterMap& map;
  DiskId disk;
  std::set<ObjectId> damaged_objects;  // Their index pages are unreadable; a backfill replaces them.
  SpaceLedger space;
  std::map<JobId, std::weak_ptr<void>> large_plans;  // See PlanClientRead.
  std::weak_ptr<void> scrub_recheck;  // Set while a scrub reads a batch again with pins, one batch at a time.
  uint32_t catch_up_count = 0;        // In progress; they share the bytes that the disk may have in flight.
  TransferWindow repair_window{executor};  // For backfills and chunk repairs. Each source disk is a flow.
  GrowthTracker growth;
  ReplicaRunClock run_clock;
  SettledPrefixTable settled_prefixes;
  // Peers that have not answered a large request. Until these times their lease requests are large too, so a
  // path that drops only large packets counts as a broken link.
  std::map<DiskId, TimePoint> padding_end_times;
  std::map<DiskId, Duration> peer_latencies;  // Of the last answered lease request.

  // Returns `timeout`, or more while the link to `peer` has a long queue.
  Duration ExtendTimeout(DiskId peer, Duration timeout) const {
    const auto latency = peer_latencies.find(peer);
    return latency == peer_latencies.end() ? timeout : timeout + ComputeLatencyAllowance(latency->second);
  }
  std::map<GroupId, CopyHistory> copy_histories;
  // For each group and epoch, the lowest sequence that may have been in progress when the epoch ended; see
  // UncommittedCopier.
  std::map<GroupId, std::map<Epoch, uint64_t>> first_uncommitted_sequences;
  FlashShares flash_shares;
  bool is_reopened = false;  // The disk has failed earlier in this process.
  std::map<DiskId, RemoteLink> peer_links;
  std::function<void(uint64_t credit_id)> on_repair_payload;  // Returns credit to this server's link.

  // For each reply from `source` that may have credit.
  void ReturnRepairCredit(DiskId source, RepairCredit credit) const;

  Store& GetStore() const { return storage.GetStore(); }
  // Returns true if this disk's copy of `object` can replace the lost pieces that have `version`.
  bool CanRestoreLostPage(const ObjectId& object, Version version) {
    return IsLostPageVersion(version) &&
           copy_histories[object.group].CanRestore(GetStore().FindObject(object), version,
                                                   GetStore().FindCompleteEpoch(object).value_or(Epoch{}),
                                                   map.disks[disk.value].has_lost_records);
  }
  void RecordUnansweredRequest(DiskId peer) { padding_end_times[peer] = executor.GetTime() + 1min; }
  uint64_t GetFreeBytes() const { return space.AdjustUsage(GetStore().GetUsage()).free_bytes; }
  PoolId GetPool() const { return map.disks[disk.value].pool; }
  // For each client write that this disk stores.
  void ChargeSpace(JobId job, const ObjectId& object, uint64_t byte_count) {
    if (flash_shares.RecordWrite(job, object, byte_count, executor.GetTime()))
      flash_shares.Update(GetStore().GetUsage(), executor.GetTime());
  }
  Result<ReserveSpaceReply> ReserveSpace(const ReserveSpaceRequest& request) {
    return space.ReserveSpace(request, GetStore().GetUsage());
  }
};

// A series of overwrites for which one member had no space.
struct OverwriteRefusals {
  TimePoint first_time;
  TimePoint last_time;
  std::vector<GroupId> groups;  // Of the member's disk at `last_time`, in ascending order.
};

// Held by every operation of the epoch. Once `is_retired` is set, no operation starts further disk writes.
struct GroupContext {
  DiskContext& disk;
  GroupInfo info;
  bool is_retired = false;
  uint32_t fetch_count = 0;  // Of the requests that this disk has sent; see FetchRequest::id.
  std::map<DiskId, OverwriteRefusals> overwrite_refusals;

  DiskId GetPrimary() const { return info.members.front().disk; }
  bool IsPrimary() const { return GetPrimary() == disk.disk; }
  bool IsSynced() const { return info.FindMember(disk.disk)->is_synced; }
  std::vector<GroupMember> ListPeers() const;
  MemberTarget MakeTarget(DiskId member) const { return {member, info.id, info.epoch}; }
  const Address& GetAddress(DiskId member) const { return disk.map.disks[member.value].address; }
  RequestTag MakeTag(JobId job) const { return {.job = job, .ordering_key = disk.executor.GetWallTime()}; }
  tl::unexpected<Error> MakeRetiredError() const;

  // Appends `record` as `job`. Fails if the epoch has ended, or if client writes have reserved the space
  // that kRepairJob needs.
  void AppendRecord(JobId job, Record record, Buffer payload, Callback<void> done) const;
  // Appends this epoch's CompleteEpochRecord, after a LostEpochsRecord if the disk lacks the group's last
  // loss.
  void AppendCompleteEpoch(Callback<void> done) const;
};

// Returns a snapshot of a range, loading the object's index page if necessary. Invokes `done` at once if
// the page is resident. Records a damaged page in `disk.damaged_objects`. See also Store::PlanRead.
void PlanRange(DiskContext& disk, const ObjectId& object, uint64_t offset, uint64_t length,
               Callback<ReadPlan> done, size_t max_extent_count = SIZE_MAX);

// Returns kStaleHandle if the file is deleted, and kStaleGeneration if `target` predates a truncation or
// seal.
Result<void> CheckStoredGeneration(const Store& store, const ObjectTarget& target);

// Returns kInvalidArgument unless [offset, offset + length) is not empty and lies in one stripe unit window.
Result<void> ValidateRange(uint64_t offset, uint64_t length);

// Returns an error unless `payload` is the data of `pieces` and matches their checksums. A mismatch is
// damage in transit, so the error is retryable.
Result<void> VerifyPayload(const std::vector<Piece>& pieces, const Buffer& payload);
// The same for the `bytes` of one piece at the file offset `offset`.
Result<void> VerifyBlocks(uint64_t offset, std::string_view bytes, std::span<const uint32_t> checksums);

}  // namespace fairfs
