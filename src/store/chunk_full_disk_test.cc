// Chunks, overwrites and evictions on a disk that stays full, with power losses at arbitrary tasks.
#include <list>

#include "store/chunk_random_run.h"

namespace fairfs {
namespace {

constexpr ObjectId kObject{GroupId{1}, FileId{1}};
constexpr uint64_t kUnitSize = 32 * kKiB;
constexpr uint64_t kUnitCount = 3 * kMiB / kUnitSize;

// Every operation stays within the store's free bytes, so each must succeed.
class FullDiskRun : ChunkRandomRun {
 public:
  explicit FullDiskRun(uint64_t seed)
      : ChunkRandomRun(seed, 16 * kMiB, {0, 32 * kKiB, 128 * kKiB, 256 * kKiB}) {}

  void Run(int step_count) {
    ASSERT_OK(harness_.Open());
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      const uint64_t choice = Draw(100);
      if (choice < 30) BeginUpload();
      if (choice >= 30 && choice < 70 && !uploads_.empty()) FinishUpload();
      if (choice >= 70 && choice < 99) WriteUnit();
      if (choice == 99) EvictUnits();
      uint64_t task_count = Draw(Choose({3, 30}));
      harness_.executor.RunUntil([&] { return task_count-- == 0; }, 10ms);
      harness_.store->SetSpareTime(step % 300 >= 250);
      if (Draw(200) == 0) CutPowerAndCompare();
    }
    ASSERT_TRUE(harness_.executor.RunUntil([this] { return pending_count_ == 0; }));
    CutPowerAndCompare();
  }

 private:
  enum class State { kSealing, kSealed, kDeleting };

  struct ModelChunk {
    ChunkDescription description;
    State state = State::kSealing;
  };

  struct Upload {
    ChunkDescription description;
    std::unique_ptr<ChunkWriter> writer;
  };

  void WritePiece(Upload& upload, uint64_t offset) {
    const uint64_t length = std::min(kMaxPieceLength, GetTestChunkLength(upload.description) - offset);
    const Buffer data = MakeChunkData(upload.description.id, offset, length);
    upload.writer->WritePiece(offset, data, ComputeBlockChecksums(data.view()), ExpectSuccess());
  }

  void BeginUpload() {
    const uint64_t length = 1 + Draw(Choose({9000, 200'000, 200'000, 1'200'000}));
    if (length + kMiB / 4 > harness_.store->GetUsage().free_bytes) return DeleteChunk();
    Upload upload{DescribeTestChunk(++last_number_, length)};
    upload.writer = harness_.GetChunks().CreateChunk(upload.description, JobId{1}, Draw(20)).value();
    WritePiece(upload, 0);
    uploads_.push_back(std::move(upload));
  }

  void FinishUpload() {
    const auto upload = std::next(uploads_.begin(), Draw(uploads_.size()));
    if (Draw(10) != 0) {
      const ChunkId id = upload->description.id;
      if (GetTestChunkLength(upload->description) > kMaxPieceLength) WritePiece(*upload, kMaxPieceLength);
      chunks_[id] = {upload->description};
      upload->writer->Seal(ExpectSuccess([this, id] { chunks_.at(id).state = State::kSealed; }));
    }
    uploads_.erase(upload);
  }

  void DeleteChunk() {
    if (chunks_.empty()) return;
    auto& [id, chunk] = *std::next(chunks_.begin(), Draw(chunks_.size()));
    if (chunk.state != State::kSealed) return;
    ASSERT_OK(harness_.VerifyChunk(chunk.description));
    chunk.state = State::kDeleting;
    ASSERT_OK(harness_.StartAppend(DeleteChunksRecord{.chunks = {id}}, {},
                                   ExpectSuccess([this, id = id] { chunks_.erase(id); })));
  }

  void WriteUnit() {
    const uint64_t index = Draw(kUnitCount);
    if (harness_.store->GetUsage().free_bytes < kMiB / 8) return;
    const Extent extent{index * kUnitSize, kUnitSize, {Epoch{1}, ++last_number_}};
    TestWrite write = MakeTestWrite(kObject, {extent});
    ASSERT_OK(harness_.StartAppend(std::move(write.record), write.payload, ExpectSuccess([=, this] {
                                     acknowledged_sequences_[index] = extent.version.sequence;
                                   })));
  }

  void EvictUnits() {
    const uint64_t begin = Draw(kUnitCount * kUnitSize / kMiB) * kMiB;
    const EvictionRecord eviction{
        {begin, begin + kMiB}, {Epoch{1}, last_number_ - Draw(last_number_ + 1) / 8}, BaseId{++last_number_}};
    ASSERT_OK(harness_.StartAppend(EvictExtentsRecord{kObject, eviction}, {}, ExpectSuccess([=, this] {
                                     MergeEviction(acknowledged_evictions_, eviction);
                                   })));
  }

  void CutPower() {
    harness_.Close();
    harness_.image->SimulatePowerLoss(random_());
  }

  void CutPowerAndCompare() {
    CutPower();
    uploads_.clear();
    pending_count_ = 0;
    while (Draw(3) == 0) {
      // The recovery ends at a failed write or flush, as if the power had failed there.
      std::ignore = WaitForResult<void>(harness_.executor, [this](Callback<void> done) {
        harness_.StartOpen(std::move(done));
        harness_.device->SetFaultInjector(
            [count = Draw(10)](DiskOperation operation, uint64_t, uint64_t) mutable {
              return operation != DiskOperation::kRead && count-- == 0;
            });
      });
      CutPower();
    }
    ASSERT_OK(harness_.Open());
    EXPECT_FALSE(harness_.store->HasLostRecords());
    CompareChunks();
    CompareUnits();
  }

  void CompareChunks() {
    std::erase_if(chunks_, [&](const auto& row) {
      return row.second.state != State::kSealed && !harness_.GetChunks().FindChunk(row.first);
    });
    ASSERT_EQ(harness_.GetChunks().ListChunks({}, SIZE_MAX).size(), chunks_.size());
    for (auto& [id, chunk] : chunks_) {
      ASSERT_OK(harness_.VerifyChunk(chunk.description));
      chunk.state = State::kSealed;
    }
  }

  // Each acknowledged write is stored, replaced or evicted, and no evicted extent is stored.
  void CompareUnits() {
    const std::vector<EvictionRecord> evictions = harness_.store->ListEvictions(kObject);
    const auto get_evicted_sequence = [](const std::vector<EvictionRecord>& records, uint64_t index) {
      const EvictionRecord* record = FindEviction(records, index * kUnitSize);
      return record == nullptr ? 0 : record->version.sequence;
    };
    for (uint64_t index = 0; index < kUnitCount; ++index) {
      const auto extents = harness_.VerifyPlan(harness_.PlanRead(kObject, index * kUnitSize, kUnitSize));
      ASSERT_OK(extents);
      const uint64_t evicted_sequence = get_evicted_sequence(evictions, index);
      ASSERT_GE(evicted_sequence, get_evicted_sequence(acknowledged_evictions_, index));
      uint64_t length = 0;
      for (const Extent& extent : *extents) {
        ASSERT_GT(extent.version.sequence, evicted_sequence);
        ASSERT_GE(extent.version.sequence, acknowledged_sequences_[index]);
        length += extent.length;
      }
      ASSERT_TRUE(length == kUnitSize || (length == 0 && acknowledged_sequences_[index] <= evicted_sequence));
    }
  }

  std::map<ChunkId, ModelChunk> chunks_;
  std::list<Upload> uploads_;
  std::array<uint64_t, kUnitCount> acknowledged_sequences_{};
  std::vector<EvictionRecord> acknowledged_evictions_;
};

TEST(ChunkFullDiskTest, EveryOperationWithinTheFreeBytesSucceedsAndSurvivesPowerLoss) {
  RunSeeds<FullDiskRun>(/*seed_count=*/4, /*step_count=*/2000);
}

}  // namespace
}  // namespace fairfs
