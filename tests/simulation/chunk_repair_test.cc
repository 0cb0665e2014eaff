// The repair, scrub, movement and collection of chunks. See journal/chunk-repair.md.
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "common/test_support.h"
#include "erasure/set_health.h"
#include "protocol/chunk_repair_messages.h"
#include "replication/group_recovery.h"
#include "simulation/encoded_files.h"

namespace fairfs {
namespace {

constexpr ErasureCode kCode{4, 2};

class ChunkRepairTest : public testing::Test {
 protected:
  void StartCluster(uint32_t host_count, uint64_t seed = 1, ClusterOptions options = {},
                    size_t file_count = 6) {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
    files_.reset();
    options.storage_host_count = host_count;
    options.client_host_count = 0;
    options.disk.size = 16 * kMiB;
    options.erasure_code = kCode;
    cluster_.emplace(seed, options);
    cluster_->network().InterceptOutgoing([this](const InterceptedCall& call) {
      repair_read_count_ += call.request.type == ReadChunkRequest::kType && call.host != "admin";
      if (on_call_) on_call_(call);
    });
    ASSERT_OK(cluster_->WaitUntilSettled());
    files_.emplace(*cluster_);
    // Some are too small to use every member.
    for (size_t index = 0; index < file_count; ++index) ASSERT_OK(files_->WriteFile(DrawFileSize()));
  }

  uint64_t Draw(uint64_t limit) { return cluster_->random().DrawBelow(limit); }
  uint64_t DrawFileSize() { return 1 + Draw(Draw(4) == 0 ? 20 * kKiB : 600 * kKiB); }
  StorageHost& GetHost(size_t index) { return cluster_->storage_hosts().at(index); }
  ClusterMap GetMap() { return cluster_->GetStatus().value().map; }
  StripeHealth GetHealth() { return cluster_->GetStatus().value().stripes; }
  void RunFor(Duration duration) { cluster_->scheduler().RunFor(duration); }

  ChunkId GetFirstChunk() {
    return BaseMap(files_->committed_files().front().attempt.base).ListChunks().front().id;
  }
  DiskId GetDisk(const ChunkId& id) { return FindCodeSet(GetMap(), id.set)->members[id.member_index].disk; }
  StorageHost& GetHost(const ChunkId& id) { return GetHost(GetMap().FindDisk(GetDisk(id))->server.value); }
  // Returns the hosts of the first file's first data chunk, and of its parity chunks.
  std::vector<StorageHost*> ListFirstStripeHosts() {
    const ChunkId id = GetFirstChunk();
    return {&GetHost(id), &GetHost({id.set, id.base, 4}), &GetHost({id.set, id.base, 5})};
  }

  static void WipeHost(StorageHost& host) {
    host.CutPower();
    for (SimulatedDisk& disk : host.disks()) disk.Wipe();
    host.Start();
  }

  void CorruptChunk(const ChunkId& id, uint64_t offset = 0) {
    const CodedPiece chunk = files_->MakeChunk(BaseMap(files_->committed_files().front().attempt.base), id);
    MemoryImage& image = GetHost(id).disks()[0].image();
    const size_t address = image.Read(0, image.GetSize()).view().find(chunk.data.view().substr(offset, 64));
    ASSERT_NE(address, std::string::npos);
    image.Corrupt(address);
  }

  bool WaitUntil(const std::function<bool()>& condition, Duration timeout) {
    const TimePoint deadline = cluster_->scheduler().GetTime() + timeout;
    while (!condition()) {
      if (cluster_->scheduler().GetTime() > deadline) return false;
      RunFor(500ms);
    }
    return true;
  }

  // Waits until the status is healthy, and every member is complete and on a disk that is up.
  Result<void> WaitForRepair() {
    RunFor(3s);
    const auto is_repaired = [&] {
      const ClusterStatus status = cluster_->GetStatus().value();
      const ClusterMap& map = status.map;
      return status.stripes.unaudited_disk_count + status.stripes.degraded_count == 0 &&
             std::ranges::all_of(map.code_tables, [&](const CodeSetTable& table) {
               return !table.is_used || std::ranges::all_of(table.sets, [&](const CodeSet& set) {
                 return CountUnavailableMembers(map, set) == 0 &&
                        std::ranges::none_of(set.members, &CodeSetMember::is_incomplete);
               });
             });
    };
    if (!WaitUntil(is_repaired, 3min))
      return MakeError(ErrorCode::kDeadlineExceeded, "the repair has not ended");
    return files_->CheckComplete();
  }

  bool WaitForCollection() {
    return WaitUntil([&] { return files_->CountSurplusChunks().value_or(-1) == 0; }, 3min);
  }

  // Returns the ranges that a chunk of the first file lacks on its member's disk, and checks its other bytes.
  std::vector<ByteRange> ListDamagedRanges(const ChunkId& id) {
    const EncodedFile& file = files_->committed_files().front();
    const Buffer expected = files_->MakeChunk(BaseMap(file.attempt.base), id).data;
    const ReadChunkRequest request{.disk = GetDisk(id),
                                   .chunk = id,
                                   .file = file.attempt.file,
                                   .tag = {kRepairJob},
                                   .length = static_cast<uint32_t>(expected.size()),
                                   .accepts_damage = true};
    const auto reply = cluster_->WaitForCallback<WithPayload<ReadChunkReply>>([&](auto done) {
      SendRequest(files_->transport(), GetHost(id).GetAddress(), Lane::kData, request, Buffer(), 10s,
                  std::move(done));
    });
    EXPECT_OK(reply);
    if (!reply) return {};
    std::string actual(reply->payload.view());
    actual.resize(expected.size());
    for (const auto [begin, end] : reply->body.damaged_ranges)
      actual.replace(begin, end - begin, expected.view().substr(begin, end - begin));
    EXPECT_TRUE(actual == expected.view());
    return reply->body.damaged_ranges;
  }

  // Writes one stripe with chunks of 16 blocks, and returns three of its chunks.
  std::vector<ChunkId> StartWithOneStripe() {
    StartCluster(10, /*seed=*/1, {}, /*file_count=*/0);
    files_->options().geometry = {64 * kKiB, 64 * kKiB, 64 * kKiB};
    EXPECT_OK(files_->WriteFile(256 * kKiB));
    RunFor(1s);
    const ChunkId id = GetFirstChunk();
    return {id, {id.set, id.base, 1}, {id.set, id.base, 2}};
  }

  void DrainChunk(const ChunkId& id) {
    const DiskId disk = GetDisk(id);
    StorageHost& host = GetHost(id);
    ASSERT_OK(cluster_->SetDiskMode(disk, DiskMode::kDraining));
    ASSERT_TRUE(WaitUntil([&] { return GetMap().FindDisk(disk)->mode == DiskMode::kRemoved; }, 1min));
    host.Kill();
  }

  // Returns the chunks that any disk has sealed with lost blocks.
  size_t CountPartialChunks() {
    size_t count = 0;
    for (const DiskInfo& disk : GetMap().disks) {
      if (!disk.is_up) continue;
      count +=
          std::ranges::count_if(cluster_->CallServer(disk.address, ListChunksRequest{disk.id}).value().chunks,
                                &ChunkSummary::has_lost_blocks);
    }
    return count;
  }

  void InjectTransientFault(SimulatedHost& host);
  void RunRandomFaults(uint64_t seed);

  std::optional<SimulatedCluster> cluster_;
  std::optional<EncodedFiles> files_;
  uint64_t repair_read_count_ = 0;
  std::function<void(const InterceptedCall&)> on_call_;
};

TEST_F(ChunkRepairTest, AnyTwoServersMayBeLostAndThenTwoMore) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    StartCluster(10, seed);
    for (int round = 0; round < 2; ++round) {
      for (int lost_count = 0; lost_count < 2;) {
        StorageHost& host = GetHost(Draw(10));
        lost_count += host.IsRunning();
        host.CutPower();
      }
      RunFor(3s);
      EXPECT_GT(GetHealth().degraded_count, 0);
      EXPECT_EQ(GetHealth().lost_count, 0);
      ASSERT_OK(files_->CheckDecodable());
      ASSERT_OK(WaitForRepair());
      EXPECT_EQ(GetHealth().degraded_count, 0);
    }
  }
}

TEST_F(ChunkRepairTest, ShortRestartMovesNoMemberAndCopiesNothing) {
  StartCluster(8);
  const CodeSetTable table = GetMap().code_tables.back();
  StorageHost& host = GetHost(GetFirstChunk());
  host.CutPower();
  RunFor(40s);
  host.Start();
  RunFor(1min);
  EXPECT_EQ(GetMap().code_tables.back().sets, table.sets);
  EXPECT_EQ(repair_read_count_, 0);
}

TEST_F(ChunkRepairTest, AuditsAfterARestartReadNoDescriptionOfASmallBase) {
  StartCluster(7, /*seed=*/1, {}, /*file_count=*/0);
  for (int count = 0; count < 10; ++count) ASSERT_OK(files_->WriteFile(kKiB));
  size_t inspection_count = 0;
  on_call_ = [&](const InterceptedCall& call) {
    inspection_count += call.request.type == InspectChunkRequest::kType;
  };
  for (StorageHost& host : cluster_->storage_hosts()) host.Kill();
  for (StorageHost& host : cluster_->storage_hosts()) host.Start();
  EXPECT_OK(WaitForRepair());
  EXPECT_EQ(inspection_count, 0);
  on_call_ = nullptr;
}

TEST_F(ChunkRepairTest, WipedDisksAreRebuiltAtOnceAndRemovedOnlyThen) {
  StartCluster(7);
  const DiskId disk = GetDisk(GetFirstChunk());
  const std::vector<StorageHost*> hosts = ListFirstStripeHosts();
  on_call_ = [](const InterceptedCall& call) {
    if (call.request.type == ReadChunkRequest::kType)
      std::exchange(call.done, {})(MakeError(ErrorCode::kOutcomeUnknown, "lost"));
  };
  WipeHost(*hosts[0]);
  WipeHost(*hosts[1]);
  RunFor(10s);
  EXPECT_NE(GetDisk(GetFirstChunk()), disk);
  EXPECT_EQ(GetMap().FindDisk(disk)->mode, DiskMode::kActive);
  EXPECT_ERROR(cluster_->SetDiskMode(disk, DiskMode::kRemoved), ErrorCode::kNotEmpty);
  EXPECT_GT(GetHealth().critical_count, 0);
  EXPECT_GT(GetHealth().remaining_bytes, 0);
  on_call_ = nullptr;
  ASSERT_OK(WaitForRepair());
  EXPECT_GT(GetHealth().repaired_bytes, 0);
}

TEST_F(ChunkRepairTest, RolledBackDiskFetchesOnlyWhatItLacks) {
  StartCluster(7);
  StorageHost& host = GetHost(0);
  const MemoryImage image = host.disks()[0].image();
  ASSERT_OK(files_->WriteFile(500 * kKiB));
  RunFor(1s);
  host.CutPower();
  host.disks()[0].ReplaceImage(image);
  host.Start();
  ASSERT_OK(WaitForRepair());
  EXPECT_GT(repair_read_count_, 0);
  EXPECT_LE(repair_read_count_,
            files_->committed_files().back().attempt.base.sets.set_count * kCode.data_count);
}

TEST_F(ChunkRepairTest, RollbackThatTheLeaderCannotSeeIsFoundByTheFirstAudit) {
  StartCluster(7);
  StorageHost& host = GetHost(0);
  RunFor(1s);
  const MemoryImage image = host.disks()[0].image();
  bool is_silenced = true;
  cluster_->network().AddDeliveryFilter([&](const Envelope& envelope, Delivery& delivery) {
    delivery.is_dropped |=
        is_silenced && envelope.source == host.name() && envelope.type == HeartbeatRequest::kType;
  });
  ASSERT_OK(files_->WriteFile(500 * kKiB));
  host.CutPower();
  is_silenced = false;
  host.disks()[0].ReplaceImage(image);
  host.Start();
  // The status is not healthy before the chunks are back, however long the audit takes.
  bool is_audit_blocked = true;
  on_call_ = [&](const InterceptedCall& call) {
    if (is_audit_blocked && call.request.type == ListChunksRequest::kType)
      std::exchange(call.done, {})(MakeError(ErrorCode::kOutcomeUnknown, "lost"));
  };
  RunFor(10s);
  EXPECT_ERROR(files_->CheckComplete(), ErrorCode::kNotFound);
  EXPECT_EQ(GetHealth().unaudited_disk_count, 1);
  is_audit_blocked = false;
  EXPECT_TRUE(
      WaitUntil([&] { return GetHealth().unaudited_disk_count + GetHealth().degraded_count == 0; }, 15s));
  EXPECT_OK(files_->CheckComplete());
  files_.reset();
  cluster_.reset();
}

TEST_F(ChunkRepairTest, DiskThatReturnsAfterItsRepairGetsItsMembersBackWithoutACopy) {
  StartCluster(8);
  const DiskId disk = GetDisk(GetFirstChunk());
  StorageHost& host = GetHost(GetFirstChunk());
  host.CutPower();
  ASSERT_OK(WaitForRepair());
  repair_read_count_ = 0;
  host.Start();
  ASSERT_OK(WaitForRepair());
  EXPECT_EQ(GetDisk(GetFirstChunk()), disk);
  EXPECT_EQ(repair_read_count_, 0);
  EXPECT_TRUE(WaitForCollection());
}

TEST_F(ChunkRepairTest, DamagedChunkOfAReturnedDiskDoesNotDisplaceItsRebuiltCopy) {
  const ChunkId id = StartWithOneStripe().front();
  const DiskId disk = GetDisk(id);
  StorageHost& host = GetHost(id);
  CorruptChunk(id, 8 * kKiB);
  host.CutPower();
  ASSERT_OK(WaitForRepair());
  ASSERT_NE(GetDisk(id), disk);
  host.Start();
  RunFor(30s);
  ASSERT_EQ(GetDisk(id), disk);
  EXPECT_TRUE(ListDamagedRanges(id).empty());
  EXPECT_OK(WaitForRepair());
  EXPECT_TRUE(WaitForCollection());
}

TEST_F(ChunkRepairTest, EarlierCodeIsUsedAgainAfterItsDisksWereRemoved) {
  constexpr ErasureCode kEarlierCode{2, 1};
  StartCluster(7, /*seed=*/1, {}, /*file_count=*/0);
  for (const ErasureCode code : {kEarlierCode, ErasureCode{2, 2}}) {
    ASSERT_OK(cluster_->SetPoolCode("capacity", code));
    RunFor(5s);
  }
  const ClusterMap map = GetMap();
  const CodeSet& set = std::ranges::find(map.code_tables, kEarlierCode, &CodeSetTable::code)->sets.front();
  for (const DiskId disk : {set.members.front().disk, set.members.back().disk}) {
    ASSERT_OK(cluster_->SetDiskMode(disk, DiskMode::kDraining));
    ASSERT_TRUE(WaitUntil([&] { return GetMap().FindDisk(disk)->mode == DiskMode::kRemoved; }, 1min));
    GetHost(map.FindDisk(disk)->server.value).Kill();
  }
  RunFor(5s);
  ASSERT_OK(cluster_->SetPoolCode("capacity", kEarlierCode));
  // This attempt precedes the table's rebuild.
  EXPECT_ERROR(files_->WriteFile(100 * kKiB), ErrorCode::kWouldBlock);
  ASSERT_OK(files_->WriteFile(100 * kKiB));
  EXPECT_OK(WaitForRepair());
}

TEST_F(ChunkRepairTest, ThirdLossWaitsForItsDisk) {
  StartCluster(10);
  const std::vector<StorageHost*> hosts = ListFirstStripeHosts();
  for (StorageHost* host : hosts) host->CutPower();
  RunFor(2min);
  EXPECT_GT(GetHealth().lost_count + GetHealth().incomplete_member_count, 0);
  EXPECT_FALSE(files_->CheckDecodable());
  hosts[1]->Start();
  ASSERT_OK(WaitForRepair());
  EXPECT_EQ(GetHealth().lost_count, 0);
}

TEST_F(ChunkRepairTest, AcceptedLossEndsTheRepairAndAReturningDiskStillRestoresTheData) {
  StartCluster(10, /*seed=*/1, {}, /*file_count=*/0);
  ASSERT_OK(files_->WriteFile(500 * kKiB));
  const std::vector<StorageHost*> hosts = ListFirstStripeHosts();
  for (StorageHost* host : hosts) host->CutPower();
  RunFor(2min);
  EXPECT_GT(GetHealth().incomplete_member_count, 0);
  std::vector<DiskId> lost_disks;
  for (const DiskInfo& disk : GetMap().disks) {
    if (!disk.is_up) lost_disks.push_back(disk.id);
  }
  EXPECT_ERROR(cluster_->AcceptChunkLoss({GetDisk(GetFirstChunk())}), ErrorCode::kAlreadyExists);
  ASSERT_OK(cluster_->AcceptChunkLoss(lost_disks));
  EXPECT_TRUE(WaitUntil([&] { return GetHealth().incomplete_member_count == 0; }, 1min));
  EXPECT_GT(GetHealth().lost_count, 0);
  hosts[0]->Start();
  RunFor(1min);
  EXPECT_OK(WaitForRepair());
  EXPECT_EQ(GetHealth().lost_count, 0);
}

TEST_F(ChunkRepairTest, SecondReplacementKeepsTheIntermediateDiskAsASource) {
  StartCluster(9, /*seed=*/1, {}, /*file_count=*/1);
  const ChunkId id = GetFirstChunk();
  on_call_ = [](const InterceptedCall& call) {
    if (call.request.type == ListChunksRequest::kType)
      std::exchange(call.done, {})(MakeError(ErrorCode::kOutcomeUnknown, "lost"));
  };
  std::vector<DiskId> drained;
  for (int round = 0; round < 2; ++round) {
    drained.insert(drained.begin(), GetDisk(id));
    ASSERT_OK(cluster_->SetDiskMode(drained.front(), DiskMode::kDraining));
    RunFor(2s);
    files_->options().first_set = id.set.index;
    ASSERT_OK(files_->WriteFile(100 * kKiB));
  }
  EXPECT_EQ(FindCodeSet(GetMap(), id.set)->members[id.member_index].previous_disks, drained);
  EXPECT_EQ(GetHealth().degraded_count, 0);
  on_call_ = nullptr;
  ASSERT_OK(WaitForRepair());
  for (const DiskId disk : drained)
    EXPECT_TRUE(WaitUntil([&] { return GetMap().FindDisk(disk)->mode == DiskMode::kRemoved; }, 30s));
}

TEST_F(ChunkRepairTest, BaseCommitsAcrossTheEndOfARepairButNotAcrossAReplacement) {
  StartCluster(8);
  const ChunkId id = GetFirstChunk();
  files_->options().first_set = id.set.index;
  EncodedFile early = files_->BeginFile(100 * kKiB).value();
  ASSERT_OK(files_->UploadChunks(early));
  on_call_ = [](const InterceptedCall& call) {
    if (call.request.type == ListChunksRequest::kType)
      std::exchange(call.done, {})(MakeError(ErrorCode::kOutcomeUnknown, "lost"));
  };
  ASSERT_OK(cluster_->SetDiskMode(GetDisk(id), DiskMode::kDraining));
  RunFor(500ms);
  EXPECT_ERROR(files_->CommitFile(early), ErrorCode::kWouldBlock);
  EncodedFile late = files_->BeginFile(100 * kKiB).value();
  ASSERT_OK(files_->UploadChunks(late));
  on_call_ = nullptr;
  ASSERT_OK(WaitForRepair());
  ASSERT_OK(files_->CommitFile(late));
  EXPECT_OK(files_->CheckComplete());
  EXPECT_TRUE(WaitForCollection());
}

TEST_F(ChunkRepairTest, AddedDisksTakeTheirShareOfTheChunks) {
  StartCluster(9, /*seed=*/1, {}, /*file_count=*/0);
  // A drained and wiped disk is a new one when it starts again.
  const DiskId drained = GetMap().disks.back().id;
  StorageHost& host = GetHost(GetMap().disks.back().server.value);
  ASSERT_OK(cluster_->SetDiskMode(drained, DiskMode::kDraining));
  RunFor(3s);
  host.CutPower();
  for (int count = 0; count < 12; ++count) ASSERT_OK(files_->WriteFile(500 * kKiB));
  WipeHost(host);
  RunFor(3s);
  // This is what `fairfs rebalance` waits for.
  ASSERT_TRUE(WaitUntil([&] { return !GetHealth().has_pending_moves; }, 1min));
  ASSERT_OK(WaitForRepair());
  const std::vector<uint32_t> counts = CountHeldMembers(GetMap());
  EXPECT_EQ(counts[drained.value], 0);
  EXPECT_GE(counts.back(), 31);
  EXPECT_GT(repair_read_count_, 0);
  EXPECT_TRUE(WaitForCollection());
}

TEST_F(ChunkRepairTest, DrainBelowTheWidthOfTheCodeWaitsUntilItsDataIsGone) {
  StartCluster(6, /*seed=*/1, {}, /*file_count=*/1);
  const DiskId disk = GetDisk(GetFirstChunk());
  ASSERT_OK(cluster_->SetDiskMode(disk, DiskMode::kDraining));
  RunFor(20s);
  EXPECT_EQ(GetMap().FindDisk(disk)->mode, DiskMode::kDraining);
  EXPECT_OK(files_->CheckComplete());
  ASSERT_OK(files_->DeleteFile(files_->committed_files().front().name));
  EXPECT_TRUE(WaitUntil([&] { return GetMap().FindDisk(disk)->mode == DiskMode::kRemoved; }, 30s));
}

TEST_F(ChunkRepairTest, SetsThatLackTwoMembersGoFirst) {
  StartCluster(9, /*seed=*/1, {.disk = {.is_modelled = true}}, /*file_count=*/30);
  WipeHost(GetHost(0));
  WipeHost(GetHost(1));
  // In the order of the reads: whether the set lacked two members at the start.
  const ClusterMap map = GetMap();
  std::vector<bool> is_critical;
  on_call_ = [&](const InterceptedCall& call) {
    if (call.request.type != ReadChunkRequest::kType || call.host == "admin") return;
    const CodeSet& set =
        *FindCodeSet(map, DecodeMessage<ReadChunkRequest>(call.request.body).value().chunk.set);
    is_critical.push_back(std::ranges::count_if(set.members, [&](const CodeSetMember& member) {
                            return map.FindDisk(member.disk)->server.value < 2;
                          }) == 2);
  };
  ASSERT_OK(WaitForRepair());
  const auto critical_count = std::ranges::count(is_critical, true);
  ASSERT_GT(critical_count, 50);
  ASSERT_GT(std::ssize(is_critical) - critical_count, 50);
  EXPECT_GT(std::count(is_critical.begin(), is_critical.begin() + critical_count, true),
            critical_count * 85 / 100);
}

TEST_F(ChunkRepairTest, ScrubRebuildsDamagedChunksWithinItsPeriod) {
  constexpr Duration kPeriod = 40s;
  StartCluster(7, /*seed=*/1, {.scrub_period = kPeriod}, /*file_count=*/0);
  files_->options().geometry = {};
  files_->options().geometry.min_cell_size = 2 * kMiB;
  ASSERT_OK(files_->WriteFile(8 * kMiB));
  // More chunks are damaged than the code tolerates, but not in the same piece.
  const ChunkId id = GetFirstChunk();
  for (uint8_t index = 0; index < 4; ++index) CorruptChunk({id.set, id.base, index}, index % 2 * kMiB);
  RunFor(kPeriod + 10s);
  EXPECT_GT(repair_read_count_, 0);
  EXPECT_EQ(GetHealth().repaired_bytes, 8 * kMiB);
  EXPECT_OK(files_->CheckComplete());
}

TEST_F(ChunkRepairTest, ReadStartsTheRepairAndThreeDamagedChunksAreReportedAsLost) {
  StartCluster(7, /*seed=*/1, {}, /*file_count=*/0);
  ASSERT_OK(files_->WriteFile(100 * kKiB));
  const ChunkId id = GetFirstChunk();
  RunFor(1s);
  CorruptChunk(id);
  EXPECT_FALSE(files_->CheckComplete());
  RunFor(2s);
  EXPECT_OK(files_->CheckComplete());

  for (StorageHost& host : cluster_->storage_hosts()) host.Kill();
  for (StorageHost& host : cluster_->storage_hosts()) host.Start();
  RunFor(3s);
  for (uint8_t index = 1; index < 4; ++index) CorruptChunk({id.set, id.base, index});
  EXPECT_FALSE(files_->CheckDecodable());
  const DiskId disk = GetDisk({id.set, id.base, 1});
  const auto reply =
      cluster_->CallServer(GetMap().FindDisk(disk)->address, RepairMemberRequest{disk, {id.set, 1}});
  ASSERT_OK(reply);
  ASSERT_EQ(reply->lost_chunks.size(), 1);
  EXPECT_EQ(reply->lost_chunks.front().file, files_->committed_files().front().attempt.file);
  RunFor(1s);
  EXPECT_EQ(GetHealth().lost_count, 1);
  ASSERT_OK(files_->DeleteFile(files_->committed_files().front().name));
  EXPECT_TRUE(WaitUntil([&] { return GetHealth().lost_count == 0; }, 30s));
}

TEST_F(ChunkRepairTest, DrainsKeepEveryBlockButTheUndecodableOnes) {
  const std::vector<ChunkId> chunks = StartWithOneStripe();
  for (const ChunkId& id : chunks) CorruptChunk(id, 8 * kKiB);
  CorruptChunk(chunks[0], 20 * kKiB);
  for (const ChunkId& id : chunks) DrainChunk(id);
  for (const ChunkId& id : chunks)
    EXPECT_EQ(ListDamagedRanges(id), (std::vector<ByteRange>{{8 * kKiB, 12 * kKiB}}));
  EXPECT_EQ(GetHealth().lost_count, 1);
}

TEST_F(ChunkRepairTest, WipesInTurnKeepEveryBlockButTheUndecodableOnes) {
  const std::vector<ChunkId> chunks = StartWithOneStripe();
  for (const ChunkId& id : chunks) CorruptChunk(id, 8 * kKiB);
  for (const ChunkId& id : chunks) {
    WipeHost(GetHost(id));
    RunFor(20s);
  }
  for (const ChunkId& id : chunks)
    EXPECT_EQ(ListDamagedRanges(id), (std::vector<ByteRange>{{8 * kKiB, 12 * kKiB}}));
  EXPECT_EQ(GetHealth().lost_count, 1);
}

TEST_F(ChunkRepairTest, DamageToDifferentBlocksOfOnePieceIsRepaired) {
  const ChunkId first = StartWithOneStripe().front();
  const auto width = static_cast<uint8_t>(kCode.GetWidth());
  for (uint8_t index = 0; index < width; ++index)
    CorruptChunk({first.set, first.base, index}, index / 2 * 8 * kKiB);
  for (uint8_t index = 0; index < width; ++index) ListDamagedRanges({first.set, first.base, index});
  RunFor(3s);
  EXPECT_OK(files_->CheckComplete());
  EXPECT_EQ(GetHealth().lost_count + GetHealth().degraded_count, 0);
}

TEST_F(ChunkRepairTest, RecordedLossSurvivesARestartAndEndsIfTheDamageWasTransient) {
  const std::vector<ChunkId> chunks = StartWithOneStripe();
  MemoryImage& image = GetHost(chunks[0]).disks()[0].image();
  const Buffer intact = image.Read(0, image.GetSize());
  const size_t address =
      intact.view().find(files_->MakeChunk(BaseMap(files_->committed_files().front().attempt.base), chunks[0])
                             .data.view()
                             .substr(0, 64));
  for (const ChunkId& id : chunks) CorruptChunk(id);
  ListDamagedRanges(chunks[0]);
  RunFor(3s);
  for (StorageHost& host : cluster_->storage_hosts()) host.CutPower();
  for (StorageHost& host : cluster_->storage_hosts()) host.Start();
  RunFor(5s);
  EXPECT_EQ(GetHealth().lost_count, 1);
  EXPECT_EQ(GetHealth().lossy_members.size(), 3);

  image.Write(address, intact.Slice(address, 4 * kKiB));
  EXPECT_TRUE(WaitUntil([&] { return GetHealth().lost_count == 0; }, 3min));
  EXPECT_OK(files_->CheckComplete());
}

TEST_F(ChunkRepairTest, BaseWithoutAnyIntactBlockStaysLostAfterDrains) {
  StartCluster(10, /*seed=*/1, {}, /*file_count=*/0);
  ASSERT_OK(files_->WriteFile(kKiB));
  RunFor(1s);
  const std::vector<ChunkSize> chunks = BaseMap(files_->committed_files().front().attempt.base).ListChunks();
  for (const ChunkSize& chunk : chunks) CorruptChunk(chunk.id);
  for (const ChunkSize& chunk : chunks) DrainChunk(chunk.id);
  RunFor(1min);
  EXPECT_EQ(GetHealth().lost_count, 1);
  ASSERT_OK(files_->DeleteFile(files_->committed_files().front().name));
  EXPECT_TRUE(WaitUntil([&] { return GetHealth().lost_count == 0; }, 2min));
  EXPECT_TRUE(WaitForCollection());
}

TEST_F(ChunkRepairTest, RebuildThatMeetsTheDeletionOfItsBaseRecordsNoLoss) {
  const ChunkId id = StartWithOneStripe().front();
  cluster_->network().AddDeliveryFilter([](const Envelope& envelope, Delivery& delivery) {
    if (envelope.type == ReadChunkRequest::kType && !envelope.is_reply) delivery.delay = 5s;
  });
  WipeHost(GetHost(id));
  ASSERT_TRUE(WaitUntil([&] { return repair_read_count_ != 0; }, 20s));
  ASSERT_OK(files_->DeleteFile(files_->committed_files().front().name));
  EXPECT_FALSE(WaitUntil([&] { return CountPartialChunks() != 0; }, 20s));
  EXPECT_OK(WaitForRepair());
  EXPECT_EQ(GetHealth().lost_count, 0);
}

TEST_F(ChunkRepairTest, ChunkThatWasRebuiltWhileSourcesFailedBecomesWhole) {
  for (const ErrorCode code : {ErrorCode::kUnavailable, ErrorCode::kNotFound}) {
    SCOPED_TRACE(static_cast<int>(code));
    const ChunkId id = StartWithOneStripe().front();
    on_call_ = [code](const InterceptedCall& call) {
      if (call.request.type == ReadChunkRequest::kType &&
          DecodeMessage<ReadChunkRequest>(call.request.body).value().chunk.member_index >= kCode.data_count)
        std::exchange(call.done, {})(MakeError(code, "the parity chunk cannot be read"));
    };
    WipeHost(GetHost(id));
    RunFor(20s);
    EXPECT_EQ(CountPartialChunks(), 1);
    EXPECT_GT(GetHealth().degraded_count + GetHealth().lost_count, 0);
    on_call_ = nullptr;
    EXPECT_TRUE(WaitUntil([&] { return CountPartialChunks() == 0; }, 30s));
    EXPECT_OK(WaitForRepair());
    EXPECT_EQ(GetHealth().lost_count, 0);
  }
}

TEST_F(ChunkRepairTest, ChunksThatArriveAfterTheirDeletionAreCollected) {
  StartCluster(7);
  EncodedFile file = files_->BeginFile(300 * kKiB).value();
  ASSERT_OK(files_->DeleteFile(file.name));
  RunFor(20s);
  ASSERT_OK(files_->UploadChunks(file));
  EXPECT_GT(files_->CountSurplusChunks().value(), 0);
  EXPECT_TRUE(WaitForCollection());
  EXPECT_OK(files_->CheckComplete());
}

// It ends within a few seconds, and destroys nothing.
void ChunkRepairTest::InjectTransientFault(SimulatedHost& host) {
  Executor& executor = files_->executor();
  const Duration duration = cluster_->random().DrawDuration(10ms, Draw(4) == 0 ? 20s : 2s);
  const uint64_t kind = Draw(4);
  if (kind == 0) host.Kill();
  if (kind == 1) host.CutPower();
  if (kind == 2) host.SetPaused(true);
  if (kind == 3) cluster_->network().SetNoise({0.05, 0.05, 0.05});
  executor.ScheduleAfter(duration, [this, &host] {
    host.Start();
    host.SetPaused(false);
    cluster_->network().SetNoise({});
  });
}

void ChunkRepairTest::RunRandomFaults(uint64_t seed) {
  constexpr std::array kStepTypes = {ListChunksRequest::kType, InspectChunkRequest::kType,
                                     ReadChunkRequest::kType, GetBaseLivenessRequest::kType,
                                     SealChunkRequest::kType};
  ASSERT_NO_FATAL_FAILURE(StartCluster(
      8, seed,
      {.disks_per_host = 1 + static_cast<uint32_t>(seed % 2), .accepts_loss_of_destroyed_disks = true}));
  for (int round = 0; round < 2; ++round) {
    std::vector<MemoryImage> images;
    for (StorageHost& host : cluster_->storage_hosts()) images.push_back(host.disks()[0].image());
    ASSERT_OK(files_->WriteFile(DrawFileSize()));
    // Faults hit either end of a request of the repair.
    int fault_count = 1 + Draw(6);
    MessageType awaited_type = kStepTypes[Draw(kStepTypes.size())];
    on_call_ = [&](const InterceptedCall& call) {
      if (call.request.type != awaited_type || fault_count == 0 || Draw(4) != 0) return;
      --fault_count;
      awaited_type = kStepTypes[Draw(kStepTypes.size())];
      const bool is_sender = Draw(2) == 0;
      for (SimulatedHost* host : cluster_->hosts()) {
        if (is_sender ? host->name() == call.host : host->GetAddress() == call.address)
          files_->executor().ScheduleAfter(Duration(Draw(5'000'000)),
                                           [this, host] { InjectTransientFault(*host); });
      }
    };
    // At most two hosts lose data between two complete repairs. The second loss may hit during the repair.
    for (int loss = 0; loss < 2; ++loss) {
      const size_t index = Draw(8);
      StorageHost& host = GetHost(index);
      const uint64_t kind = Draw(4);
      if (kind == 0) WipeHost(host);
      if (kind == 1) {
        host.CutPower();
        host.disks()[0].ReplaceImage(images[index]);
        host.Start();
      }
      if (kind == 2) {
        host.CutPower();
        RunFor(cluster_->random().DrawDuration(55s, 65s));
        host.Start();
      }
      if (const DiskId disk{static_cast<uint32_t>(Draw(GetMap().disks.size()))}; kind == 3) {
        std::ignore = cluster_->SetDiskMode(disk, DiskMode::kDraining);
        RunFor(Duration(Draw(300'000'000)));
        if (!cluster_->SetDiskMode(disk, DiskMode::kActive) && GetMap().FindDisk(disk)->is_up) {
          ASSERT_OK(WaitForRepair());
        }
      }
      RunFor(Duration(Draw(1'000'000'000)));
      std::ignore = files_->WriteFile(DrawFileSize());
      if (Draw(2) == 0) {
        ASSERT_OK(files_->DeleteFile(files_->committed_files()[Draw(files_->committed_files().size())].name));
      }
    }
    RunFor(5s);
    on_call_ = nullptr;
    RunFor(20s);  // The longest transient fault.
    ASSERT_OK(WaitForRepair());
  }
  // A deletion waits for the file's replica groups, which may have lost both of their disks.
  const ClusterMap map = GetMap();
  for (const GroupInfo& group : map.groups) {
    if (IsWaiting(map.disks, group)) std::ignore = cluster_->AcceptLoss(map, group.id);
  }
  ASSERT_OK(cluster_->WaitUntilSettled());
  // The moves to the new disks begin 30 s after the last one has joined.
  ASSERT_TRUE(WaitUntil([&] { return !GetHealth().has_pending_moves; }, 3min));
  ASSERT_OK(WaitForRepair());
  EXPECT_TRUE(WaitForCollection());
  EXPECT_OK(files_->CheckComplete());
  EXPECT_EQ(GetHealth().lost_count, 0);
}

TEST_F(ChunkRepairTest, RepairThatCouldNotListEveryDiskIsCheckedAgain) {
  StartCluster(8, /*seed=*/1, {}, /*file_count=*/0);
  // It has three equal chunks.
  ASSERT_OK(files_->WriteFile(kKiB));
  RunFor(30s);
  const ChunkId id = GetFirstChunk();
  const std::vector<StorageHost*> hosts = ListFirstStripeHosts();
  const DiskId forgetful_disk = GetDisk({id.set, id.base, 4});
  ASSERT_OK(cluster_->CallServer(hosts[1]->GetAddress(),
                                 DeleteChunksRequest{forgetful_disk, GetMap().GetIdentity(), {id.base}}));
  hosts[2]->Kill();
  WipeHost(*hosts[0]);
  RunFor(5s);
  hosts[2]->Start();
  RunFor(10s);
  EXPECT_OK(files_->ReadChunk(GetMap(), GetDisk(id), files_->committed_files().front(), id));
}

TEST_F(ChunkRepairTest, FaultsAtEveryStepLoseNoChunkAndLeaveNoOrphan) {
  const char* first_seed = std::getenv("FAIRFS_REPAIR_FIRST_SEED");
  const char* seed_count = std::getenv("FAIRFS_REPAIR_SEED_COUNT");
  const uint64_t first = first_seed == nullptr ? 1 : std::stoull(first_seed);
  for (uint64_t seed = first; seed < first + (seed_count == nullptr ? 4 : std::stoull(seed_count)); ++seed) {
    SCOPED_TRACE(seed);
    RunRandomFaults(seed);
    on_call_ = nullptr;
  }
}

}  // namespace
}  // namespace fairfs
