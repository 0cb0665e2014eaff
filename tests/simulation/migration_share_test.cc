// The migrations of several jobs, on modelled disks in virtual time.
#include <gmock/gmock.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "common/concurrent_loop.h"
#include "common/test_support.h"
#include "fakes/manual_executor.h"
#include "migration/file_migrator.h"
#include "model_cluster.h"
#include "protocol/chunk_repair_messages.h"

namespace fairfs {
namespace {

class MigrationShareTest : public testing::Test {
 protected:
  void StartCluster(uint32_t server_count, bool is_automatic = true, uint64_t flash_size = 16 * kGiB) {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
    cluster_.emplace(executor_, executor_,
                     ModelOptions{.migration = MigrationConfig{.is_automatic = is_automatic},
                                  .flash_per_server = 1,
                                  .flash_size = flash_size,
                                  .flash_model = BuildDiskModel(kReferenceFlashModel)});
    for (uint32_t index = 0; index < server_count; ++index)
      cluster_->AddServer(1, 1, 64 * kGiB, {200 * kMiB});
    executor_.RunFor(10s);
    client_ = &cluster_->AddClient();
    transport_ = cluster_->network().CreateTransport(executor_, "migrator");
  }

  template <typename Request>
  typename Request::Reply Call(const Request& request) {
    return WaitForResult<typename Request::Reply>(
               executor_, [&](auto done) { client_->CallMetadata(request, {}, std::move(done)); })
        .value();
  }

  FileHandle& CreateFile(const std::string& job) {
    const OpenRequest request{.context = {.job = job},
                              .path = {.path = std::to_string(files_.size())},
                              .is_writable = true,
                              .create = true};
    return *files_.emplace_back(WaitForResult<std::shared_ptr<FileHandle>>(executor_, [&](auto done) {
                                  client_->Open(request, 0, {}, std::move(done));
                                }).value());
  }

  void WriteRanges(FileHandle& file, size_t count, uint64_t stride, uint64_t length, uint64_t offset = 0) {
    const auto write = [&](size_t index, Callback<void> done) {
      file.Write(offset + index * stride, std::string_view(zeros_).substr(0, length), {}, std::move(done));
    };
    EXPECT_OK(WaitForResult<void>(
        executor_, [&](auto done) { RunConcurrentLoop(count, /*concurrency=*/16, write, std::move(done)); },
        1h));
  }

  FileId PutFile(const std::string& job, uint64_t size) {
    const StatRequest stat{.path = {.path = std::to_string(files_.size())}};
    FileHandle& file = CreateFile(job);
    WriteRanges(file, size / kMiB, kMiB, kMiB);
    EXPECT_OK(WaitForResult<void>(executor_, [&](auto done) { file.Close({}, std::move(done)); }));
    return FileId{Call(stat).inode};
  }

  void StartCommand(
      const std::string& job, FileId file, Callback<void> done = [](const Result<void>&) {}) {
    migrators_.emplace_back(executor_, *transport_, *client_, RequestContext{.job = job})
        .MigrateFile(file, std::move(done));
  }
  Result<void> RunCommand(const std::string& job, FileId file, Duration timeout) {
    const auto result = std::make_shared<Result<void>>(MakeError(ErrorCode::kDeadlineExceeded, "no result"));
    StartCommand(job, file, [result](Result<void> value) { *result = std::move(value); });
    executor_.RunUntil([&] { return result->has_value(); }, timeout);
    return *result;
  }

  uint64_t GetUnencodedBytes() { return Call(GetClusterStatusRequest()).migration.unencoded_bytes; }

  // Returns the bytes that leave the replica groups within `duration`, after the status has caught up.
  uint64_t MeasureMigratedBytes(Duration duration) {
    executor_.RunFor(3s);
    const uint64_t old_bytes = GetUnencodedBytes();
    executor_.RunFor(duration - 3s);
    return old_bytes - std::min(old_bytes, GetUnencodedBytes());
  }

  ManualExecutor executor_;
  std::optional<ModelCluster> cluster_;
  ClientCore* client_ = nullptr;
  std::unique_ptr<Transport> transport_;
  std::deque<FileMigrator> migrators_;
  std::vector<std::shared_ptr<FileHandle>> files_;
  const std::string zeros_ = std::string(kMiB, '\0');
};

TEST_F(MigrationShareTest, LimitedJobsLeaveSlotsToAnotherJob) {
  StartCluster(/*server_count=*/2);
  for (const char* job : {"1st", "2nd", "3rd", "4th", "5th", "6th", "7th", "8th"}) {
    for (int count = 0; count < 24; ++count) PutFile(job, 2 * kMiB);
    Call(SetJobRequest{.name = job, .limit_bytes_per_s = 16 * kKiB});
  }
  executor_.RunFor(5s);
  PutFile("checkpoint", 64 * kMiB);
  EXPECT_GE(MeasureMigratedBytes(14s), 64 * kMiB);
}

TEST_F(MigrationShareTest, OpenSparseFileLeavesCandidatesToAnotherJob) {
  StartCluster(/*server_count=*/2);
  FileHandle& sparse_file = CreateFile("sparse");
  WriteRanges(sparse_file, /*count=*/18'000, /*stride=*/kGiB, /*length=*/100);
  executor_.RunFor(3s);
  PutFile("checkpoint", 64 * kMiB);
  EXPECT_GE(MeasureMigratedBytes(14s), 62 * kMiB);
}

TEST_F(MigrationShareTest, CommandsOfALimitedJobLeaveSlotsToAnotherJob) {
  StartCluster(/*server_count=*/2, /*is_automatic=*/false);
  std::vector<FileId> files(140);
  for (FileId& file : files) file = PutFile("archive", kMiB);
  Call(SetJobRequest{.name = "archive", .limit_bytes_per_s = 16 * kKiB});
  executor_.RunFor(2s);
  for (const FileId file : files) StartCommand("archive", file);
  executor_.RunFor(5s);
  EXPECT_OK(RunCommand("other", PutFile("other", kMiB), /*timeout=*/1s));
}

TEST_F(MigrationShareTest, LimitedJobsLeaveMemoryToAnotherJob) {
  StartCluster(/*server_count=*/2, /*is_automatic=*/false);
  std::vector<std::pair<std::string, FileId>> files;
  for (const char* job : {"first", "second", "third", "fourth"}) {
    for (int count = 0; count < 16; ++count) files.emplace_back(job, PutFile(job, 33 * kMiB));
    Call(SetJobRequest{.name = job, .limit_bytes_per_s = kMiB});
  }
  executor_.RunFor(2s);
  for (const auto& [job, file] : files) StartCommand(job, file);
  executor_.RunFor(5s);
  EXPECT_OK(RunCommand("other", PutFile("other", kMiB), /*timeout=*/1s));
}

TEST_F(MigrationShareTest, MigrationOfALimitedJobUsesItsLimitAndDelaysNoSmallWrite) {
  StartCluster(/*server_count=*/7);
  for (int count = 0; count < 4; ++count) PutFile("limited", 32 * kMiB);
  // The reads cost 128 MiB, and the chunks of 4+2 half of 192 MiB. That is 28 s of the limit, from 10 s on.
  Call(SetJobRequest{.name = "limited", .limit_bytes_per_s = 8 * kMiB});
  FileHandle& log_file = CreateFile("limited");
  Duration max_latency{};
  const TimePoint start_time = executor_.GetTime();
  for (uint64_t offset = 0; executor_.GetTime() - start_time < 60s; offset += kKiB) {
    const TimePoint write_time = executor_.GetTime();
    WriteRanges(log_file, /*count=*/1, /*stride=*/0, kKiB, offset);
    max_latency = std::max(max_latency, executor_.GetTime() - write_time);
    executor_.RunFor(100ms);
  }
  EXPECT_LT(max_latency / 1ms, 2000);
  EXPECT_LT(GetUnencodedBytes(), kMiB);
}

TEST_F(MigrationShareTest, RewritesOfALimitedJobLeaveCommandsToAnotherJob) {
  StartCluster(/*server_count=*/2);
  std::vector<FileId> files(80);
  for (FileId& file : files) file = PutFile("archive", kMiB);
  files.push_back(PutFile("other", kMiB));
  for (const FileId file : files) ASSERT_OK(RunCommand("admin", file, /*timeout=*/5s));
  Call(SetJobRequest{.name = "archive", .limit_bytes_per_s = 16 * kKiB});
  for (size_t index = 0; index < files.size(); ++index) {
    if (index + 1 == files.size()) executor_.RunFor(2s);
    Call(TruncateRequest{.path = {.path = std::to_string(index)}, .size = kMiB / 2});
  }
  const auto get_base = [&] {
    return Call(InspectFileRequest{.file = files.back()}).layouts.at(0).bases.bases.at(0).id;
  };
  const BaseId old_base = get_base();
  executor_.RunFor(12s);
  EXPECT_NE(get_base(), old_base);
}

TEST_F(MigrationShareTest, RemovedJobsMigrateWithinTheirAccount) {
  StartCluster(/*server_count=*/2);
  for (const char* job : {"slurm.1", "slurm.2"}) {
    Call(SetJobRequest{.name = job, .account = "ocean"});
    PutFile(job, 32 * kMiB);
    Call(RemoveJobRequest{.name = job});
  }
  Call(SetJobRequest{.name = "system.migrate.ocean", .limit_bytes_per_s = 16 * kKiB});
  EXPECT_LT(MeasureMigratedBytes(20s), 8 * kMiB);
  Call(RemoveJobRequest{.name = "system.migrate.ocean"});
  executor_.RunFor(5s);
  EXPECT_EQ(GetUnencodedBytes(), 0);
}

TEST_F(MigrationShareTest, ChunksLeaveASixthOfTheWritePool) {
  constexpr uint64_t kFlashSize = 256 * kMiB;
  StartCluster(/*server_count=*/2, /*is_automatic=*/false, kFlashSize);
  Call(SetLayoutPolicyRequest{.path = {.path = "/"}, .write_pool = "capacity", .capacity_pool = "flash"});
  for (uint64_t size = 0; size < kFlashSize && RunCommand("job", PutFile("job", 8 * kMiB), 2s);)
    size += 8 * kMiB;
  executor_.RunFor(2s);
  const ClusterStatus status = Call(GetClusterStatusRequest());
  for (const DiskInfo& disk : status.map.disks) {
    if (!disk.is_flash) continue;
    EXPECT_NEAR(1.0 * status.disks[disk.id.value].free_bytes / disk.capacity_bytes, 0.2, 0.04);
  }
}

}  // namespace
}  // namespace fairfs
