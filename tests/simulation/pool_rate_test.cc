// Shares of time and space in two pools, on modelled disks in virtual time.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "common/test_support.h"
#include "fakes/manual_executor.h"
#include "model_cluster.h"

namespace fairfs {
namespace {

constexpr uint32_t kServersPerPool = 4;
constexpr uint64_t kDiskBytesPerSecond = 16 * kMiB;

class PoolRateTest : public testing::Test {
 protected:
  struct Writer {
    std::shared_ptr<FileHandle> file;
    uint64_t byte_count = 0;
    bool is_stopped = false;
  };

  void StartCluster(uint64_t flash_size = 16 * kGiB) {
    spdlog::set_level(spdlog::level::off);
    DiskModel flash = BuildDiskModel(kReferenceFlashModel);
    flash.bandwidth_bytes_per_s = 8 * kDiskBytesPerSecond;
    for (uint32_t index = 0; index < kServersPerPool; ++index) {
      cluster_.AddServer(1, 1, 16 * kGiB, {kDiskBytesPerSecond});
      cluster_.AddServer(1, 1, flash_size, flash);
    }
    executor_.RunFor(5s);
    client_ = &cluster_.AddClient();
  }

  template <typename Request>
  typename Request::Reply Call(const Request& request) {
    return WaitForResult<typename Request::Reply>(
               executor_, [&](auto done) { client_->CallMetadata(request, {}, std::move(done)); })
        .value();
  }

  Writer& StartWriter(const std::string& job, const std::string& pool) {
    const std::string directory = fmt::format("{}-{}", job, pool);
    Call(MakeNodeRequest{.path = {.path = directory}, .type = FileType::kDirectory, .mode = 0777});
    Call(SetLayoutPolicyRequest{.path = {.path = directory}, .write_pool = pool});
    const OpenRequest request{
        .context = {.job = job}, .path = {.path = directory + "/file"}, .is_writable = true, .create = true};
    Writer& writer = writers_.emplace_back();
    writer.file = WaitForResult<std::shared_ptr<FileHandle>>(executor_, [&](auto done) {
                    client_->Open(request, 0, {}, std::move(done));
                  }).value();
    for (uint64_t rank = 0; rank < kRankCount; ++rank) WriteFrom(writer, rank * zeros_.size());
    return writer;
  }

  void WriteFrom(Writer& writer, uint64_t offset) {
    if (writer.is_stopped) return;
    writer.file->Write(offset, zeros_, {}, [this, &writer, offset](const Result<void>& written) {
      ASSERT_OK(written);
      writer.byte_count += zeros_.size();
      WriteFrom(writer, offset + kRankCount * zeros_.size());
    });
  }

  void Measure(Duration warmup, Duration duration) {
    executor_.RunFor(warmup);
    for (Writer& writer : writers_) writer.byte_count = 0;
    executor_.RunFor(duration);
  }

  void TearDown() override {
    for (Writer& writer : writers_) writer.is_stopped = true;
    executor_.RunFor(3s);
  }

  static constexpr uint64_t kRankCount = 32;

  ManualExecutor executor_;
  ModelCluster cluster_{executor_, executor_};
  ClientCore* client_ = nullptr;
  const std::vector<char> zeros_ = std::vector<char>(kMinStripeUnit);
  std::deque<Writer> writers_;
};

TEST_F(PoolRateTest, ServiceOnFlashDoesNotCountOnHardDisksWhichAreNotSlowBesideIt) {
  StartCluster();
  const Writer& on_flash = StartWriter("both", "flash");
  const Writer& first = StartWriter("both", "capacity");
  const Writer& second = StartWriter("other", "capacity");
  Measure(2s, 3s);
  EXPECT_NEAR(1.0 * first.byte_count / second.byte_count, 1, 0.15);
  EXPECT_GT(on_flash.byte_count, 4 * (first.byte_count + second.byte_count));
  for (const DiskInfo& disk : Call(GetClusterStatusRequest()).map.disks) EXPECT_FALSE(disk.is_slow);
}

TEST_F(PoolRateTest, LimitCoversBothPools) {
  StartCluster();
  constexpr uint64_t kLimit = 16 * kMiB;
  Call(SetJobRequest{.name = "limited", .limit_bytes_per_s = kLimit});
  const Writer& on_flash = StartWriter("limited", "flash");
  const Writer& on_hard_disks = StartWriter("limited", "capacity");
  Measure(4s, 8s);
  EXPECT_NEAR((on_flash.byte_count + on_hard_disks.byte_count) / 8.0 / kLimit, 1, 0.1);
}

TEST_F(PoolRateTest, NewcomerFindsFlashWhileAnotherJobSpillsAtTheRateOfTheHardDisks) {
  StartCluster(/*flash_size=*/256 * kMiB);
  const Writer& first = StartWriter("first", "auto");
  Measure(4s, 2s);
  const double hard_disk_bytes_per_s = kServersPerPool * kDiskBytesPerSecond / 2.0;
  EXPECT_NEAR(first.byte_count / 2.0 / hard_disk_bytes_per_s, 0.9, 0.15);
  const Writer& second = StartWriter("second", "auto");
  executor_.RunFor(150ms);
  EXPECT_GT(second.byte_count, 4 * 0.15 * hard_disk_bytes_per_s);
}

}  // namespace
}  // namespace fairfs
