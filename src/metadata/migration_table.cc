#include "metadata/migration_table.h"

#include "erasure/base_planner.h"
#include "metadata/operations.h"

namespace fairfs {
namespace {

constexpr Duration kBacklogReportLifetime = 5 * kBacklogReportInterval;
constexpr Duration kWorkerLifetime = 2 * kLimitRefreshInterval;
constexpr size_t kMaxFailureLength = 512;

bool IsEvicting(Transaction& transaction, SegmentId segment) {
  return std::ranges::count(LoadAttempts(transaction, segment), AttemptState::kEvicting,
                            &AttemptRecord::state) != 0;
}

// Spares the workers the attempts that BeginAttemptRequest would refuse. It takes the segment for dense.
bool WouldCrowdPool(const ClusterState& cluster, const ObjectId& object, const CodeSetTable& table,
                    const Inode& inode) {
  const GroupInfo* group = cluster.map().FindGroup(object.group);
  if (group == nullptr) return false;
  const DiskInfo& disk = cluster.map().disks[group->members.front().disk.value];
  const ByteRange range = GetSegmentRange(object.segment, inode.segment_size);
  const uint64_t data_bytes =
      (inode.IsSizeExact() ? std::clamp(inode.attributes.size, range.begin + 1, range.end) : range.end) -
      range.begin;
  return disk.pool == table.pool && IsDiskCrowded(cluster, disk.id) &&
         EstimateChunkBytes(data_bytes, table.code) > 2 * data_bytes;
}

}  // namespace

MigrationTable::MigrationTable(SpeculativeState& state, Transport& transport, const ClusterState& cluster,
                               const JobRegistry& jobs)
    : state_(state),
      executor_(state.executor()),
      cluster_(cluster),
      jobs_(jobs),
      attempts_(state, transport, cluster),
      rewriter_(state, transport, cluster, [this](const Inode& inode) { return GetChargedJob(inode); }) {
  lifetime_.SchedulePeriodically(executor_, kClaimTimeout, [this] {
    std::erase_if(claims_,
                  [&](const auto& entry) { return entry.second.expiry_time <= executor_.GetTime(); });
    std::erase_if(worker_times_, [&](const auto& entry) {
      return std::ranges::all_of(entry.second, [&](const auto& worker) {
        return executor_.GetTime() - worker.second > kWorkerLifetime;
      });
    });
  });
}

void MigrationTable::HandleCommit(const WriteSet& writes) {
  attempts_.HandleCommit(writes);
  rewriter_.HandleCommit(writes);
}

JobId MigrationTable::GetChargedJob(const Inode& inode) const {
  if (inode.writer_job == JobId{}) return MakeJobId(fmt::format("user.{}", inode.attributes.uid));
  // The disks would give a removed job the weight 1, outside its account.
  const bool is_removed = inode.successor_job != JobId{} && jobs_.FindSettings(inode.writer_job) == nullptr;
  return is_removed ? inode.successor_job : inode.writer_job;
}

bool MigrationTable::IsClaimed(SegmentId segment) const {
  const auto claim = claims_.find(segment);
  return claim != claims_.end() && executor_.GetTime() < claim->second.expiry_time;
}

bool MigrationTable::TakeClaim(const SegmentClaim& claim) {
  Claim& current = claims_[claim.segment];
  if (current.id != claim.id && executor_.GetTime() < current.expiry_time) return false;
  current = {claim.id, executor_.GetTime() + kClaimTimeout};
  return true;
}

Result<ClaimedSegment> MigrationTable::Execute(Operation& operation, const ClaimSegmentRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  Transaction& transaction = operation.transaction;
  const auto [file, index] = request.claim.segment;
  const Result<Inode> inode = LoadInode(transaction, file);
  if (!inode) return MakeError(ErrorCode::kNotFound, "file {} does not exist", file);
  const Result<CodeTableId> code_table = ChooseCodeTable(operation.cluster.map(), *inode);
  FAIRFS_RETURN_IF_ERROR(code_table);
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  FAIRFS_RETURN_IF_ERROR(WaitForAudit(operation, *inode));
  std::optional<SegmentLayout> layout = LoadSegment(transaction, *inode, index);
  if (!layout) return MakeError(ErrorCode::kNotFound, "file {} has no segment {}", file, index);
  // Its objects still list data that a base has.
  if (transaction.IsAborted() || (!IsClaimed(request.claim.segment) && inode->has_bases &&
                                  IsEvicting(transaction, request.claim.segment))) {
    return MakeError(ErrorCode::kUnavailable, "a group of segment {} of file {} has not dropped its data yet",
                     index, file);
  }
  if (!TakeClaim(request.claim))
    return MakeError(ErrorCode::kWouldBlock, "segment {} of file {} is being migrated", index, file);
  PrepareLayout(operation, *inode, *layout);
  return ClaimedSegment{
      .layout = std::move(*layout),
      .generation = inode->generation,
      .segment_size = inode->segment_size,
      .job = GetChargedJob(*inode),
      .code_table = *code_table,
      .exact_size = inode->IsSizeExact() ? std::optional(inode->attributes.size) : std::nullopt};
}

Result<ClaimedSegment> MigrationTable::Execute(Operation& operation, const DescribeSegmentRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  const auto [file, index] = request.segment;
  const Result<Inode> inode = LoadInode(operation.transaction, file);
  if (!inode) return MakeError(ErrorCode::kNotFound, "file {} does not exist", file);
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  FAIRFS_RETURN_IF_ERROR(WaitForAudit(operation, *inode));
  std::optional<SegmentLayout> layout = LoadSegment(operation.transaction, *inode, index);
  if (!layout) return MakeError(ErrorCode::kNotFound, "file {} has no segment {}", file, index);
  PrepareLayout(operation, *inode, *layout);
  return ClaimedSegment{
      .layout = std::move(*layout), .generation = inode->generation, .segment_size = inode->segment_size};
}

Result<RenewClaimReply> MigrationTable::Execute(Operation& operation, const RenewClaimRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  std::ignore = TakeClaim(request.claim);
  attempts_.RenewAttempt({request.claim.segment, request.attempt});
  return RenewClaimReply{IsEvicting(operation.transaction, request.claim.segment)};
}

Result<EmptyReply> MigrationTable::Execute(Operation& operation, const ReleaseClaimRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  Transaction& transaction = operation.transaction;
  const SegmentId segment = request.claim.segment;
  if (const auto claim = claims_.find(segment);
      claim != claims_.end() && claim->second.id == request.claim.id)
    claims_.erase(claim);
  if (MayEndAttempts(transaction, segment.file)) AbortAttempt(transaction, {segment, request.attempt});
  return EmptyReply();
}

ObjectState MigrationTable::DescribeObject(Transaction& transaction, const ObjectId& object) {
  const Result<Inode> inode = LoadInode(transaction, object.file);
  const Result<CodeTableId> table = inode ? ChooseCodeTable(cluster_.map(), *inode) : ForwardError(inode);
  if (!table || WouldCrowdPool(cluster_, object, *cluster_.map().FindCodeTable(*table), *inode)) return {};
  const ByteRange range = GetSegmentRange(object.segment, inode->segment_size);
  ObjectState state{.may_migrate = true,
                    .is_claimed = IsClaimed({object.file, object.segment}),
                    .has_writer = inode->writer_count != 0,
                    .file_size = std::max({inode->attributes.size, inode->charged_bytes, range.begin + 1}),
                    .change_age = std::max<Duration>(transaction.time() - inode->attributes.change_time, 0s),
                    .job = GetChargedJob(*inode),
                    .segment_length = range.end - range.begin};
  if (!state.has_writer) return state;
  state.share_bytes = segment_shares_.GetShareBytes(transaction, *inode, object, executor_.GetTime());
  return state;
}

Result<DescribeObjectsReply> MigrationTable::DescribeObjects(const DescribeObjectsRequest& request) {
  if (request.objects.size() > kMaxInspectedObjectCount) {
    return MakeError(ErrorCode::kLimitExceeded, "object count {} exceeds {}", request.objects.size(),
                     kMaxInspectedObjectCount);
  }
  if (cluster_.is_awaiting_attachment())
    return MakeError(ErrorCode::kUnavailable, "the restored cluster awaits `fairfs metadata attach`");
  backlog_reports_.erase(request.server);
  if (request.backlog_age)
    backlog_reports_[request.server] = {executor_.GetTime(), *request.backlog_age,
                                        request.failure.substr(0, kMaxFailureLength)};
  Transaction transaction(state_);
  DescribeObjectsReply reply;
  for (const ObjectId& object : request.objects) reply.objects.push_back(DescribeObject(transaction, object));
  return reply;
}

Result<MigrationLimits> MigrationTable::DivideLimits(const GetMigrationLimitsRequest& request) {
  if (request.jobs.size() > kMaxMigratingJobCount) {
    return MakeError(ErrorCode::kLimitExceeded, "job count {} exceeds {}", request.jobs.size(),
                     kMaxMigratingJobCount);
  }
  const TimePoint now = executor_.GetTime();
  MigrationLimits limits;
  for (const JobId job : request.jobs) {
    uint64_t& bytes_per_s = limits.bytes_per_s.emplace_back();
    const JobSettings* settings = jobs_.FindSettings(job);
    if (settings == nullptr || settings->limit_bytes_per_s == 0) continue;
    std::map<ServerId, TimePoint>& workers = worker_times_[job];
    workers[request.server] = now;
    std::erase_if(workers, [&](const auto& worker) { return now - worker.second > kWorkerLifetime; });
    bytes_per_s = DivideRoundingUp(settings->limit_bytes_per_s, workers.size());
  }
  return limits;
}

MigrationStatus MigrationTable::GetStatus() const {
  MigrationStatus status{.unencoded_bytes = cluster_.CountReplicatedBytes(),
                         .attempt_count = attempts_.CountAttempts()};
  for (const auto& [server, report] : backlog_reports_) {
    const Duration silence = executor_.GetTime() - report.time;
    if (silence < kBacklogReportLifetime)
      status.backlog_age = std::max(status.backlog_age, {report.age + silence});
  }
  return status;
}

std::vector<MigrationFailure> MigrationTable::ListFailures() const {
  std::vector<MigrationFailure> failures;
  for (const auto& [server, report] : backlog_reports_) {
    if (!report.failure.empty() && executor_.GetTime() - report.time < kBacklogReportLifetime)
      failures.push_back({server, report.failure});
  }
  return failures;
}

}  // namespace fairfs
