#include "replication/catch_up.h"

#include <algorithm>

#include "common/concurrent_loop.h"
#include "replication/copy_source.h"
#include "replication/extent_diff.h"

namespace fairfs {
namespace {

constexpr Duration kListTimeout = 3s;
constexpr Duration kFetchTimeout = 10s;
// Enough requests for the source to sort and merge its reads, and for this disk to batch its flushes.
constexpr size_t kObjectConcurrency = 4;
constexpr uint64_t kFetchBytesPerObject = 2 * kMiB;
constexpr size_t kMaxExtentsPerRecord = 4096;

class CatchUp : public std::enable_shared_from_this<CatchUp> {
 public:
  CatchUp(std::shared_ptr<GroupContext> group, DiskId source, CatchUpMode mode, Callback<CatchUpResult> done)
      : group_(std::move(group)), source_(source), mode_(mode), done_(std::move(done)) {}

  // A merge lists requests first, because each must become durable together with its data: the source may
  // be lost halfway. A backfill lists them last, because that also yields the commit barrier.
  void Start() {
    if (mode_ == CatchUpMode::kMerge) return ListRequests({});
    CompareObjectPage({group_->info.id});
  }

 private:
  Store& GetStore() const { return group_->disk.GetStore(); }
  JobId GetJob() const { return mode_ == CatchUpMode::kMerge ? kUrgentJob : kRepairJob; }

  template <typename Request>
  void CallSource(const Request& request, Callback<typename Request::Reply> done) {
    if (group_->is_retired) return done(group_->MakeRetiredError());
    SendRequest(group_->disk.transport, group_->GetAddress(source_), request, kListTimeout, std::move(done));
  }

  void ListRequests(RequestId after) {
    CallSource(ListRequestsRequest{group_->MakeTarget(source_), after},
               [this, self = shared_from_this()](Result<ListRequestsReply> reply) {
                 if (!reply) return done_(ForwardError(reply));
                 for (const RequestEntry& entry : reply->requests) requests_[entry.version] = entry;
                 if (!reply->requests.empty()) return ListRequests(reply->requests.back().id);
                 result_.commit_barrier = reply->next_sequence;
                 if (mode_ == CatchUpMode::kMerge) return CompareObjectPage({group_->info.id});
                 DiscardOldRequests();
               });
  }

  void CompareObjectPage(ObjectId first) {
    CallSource(ListObjectsRequest{source_, group_->info.epoch, first},
               [this, self = shared_from_this(), first](Result<ListObjectsReply> reply) {
                 if (!reply) return done_(ForwardError(reply));
                 std::optional<ObjectId> next;
                 if (!reply->objects.empty()) next = GetSuccessor(reply->objects.back().object);
                 CopyObjects(FindDifferingObjects(reply->objects, first, next), next);
               });
  }

  // Compares the ids in [first, end).
  std::vector<ObjectId> FindDifferingObjects(const std::vector<ObjectSummary>& source_objects, ObjectId first,
                                             std::optional<ObjectId> end) const {
    std::set<ObjectId> differing;
    while (mode_ == CatchUpMode::kBackfill) {
      const std::vector<ObjectSummary> page = ListObjectPage(GetStore(), {.first = first}).objects;
      for (const ObjectSummary& local : page) {
        if (!end || local.object < *end) differing.insert(local.object);
      }
      if (page.empty() || (end && page.back().object >= *end)) break;
      first = GetSuccessor(page.back().object);
    }
    for (const ObjectSummary& source : source_objects) {
      const std::optional<ObjectSummary> local = GetStore().FindObject(source.object);
      const bool is_equal = local && local->digest == source.digest &&
                            local->generation == source.generation &&
                            !group_->disk.damaged_objects.contains(source.object);
      if (is_equal || GetStore().IsFileDeleted(source.object.file)) {
        differing.erase(source.object);
      } else {
        differing.insert(source.object);
      }
    }
    return {differing.begin(), differing.end()};
  }

  void CopyObjects(std::vector<ObjectId> objects, std::optional<ObjectId> next) {
    const size_t object_count = objects.size();
    RunConcurrentLoop(
        object_count, kObjectConcurrency,
        [this, objects = std::move(objects)](size_t index, Callback<void> done) {
          ListSourceExtents(objects[index], {}, std::move(done));
        },
        [this, self = shared_from_this(), next](Result<void> copied) {
          if (!copied) return done_(ForwardError(copied));
          if (next) return CompareObjectPage(*next);
          if (mode_ == CatchUpMode::kMerge) return ImportRequests();
          ListRequests({});
        });
  }

  void ListSourceExtents(ObjectId object, ListExtentsReply source, Callback<void> done) {
    const ListExtentsRequest request{group_->MakeTarget(source_), object, source.end};
    CallSource(request, [this, object, source = std::move(source),
                         done = std::move(done)](Result<ListExtentsReply> page) mutable {
      if (!page) return done(ForwardError(page));
      // The first page's generation is the oldest, so the extents include its truncation.
      if (source.end == 0) source.generation = page->generation;
      source.end = page->end;
      std::ranges::copy(page->extents, std::back_inserter(source.extents));
      if (source.end < kMaxFileSize) return ListSourceExtents(object, std::move(source), std::move(done));
      PlanRange(
          group_->disk, object, 0, kMaxFileSize,
          [this, object, source = std::move(source), done = std::move(done)](Result<ReadPlan> plan) mutable {
            if (plan) return ReconcileObject(object, source, GetExtents(*plan), std::move(done));
            if (mode_ == CatchUpMode::kMerge || plan.error().code != ErrorCode::kCorrupt) {
              return done(ForwardError(plan));
            }
            DropObject(object, std::move(done));
          });
    });
  }

  void DropObject(ObjectId object, Callback<void> done) {
    result_.needs_another_pass = true;
    group_->AppendRecord(GetJob(), DropObjectRecord{object}, Buffer(),
                         [this, object, done = std::move(done)](Result<void> dropped) mutable {
                           if (dropped) group_->disk.damaged_objects.erase(object);
                           done(std::move(dropped));
                         });
  }

  void ReconcileObject(ObjectId object, const ListExtentsReply& source, std::vector<Extent> local,
                       Callback<void> done) {
    const std::optional<ObjectSummary> summary = GetStore().FindObject(object);
    const uint64_t local_generation = summary ? summary->generation : 0;
    std::vector<Record> records;
    if (mode_ == CatchUpMode::kBackfill) {
      const auto is_live = [&](const Extent& extent) { return extent.version.epoch == group_->info.epoch; };
      const bool is_obsolete = summary && source.extents.empty() && std::ranges::none_of(local, is_live);
      // A generation cannot be lowered, so an uncommitted truncation takes the whole object with it.
      if (is_obsolete || local_generation > source.generation) return DropObject(object, std::move(done));
      std::vector<Extent> uncommitted = FindNewerExtents(local, source.extents);
      std::erase_if(uncommitted, is_live);
      if (!uncommitted.empty()) {
        uncommitted.resize(std::min(uncommitted.size(), kMaxExtentsPerRecord));
        return DiscardExtents(object, std::move(uncommitted), std::move(done));
      }
    }
    const std::vector<Extent> missing = FindNewerExtents(source.extents, local);
    std::vector<Piece> holes;
    for (const Extent& extent : missing) {
      if (extent.is_hole) holes.push_back({extent});
    }
    // The generation comes with the last holes, because it marks the truncation as done.
    for (size_t index = 0; index < holes.size(); index += kMaxExtentsPerRecord) {
      const size_t end = std::min(holes.size(), index + kMaxExtentsPerRecord);
      records.emplace_back(WriteRecord{
          object, end == holes.size() ? source.generation : 0, {holes.begin() + index, holes.begin() + end}});
    }
    if (holes.empty() && source.generation > local_generation)
      records.emplace_back(WriteRecord{object, source.generation});
    AppendRecords(std::move(records), [this, object, windows = SplitIntoWindows(missing),
                                       done = std::move(done)](Result<void> appended) mutable {
      if (!appended) return done(std::move(appended));
      CopyWindows(object, std::move(windows), std::move(done));
    });
  }

  // Discarding uncovers ranges that need the source's older data, so the object is compared again.
  void DiscardExtents(ObjectId object, std::vector<Extent> extents, Callback<void> done) {
    group_->AppendRecord(GetJob(), DiscardRecord{object, std::move(extents)}, Buffer(),
                         [this, object, done = std::move(done)](Result<void> discarded) mutable {
                           if (!discarded) return done(std::move(discarded));
                           ListSourceExtents(object, {}, std::move(done));
                         });
  }

  void CopyWindows(ObjectId object, std::vector<ByteRange> windows, Callback<void> done) {
    uint64_t longest = kMinStripeUnit;
    for (const ByteRange& window : windows) longest = std::max(longest, window.end - window.begin);
    const size_t window_count = windows.size();
    RunConcurrentLoop(
        window_count, kFetchBytesPerObject / longest,
        [this, object, windows = std::move(windows)](size_t index, Callback<void> copied) {
          FetchPieces(
              *group_, source_, GetJob(), object, windows[index],
              [this, object, copied = std::move(copied)](Result<WithPayload<FetchReply>> reply) mutable {
                if (!reply) return copied(ForwardError(reply));
                AppendWindow(object, std::move(*reply), std::move(copied));
              });
        },
        std::move(done));
  }

  // One record for the whole window keeps each stripe unit whole if the copy is interrupted.
  void AppendWindow(ObjectId object, WithPayload<FetchReply> fetched, Callback<void> done) {
    WriteRecord record{.object = object, .pieces = std::move(fetched.body.pieces)};
    for (const Piece& piece : record.pieces) {
      const auto request = requests_.find(piece.extent.version);
      if (request != requests_.end()) record.requests.push_back(request->second);
    }
    if (record.pieces.empty()) return done({});
    group_->AppendRecord(GetJob(), std::move(record), std::move(fetched.payload), std::move(done));
  }

  // An entry of an uncommitted write would make a retry of that write reuse its obsolete version.
  void DiscardOldRequests() {
    group_->AppendRecord(GetJob(), RequestsRecord{group_->info.id, group_->info.epoch}, Buffer(),
                         [this, self = shared_from_this()](Result<void> discarded) {
                           if (!discarded) return done_(ForwardError(discarded));
                           ImportRequests();
                         });
  }

  void ImportRequests() {
    std::vector<Record> records;
    size_t entry_count = 0;
    for (const auto& [version, entry] : requests_) {
      const RequestStatus status = GetStore().FindRequest(group_->info.id, entry.id);
      if (status.is_abandoned || status.version >= version) continue;
      if (entry_count++ % kMaxExtentsPerRecord == 0) records.emplace_back(RequestsRecord{group_->info.id});
      std::get<RequestsRecord>(records.back()).requests.push_back(entry);
    }
    AppendRecords(std::move(records), [this, self = shared_from_this()](Result<void> imported) {
      if (!imported) return done_(ForwardError(imported));
      done_(result_);
    });
  }

  // Appends one at a time, because the scheduler may reorder queued records.
  void AppendRecords(std::vector<Record> records, Callback<void> done) {
    const size_t record_count = records.size();
    RunConcurrentLoop(
        record_count, 1,
        [this, records = std::move(records)](size_t index, Callback<void> appended) mutable {
          group_->AppendRecord(GetJob(), std::move(records[index]), Buffer(), std::move(appended));
        },
        std::move(done));
  }

  const std::shared_ptr<GroupContext> group_;
  const DiskId source_;
  const CatchUpMode mode_;
  Callback<CatchUpResult> done_;
  std::map<Version, RequestEntry> requests_;
  CatchUpResult result_;
};

}  // namespace

void RunCatchUp(std::shared_ptr<GroupContext> group, DiskId source, CatchUpMode mode,
                Callback<CatchUpResult> done) {
  std::make_shared<CatchUp>(std::move(group), source, mode, std::move(done))->Start();
}

void FetchPieces(const GroupContext& group, DiskId source, JobId job, const ObjectId& object, ByteRange range,
                 ReplyCallback<FetchRequest> done) {
  if (group.is_retired) return done(group.MakeRetiredError());
  SendRequest(group.disk.transport, group.GetAddress(source), Lane::kData,
              FetchRequest{group.MakeTarget(source), job, object, range.begin, range.end - range.begin},
              Buffer(), kFetchTimeout,
              [done = std::move(done)](Result<WithPayload<FetchReply>> reply) mutable {
                if (!reply) return done(std::move(reply));
                const Result<void> verified = VerifyPayload(reply->body.pieces, reply->payload);
                if (!verified) return done(ForwardError(verified));
                done(std::move(reply));
              });
}

std::vector<ByteRange> SplitIntoWindows(const std::vector<Extent>& extents) {
  std::vector<ByteRange> windows;
  for (const Extent& extent : extents) {
    for (uint64_t offset = extent.offset; !extent.is_hole && offset < extent.end();
         offset = windows.back().end) {
      const uint64_t window_begin = AlignDown(offset, kMaxStripeUnit);
      if (windows.empty() || windows.back().begin < window_begin) windows.push_back({offset, offset});
      windows.back().end = std::min(extent.end(), window_begin + kMaxStripeUnit);
    }
  }
  return windows;
}

}  // namespace fairfs
