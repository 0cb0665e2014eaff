#include "disk/uring_device.h"

#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "disk/controlled_device.h"
#include "rpc/loop_test_support.h"

namespace fairfs {
namespace {

constexpr uint64_t kLength = 16 * kKiB;
constexpr uint64_t kDiskSize = 16 * kMiB;

Buffer MakeData(char fill) { return Buffer::CopyFrom(std::string(kLength, fill)); }

// The parameter is the parent directory: tmpfs takes the synchronous path, and a disk takes io_uring.
class UringDeviceTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    options_ = {.path = directory_ + "/disk", .create_size = kDiskSize};
    device_ = OpenUringDevice(*loop_, options_).value();
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void ReopenWithModel() {
    device_.reset();
    const DiskPartition partition = MakeSinglePartition(PrepareDiskFile(options_).value());
    device_ = CreateControlledDevice(*loop_, OpenControlledDisk(*partition.file, {}).value(), partition);
  }
  Result<void> Write(uint64_t offset, Buffer data) {
    return WaitForResult<void>(*loop_, [&](auto done) { device_->Write(offset, data, std::move(done)); });
  }
  Result<void> Flush() {
    return WaitForResult<void>(*loop_, [&](auto done) { device_->Flush(std::move(done)); });
  }
  Result<Buffer> Read(uint64_t offset) {
    return WaitForResult<Buffer>(*loop_, [&](auto done) { device_->Read(offset, kLength, std::move(done)); });
  }

  std::string directory_ = GetParam() + "/fairfs-disk-test-XXXXXX";
  DiskFileOptions options_;
  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  std::unique_ptr<BlockDevice> device_;
};

TEST_P(UringDeviceTest, FlushCompletesAfterEveryEarlierWrite) {
  constexpr int kWriteCount = 1000;  // More than the ring holds.
  int written_count = 0;
  for (int index = 0; index < kWriteCount; ++index) {
    device_->Write(index * kLength, MakeData(static_cast<char>(index)),
                   [&](Result<void> result) { written_count += result.has_value(); });
  }
  int count_at_flush = -1;
  device_->Flush([&](Result<void> result) { count_at_flush = result ? written_count : 0; });
  ASSERT_TRUE(RunUntil(*loop_, [&] { return count_at_flush >= 0; }));
  EXPECT_EQ(count_at_flush, kWriteCount);

  device_.reset();
  device_ = OpenUringDevice(*loop_, {.path = options_.path, .create_size = kMiB}).value();
  EXPECT_EQ(device_->GetSize(), kDiskSize);
  for (int index = 0; index < kWriteCount; index += 37) {
    EXPECT_EQ(Read(index * kLength)->view(), MakeData(static_cast<char>(index)).view());
  }
}

TEST_P(UringDeviceTest, GatheredWritesStoreTheConcatenationOfUnalignedParts) {
  constexpr uint64_t kWriteLength = 512 * kKiB;
  std::mt19937_64 random(1);
  std::string bytes(2 * kDiskSize, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
  const Buffer source = Buffer::CopyFrom(bytes);
  for (const TimePoint end_time = loop_->GetTime() + 300ms; loop_->GetTime() < end_time;) {
    const Buffer expected = source.Slice(random() % kDiskSize, kDiskSize);
    for (uint64_t offset = 0; offset < kDiskSize; offset += kWriteLength) {
      std::vector<Buffer> parts;
      for (uint64_t position = 0; position < kWriteLength; position += parts.back().size()) {
        const uint64_t length = random() % (random() % 2 == 0 ? 100 : 100'000);
        parts.push_back(expected.Slice(offset + position, std::min(length, kWriteLength - position)));
      }
      device_->WriteGathered(offset, std::move(parts), [](Result<void> result) { EXPECT_OK(result); });
    }
    ASSERT_OK(Flush());
    const Result<Buffer> stored =
        WaitForResult<Buffer>(*loop_, [&](auto done) { device_->Read(0, kDiskSize, std::move(done)); });
    ASSERT_TRUE(stored->view() == expected.view());
  }
  device_->WriteGathered(0, {source.Slice(1, kDiskSize)}, [](const Result<void>&) {});
  loop_->Post([this] { loop_->Stop(); });
  loop_->Run();  // The device is destroyed with that write in progress.
}

TEST_P(UringDeviceTest, SparseFileStaysSparse) {
  options_ = {.path = directory_ + "/sparse", .create_size = kDiskSize, .is_sparse = true};
  device_ = OpenUringDevice(*loop_, options_).value();
  ASSERT_OK(Write(kLength, MakeData('a')));
  EXPECT_EQ(Read(kLength)->view(), MakeData('a').view());
  struct stat status {};
  ASSERT_EQ(stat(options_.path.c_str(), &status), 0);
  EXPECT_LT(status.st_blocks * S_BLKSIZE, kDiskSize / 2);
}

TEST_P(UringDeviceTest, RejectsMisalignedAndOutOfRangeRequests) {
  EXPECT_ERROR(Write(512, MakeData('a')), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(Write(0, MakeData('a').Slice(512, 4096)), ErrorCode::kInvalidArgument);
  const Result<void> gathered = WaitForResult<void>(*loop_, [&](auto done) {
    device_->WriteGathered(0, {MakeData('a'), Buffer::CopyFrom("b")}, std::move(done));
  });
  EXPECT_ERROR(gathered, ErrorCode::kInvalidArgument);
  EXPECT_ERROR(Read(kDiskSize), ErrorCode::kInvalidArgument);
}

TEST_P(UringDeviceTest, ReadPastEndOfTruncatedFileFails) {
  std::filesystem::resize_file(options_.path, kLength / 2);
  EXPECT_ERROR(Read(0), ErrorCode::kIoError);
}

TEST_P(UringDeviceTest, RefusesLockedMissingAndUncreatableDisks) {
  EXPECT_ERROR(OpenUringDevice(*loop_, options_), ErrorCode::kUnavailable);
  const std::string path = directory_ + "/other";
  EXPECT_ERROR(OpenUringDevice(*loop_, {.path = path}), ErrorCode::kNotFound);
  EXPECT_FALSE(OpenUringDevice(*loop_, {.path = path, .create_size = UINT64_MAX}));
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_P(UringDeviceTest, PowerLossDropsOnlyUnflushedWrites) {
  ReopenWithModel();
  ASSERT_OK(Write(0, MakeData('a')));
  ASSERT_OK(Flush());
  ASSERT_OK(Write(kLength, MakeData('b')));
  EXPECT_ERROR(DropUnflushedWrites(options_.path), ErrorCode::kUnavailable);

  ReopenWithModel();  // A crash without a power loss keeps the write, still unflushed.
  EXPECT_EQ(Read(kLength)->view(), MakeData('b').view());
  device_.reset();
  EXPECT_EQ(DropUnflushedWrites(options_.path).value(), 1);
  ReopenWithModel();
  EXPECT_EQ(Read(0)->view(), MakeData('a').view());
  EXPECT_EQ(Read(kLength)->view(), MakeData(0).view());
}

TEST_P(UringDeviceTest, SlowFactorAppliesToOpenDevice) {
  EXPECT_ERROR(SetDiskSlowFactor(options_.path, 50), ErrorCode::kNotFound);
  ReopenWithModel();
  EXPECT_ERROR(SetDiskSlowFactor(options_.path, -1), ErrorCode::kInvalidArgument);
  ASSERT_OK(SetDiskSlowFactor(options_.path, 50));
  const TimePoint start_time = loop_->GetTime();
  ASSERT_OK(Flush());
  EXPECT_GE(loop_->GetTime() - start_time, 50ms);
  EXPECT_EQ(ReadModelCounters(options_.path)->flush_count, 1);
}

TEST_P(UringDeviceTest, ReportsDataInAPartialLastBlock) {
  std::filesystem::resize_file(options_.path, kDiskSize + 512);
  ReopenWithModel();
  EXPECT_TRUE(device_->IsTailBlank());
  std::ofstream(options_.path, std::ios::app) << std::string(512, 'a');
  ReopenWithModel();
  EXPECT_FALSE(device_->IsTailBlank());
}

INSTANTIATE_TEST_SUITE_P(FileSystems, UringDeviceTest, testing::Values("/dev/shm", "/var/tmp"));

}  // namespace
}  // namespace fairfs
