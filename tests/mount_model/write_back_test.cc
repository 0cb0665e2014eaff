// What becomes of the dirty pages of a mount whose write-back is slow, or whose lease ends.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "mount_model/simulated_mount.h"
#include "simulation/simulated_cluster.h"

namespace fairfs {
namespace {

constexpr uint64_t kPageCount = 400;

class WriteBackTest : public testing::Test {
 protected:
  explicit WriteBackTest(const SimulatedDiskOptions& disk = {})
      : cluster_(/*seed=*/1, {.client_host_count = 1, .disk = disk, .checks_durability = false}) {}

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(cluster_.WaitUntilSettled() && cluster_.CreateFile(0));
    for (const MetadataHost& host : cluster_.metadata_hosts())
      context_.metadata_addresses.push_back(host.GetAddress());
    cluster_.network().AddDeliveryFilter([this](const Envelope& envelope, Delivery& delivery) {
      if (envelope.source != "mapper") return;
      delivery.is_dropped |= is_cut_off_ || (drops_queries_ && envelope.type == DataEndRequest::kType);
      if (envelope.type == WriteRequest::kType) delivery.delay += write_delay_;
    });
    for (SimulatedMount* mount : {&writer_, &mapper_}) mount->Start();
    ASSERT_TRUE(RunUntil([&] { return writer_.IsOpen() && mapper_.IsOpen(); }));
    Write(0, std::string(kPageCount * getpagesize(), '.'));
  }

  // A recall in progress owns its file, so a mount that is destroyed during one would leak both.
  void TearDown() override { cluster_.scheduler().RunFor(10s); }

  bool RunUntil(const std::function<bool()>& condition) {
    return cluster_.scheduler().RunUntil(condition, 60s);
  }

  void Write(uint64_t offset, std::string data) {
    const auto is_written = std::make_shared<bool>();
    writer_.kernel().Write(offset, std::move(data), [is_written] { *is_written = true; });
    ASSERT_TRUE(RunUntil([&] { return *is_written; }));
  }

  void Store(uint64_t page_index, const std::string& data) { Store(mapper_, page_index, 0, data); }

  void Store(SimulatedMount& mount, uint64_t page_index, size_t position, const std::string& data) {
    const auto is_stored = std::make_shared<bool>();
    mount.kernel().AccessPage(page_index, [=](std::string& page, uint64_t) {
      page.replace(position, data.size(), data);
      return *is_stored = true;
    });
    ASSERT_TRUE(RunUntil([&] { return *is_stored; }));
    cluster_.scheduler().RunFor(10ms);
  }

  void Sync() {
    mapper_.kernel().WriteBackDirtyPages();
    ASSERT_TRUE(RunUntil([&] { return !mapper_.kernel().HasUnwrittenStores(); }));
  }

  void WriteDuringPartition(uint64_t offset, std::string data) {
    is_cut_off_ = true;
    Write(offset, std::move(data));
    is_cut_off_ = drops_queries_ = false;
    Sync();
  }

  // The writer's mount does not learn of the new size, so only its handle may be used afterwards.
  void Truncate(uint64_t size) {
    bool is_truncated = false;
    writer_.handle().Truncate(size, /*grow_only=*/false, {}, [&](const Result<FileAttributes>& attributes) {
      is_truncated = attributes.has_value();
    });
    ASSERT_TRUE(RunUntil([&] { return is_truncated; }));
  }

  std::string Read(uint64_t offset, size_t length) {
    std::string data(length, '?');
    bool is_read = false;
    writer_.handle().Read(offset, data, {}, [&](const Result<size_t>& size) { is_read = size.has_value(); });
    EXPECT_TRUE(RunUntil([&] { return is_read; }));
    return data;
  }

  uint64_t CountFailures() { return mapper_.kernel().failed_write_back_count(); }

  SimulatedCluster cluster_;
  SimulationContext context_{cluster_.scheduler(), cluster_.network()};
  SimulatedMount writer_{context_, "writer", "file0", /*is_writable=*/true};
  SimulatedMount mapper_{context_, "mapper", "file0", /*is_writable=*/true};
  bool is_cut_off_ = false;
  bool drops_queries_ = false;
  Duration write_delay_{};
};

TEST_F(WriteBackTest, SlowWriteBackKeepsItsLease) {
  for (uint64_t index = 0; index < kPageCount; ++index) Store(index, "earlier");
  write_delay_ = 600ms;
  const LeaseEpoch epoch = mapper_.leases().CreateTicket().epoch;
  const TimePoint start_time = cluster_.scheduler().GetTime();
  const uint64_t offset = (kPageCount - 1) * getpagesize();
  Write(offset, "LATER");
  ASSERT_GT(cluster_.scheduler().GetTime() - start_time, 2 * kLeaseExpiryTime);
  Sync();
  EXPECT_EQ(Read(offset, 8), "LATERer.");
  EXPECT_EQ(CountFailures(), 0);
  EXPECT_EQ(mapper_.leases().CreateTicket().epoch, epoch);
}

TEST_F(WriteBackTest, StuckWriteBackNeitherDelaysNorReplacesLaterWrite) {
  Store(0, "earlier");
  write_delay_ = 6s;
  const TimePoint start_time = cluster_.scheduler().GetTime();
  Write(0, "LATER..");
  EXPECT_LT(cluster_.scheduler().GetTime() - start_time, kLeaseExpiryTime + 500ms);
  write_delay_ = 0s;
  Sync();
  cluster_.scheduler().RunFor(10s);
  EXPECT_EQ(Read(0, 8), "LATER...");
  EXPECT_EQ(CountFailures(), 1);
}

TEST_F(WriteBackTest, LateWriteBackKeepsLaterWriteOfTheOriginalBytes) {
  Store(0, "ab..cd");
  WriteDuringPartition(0, "..");
  EXPECT_EQ(Read(0, 6), "....cd");
  EXPECT_EQ(CountFailures(), 1);
}

TEST_F(WriteBackTest, LateWriteBackReplacesItsOwnEarlierOne) {
  Store(0, "ab..cd");
  Sync();
  Store(0, "ef..gh");
  WriteDuringPartition(2, "XY");
  EXPECT_EQ(Read(0, 6), "efXYgh");
  EXPECT_EQ(CountFailures(), 0);
}

TEST_F(WriteBackTest, LateWriteBackWithoutVersionLimitComparesBytes) {
  Store(2, ".");
  drops_queries_ = true;
  Store(0, "ab..cd");
  Store(1, "ab..cd");
  WriteDuringPartition(0, ".X");
  EXPECT_EQ(Read(0, 6), ".X..cd");
  EXPECT_EQ(Read(getpagesize(), 6), "ab..cd");
  EXPECT_EQ(CountFailures(), 1);
}

// A defragmentation needs a standing space budget, which small disks do not have.
class LargeDiskWriteBackTest : public WriteBackTest {
 protected:
  LargeDiskWriteBackTest() : WriteBackTest({.size = 8 * kGiB}) {}
};

TEST_F(LargeDiskWriteBackTest, OwnDefragmentationRefusesNoLateWriteBack) {
  Store(1, ".");
  for (int position = 0; position < getpagesize(); position += 8) {
    Store(mapper_, 0, position, "x");
    Sync();
  }
  Store(1, "stored");
  is_cut_off_ = true;
  cluster_.scheduler().RunFor(2 * kLeaseExpiryTime);
  is_cut_off_ = false;
  Sync();
  EXPECT_EQ(Read(getpagesize(), 7), "stored.");
  EXPECT_EQ(CountFailures(), 0);
}

TEST_F(WriteBackTest, LateWriteBackAfterTinyWriteKeepsAllOfLaterWrite) {
  Store(1, "x");
  Sync();
  Store(mapper_, 0, 1, "a");
  WriteDuringPartition(0, "X.Y");
  EXPECT_EQ(Read(0, 4), "X.Y.");
  EXPECT_EQ(CountFailures(), 1);
}

TEST_F(WriteBackTest, LateWriteBackStoresBetweenStoresOfOtherMapping) {
  Store(mapper_, 0, 96, "AAAAAAAA");
  is_cut_off_ = true;
  for (size_t position = 0; position < 512; position += 64) Store(writer_, 0, position, "B.BBBBBB");
  writer_.kernel().WriteBackDirtyPages();
  ASSERT_TRUE(RunUntil([&] { return !writer_.kernel().HasUnwrittenStores(); }));
  is_cut_off_ = false;
  Sync();
  EXPECT_EQ(Read(64, 8) + Read(96, 8), "B.BBBBBBAAAAAAAA");
  EXPECT_EQ(CountFailures(), 0);
}

TEST_F(WriteBackTest, LateWriteBackDoesNotUndoTruncationToZero) {
  Write(0, std::string(8, '\0'));
  Store(0, "earlier!");
  is_cut_off_ = true;
  Truncate(0);
  Truncate(getpagesize());
  is_cut_off_ = false;
  Sync();
  EXPECT_EQ(Read(0, 8), std::string(8, '\0'));
}

TEST_F(WriteBackTest, LateWriteBackSurvivesExtension) {
  Write(0, std::string(8, '\0'));
  Store(0, "earlier!");
  is_cut_off_ = true;
  Truncate(2 * kPageCount * getpagesize());
  is_cut_off_ = false;
  Sync();
  EXPECT_EQ(Read(0, 8), "earlier!");
  EXPECT_EQ(CountFailures(), 0);
}

}  // namespace
}  // namespace fairfs
