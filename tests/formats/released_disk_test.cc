#include "common/file_io.h"
#include "formats/store_description.h"
#include "store/chunk_harness.h"
#include "store/format.h"

namespace fairfs {
namespace {

std::string ReadReleasedFile(uint32_t version, std::string_view extension) {
  return ReadSmallFile(fmt::format("{}/disk-format-{}.{}", FAIRFS_RELEASED_DISKS, version, extension),
                       2 * kImageSize)
      .value();
}

constexpr uint64_t kFirstNewBase = 101;  // The images have lower ones.

class ReleasedDiskTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    harness_.image->Write(0, Buffer::CopyFrom(ReadReleasedFile(GetParam(), "img")));
    harness_.image->FlushThrough(harness_.image->GetLastWriteSequence());
    ASSERT_OK(harness_.Open());
  }

  std::string DescribeOldObjects() {
    std::string text;
    for (const ObjectSummary& summary : harness_.store->ListObjects({}, 1000))
      text += DescribeObject(harness_, summary, ExtentBounds::kJoined);
    for (const ChunkSummary& chunk : harness_.GetChunks().ListChunks({}, SIZE_MAX)) {
      if (chunk.id.base.value >= kFirstNewBase) continue;
      EXPECT_OK(harness_.ScrubChunk(chunk.id));
      text += fmt::format("{}: digest {:x}\n", FormatChunkId(chunk.id), chunk.digest);
    }
    return text;
  }

  ChunkHarness harness_{kImageSize};
};

TEST_P(ReleasedDiskTest, HasWhatItsReleaseRead) {
  EXPECT_EQ(DescribeStore(harness_), ReadReleasedFile(GetParam(), "txt"));
  const std::string expected = DescribeStore(harness_, ExtentBounds::kJoined);
  ASSERT_OK(harness_.Open());
  EXPECT_EQ(DescribeStore(harness_, ExtentBounds::kJoined), expected);
}

TEST_P(ReleasedDiskTest, KeepsItsDataWhileEveryZoneIsCleaned) {
  const std::string expected = DescribeOldObjects();
  ASSERT_FALSE(expected.empty());
  constexpr uint64_t kLength = 64 * kKiB;
  for (uint64_t sequence = 1; sequence < 4 * kImageSize / kLength; ++sequence)
    ASSERT_OK(harness_.Write({GroupId{9}, FileId{9}, 1},
                             {MixBits(sequence) % kMiB, kLength, {Epoch{3}, sequence}}));
  ASSERT_OK(harness_.Open());
  EXPECT_EQ(DescribeOldObjects(), expected);
}

TEST_P(ReleasedDiskTest, KeepsItsDataWhileChunksReuseItsFreeZones) {
  const std::string expected = DescribeOldObjects();
  constexpr uint64_t kLength = 100'000;
  for (uint64_t number = kFirstNewBase; number < kFirstNewBase - 1 + 3 * kImageSize / kLength; ++number) {
    const ChunkDescription chunk = DescribeTestChunk(number, kLength);
    ASSERT_OK(harness_.WriteChunk(chunk));
    if (number % 50 == 1) {
      harness_.Close();
      harness_.image->SimulatePowerLoss(number);
      ASSERT_OK(harness_.Open());
    }
    ASSERT_OK(harness_.VerifyChunk(chunk));
    ASSERT_OK(harness_.Append(DeleteChunksRecord{.bases = {BaseId{number - 1}}}));
  }
  EXPECT_EQ(DescribeOldObjects(), expected);
}

// Later formats write each page with its parity, and do not rewrite it after a read.
using ReleasedDiskWithoutParityTest = ReleasedDiskTest;

TEST_P(ReleasedDiskWithoutParityTest, PagesThatWereReadOnceNoLongerDependOnTheirOldBlocks) {
  const std::string image = ReadReleasedFile(GetParam(), "img");
  DescribeStore(harness_);
  // Appends until a periodic checkpoint has been committed.
  const auto read_superblock = [&] { return std::string(harness_.image->Read(0, store::kBlockSize).view()); };
  const auto get_manifest = [&] {
    return store::DecodeSuperblock(read_superblock(), kImageSize).value().manifest.first;
  };
  for (const store::BlobAddress manifest = get_manifest(); get_manifest() == manifest;)
    ASSERT_OK(harness_.Append(RequestsRecord{GroupId{9}}));
  const std::string expected = DescribeStore(harness_);
  ASSERT_OK(harness_.Open());
  const std::string page_header = Encode(uint64_t{0}) + Encode(kMaxFileSize);
  const Buffer current_image = harness_.image->Read(0, kImageSize);
  size_t page_count = 0;
  for (size_t address = image.find(page_header); address != std::string::npos;
       address = image.find(page_header, address + 1)) {
    if (!current_image.view().substr(address).starts_with(page_header)) continue;  // The zone was reused.
    harness_.image->Corrupt(address);
    ++page_count;
  }
  ASSERT_GT(page_count, 0);
  ASSERT_OK(harness_.Open());
  EXPECT_EQ(DescribeStore(harness_), expected);
}

TEST_P(ReleasedDiskTest, OpeningRaisesTheVersionSoOlderProgramsRefuseIt) {
  const std::string expected = "fairfs-d" + Encode(store::kFormatVersion);
  for (uint32_t copy = 0; copy < store::kSuperblockCount; ++copy)
    EXPECT_TRUE(
        harness_.image->Read(copy * store::kBlockSize, store::kBlockSize).view().starts_with(expected));
}

INSTANTIATE_TEST_SUITE_P(Versions, ReleasedDiskTest, testing::Values(1, 2, 3, 4));
INSTANTIATE_TEST_SUITE_P(Versions, ReleasedDiskWithoutParityTest, testing::Values(1));

}  // namespace
}  // namespace fairfs
