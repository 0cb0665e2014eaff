#include <random>

#include "metadata/test_cluster.h"
#include "protocol/trash_messages.h"

namespace fairfs {
namespace {

constexpr uint64_t kPercent = kTiB / 100;
constexpr FileId kLiveData{UINT64_MAX};  // Stands for the files that are not in the trash.

// Each server has one disk of 1 TiB, after any flash drive. Disks are named by uuid, from 1 on.
class TrashCluster : public TestCluster {
 public:
  explicit TrashCluster(uint64_t seed = 1, FakeStorage::Shape shape = {kDiskCount})
      : TestCluster(3, seed, shape) {
    SetRetention("/", 1h);
    // The tests put a file's bytes on any disks, not only on those of its layout.
    lifetime_.SchedulePeriodically(executor, 300ms, [this] {
      if (is_stalled) return;
      for (const auto& [file, disk] : storage->deletions) {
        for (auto& [uuid, files] : storage->stored_bytes) files.erase(file);
      }
    });
  }

  void SetRetention(const std::string& path, Duration retention) {
    EXPECT_OK(client.Call(SetTrashPolicyRequest{.path = {.path = path}, .policy = {retention, 0s}}));
  }

  // The file holds `byte_count` bytes on each of `uuids`, whatever its `size`.
  FileId RemoveFile(const std::vector<uint64_t>& uuids, uint64_t byte_count, uint64_t size = 1,
                    const std::string& directory = "") {
    const std::string path = fmt::format("{}/{}", directory, ++file_count_);
    const Result<OpenReply> open = client.OpenForWriting(path);
    EXPECT_OK(client.Close(*open, {.data_end = size}));
    const FileId file{open->file.attributes.inode};
    for (const uint64_t uuid : uuids) storage->stored_bytes[uuid][file] = byte_count;
    EXPECT_OK(client.Unlink(path));
    return file;
  }

  void SetFreeBytes(const std::vector<uint64_t>& uuids, uint64_t free_bytes) {
    for (const uint64_t uuid : uuids) {
      storage->stored_bytes[uuid].erase(kLiveData);
      const uint64_t live_bytes = storage->GetFreeBytes(uuid) - free_bytes;
      storage->stored_bytes[uuid][kLiveData] = live_bytes;
    }
  }

  // Of the root directory.
  std::set<FileId> ListTrash() {
    std::set<FileId> files;
    for (std::optional<TrashKey> next = TrashKey{kRootDirectory}; next;) {
      const ListTrashReply page = client.Call(ListTrashRequest{.first = *next}).value();
      for (const TrashEntry& entry : page.entries) files.insert(FileId{entry.attributes.inode});
      next = page.next;
    }
    return files;
  }

  // Allocates a segment on the servers with the disks `uuids`.
  Result<FileView> Allocate(const std::vector<uint64_t>& uuids) {
    const std::string path = fmt::format("new{}", ++file_count_);
    EXPECT_OK(client.MakeDirectory(path));
    SetLayoutPolicyRequest request{.path = {.path = path}};
    for (const uint64_t uuid : uuids)
      request.policy.servers.push_back(ServerId{static_cast<uint32_t>(uuid - 1)});
    EXPECT_OK(client.Call(request));
    return client.Allocate(*client.OpenForWriting(path + "/file"), 1, 1);
  }

  DiskId GetDisk(uint64_t uuid) { return std::ranges::find(storage->map.disks, uuid, &DiskInfo::uuid)->id; }

  TestClient client{*this};
  bool is_stalled = false;  // Deletions free nothing.

 private:
  size_t file_count_ = 0;
  Lifetime lifetime_;
};

TEST(TrashReclaimerTest, StopsAtTheDeficitWhateverTheSizesSay) {
  TrashCluster cluster;
  std::set<FileId> expected;
  for (int index = 0; index < 600; ++index) expected.insert(cluster.RemoveFile({}, 0, /*size=*/kTiB));
  for (int index = 0; index < 20; ++index) {
    const FileId file = cluster.RemoveFile({1, 2, 3, 4}, kPercent);
    if (index >= 3) expected.insert(file);
  }
  cluster.is_stalled = true;
  cluster.SetFreeBytes({1, 2, 3, 4}, 5 * kPercent / 2);
  cluster.executor.RunFor(20s);
  EXPECT_EQ(cluster.ListTrash(), expected);
  cluster.is_stalled = false;
  cluster.executor.RunFor(2min);
  EXPECT_EQ(cluster.ListTrash(), expected);
}

TEST(TrashReclaimerTest, OutageOfTheEmptierServersDeletesNothing) {
  TrashCluster cluster;
  for (int index = 0; index < 10; ++index) cluster.RemoveFile({1, 2, 3, 4}, kGiB);
  cluster.SetFreeBytes({3, 4}, 3 * kPercent);
  cluster.executor.RunFor(2s);
  cluster.storage->silent_server_count = 2;
  cluster.executor.RunFor(1min);
  cluster.Kill(cluster.WaitForLeader());
  cluster.executor.RunFor(1min);
  EXPECT_EQ(cluster.ListTrash().size(), 10);
}

TEST(TrashReclaimerTest, WriteDoesNotWaitForEmptierServersThatAreDown) {
  TrashCluster cluster;
  // Only the disks of a file's layout are told of its deletion.
  SetLayoutPolicyRequest request{.path = {.path = "/"}};
  request.policy.servers = {ServerId{2}, ServerId{3}};
  ASSERT_OK(cluster.client.Call(request));
  cluster.RemoveFile({3, 4}, 2 * kPercent);
  const FileId last = cluster.RemoveFile({3, 4}, 2 * kPercent);
  cluster.SetFreeBytes({3, 4}, 0);
  cluster.executor.RunFor(2s);
  cluster.storage->silent_server_count = 2;
  cluster.executor.RunFor(1min);
  EXPECT_EQ(cluster.ListTrash().size(), 2);
  EXPECT_OK(cluster.Allocate({1, 2, 3, 4}));
  EXPECT_EQ(cluster.ListTrash(), std::set({last}));
}

TEST(TrashReclaimerTest, FreeFlashDoesNotHideFullHardDisks) {
  TrashCluster cluster(1, {.server_count = 2, .flash_per_server = 1});
  const FileId on_flash = cluster.RemoveFile({1, 3}, 10 * kPercent);
  cluster.RemoveFile({2, 4}, 10 * kPercent);
  const FileId last = cluster.RemoveFile({2, 4}, 10 * kPercent);
  cluster.SetFreeBytes({2, 4}, 3 * kPercent);
  cluster.executor.RunFor(10s);
  EXPECT_EQ(cluster.ListTrash(), std::set({on_flash, last}));
  cluster.SetFreeBytes({1, 3}, 0);
  cluster.executor.RunFor(10s);
  EXPECT_EQ(cluster.ListTrash(), std::set({on_flash, last}));
}

TEST(TrashReclaimerTest, RefusalConcernsOnlyTheDisksOfItsLayout) {
  TrashCluster cluster(1, {.server_count = 6});
  cluster.RemoveFile({3, 4}, 2 * kPercent);
  const FileId last = cluster.RemoveFile({3, 4}, 2 * kPercent);
  cluster.SetFreeBytes({1, 2, 3, 4}, 0);
  cluster.executor.RunFor(1s);
  EXPECT_ERROR(cluster.Allocate({1, 2}), ErrorCode::kNoSpace);
  EXPECT_EQ(cluster.ListTrash().size(), 2);
  EXPECT_OK(cluster.Allocate({3, 4}));
  EXPECT_EQ(cluster.ListTrash(), std::set({last}));
}

TEST(TrashReclaimerTest, FileThatIsRemovedOrClosedAfterARefusalGivesWay) {
  TrashCluster cluster;
  const Result<OpenReply> open = cluster.client.OpenForWriting("open");
  for (const uint64_t uuid : {1, 2}) cluster.storage->stored_bytes[uuid][open->file.capability.file] = kGiB;
  ASSERT_OK(cluster.client.Unlink("open"));
  cluster.SetFreeBytes({1, 2}, 0);
  cluster.executor.RunFor(1s);
  EXPECT_ERROR(cluster.Allocate({1, 2}), ErrorCode::kNoSpace);
  ASSERT_OK(cluster.client.Close(*open, {.data_end = 1}));
  EXPECT_OK(cluster.Allocate({1, 2}));

  cluster.RemoveFile({3, 4}, kGiB);
  cluster.SetFreeBytes({1, 2}, 0);
  cluster.executor.RunFor(1s);
  EXPECT_ERROR(cluster.Allocate({1, 2}), ErrorCode::kNoSpace);
  cluster.RemoveFile({1, 2}, kGiB);
  for (const uint64_t uuid : {1, 2}) cluster.storage->stored_bytes[uuid][kLiveData] -= kGiB;
  EXPECT_OK(cluster.Allocate({1, 2}));
}

TEST(TrashReclaimerTest, SteadyExpiryDelaysNeitherTheReclaimNorTheError) {
  TrashCluster cluster;
  cluster.RemoveFile({1, 2}, 2 * kPercent);
  ASSERT_OK(cluster.client.MakeDirectory("logs"));
  for (int index = 1; index < 400; ++index) {
    cluster.SetRetention("logs", index * 300ms);
    cluster.RemoveFile({}, 0, 1, "logs");
  }
  const TimePoint start_time = cluster.executor.GetTime();
  for (const bool has_trash : {true, false}) {
    cluster.SetFreeBytes({1, 2}, 0);
    cluster.executor.RunFor(1s);
    const Result<FileView> view = cluster.Allocate({1, 2});
    EXPECT_EQ(view.has_value(), has_trash);
    EXPECT_TRUE(view || view.error().code == ErrorCode::kNoSpace);
  }
  EXPECT_LT(cluster.executor.GetTime() - start_time, 10s);
}

TEST(TrashReclaimerTest, RepairsAndMigrationsGetSpace) {
  TrashCluster cluster;
  const FileId other = cluster.RemoveFile({2, 3}, kPercent);
  for (int index = 0; index < 10; ++index) cluster.RemoveFile({1, 2}, kPercent);
  cluster.SetFreeBytes({1}, 0);
  cluster.executor.RunFor(10s);
  EXPECT_EQ(cluster.ListTrash().size(), 11);
  cluster.storage->repairs[1] = {
      {.state = RepairState::kOutOfSpace, .missing_count = 100, .missing_bytes = 2 * kPercent}};
  cluster.executor.RunFor(30s);
  EXPECT_EQ(cluster.ListTrash().size(), 9);

  EXPECT_OK(cluster.client.Call(ReclaimSpaceRequest{.disk = cluster.GetDisk(1), .byte_count = 3 * kPercent}));
  EXPECT_EQ(cluster.ListTrash().size(), 7);
  EXPECT_ERROR(cluster.client.Call(ReclaimSpaceRequest{.disk = cluster.GetDisk(1), .byte_count = kTiB / 2}),
               ErrorCode::kNoSpace);
  EXPECT_EQ(cluster.ListTrash(), std::set({other}));
}

// An allocation fails only without trash on its full disks, and deletes only the oldest that it needs.
TEST(TrashReclaimerTest, RandomRefusalsMatchTheModel) {
  constexpr uint32_t kServerCount = 8;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    TrashCluster cluster(seed, {.server_count = kServerCount});
    const auto draw_pair = [&] {
      const uint64_t first = random() % kServerCount;
      return std::vector<uint64_t>{1 + first, 1 + (first + 1 + random() % (kServerCount - 1)) % kServerCount};
    };
    for (int step = 0; step < 12; ++step) {
      for (uint64_t count = random() % 6; count != 0; --count)
        cluster.RemoveFile(draw_pair(), (1 + random() % 8) * kGiB, /*size=*/1 + random() % kTiB);
      const std::vector<uint64_t> uuids = draw_pair();
      cluster.SetFreeBytes(uuids, 0);
      if (random() % 4 == 0) {
        const size_t leader = cluster.WaitForLeader();
        cluster.Kill(leader);
        cluster.Start(leader);
      }
      std::set<FileId> expected = cluster.ListTrash();
      cluster.executor.RunFor(2s);
      std::map<uint64_t, uint64_t> freed_bytes{{uuids[0], 0}, {uuids[1], 0}};
      std::erase_if(expected, [&](FileId file) {
        const auto& stored = cluster.storage->stored_bytes;
        const bool is_needed = std::ranges::any_of(uuids, [&](uint64_t uuid) {
          return stored.at(uuid).contains(file) && freed_bytes[uuid] < kPercent + kMiB;
        });
        for (const uint64_t uuid : uuids)
          freed_bytes[uuid] += is_needed && stored.at(uuid).contains(file) ? stored.at(uuid).at(file) : 0;
        return is_needed;
      });
      const Result<FileView> view = cluster.Allocate(uuids);
      EXPECT_EQ(view.has_value(), freed_bytes[uuids[0]] != 0 && freed_bytes[uuids[1]] != 0);
      EXPECT_TRUE(view || view.error().code == ErrorCode::kNoSpace);
      cluster.executor.RunFor(2s);
      ASSERT_EQ(cluster.ListTrash(), expected);
      for (const uint64_t uuid : uuids) cluster.storage->stored_bytes[uuid].erase(kLiveData);
      cluster.executor.RunFor(1s);
    }
  }
}

}  // namespace
}  // namespace fairfs
