// A job that has spilled to nearly full hard disks. See journal/bugs/share505-slow-recovery-from-a-spill.md.
#include <gtest/gtest-spi.h>

#include "protocol/chunk_messages.h"
#include "simulation/migrated_file_fixture.h"

namespace fairfs {
namespace {

constexpr uint64_t kFileSize = 4 * kMiB;
// Together they fit the hard disks if they are encoded.
constexpr uint32_t kEarlyFileCount = 26;
constexpr uint32_t kLateFileCount = 14;
constexpr int64_t kMaxFlashLatencyMs = 100;

class SpillRecoveryTest : public MigratedFileFixture {
 protected:
  void StartSmallCluster() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
    users_.clear();
    cluster_.reset();
    const ClusterOptions options{
        .storage_host_count = 6,
        .client_host_count = 0,
        .disk = {.size = 48 * kMiB,
                 .is_modelled = true,
                 .model = DiskModel{8 * kMiB},
                 .remembers_writes = false},
        .checks_durability = false,
        .flash_per_host = 1,
        .flash = {.size = 16 * kMiB, .max_latency = 100us, .remembers_writes = false},
        .erasure_code = ErasureCode{4, 2},
        .migration = MigrationOptions{.geometry = {128 * kKiB, 4 * kKiB, 512 * kKiB}}};
    cluster_ = CreateCluster(/*seed=*/1, options, PlantedBug::kNone);
    cluster_->network().InterceptOutgoing([this](const InterceptedCall& call) {
      if (!call.done || call.request.type != CreateChunkRequest::kType) return;
      if (is_migration_blocked_)
        return std::exchange(call.done, {})(MakeError(ErrorCode::kUnavailable, "migration is blocked"));
      call.done = [this, done = std::move(call.done)](Result<Message> reply) mutable {
        refused_chunk_count_ += !reply && reply.error().code == ErrorCode::kNoSpace;
        done(std::move(reply));
      };
    });
    ASSERT_OK(cluster_->WaitUntilSettled());
    AddUser();
  }

  // Writes a file each second, which migration can sustain. Returns the highest latency in milliseconds.
  int64_t WriteFiles(std::string_view prefix, uint32_t file_count) {
    const std::string data(kFileSize, '\0');
    Duration max_latency{};
    for (uint32_t index = 0; index < file_count; ++index) {
      const File file = Open(users_.front(), /*is_writable=*/true, fmt::format("{}{}", prefix, index));
      const TimePoint start_time = cluster_->scheduler().GetTime();
      EXPECT_OK(Write(file, 0, data));
      max_latency = std::max(max_latency, cluster_->scheduler().GetTime() - start_time);
      Close(file);
      RunFor(1s);
    }
    return max_latency / 1ms;
  }

  void WriteEarlyFiles(bool is_migration_blocked) {
    is_migration_blocked_ = is_migration_blocked;
    WriteFiles("early", kEarlyFileCount);
    is_migration_blocked_ = false;
    RunFor(30s);
  }

  void DeleteEarlyFiles() {
    for (uint32_t index = 0; index < kEarlyFileCount; ++index) {
      const RemoveRequest request{.path = {.path = fmt::format("early{}", index)}};
      EXPECT_OK(Wait<RemoveReply>(
          [&](auto done) { users_.front().core.CallMetadata(request, {}, std::move(done)); }));
    }
    RunFor(30s);
  }

  bool is_migration_blocked_ = false;
  uint64_t refused_chunk_count_ = 0;  // For lack of space.
};

// SHARE505, expected to fail.
TEST_F(SpillRecoveryTest, KnownIssueJobStaysSlowAfterASpillToNearlyFullDisks) {
  ASSERT_NO_FATAL_FAILURE(StartSmallCluster());
  WriteEarlyFiles(/*is_migration_blocked=*/false);
  EXPECT_LT(WriteFiles("late", kLateFileCount), kMaxFlashLatencyMs);

  ASSERT_NO_FATAL_FAILURE(StartSmallCluster());
  WriteEarlyFiles(/*is_migration_blocked=*/true);
  refused_chunk_count_ = 0;
  const int64_t latency_ms = WriteFiles("late", kLateFileCount);
  EXPECT_GT(refused_chunk_count_, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(latency_ms, kMaxFlashLatencyMs), "latency_ms");

  DeleteEarlyFiles();
  EXPECT_LT(WriteFiles("last", kLateFileCount), kMaxFlashLatencyMs);
}

}  // namespace
}  // namespace fairfs
