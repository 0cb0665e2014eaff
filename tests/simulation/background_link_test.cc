// Migration, repair and reads of chunks on limited links. See journal/transfer-windows.md and
// journal/hedge-budget.md.
#include <gmock/gmock.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "common/concurrent_loop.h"
#include "common/test_support.h"
#include "fakes/link_queue.h"
#include "fakes/manual_executor.h"
#include "model_cluster.h"

namespace fairfs {
namespace {

constexpr uint32_t kServerCount = 7;  // Their code is 4+2.

// Each host with a limited link has a queue for each direction.
class LimitedLinkCluster {
 public:
  struct Traffic {
    uint64_t byte_count = 0;
    uint64_t message_count = 0;  // With data, on a limited link.
    Duration queue_time{};       // The sum over those messages of their waits behind others.

    Duration GetMeanQueueTime() const { return queue_time / std::max<uint64_t>(message_count, 1); }
  };

  explicit LimitedLinkCluster(bool has_migration = true, uint32_t disks_per_shard = 1,
                              uint32_t shard_count = 1)
      : cluster_(executor_, executor_,
                 {.migration = MigrationConfig{.is_automatic = has_migration},
                  .flash_per_server = has_migration ? 1U : 0U,
                  .flash_size = 16 * kGiB,
                  .flash_model = BuildDiskModel(kReferenceFlashModel)}) {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
    cluster_.network().SetDeliveryPolicy(
        [this](const Envelope& envelope) { return ChooseDelivery(envelope); });
    for (uint32_t index = 0; index < kServerCount; ++index)
      cluster_.AddServer(shard_count, disks_per_shard, 64 * kGiB, {200 * kMiB});
    executor_.RunFor(10s);
  }

  ModelCluster& cluster() { return cluster_; }
  const Traffic& GetTraffic(MessageType type) { return traffic_[type]; }
  void RunFor(Duration duration) { executor_.RunFor(duration); }
  void DelayPieces(Duration delay) { piece_delay_ = delay; }
  void DropRequests(std::optional<MessageType> type) { dropped_type_ = type; }

  void LimitLink(const std::string& host, double mbit_s) {
    links_.insert_or_assign(host,
                            Link{LinkQueue(mbit_s * 1e6 / 8), LinkQueue(mbit_s * 1e6 / 8), mbit_s * 1e6 / 8});
    traffic_.clear();
  }
  void LimitStorageLinks(double mbit_s) {
    for (uint32_t index = 0; index < kServerCount; ++index)
      LimitLink(fmt::format("storage{}", index), mbit_s);
  }

  void DrainServer(ServerId server) {
    for (const DiskInfo& disk : GetStatus().map.disks) {
      if (disk.server != server) continue;
      const SetDiskModeRequest request{.disk = disk.id, .mode = DiskMode::kDraining};
      EXPECT_OK(WaitForResult<SetDiskModeRequest::Reply>(
          executor_, [&](auto done) { client_.CallMetadata(request, {}, std::move(done)); }));
    }
  }

  void PutFile(uint64_t size) {
    const auto file = Open(client_, /*is_writable=*/true);
    RunLoop(size / kMiB, [&](size_t index, Callback<void> done) {
      file->Write(index * kMiB, zeros_, {}, std::move(done));
    });
    EXPECT_OK(WaitForResult<void>(executor_, [&](auto done) { file->Close({}, std::move(done)); }));
  }

  // Returns the time that it takes.
  Duration ReadFile(ClientCore& client, uint64_t size) {
    const auto file = Open(client, /*is_writable=*/false);
    const TimePoint start_time = executor_.GetTime();
    RunLoop(size / kMiB, [&](size_t index, Callback<void> done) {
      file->Read(index * kMiB, buffer_, {}, [done = std::move(done)](const Result<size_t>& length) mutable {
        done(length ? Result<void>() : ForwardError(length));
      });
    });
    return executor_.GetTime() - start_time;
  }

  ClusterStatus GetStatus() {
    return WaitForResult<ClusterStatus>(
               executor_,
               [&](auto done) { client_.CallMetadata(GetClusterStatusRequest(), {}, std::move(done)); })
        .value();
  }

  // Returns the time until `condition` holds, or `timeout`.
  Duration WaitForStatus(const std::function<bool(const ClusterStatus&)>& condition, Duration timeout) {
    const TimePoint start_time = executor_.GetTime();
    while (!condition(GetStatus()) && executor_.GetTime() - start_time < timeout) RunFor(100ms);
    return std::min(executor_.GetTime() - start_time, timeout);
  }
  Duration WaitForMigration(Duration timeout) {
    RunFor(2s);
    return WaitForStatus([](const ClusterStatus& status) { return status.migration.unencoded_bytes < kMiB; },
                         timeout);
  }
  void WaitForTraffic(MessageType type) {
    EXPECT_TRUE(executor_.RunUntil([&] { return traffic_[type].byte_count != 0; }, 10min));
  }

 private:
  struct Link {
    LinkQueue outgoing;
    LinkQueue incoming;
    double bytes_per_second = 0;
  };

  // The control lane has its own connection, so it passes the data that waits in the sender's sockets.
  Delivery ChooseDelivery(const Envelope& envelope) {
    Delivery delivery{.delay = kModelHopTime, .is_dropped = envelope.type == dropped_type_};
    if (envelope.type == WriteChunkRequest::kType && !envelope.is_reply &&
        envelope.source != envelope.destination)
      delivery.delay += piece_delay_;
    Traffic& traffic = traffic_[envelope.type];
    traffic.byte_count += envelope.size;
    if (envelope.size < 64 * kKiB || envelope.source == envelope.destination) return delivery;
    Duration link_time{};
    Duration queue_time{};
    for (const std::string_view host : {envelope.source, envelope.destination}) {
      const auto entry = links_.find(host);
      if (entry == links_.end()) continue;
      Link& link = entry->second;
      const Duration time = (host == envelope.source ? link.outgoing : link.incoming)
                                .Enqueue(envelope.size, executor_.GetTime());
      link_time = std::max(link_time, time);
      queue_time = std::max(queue_time, time - ConvertFromSeconds(envelope.size / link.bytes_per_second));
    }
    if (link_time > 0s) ++traffic.message_count;
    traffic.queue_time += queue_time;
    delivery.delay += link_time;
    return delivery;
  }

  std::shared_ptr<FileHandle> Open(ClientCore& client, bool is_writable) {
    const OpenRequest request{.path = {.path = "file"}, .is_writable = is_writable, .create = is_writable};
    return files_.emplace_back(WaitForResult<std::shared_ptr<FileHandle>>(executor_, [&](auto done) {
                                 client.Open(request, 0, {}, std::move(done));
                               }).value());
  }

  void RunLoop(size_t count, LoopStep step) {
    EXPECT_OK(WaitForResult<void>(
        executor_,
        [&](auto done) { RunConcurrentLoop(count, /*concurrency=*/16, std::move(step), std::move(done)); },
        1h));
  }

  ManualExecutor executor_;
  std::map<std::string, Link, std::less<>> links_;
  std::map<MessageType, Traffic> traffic_;
  std::optional<MessageType> dropped_type_;
  Duration piece_delay_{};
  const std::string zeros_ = std::string(kMiB, '\0');
  std::string buffer_ = zeros_;
  ModelCluster cluster_;
  ClientCore& client_ = cluster_.AddClient();
  std::vector<std::shared_ptr<FileHandle>> files_;
};

Duration ComputeLinkTime(uint64_t byte_count, double mbit_s) {
  return ConvertFromSeconds(byte_count * 8 / (mbit_s * 1e6));
}

// The window cannot be smaller than one piece, and keeps a second in flight while the first is in a server.
void ExpectShortQueue(LimitedLinkCluster& cluster, MessageType type, double mbit_s, Duration duration) {
  const LimitedLinkCluster::Traffic& traffic = cluster.GetTraffic(type);
  fmt::print("{} Mbit/s, type {}: {} MiB in {:.1f} s, with a mean queue of {} ms\n", mbit_s, type,
             traffic.byte_count / kMiB, ConvertToSeconds(duration), traffic.GetMeanQueueTime() / 1ms);
  EXPECT_LT(traffic.GetMeanQueueTime(), 100ms + ComputeLinkTime(2 * kMiB, mbit_s));
}

TEST(BackgroundLinkTest, MigrationSendsEachPieceOnceAndQueuesLittle) {
  constexpr uint64_t kSize = 256 * kMiB;
  for (const double mbit_s : {10, 100, 1000}) {
    SCOPED_TRACE(mbit_s);
    LimitedLinkCluster cluster;
    cluster.PutFile(kSize);
    cluster.LimitStorageLinks(mbit_s);
    const Duration timeout = 20s + ComputeLinkTime(3 * kSize, mbit_s);
    const Duration duration = cluster.WaitForMigration(timeout);
    EXPECT_LT(duration, timeout);
    EXPECT_LT(cluster.GetTraffic(ReadRequest::kType).byte_count, kSize * 1.05);
    // The parity adds half, and a disk that is the limit defers some pieces.
    EXPECT_LT(cluster.GetTraffic(WriteChunkRequest::kType).byte_count, kSize * 1.7);
    ExpectShortQueue(cluster, ReadRequest::kType, mbit_s, duration);
    ExpectShortQueue(cluster, WriteChunkRequest::kType, mbit_s, duration);
  }
}

TEST(BackgroundLinkTest, LatePiecesDoNotRestartASegment) {
  constexpr uint64_t kSize = 64 * kMiB;
  LimitedLinkCluster cluster;
  cluster.PutFile(kSize);
  // Each piece takes longer than its first timeout, and the last ones start after kUploadTimeout.
  cluster.DelayPieces(5s);
  EXPECT_LT(cluster.WaitForMigration(20min), 20min);
  EXPECT_LT(cluster.GetTraffic(ReadRequest::kType).byte_count, kSize * 1.05);
  EXPECT_LT(cluster.GetTraffic(WriteChunkRequest::kType).byte_count, 2 * kSize);
}

TEST(BackgroundLinkTest, StatusNamesAMigrationThatKeepsFailing) {
  LimitedLinkCluster cluster;
  cluster.PutFile(8 * kMiB);
  cluster.DropRequests(CreateChunkRequest::kType);
  cluster.WaitForStatus([](const ClusterStatus& status) { return !status.migration_failures.empty(); },
                        10min);
  const ClusterStatus status = cluster.GetStatus();
  ASSERT_FALSE(status.migration_failures.empty());
  EXPECT_THAT(status.migration_failures.front().message, testing::HasSubstr("cannot write"));
  cluster.DropRequests(std::nullopt);
  cluster.WaitForMigration(2min);
  cluster.RunFor(15s);
  EXPECT_TRUE(cluster.GetStatus().migration_failures.empty());
}

TEST(BackgroundLinkTest, ChunkRepairReadsEachPieceOnceAndQueuesLittle) {
  constexpr uint64_t kSize = 256 * kMiB;
  for (const double mbit_s : {20, 1000, 100000}) {
    SCOPED_TRACE(mbit_s);
    LimitedLinkCluster cluster;
    cluster.PutFile(kSize);
    cluster.WaitForMigration(1min);
    cluster.LimitStorageLinks(mbit_s);
    cluster.cluster().StopServer(ServerId{0});
    cluster.WaitForTraffic(ReadChunkRequest::kType);
    const Duration timeout = 20s + ComputeLinkTime(2 * kSize, mbit_s);
    const Duration duration = cluster.WaitForStatus(
        [](const ClusterStatus& status) { return status.stripes.incomplete_member_count == 0; }, timeout);
    EXPECT_LT(duration, timeout);
    EXPECT_LT(cluster.GetTraffic(ReadChunkRequest::kType).byte_count, kSize * 1.05);
    ExpectShortQueue(cluster, ReadChunkRequest::kType, mbit_s, duration);
  }
}

TEST(BackgroundLinkTest, BackfillQueuesLittle) {
  constexpr uint64_t kSize = 512 * kMiB;
  for (const double mbit_s : {20, 400, 100000}) {
    SCOPED_TRACE(mbit_s);
    LimitedLinkCluster cluster(/*has_migration=*/false);
    cluster.PutFile(kSize);
    cluster.LimitStorageLinks(mbit_s);
    cluster.cluster().StopServer(ServerId{0});
    cluster.WaitForTraffic(FetchRequest::kType);
    const auto is_repaired = [](const ClusterStatus& status) {
      return std::ranges::all_of(status.map.groups,
                                 [](const GroupInfo& group) { return group.CountSyncedMembers() == 2; });
    };
    const Duration timeout = 20s + ComputeLinkTime(kSize / 2, mbit_s);
    const Duration duration = cluster.WaitForStatus(is_repaired, timeout);
    EXPECT_LT(duration, timeout);
    ExpectShortQueue(cluster, FetchRequest::kType, mbit_s, duration);
  }
}

// The drained server is the source for many disks, or each other server's disks all receive.
TEST(BackgroundLinkTest, BackfillsOfManyDisksShareTheirServersLink) {
  constexpr uint64_t kSize = 512 * kMiB;
  constexpr double kMbitS = 15;
  for (const std::string host : {"storage0", "storage1"}) {
    SCOPED_TRACE(host);
    LimitedLinkCluster cluster(/*has_migration=*/false, /*disks_per_shard=*/6, /*shard_count=*/2);
    cluster.PutFile(kSize);
    cluster.LimitLink(host, kMbitS);
    cluster.DrainServer(ServerId{0});
    const auto is_drained = [](const ClusterStatus& status) {
      return std::ranges::none_of(status.map.disks,
                                  [](const DiskInfo& disk) { return disk.mode == DiskMode::kDraining; });
    };
    const Duration timeout = 20s + ComputeLinkTime(kSize / 2, kMbitS);
    const Duration duration = cluster.WaitForStatus(is_drained, timeout);
    EXPECT_LT(duration, timeout);
    EXPECT_LT(cluster.GetTraffic(FetchRequest::kType).byte_count, 1.3 * 2 * kSize / kServerCount);
    ExpectShortQueue(cluster, FetchRequest::kType, kMbitS, duration);
  }
}

TEST(BackgroundLinkTest, ClientWithAFullLinkDecodesAlmostNothing) {
  constexpr uint64_t kSize = 128 * kMiB;
  LimitedLinkCluster cluster;
  cluster.PutFile(kSize);
  cluster.WaitForMigration(1min);
  uint32_t client_index = 0;
  for (const double mbit_s : {40, 70, 200}) {
    SCOPED_TRACE(mbit_s);
    ClientCore& client = cluster.cluster().AddClient();
    cluster.LimitLink(fmt::format("client{}", ++client_index), mbit_s);
    const Duration duration = cluster.ReadFile(client, kSize);
    const uint64_t byte_count = cluster.GetTraffic(ReadChunkRequest::kType).byte_count;
    fmt::print("{} Mbit/s: {} MiB in {:.1f} s\n", mbit_s, byte_count / kMiB, ConvertToSeconds(duration));
    EXPECT_LT(byte_count, kSize * 1.1);
  }
}

}  // namespace
}  // namespace fairfs
