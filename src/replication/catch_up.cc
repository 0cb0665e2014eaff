#include "replication/catch_up.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "common/concurrent_loop.h"
#include "replication/copy_source.h"
#include "replication/eviction_checks.h"
#include "replication/extent_diff.h"
#include "replication/fetch.h"
#include "replication/group_recovery.h"
#include "replication/lost_page.h"
#include "replication/plan_reader.h"

namespace fairfs {
namespace {

constexpr Duration kListTimeout = 3s;
// Enough requests for the source to sort and merge its reads, and for this disk to batch its flushes.
constexpr size_t kObjectConcurrency = 64;
constexpr size_t kBatchConcurrency = 16;
constexpr uint64_t kFetchBytesPerDisk = 16 * kMiB;
constexpr uint64_t kMinFetchBytesPerGroup = 2 * kMiB;

// Returns the parts of `extents` before `end`.
std::vector<Extent> ClipExtents(std::vector<Extent> extents, uint64_t end) {
  std::erase_if(extents, [end](const Extent& extent) { return extent.offset >= end; });
  if (!extents.empty()) extents.back().length = std::min(extents.back().end(), end) - extents.back().offset;
  return extents;
}

// Returns true if the write with `version`, and each earlier one that it overlaps, committed up to `epoch` or
// never.
bool IsSettledByEpoch(Version version, Epoch epoch, const std::vector<Version>& committed_bounds) {
  if (IsLostPageVersion(version)) return IsEpochBounded(version);
  if (committed_bounds.empty()) return false;
  return version.epoch < std::min(epoch, committed_bounds.front().epoch) ||
         std::ranges::any_of(committed_bounds,
                             [&](Version bound) { return bound.epoch == version.epoch && version < bound; });
}

// Returns the lost pieces for the range of `page`, under `version`. An older extent of `local` may be a write
// that was retried in a later epoch, so its range must not be restored from a member of the earlier one.
std::vector<Extent> SplitLostPage(Extent page, Version version, const std::vector<Extent>& local,
                                  const std::vector<Version>& committed_bounds) {
  const Version unmarked{version.epoch, page.version.sequence};
  page.version = version;
  std::vector<Extent> pieces;
  for (const Extent& extent : ClipExtents(local, page.end())) {
    if (extent.version.epoch <= version.epoch &&
        !IsSettledByEpoch(extent.version, version.epoch, committed_bounds))
      pieces.push_back({extent.offset, extent.length, version});
  }
  const std::vector<Extent> remainder = FindNewerExtents({page}, pieces);
  for (Extent& piece : pieces) piece.version = unmarked;
  pieces.insert(pieces.end(), remainder.begin(), remainder.end());
  std::ranges::sort(pieces, {}, &Extent::offset);
  return pieces;
}

// Returns the parts of `extents` outside `removed`, whatever their versions.
std::vector<Extent> SubtractExtents(const std::vector<Extent>& extents, std::vector<Extent> removed) {
  for (Extent& extent : removed) extent.version = {Epoch{UINT32_MAX}, UINT64_MAX};
  return FindNewerExtents(extents, removed);
}

// Bounds the bytes that one catch-up has in flight. A waiting batch owns its catch-up, so only running
// batches own this, and shutdown destroys both.
struct FetchQueue {
  std::deque<std::pair<uint64_t, Callback<void>>> waiting_batches;  // With the bytes that each reads.
  uint64_t in_flight_bytes = 0;
  Result<void> result;  // After a failure, the waiting batches fail too.
};

// The outcome of CatchUp::MergeHolders.
struct HolderMerge {
  std::optional<Version> lost_version;  // Of the writes that have no intact copy online, if there are any.
  std::optional<DiskId> awaited_disk;   // Has some of those writes, and may return.
  bool has_restorer = false;  // One such disk has all of them, and can prove that to an epoch-bounded piece.
};

// Outlives its coroutines, because its owner waits for Run.
class CatchUp {
 public:
  CatchUp(std::shared_ptr<GroupContext> group, DiskId source, CatchUpMode mode)
      : group_(std::move(group)),
        source_(source),
        is_backfill_(mode == CatchUpMode::kBackfill),
        first_epoch_(is_backfill_ ? Epoch{} : GetStore().GetCompleteEpoch(group_->info.id)) {}

  // A merge lists requests first, because each must become durable together with its data: the source may
  // be lost halfway. A backfill lists them last, because that also yields the commit barrier.
  Coroutine Run(Callback<CatchUpResult> done) {
    Result<void> result;
    // The source of a merge may have overwritten data.
    if (!is_backfill_ && GetStore().GetEmptyJoinEpoch({group_->info.id}) != Epoch{}) {
      result = co_await AwaitCallback<void>(
          [&](auto resume) { AppendRecord(EmptyJoinRecord{group_->info.id}, std::move(resume)); });
    }
    if (result && !is_backfill_)
      result = co_await AwaitCallback<void>([&](auto resume) { ListRequests(std::move(resume)); });
    if (result) result = co_await AwaitCallback<void>([&](auto resume) { CopyObjects(std::move(resume)); });
    if (result && is_backfill_) {
      result = co_await AwaitCallback<void>([&](auto resume) { ListRequests(std::move(resume)); });
    }
    if (result)
      result = co_await AwaitCallback<void>([&](auto resume) { ImportRequests(std::move(resume)); });
    if (result) result = deferral_;
    if (!result) co_return done(ForwardError(result));
    done(result_);
  }

 private:
  Store& GetStore() const { return group_->disk.GetStore(); }
  CopyHistory& GetHistory() const { return group_->disk.copy_histories[group_->info.id]; }
  JobId GetJob() const { return is_backfill_ ? kRepairJob : kUrgentJob; }
  bool IsLive(const Extent& extent) const { return extent.version.epoch == group_->info.epoch; }

  template <typename Request>
  void CallDisk(DiskId disk, const Request& request, Callback<typename Request::Reply> done) {
    if (group_->is_retired) return done(group_->MakeRetiredError());
    SendRequest(group_->disk.transport, group_->GetAddress(disk), request, kListTimeout, std::move(done));
  }

  template <typename Request>
  void CallSource(const Request& request, Callback<typename Request::Reply> done) {
    CallDisk(source_, request, std::move(done));
  }

  void AppendRecord(Record record, Callback<void> done) {
    group_->AppendRecord(GetJob(), std::move(record), Buffer(), std::move(done));
  }

  Coroutine ListRequests(Callback<void> done) {
    for (RequestId after;;) {
      const Result<ListRequestsReply> reply = co_await AwaitCallback<ListRequestsReply>([&](auto resume) {
        CallSource(ListRequestsRequest{group_->MakeTarget(source_), after}, std::move(resume));
      });
      if (!reply) co_return done(ForwardError(reply));
      for (const RequestEntry& entry : reply->requests) {
        if (entry.version.epoch >= first_epoch_) requests_[entry.version] = entry;
      }
      result_.commit_barrier = reply->next_sequence;
      if (reply->requests.empty()) co_return done({});
      after = reply->requests.back().id;
    }
  }

  Coroutine ListHolderRequests(DiskId holder, Callback<void> done) {
    for (RequestId after; !listed_holders_.contains(holder);) {
      const Result<ListRequestsReply> reply = co_await AwaitCallback<ListRequestsReply>([&](auto resume) {
        CallDisk(holder, ListRequestsRequest{group_->MakeTarget(holder), after}, std::move(resume));
      });
      if (!reply) co_return done(ForwardError(reply));
      for (const RequestEntry& entry : reply->requests) {
        if (entry.version.epoch < group_->info.epoch) holder_requests_[entry.version] = entry;
        after = entry.id;
      }
      if (reply->requests.empty()) listed_holders_.insert(holder);
    }
    done({});
  }

  // An object whose page the source has lost keeps its uncommitted writes. Returns this disk's entries of
  // those that the source does not know, because a retry must not apply them again.
  Coroutine ListKeptRequests(Callback<std::vector<RequestEntry>> done) {
    std::vector<RequestEntry> kept;
    if (objects_with_lost_page_.empty()) co_return done(std::move(kept));
    std::map<Version, RequestEntry> candidates;
    for (const RequestEntry& entry : GetStore().ListRequests(group_->info.id)) {
      if (entry.version.epoch < group_->info.epoch && !requests_.contains(entry.version))
        candidates[entry.version] = entry;
    }
    for (const ObjectId& object : objects_with_lost_page_) {
      for (uint64_t offset = 0; offset < kMaxFileSize && !candidates.empty();) {
        Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
          PlanRange(group_->disk, object, offset, kMaxFileSize - offset, std::move(resume),
                    kMaxPageExtentCount);
        });
        if (!plan && plan.error().code == ErrorCode::kCorrupt) break;
        if (!plan) co_return done(ForwardError(plan));
        plan->pin.reset();
        for (const PlannedExtent& planned : plan->extents) {
          if (const auto node = candidates.extract(planned.extent.version)) kept.push_back(node.mapped());
        }
        offset += plan->length;
        co_await YieldTo(group_->disk.executor);
      }
    }
    done(std::move(kept));
  }

  // Appends one record at a time, because the scheduler may reorder queued records.
  Coroutine ImportRequests(Callback<void> done) {
    // An entry of an uncommitted write would make a retry of that write reuse its obsolete version.
    Result<void> result;
    if (is_backfill_) {
      const Result<std::vector<RequestEntry>> kept = co_await AwaitCallback<std::vector<RequestEntry>>(
          [&](auto resume) { ListKeptRequests(std::move(resume)); });
      if (!kept) co_return done(ForwardError(kept));
      // As far as they fit, the same record adds them again, so that a crash does not lose them.
      RequestsRecord record{group_->info.id, group_->info.epoch};
      for (const RequestEntry& entry : *kept) {
        if (record.requests.size() < kMaxPageExtentCount) record.requests.push_back(entry);
        requests_[entry.version] = entry;
      }
      result = co_await AwaitCallback<void>(
          [&](auto resume) { AppendRecord(std::move(record), std::move(resume)); });
    }
    for (auto next = requests_.begin(); result && next != requests_.end();) {
      RequestsRecord record{group_->info.id};
      for (; next != requests_.end() && record.requests.size() < kMaxPageExtentCount; ++next) {
        const RequestStatus status = GetStore().FindRequest(group_->info.id, next->second.id);
        if (!status.is_abandoned && status.version < next->first) record.requests.push_back(next->second);
      }
      if (record.requests.empty()) break;
      result = co_await AwaitCallback<void>(
          [&](auto resume) { AppendRecord(std::move(record), std::move(resume)); });
    }
    done(std::move(result));
  }

  Coroutine CopyObjects(Callback<void> done) {
    for (std::optional<ObjectId> first = ObjectId{group_->info.id}; first;) {
      const Result<ListObjectsReply> page = co_await AwaitCallback<ListObjectsReply>([&](auto resume) {
        CallSource(ListObjectsRequest{source_, group_->info.epoch, *first}, std::move(resume));
      });
      if (!page) co_return done(ForwardError(page));
      ReportDeletedFiles(page->objects);
      const std::vector<ObjectId> objects = FindDifferingObjects(page->objects, first);
      const auto copy_object = [&](size_t index, Callback<void> copied) {
        CopyObject(objects[index], std::move(copied));
      };
      Result<void> result = co_await AwaitCallback<void>([&](auto resume) {
        RunConcurrentLoop(objects.size(), kObjectConcurrency, copy_object, std::move(resume));
      });
      if (!result) co_return done(std::move(result));
    }
    done({});
  }

  // The source may have lost a deletion with its last commit or to an old image. Nothing waits for the reply,
  // because the source's periodic scan for orphans covers a failure.
  void ReportDeletedFiles(const std::vector<ObjectSummary>& source_objects) {
    DeleteFilesRequest request{.disk = source_, .file_system = group_->disk.map.GetIdentity()};
    for (const ObjectSummary& source : source_objects) {
      const FileId file = source.object.file;
      if (GetStore().IsFileDeleted(file) && (request.files.empty() || request.files.back() != file))
        request.files.push_back(file);
    }
    if (!request.files.empty()) CallSource(request, [](const Result<EmptyReply>&) {});
  }

  // Compares the ids from `cursor` on that both disks list in one page, and advances `cursor` past them.
  std::vector<ObjectId> FindDifferingObjects(const std::vector<ObjectSummary>& source_objects,
                                             std::optional<ObjectId>& cursor) {
    std::vector<ObjectSummary> local_objects;
    if (is_backfill_) local_objects = ListObjectPage(GetStore(), {.first = *cursor}).objects;
    cursor.reset();
    if (!source_objects.empty()) cursor = GetSuccessor(source_objects.back().object);
    if (!local_objects.empty() && (!cursor || local_objects.size() == kObjectPageSize)) {
      const ObjectId local_end = GetSuccessor(local_objects.back().object);
      cursor = std::min(cursor.value_or(local_end), local_end);
    }
    std::set<ObjectId> differing;
    for (const ObjectSummary& local : local_objects) {
      if (local.object < cursor) differing.insert(local.object);
    }
    for (const ObjectSummary& source : source_objects) {
      if (source.object >= cursor) break;
      if (HasEqualCopy(source) || GetStore().IsFileDeleted(source.object.file)) {
        differing.erase(source.object);
      } else {
        differing.insert(source.object);
      }
    }
    return {differing.begin(), differing.end()};
  }

  bool HasEqualCopy(const ObjectSummary& source) {
    const std::optional<ObjectSummary> local = GetStore().FindObject(source.object);
    if (!local || local->digest != source.digest || local->generation != source.generation) return false;
    if (local->damage == ObjectDamage::kLostPage) {
      // A merge cannot replace the object. The controller demotes this member, and a backfill does.
      group_->disk.damaged_objects.insert(source.object);
      return !is_backfill_;
    }
    return local->damage == ObjectDamage::kNone || source.damage == ObjectDamage::kLostPage;
  }

  // A deletion that a restore has undone may have removed committed writes from only this disk. A synced
  // source has no uncommitted write before `first_epoch_`. A primary needs its tombstone, because
  // RestoreAuditor otherwise detects the deletion by the absence of the object.
  Epoch GetFirstEpoch(const ObjectId& object) const {
    const GroupInfo& info = group_->info;
    const GroupMember* source = info.FindMember(source_);
    if (!info.is_sealed || !info.is_merging || source == nullptr || !source->is_synced) return first_epoch_;
    return group_->IsPrimary() && GetStore().GetUndeletionStamp(object.file) == 0 ? first_epoch_ : Epoch{};
  }

  // Compares and copies one page of extents at a time.
  Coroutine CopyObject(ObjectId object, Callback<void> done) {
    uint64_t generation = 0;
    const Epoch first_epoch = GetFirstEpoch(object);
    bool has_offered = false;
    std::vector<Extent> missing;
    HolderMerge merge;
    const std::optional<Version>& lost_version = merge.lost_version;
    if (is_backfill_) GetHistory().RecordAddition(GetStore().FindObject(object));
    for (uint64_t offset = 0; offset < kMaxFileSize;) {
      // The source stores a live eviction before this disk does, so its listing includes each of these.
      const std::vector<EvictionRecord> earlier_evictions = GetStore().ListEvictions(object);
      Result<ListExtentsReply> source = co_await AwaitCallback<ListExtentsReply>([&](auto resume) {
        CallSource(ListExtentsRequest{group_->MakeTarget(source_), object, offset}, std::move(resume));
      });
      if (!source) co_return done(ForwardError(source));
      if (is_backfill_ && !source->is_page_lost && HasNewerEviction(earlier_evictions, source->evictions) &&
          !CanRestore(object, source->lost_extents))
        co_return DropObject(object, std::move(done));
      const Result<void> evicted = co_await AwaitCallback<void>(
          [&](auto resume) { CopyEvictions(object, source->evictions, std::move(resume)); });
      if (!evicted) co_return done(evicted);
      // The controller demotes a member with a lost page after the merge, and a backfill replaces the object.
      if (source->is_page_lost && !is_backfill_) co_return done({});
      if (source->is_page_lost) objects_with_lost_page_.insert(object);
      if (source->is_page_lost && CanRestore(object, source->lost_extents))
        co_return KeepObject(object, *source, std::move(done));
      if (source->is_page_lost && group_->info.CountSyncedMembers() > 1) {
        // The other synced member has the data, and becomes the source once the controller has demoted this
        // one.
        co_return done(MakeError(ErrorCode::kUnavailable, "disk {} has lost an index page of file {}",
                                 source_, object.file));
      }
      if (source->is_page_lost && !source->lost_extents.empty()) {
        if (!lost_version) {
          const Result<HolderMerge> merged = co_await AwaitCallback<HolderMerge>(
              [&](auto resume) { MergeHolders(object, *source, std::move(resume)); });
          if (!merged && merged.error().code == ErrorCode::kCorrupt)
            co_return DropObject(object, std::move(done));
          if (!merged) co_return done(ForwardError(merged));
          merge = *merged;
          if (!lost_version) co_return done({});
          if (merge.awaited_disk && !merge.has_restorer)
            co_return DeferObject(object, *merge.awaited_disk, std::move(done));
        }
      }
      // The first page's generation is the oldest, so the extents include its truncation.
      if (offset == 0) generation = source->generation;
      if (!source->is_page_lost && CanRestore(object, source->lost_extents) &&
          !std::exchange(has_offered, true)) {
        // Copying the lost piece first would destroy the only good copy.
        const Result<EmptyReply> offered = co_await AwaitCallback<EmptyReply>([&](auto resume) {
          CallSource(OfferCopyRequest{group_->MakeTarget(source_), group_->disk.disk}, std::move(resume));
        });
        if (!offered) co_return done(ForwardError(offered));
        continue;
      }
      const Extent last = source->extents.empty() ? Extent{} : source->extents.back();
      for (std::vector<Extent>* extents : {&source->extents, &source->lost_extents})
        std::erase_if(*extents, [&](const Extent& extent) { return extent.version.epoch < first_epoch; });
      Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
        PlanRange(group_->disk, object, offset, source->end - offset, std::move(resume), kMaxPageExtentCount);
      });
      if (is_backfill_ && MustDrop(object, offset, *source, plan))
        co_return DropObject(object, std::move(done));
      if (!plan && plan.error().code == ErrorCode::kCorrupt) co_return done({});
      if (!plan) co_return done(ForwardError(plan));
      plan->pin.reset();

      const uint64_t end = offset + plan->length;
      const std::vector<Extent> local = GetExtents(*plan);
      if (lost_version && !source->lost_extents.empty()) {
        const Extent page = source->lost_extents.front();
        const std::vector<Extent> kept =
            ClipExtents(FindLatestExtents(*plan, lost_version->epoch), page.end());
        source->extents = source->lost_extents =
            SubtractExtents(SplitLostPage(page, *lost_version, local, source->committed_bounds), kept);
        if (merge.awaited_disk &&
            !std::ranges::all_of(source->lost_extents, IsEpochBounded, &Extent::version))
          co_return DeferObject(object, *merge.awaited_disk, std::move(done));
        source->extents.insert(source->extents.end(), kept.begin(), kept.end());
        std::ranges::sort(source->extents, {}, &Extent::offset);
      }
      // A truncation that the merge ignores must not raise the generation. If this disk has the same
      // truncation, a higher generation is that of a later seal.
      if (end == kMaxFileSize && last.end() == kMaxFileSize && last.version.epoch < first_epoch &&
          (local.empty() || local.back().end() != kMaxFileSize || local.back().version < last.version)) {
        generation = 0;
      }
      std::vector<Extent> uncommitted;
      if (is_backfill_) uncommitted = FindNewerExtents(local, source->extents);
      std::erase_if(uncommitted, [&](const Extent& extent) {
        return IsLive(extent) || (lost_version && (extent.version.epoch > lost_version->epoch ||
                                                   IsLostPageVersion(extent.version)));
      });
      Result<void> result;
      if (!uncommitted.empty()) {
        GetHistory().RecordRemoval(object);
        Record record = DiscardRecord{object, uncommitted};
        // This copy then stays usable if the source loses its page. That needs all extents in one listing, or
        // a write could be discarded in part.
        if (!source->is_page_lost && offset == 0 && end == kMaxFileSize) {
          record = ReplaceExtentsRecord{
              {object, uncommitted},
              SubtractExtents(source->extents, SubtractExtents(source->extents, uncommitted))};
        }
        // Discarding uncovers ranges that need the source's older data, so the page is compared again.
        result = co_await AwaitCallback<void>(
            [&](auto resume) { AppendRecord(std::move(record), std::move(resume)); });
      } else {
        WriteRecord record = ComparePage(*source, *plan, missing);
        // The generation comes with the last holes, because it marks the truncation as done.
        if (end == kMaxFileSize && generation > GetGeneration(object)) record.generation = generation;
        if (record.generation != 0 || !record.pieces.empty()) {
          result = co_await AwaitCallback<void>(
              [&](auto resume) { AppendRecord(std::move(record), std::move(resume)); });
        }
        if (result) {
          result = co_await AwaitCallback<void>(
              [&](auto resume) { CopyExtents(source_, object, missing, end, std::move(resume)); });
        }
        offset = end;
      }
      if (!result) co_return done(std::move(result));
    }
    done({});
  }

  // An eviction follows the commit of its base, so it is valid whichever disk has it. A lost page of this
  // disk is left to the caller.
  Coroutine CopyEvictions(ObjectId object, const std::vector<EvictionRecord>& evictions,
                          Callback<void> done) {
    for (const EvictionRecord& eviction : evictions) {
      std::vector<EvictionRecord> merged = GetStore().ListEvictions(object);
      const std::vector<EvictionRecord> local = merged;
      MergeEviction(merged, eviction);
      if (merged == local) continue;
      Result<void> result = co_await AwaitCallback<void>([&](auto resume) {
        AppendEviction(group_, GetJob(), {object, eviction}, std::move(resume));
      });
      if (!result) co_return done(result.error().code == ErrorCode::kCorrupt ? Result<void>() : result);
    }
    done({});
  }

  // A lost piece that `awaited_disk` could not restore would outlast the map's past memberships, and so make
  // the loss permanent. The pass copies the other objects, and then fails.
  void DeferObject(const ObjectId& object, DiskId awaited_disk, Callback<void> done) {
    deferral_ = MakeError(ErrorCode::kUnavailable,
                          "disk {} has lost an index page of file {}, whose repair needs disk {}; start that "
                          "disk, or drain it to give up its copy",
                          source_, object.file, awaited_disk);
    done({});
  }

  // Returns the readable extents of `plan` up to `lost_epoch` that no write up to that epoch has overwritten.
  // This disk knows that only if it joined later without old data, and so got them from the primary.
  std::vector<Extent> FindLatestExtents(const ReadPlan& plan, Epoch lost_epoch) const {
    if (GetStore().GetEmptyJoinEpoch(plan.object) <= lost_epoch) return {};
    std::vector<Extent> extents = FindNewerExtents(GetExtents(plan), GetLostExtents(plan));
    std::erase_if(extents, [&](const Extent& extent) {
      return extent.version.epoch > lost_epoch || IsLostPageVersion(extent.version);
    });
    return extents;
  }

  // Adds what the present and past members have of an object whose page the only synced member has lost.
  // Each committed write is on every member of its epoch, so the result is complete if each membership has an
  // intact copy online. Fails with kCorrupt if this disk's page is lost too.
  Coroutine MergeHolders(ObjectId object, ListExtentsReply source, Callback<HolderMerge> done) {
    const Result<ReadPlan> loaded = co_await AwaitCallback<ReadPlan>(
        [&](auto resume) { PlanRange(group_->disk, object, /*offset=*/0, /*length=*/0, std::move(resume)); });
    if (!loaded) co_return done(ForwardError(loaded));
    const GroupInfo info = group_->info;
    std::map<DiskId, Epoch> first_epochs;  // Each disk has the writes of its memberships from that epoch on.
    if (GetStore().FindCompleteEpoch(object)) first_epochs[group_->disk.disk] = Epoch{};
    for (const DiskId holder : ListHolders(info)) {
      if (holder == source_ || holder == group_->disk.disk || !group_->disk.map.disks[holder.value].is_up)
        continue;
      const Result<std::optional<Epoch>> merged = co_await AwaitCallback<std::optional<Epoch>>(
          [&](auto resume) { MergeHolder(holder, object, source.generation, std::move(resume)); });
      if (!merged) {
        co_return done(MakeError(ErrorCode::kUnavailable, "cannot merge file {} from disk {}: {}",
                                 object.file, holder, merged.error().message));
      }
      if (const std::optional<Epoch> first_epoch = *merged) first_epochs[holder] = *first_epoch;
    }
    const auto has_intact_copy = [&](const PastMembership& membership) {
      return std::ranges::any_of(membership.members, [&](const GroupMember& member) {
        const auto first = first_epochs.find(member.disk);
        return first != first_epochs.end() && first->second <= membership.last_epoch &&
               (membership.last_epoch == info.epoch ||
                std::ranges::count(info.incomplete_disks, member.disk) == 0);
      });
    };
    const Version version = source.lost_extents.front().version;
    if (info.past_memberships.empty() || !has_intact_copy({info.epoch, info.members}))
      co_return done(HolderMerge{version});
    HolderMerge merge;
    const std::vector<DiskInfo>& disks = group_->disk.map.disks;
    for (const PastMembership& membership : info.past_memberships) {
      if (has_intact_copy(membership)) continue;
      bool has_restorer = false;
      for (const GroupMember& member : membership.members) {
        const DiskInfo& disk = disks[member.disk.value];
        if (!MayDiskReturn(disks, disk)) continue;
        merge.awaited_disk = disk.id;
        has_restorer |= member.is_synced && !disk.has_lost_records;
      }
      const Version lost_version = MarkAsEpochBounded({membership.last_epoch, version.sequence});
      if (merge.lost_version < lost_version) {
        merge.lost_version = lost_version;
        merge.has_restorer = has_restorer;
      }
    }
    done(merge);
  }

  // Adds the newer extents of `holder`, except epoch-bounded lost pages. Returns the epoch from which on
  // `holder` has every write to `object` that it received, if there is one.
  Coroutine MergeHolder(DiskId holder, ObjectId object, uint64_t max_generation,
                        Callback<std::optional<Epoch>> done) {
    std::optional<Epoch> first_epoch = Epoch{};
    bool is_stale = false;
    uint64_t generation = 0;
    std::vector<Extent> missing;
    for (uint64_t offset = 0; offset < kMaxFileSize;) {
      Result<ListExtentsReply> listed = co_await AwaitCallback<ListExtentsReply>([&](auto resume) {
        CallDisk(holder, ListExtentsRequest{group_->MakeTarget(holder), object, offset}, std::move(resume));
      });
      if (!listed) co_return done(ForwardError(listed));
      const Result<void> evicted = co_await AwaitCallback<void>(
          [&](auto resume) { CopyEvictions(object, listed->evictions, std::move(resume)); });
      if (!evicted) co_return done(ForwardError(evicted));
      if (listed->is_page_lost) co_return done(std::nullopt);
      if (!listed->has_received_writes) first_epoch.reset();
      if (offset == 0) generation = std::min(listed->generation, max_generation);
      std::vector<Extent> lost_pages = listed->lost_extents;
      std::erase_if(lost_pages, [](const Extent& lost) { return !IsEpochBounded(lost.version); });
      for (const Extent& lost : lost_pages) {
        if (first_epoch) first_epoch = std::max(*first_epoch, Epoch{lost.version.epoch.value + 1});
      }
      for (std::vector<Extent>* extents : {&listed->extents, &listed->lost_extents})
        *extents = FindNewerExtents(*extents, lost_pages);
      Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
        PlanRange(group_->disk, object, offset, listed->end - offset, std::move(resume), kMaxPageExtentCount);
      });
      if (!plan) co_return done(ForwardError(plan));
      plan->pin.reset();
      offset += plan->length;
      WriteRecord record = ComparePage(*listed, *plan, missing);
      if (offset == kMaxFileSize && generation > GetGeneration(object)) record.generation = generation;
      Result<void> result;
      if ((!record.pieces.empty() || !missing.empty()) && !std::exchange(is_stale, true)) {
        result = co_await AwaitCallback<void>(
            [&](auto resume) { AppendRecord(StaleObjectRecord{object}, std::move(resume)); });
      }
      if (result && (record.generation != 0 || !record.pieces.empty())) {
        result = co_await AwaitCallback<void>(
            [&](auto resume) { AppendRecord(std::move(record), std::move(resume)); });
      }
      if (result && !missing.empty()) {
        result =
            co_await AwaitCallback<void>([&](auto resume) { ListHolderRequests(holder, std::move(resume)); });
      }
      if (result) {
        result = co_await AwaitCallback<void>(
            [&](auto resume) { CopyExtents(holder, object, missing, offset, std::move(resume)); });
      }
      if (!result) co_return done(ForwardError(result));
    }
    done(first_epoch);
  }

  bool CanRestore(const ObjectId& object, const std::vector<Extent>& lost_extents) const {
    return std::ranges::any_of(lost_extents, [&](const Extent& lost) {
      return group_->disk.CanRestoreLostPage(object, lost.version);
    });
  }

  // Keeps this disk's copy of an object whose page `source` has lost. With equal digests, a higher generation
  // is that of a seal. Otherwise it is that of an uncommitted seal or truncation, which will be repeated.
  void KeepObject(const ObjectId& object, const ListExtentsReply& source, Callback<void> done) {
    const ObjectSummary local = GetStore().FindObject(object).value_or(ObjectSummary{});
    if (source.generation <= local.generation ||
        !GetHistory().HasLostDigest(local, source.lost_extents.front().version)) {
      return done({});
    }
    AppendRecord(WriteRecord{.object = object, .generation = source.generation}, std::move(done));
  }

  uint64_t GetGeneration(const ObjectId& object) const {
    return GetStore().FindObject(object).value_or(ObjectSummary{}).generation;
  }

  bool MustDrop(const ObjectId& object, uint64_t offset, const ListExtentsReply& source,
                const Result<ReadPlan>& plan) const {
    if (!plan) return plan.error().code == ErrorCode::kCorrupt;
    // A generation cannot be lowered, so an uncommitted truncation takes the whole object with it.
    // Beside a lost page, this copy may be the only one of some writes, and the leader repeats the
    // truncation.
    if (GetGeneration(object) > source.generation) return !source.is_page_lost || source.lost_extents.empty();
    return offset == 0 && source.extents.empty() && source.evictions.empty() && !source.is_page_lost &&
           GetStore().FindObject(object) &&
           std::ranges::none_of(plan->extents,
                                [&](const PlannedExtent& planned) { return IsLive(planned.extent); });
  }

  void DropObject(ObjectId object, Callback<void> done) {
    result_.needs_another_pass = true;
    // The primary may still send a retry that only a dropped extent would hide.
    if (GetStore().GetEmptyJoinEpoch(object) != Epoch{}) {
      return AppendRecord(StaleObjectRecord{object},
                          [this, object, done = std::move(done)](Result<void> appended) mutable {
                            if (!appended) return done(std::move(appended));
                            DropObject(object, std::move(done));
                          });
    }
    GetHistory().RecordRemoval(object);
    AppendRecord(DropObjectRecord{object},
                 [this, object, done = std::move(done)](Result<void> dropped) mutable {
                   if (dropped) group_->disk.damaged_objects.erase(object);
                   done(std::move(dropped));
                 });
  }

  // Returns the holes and lost pieces that `local` lacks, and appends the data that it lacks to `missing`.
  WriteRecord ComparePage(const ListExtentsReply& source, const ReadPlan& local,
                          std::vector<Extent>& missing) const {
    const uint64_t end = local.offset + local.length;
    const std::vector<Extent> extents = GetExtents(local);
    WriteRecord record{.object = local.object};
    for (const Extent& extent : FindNewerExtents(ClipExtents(source.lost_extents, end), extents)) {
      record.pieces.push_back({extent});
    }
    const std::vector<Extent> offered =
        RemoveEvictedExtents(ClipExtents(FindNewerExtents(source.extents, source.lost_extents), end),
                             GetStore().ListEvictions(local.object));
    for (const Extent& extent : FindNewerExtents(offered, FindNewerExtents(extents, GetLostExtents(local)))) {
      if (extent.is_hole) {
        record.pieces.push_back({extent});
      } else {
        missing.push_back(extent);
      }
    }
    return record;
  }

  // Copies and removes `missing`, except a last batch that the page after `end` may continue. One record
  // for a whole window keeps each stripe unit whole if the copy is interrupted.
  void CopyExtents(DiskId source, const ObjectId& object, std::vector<Extent>& missing, uint64_t end,
                   Callback<void> done) {
    std::vector<std::vector<Extent>> batches = SplitIntoBatches(std::exchange(missing, {}));
    if (end != kMaxFileSize && !batches.empty()) {
      missing = std::move(batches.back());
      batches.pop_back();
    }
    const size_t batch_count = batches.size();
    RunConcurrentLoop(
        batch_count, kBatchConcurrency,
        [this, source, object, batches = std::move(batches)](size_t index, Callback<void> copied) mutable {
          CopyBatch(source, object, std::move(batches[index]), std::move(copied));
        },
        std::move(done));
  }

  Coroutine CopyBatch(DiskId source, ObjectId object, std::vector<Extent> batch, Callback<void> done) {
    uint64_t read_bytes = 0;
    for (const Extent& extent : batch)
      read_bytes += std::max<uint64_t>(extent.length, BlockDevice::kBlockSize);
    std::shared_ptr<FetchQueue> queue = fetch_queue_.lock();
    if (!queue) fetch_queue_ = queue = std::make_shared<FetchQueue>();
    Result<void> result = co_await AwaitCallback<void>([&](auto resume) {
      queue->waiting_batches.emplace_back(read_bytes, std::move(resume));
      StartWaitingBatches(std::exchange(queue, nullptr));
    });
    queue = fetch_queue_.lock();
    const auto append = [&](FetchReply reply, Buffer payload, Callback<void> appended) {
      WriteRecord record{.object = object, .pieces = std::move(reply.pieces)};
      const auto& requests = source == source_ ? requests_ : holder_requests_;
      for (const Piece& piece : record.pieces) {
        const auto request = requests.find(piece.extent.version);
        if (request != requests.end()) record.requests.push_back(request->second);
      }
      group_->AppendRecord(GetJob(), std::move(record), std::move(payload), std::move(appended));
    };
    if (result) {
      result = co_await AwaitCallback<void>([&](auto resume) {
        FetchExtents(group_, source, GetJob(), object, std::move(batch), /*lost_version=*/{}, append,
                     std::move(resume));
      });
    }
    queue->in_flight_bytes -= read_bytes;
    if (!result) queue->result = result;
    StartWaitingBatches(queue);
    done(std::move(result));
  }

  void StartWaitingBatches(const std::shared_ptr<FetchQueue>& queue) {
    const uint64_t max_bytes =
        std::max(kMinFetchBytesPerGroup, kFetchBytesPerDisk / group_->disk.catch_up_count);
    for (auto& waiting = queue->waiting_batches; !waiting.empty() && queue->in_flight_bytes < max_bytes;
         waiting.pop_front()) {
      queue->in_flight_bytes += waiting.front().first;
      group_->disk.executor.Post(
          [queue, start = std::move(waiting.front().second)]() mutable { start(queue->result); });
    }
  }

  const std::shared_ptr<GroupContext> group_;
  const DiskId source_;
  const bool is_backfill_;
  const Epoch first_epoch_;  // A write of an earlier epoch that this disk lacks was never committed.
  std::map<Version, RequestEntry> requests_;
  std::set<ObjectId> objects_with_lost_page_;  // On the source of a backfill.
  std::set<DiskId> listed_holders_;
  std::map<Version, RequestEntry> holder_requests_;  // Of `listed_holders_`.
  std::weak_ptr<FetchQueue> fetch_queue_;
  CatchUpResult result_;
  Result<void> deferral_;  // See DeferObject.
};

}  // namespace

void RunCatchUp(std::shared_ptr<GroupContext> group, DiskId source, CatchUpMode mode,
                Callback<CatchUpResult> done) {
  DiskContext& disk = group->disk;
  ++disk.catch_up_count;
  auto catch_up = std::make_unique<CatchUp>(std::move(group), source, mode);
  CatchUp& running = *catch_up;
  running.Run(
      [&disk, catch_up = std::move(catch_up), done = std::move(done)](Result<CatchUpResult> result) mutable {
        --disk.catch_up_count;
        done(std::move(result));
      });
}

}  // namespace fairfs
