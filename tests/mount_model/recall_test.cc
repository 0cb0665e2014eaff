// How long page reads and other clients' writes wait for each other.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "mount_model/simulated_mount.h"
#include "simulation/simulated_cluster.h"

namespace fairfs {
namespace {

constexpr uint64_t kPageCount = 400;

class RecallTest : public testing::Test {
 protected:
  struct Writer {
    SimulatedMount* mount = nullptr;
    uint64_t write_count = 0;
    TimePoint end_time;  // Of the last write.
    Duration max_latency{};
  };

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(cluster_.WaitUntilSettled() && cluster_.CreateFile(0));
    for (const MetadataHost& host : cluster_.metadata_hosts())
      context_.metadata_addresses.push_back(host.GetAddress());
    Write(StartMount("creator", /*is_writable=*/true), 0, std::string(kPageCount * getpagesize(), 'x'));
  }

  // A recall in progress owns its file, so a mount that is destroyed during one would leak both.
  void TearDown() override {
    are_writers_stopped_ = true;
    if (!writers_.empty()) RunFor(20s);
  }

  TimePoint GetTime() { return cluster_.scheduler().GetTime(); }
  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }
  bool RunUntil(const std::function<bool()>& condition, Duration timeout = 60s) {
    return cluster_.scheduler().RunUntil(condition, timeout);
  }

  SimulatedMount& StartMount(std::string name, bool is_writable) {
    SimulatedMount& mount = mounts_.emplace_back(context_, std::move(name), "file0", is_writable);
    mount.Start();
    EXPECT_TRUE(RunUntil([&] { return mount.IsOpen(); }));
    RunFor(100ms);  // Until the kernel has the size.
    return mount;
  }

  void Write(SimulatedMount& mount, uint64_t offset, std::string data) {
    const auto is_written = std::make_shared<bool>();
    mount.kernel().Write(offset, std::move(data), [is_written] { *is_written = true; });
    EXPECT_TRUE(RunUntil([&] { return *is_written; }));
  }

  // It overwrites byte 8 in a loop.
  Writer& StartWriter(std::string name) {
    Writer& writer = writers_.emplace_back(Writer{&StartMount(std::move(name), /*is_writable=*/true)});
    writer.end_time = GetTime();
    RepeatWrite(writer);
    EXPECT_TRUE(RunUntil([&] { return writer.write_count != 0; }));
    return writer;
  }

  void RepeatWrite(Writer& writer) {
    if (are_writers_stopped_) return;
    writer.mount->kernel().Write(8, "w", [this, &writer] {
      ++writer.write_count;
      writer.max_latency =
          std::max(writer.max_latency, GetTime() - std::exchange(writer.end_time, GetTime()));
      writer.mount->executor().ScheduleAfter(5ms, [this, &writer] { RepeatWrite(writer); });
    });
  }

  // Returns the page, which is empty until it has been read.
  std::shared_ptr<std::string> StartLoad(SimulatedMount& mount) {
    auto loaded = std::make_shared<std::string>();
    mount.kernel().AccessPage(0, [loaded](std::string& page, uint64_t) {
      *loaded = page;
      return false;
    });
    return loaded;
  }

  // Starts a write of "s" at offset 0 that reaches no storage server while `is_cut_off_` is set.
  void StartStalledWrite() {
    SimulatedMount& mount = StartMount("stalled", /*is_writable=*/true);
    Write(mount, 0, "x");
    cluster_.network().AddDeliveryFilter([this](const Envelope& envelope, Delivery& delivery) {
      if (is_cut_off_ && IsSentToStorage(envelope, "stalled")) delivery.is_dropped = true;
    });
    mount.kernel().Write(0, "s", [this] { has_stalled_write_ended_ = true; });
    RunFor(100ms);
  }

  bool IsSentToStorage(const Envelope& envelope, std::string_view source_prefix) {
    return envelope.source.starts_with(source_prefix) &&
           std::ranges::any_of(cluster_.storage_hosts(),
                               [&](const StorageHost& host) { return host.name() == envelope.destination; });
  }

  void StoreToPages(SimulatedMount& mount, uint64_t& index) {
    mount.kernel().AccessPage(index, [this, &mount, &index](std::string& page, uint64_t) {
      page.at(0) = 'm';
      if (++index < kPageCount) StoreToPages(mount, index);
      return true;
    });
  }

  SimulatedCluster cluster_{/*seed=*/1, {.client_host_count = 1, .checks_durability = false}};
  SimulationContext context_{cluster_.scheduler(), cluster_.network()};
  std::deque<SimulatedMount> mounts_;
  std::deque<Writer> writers_;
  bool are_writers_stopped_ = false;
  bool is_cut_off_ = true;
  bool has_stalled_write_ended_ = false;
};

TEST_F(RecallTest, StalledWriteDelaysNeitherSharedPageReadNorOtherWriters) {
  SimulatedMount& reader = StartMount("reader", /*is_writable=*/false);
  const Writer& writer = StartWriter("healthy");
  StartStalledWrite();
  const auto page = StartLoad(reader);
  EXPECT_TRUE(RunUntil([&] { return !page->empty(); }, 3s));
  RunFor(8s);
  ASSERT_FALSE(has_stalled_write_ended_);
  EXPECT_LT(std::max(writer.max_latency, GetTime() - writer.end_time), 3s);

  is_cut_off_ = false;
  ASSERT_TRUE(RunUntil([&] { return has_stalled_write_ended_; }));
  const auto new_page = StartLoad(reader);
  ASSERT_TRUE(RunUntil([&] { return !new_page->empty(); }));
  EXPECT_EQ(new_page->front(), 's');
}

TEST_F(RecallTest, ExclusivePageReadWaitsForStalledWriteAndLetsOtherWritersPass) {
  SimulatedMount& mapper = StartMount("mapper", /*is_writable=*/true);
  const Writer& writer = StartWriter("healthy");
  StartStalledWrite();
  const auto page = StartLoad(mapper);
  RunFor(10s);
  ASSERT_FALSE(has_stalled_write_ended_);
  EXPECT_TRUE(page->empty());
  EXPECT_LT(std::max(writer.max_latency, GetTime() - writer.end_time), 3s);

  is_cut_off_ = false;
  ASSERT_TRUE(RunUntil([&] { return !page->empty(); }));
  EXPECT_EQ(page->front(), 's');
}

TEST_F(RecallTest, AlternatingSlowWritersDoNotStarveExclusivePageRead) {
  SimulatedMount& mapper = StartMount("mapper", /*is_writable=*/true);
  StartWriter("slow0");
  StartWriter("slow1");
  // Each write takes 4 s, and those of the two writers end 2 s apart.
  cluster_.network().AddDeliveryFilter([this](const Envelope& envelope, Delivery& delivery) {
    const Duration phase = (GetTime().time_since_epoch() + (envelope.source == "slow0" ? 0s : 2s)) % 4s;
    if (IsSentToStorage(envelope, "slow") && envelope.type == WriteRequest::kType)
      delivery.delay += 4s - phase;
  });
  RunFor(5s);
  const auto page = StartLoad(mapper);
  EXPECT_FALSE(RunUntil([&] { return !page->empty(); }, 1s));
  EXPECT_TRUE(RunUntil([&] { return !page->empty(); }, 30s));
}

TEST_F(RecallTest, MappingAndWriterEachRunManyOperationsInOneTurn) {
  SimulatedMount& mapper = StartMount("mapper", /*is_writable=*/true);
  const Writer& writer = StartWriter("writer");
  uint64_t index = 0;
  uint64_t turn_count = 0;
  const uint64_t first_write_count = writer.write_count;
  StoreToPages(mapper, index);
  while (index < kPageCount) {
    const uint64_t write_count = writer.write_count;
    ASSERT_TRUE(RunUntil([&] { return writer.write_count > write_count; }));
    const uint64_t start_index = index;
    ASSERT_TRUE(RunUntil([&] { return index > start_index || index == kPageCount; }));
    ++turn_count;
  }
  EXPECT_LT(turn_count, kPageCount / 4);
  EXPECT_GT(writer.write_count - first_write_count, 3 * turn_count);
}

TEST_F(RecallTest, ManyDirtyPagesAreWrittenBackBeforeTheLeaseEnds) {
  SimulatedMount& mapper = StartMount("mapper", /*is_writable=*/true);
  uint64_t index = 0;
  StoreToPages(mapper, index);
  ASSERT_TRUE(RunUntil([&] { return index == kPageCount; }));
  cluster_.network().AddDeliveryFilter([this](const Envelope& envelope, Delivery& delivery) {
    if (IsSentToStorage(envelope, "mapper")) delivery.delay += 10ms;
  });
  const TimePoint start_time = GetTime();
  Write(mounts_.front(), 8, "w");
  EXPECT_LT(GetTime() - start_time, kFileLeaseDuration / 2);
  EXPECT_FALSE(mapper.kernel().HasUnwrittenStores());
}

// A size cannot be lowered during an extending write, but it can be raised.
TEST_F(RecallTest, UnknownKernelSizeIsRaisedDuringLocalExtension) {
  cluster_.network().AddDeliveryFilter([](const Envelope& envelope, Delivery& delivery) {
    delivery.is_dropped |= envelope.source == "follower" && envelope.type == WriteRequest::kType;
  });
  SimulatedMount& mount = mounts_.emplace_back(context_, "follower", "file0", /*is_writable=*/true);
  mount.Start();
  ASSERT_TRUE(RunUntil([&] { return mount.IsOpen(); }));
  ASSERT_EQ(mount.kernel().size(), 0);
  mount.kernel().Write(kPageCount * getpagesize(), "a", [] {});
  RunFor(500ms);
  EXPECT_GE(mount.kernel().size(), kPageCount * getpagesize());
}

TEST_F(RecallTest, DeadWriterDelaysExclusivePageReadOnlyUntilItIsFenced) {
  SimulatedMount& mapper = StartMount("mapper", /*is_writable=*/true);
  mounts_.front().CutPower();
  const auto page = StartLoad(mapper);
  EXPECT_TRUE(RunUntil([&] { return !page->empty(); }, 5s));
}

TEST_F(RecallTest, WriteOfCutOffClientDoesNotLandUnderAnExclusivePage) {
  SimulatedMount& mapper = StartMount("mapper", /*is_writable=*/true);
  StartStalledWrite();
  bool has_no_leader = true;
  cluster_.network().AddDeliveryFilter([&](const Envelope& envelope, Delivery& delivery) {
    delivery.is_dropped |=
        has_no_leader && envelope.source == "stalled" && !IsSentToStorage(envelope, "stalled");
  });
  const auto page = StartLoad(mapper);
  ASSERT_TRUE(RunUntil([&] { return !page->empty(); }, 5s));
  is_cut_off_ = false;
  RunFor(8s);
  char stored_byte = 0;
  mapper.handle().Read(0, std::span(&stored_byte, 1), {},
                       [](const Result<size_t>& length) { EXPECT_TRUE(length); });
  ASSERT_TRUE(RunUntil([&] { return stored_byte != 0; }));
  EXPECT_EQ(stored_byte, 'x');

  has_no_leader = false;
  ASSERT_TRUE(RunUntil([&] { return has_stalled_write_ended_; }, 5s));
  const auto new_page = StartLoad(mapper);
  ASSERT_TRUE(RunUntil([&] { return !new_page->empty(); }));
  EXPECT_EQ(new_page->front(), 's');
}

}  // namespace
}  // namespace fairfs
