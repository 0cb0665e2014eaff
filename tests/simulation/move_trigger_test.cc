// When segments move, on modelled disks in virtual time.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "common/test_support.h"
#include "fakes/manual_executor.h"
#include "model_cluster.h"

namespace fairfs {
namespace {

constexpr uint32_t kServerCount = 8;
constexpr uint64_t kDiskBytesPerSecond = 32 * kMiB;
constexpr uint64_t kRankCount = 48;

// Each rank of a checkpoint writes its own region, and stays in one segment for the whole test.
class MoveTriggerTest : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    for (uint32_t index = 0; index < kServerCount; ++index)
      cluster_.AddServer(1, 1, 16 * kGiB, {kDiskBytesPerSecond});
    executor_.RunFor(5s);
    client_ = &cluster_.AddClient();
    checkpoint_ = Create("ocean", {});
    for (uint64_t rank = 0; rank < kRankCount; ++rank)
      WriteFrom(*checkpoint_, (rank + 1) * kGiB, checkpoint_bytes_);
    steady_disk_count_ = MeasureCheckpoint(3s);
  }

  std::shared_ptr<FileHandle> Create(const std::string& job, const LayoutPolicy& policy,
                                     const std::string& suffix = "") {
    const OpenRequest request{.context = {.job = job},
                              .path = {.path = job + suffix},
                              .is_writable = true,
                              .create = true,
                              .policy = policy};
    return WaitForResult<std::shared_ptr<FileHandle>>(
               executor_, [&](auto done) { client_->Open(request, 0, {}, std::move(done)); })
        .value();
  }

  void WriteFrom(FileHandle& file, uint64_t offset, uint64_t& byte_count, uint64_t end = kMaxFileSize) {
    if (!is_writing_ || offset >= end) return;
    file.Write(offset, zeros_, {}, [this, &file, offset, &byte_count, end](const Result<void>& written) {
      ASSERT_OK(written);
      byte_count += zeros_.size();
      WriteFrom(file, offset + zeros_.size(), byte_count, end);
    });
  }

  // Returns the number of disks whose bandwidth the checkpoint uses during the next `duration`.
  double MeasureCheckpoint(Duration duration) {
    checkpoint_bytes_ = 0;
    executor_.RunFor(duration);
    return 2.0 * checkpoint_bytes_ / kDiskBytesPerSecond / ConvertToSeconds(duration);
  }

  // Replaces the checkpoint by one with a small file for each rank.
  void StartSmallFiles() {
    is_writing_ = false;
    for (int rank = 0; rank < 256; ++rank) small_files_.push_back(Create("ocean", {}, std::to_string(rank)));
    executor_.RunFor(3s);
    is_writing_ = true;
    for (const auto& file : small_files_)
      WriteFrom(*file, kMiB, checkpoint_bytes_, /*end=*/2 * kMiB - kMinStripeUnit);
    executor_.RunFor(100ms);
  }

  uint64_t GetMoveCount() {
    return WaitForResult<ClusterStatus>(
               executor_,
               [&](auto done) { client_->CallMetadata(GetClusterStatusRequest(), {}, std::move(done)); })
        .value()
        .segment_move_count;
  }

  ManualExecutor executor_;
  ModelCluster cluster_{executor_, executor_};
  ClientCore* client_ = nullptr;
  std::shared_ptr<FileHandle> checkpoint_;
  std::shared_ptr<FileHandle> narrow_file_;
  const std::vector<char> zeros_ = std::vector<char>(kMinStripeUnit);
  std::vector<std::shared_ptr<FileHandle>> small_files_;
  bool is_writing_ = true;
  uint64_t checkpoint_bytes_ = 0;
  uint64_t narrow_bytes_ = 0;
  double steady_disk_count_ = 0;
};

TEST_F(MoveTriggerTest, SteadyClusterMovesNothing) {
  executor_.RunFor(3s);
  EXPECT_EQ(GetMoveCount(), 0);
}

TEST_F(MoveTriggerTest, SegmentsLeaveASlowDiskWithinASecond) {
  cluster_.SetSlowFactor({5}, 6);
  executor_.RunFor(1s);
  EXPECT_GE(GetMoveCount(), kRankCount);
  executor_.RunFor(1s);
  EXPECT_GT(MeasureCheckpoint(1s), 0.6 * steady_disk_count_);  // A fixed layout gives a sixth.
}

TEST_F(MoveTriggerTest, SmallFilesAreNotWorthAMove) {
  StartSmallFiles();
  cluster_.SetSlowFactor({5}, 2);  // Too little for the disk to be listed as slow.
  executor_.RunFor(5s);
  EXPECT_EQ(GetMoveCount(), 0);
}

TEST_F(MoveTriggerTest, SmallFilesLeaveASlowDisk) {
  StartSmallFiles();
  cluster_.SetSlowFactor({5}, 6);
  executor_.RunFor(3s);
  EXPECT_GT(GetMoveCount(), 0);
}

TEST_F(MoveTriggerTest, SegmentsLeaveServersThatAreOwedToANarrowJob) {
  narrow_file_ = Create("regional", {.servers = {ServerId{2}, ServerId{3}}});
  for (uint64_t rank = 0; rank < 16; ++rank) WriteFrom(*narrow_file_, (rank + 1) * kGiB, narrow_bytes_);
  executor_.RunFor(2s);
  narrow_bytes_ = 0;
  EXPECT_GT(MeasureCheckpoint(1s), 0.6 * steady_disk_count_);
  EXPECT_GT(narrow_bytes_, 0.8 * kDiskBytesPerSecond);
}

}  // namespace
}  // namespace fairfs
