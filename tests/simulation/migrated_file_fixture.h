// A GoogleTest fixture with clients that use whole files on a cluster that can migrate them.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "common/test_support.h"
#include "metadata/data_digests.h"
#include "protocol/migration_messages.h"
#include "simulation/planted_bugs.h"

namespace fairfs {

class MigratedFileFixture : public testing::Test {
 protected:
  using File = std::shared_ptr<FileHandle>;

  // No fault stops its process.
  struct User {
    User(SimulatedCluster& cluster, const std::string& name, const Peer& identity = {.is_server = true})
        : executor(cluster.scheduler(), name),
          transport(cluster.network().CreateTransport(executor, name, identity)),
          core(executor, *transport, {{"metadata0:1", "metadata1:1", "metadata2:1"}, kLongTimeout}) {}

    ProcessExecutor executor;
    std::unique_ptr<Transport> transport;
    ClientCore core;
    std::vector<File> files;
  };

  void TearDown() override { users_.clear(); }

  // Each host has a flash drive, which is its last disk.
  void StartCluster(uint64_t seed = 1, std::optional<ErasureCode> code = ErasureCode{2, 2}) {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
    users_.clear();
    cluster_.reset();
    ClusterOptions options{.storage_host_count = 6, .client_host_count = 0, .disk = {.size = 64 * kMiB}};
    options.checks_durability = false;
    options.flash_per_host = 1;
    options.flash.size = 64 * kMiB;
    options.erasure_code = code;
    options.expiry_interval = expiry_interval_;
    options.capability_key = capability_key_;
    options.migration = MigrationOptions{.config = {.is_automatic = is_migration_automatic_},
                                         .geometry = {128 * kKiB, 4 * kKiB, 512 * kKiB}};
    cluster_ = CreateCluster(seed, options, PlantedBug::kNone);
    cluster_->network().AddDeliveryFilter([this](const Envelope& envelope, Delivery& delivery) {
      delivery.is_dropped |= !envelope.is_reply && envelope.type == dropped_type_;
    });
    ASSERT_OK(cluster_->WaitUntilSettled());
  }

  User& AddUser() { return users_.emplace_back(*cluster_, fmt::format("user{}", user_count_++)); }
  void RunFor(Duration duration) { cluster_->scheduler().RunFor(duration); }

  template <typename T, typename Start>
  Result<T> Wait(Start start) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    start(Callback<T>([result](Result<T> value) { result->emplace(std::move(value)); }));
    FAIRFS_CHECK(cluster_->scheduler().RunUntil([&] { return result->has_value(); }, 2 * kLongTimeout));
    return std::move(**result);
  }

  File Open(User& user, bool is_writable = true, const std::string& path = "file") {
    const OpenRequest request{.path = {.path = path}, .is_writable = is_writable, .create = is_writable};
    return user.files.emplace_back(
        Wait<File>([&](auto done) { user.core.Open(request, 0, {}, std::move(done)); }).value());
  }
  void Close(const File& file) {
    EXPECT_OK(Wait<void>([&](auto done) { file->Close({}, std::move(done)); }));
  }
  Result<void> Write(const File& file, uint64_t offset, const std::string& data, Duration timeout = 60s) {
    return Wait<void>([&](auto done) { file->Write(offset, data, {.timeout = timeout}, std::move(done)); });
  }
  Result<std::string> Read(const File& file, uint64_t offset, uint64_t length, Duration timeout = 60s) {
    std::string data(length, '?');
    const Result<size_t> size =
        Wait<size_t>([&](auto done) { file->Read(offset, data, {.timeout = timeout}, std::move(done)); });
    FAIRFS_RETURN_IF_ERROR(size);
    return data.substr(0, *size);
  }
  void Truncate(const File& file, uint64_t size) {
    EXPECT_OK(Wait<FileAttributes>([&](auto done) { file->Truncate(size, false, {}, std::move(done)); }));
  }
  uint64_t GetSize(const File& file) {
    return Wait<FileAttributes>([&](auto done) { file->Stat({}, std::move(done)); }).value().size;
  }
  // Compares without printing the bytes.
  void ExpectContents(const File& file, const std::string& expected) {
    const Result<std::string> contents = Read(file, 0, expected.size() + 1);
    ASSERT_OK(contents);
    EXPECT_EQ(contents->size(), expected.size());
    EXPECT_EQ(std::ranges::mismatch(*contents, expected).in2 - expected.begin(), expected.size());
  }

  // No byte is zero.
  static std::string MakeData(uint64_t length, uint64_t seed) {
    std::string data(length, '\0');
    for (uint64_t index = 0; index < length; ++index)
      data[index] = static_cast<char>(MixBits(MixBits(seed) + index) | 1);
    return data;
  }

  // Creates and closes the file.
  void PutFile(const std::string& data, const std::string& path = "file") {
    const File file = Open(AddUser(), /*is_writable=*/true, path);
    ASSERT_OK(Write(file, 0, data));
    Close(file);
  }

  Result<MigratableSegments> ListSegments(const std::string& path) {
    User& user = users_.empty() ? AddUser() : users_.front();
    const Result<FileAttributes> attributes = Wait<FileAttributes>(
        [&](auto done) { user.core.Stat({.path = {.path = path}}, {}, std::move(done)); });
    FAIRFS_RETURN_IF_ERROR(attributes);
    return Wait<MigratableSegments>([&](auto done) {
      user.core.CallMetadata(ListMigratableSegmentsRequest{.file = FileId{attributes->inode}}, {},
                             std::move(done));
    });
  }

  // As `fairfs migrate`, but with the servers that are running.
  void Migrate(const std::string& path = "file") {
    const MigratableSegments segments = ListSegments(path).value();
    const TimePoint deadline = cluster_->scheduler().GetTime() + 2min;
    for (const uint32_t index : segments.indexes) {
      const MigrateSegmentRequest request{
          {segments.capability.file, index}, cluster_->random().DrawBits(), segments.capability};
      const StorageHost& host = *std::ranges::find_if(cluster_->storage_hosts(), &StorageHost::IsRunning);
      for (Result<MigrateSegmentReply> reply; !reply || !reply->is_complete; RunFor(10ms)) {
        reply = cluster_->CallServer(host.GetAddress(), request);
        ASSERT_LT(cluster_->scheduler().GetTime(), deadline)
            << (reply ? "incomplete" : reply.error().message);
      }
    }
  }

  // With the digests and the object records that `fairfs metadata backup` adds, if "file" is the only file.
  MemoryStoreImage BackUpWithDigests(bool must_settle = true) {
    constexpr uint64_t kBackupId = 1;
    RunFor(6s);  // Flushes the store.
    MemoryStoreImage backup = cluster_->FindLeader()->image();
    const FileId file = ListSegments("file").value().capability.file;
    std::string& value = backup.at(MakeKey(Table::kInode, file));
    Inode inode = Decode<Inode>(value).value();
    inode.backup_id = kBackupId;
    inode.backup_digest = 0;
    const ClusterMap map = (must_settle ? cluster_->WaitUntilSettled() : cluster_->GetStatus()).value().map;
    BackupObjectRecorder recorder(map);
    for (const auto& [key, entry] : backup) recorder.AddSnapshotEntry(key, entry);
    for (const GroupInfo& group : map.groups) {
      const DiskInfo& disk = map.disks[group.members.front().disk.value];
      const auto objects = cluster_->ListObjects(map, group, disk.id);
      for (const ObjectSummary& summary : objects.value()) {
        const auto list_extents = [&](uint64_t offset) {
          return cluster_->CallServer(
              disk.address, ListExtentsRequest{{disk.id, group.id, group.epoch}, summary.object, offset});
        };
        *inode.backup_digest += summary.digest;
        backup[MakeKey(Table::kBackupObject, file, kBackupId, summary.object.segment, group.id)] =
            Encode(recorder.BuildRecord(summary, list_extents).value());
      }
    }
    value = Encode(inode);
    return backup;
  }

  // Of one member of each group.
  uint64_t CountReplicatedBytes() {
    const ClusterMap map = cluster_->GetStatus().value().map;
    uint64_t byte_count = 0;
    for (const GroupInfo& group : map.groups) {
      const std::vector<ObjectSummary> objects =
          cluster_->ListObjects(map, group, group.members.front().disk).value();
      for (const ObjectSummary& summary : objects) byte_count += summary.data_bytes;
    }
    return byte_count;
  }

  std::unique_ptr<SimulatedCluster> cluster_;
  std::deque<User> users_;
  std::optional<MessageType> dropped_type_;
  std::optional<Duration> expiry_interval_;  // For StartCluster.
  CapabilityKey capability_key_;             // For StartCluster.
  bool is_migration_automatic_ = false;      // For StartCluster.

 private:
  uint32_t user_count_ = 0;
};

}  // namespace fairfs
