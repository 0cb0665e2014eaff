#include "simulation/simulated_disk.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/event_scheduler.h"
#include "store/format.h"

namespace fairfs {
namespace {

constexpr std::string_view kWord = "abcdefgh";

class SimulatedDiskTest : public testing::Test {
 protected:
  // Writes one block that starts with `prefix` and ends with `suffix`.
  void WriteBlock(uint64_t block_index, std::string_view prefix, std::string_view suffix) {
    Buffer block = Buffer::Allocate(BlockDevice::kBlockSize);
    std::fill_n(block.data(), block.size(), '\0');
    std::ranges::copy(prefix, block.data());
    std::ranges::copy(suffix, block.data() + block.size() - suffix.size());
    device_->Write(store::kFirstZoneAddress + block_index * BlockDevice::kBlockSize, std::move(block),
                   [](const Result<void>& result) { EXPECT_TRUE(result); });
    scheduler_.RunFor(1s);
  }

  void FlushDevice() {
    device_->Flush([](const Result<void>& result) { EXPECT_TRUE(result); });
    scheduler_.RunFor(1s);
  }

  EventScheduler scheduler_{/*seed=*/1};
  ProcessExecutor executor_{scheduler_, "disk"};
  SimulatedDisk disk_{{}};
  const std::shared_ptr<BlockDevice> device_ =
      disk_.OpenDevice(executor_, [this] { return scheduler_.GetTime(); });
};

TEST_F(SimulatedDiskTest, FindsWordInAdjacentBlocksWithInterleavedWrite) {
  WriteBlock(0, "", kWord.substr(0, 1));
  WriteBlock(100, "", "");
  FlushDevice();
  WriteBlock(1, kWord.substr(1), "");
  EXPECT_FALSE(disk_.HasPersisted(kWord, TimePoint()));
  FlushDevice();
  EXPECT_TRUE(disk_.HasPersisted(kWord, TimePoint()));
  EXPECT_FALSE(disk_.HasPersisted(kWord, scheduler_.GetTime()));
}

TEST_F(SimulatedDiskTest, DoesNotJoinConsecutiveWritesToNonAdjacentBlocks) {
  WriteBlock(0, "", kWord.substr(0, 1));
  WriteBlock(2, kWord.substr(1), "");
  FlushDevice();
  EXPECT_FALSE(disk_.HasPersisted(kWord, TimePoint()));
}

}  // namespace
}  // namespace fairfs
