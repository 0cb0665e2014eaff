// Tests with real etcd, RocksDB and TCP.
#include <spdlog/spdlog.h>

#include <thread>

#include "common/file_io.h"
#include "common/test_support.h"
#include "metadata/backup.h"
#include "metadata/etcd_log.h"
#include "metadata/rocksdb_files.h"
#include "metadata/rocksdb_store.h"
#include "metadata/test_processes.h"

namespace fairfs {
namespace {

namespace fs = std::filesystem;

class MetadataServerTest : public testing::Test {
 protected:
  // The servers inherit the level, which other test suites raise.
  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::info); }

  template <typename Request>
  Result<typename Request::Reply> Call(Request request) {
    return CallAndWait(*loop, client, std::move(request));
  }

  void MakeDirectories(int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_OK(Call(MakeNodeRequest{.path = {.path = fmt::format("d{}", directory_count++)}}));
    }
  }

  void ExpectAllDirectories() { EXPECT_EQ(Call(ListRequest()).value().entries.size(), directory_count); }

  uint64_t GetLeaderPosition() {
    const uint32_t leader = FindLeaderIndex(*loop, client);
    std::this_thread::sleep_for(600ms);  // The leader refreshes the statuses twice a second.
    return Call(GetClusterStatusRequest())->metadata_servers[leader].applied_index;
  }

  void WaitUntil(const std::function<bool()>& condition) {
    const TimePoint deadline = loop->GetTime() + 2min;
    while (!condition()) {
      ASSERT_LT(loop->GetTime(), deadline);
      std::this_thread::sleep_for(200ms);
    }
  }

  void WaitUntilAllServersReach(uint64_t index) {
    WaitUntil([&] {
      return std::ranges::all_of(
          Call(GetClusterStatusRequest()).value().metadata_servers,
          [&](const auto& server) { return server.is_up && server.applied_index >= index; });
    });
  }

  bool IsTrimmedTo(uint64_t index) {
    return cluster.RunInChild([&] {
      const std::unique_ptr<EventLoop> child_loop = EventLoop::Create();
      const auto log =
          CreateEtcdLog(*child_loop, cluster.config().ListEtcdAddresses(), cluster.config().name);
      bool is_trimmed = false;
      log->Read(1, [&](Result<LogPage> page) {
        is_trimmed = page && page->trimmed_index >= index;
        child_loop->Stop();
      });
      child_loop->Run();
      return is_trimmed ? Result<void>()
                        : MakeError(ErrorCode::kUnavailable, "entry {} is not trimmed", index);
    });
  }

  ProcessCluster cluster{testing::TempDir()};
  std::unique_ptr<EventLoop> loop = EventLoop::Create();
  RetryingClient client{*loop, loop->CreateTransport({}), cluster.config().ListMetadataAddresses()};
  size_t directory_count = 0;
};

TEST_F(MetadataServerTest, CallsFollowEtcdLeader) {
  const std::vector<Address> addresses = cluster.config().ListEtcdAddresses();
  size_t move_count = 0;
  WaitUntil([&] {
    const std::string log = ReadSmallFile(cluster.directory() + "/metadata0.log", kMiB).value_or("");
    if (log.find("etcd's leader, member 1") != std::string::npos &&
        log.find("etcd's leader, member 2") != std::string::npos) {
      return true;
    }
    // The second field of a status is the member id. A move that fails is repeated in a later round.
    const std::string script = fmt::format(
        "etcdctl --endpoints={} move-leader $(etcdctl --endpoints={} endpoint status | cut -d, -f2)",
        fmt::join(addresses, ","), addresses[++move_count % addresses.size()]);
    std::ignore = cluster.RunInChild([&]() -> Result<void> {
      execlp("sh", "sh", "-c", script.c_str(), nullptr);
      return MakeSystemError(errno, "cannot execute sh");
    });
    return false;
  });
}

TEST_F(MetadataServerTest, SurvivesKillsAndOldOrEmptyDirectories) {
  MakeDirectories(20);
  const uint32_t old_server = FindLeaderIndex(*loop, client);
  const std::string& old_directory = cluster.config().metadata_servers[old_server].directory;
  WaitUntil([&] { return IsTrimmedTo(10); });
  cluster.Kill("metadata", old_server);
  cluster.Kill("etcd", 0);
  fs::copy(old_directory, old_directory + ".old");
  MakeDirectories(20);
  cluster.StartEtcd(0);
  cluster.StartServer(old_server);
  const uint64_t position = GetLeaderPosition();
  MakeDirectories(1);
  WaitUntil([&] { return IsTrimmedTo(position); });
  MakeDirectories(20);

  const uint32_t empty_server = (old_server + 1) % 3;
  const uint32_t intact_server = (old_server + 2) % 3;
  cluster.KillAll();
  fs::remove_all(old_directory);
  fs::rename(old_directory + ".old", old_directory);
  fs::remove_all(cluster.config().metadata_servers[empty_server].directory);
  for (uint32_t index = 0; index < 3; ++index) {
    cluster.StartEtcd(index);
    cluster.StartServer(index);
  }
  ExpectAllDirectories();
  WaitUntilAllServersReach(GetLeaderPosition());
  cluster.Kill("metadata", intact_server);
  ExpectAllDirectories();
  cluster.Kill("metadata", FindLeaderIndex(*loop, client));
  ExpectAllDirectories();
}

// Two RocksDB stores with different values of one key. Only for a child process; see ProcessCluster.
class StorePair {
 public:
  explicit StorePair(const fs::path& directory)
      : target_directory(directory / "target"),
        source(OpenRocksDbStore(*loop, directory / "source").value()),
        target(OpenRocksDbStore(*loop, target_directory).value()) {
    for (const auto& [store, value] : {std::pair(source.get(), "new"), std::pair(target.get(), "old")}) {
      std::string changes;
      AppendChange("key", value, changes);
      AppendChange(value, value, changes);
      FAIRFS_CHECK(Wait<void>(*store, &KeyValueStore::Write, changes).has_value());
      FAIRFS_CHECK(Wait<void>(*store, &KeyValueStore::Flush).has_value());
    }
  }

  template <typename T>
  Result<T> Wait(auto& object, auto method, auto... arguments) {
    Result<T> result;
    (object.*method)(arguments..., [&](Result<T> outcome) {
      result = std::move(outcome);
      loop->Stop();
    });
    loop->Run();
    return result;
  }

  // Returns the result of the verification.
  Result<std::string> StageFiles(bool damages_tables) {
    const auto exported = Wait<std::shared_ptr<StoreExport>>(*source, &KeyValueStore::ExportFiles).value();
    FAIRFS_RETURN_IF_ERROR(Wait<void>(*target, &KeyValueStore::DiscardImport));
    for (size_t index = 0; index < exported->files().size(); ++index) {
      const auto& [name, size] = exported->files()[index];
      std::string data = Wait<std::string>(*exported, &StoreExport::ReadFile, index, 0, size).value();
      if (damages_tables && name.ends_with(".sst")) data[4] ^= 1;
      FAIRFS_RETURN_IF_ERROR(Wait<void>(*target, &KeyValueStore::AppendToImport, name, data));
    }
    return Wait<std::string>(*target, &KeyValueStore::VerifyImport, "key");
  }

  void ReopenTarget() {
    target.reset();
    target = OpenRocksDbStore(*loop, target_directory).value();
  }

  bool HasOnlyValue(const std::string& value) const {
    return target->Get("key").value() == value && target->Get(value).value() == value &&
           target->Scan({"a", "z"}, 10, ScanOrder::kAscending).value().size() == 2;
  }

  const fs::path target_directory;
  const std::unique_ptr<EventLoop> loop = EventLoop::Create();
  const std::unique_ptr<KeyValueStore> source;
  std::unique_ptr<KeyValueStore> target;
};

TEST_F(MetadataServerTest, ImportChangesNothingUntilItIsCommitted) {
  EXPECT_TRUE(cluster.RunInChild([&] {
    StorePair stores(cluster.directory());
    FAIRFS_CHECK(!stores.StageFiles(/*damages_tables=*/true));
    FAIRFS_CHECK(!stores.Wait<void>(*stores.target, &KeyValueStore::AppendToImport, "../1.sst", "data"));
    FAIRFS_CHECK(stores.StageFiles(/*damages_tables=*/false) == "new");
    stores.ReopenTarget();
    FAIRFS_CHECK(stores.HasOnlyValue("old") && !fs::exists(stores.target_directory / "import"));

    const std::shared_ptr<StoreSnapshot> snapshot = stores.target->CreateSnapshot();
    FAIRFS_CHECK(stores.StageFiles(/*damages_tables=*/false) == "new");
    FAIRFS_CHECK(stores.Wait<void>(*stores.target, &KeyValueStore::CommitImport).has_value());
    FAIRFS_CHECK(stores.HasOnlyValue("new"));
    FAIRFS_CHECK(!stores.Wait<std::vector<KeyValue>>(*snapshot, &StoreSnapshot::ReadPage, "", kMiB));
    return Result<void>();
  }));
}

TEST_F(MetadataServerTest, CommittedImportIsInstalledAfterACrash) {
  EXPECT_TRUE(cluster.RunInChild([&] {
    StorePair stores(cluster.directory());
    FAIRFS_CHECK(stores.StageFiles(/*damages_tables=*/false) == "new");
    FAIRFS_CHECK(RocksDbImport(stores.target_directory).Commit().has_value());
    fs::remove(stores.target_directory / "CURRENT");  // The installation had begun.
    stores.ReopenTarget();
    FAIRFS_CHECK(stores.HasOnlyValue("new") && !fs::exists(stores.target_directory / "import.committed"));
    return Result<void>();
  }));
}

TEST_F(MetadataServerTest, RestoresABackupIntoAnEmptyCluster) {
  MakeDirectories(20);
  const std::string path = cluster.directory() + "/backup";
  ASSERT_OK(BackUpMetadata(cluster.config(), path));
  EXPECT_ERROR(BackUpMetadata(cluster.config(), cluster.directory()), ErrorCode::kAlreadyExists);
  const uint64_t lost_inode = Call(MakeNodeRequest{.path = {.path = "lost"}})->inode;
  const auto restore = [&](const std::string& source) {
    return cluster.RunInChild([&] { return RestoreMetadata(cluster.config(), 1, source); });
  };
  EXPECT_FALSE(restore(path)) << "the log is not empty";

  cluster.KillAll();
  for (uint32_t index = 0; index < 3; ++index) {
    fs::remove_all(cluster.config().etcd_members[index].directory);
    fs::remove_all(cluster.config().metadata_servers[index].directory);
    cluster.StartEtcd(index);
  }
  fs::copy(path, path + ".truncated");
  fs::resize_file(path + ".truncated", fs::file_size(path) - 8);
  EXPECT_FALSE(restore(path + ".truncated"));
  ASSERT_TRUE(restore(path));
  for (uint32_t index = 0; index < 3; ++index) cluster.StartServer(index);
  ExpectAllDirectories();
  WaitUntilAllServersReach(2);
  cluster.Kill("metadata", 1);
  ExpectAllDirectories();
  EXPECT_GT(Call(MakeNodeRequest{.path = {.path = "lost"}})->inode, lost_inode);
}

}  // namespace
}  // namespace fairfs
