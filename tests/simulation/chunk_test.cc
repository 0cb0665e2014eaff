// Erasure-coded chunks on the storage servers of a simulated cluster. The test is the migration worker and
// the reader.
#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "common/test_support.h"
#include "erasure/base_planner.h"
#include "erasure/code_sets.h"
#include "erasure/reed_solomon.h"
#include "protocol/chunk_messages.h"
#include "simulation/planted_bugs.h"

namespace fairfs {
namespace {

constexpr FileId kFile{9};
// The leader has not issued it, so its chunks are not collected.
constexpr BaseId kBase{uint64_t{1} << 62};
constexpr JobId kJob = MakeJobId("ocean");
constexpr ErasureCode kCode{4, 2};
constexpr uint64_t kPieceLength = 64 * kKiB;

class ChunkScenario : public testing::Test {
 protected:
  void StartCluster(uint64_t seed) {
    spdlog::set_level(spdlog::level::off);
    transport_.reset();
    executor_.reset();
    cluster_.reset();
    cluster_ =
        CreateCluster(seed, {.storage_host_count = 7, .client_host_count = 1, .disk = {.size = 16 * kMiB}},
                      PlantedBug::kNone);
    executor_.emplace(cluster_->scheduler(), "worker");
    transport_ = cluster_->network().CreateTransport(*executor_, "worker", {.is_server = true});
    map_ = cluster_->WaitUntilSettled().value().map;
    std::vector<PoolDisk> disks;
    disks.reserve(map_.disks.size());
    for (const DiskInfo& disk : map_.disks)
      disks.push_back({disk.id, disk.failure_domain, disk.capacity_bytes});
    table_ = {.code = kCode};
    ASSERT_OK(ExtendCodeSetTable(table_, disks));
    const BaseRequest request{kBase, kFile, {0, 4 * kMiB}, {{100, kMiB}, {2 * kMiB, 3 * kMiB + Draw(kMiB)}}};
    base_.emplace(
        PlanBase(table_, request, [](DiskId) { return true; }, {96 * kKiB, 4 * kKiB, 256 * kKiB}).value());
  }

  uint64_t Draw(uint64_t limit) { return executor_->GenerateRandom() % limit; }
  DiskId GetDisk(const ChunkId& id) const { return FindChunkMember(table_, id)->disk; }
  StorageHost& GetHost(DiskId disk) {
    return cluster_->storage_hosts().at(map_.FindDisk(disk)->server.value);
  }
  ChunkId GetFirstChunk() const { return base_->ListChunks().front().id; }

  template <typename Request>
  Result<WithPayload<typename Request::Reply>> Call(DiskId disk, const Request& request,
                                                    Buffer payload = {}) {
    std::optional<Result<WithPayload<typename Request::Reply>>> reply;
    SendRequest(*transport_, map_.FindDisk(disk)->address, Lane::kData, request, std::move(payload), 2s,
                [&](auto result) { reply.emplace(std::move(result)); });
    FAIRFS_CHECK(cluster_->scheduler().RunUntil([&] { return reply.has_value(); }, 10s));
    return std::move(*reply);
  }

  // Each byte of the file is a hash of its offset.
  CodedPiece MakeDataChunk(const ChunkId& id) const {
    std::string bytes;
    for (const ChunkExtent& extent : base_->MapChunkRange(id, {0, kMaxChunkLength})) {
      for (uint64_t index = 0; index < extent.length; ++index)
        bytes += static_cast<char>(MixBits(extent.file_offset + index));
    }
    return {id.member_index, Buffer::CopyFrom(bytes), ComputeBlockChecksums(bytes)};
  }

  CodedPiece MakeChunk(const ChunkId& id) const {
    if (id.member_index < kCode.data_count) return MakeDataChunk(id);
    std::vector<CodedPiece> data;
    data.reserve(kCode.data_count);
    for (uint8_t index = 0; index < kCode.data_count; ++index)
      data.push_back(MakeDataChunk({id.set, id.base, index}));
    return EncodeParity(kCode, data).value().at(id.member_index - kCode.data_count);
  }

  CreateChunkRequest BuildCreation(const ChunkId& id) {
    return {{GetDisk(id), executor_->GenerateRandom()},
            map_.GetIdentity(),
            {id, kFile, 0, 0, kJob, base_->base()},
            kJob};
  }

  Result<void> WritePieces(const UploadTarget& target, const Buffer& data) {
    for (uint64_t offset = 0; offset < data.size();) {
      const Buffer piece = data.Slice(offset, std::min(kPieceLength, data.size() - offset));
      const auto receipt = Call(
          target.disk, WriteChunkRequest{target, {kJob}, offset, ComputeBlockChecksums(piece.view())}, piece);
      FAIRFS_RETURN_IF_ERROR(receipt);
      cluster_->scheduler().RunFor(receipt->body.retry_delay);
      if (receipt->body.is_admitted) offset += piece.size();
    }
    return {};
  }

  Result<void> UploadChunk(const ChunkId& id, const Buffer& data) {
    const CreateChunkRequest creation = BuildCreation(id);
    FAIRFS_RETURN_IF_ERROR(Call(GetDisk(id), creation));
    FAIRFS_RETURN_IF_ERROR(WritePieces(creation.target, data));
    FAIRFS_RETURN_IF_ERROR(Call(GetDisk(id), SealChunkRequest{creation.target}));
    return {};
  }

  // A piece of a chunk that the base does not store is empty.
  Result<CodedPiece> ReadChunk(const ChunkId& id) {
    const auto length = static_cast<uint32_t>(base_->GetChunkLength(id));
    if (length == 0) return CodedPiece{id.member_index};
    auto reply = Call(GetDisk(id), ReadChunkRequest{GetDisk(id), id, kFile, {}, {kJob}, 0, length});
    FAIRFS_RETURN_IF_ERROR(reply);
    return CodedPiece{id.member_index, reply->payload, reply->body.checksums};
  }

  Result<CodedPiece> RebuildChunk(const ChunkId& id) {
    std::vector<CodedPiece> sources;
    for (uint8_t index = 0; index < kCode.GetWidth() && sources.size() < kCode.data_count; ++index) {
      if (index == id.member_index) continue;
      if (Result<CodedPiece> piece = ReadChunk({id.set, id.base, index}))
        sources.push_back(std::move(*piece));
    }
    const PieceRequest request{id.member_index, base_->GetChunkLength(id)};
    const Result<std::vector<CodedPiece>> pieces = RebuildPieces(kCode, sources, {&request, 1});
    FAIRFS_RETURN_IF_ERROR(pieces);
    return pieces->front();
  }

  size_t CountChunks() {
    size_t count = 0;
    for (const DiskInfo& disk : map_.disks)
      count += Call(disk.id, ListChunksRequest{disk.id}).value().body.chunks.size();
    return count;
  }

  void CutPowerEverywhere() {
    for (StorageHost& host : cluster_->storage_hosts()) host.CutPower();
    for (StorageHost& host : cluster_->storage_hosts()) host.Start();
    ASSERT_OK(cluster_->WaitUntilSettled());
  }

  std::unique_ptr<SimulatedCluster> cluster_;
  std::optional<ProcessExecutor> executor_;
  std::unique_ptr<Transport> transport_;
  ClusterMap map_;
  CodeSetTable table_;
  std::optional<BaseMap> base_;
};

TEST_F(ChunkScenario, SealedChunksSurvivePowerLossAndDecodeWithTwoServersDown) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    StartCluster(seed);
    for (const auto& [id, length] : base_->ListChunks()) {
      const Buffer data = MakeChunk(id).data;
      if (Draw(4) == 0) {
        // The power fails at some point of a first upload.
        bool is_restarted = false;
        executor_->ScheduleAfter(Duration(Draw(30'000'000)), [&is_restarted, &host = GetHost(GetDisk(id))] {
          host.CutPower();
          host.Start();
          is_restarted = true;
        });
        const bool is_sealed = UploadChunk(id, data).has_value();
        ASSERT_TRUE(cluster_->scheduler().RunUntil([&] { return is_restarted; }, 1s));
        ASSERT_OK(cluster_->WaitUntilSettled());
        if (is_sealed) continue;
      }
      ASSERT_OK(UploadChunk(id, data));
    }
    CutPowerEverywhere();
    ASSERT_EQ(CountChunks(), base_->ListChunks().size());
    const uint64_t first_host = Draw(7);
    for (const uint64_t index : {first_host, (first_host + 1 + Draw(6)) % 7})
      cluster_->storage_hosts()[index].Kill();
    for (const auto& [id, length] : base_->ListChunks()) {
      const Result<CodedPiece> piece = GetHost(GetDisk(id)).IsRunning() ? ReadChunk(id) : RebuildChunk(id);
      ASSERT_OK(piece);
      ASSERT_TRUE(piece->data.view() == MakeChunk(id).data.view());
      ASSERT_EQ(piece->checksums, MakeChunk(id).checksums);
    }
  }
}

TEST_F(ChunkScenario, UploadEndsWithARestartOrItsTimeoutAndItsRequestsMayBeRepeated) {
  StartCluster(1);
  const ChunkId id = GetFirstChunk();
  const CreateChunkRequest creation = BuildCreation(id);
  const DiskId disk = creation.target.disk;
  for (const bool is_restarted : {true, false}) {
    ASSERT_OK(Call(disk, creation));
    ASSERT_OK(WritePieces(creation.target, MakeChunk(id).data));
    is_restarted ? CutPowerEverywhere() : cluster_->scheduler().RunFor(2 * kUploadTimeout);
    EXPECT_ERROR(Call(disk, SealChunkRequest{creation.target}), ErrorCode::kNotFound);
    EXPECT_ERROR(ReadChunk(id), ErrorCode::kNotFound);
  }
  ASSERT_OK(Call(disk, creation));
  ASSERT_OK(WritePieces(creation.target, MakeChunk(id).data));
  const uint64_t incarnation = cluster_->WaitUntilSettled().value().map.FindDisk(disk)->incarnation;
  for (int repeat = 0; repeat < 2; ++repeat) {
    ASSERT_OK(Call(disk, creation));
    EXPECT_EQ(Call(disk, SealChunkRequest{creation.target}).value().body.incarnation, incarnation);
  }
  EXPECT_EQ(Call(disk, InspectChunkRequest{disk, id}).value().body, creation.description);
}

TEST_F(ChunkScenario, RepeatedAndReorderedRequestsLeaveTheWholeChunkOrNone) {
  StartCluster(2);
  const ChunkId id = GetFirstChunk();
  const DiskId disk = GetDisk(id);
  const Buffer data = MakeChunk(id).data;
  size_t sealed_count = 0;
  for (int round = 0; round < 40; ++round) {
    SCOPED_TRACE(round);
    size_t pending_count = 0;
    bool is_sealed = false;
    const auto send_twice = [&]<typename Request>(const Request& request, Duration max_delay,
                                                  const Buffer& payload = {}) {
      for (int copy = 0; copy < 2; ++copy, ++pending_count) {
        executor_->ScheduleAfter(Duration(Draw(max_delay.count())), [&, request, payload] {
          SendRequest(*transport_, map_.FindDisk(disk)->address, Lane::kData, request, payload, 10s,
                      [&](const auto& reply) {
                        is_sealed |= reply && std::is_same_v<Request, SealChunkRequest>;
                        --pending_count;
                      });
        });
      }
    };
    // Two workers upload the same chunk.
    for (const CreateChunkRequest& creation : {BuildCreation(id), BuildCreation(id)}) {
      send_twice(creation, 10ms);
      for (uint64_t offset = 0; offset < data.size(); offset += kPieceLength) {
        const Buffer piece = data.Slice(offset, std::min(kPieceLength, data.size() - offset));
        send_twice(WriteChunkRequest{creation.target, {kJob}, offset, ComputeBlockChecksums(piece.view())},
                   40ms, piece);
      }
      send_twice(SealChunkRequest{creation.target}, 40ms);
    }
    ASSERT_TRUE(cluster_->scheduler().RunUntil([&] { return pending_count == 0; }, 20s));
    const Result<CodedPiece> piece = ReadChunk(id);
    ASSERT_TRUE(is_sealed ? piece && piece->data.view() == data.view()
                          : IsError(piece, ErrorCode::kNotFound));
    sealed_count += is_sealed;
    ASSERT_OK(Call(disk, DeleteChunksRequest{disk, map_.GetIdentity(), {id.base}}));
    // Abandoned uploads hold their space until the timeout.
    if (round % 10 == 9) cluster_->scheduler().RunFor(2 * kUploadTimeout);
  }
  EXPECT_GT(sealed_count, 8);
  EXPECT_LT(sealed_count, 40);
}

TEST_F(ChunkScenario, DamageIsAnErrorUntilTheChunkIsRebuilt) {
  StartCluster(1);
  for (const auto& [id, length] : base_->ListChunks()) ASSERT_OK(UploadChunk(id, MakeChunk(id).data));
  const ChunkId id = GetFirstChunk();
  const DiskId disk = GetDisk(id);
  MemoryImage& image = GetHost(disk).disks()[0].image();
  image.Corrupt(image.Read(0, image.GetSize()).view().find(MakeChunk(id).data.view().substr(0, 100)));
  EXPECT_ERROR(ReadChunk(id), ErrorCode::kCorrupt);
  EXPECT_ERROR(Call(disk, InspectChunkRequest{disk, id, /*is_scrub=*/true}), ErrorCode::kCorrupt);
  ASSERT_OK(UploadChunk(id, RebuildChunk(id).value().data));
  EXPECT_OK(Call(disk, InspectChunkRequest{disk, id, /*is_scrub=*/true}));
  EXPECT_TRUE(ReadChunk(id).value().data.view() == MakeChunk(id).data.view());
}

TEST_F(ChunkScenario, RequestsForAnotherFileOrFileSystemOrTooMuchSpaceAreRefused) {
  StartCluster(1);
  const ChunkId id = GetFirstChunk();
  const DiskId disk = GetDisk(id);
  ASSERT_OK(UploadChunk(id, MakeChunk(id).data));
  EXPECT_ERROR(Call(disk, ReadChunkRequest{disk, id, FileId{10}, {}, {kJob}, 0, 4096}), ErrorCode::kNotFound);
  CreateChunkRequest creation = BuildCreation(id);
  BaseRecord& base = creation.description.base;
  base.range.end = base.end = base.data_ranges.back().end = kGiB;
  EXPECT_ERROR(Call(disk, creation), ErrorCode::kNoSpace);
  ++creation.file_system.restore_stamp;
  EXPECT_ERROR(Call(disk, creation), ErrorCode::kUnavailable);
  EXPECT_ERROR(Call(disk, DeleteChunksRequest{disk, creation.file_system, {id.base}}),
               ErrorCode::kUnavailable);
  // The collection of unknown groups and files must leave chunks alone.
  cluster_->scheduler().RunFor(10min);
  EXPECT_OK(ReadChunk(id));
  ASSERT_OK(Call(disk, DeleteChunksRequest{disk, map_.GetIdentity(), {id.base}}));
  CutPowerEverywhere();
  EXPECT_EQ(CountChunks(), 0);
}

}  // namespace
}  // namespace fairfs
