#include "fakes/memory_device.h"

#include <set>

#include "common/test_support.h"

namespace fairfs {
namespace {

constexpr uint64_t kLength = 16 * kKiB;

Buffer MakeData(char fill) { return Buffer::CopyFrom(std::string(kLength, fill)); }

class MemoryDeviceTest : public testing::Test {
 protected:
  Result<void> Write(uint64_t offset, char fill) {
    return WaitForResult<void>(executor_,
                               [&](auto done) { device_.Write(offset, MakeData(fill), std::move(done)); });
  }
  Result<void> Flush() {
    return WaitForResult<void>(executor_, [&](auto done) { device_.Flush(std::move(done)); });
  }
  Result<Buffer> Read(uint64_t offset) {
    return WaitForResult<Buffer>(executor_,
                                 [&](auto done) { device_.Read(offset, kLength, std::move(done)); });
  }

  ManualExecutor executor_;
  MemoryDevice device_{executor_, 100 * kTiB};
  MemoryImage& image_ = *device_.image();
};

TEST_F(MemoryDeviceTest, IsSparseAndReadsZerosWhereUnwritten) {
  ASSERT_OK(Write(90 * kTiB, 'a'));
  EXPECT_EQ(Read(90 * kTiB)->view(), MakeData('a').view());
  EXPECT_EQ(Read(0)->view(), MakeData(0).view());
}

TEST_F(MemoryDeviceTest, RejectsMisalignedAndOutOfRangeRequests) {
  EXPECT_ERROR(Write(512, 'a'), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(Read(100 * kTiB), ErrorCode::kInvalidArgument);
}

TEST_F(MemoryDeviceTest, FlushCoversOnlyEarlierWrites) {
  device_.Write(0, MakeData('a'), [](Result<void>) {});
  device_.Flush([](Result<void>) {});
  ASSERT_OK(Write(0, 'b'));
  image_.SimulatePowerLoss(1, PowerLossMode::kDropAll);
  EXPECT_EQ(Read(0)->view(), MakeData('a').view());
}

TEST_F(MemoryDeviceTest, PowerLossDropsKeepsOrTearsUnflushedWrite) {
  ASSERT_OK(Write(0, 'a'));
  ASSERT_OK(Flush());
  ASSERT_OK(Write(0, 'b'));
  std::set<size_t> kept_sizes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    MemoryImage copy = image_;
    copy.SimulatePowerLoss(seed);
    const Buffer data = copy.Read(0, kLength);
    const size_t kept_size = std::ranges::count(data.view(), 'b');
    EXPECT_EQ(kept_size % 512, 0);
    EXPECT_EQ(std::ranges::count(data.view(), 'a'), kLength - kept_size);
    kept_sizes.insert(kept_size);
  }
  EXPECT_TRUE(kept_sizes.contains(0) && kept_sizes.contains(kLength) && kept_sizes.size() > 2);
}

TEST_F(MemoryDeviceTest, CorruptionIsDurableAndDoesNotAffectCopies) {
  ASSERT_OK(Write(0, 'a'));
  const MemoryImage copy = image_;
  image_.Corrupt(4095, 2);
  ASSERT_OK(Flush());
  image_.SimulatePowerLoss(1);
  EXPECT_EQ(std::ranges::count(Read(0)->view(), 'a'), kLength - 2);
  EXPECT_EQ(copy.Read(0, kLength).view(), MakeData('a').view());
}

TEST_F(MemoryDeviceTest, InjectedFaultsFailWithoutEffect) {
  device_.SetFaultInjector([](DiskOperation, uint64_t, uint64_t) { return true; });
  EXPECT_ERROR(Write(0, 'a'), ErrorCode::kIoError);
  EXPECT_ERROR(Flush(), ErrorCode::kIoError);
  EXPECT_ERROR(Read(0), ErrorCode::kIoError);
  EXPECT_EQ(image_.Read(0, kLength).view(), MakeData(0).view());
}

}  // namespace
}  // namespace fairfs
