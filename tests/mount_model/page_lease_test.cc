// Mounts that store to, load from and splice one file while others write it, under seeded faults.
#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>

#include "mount_model/simulated_mount.h"
#include "simulation/simulated_cluster.h"

namespace fairfs {
namespace {

enum class Fault : uint8_t { kNone, kDelays, kElections, kPauses };

// The file starts with counters of 8 bytes. The writer appends and truncates nonzero bytes after them.
constexpr uint64_t kSharedCounterOffset = 0;     // All mappers increment it.
constexpr uint64_t kWrittenCounterOffset = 8;    // The writer sets it with write().
constexpr uint64_t kFirstOwnCounterOffset = 16;  // One for each mapper.
constexpr uint64_t kHeaderSize = 64;
constexpr size_t kMapperCount = 2;
constexpr uint32_t kRoundCount = 4;

uint64_t LoadCounter(std::string_view bytes, uint64_t offset) {
  uint64_t value = 0;
  std::memcpy(&value, &bytes.at(offset), sizeof(value));
  return value;
}

std::string EncodeCounter(uint64_t value) { return {reinterpret_cast<const char*>(&value), sizeof(value)}; }

// The first mounts map the file for writing, the next one maps it for reading, and the last one writes it.
class PageLeaseRun {
 public:
  PageLeaseRun(uint64_t seed, Fault fault)
      : fault_(fault), cluster_(seed, {.client_host_count = 1, .checks_durability = false}) {}

  void Run() {
    ASSERT_TRUE(cluster_.WaitUntilSettled() && cluster_.CreateFile(0));
    for (const MetadataHost& host : cluster_.metadata_hosts())
      context_.metadata_addresses.push_back(host.GetAddress());
    for (size_t index = 0; index < kMapperCount + 2; ++index)
      mounts_.emplace_back(context_, fmt::format("mount{}", index), "file0", index != kMapperCount).Start();
    ASSERT_TRUE(RunUntil([&] { return std::ranges::all_of(mounts_, &SimulatedMount::IsOpen); }));
    SimulatedMount& writer = mounts_.back();
    writer.kernel().Write(0, std::string(kHeaderSize, '\0'), [this] { size_ = kHeaderSize; });
    ASSERT_TRUE(RunUntil([&] { return size_ != 0; }));

    for (size_t index = 0; index < kMapperCount; ++index)
      Repeat(mounts_[index], [this, index](const Done& done) { IncrementCounters(index, done); });
    for (SimulatedMount& mount : mounts_) Repeat(mount, [&](const Done& done) { ReadLastPage(mount, done); });
    Repeat(mounts_[kMapperCount], [this](const Done& done) { LoadCounters(mounts_[kMapperCount], done); });
    Repeat(writer, [&](const Done& done) { ChangeFile(writer, done); });
    for (uint32_t round = 0; round < kRoundCount; ++round) RunRound();

    is_stopped_ = true;
    ASSERT_TRUE(RunUntil([&] { return running_count_ == 0; })) << running_count_ << " programs hang";
    for (SimulatedMount& mount : mounts_) mount.kernel().WriteBackDirtyPages();
    ASSERT_TRUE(RunUntil([&] {
      return std::ranges::none_of(mounts_, [](auto& mount) { return mount.kernel().HasUnwrittenStores(); });
    }));
    CheckStoredCounters(writer);
  }

 private:
  using Done = std::function<void()>;

  bool RunUntil(const std::function<bool()>& condition) {
    return cluster_.scheduler().RunUntil(condition, 60s);
  }
  Random& random() { return cluster_.random(); }

  void Repeat(SimulatedMount& mount, const std::function<void(const Done&)>& step) {
    if (is_stopped_) return;
    ++running_count_;
    mount.executor().ScheduleAfter(random().DrawDuration(500us, 100ms), [this, &mount, step] {
      step([this, &mount, step] {
        --running_count_;
        Repeat(mount, step);
      });
    });
  }

  void RunRound() {
    const uint64_t increment_count = increment_count_;
    const uint64_t written_counter = written_counter_;
    if (fault_ == Fault::kDelays) {
      cluster_.network().SetNoise(
          {.duplicate_probability = 0.05, .long_delay_probability = 0.02, .max_long_delay = 100ms});
    } else if (MetadataHost* leader = cluster_.FindLeader();
               leader != nullptr && fault_ == Fault::kElections) {
      leader->Kill();
      cluster_.scheduler().RunFor(random().DrawDuration(100ms, 4s));
      leader->Start();
    } else if (fault_ == Fault::kPauses) {
      SimulatedMount& mount = mounts_[random().DrawBelow(mounts_.size())];
      mount.SetPaused(true);
      cluster_.scheduler().RunFor(random().DrawDuration(1s, 6s));
      mount.SetPaused(false);
    }
    cluster_.scheduler().RunFor(1s);
    EXPECT_TRUE(RunUntil([&] {
      return increment_count_ > increment_count + 10 && written_counter_ > written_counter + 2;
    })) << "a program starves";
  }

  void IncrementCounters(size_t index, const Done& done) {
    mounts_[index].kernel().AccessPage(0, [=, this](std::string& page, uint64_t) {
      done();
      if (page.empty()) return RecordFailedRead();
      CheckCounters(page);
      const uint64_t own_offset = kFirstOwnCounterOffset + 8 * index;
      EXPECT_EQ(LoadCounter(page, own_offset), own_counters_[index]);
      page.replace(own_offset, 8, EncodeCounter(++own_counters_[index]));
      page.replace(kSharedCounterOffset, 8, EncodeCounter(LoadCounter(page, kSharedCounterOffset) + 1));
      ++increment_count_;
      if (random().DrawChance(0.2))
        mounts_[index].executor().Post([=, this] { mounts_[index].kernel().WriteBackDirtyPages(); });
      return true;
    });
  }

  void LoadCounters(SimulatedMount& mount, const Done& done) {
    mount.kernel().AccessPage(0, [=, this](std::string& page, uint64_t) {
      done();
      if (page.empty()) return RecordFailedRead();
      CheckCounters(page);
      return false;
    });
  }

  // WRONG63: a read fails if a probe waits for it while the leases end and the file grows.
  bool RecordFailedRead() {
    ++failed_read_count_;
    EXPECT_LE(failed_read_count_, fault_ == Fault::kElections || fault_ == Fault::kPauses ? 1 : 0);
    return false;
  }

  // A paused mount keeps its dirty pages past its lease, so the shared counter can then lose increments.
  void CheckCounters(std::string_view page) const {
    EXPECT_GE(LoadCounter(page, kWrittenCounterOffset), written_counter_);
    if (fault_ != Fault::kPauses) {
      EXPECT_EQ(LoadCounter(page, kSharedCounterOffset), increment_count_);
    }
  }

  // As a splice does, it trusts the page up to the kernel's size.
  void ReadLastPage(SimulatedMount& mount, const Done& done) {
    const uint64_t index = (size_ - 1) / getpagesize();
    const uint64_t offset = index * getpagesize();
    mount.kernel().AccessPage(index, [=, this](std::string& page, uint64_t kernel_size) {
      done();
      EXPECT_GE(kernel_size, size_);
      if (offset >= kernel_size) return false;
      if (page.empty()) return RecordFailedRead();
      const std::string_view bytes = std::string_view(page).substr(0, kernel_size - offset);
      EXPECT_EQ(bytes.find('\0', index == 0 ? kHeaderSize : 0), std::string_view::npos)
          << "kernel size " << kernel_size << ", file size " << size_;
      return false;
    });
  }

  void ChangeFile(SimulatedMount& writer, const Done& done) {
    if (random().DrawChance(0.5)) {
      return writer.kernel().Write(kWrittenCounterOffset, EncodeCounter(written_counter_ + 1), [=, this] {
        ++written_counter_;
        done();
      });
    }
    if (random().DrawChance(0.2)) {
      size_ = random().DrawBetween(kHeaderSize, size_) / kWordSize * kWordSize;
      cluster_.client_hosts().front().Submit({.kind = OperationKind::kTruncate, .offset = size_},
                                             kLongTimeout, [&writer, done] { writer.executor().Post(done); });
      return;
    }
    const uint64_t length = random().DrawLogarithmic(1, 3000);
    writer.kernel().Write(size_, std::string(length, 'x'), [=, this] {
      size_ += length;
      done();
    });
  }

  void CheckStoredCounters(SimulatedMount& mount) {
    std::string header(kHeaderSize, '?');
    bool is_read = false;
    mount.handle().Read(0, header, {}, [&](const Result<size_t>& length) { is_read = length.has_value(); });
    ASSERT_TRUE(RunUntil([&] { return is_read; }));
    CheckCounters(header);
    for (size_t index = 0; index < kMapperCount; ++index)
      EXPECT_EQ(LoadCounter(header, kFirstOwnCounterOffset + 8 * index), own_counters_[index]);
  }

  const Fault fault_;
  SimulatedCluster cluster_;
  SimulationContext context_{cluster_.scheduler(), cluster_.network()};
  std::deque<SimulatedMount> mounts_;
  bool is_stopped_ = false;
  size_t running_count_ = 0;
  int failed_read_count_ = 0;
  uint64_t size_ = 0;  // The file has at least this size.
  uint64_t written_counter_ = 0;
  uint64_t increment_count_ = 0;
  std::array<uint64_t, kMapperCount> own_counters_{};
};

// FAIRFS_PAGE_LEASE_SEEDS sets the number of seeds for a longer sweep.
void RunSeeds(Fault fault) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  const char* setting = std::getenv("FAIRFS_PAGE_LEASE_SEEDS");
  const uint64_t seed_count = setting == nullptr ? 10 : std::stoull(setting);
  for (uint64_t seed = 1; seed <= seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    PageLeaseRun(seed, fault).Run();
  }
}

TEST(PageLeaseTest, MappingsActAsOneMemory) { RunSeeds(Fault::kNone); }
TEST(PageLeaseTest, MappingsActAsOneMemoryWithDelayedAndDuplicatedMessages) { RunSeeds(Fault::kDelays); }
TEST(PageLeaseTest, MappingsActAsOneMemoryAcrossElections) { RunSeeds(Fault::kElections); }
TEST(PageLeaseTest, PausedMountLosesNoStoreToItsOwnBytes) { RunSeeds(Fault::kPauses); }

}  // namespace
}  // namespace fairfs
