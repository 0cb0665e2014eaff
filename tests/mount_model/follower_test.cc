// A follower opens a file while its own mount and another one append to it.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "mount_model/simulated_mount.h"
#include "simulation/simulated_cluster.h"

namespace fairfs {
namespace {

constexpr uint64_t kSeedCount = 40;
constexpr uint32_t kReadCount = 10;

class FollowerRun {
 public:
  explicit FollowerRun(uint64_t seed) : cluster_(seed, {.client_host_count = 1, .checks_durability = false}) {}

  void Run() {
    ASSERT_TRUE(cluster_.WaitUntilSettled() && cluster_.CreateFile(0));
    for (const MetadataHost& host : cluster_.metadata_hosts())
      context_.metadata_addresses.push_back(host.GetAddress());
    for (const char* name : {"mount0", "mount1"}) {
      SimulatedMount& mount = mounts_.emplace_back(context_, name, "file0", /*is_writable=*/true);
      mount.SetAppendOnly();
      mount.Start();
    }
    ASSERT_TRUE(RunUntil([&] { return std::ranges::all_of(mounts_, &SimulatedMount::IsOpen); }));
    for (SimulatedMount& mount : mounts_) RepeatAppend(mount);
    ASSERT_TRUE(RunUntil([&] { return acknowledged_size_ != 0; }));
    for (SimulatedMount& mount : mounts_) {
      mount.executor().ScheduleAfter(cluster_.random().DrawDuration(1ms, 50ms), [this, &mount] {
        mount.OpenReader([this, &mount] { ReadLastByte(mount, kReadCount); });
      });
    }
    ASSERT_TRUE(RunUntil([&] { return finished_follower_count_ == mounts_.size(); }));
  }

 private:
  bool RunUntil(const std::function<bool()>& condition) {
    return cluster_.scheduler().RunUntil(condition, 60s);
  }

  void RepeatAppend(SimulatedMount& mount) {
    const uint64_t length = 1 + mount.executor().GenerateRandom() % (2 * page_size_);
    mount.kernel().Append(std::string(length, 'x'), [this, &mount](uint64_t end) {
      acknowledged_size_ = std::max(acknowledged_size_, end);
      mount.executor().ScheduleAfter(cluster_.random().DrawDuration(10us, 2ms),
                                     [this, &mount] { RepeatAppend(mount); });
    });
  }

  void ReadLastByte(SimulatedMount& mount, uint32_t remaining_count) {
    if (remaining_count == 0) return void(++finished_follower_count_);
    const uint64_t offset = acknowledged_size_ - 1;
    EXPECT_GT(mount.kernel().size(), offset) << "sendfile would return a false end of file";
    mount.kernel().AccessPage(offset / page_size_, [=, this, &mount](std::string& page, uint64_t) {
      EXPECT_TRUE(!page.empty() && page[offset % page_size_] == 'x') << "at offset " << offset;
      ReadLastByte(mount, remaining_count - 1);
      return false;
    });
  }

  const uint64_t page_size_ = getpagesize();
  SimulatedCluster cluster_;
  SimulationContext context_{cluster_.scheduler(), cluster_.network()};
  std::deque<SimulatedMount> mounts_;
  uint64_t acknowledged_size_ = 0;
  size_t finished_follower_count_ = 0;
};

TEST(FollowerTest, KernelSizeCoversAcknowledgedAppendsOnceOpenReturns) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FollowerRun(seed).Run();
  }
}

}  // namespace
}  // namespace fairfs
