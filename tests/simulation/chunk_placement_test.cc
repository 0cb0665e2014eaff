// The failure domains in which chunks really are, while disks, racks and pools change.
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "admin/stripe_health.h"
#include "common/test_support.h"
#include "erasure/set_placement.h"
#include "protocol/pools.h"
#include "simulation/encoded_files.h"

namespace fairfs {
namespace {

constexpr Duration kStepInterval = 250ms;

class ChunkPlacementTest : public testing::Test {
 protected:
  // Host i is in `racks[i]`. Those from `running_count` on start later, as added servers.
  void StartCluster(const std::vector<std::string>& racks, size_t running_count,
                    std::optional<ErasureCode> code, uint64_t seed = 1) {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
    files_.reset();
    read_delays_.clear();
    is_redundancy_reduced_ = is_rack_changed_ = false;
    cluster_.emplace(seed, ClusterOptions{.storage_host_count = static_cast<uint32_t>(racks.size()),
                                          .metadata_host_count = 1,
                                          .client_host_count = 0,
                                          .disk = {.size = 32 * kMiB}});
    for (size_t index = 0; index < racks.size(); ++index) {
      GetHost(index).Kill();
      GetHost(index).SetFailureDomain(racks[index]);
      if (index < running_count) GetHost(index).Start();
    }
    cluster_->network().AddDeliveryFilter([this](const Envelope& envelope, Delivery& delivery) {
      if (envelope.type == ReadChunkRequest::kType && !envelope.is_reply)
        delivery.delay += read_delays_[std::string(envelope.source)];
    });
    cluster_->scheduler().RunFor(8s);
    if (code) {
      ASSERT_OK(cluster_->SetPoolCode("capacity", *code));
    }
    cluster_->scheduler().RunFor(2s);
    files_.emplace(*cluster_);
    for (int count = 0; count < 8; ++count)
      ASSERT_OK(files_->WriteFile(count % 4 == 0 ? kKiB : 1 + Draw(600 * kKiB)));
  }

  uint64_t Draw(uint64_t limit) { return cluster_->random().DrawBelow(limit); }
  StorageHost& GetHost(size_t index) { return cluster_->storage_hosts().at(index); }
  ClusterStatus GetStatus() { return cluster_->GetStatus().value(); }
  std::vector<std::string> ListProblems() {
    std::vector<std::string> problems;
    DescribeStripes(GetStatus(), problems);
    return problems;
  }
  // Returns the host's newest disk.
  DiskInfo GetDisk(size_t host) {
    const ClusterMap map = GetStatus().map;
    return *std::ranges::find(map.disks.rbegin(), map.disks.rend(), ServerId(host), &DiskInfo::server);
  }

  // Returns once the leader has registered the new run.
  void RestartHost(size_t index) {
    GetHost(index).Kill();
    GetHost(index).Start();
    cluster_->scheduler().RunFor(2s);
  }

  void ReplaceDisk(size_t index) {
    is_redundancy_reduced_ = true;
    GetHost(index).CutPower();
    GetHost(index).disks()[0].Wipe();
    RestartHost(index);
  }

  void ChangeRack(size_t index, const std::string& rack) {
    is_redundancy_reduced_ = is_rack_changed_ = true;
    GetHost(index).SetFailureDomain(rack);
    RestartHost(index);
  }

  void ChangePool(size_t index, const std::string& pool) {
    GetHost(index).SetPool(pool);
    RestartHost(index);
  }

  // Returns a stripe that the failure of one rack would destroy, from the disks' contents and not the map.
  std::optional<std::string> FindExposedStripe() {
    std::map<ChunkId, std::set<std::string>> chunk_racks;
    for (const DiskInfo& disk : GetStatus().map.disks) {
      if (!disk.is_up || disk.mode == DiskMode::kRemoved) continue;
      const auto page = cluster_->CallServer(disk.address, ListChunksRequest{disk.id});
      for (const ChunkSummary& chunk : page.value_or(ListChunksReply()).chunks) {
        if (chunk.IsWhole()) chunk_racks[chunk.id].insert(GetHost(disk.server.value).failure_domain());
      }
    }
    for (const EncodedFile& file : files_->committed_files()) {
      const std::vector<ChunkSize> chunks = BaseMap(file.attempt.base).ListChunks();
      for (const StorageHost& host : cluster_->storage_hosts()) {
        std::map<CodeSetId, uint32_t> lost_counts;
        for (const auto& [id, length] : chunks) {
          const std::set<std::string>& racks = chunk_racks[id];
          if (racks.size() == racks.count(host.failure_domain()) &&
              ++lost_counts[id.set] > file.attempt.base.code.parity_count)
            return fmt::format("rack {} would destroy the stripe of {}", host.failure_domain(),
                               FormatChunkId(id));
        }
      }
    }
    return std::nullopt;
  }

  // Fails as soon as a move or a repair is aimed at a rack that holds another member.
  Result<void> CheckMembersAreApart() {
    const ClusterMap map = GetStatus().map;
    for (const CodeSetTable& table : map.code_tables) {
      for (size_t index = 0; table.is_used && index < table.sets.size(); ++index) {
        if (GetMaxMembersPerDomain(map, table.sets[index], HolderFilter::kCurrentAndUp) > 1)
          return MakeError(ErrorCode::kCorrupt, "code set {}.{} has two members in one rack", table.id,
                           index);
      }
    }
    return {};
  }

  // Only a failure or a changed rack may expose a stripe, and the status must then have a problem.
  Result<void> RunCheckedStep() {
    const bool was_reported = !ListProblems().empty();
    if (!is_rack_changed_) FAIRFS_RETURN_IF_ERROR(CheckMembersAreApart());
    const std::optional<std::string> exposure = FindExposedStripe();
    if (exposure && !is_redundancy_reduced_)
      return MakeError(ErrorCode::kCorrupt, "without any failure, {}", *exposure);
    if (exposure && !was_reported && ListProblems().empty())
      return MakeError(ErrorCode::kCorrupt, "the status has no problem, but {}", *exposure);
    cluster_->scheduler().RunFor(kStepInterval);
    return {};
  }

  Result<void> RunChecked(Duration duration) {
    for (Duration time{}; time < duration; time += kStepInterval) FAIRFS_RETURN_IF_ERROR(RunCheckedStep());
    return {};
  }

  Result<void> WaitUntil(const std::function<bool()>& condition) {
    for (Duration time{}; !condition(); time += kStepInterval) {
      if (time > 10min) {
        return MakeError(ErrorCode::kDeadlineExceeded, "timeout with the problems [{}]",
                         fmt::join(ListProblems(), "; "));
      }
      FAIRFS_RETURN_IF_ERROR(RunCheckedStep());
    }
    return {};
  }

  Result<void> WaitUntilHealthy() {
    return WaitUntil([&] { return ListProblems().empty(); });
  }

  // Waits as `fairfs status --wait` does, and then checks every chunk.
  Result<void> WaitUntilSettled() {
    FAIRFS_RETURN_IF_ERROR(WaitUntil([&] {
      const StripeHealth health = GetStatus().stripes;
      return !health.has_pending_moves && health.incomplete_member_count == 0 && ListProblems().empty();
    }));
    FAIRFS_RETURN_IF_ERROR(RunCheckedStep());
    is_redundancy_reduced_ = is_rack_changed_ = false;
    return files_->CheckComplete();
  }

  void RunRandomChanges(uint64_t seed);

  std::optional<SimulatedCluster> cluster_;
  std::optional<EncodedFiles> files_;
  std::map<std::string, Duration> read_delays_;  // By host: they stretch its moves and repairs.
  bool is_redundancy_reduced_ = false;
  bool is_rack_changed_ = false;
};

TEST_F(ChunkPlacementTest, RebalancingKeepsOutOfTheRackThatAnotherMemberIsLeaving) {
  StartCluster({"a", "b", "c", "a", "b", "c"}, 2, ErasureCode{1, 1});
  for (const size_t index : {2, 5}) read_delays_[GetHost(index).name()] = 15s;
  for (size_t index = 2; index < 6; ++index) RestartHost(index);
  EXPECT_OK(WaitUntilSettled());
}

TEST_F(ChunkPlacementTest, RepairKeepsOutOfTheRackThatAnotherMemberIsLeaving) {
  StartCluster({"a", "b", "c"}, 2, ErasureCode{1, 1});
  read_delays_[GetHost(2).name()] = 15s;
  RestartHost(2);
  ASSERT_OK(WaitUntil([&] { return GetStatus().stripes.remaining_bytes != 0; }));
  ReplaceDisk(1);
  ASSERT_OK(WaitUntilHealthy());
  EXPECT_EQ(FindExposedStripe(), std::nullopt);
  read_delays_.clear();
  EXPECT_OK(WaitUntilSettled());
}

TEST_F(ChunkPlacementTest, ChangedRackIsReportedUntilTheMembersHaveMovedApart) {
  StartCluster({"a", "b", "c", "d"}, 4, ErasureCode{2, 1});
  for (const StorageHost& host : cluster_->storage_hosts()) read_delays_[host.name()] = 2s;
  ChangeRack(1, "a");
  EXPECT_NE(FindExposedStripe(), std::nullopt);
  EXPECT_FALSE(ListPlacementProblems(GetStatus().map).empty());
  EXPECT_OK(WaitUntilSettled());
}

TEST_F(ChunkPlacementTest, TooFewRacksRefuseCommitsAndStillAllowRepairs) {
  StartCluster({"a", "b", "c"}, 3, ErasureCode{2, 1});
  ChangeRack(1, "a");
  ASSERT_OK(RunChecked(40s));
  EXPECT_EQ(ListPlacementProblems(GetStatus().map).size(), 2);
  EXPECT_ERROR(files_->WriteFile(100 * kKiB), ErrorCode::kWouldBlock);
  ReplaceDisk(1);
  ASSERT_OK(RunChecked(20s));
  EXPECT_OK(files_->CheckComplete());
  ChangeRack(1, "b");
  EXPECT_OK(WaitUntilSettled());
  EXPECT_OK(files_->WriteFile(100 * kKiB));
}

TEST_F(ChunkPlacementTest, NamedRacksNarrowTheDefaultCodeAndSpreadTheOldChunks) {
  StartCluster({"0", "1", "2", "3", "4", "5", "6"}, 7, std::nullopt);
  ASSERT_EQ(files_->committed_files().front().attempt.base.code, (ErasureCode{4, 2}));
  const std::array racks = {"a", "a", "a", "b", "b", "c", "c"};
  for (size_t index = 0; index < racks.size(); ++index) ChangeRack(index, racks.at(index));
  ASSERT_OK(RunChecked(1min));
  ASSERT_OK(files_->WriteFile(100 * kKiB));
  EXPECT_LE(files_->committed_files().back().attempt.base.code.GetWidth(), 3);
  EXPECT_EQ(FindExposedStripe(), std::nullopt);
  EXPECT_FALSE(ListProblems().empty());
}

TEST_F(ChunkPlacementTest, ChunksAreRebuiltAndDrainedAfterTheirDisksHaveChangedThePool) {
  StartCluster({"a", "b", "c", "d", "e"}, 5, ErasureCode{2, 1});
  for (size_t index = 0; index < 5; ++index) ChangePool(index, "renamed");
  ASSERT_OK(WaitUntilSettled());
  ReplaceDisk(0);
  ASSERT_OK(WaitUntilSettled());
  ASSERT_OK(cluster_->SetDiskMode(GetDisk(1).id, DiskMode::kDraining));
  ASSERT_OK(WaitUntil([&] { return GetDisk(1).mode == DiskMode::kRemoved; }));
  EXPECT_OK(WaitUntilSettled());
}

TEST_F(ChunkPlacementTest, DiskThatJoinsAnotherPoolHandsItsChunksToTheOldOne) {
  StartCluster({"a", "b", "c", "d", "e"}, 5, ErasureCode{2, 1});
  ChangePool(0, "other");
  ASSERT_OK(WaitUntilSettled());
  const CodeTableId table = files_->committed_files().front().attempt.base.sets.table;
  EXPECT_EQ(std::ranges::count(ListMemberDisks(*GetStatus().map.FindCodeTable(table)), GetDisk(0).id), 0);
}

TEST_F(ChunkPlacementTest, BaseWithoutAnyChunkCountsAsLostUntilItsFileIsDeleted) {
  StartCluster({"a", "b"}, 2, ErasureCode{1, 1});
  const std::vector<DiskId> lost_disks = {GetDisk(0).id, GetDisk(1).id};
  for (StorageHost& host : cluster_->storage_hosts()) host.CutPower();
  for (size_t index = 0; index < 2; ++index) ReplaceDisk(index);
  cluster_->metadata_hosts().front().Kill();
  cluster_->metadata_hosts().front().Start();
  cluster_->scheduler().RunFor(20s);
  EXPECT_GT(GetStatus().stripes.lost_count, 0);
  ASSERT_OK(cluster_->AcceptChunkLoss(lost_disks));
  ASSERT_OK(WaitUntil([&] { return GetStatus().stripes.incomplete_member_count == 0; }));
  cluster_->scheduler().RunFor(20s);
  uint64_t stripe_count = 0;
  for (const EncodedFile& file : files_->committed_files()) stripe_count += file.attempt.base.sets.set_count;
  EXPECT_EQ(GetStatus().stripes.lost_count, stripe_count);

  const ClusterMap map = GetStatus().map;
  for (const GroupInfo& group : map.groups) std::ignore = cluster_->AcceptLoss(map, group.id);
  while (!files_->committed_files().empty())
    ASSERT_OK(files_->DeleteFile(files_->committed_files().front().name));
  EXPECT_OK(WaitUntilHealthy());
}

// Each rack starts with one server. Changes overlap, except that a disk fails only while the status is
// healthy.
void ChunkPlacementTest::RunRandomChanges(uint64_t seed) {
  const ErasureCode code = std::array{ErasureCode{1, 1}, ErasureCode{2, 1}, ErasureCode{2, 2}}.at(seed % 3);
  const size_t rack_count = code.GetWidth() + 1;
  std::vector<std::string> racks;
  racks.reserve(2 * rack_count);
  for (size_t index = 0; index < 2 * rack_count; ++index) racks.push_back(std::to_string(index % rack_count));
  size_t running_count = code.GetWidth();
  ASSERT_NO_FATAL_FAILURE(StartCluster(racks, running_count, code, seed));
  for (const StorageHost& host : cluster_->storage_hosts())
    read_delays_[host.name()] = Draw(2) == 0 ? 0s : cluster_->random().DrawDuration(100ms, 5s);
  bool is_pool_renamed = false;
  for (int round = 0; round < 6; ++round) {
    const size_t index = Draw(running_count);
    const uint64_t kind = Draw(6);
    // The first server of each rack keeps its rack and its disk, so that the code always has enough racks.
    const bool is_spare = index >= rack_count;
    spdlog::info("change {} of host {}", kind, index);
    if (kind <= 1 || (kind <= 3 && !is_spare)) {
      for (uint64_t count = 1 + Draw(3); count != 0 && running_count < racks.size(); --count)
        RestartHost(running_count++);
    } else if (kind == 2) {
      std::ignore = cluster_->SetDiskMode(GetDisk(index).id, DiskMode::kDraining);
    } else if (kind == 3) {
      ChangeRack(index, racks[Draw(rack_count)]);
    } else if (kind == 4) {
      ASSERT_OK(WaitUntilHealthy());
      ReplaceDisk(index);
    } else if (!std::exchange(is_pool_renamed, true)) {
      for (StorageHost& host : cluster_->storage_hosts()) host.SetPool("renamed");
      for (size_t host = 0; host < running_count; ++host) RestartHost(host);
    }
    ASSERT_OK(RunChecked(cluster_->random().DrawDuration(1s, 60s)));
    std::ignore = files_->WriteFile(1 + Draw(100 * kKiB));
  }
  read_delays_.clear();
  ASSERT_OK(WaitUntilSettled());
}

TEST_F(ChunkPlacementTest, NoRackHoldsTooMuchOfAStripeUnlessTheStatusSaysSo) {
  const char* first_seed = std::getenv("FAIRFS_PLACEMENT_FIRST_SEED");
  const char* seed_count = std::getenv("FAIRFS_PLACEMENT_SEED_COUNT");
  const uint64_t first = first_seed == nullptr ? 1 : std::stoull(first_seed);
  for (uint64_t seed = first; seed < first + (seed_count == nullptr ? 9 : std::stoull(seed_count)); ++seed) {
    SCOPED_TRACE(seed);
    RunRandomChanges(seed);
  }
}

}  // namespace
}  // namespace fairfs
