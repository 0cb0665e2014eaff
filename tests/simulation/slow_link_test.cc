// The cluster's own traffic on links that are slow or have a long queue. See journal/map-distribution.md.
#include "fakes/link_queue.h"
#include "fakes/manual_executor.h"
#include "model_cluster.h"
#include "simulation/scenario.h"

namespace fairfs {
namespace {

struct ClusterShape {
  uint32_t server_count = 6;
  uint32_t shard_count = 2;
  uint32_t disks_per_shard = 2;
  uint32_t flash_per_server = 0;
  uint32_t file_count = 8;
  double leader_bits_per_second = 4e6;
};

// A cluster with written files, whose leader has a limited link.
class LimitedLeaderCluster {
 public:
  explicit LimitedLeaderCluster(const ClusterShape& shape)
      : shape_(shape),
        link_(shape.leader_bits_per_second / 8),
        cluster_(executor_, executor_,
                 {.flash_per_server = shape.flash_per_server, .flash_size = 64 * kGiB}) {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
    cluster_.network().SetDeliveryPolicy([this](const Envelope& envelope) {
      const bool is_limited = envelope.source == "metadata" && envelope.destination != "observer";
      const Duration queue_time = is_limited ? link_.Enqueue(envelope.size, executor_.GetTime()) : Duration();
      if (is_limited && envelope.type == FetchMapRequest::kType) map_bytes_ += envelope.size;
      return Delivery{.delay = kModelHopTime + queue_time};
    });
    for (uint32_t index = 0; index < shape.server_count; ++index)
      cluster_.AddServer(shape.shard_count, shape.disks_per_shard, 64 * kGiB, {200 * kMiB});
    executor_.RunFor(5s);
    ClientCore& client = cluster_.AddClient();
    for (uint32_t index = 0; index < shape.file_count; ++index) {
      const OpenRequest request{.path = {.path = std::to_string(index)}, .is_writable = true, .create = true};
      files_.push_back(WaitForResult<std::shared_ptr<FileHandle>>(executor_, [&](auto done) {
                         client.Open(request, 0, {}, std::move(done));
                       }).value());
    }
    WriteFiles();
  }

  const LinkQueue& link() const { return link_; }
  uint64_t map_bytes() const { return map_bytes_; }
  void RunFor(Duration duration) { executor_.RunFor(duration); }

  ClusterMap FetchMap() {
    ClusterMap map;
    map.ApplyUpdate(WaitForResult<ClusterMapUpdate>(executor_, [&](auto done) {
                      SendRequest(*observer_, "metadata:1", GetClusterMapRequest(), 1s, std::move(done));
                    }).value());
    return map;
  }

  // Writes to many segments of every file, and so to all disks.
  void WriteFiles() {
    size_t pending_count = 0;
    for (const auto& file : files_) {
      for (uint64_t index = 0; index < 64; ++index) {
        ++pending_count;
        file->Write(index * (64 * kGiB + kMiB), data_, {}, [&](const Result<void>& written) {
          EXPECT_OK(written);
          --pending_count;
        });
      }
    }
    while (pending_count != 0) executor_.RunFor(100ms);
  }

  // Returns the time from the start until every group has two full copies and every shard knows that.
  Duration RestartStorageServers() {
    for (uint32_t index = 0; index < shape_.server_count; ++index) cluster_.StopServer(ServerId{index});
    executor_.RunFor(3s);
    const size_t first_shard_index = cluster_.shards().size();
    const TimePoint start_time = executor_.GetTime();
    for (uint32_t index = 0; index < shape_.server_count; ++index) cluster_.StartServer(ServerId{index});
    while (executor_.GetTime() - start_time < 60s) {
      executor_.RunFor(500ms);
      const ClusterMap map = FetchMap();
      const auto is_complete = [](const GroupInfo& group) {
        return !group.is_merging && group.CountSyncedMembers() == 2;
      };
      const auto is_current = [&](const StorageShard& shard) { return shard.map().version == map.version; };
      if (std::ranges::all_of(map.disks, &DiskInfo::is_up) && std::ranges::all_of(map.groups, is_complete) &&
          std::all_of(cluster_.shards().begin() + static_cast<ptrdiff_t>(first_shard_index),
                      cluster_.shards().end(), is_current)) {
        break;
      }
    }
    return executor_.GetTime() - start_time;
  }

 private:
  const ClusterShape shape_;
  ManualExecutor executor_;
  LinkQueue link_;
  uint64_t map_bytes_ = 0;
  ModelCluster cluster_;
  const std::unique_ptr<Transport> observer_ = cluster_.network().CreateTransport(executor_, "observer");
  const std::string data_ = std::string(4 * kKiB, 'x');
  std::vector<std::shared_ptr<FileHandle>> files_;
};

// Returns how many copies of the map the leader has sent for each server.
double CheckRestart(const ClusterShape& shape) {
  LimitedLeaderCluster cluster(shape);
  const uint64_t first_map_bytes = cluster.map_bytes();
  const Duration restart_time = cluster.RestartStorageServers();
  EXPECT_LT(restart_time, 30s);
  EXPECT_LT(cluster.link().max_message_size(), kMiB);
  const ClusterMap map = cluster.FetchMap();
  const double copy_count =
      static_cast<double>(cluster.map_bytes() - first_map_bytes) / Encode(map).size() / shape.server_count;
  fmt::print("{} disks, {} groups, a map of {} bytes: {:.1f} s and {:.1f} copies for each server\n",
             map.disks.size(), map.groups.size(), Encode(map).size(), ConvertToSeconds(restart_time),
             copy_count);
  cluster.WriteFiles();
  return copy_count;
}

TEST(SlowLeaderLinkTest, RestartSendsEachServerAFewCopiesOfTheMapAsShardsAndDisksDouble) {
  for (const uint32_t shard_count : {2, 4, 8}) EXPECT_LT(CheckRestart({.shard_count = shard_count}), 6);
}

// Takes minutes, and 1,664 disks' memory.
TEST(SlowLeaderLinkTest, DISABLED_ClusterOfTheLabRestarts) {
  EXPECT_LT(CheckRestart({.server_count = 64,
                          .shard_count = 8,
                          .disks_per_shard = 3,
                          .flash_per_server = 2,
                          .file_count = 64,
                          .leader_bits_per_second = 1e9}),
            6);
}

TEST(SlowLeaderLinkTest, RecordsOfLogSequencesAreNotSentToShards) {
  LimitedLeaderCluster cluster({});
  cluster.RunFor(20s);
  const ClusterMap before = cluster.FetchMap();
  cluster.WriteFiles();
  cluster.RunFor(20s);
  const ClusterMap after = cluster.FetchMap();
  const auto sum_floors = [](const ClusterMap& map) {
    uint64_t sum = 0;
    for (const DiskInfo& disk : map.disks) sum += disk.sequence_floor;
    return sum;
  };
  EXPECT_GT(sum_floors(after), sum_floors(before));
  EXPECT_THAT(after.GetChangesSince(before.version).disks, testing::IsEmpty());
}

class LongQueueTest : public Scenario {
 protected:
  // Everything that a storage host sends waits in a queue that grows to `queue_time` within 2 s.
  void FillQueues(Duration queue_time) {
    cluster_->network().AddDeliveryFilter([this, queue_time, start_time = cluster_->scheduler().GetTime()](
                                              const Envelope& envelope, Delivery& delivery) {
      if (!are_queues_full_ || !envelope.source.starts_with("storage")) return;
      const Duration age = cluster_->scheduler().GetTime() - start_time;
      delivery.delay += queue_time * (std::min<Duration>(age, 2s) / 1ms) / 2000;
      // A lost packet holds back the later ones until it has been sent again.
      if (age % 10s > 8s) delivery.delay += 10s - age % 10s;
    });
    RunFor(5s);
  }

  bool are_queues_full_ = true;
};

TEST_F(LongQueueTest, LateRepliesCauseNoFailover) {
  StartCluster();
  const Epoch epoch = cluster_->GetStatus()->map.FindGroup(group_)->epoch;
  FillQueues(1s);
  RunFor(30s);
  are_queues_full_ = false;
  EXPECT_EQ(cluster_->WaitUntilSettled()->map.FindGroup(group_)->epoch, epoch);
  ExpectData(0, first_write_);
}

TEST_F(LongQueueTest, ReadsAndWritesContinueAlthoughEveryLeaseArrivesExpired) {
  StartCluster();
  FillQueues(500ms);
  for (uint32_t round = 0; round < 12; ++round) {
    const OperationId write = Run(round % 3, MakeWrite(), 10s).id;
    EXPECT_THAT(Run((round + 1) % 3, MakeRead(), 10s).runs, testing::ElementsAre(DataRun{0, kLength, write}));
  }
}

TEST_F(LongQueueTest, ReplacedMemberReturnsNoOldDataWithALateLease) {
  StartCluster();
  FillQueues(500ms);
  CutLinks(*primary_, [&](const SimulatedHost& peer) { return &peer != &GetClient(1); });
  std::vector<OperationId> reads;
  const OperationId write = Submit(0, MakeWrite());
  for (int round = 0; round < 150; ++round) {
    reads.push_back(Submit(1, MakeRead()));
    RunFor(100ms);
  }
  ASSERT_TRUE(ExpectSuccess(write).IsSuccessful());
  HealNetwork();
  for (const OperationId read : reads) ExpectSuccess(read);  // TearDown checks what they have returned.
}

TEST_F(LongQueueTest, ServerThatGetsNoMapFromTheLeaderAsksAnotherServer) {
  StartCluster();
  cluster_->network().AddDeliveryFilter([this](const Envelope& envelope, Delivery& delivery) {
    delivery.is_dropped |= envelope.type == FetchMapRequest::kType &&
                           envelope.source.starts_with("metadata") &&
                           envelope.destination == secondary_->name();
  });
  primary_->Kill();
  ExpectData(1, Run(0, MakeWrite(), 15s).id);
}

TEST_F(LongQueueTest, FailoverIsPromptAgainOnceTheQueuesAreEmpty) {
  StartCluster();
  FillQueues(1s);
  are_queues_full_ = false;
  RunFor(3s);
  primary_->CutPower();
  const Operation write = Run(0, MakeWrite());
  EXPECT_LT(write.end_time - write.start_time, 3s);
}

}  // namespace
}  // namespace fairfs
