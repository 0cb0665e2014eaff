// Concurrent chunk writers, deletions, object writes, crashes and power loss, checked against a reference
// model.
#include <list>
#include <set>

#include "store/chunk_random_run.h"

namespace fairfs {
namespace {

constexpr ObjectId kObject{GroupId{1}, FileId{1}};
constexpr uint64_t kUnitSize = 20 * kKiB;
constexpr uint64_t kUnitCount = 20;

class RandomRun : ChunkRandomRun {
 public:
  explicit RandomRun(uint64_t seed) : ChunkRandomRun(seed, 12 * kMiB, {0, 32 * kKiB, 128 * kKiB}) {}

  void Run(int step_count) {
    ASSERT_OK(harness_.Open());
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      const uint64_t choice = Draw(100);
      if (choice < 20) BeginUpload();
      if (choice >= 20 && choice < 90 && !uploads_.empty())
        AdvanceUpload(std::next(uploads_.begin(), Draw(uploads_.size())));
      if (choice >= 90 && choice < 96) WriteUnit();
      if (choice >= 96 && !chunks_.empty()) DeleteChunk();
      if (Draw(2) == 0) harness_.executor.RunFor(Duration(Draw(Draw(200) == 0 ? 2'000'000'000 : 4'000'000)));
      harness_.store->SetSpareTime(step % 300 >= 200);
      if (Draw(120) == 0) CrashAndCompare();
    }
    ASSERT_TRUE(harness_.executor.RunUntil([this] { return pending_count_ == 0; }));
    CrashAndCompare();
  }

 private:
  struct ModelChunk {
    ChunkDescription description;
    bool is_certain = false;  // Its seal has been acknowledged. Otherwise a crash may keep or lose it.
  };

  struct Upload {
    ChunkDescription description;
    std::unique_ptr<ChunkWriter> writer;
    std::vector<ByteRange> remaining_pieces;
  };

  void BeginUpload() {
    if (uploads_.size() >= 4) return;
    // As a repair does, some write an existing chunk again.
    const ChunkDescription description =
        Draw(10) == 0 && !chunks_.empty()
            ? std::next(chunks_.begin(), Draw(chunks_.size()))->second.description
            : DescribeTestChunk(++last_number_, 1 + Draw(Choose({9000, 200'000, 1'500'000})));
    const uint64_t length = GetTestChunkLength(description);
    if (length + kUnitCount * kUnitSize > harness_.store->GetUsage().free_bytes) return DeleteChunk();
    Upload upload{description, harness_.GetChunks().CreateChunk(description, JobId{1}, Draw(6)).value()};
    for (uint64_t begin = 0; begin < length; begin = upload.remaining_pieces.back().end)
      upload.remaining_pieces.push_back(
          {begin, std::min(length, begin + kChecksumBlockSize * (1 + Draw(256)))});
    upload.remaining_pieces.push_back(upload.remaining_pieces.front());
    std::ranges::shuffle(upload.remaining_pieces, random_);
    uploads_.push_back(std::move(upload));
  }

  void AdvanceUpload(std::list<Upload>::iterator upload) {
    const ChunkId id = upload->description.id;
    if (!upload->remaining_pieces.empty() && Draw(30) != 0) {
      const ByteRange piece = upload->remaining_pieces.back();
      upload->remaining_pieces.pop_back();
      const Buffer data = MakeChunkData(id, piece.begin, piece.end - piece.begin);
      return upload->writer->WritePiece(piece.begin, data, ComputeBlockChecksums(data.view()),
                                        ExpectSuccess());
    }
    if (upload->remaining_pieces.empty()) {
      chunks_.try_emplace(id, ModelChunk{upload->description});
      sealing_ids_.insert(id);
      upload->writer->Seal(ExpectSuccess([this, id] {
        chunks_.at(id).is_certain = true;
        sealing_ids_.erase(sealing_ids_.find(id));
      }));
    }
    uploads_.erase(upload);
  }

  void DeleteChunk() {
    if (chunks_.empty()) return;
    const ChunkId id = std::next(chunks_.begin(), Draw(chunks_.size()))->first;
    if (sealing_ids_.contains(id)) return;
    ASSERT_OK(harness_.Append(Draw(2) == 0 ? DeleteChunksRecord{.bases = {id.base}}
                                           : DeleteChunksRecord{.chunks = {id}}));
    chunks_.erase(id);
  }

  void WriteUnit() {
    const Extent extent{Draw(kUnitCount) * kUnitSize, kUnitSize, {Epoch{1}, ++last_number_}};
    ASSERT_OK(harness_.Write(kObject, extent));
    unit_versions_[extent.offset] = extent.version;
  }

  void CrashAndCompare() {
    harness_.Close();
    uploads_.clear();
    sealing_ids_.clear();
    pending_count_ = 0;
    if (Draw(4) != 0) harness_.image->SimulatePowerLoss(random_());
    ASSERT_OK(harness_.Open());
    EXPECT_FALSE(harness_.store->HasLostRecords());
    std::erase_if(chunks_, [&](const auto& row) {
      return !row.second.is_certain && !harness_.GetChunks().FindChunk(row.first);
    });
    ASSERT_EQ(harness_.GetChunks().ListChunks({}, SIZE_MAX).size(), chunks_.size());
    for (auto& [id, chunk] : chunks_) {
      ASSERT_OK(harness_.VerifyChunk(chunk.description));
      chunk.is_certain = true;
    }
    std::map<uint64_t, Version> unit_versions;
    const Result<std::vector<Extent>> extents = harness_.VerifyPlan(harness_.PlanRead(kObject));
    ASSERT_OK(extents);
    for (const Extent& extent : *extents) unit_versions[AlignDown(extent.offset, kUnitSize)] = extent.version;
    ASSERT_EQ(unit_versions, unit_versions_);
  }

  std::map<ChunkId, ModelChunk> chunks_;
  std::multiset<ChunkId> sealing_ids_;
  std::map<uint64_t, Version> unit_versions_;
  std::list<Upload> uploads_;
};

TEST(ChunkModelTest, MatchesModelAcrossCrashes) {
  RunSeeds<RandomRun>(/*seed_count=*/12, /*step_count=*/1500);
}

}  // namespace
}  // namespace fairfs
