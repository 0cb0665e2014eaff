#include "metadata/base_rewriter.h"

#include "common/backoff.h"
#include "metadata/dead_bytes.h"
#include "protocol/pools.h"

namespace fairfs {
namespace {

constexpr Duration kStepInterval = 20ms;
constexpr size_t kFilesPerStep = 32;
constexpr size_t kMaxCommandCountPerJob = 64;
constexpr size_t kMaxCommandCount = 4096;
// A truncated file is often truncated again or deleted within this time.
constexpr Duration kTruncationDelay = 10s;
constexpr Duration kPollDelay = 100ms;
constexpr Duration kRequestTimeout = 4s;
constexpr Duration kFirstRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 10min;

}  // namespace

BaseRewriter::BaseRewriter(SpeculativeState& state, Transport& transport, const ClusterState& cluster,
                           std::function<JobId(const Inode&)> get_charged_job)
    : state_(state),
      executor_(state.executor()),
      transport_(transport),
      cluster_(cluster),
      get_charged_job_(std::move(get_charged_job)) {
  lifetime_.SchedulePeriodically(executor_, kStepInterval, [this] { RunStep(); });
}

void BaseRewriter::HandleCommit(const WriteSet& writes) {
  ForEachWrite<RewriteRecord>(writes, Table::kRewrite, [&](std::string_view key, const auto& record) {
    if (record) QueueFile(FileId{GetKeyInteger(key, 0)}, kTruncationDelay);
  });
}

void BaseRewriter::QueueFile(FileId file, Duration delay) {
  if (const auto entry = files_.find(file); entry != files_.end()) {
    const std::optional<TimePoint> due_time = entry->second.due_time;
    if (!due_time || *due_time <= executor_.GetTime() + delay) return;
    queue_.erase({*due_time, file});
  }
  ScheduleReview(file, delay);
}

void BaseRewriter::ScheduleReview(FileId file, Duration delay) {
  queue_.emplace(files_[file].due_time.emplace(executor_.GetTime() + delay), file);
}

void BaseRewriter::RunStep() {
  if (cluster_.is_awaiting_attachment()) return;
  ScanEarlierRecords();
  ResumeWaitingFiles();
  for (size_t count = 0; count < kFilesPerStep && !queue_.empty() &&
                         queue_.begin()->first <= executor_.GetTime() && command_count_ < kMaxCommandCount;
       ++count) {
    const FileId file = queue_.extract(queue_.begin()).value().second;
    files_.at(file).due_time.reset();
    ReviewFile(file);
  }
}

void BaseRewriter::ResumeWaitingFiles() {
  for (auto& [id, job] : jobs_) {
    for (size_t count = job.command_count; count < kMaxCommandCountPerJob && !job.waiting_files.empty();
         ++count) {
      ScheduleReview(job.waiting_files.front(), 0s);
      job.waiting_files.pop_front();
    }
  }
  std::erase_if(jobs_, [](const auto& entry) {
    return entry.second.command_count == 0 && entry.second.waiting_files.empty();
  });
}

void BaseRewriter::ScanEarlierRecords() {
  if (!unscanned_records_) return;
  const std::vector<KeyValue> page = Transaction(state_).ScanValues(*unscanned_records_, kFilesPerStep);
  for (const KeyValue& entry : page) QueueFile(FileId{GetKeyInteger(entry.key, 0)}, 0s);
  if (page.size() == kFilesPerStep) {
    unscanned_records_->begin = page.back().key + '\0';
  } else {
    unscanned_records_.reset();
  }
}

void BaseRewriter::ReviewFile(FileId file) {
  Transaction transaction(state_);
  std::string key = MakeKey(Table::kRewrite, file);
  std::optional<RewriteRecord> record = transaction.Get<RewriteRecord>(key);
  const Result<Inode> inode = LoadInode(transaction, file);
  if (record && inode) {
    if (inode->is_truncating || inode->NeedsAudit()) return ScheduleReview(file, kPollDelay);
    if (record->header_close_count > files_.at(file).handled_close_count && IsHeaderDue(transaction, *inode))
      return StartCommand(*inode, /*segment_index=*/0, record->header_close_count);
    const std::vector<SegmentLayout> segments =
        LoadSegments(transaction, *inode, record->first_index, uint64_t{1} << 32, kRewritePageSegmentCount,
                     ScanOrder::kAscending);
    FileState& state = files_.at(file);
    const bool is_logged_again = std::exchange(state.revision, record->revision) != record->revision;
    if (is_logged_again) state.checked_end_index = 0;
    for (const SegmentLayout& layout : segments) {
      if (HasHeavilyTruncatedBase(layout)) return StartCommand(*inode, layout.index);
      if (layout.index < state.checked_end_index || !HasReopenedBase(layout)) continue;
      // The write of a recent reopening may yet arrive, and make the new base unnecessary.
      return is_logged_again ? ScheduleReview(file, kTruncationDelay) : StartCommand(*inode, layout.index);
    }
    if (segments.size() == kRewritePageSegmentCount && segments.back().index != UINT32_MAX) {
      record->first_index = segments.back().index + 1;
      transaction.Put(std::move(key), *record);
      transaction.Submit();
      return ScheduleReview(file, 0s);
    }
  }
  files_.erase(file);
  if (!record) return;
  transaction.Erase(std::move(key));
  transaction.Submit();
}

// The next close logs the header again, and the scan of a hard disk omits nothing.
bool BaseRewriter::IsHeaderDue(Transaction& transaction, const Inode& inode) const {
  const std::optional<SegmentLayout> layout = LoadSegment(transaction, inode, 0);
  if (inode.writer_count != 0 || !layout || !layout->bases.bases.empty()) return false;
  return std::ranges::any_of(ListLayoutGroups(*layout), [&](GroupId id) {
    const GroupInfo* group = cluster_.map().FindGroup(id);
    return group != nullptr && IsFlashPool(cluster_.map(), group->pool);
  });
}

void BaseRewriter::StartCommand(const Inode& inode, uint32_t segment_index, uint64_t close_count) {
  const SegmentId segment{inode.GetId(), segment_index};
  const JobId job_id = get_charged_job_(inode);
  JobState& job = jobs_[job_id];
  if (job.command_count >= kMaxCommandCountPerJob) return job.waiting_files.push_back(segment.file);
  FileState& file = files_.at(segment.file);
  if (std::exchange(file.segment_index, segment.index) != segment.index) file.command_count = 0;
  std::vector<const DiskInfo*> disks;
  for (const DiskInfo& disk : cluster_.committed_map().disks) {
    if (disk.is_up) disks.push_back(&disk);
  }
  if (disks.empty()) return ScheduleReview(segment.file, kRequestTimeout);
  const Address& address = disks[executor_.GenerateRandom() % disks.size()]->address;
  ++job.command_count;
  ++command_count_;
  SendCommand(address,
              {.segment = segment,
               .command_id = executor_.GenerateRandom(),
               .capability = {.job = job_id},
               .is_for_truncation = true,
               .includes_new_data = close_count != 0},
              close_count);
}

void BaseRewriter::SendCommand(const Address& address, const MigrateSegmentRequest& request,
                               uint64_t close_count) {
  SendRequest(
      transport_, address, request, kRequestTimeout,
      lifetime_.Guard([this, address, request, close_count](const Result<MigrateSegmentReply>& reply) {
        if (reply && !reply->is_complete) return SendCommand(address, request, close_count);
        --jobs_.at(request.capability.job).command_count;
        --command_count_;
        const FileId file = request.segment.file;
        if (reply || reply.error().code == ErrorCode::kUnsupported) {
          if (close_count != 0) {
            files_.at(file).handled_close_count = close_count;
          } else {
            files_.at(file).checked_end_index = uint64_t{request.segment.index} + 1;
          }
        }
        // Also after a success, which need not have replaced the base.
        ScheduleReview(file, ComputeBackoff(executor_, files_.at(file).command_count++, kFirstRetryDelay,
                                            kMaxRetryDelay));
      }));
}

}  // namespace fairfs
