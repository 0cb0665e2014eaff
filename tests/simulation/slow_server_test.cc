// An interleaved checkpoint on servers whose links are its limit, in virtual time.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "common/test_support.h"
#include "fakes/manual_executor.h"
#include "model_cluster.h"

namespace fairfs {
namespace {

constexpr uint32_t kServerCount = 8;
constexpr double kLinkBytesPerSecond = 48 * kMiB;
constexpr uint64_t kRankCount = 256;
constexpr uint64_t kRanksPerClient = 16;
constexpr ServerId kSlowServer{5};

class SlowServerTest : public testing::Test {
 protected:
  struct Measurement {
    double link_count = 0;          // The number of links whose rate the checkpoint has used.
    double slow_link_fraction = 0;  // What kSlowServer has received, relative to a full link.
    Duration max_latency{};
  };

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    for (uint32_t index = 0; index < kServerCount; ++index) {
      cluster_.AddServer(1, 1, 16 * kGiB, {kGiB, 20us, 20us, {}, /*read_concurrency=*/64});
      cluster_.SetLinkRate({index}, kLinkBytesPerSecond);
    }
    executor_.RunFor(5s);
    for (uint64_t rank = 0; rank < kRankCount; ++rank) {
      ClientCore& client = rank % kRanksPerClient == 0 ? cluster_.AddClient() : cluster_.GetLastClient();
      const OpenRequest request{
          .context = {.job = "ocean"}, .path = {.path = "checkpoint"}, .is_writable = true, .create = true};
      files_.push_back(WaitForResult<std::shared_ptr<FileHandle>>(executor_, [&](auto done) {
                         client.Open(request, 0, {}, std::move(done));
                       }).value());
    }
  }

  void StartCheckpoint() {
    for (uint64_t rank = 0; rank < kRankCount; ++rank) WriteFrom(*files_[rank], rank * zeros_.size());
  }

  void WriteFrom(FileHandle& file, uint64_t offset) {
    file.Write(offset, zeros_, {},
               [this, &file, offset, start_time = executor_.GetTime()](const Result<void>& written) {
                 ASSERT_OK(written);
                 written_bytes_ += zeros_.size();
                 max_latency_ = std::max(max_latency_, executor_.GetTime() - start_time);
                 WriteFrom(file, offset + kRankCount * zeros_.size());
               });
  }

  Measurement Measure(Duration duration) {
    written_bytes_ = 0;
    max_latency_ = {};
    const uint64_t received_bytes = cluster_.GetReceivedBytes(kSlowServer);
    executor_.RunFor(duration);
    const double link_bytes = kLinkBytesPerSecond * ConvertToSeconds(duration);
    return {2 * static_cast<double>(written_bytes_) / link_bytes,
            static_cast<double>(cluster_.GetReceivedBytes(kSlowServer) - received_bytes) / link_bytes,
            max_latency_};
  }

  uint64_t GetMoveCount() {
    return WaitForResult<ClusterStatus>(executor_,
                                        [&](auto done) {
                                          cluster_.GetLastClient().CallMetadata(GetClusterStatusRequest(), {},
                                                                                std::move(done));
                                        })
        .value()
        .segment_move_count;
  }

  ManualExecutor executor_;
  ModelCluster cluster_{executor_, executor_};
  std::vector<std::shared_ptr<FileHandle>> files_;
  const std::vector<char> zeros_ = std::vector<char>(kMinStripeUnit);
  uint64_t written_bytes_ = 0;
  Duration max_latency_{};
};

TEST_F(SlowServerTest, EquallySaturatedLinksMoveNothing) {
  StartCheckpoint();
  EXPECT_GT(Measure(6s).link_count, 0.8 * kServerCount);
  EXPECT_EQ(GetMoveCount(), 0);
}

TEST_F(SlowServerTest, CheckpointAvoidsALinkThatIsSlowFromTheStart) {
  cluster_.SetLinkRate(kSlowServer, kLinkBytesPerSecond / 10);
  StartCheckpoint();
  EXPECT_LT(Measure(4s).max_latency, 3s);
  const Measurement adapted = Measure(6s);
  EXPECT_GT(adapted.link_count, 0.8 * (kServerCount - 1));  // Equal weights give 0.8 links.
  EXPECT_LT(adapted.max_latency, 2s);
}

TEST_F(SlowServerTest, CheckpointLeavesALinkThatTurnsSlowAndReturnsWhenItRecovers) {
  StartCheckpoint();
  executor_.RunFor(3s);
  cluster_.SetLinkRate(kSlowServer, kLinkBytesPerSecond / 10);
  EXPECT_LT(Measure(4s).max_latency, 3s);
  const Measurement adapted = Measure(6s);
  EXPECT_GT(adapted.link_count, 0.8 * (kServerCount - 1));
  EXPECT_LT(adapted.max_latency, 2s);

  cluster_.SetLinkRate(kSlowServer, kLinkBytesPerSecond);
  executor_.RunFor(12s);
  EXPECT_GT(Measure(3s).slow_link_fraction, 0.7);
}

TEST_F(SlowServerTest, LinkOfHalfTheRateKeepsPartOfItsShare) {
  cluster_.SetLinkRate(kSlowServer, kLinkBytesPerSecond / 2);
  StartCheckpoint();
  executor_.RunFor(6s);
  const Measurement adapted = Measure(6s);
  EXPECT_GT(adapted.link_count, 0.8 * (kServerCount - 0.5));
  EXPECT_GT(adapted.slow_link_fraction, 0.3);
}

}  // namespace
}  // namespace fairfs
