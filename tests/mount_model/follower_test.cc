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
  explicit FollowerRun(uint64_t seed)
      : cluster_(seed, {.client_host_count = 1, .checks_durability = false}) {}

  void FollowAppends(bool is_create) {
    ASSERT_NO_FATAL_FAILURE(StartMounts());
    for (SimulatedMount& mount : mounts_) RepeatAppend(mount);
    ASSERT_TRUE(RunUntil([&] { return acknowledged_size_ != 0; }));
    for (SimulatedMount& mount : mounts_) {
      mount.executor().ScheduleAfter(cluster_.random().DrawDuration(1ms, 50ms), [=, this, &mount] {
        mount.OpenReader(is_create, [this, &mount] { ReadLastByte(mount, kReadCount); });
      });
    }
    ASSERT_TRUE(RunUntil([&] { return finished_follower_count_ == mounts_.size(); }));
    // An operation in progress owns its file, so a mount that is killed during one would leak both.
    ASSERT_TRUE(RunUntil([&] { return finished_appender_count_ == mounts_.size(); }));
    cluster_.scheduler().RunFor(200ms);
  }

  // The kernel's size is too large at the open, so the raise does not make it discard the reply.
  void ApplyOldStatAfterOpen() {
    ASSERT_NO_FATAL_FAILURE(StartMounts());
    SimulatedMount& local = mounts_[0];
    SimulatedMount& remote = mounts_[1];
    AppendAndWait(local, 2 * page_size_);
    std::optional<FileAttributes> attributes;
    remote.handle().Truncate(0, /*grow_only=*/false, {},
                             [&](Result<FileAttributes> truncated) { attributes = truncated.value(); });
    ASSERT_TRUE(RunUntil([&] { return attributes.has_value(); }));
    Task apply_stat = local.kernel().BeginStat(*attributes);
    AppendAndWait(remote, page_size_);
    // This append never ends, so no probe runs.
    local.file().BeginWrite(/*thread_id=*/0, local.kernel().size(), /*length=*/1, /*is_append=*/true,
                            [](const KernelFile::Write&) {});
    bool is_open = false;
    local.OpenReader(/*is_create=*/false, [&] { is_open = true; });
    ASSERT_TRUE(RunUntil([&] { return is_open; }));
    apply_stat();
    EXPECT_GE(local.kernel().size(), page_size_);
  }

 private:
  bool RunUntil(const std::function<bool()>& condition) {
    return cluster_.scheduler().RunUntil(condition, 60s);
  }

  void StartMounts() {
    ASSERT_TRUE(cluster_.WaitUntilSettled() && cluster_.CreateFile(0));
    for (const MetadataHost& host : cluster_.metadata_hosts())
      context_.metadata_addresses.push_back(host.GetAddress());
    for (const char* name : {"mount0", "mount1"}) {
      SimulatedMount& mount = mounts_.emplace_back(context_, name, "file0", /*is_writable=*/true);
      mount.SetAppendOnly();
      mount.Start();
    }
    ASSERT_TRUE(RunUntil([&] { return std::ranges::all_of(mounts_, &SimulatedMount::IsOpen); }));
  }

  void AppendAndWait(SimulatedMount& mount, uint64_t length) {
    acknowledged_size_ = 0;
    mount.kernel().Append(std::string(length, 'x'), [this](uint64_t end) { acknowledged_size_ = end; });
    EXPECT_TRUE(RunUntil([&] { return acknowledged_size_ != 0; }));
  }

  void RepeatAppend(SimulatedMount& mount) {
    if (finished_follower_count_ == mounts_.size()) return void(++finished_appender_count_);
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
  size_t finished_appender_count_ = 0;
};

void RunSeeds(const std::function<void(FollowerRun&)>& run_scenario) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 1; seed <= kSeedCount && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FollowerRun run(seed);
    run_scenario(run);
  }
}

TEST(FollowerTest, KernelSizeCoversAcknowledgedAppendsAfterOpen) {
  RunSeeds([](FollowerRun& run) { run.FollowAppends(/*is_create=*/false); });
}

TEST(FollowerTest, KernelSizeCoversAcknowledgedAppendsAfterCreateOfExistingFile) {
  RunSeeds([](FollowerRun& run) { run.FollowAppends(/*is_create=*/true); });
}

TEST(FollowerTest, StatReplyFromBeforeOpenDoesNotLowerKernelSize) {
  RunSeeds(&FollowerRun::ApplyOldStatAfterOpen);
}

}  // namespace
}  // namespace fairfs
