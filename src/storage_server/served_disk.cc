#include "storage_server/served_disk.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/attachment.h"
#include "store/format.h"

namespace fairfs {

ServedDisk::ServedDisk(Executor& executor, Transport& transport, LeaderClient& leader, const ClusterMap& map,
                       ShardDisk disk, const DiskOptions& options, Task on_slowdown,
                       std::function<void(uint64_t)> on_repair_payload)
    : scope_(executor, transport),
      leader_(leader),
      map_(map),
      disk_(std::move(disk)),
      scrub_period_(options.scrub_period),
      min_cell_size_(options.min_cell_size),
      run_in_background_(options.run_in_background),
      on_slowdown_(std::move(on_slowdown)),
      on_repair_payload_(std::move(on_repair_payload)),
      start_time_(executor.GetTime()),
      incarnation_((disk_.incarnation ? *disk_.incarnation : executor.GenerateRandom()) | 1),
      device_(executor_, *disk_.device),
      queue_(executor_, options.scheduler),
      admission_(executor_, queue_) {
  OpenStore(options.store, options.engine);
}

Coroutine ServedDisk::OpenStore(StoreOptions store_options, DiskEngineOptions engine_options) {
  // Store::Open writes to the disk, so the uuid is checked before it as well.
  Result<void> checked;
  for (uint32_t index = 0; disk_.expected_uuid != 0 && index < store::kSuperblockCount; ++index) {
    const Result<Buffer> block = co_await AwaitCallback<Buffer>([&](Callback<Buffer> resume) {
      device_.Read(index * BlockDevice::kBlockSize, BlockDevice::kBlockSize, std::move(resume));
    });
    if (!block) {
      checked = ForwardError(block);
      continue;
    }
    const Result<store::Superblock> superblock = store::DecodeSuperblock(block->view(), device_.GetSize());
    checked = CheckUuid(superblock ? superblock->uuid : 0);
    if (superblock) break;
  }
  if (!checked) co_return GoOffline(checked.error());
  Store::Open(executor_, device_, store_options,
              [this, engine_options](Result<std::unique_ptr<Store>> store) {
                if (failure_) return;
                if (!store) return GoOffline(store.error());
                if (const Result<void> known = CheckUuid((*store)->GetUuid()); !known)
                  return GoOffline(known.error());
                store_ = std::move(*store);
                engine_ = std::make_unique<DiskEngine>(executor_, device_, *store_, queue_, engine_options);
                engine_->SetSlowdownHandler([this] { executor_.Post([this] { on_slowdown_(); }); });
                opened_sequence_ = store_->GetRecordSequence();
                if (disk_.on_state_change) disk_.on_state_change(store_->GetUuid());
              });
}

Result<void> ServedDisk::CheckUuid(uint64_t uuid) const {
  if (disk_.expected_uuid == 0 || uuid == disk_.expected_uuid) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "the device has {}, and the disk that failed has uuid {:x}; restart the server to replace it",
      uuid == 0 ? "no valid superblock" : fmt::format("uuid {:x}", uuid), disk_.expected_uuid);
}

void ServedDisk::RunInBackground(Task work, Task done) {
  ++background_task_count_;
  run_in_background_(std::move(work), [this, done = std::move(done)]() mutable {
    --background_task_count_;
    done();
  });
}

const DiskInfo* ServedDisk::FindInMap() const {
  const auto info = std::ranges::find(map_.disks, store_->GetUuid(), &DiskInfo::uuid);
  return info == map_.disks.end() ? nullptr : &*info;
}

FileSystemIdentity ServedDisk::GetFileSystem() const {
  const JoinFileSystemRecord record = store_->GetFileSystem();
  return {record.id, record.restore_stamp};
}

Result<void> ServedDisk::CheckIdentity() const {
  if (!store_ || replicas_) return {};
  return CheckDiskIdentity(map_, store_->GetUuid(), GetFileSystem(), !store_->ListGroups().empty());
}

void ServedDisk::JoinFileSystem() {
  const FileSystemIdentity identity = map_.GetIdentity();
  if (identity == GetFileSystem() || std::exchange(is_joining_, true)) return;
  engine_->SubmitWrite({.job = kUrgentJob}, /*is_replica=*/false,
                       JoinFileSystemRecord{identity.id, identity.restore_stamp}, Buffer(),
                       [this](const Result<ServiceReceipt>& receipt) {
                         if (replicas_ || failure_) return;
                         receipt ? HandleMapChange() : GoOffline(receipt.error());
                       });
}

void ServedDisk::StoreLogMark(LogMark mark) {
  constexpr Duration kMarkInterval = 1s;
  const TimePoint now = executor_.GetTime();
  if (replicas() == nullptr || now < next_mark_time_) return;
  const WitnessLogRecord stored = store_->GetWitnessedLog();
  if (mark.log_id == stored.log_id && mark.index <= stored.index) return;
  next_mark_time_ = TimePoint::max();
  FlushLogMark(mark, [this, next_time = now + kMarkInterval](const Result<EmptyReply>&) {
    next_mark_time_ = next_time;
  });
}

void ServedDisk::FlushLogMark(LogMark mark, Callback<EmptyReply> done) {
  if (replicas() == nullptr)
    return done(MakeError(ErrorCode::kUnavailable, "slot {} is offline", disk_.slot));
  engine_->SubmitWrite({.job = kUrgentJob}, /*is_replica=*/false, WitnessLogRecord{mark.log_id, mark.index},
                       Buffer(), [done = std::move(done)](const Result<ServiceReceipt>& receipt) mutable {
                         receipt ? done(EmptyReply()) : done(ForwardError(receipt));
                       });
}

void ServedDisk::HandleMapChange() {
  if (!store_ || failure_) return;
  const DiskInfo* info = FindInMap();
  const bool is_registered = info != nullptr && info->incarnation == incarnation_;
  if (replicas_ && is_registered) return replicas_->HandleMapChange();
  if (replicas_)
    return GoOffline({ErrorCode::kAlreadyExists, "another process has registered a copy of this disk"});
  if (!is_registered || !CheckIdentity()) return;
  const bool has_new_stamp = GetFileSystem().restore_stamp != map_.GetIdentity().restore_stamp;
  // Recording the stamp disables the original metadata, which stays usable until the restore serves a group.
  if (has_new_stamp && (map_.groups.empty() || std::ranges::any_of(map_.groups, IsDetached))) return;
  JoinFileSystem();
  if (has_new_stamp) return;  // Tombstones from before a restore would discard writes.

  spdlog::info("slot {} is registered as disk {}", disk_.slot, info->id);
  replicas_ = std::make_unique<ReplicaSet>(DiskContext{executor_, transport_, *engine_, map_, info->id},
                                           incarnation_, start_time_);
  replicas_->context().is_reopened = disk_.expected_uuid != 0;
  replicas_->context().on_repair_payload = on_repair_payload_;
  queue_.SetPool(info->pool);
  replicas_->context().flash_shares.SetCallbacks(
      [this](JobId job) { return queue_.GetJobWeight(job); },
      [this](const ObjectId& object) {
        return store_->FindObject(object).value_or(ObjectSummary()).data_bytes;
      },
      [this] { executor_.Post([this] { on_slowdown_(); }); });
  chunk_maintenance_ =
      std::make_unique<ChunkMaintenance>(replicas_->context(), leader_, scrub_period_, min_cell_size_,
                                         std::bind_front(&ServedDisk::RunInBackground, this));
  maintenance_ =
      std::make_unique<DiskMaintenance>(*replicas_, leader_, *engine_, *chunk_maintenance_, scrub_period_);
  if (store_->HasLostRecords()) {
    engine_->SubmitWrite({.job = kUrgentJob}, /*is_replica=*/false, AcknowledgeLossRecord{}, Buffer(),
                         [](const Result<ServiceReceipt>&) {});
  }
}

// After a restore without digests, only a tombstone shows that a deletion has reached some of a file's disks.
void ServedDisk::RetainTombstonesIfIsolated(Duration leader_silence) {
  constexpr Duration kMaxLeaderSilence = 10s;  // Longer than an election.
  if (!store_) return;
  if (leader_silence > kMaxLeaderSilence || replicas() == nullptr ||
      !map_.disks[replicas_->context().disk.value].is_up) {
    store_->RetainTombstones();
  }
}

std::optional<DiskReport> ServedDisk::BuildReport() {
  if (!store_) return std::nullopt;
  CheckHealth();
  const StoreUsage usage = store_->GetUsage();
  const DiskInfo* info = replicas_ ? nullptr : FindInMap();
  DiskReport report{.uuid = store_->GetUuid(),
                    .slot = disk_.slot,
                    .incarnation = incarnation_,
                    .number = ++report_count_,
                    .replaced_incarnation = info == nullptr ? 0 : info->incarnation,
                    .opened_sequence = opened_sequence_,
                    .log_sequence = store_->GetRecordSequence(),
                    .has_lost_records = store_->HasLostRecords(),
                    .failure = failure_ ? failure_->message : "",
                    .capacity_bytes = usage.capacity_bytes,
                    .free_bytes = usage.free_bytes,
                    .load = queue_.GetLoad(),
                    .pool = disk_.pool,
                    .is_flash = disk_.is_flash,
                    .partition_count = disk_.partition_count};
  // The queue learns of a new rate only with its next request.
  float& rate = report.load.streaming_bytes_per_s;
  if (rate > 0) rate = static_cast<float>(engine_->pipeline().GetTransferBytes(1s));
  for (JobLoad& load : report.load.jobs) {
    load.write_backlog_s = static_cast<float>(ConvertToSeconds(engine_->GetWriteBacklog(load.job)));
  }
  if (replicas() != nullptr) {
    replicas_->FillReport(report);
    report.chunks = chunk_maintenance_->BuildReport();
    const DiskInfo& registered = map_.disks[replicas_->context().disk.value];
    FlashShares& shares = replicas_->context().flash_shares;
    shares.SetEnabled(CanSpill(map_, registered.pool));
    shares.Update(usage, executor_.GetTime());
    report.spilling_jobs = shares.spilling_jobs();
    if (registered.mode == DiskMode::kRemoved && !registered.is_replaced) store_->Retire();
  }
  report.file_system = GetFileSystem();
  report.log_mark = {store_->GetWitnessedLog().log_id, store_->GetWitnessedLog().index};
  report.is_retired = store_->IsRetired();
  report.seek_time = engine_->GetMeasuredSeekTime();
  report.stall_time = engine_->GetStallTime();
  if (!failure_) report.stored_groups = inventory_.ListStoredGroups(*store_);
  if (!replicas_ && !failure_) report.retained_groups = store_->ListGroups();
  return report;
}

void ServedDisk::CheckHealth() {
  if (failure_) return;
  if (const std::optional<Error>& failure = device_.failure()) return GoOffline(*failure);
  if (const std::optional<Error>& failure = store_->GetFailure()) return GoOffline(*failure);
}

void ServedDisk::GoOffline(Error error) {
  if (failure_) return;
  spdlog::error("the disk in slot {} is offline: {}", disk_.slot, error.message);
  failure_ = std::move(error);
  if (replicas_) replicas_->Shutdown();
  if (chunk_maintenance_) chunk_maintenance_->Stop();
  if (disk_.on_state_change) disk_.on_state_change(tl::unexpected(*failure_));
}

void ServedDisk::HandleChunkError(const ChunkId& chunk, const Error& error) {
  if (replicas() != nullptr && (error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kIoError))
    chunk_repairer().RecordDamage(chunk);
}

uint64_t ServedDisk::CountDamagedObjects() const {
  if (failure_ || !replicas_) return 0;
  const DiskId disk = replicas_->context().disk;
  const std::vector<ObjectId> objects = store_->ListDamagedObjects(ObjectDamage::kLostPieces);
  return std::ranges::count_if(objects, [&](const ObjectId& object) {
    const GroupInfo* group = map_.FindGroup(object.group);
    return group != nullptr && std::ranges::count(group->members, disk, &GroupMember::disk) != 0;
  });
}

}  // namespace fairfs
