// The implementation of Store, which connects the log, the index and the background work.
#pragma once

#include "store/log_chunk_store.h"
#include "store/space_manager.h"

namespace fairfs::store {

class LogStore final : public Store {
 public:
  // Recovery must complete before the store is used.
  LogStore(Executor& executor, BlockDevice& device, const StoreOptions& options,
           const Superblock& superblock);

  void Start(StoreScheduler& scheduler) override;

  void SetSpareTime(bool has_spare_time) override { space_manager_.SetSpareTime(has_spare_time); }
  void RetainTombstones() override { index_.RetainTombstones(); }
  uint64_t GetUuid() const override { return checkpointer_.superblock().uuid; }
  JoinFileSystemRecord GetFileSystem() const override { return index_.file_system(); }
  WitnessLogRecord GetWitnessedLog() const override { return index_.witnessed_log(); }
  uint64_t GetDurableSequence() const override { return log_.durable_sequence(); }
  uint64_t GetRecordSequence() const override { return index_.record_sequence(); }
  bool HasLostRecords() const override { return index_.has_lost_records(); }
  void Retire() override { checkpointer_.Retire(); }
  bool IsRetired() const override { return checkpointer_.is_retired(); }
  const std::optional<Error>& GetFailure() const override { return log_.failure(); }
  StoreUsage GetUsage() const override { return space_manager_.GetUsage(); }
  ChunkStore& GetChunks() override { return chunks_; }

  Result<bool> CanAppend(uint64_t payload_size) override { return space_manager_.CanAppend(payload_size); }
  void Append(Record record, const Buffer& payload, Callback<void> done, std::optional<JobId> job) override;

  uint64_t GetUnwrittenBytes() const override { return log_.GetUnwrittenBytes(); }
  uint64_t GetUnflushedBytes() const override { return log_.GetUnflushedBytes(); }
  DiskRange WriteSlice(uint64_t max_length, bool is_last, Task done) override {
    return log_.WriteSlice(max_length, is_last, std::move(done));
  }
  void Flush(Task done) override { log_.Flush(std::move(done)); }

  std::optional<ObjectSummary> FindObject(const ObjectId& object) const override;
  std::vector<ObjectSummary> ListObjects(const ObjectId& first, size_t max_count) const override;
  std::vector<GroupId> ListGroups() const override { return index_.ListGroups(); }
  std::vector<EvictionRecord> ListEvictions(const ObjectId& object) const override;
  std::optional<EvictionRecord> FindEviction(const ObjectId& object, uint64_t offset) const override;
  Epoch GetCompleteEpoch(GroupId group) const override { return index_.GetCompleteEpoch(group); }
  std::optional<Epoch> FindCompleteEpoch(const ObjectId& object) const override {
    return index_.FindCompleteEpoch(object);
  }
  Epoch GetEmptyJoinEpoch(const ObjectId& object) const override { return index_.GetEmptyJoinEpoch(object); }
  LostEpochsRecord GetLostEpochs(GroupId group) const override { return index_.GetLostEpochs(group); }
  std::vector<Version> GetCommittedBounds(GroupId group) const override {
    return index_.GetCommittedBounds(group);
  }
  std::vector<ObjectId> ListDamagedObjects(ObjectDamage damage) const override;
  bool IsFileDeleted(FileId file) const override { return index_.IsFileDeleted(file); }
  uint64_t GetUndeletionStamp(FileId file) const override { return index_.GetUndeletionStamp(file); }
  RequestStatus FindRequest(GroupId group, const RequestId& id) const override {
    return index_.requests().FindRequest(group, id);
  }
  std::vector<RequestEntry> ListRequests(GroupId group, const RequestId& after,
                                         size_t max_count) const override {
    return index_.requests().ListRequests(group, after, max_count);
  }

  std::optional<ReadPlan> PlanRead(const ObjectId& object, uint64_t offset, uint64_t length,
                                   size_t max_extent_count) override;
  void LoadObject(const ObjectId& object, Callback<void> done) override;
  bool HasUnreadablePage(GroupId group) const override { return index_.objects().HasUnreadablePage(group); }

 private:
  friend class Recovery;

  ObjectSummary MakeSummary(const ObjectId& object, const DirectoryEntry& entry) const;
  void HandleCommit();
  void HandleSuperblockUpdate();

  Context context_;
  ZoneTable zones_;
  LogWriter log_;
  Index index_;
  Checkpointer checkpointer_;
  ChunkZones chunk_zones_{context_, zones_};
  SpaceManager space_manager_;
  LogChunkStore chunks_{{context_, log_, index_, chunk_zones_, space_manager_}};
  absl::AnyInvocable<void(const Error&)> on_failure_;  // Set during recovery.
};

}  // namespace fairfs::store
