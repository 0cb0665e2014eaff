#include "disk/disk_partitions.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "common/test_support.h"
#include "disk/controlled_device.h"
#include "rpc/loop_test_support.h"

namespace fairfs {
namespace {

constexpr uint64_t kBlockSize = BlockDevice::kBlockSize;
constexpr uint64_t kDiskSize = 256 * kMiB;

// The parameter is the parent directory.
class DiskPartitionsTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    path_ = directory_ + "/disk";
    ASSERT_OK(PrepareDiskFile({path_, kDiskSize, /*is_sparse=*/true}));
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  Result<std::vector<DiskPartition>> OpenDisk(uint32_t new_partition_count) {
    return OpenPartitions(PrepareDiskFile({path_}).value(), new_partition_count,
                          [this](std::string_view, uint64_t) { return are_stores_in_use_; });
  }
  void WriteBytes(uint64_t offset, const std::string& bytes) {
    std::fstream(path_, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(offset)) << bytes;
  }
  std::string ReadBytes(uint64_t offset, size_t length) {
    std::string bytes(length, '?');
    std::ifstream(path_).seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes));
    return bytes;
  }
  Result<void> WriteBlock(BlockDevice& device, uint64_t offset, char fill) {
    return WaitForResult<void>(*loop_, [&](auto done) {
      device.Write(offset, Buffer::CopyFrom(std::string(kBlockSize, fill)), std::move(done));
    });
  }

  std::string directory_ = GetParam() + "/fairfs-disk-test-XXXXXX";
  std::string path_;
  bool are_stores_in_use_ = true;
  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
};

TEST_P(DiskPartitionsTest, LabelOverridesTheConfiguredCount) {
  EXPECT_EQ(OpenDisk(1)->size(), 1);
  EXPECT_EQ(OpenDisk(2)->size(), 2);
  EXPECT_EQ(OpenDisk(1)->size(), 2);
  EXPECT_EQ(OpenDisk(3)->size(), 2);
}

TEST_P(DiskPartitionsTest, NoPartitionIsBelowTheMinimumSize) { EXPECT_EQ(OpenDisk(8)->size(), 3); }

TEST_P(DiskPartitionsTest, DiskWithOtherContentsIsWholeAndUnchanged) {
  WriteBytes(kDiskSize / 2 + kBlockSize, "data");
  for (const uint64_t offset : {uint64_t{0}, kMiB - 1, kDiskSize - kMiB, kDiskSize - 1}) {
    WriteBytes(offset, "x");
    const std::string expected = ReadBytes(0, kMiB) + ReadBytes(kDiskSize / 2, kMiB);
    EXPECT_EQ(OpenDisk(2)->front().size, kDiskSize);
    EXPECT_TRUE(ReadBytes(0, kMiB) + ReadBytes(kDiskSize / 2, kMiB) == expected);
    WriteBytes(offset, std::string(1, '\0'));
  }
}

TEST_P(DiskPartitionsTest, OneDamagedCopyOfTheLabelIsRestored) {
  ASSERT_OK(OpenDisk(2));
  for (const uint64_t offset : {uint64_t{0}, kBlockSize + 13, uint64_t{13}}) {
    WriteBytes(offset, "x");
    EXPECT_EQ(OpenDisk(1)->size(), 2);
  }
  WriteBytes(13, "x");
  WriteBytes(kBlockSize, "x");
  EXPECT_ERROR(OpenDisk(2), ErrorCode::kCorrupt);
}

TEST_P(DiskPartitionsTest, PartitionTableBesideALabelIsRefusedUnchanged) {
  ASSERT_OK(OpenDisk(2));
  const std::string labels = ReadBytes(0, 2 * kBlockSize);
  // fdisk overwrites the first copy, and sfdisk the second.
  for (const uint64_t offset : {uint64_t{0}, kBlockSize}) {
    WriteBytes(0, labels);
    WriteBytes(offset, std::string(512, '\0'));
    WriteBytes(510, "\x55\xaa");
    const std::string expected = ReadBytes(0, kMiB);
    EXPECT_ERROR(OpenDisk(2), ErrorCode::kInvalidArgument);
    EXPECT_TRUE(ReadBytes(0, kMiB) == expected);
  }
}

TEST_P(DiskPartitionsTest, ForeignHeaderOnAnUnusedDiskIsRefusedUnchanged) {
  are_stores_in_use_ = false;
  ASSERT_OK(OpenDisk(2));
  const std::string header = ReadBytes(0, kMiB);
  for (const uint64_t offset : {kKiB, kBlockSize, 64 * kKiB}) {
    WriteBytes(offset, "header");
    const std::string expected = ReadBytes(0, kMiB);
    EXPECT_ERROR(OpenDisk(2), ErrorCode::kInvalidArgument);
    EXPECT_TRUE(ReadBytes(0, kMiB) == expected);
    WriteBytes(0, header);
  }
  // The state after a crash between the writes of the two copies.
  WriteBytes(kBlockSize, std::string(kBlockSize, '\0'));
  ASSERT_OK(OpenDisk(2));
  EXPECT_TRUE(ReadBytes(0, kMiB) == header);
}

TEST_P(DiskPartitionsTest, ForeignHeaderOnADiskInUseIsRefusedUnchanged) {
  ASSERT_OK(OpenDisk(2));
  const std::string header = ReadBytes(0, kMiB);
  const std::vector<std::pair<uint64_t, std::string>> foreign_headers = {
      {kBlockSize, "\xfc\x4e\x2b\xa9"}, {4086, "SWAPSPACE2"}, {16 * kKiB, std::string(2 * kBlockSize, 'x')}};
  for (const auto& [offset, bytes] : foreign_headers) {
    WriteBytes(offset, bytes);
    const std::string expected = ReadBytes(0, kMiB);
    EXPECT_ERROR(OpenDisk(2), ErrorCode::kInvalidArgument);
    EXPECT_TRUE(ReadBytes(0, kMiB) == expected);
    WriteBytes(0, header);
  }
}

TEST_P(DiskPartitionsTest, ShrunkenDiskIsRefused) {
  ASSERT_OK(OpenDisk(2));
  std::filesystem::resize_file(path_, kDiskSize - 2 * kMiB);
  EXPECT_ERROR(OpenDisk(2), ErrorCode::kCorrupt);
}

TEST_P(DiskPartitionsTest, LosingTheLabelErasesNothingButErasingBothEndsErasesEveryPartition) {
  std::vector<uint64_t> offsets;
  const auto list_offsets = [&](const std::vector<DiskPartition>& partitions) {
    for (const DiskPartition& partition : partitions) offsets.push_back(partition.offset);
  };
  list_offsets(OpenDisk(2).value());
  for (const uint64_t offset : offsets) WriteBytes(offset, "store");
  WriteBytes(0, std::string(2 * kBlockSize, '\0'));
  EXPECT_EQ(OpenDisk(2)->size(), 1);
  EXPECT_EQ(ReadBytes(offsets[1], 5), "store");

  WriteBytes(0, std::string(kMiB, '\0'));
  EXPECT_EQ(OpenDisk(2)->size(), 2);
  EXPECT_EQ(ReadBytes(offsets[1], 5), std::string(5, '\0'));
}

TEST_P(DiskPartitionsTest, DevicesStayInsideTheirPartitionsAndLoseUnflushedWritesThere) {
  std::vector<DiskPartition> partitions = OpenDisk(2).value();
  const uint64_t size = partitions[0].size;
  const uint64_t offset = partitions[1].offset;
  {
    const auto disk = OpenControlledDisk(*partitions[0].file, {}).value();
    const auto first = CreateControlledDevice(*loop_, disk, partitions[0]);
    const auto second = CreateControlledDevice(*loop_, disk, partitions[1]);
    EXPECT_ERROR(WriteBlock(*first, size, 'x'), ErrorCode::kInvalidArgument);
    ASSERT_OK(WriteBlock(*first, size - kBlockSize, 'a'));
    ASSERT_OK(WaitForResult<void>(*loop_, [&](auto done) { first->Flush(std::move(done)); }));
    ASSERT_OK(WriteBlock(*second, 0, 'b'));
    const Result<Buffer> stored =
        WaitForResult<Buffer>(*loop_, [&](auto done) { second->Read(0, kBlockSize, std::move(done)); });
    EXPECT_EQ(stored->view(), std::string(kBlockSize, 'b'));
  }
  partitions.clear();
  loop_ = EventLoop::Create();
  EXPECT_EQ(ReadBytes(offset - 1, 2), "ab");
  EXPECT_EQ(DropUnflushedWrites(path_).value(), 1);
  EXPECT_EQ(ReadBytes(offset - 1, 2), std::string("a\0", 2));
}

INSTANTIATE_TEST_SUITE_P(FileSystems, DiskPartitionsTest, testing::Values("/dev/shm", "/var/tmp"));

TEST(PartitionLabelTest, EncodingIsPinned) {
  const std::string bytes = EncodePartitionLabel({2, kGiB});
  EXPECT_EQ(bytes.substr(0, 24), std::string("fairpart\1\0\0\0\2\0\0\0\0\0\0\x40\0\0\0\0", 24));
  EXPECT_EQ(DecodePartitionLabel(bytes, 3 * kGiB)->partition_size, kGiB);
}

}  // namespace
}  // namespace fairfs
