#include "metadata/file_truncator.h"

#include <algorithm>

#include "metadata/bases.h"
#include "metadata/truncation_history.h"

namespace fairfs {
namespace {

constexpr size_t kSegmentsPerStep = 32;
// No step starts while this many objects are in progress. It keeps every disk of a large cluster busy.
constexpr size_t kMaxBacklog = 16384;
// The same for a job without a step in progress, which thus never waits for another job's slow group.
constexpr size_t kMaxBacklogForFirstStep = 4 * kMaxBacklog;
// The event loop serves heartbeats and requests between slices.
constexpr size_t kStepsPerSlice = 16;

// Returns the groups whose objects of the segment must be trimmed and fenced.
std::vector<GroupId> ListAffectedGroups(const SegmentLayout& layout, SegmentSize segment_size,
                                        const TruncationRecord& record) {
  if (!record.old_size || layout.generation != 0) return ListLayoutGroups(layout);
  // No unit past `old_size` has data or a write in flight, and a client that reads a hole there asks the
  // leader for the size. One unit is always included, whose generation shows the truncation to an audit.
  const ByteRange segment = GetSegmentRange(layout.index, segment_size);
  const uint64_t begin = AlignDown(std::max(segment.begin, record.size), layout.stripe_unit);
  return ListRangeGroups(layout, {begin, std::clamp(*record.old_size, begin + 1, segment.end)});
}

}  // namespace

FileTruncator::FileTruncator(SpeculativeState& state, Transport& transport, const ClusterMap& map,
                             std::vector<Address> follower_addresses, TruncationObserver on_truncated)
    : state_(state),
      executor_(state.executor()),
      map_(map),
      on_truncated_(std::move(on_truncated)),
      sender_(executor_, transport, map, std::move(follower_addresses), [this] { ScheduleSteps(); }) {
  for (const auto& [key, record] :
       Transaction(state_).Scan<TruncationRecord>(MakePrefixRange(MakeKey(Table::kTruncation)))) {
    StartTruncation(FileId{GetKeyInteger(key, 0)}, record.job);
  }
}

void FileTruncator::HandleCommit(const WriteSet& writes) {
  ForEachWrite<TruncationRecord>(writes, Table::kTruncation, [&](std::string_view key, const auto& record) {
    if (record) StartTruncation(FileId{GetKeyInteger(key, 0)}, record->job);
  });
}

void FileTruncator::StartTruncation(FileId file, JobId job) {
  if (truncating_files_.insert(file).second) QueueStep(file, job);
}

void FileTruncator::QueueStep(FileId file, JobId job) {
  std::deque<FileId>& files = jobs_[job].waiting_files;
  if (files.empty()) waiting_jobs_.push_back(job);
  files.push_back(file);
  ScheduleSteps();
}

void FileTruncator::ScheduleSteps() {
  if (waiting_jobs_.empty() || std::exchange(is_start_scheduled_, true)) return;
  executor_.ScheduleAfter(0s, lifetime_.Guard([this] { StartSteps(); }));
}

void FileTruncator::StartSteps() {
  is_start_scheduled_ = false;
  for (size_t count = 0; count < kStepsPerSlice; ++count) {
    const size_t backlog = sender_.GetBacklog() + unconfirmed_object_count_;
    const auto next = std::ranges::find_if(waiting_jobs_, [&](JobId job) {
      return backlog < (jobs_.at(job).step_count == 0 ? kMaxBacklogForFirstStep : kMaxBacklog);
    });
    if (next == waiting_jobs_.end()) return;
    const JobId job = *next;
    waiting_jobs_.erase(next);
    JobQueue& queue = jobs_.at(job);
    const FileId file = queue.waiting_files.front();
    queue.waiting_files.pop_front();
    if (!queue.waiting_files.empty()) waiting_jobs_.push_back(job);
    ++queue.step_count;
    StartStep(file, job);
  }
  ScheduleSteps();
}

// Each step fences and trims the objects of the last few remaining segments.
void FileTruncator::StartStep(FileId file, JobId job) {
  Transaction transaction(state_);
  const std::optional<TruncationRecord> record =
      transaction.Get<TruncationRecord>(MakeKey(Table::kTruncation, file));
  if (!record) {
    truncating_files_.erase(file);
    return EndStep(job);
  }
  const uint64_t record_batch = transaction.required_batch();
  std::vector<ObjectId> objects;
  std::vector<uint32_t> indexes;
  const Result<Inode> inode = LoadInode(transaction, file);
  if (inode) {
    for (const SegmentLayout& layout :
         LoadSegments(transaction, *inode, GetSegmentIndex(record->size, inode->segment_size),
                      record->end_index, kSegmentsPerStep, ScanOrder::kDescending)) {
      indexes.push_back(layout.index);
      for (const GroupId group : ListAffectedGroups(layout, inode->segment_size, *record))
        objects.push_back({group, file, layout.index});
    }
  }
  auto finish = [this, file, job, indexes = std::move(indexes)](const GroupVersions& versions) {
    if (RecordTruncatedSegments(file, indexes, versions)) {
      truncating_files_.erase(file);
      on_truncated_(file);
    } else {
      QueueStep(file, job);
    }
    EndStep(job);
  };
  unconfirmed_object_count_ += objects.size();
  // Data must not be destroyed for a truncation that a change of leader could still undo, or that a later
  // leader has completed.
  state_.WaitUntilConfirmed(
      record_batch, lifetime_.Guard([this, objects = std::move(objects), record = *record,
                                     finish = std::move(finish)](const Result<void>& confirmed) mutable {
        unconfirmed_object_count_ -= objects.size();
        if (confirmed)
          sender_.TruncateObjects(record.job, objects, record.generation, record.size, std::move(finish));
      }));
}

void FileTruncator::EndStep(JobId job) {
  JobQueue& queue = jobs_.at(job);
  if (--queue.step_count == 0 && queue.waiting_files.empty()) jobs_.erase(job);
  ScheduleSteps();
}

bool FileTruncator::RecordTruncatedSegments(FileId file, const std::vector<uint32_t>& indexes,
                                            const GroupVersions& versions) {
  Transaction transaction(state_);
  std::string key = MakeKey(Table::kTruncation, file);
  TruncationRecord record = transaction.Get<TruncationRecord>(key).value_or(TruncationRecord());
  Result<Inode> inode = LoadInode(transaction, file);
  for (const uint32_t index : indexes) {
    if (!inode) break;
    TruncateSegmentBases(transaction, *inode, index, record.size);
    if (index != 0 && GetSegmentRange(index, inode->segment_size).begin >= record.size)
      transaction.Erase(MakeKey(Table::kSegment, file, index));
  }
  const bool is_complete = indexes.size() < kSegmentsPerStep;
  if (is_complete) {
    transaction.Erase(std::move(key));
  } else {
    record.end_index = indexes.back();
    transaction.Put(std::move(key), record);
  }
  if (inode) {
    // A restored truncation keeps the data that was written after the backup.
    if (!inode->NeedsAudit()) RecordPastTruncations(transaction, *inode, record.size, versions);
    inode->is_truncating = !is_complete;
    StoreInode(transaction, *inode);
  }
  transaction.Submit();
  return is_complete;
}

void FileTruncator::TruncateIfUnused(const ObjectId& object) {
  const GroupInfo* group = map_.FindGroup(object.group);
  if (group == nullptr || !group->is_sealed) return;  // No layout gains a sealed group.
  Transaction transaction(state_);
  const Result<Inode> inode = LoadInode(transaction, object.file);
  if (!inode || !inode->segment_size.IsValid()) return;
  for (const SegmentLayout& layout : LoadSegments(transaction, *inode, object.segment,
                                                  uint64_t{object.segment} + 1, 1, ScanOrder::kAscending)) {
    // Its data tells the audit that a base of the segment may be out of date.
    if (inode->NeedsAudit() || std::ranges::count(ListLayoutGroups(layout), object.group) != 0) return;
  }
  if (transaction.IsAborted()) return;
  // The restore of a later backup, which has the segment, takes this generation for a lost one.
  state_.WaitUntilConfirmed(
      transaction.required_batch(),
      lifetime_.Guard([this, object, generation = inode->generation](const Result<void>& confirmed) {
        if (confirmed && !sender_.IsFailing(object.group))
          sender_.TruncateObjects(JobId{}, {object}, generation, /*size=*/0, [](const GroupVersions&) {});
      }));
}

}  // namespace fairfs
