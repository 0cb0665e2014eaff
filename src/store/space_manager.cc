#include "store/space_manager.h"

#include <algorithm>

namespace fairfs::store {
namespace {

constexpr uint64_t kFrameAllowance = 16 * kKiB;  // For a frame's header, entry and padding.
constexpr uint64_t kMaxFrameSize = kMaxStripeUnit + 64 * kKiB;
constexpr uint64_t kCheckpointOverhead = 32 * kKiB;
constexpr uint64_t kMetadataReserve = 256 * kKiB;
constexpr uint32_t kMaxUnproductiveCheckpointCount = 8;
constexpr Duration kStallRetryInterval = 10s;
constexpr Duration kPinPollInterval = 10ms;
constexpr Duration kIdleTimeout = 500ms;
constexpr uint64_t kMaxOverwriteReserve = kGiB;

uint64_t ComputeBatchBytes(const Geometry& geometry) {
  return std::max(std::min(geometry.GetTotalBytes() / 24, 2 * kGiB), 2 * geometry.zone_size);
}

// The cleaner needs garbage to make progress, so 1/32 of the disk is never live.
uint64_t ComputeCapacity(const Geometry& geometry, uint64_t reserved_bytes) {
  const uint64_t total_bytes = geometry.GetTotalBytes();
  reserved_bytes += 3 * geometry.zone_size + kMetadataReserve + kMaxFrameSize + total_bytes / 32;
  return total_bytes - std::min(total_bytes, reserved_bytes);
}

}  // namespace

uint64_t ComputeCheckpointInterval(const Geometry& geometry, const StoreOptions& options) {
  // A superblock update takes about 11 ms, and replaying 256 MiB takes 2 s.
  const uint64_t total_bytes = geometry.GetTotalBytes();
  const uint64_t derived_bytes = std::clamp(total_bytes / 16, std::min(total_bytes / 2, 256 * kMiB), kGiB);
  return std::clamp(
      options.checkpoint_interval_bytes == 0 ? derived_bytes : options.checkpoint_interval_bytes, kBlockSize,
      geometry.zone_size * (kMaxLogZoneCount / 8));
}

SpaceManager::SpaceManager(Context& context, ZoneTable& zones, LogWriter& log, Index& index,
                           Checkpointer& checkpointer, ChunkZones& chunk_zones, uint64_t interval_bytes)
    : context_(context),
      zones_(zones),
      log_(log),
      index_(index),
      checkpointer_(checkpointer),
      chunk_zones_(chunk_zones),
      cleaner_(context, zones, log, index, *this),
      separator_(context, zones, log, index, *this),
      interval_bytes_(interval_bytes),
      batch_bytes_(ComputeBatchBytes(context.geometry)),
      index_allowance_bytes_(context.geometry.GetTotalBytes() / 100 + 3 * kCheckpointOverhead),
      repair_reserve_bytes_(context.geometry.GetTotalBytes() / 64),
      capacity_bytes_(
          ComputeCapacity(context.geometry, batch_bytes_ + index_allowance_bytes_ + repair_reserve_bytes_)),
      max_allocation_bytes_(kMaxFrameSize) {}

void SpaceManager::Start() {
  is_started_ = true;
  ScheduleUpdate();
}

void SpaceManager::SetSpareTime(bool has_spare_time) {
  if (std::exchange(has_spare_time_, has_spare_time) != has_spare_time) ScheduleUpdate();
}

uint64_t SpaceManager::GetCheckpointBound() const {
  const ObjectIndex& objects = index_.objects();
  return objects.GetPageBytes() + objects.directory().rows().size() * kPageFrameBytes +
         2 * index_.GetTableBytes() + kCheckpointOverhead;
}

// A crash can waste one checkpoint, after which Open writes another.
uint64_t SpaceManager::GetCleanerReserve() const {
  return 2 * GetCheckpointBound() + pending_index_growth_ + context_.geometry.zone_size;
}

uint64_t SpaceManager::GetReserve(bool has_payload) const {
  return GetCleanerReserve() + GetCheckpointBound() + context_.geometry.zone_size +
         (has_payload ? kMetadataReserve : 0);
}

// Until a pass ends, the tables of the one before it stay too.
uint64_t SpaceManager::GetCleaningSlack() const {
  return 2 * index_.GetTableBytes() + index_.objects().GetUnreclaimableBytes();
}

uint64_t SpaceManager::GetUsedBytes(uint64_t slack_bytes) const {
  // The stored index and the reserve for it.
  const uint64_t index_bytes = 4 * GetCheckpointBound() + slack_bytes;
  return index_.objects().GetDataBytes() + chunk_zones_.reserved_bytes() + index_bytes -
         std::min(index_bytes, index_allowance_bytes_);
}

StoreUsage SpaceManager::GetUsage() const {
  const uint64_t reserve_bytes = std::min(capacity_bytes_ / 64, kMaxOverwriteReserve);
  const uint64_t unused_bytes = capacity_bytes_ - std::min(capacity_bytes_, GetUsedBytes(GetCleaningSlack()));
  const uint64_t overwrite_bytes = std::min(unused_bytes, reserve_bytes);
  return {capacity_bytes_ - reserve_bytes, unused_bytes - overwrite_bytes, overwrite_bytes};
}

uint64_t SpaceManager::GetProspectiveBytes() const {
  return log_.GetAvailableBytes() + zones_.GetReleasableBytes() + zones_.GetPinnedBytes() +
         cleaner_.GetCleanedBytes() + cleaner_.GetDestinationBytes();
}

bool SpaceManager::HasSpace(uint64_t payload_size) const {
  const uint64_t required_bytes = GetReserve(payload_size != 0) + payload_size + kFrameAllowance;
  // The second condition paces writers by the cleaner's progress, so that they wait often but briefly.
  return log_.GetAvailableBytes() >= required_bytes &&
         (payload_size == 0 || GetProspectiveBytes() >= required_bytes + batch_bytes_);
}

uint64_t SpaceManager::AddZoneClaim(uint64_t payload_size) const {
  return payload_size == 0 ? 0 : payload_size + zone_claim_bytes_.value_or(0);
}

bool SpaceManager::IsBlocked() const {
  return blocked_payload_size_ ||
         (zone_claim_bytes_ && !HasSpace(context_.geometry.zone_size) && !IsStalled());
}

bool SpaceManager::IsCheckpointOverdue() const {
  const uint64_t replay_bytes = log_.head_position() - checkpointer_.superblock().replay_start.position;
  return checkpointer_.is_running() &&
         (replay_bytes > 2 * interval_bytes_ + kMaxFrameSize || index_.objects().GetDirtyFraction() >= 1);
}

bool SpaceManager::IsStalled() const {
  return unproductive_checkpoint_count_ >= kMaxUnproductiveCheckpointCount;
}

void SpaceManager::ResetStallDetection() {
  unproductive_checkpoint_count_ = 0;
  max_prospective_bytes_ = 0;
}

Result<bool> SpaceManager::CanAppend(uint64_t payload_size) {
  if (payload_size > kMaxStripeUnit) {
    return MakeError(ErrorCode::kInvalidArgument, "payload_size {} exceeds the maximum {}", payload_size,
                     kMaxStripeUnit);
  }
  if (payload_size != 0) FAIRFS_RETURN_IF_ERROR(CheckCapacity(payload_size));
  return CanAppendReserved(payload_size);
}

Result<void> SpaceManager::CheckCapacity(uint64_t byte_count) const {
  if (const auto& failure = log_.failure()) return tl::unexpected(*failure);
  // A merge may use the slack, because its group serves nothing until it ends. Earlier releases left none.
  const uint64_t used_bytes = GetUsedBytes(/*slack_bytes=*/0);
  if (used_bytes + byte_count <= capacity_bytes_ + repair_reserve_bytes_) return {};
  return MakeError(ErrorCode::kNoSpace, "the disk is full: {} bytes are in use of a capacity of {}",
                   used_bytes, capacity_bytes_);
}

Result<bool> SpaceManager::OpenChunkZone(uint64_t stream) {
  const uint64_t zone_size = context_.geometry.zone_size;
  max_allocation_bytes_ = std::max(zone_size, kMaxFrameSize);
  ScheduleUpdate();
  const Result<bool> has_space = CheckSpace(zone_size, zone_size);
  if (!has_space) {
    zone_claim_bytes_.reset();
    return ForwardError(has_space);
  }
  if (!zone_claim_bytes_) zone_claim_bytes_ = 0;
  if (!*has_space || AreAppendsPaused()) return false;
  if (zones_.GetFreeBytes() == 0) {
    checkpointer_.ShortenLog();
    return false;
  }
  chunk_zones_.OpenZoneAfterLog(stream);
  zone_claim_bytes_.reset();
  ResetStallDetection();
  return true;
}

Result<bool> SpaceManager::CheckSpace(uint64_t payload_size, uint64_t required_bytes) {
  if (const auto& failure = log_.failure()) return tl::unexpected(*failure);
  if (HasSpace(required_bytes)) return true;
  if (IsStalled() && context_.executor.GetTime() - checkpoint_end_time_ > kStallRetryInterval)
    unproductive_checkpoint_count_ = 0;
  if (!IsStalled()) return false;
  const uint64_t reserve_bytes = payload_size == 0 ? GetCleanerReserve() : GetReserve(true);
  if (log_.GetAvailableBytes() >= reserve_bytes + payload_size + kFrameAllowance) return true;
  if (record_count_at_stall_ == record_count_)
    return MakeError(ErrorCode::kNoSpace, "the disk is full: cleaning cannot free {} bytes", payload_size);
  ResetStallDetection();  // The records since the stall may have left garbage.
  return false;
}

Result<bool> SpaceManager::CanAppendReserved(uint64_t payload_size) {
  const Result<bool> has_space = CheckSpace(payload_size, AddZoneClaim(payload_size));
  FAIRFS_RETURN_IF_ERROR(has_space);
  if (!*has_space && blocked_payload_size_ < payload_size) {
    blocked_payload_size_ = payload_size;
    ScheduleUpdate();
  }
  if (*has_space && !AreAppendsPaused()) return true;
  has_deferred_append_ = true;
  return false;
}

void SpaceManager::NotifyRecordAppended(uint64_t payload_size, uint64_t frame_size) {
  ++record_count_;
  if (zone_claim_bytes_)
    zone_claim_bytes_ = std::min(*zone_claim_bytes_ + payload_size, context_.geometry.zone_size);
  // To detect a stall takes several checkpoints, which must not be repeated for each record.
  if (!IsStalled() || log_.head_position() > stall_position_ + batch_bytes_ / 4) ResetStallDetection();
  const uint64_t growth = 4 * (frame_size - payload_size);
  pending_index_growth_ += growth;
  pending_growths_.emplace_back(log_.head_position(), growth);
  checkpointer_.ExtendLogIfNeeded();
  if (!is_idle_check_scheduled_) ScheduleIdleCheck();
}

void SpaceManager::ScheduleUpdate() {
  if (!is_started_ || is_update_scheduled_) return;
  is_update_scheduled_ = true;
  context_.executor.Post(context_.lifetime.Guard([this] {
    is_update_scheduled_ = false;
    Update();
  }));
}

void SpaceManager::Update() {
  if (log_.failure()) return;
  while (!pending_growths_.empty() && pending_growths_.front().first <= index_.applied_cursor().position) {
    pending_index_growth_ -= pending_growths_.front().second;
    pending_growths_.pop_front();
  }
  zones_.FreeUnpinnedZones();
  if (zones_.GetPinnedBytes() != 0 && !std::exchange(is_pin_poll_scheduled_, true)) {
    context_.executor.ScheduleAfter(kPinPollInterval, context_.lifetime.Guard([this] {
      is_pin_poll_scheduled_ = false;
      Update();
    }));
  }

  if (blocked_payload_size_ && (HasSpace(AddZoneClaim(*blocked_payload_size_)) || IsStalled()))
    blocked_payload_size_.reset();
  if (!IsStalled()) {
    separator_.Update(GetUsage().free_bytes);
    StartCleanerIfNeeded();
  }
  checkpointer_.SetLogShare(cleaner_.is_running()       ? LogShare::kQuarter
                            : separator_.IsSeparating() ? LogShare::kThreeQuarters
                                                        : LogShare::kAll);
  if (!checkpointer_.is_running()) StartCheckpointIfNeeded();
  checkpointer_.ExtendLogIfNeeded();
  if (has_deferred_append_ && !blocked_payload_size_ && !AreAppendsPaused()) {
    has_deferred_append_ = false;
    context_.scheduler->NotifyLogChanged();
  }
}

void SpaceManager::StartCleanerIfNeeded() {
  const uint64_t zone_size = context_.geometry.zone_size;
  const uint64_t target_bytes = GetReserve(true) + batch_bytes_ + max_allocation_bytes_ + batch_bytes_ / 4;
  const bool is_needed = GetProspectiveBytes() < target_bytes;
  // What evictions leave of a zone belongs to other jobs. Cleaning it only when needed would block their
  // writes.
  if (!cleaner_.is_running() && !is_needed &&
      GetProspectiveBytes() < target_bytes + GetUsage().free_bytes / 4 * 3 && HasSpace(zone_size)) {
    const std::optional<uint32_t> zone = zones_.TakeEvictedZone();
    if (zone && !separator_.VacateZone(*zone)) return cleaner_.CleanZone(*zone);
  }
  // A burst of writes runs at full speed only as long as there are free zones.
  const bool is_useful =
      has_spare_time_ && GetProspectiveBytes() < target_bytes + GetUsage().free_bytes / 4 * 3;
  if (cleaner_.is_running() || !(is_needed || is_useful)) return;
  // Nearly full zones are worth copying only if writers wait.
  const uint64_t max_live_bytes = zone_size - zone_size / (IsBlocked() ? 64 : is_needed ? 10 : 6);
  // Frames that fail this reserve end the run, so a run that starts must be able to copy something.
  const uint64_t reserve_bytes = GetCleanerReserve() + kFrameAllowance;
  const uint64_t spare_bytes = log_.GetAvailableBytes() - std::min(log_.GetAvailableBytes(), reserve_bytes);
  const std::optional<uint32_t> victim = zones_.SelectVictim(
      std::min(max_live_bytes, spare_bytes / 9 * 8), index_.objects().GetPageMoveOverhead() / 2, is_needed);
  if (!victim) return;
  if (is_needed) separator_.RecordVictim(*victim);
  if (!separator_.VacateZone(*victim)) cleaner_.CleanZone(*victim);
}

void SpaceManager::StartCheckpointIfNeeded() {
  const uint64_t replay_bytes =
      index_.applied_cursor().position - checkpointer_.superblock().replay_start.position;
  const uint64_t releasable_bytes = zones_.GetReleasableBytes();
  const bool is_periodic_due =
      replay_bytes >= interval_bytes_ && record_count_at_checkpoint_ != record_count_;
  const bool is_space_low =
      log_.GetAvailableBytes() < GetReserve(true) + batch_bytes_ / 2 + max_allocation_bytes_;
  if (is_periodic_due || index_.objects().GetDirtyFraction() >= 1 ||
      (index_.objects().has_restored_pages() && HasSpace(0)) ||
      (is_space_low && releasable_bytes >= batch_bytes_ / 2 && !IsStalled())) {
    StartCheckpoint(/*is_full=*/false);
  } else if (IsBlocked() && !cleaner_.is_running() && !separator_.is_running() &&
             index_.GetPendingCount() == 0 && (releasable_bytes != 0 || zones_.GetPinnedBytes() == 0)) {
    // Nothing else frees space now. A full checkpoint exposes the zones of the earlier ones to the cleaner.
    if (releasable_bytes == 0) {
      chunk_zones_.CloseStreams();
      separator_.CloseStreams();
    }
    StartCheckpoint(/*is_full=*/releasable_bytes == 0);
  }
}

void SpaceManager::StartCheckpoint(bool is_full) {
  record_count_at_checkpoint_ = record_count_;
  checkpointer_.StartCheckpoint(is_full, [this] {
    // The running cleaner's credit is excluded, since it is lost if the run ends early.
    const uint64_t prospective_bytes = GetProspectiveBytes() - cleaner_.GetCleanedBytes();
    checkpoint_end_time_ = context_.executor.GetTime();
    const bool is_productive = prospective_bytes > max_prospective_bytes_;
    if (!IsStalled()) {
      stall_position_ = log_.head_position();
      record_count_at_stall_ = record_count_;
    }
    unproductive_checkpoint_count_ = is_productive ? 0 : unproductive_checkpoint_count_ + 1;
    max_prospective_bytes_ = std::max(max_prospective_bytes_, prospective_bytes);
  });
}

void SpaceManager::ScheduleIdleCheck() {
  is_idle_check_scheduled_ = true;
  context_.executor.ScheduleAfter(kIdleTimeout, context_.lifetime.Guard([this, record_count = record_count_] {
    is_idle_check_scheduled_ = false;
    if (log_.failure()) return;
    if (record_count != record_count_ || index_.GetPendingCount() != 0 || checkpointer_.is_running()) {
      return ScheduleIdleCheck();
    }
    SealLog();
  }));
}

// Records that the last commit is durable, so that recovery does not take damage in it for a torn tail.
void SpaceManager::SealLog() {
  const uint64_t replay_bytes = log_.head_position() - checkpointer_.superblock().replay_start.position;
  if (replay_bytes >= std::max(interval_bytes_ / 8, 4 * kMiB) && HasSpace(0)) {
    return StartCheckpoint(/*is_full=*/false);
  }
  context_.scheduler->ScheduleAppend(kUrgentJob, kBlockSize, context_.lifetime.Guard([this] {
    Result<Frame> frame = log_.AppendFrame(BlobFragment{}, {}, GetCleanerReserve());
    if (!frame) return;
    index_.EnqueueFrame(std::move(*frame), nullptr);
    checkpointer_.ExtendLogIfNeeded();
  }));
}

}  // namespace fairfs::store
