// Measures, in virtual time on reference disks, how fast a cluster restores the copies of a dead server:
//   repair_model SERVER_COUNT DISK_MIB FILL_PERCENT FILE_COUNT [overwrite]
// With `overwrite`, a client overwrites the files during the repair.
#include <absl/strings/numbers.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <map>

#include "common/concurrent_loop.h"
#include "fakes/manual_executor.h"
#include "model_cluster.h"
#include "replication/rebalancer.h"

namespace fairfs {
namespace {

struct Options {
  uint32_t server_count = 0;
  uint64_t disk_mib = 0;
  double fill_percent = 0;
  uint32_t file_count = 0;
  bool overwrites = false;
};

class RepairModel {
 public:
  explicit RepairModel(const Options& options) : options_(options) {
    for (uint32_t server = 0; server < options.server_count; ++server)
      cluster_.AddServer(/*shard_count=*/1, /*disks_per_shard=*/1, options.disk_mib * kMiB, DiskModel{});
    executor_.RunFor(10s);
  }

  void Run() {
    const auto file_mib = static_cast<uint64_t>(GetStatus().usage.capacity_bytes * options_.fill_percent /
                                                100 / options_.file_count / kMiB);
    for (uint32_t index = 0; index < options_.file_count; ++index) WriteFile(index, file_mib);
    executor_.RunFor(2s);
    const ClusterStatus before = GetStatus();
    PrintDisks("before", before);
    const DiskInfo& dead_disk = before.map.disks.front();
    const double lost_mib =
        static_cast<double>(dead_disk.capacity_bytes - before.disks.front().free_bytes) / kMiB;
    PrintSources(before.map, dead_disk);
    cluster_.StopServer(dead_disk.server);
    const TimePoint failure_time = executor_.GetTime();
    for (int writer = 0; options_.overwrites && writer < 16; ++writer) OverwriteUnit(file_mib);

    WaitForMap([&](const GroupInfo& group) {
      return group.FindMember(dead_disk.id) == nullptr && group.deferred_disks.empty();
    });
    const TimePoint copy_time = executor_.GetTime();
    WaitForMap([&](const GroupInfo& group) { return IsMovable(GetMap(), group); });
    const double copy_s = ConvertToSeconds(executor_.GetTime() - copy_time);
    fmt::print("restored {:.0f} MiB: copying began after {:.1f} s and took {:.2f} s, {:.1f} times one disk\n",
               lost_mib, ConvertToSeconds(copy_time - failure_time), copy_s, lost_mib / copy_s / 128);
    PrintDisks("after", GetStatus());
    fmt::print("{} of {} writes failed\n", failed_count_, write_count_);
  }

 private:
  template <typename T, typename Start>
  T WaitForResult(Start start) {
    std::optional<Result<T>> result;
    start([&](Result<T> value) { result.emplace(std::move(value)); });
    FAIRFS_CHECK(executor_.RunUntil([&] { return result.has_value(); }, 24h) && *result);
    if constexpr (!std::is_void_v<T>) return std::move(**result);
  }

  const ClusterMap& GetMap() const { return cluster_.shards().back().map(); }
  ClusterStatus GetStatus() {
    return WaitForResult<ClusterStatus>(
        [&](auto done) { client_.CallMetadata(GetClusterStatusRequest{}, {}, std::move(done)); });
  }

  template <typename Condition>
  void WaitForMap(Condition condition) {
    const TimePoint deadline = executor_.GetTime() + 1h;
    while (!std::ranges::all_of(GetMap().groups, condition)) {
      FAIRFS_CHECK(executor_.GetTime() < deadline);
      executor_.RunFor(10ms);
    }
  }

  void WriteUnit(FileHandle& file, uint64_t index, Callback<void> done) {
    ++write_count_;
    file.Write(index * kMiB, zeros_, {}, [this, done = std::move(done)](const Result<void>& written) mutable {
      failed_count_ += written ? 0 : 1;
      done({});
    });
  }

  void WriteFile(uint32_t index, uint64_t size_mib) {
    OpenRequest open{.path = {.path = std::to_string(index)}};
    open.is_writable = open.create = true;
    files_.push_back(WaitForResult<std::shared_ptr<FileHandle>>(
        [&](auto done) { client_.Open(open, 0, {}, std::move(done)); }));
    WaitForResult<void>([&](auto done) {
      RunConcurrentLoop(
          size_mib, 2 * options_.server_count,
          [&](size_t unit, Callback<void> written) { WriteUnit(*files_.back(), unit, std::move(written)); },
          std::move(done));
    });
  }

  void OverwriteUnit(uint64_t file_mib) {
    WriteUnit(*files_[executor_.GenerateRandom() % files_.size()], executor_.GenerateRandom() % file_mib,
              [this, file_mib](const Result<void>&) {
                executor_.ScheduleAfter(100ms, [this, file_mib] { OverwriteUnit(file_mib); });
              });
  }

  // Each partner has the only other copy of its part, so the largest part bounds the time of the repair.
  void PrintSources(const ClusterMap& map, const DiskInfo& disk) const {
    const Store& store = cluster_.GetShard(disk.server).disks().front()->engine()->GetStore();
    std::map<DiskId, double> mib_by_partner;
    for (const GroupId group : store.ListGroups()) {
      const std::vector<GroupMember>& members = map.groups[group.value].members;
      const DiskId partner = members[members[0].disk == disk.id ? 1 : 0].disk;
      for (const ObjectSummary& object : store.ListObjects({group}, SIZE_MAX))
        mib_by_partner[partner] += static_cast<double>(object.data_bytes) / kMiB;
    }
    double max_mib = 0;
    for (const auto& [partner, mib] : mib_by_partner) max_mib = std::max(max_mib, mib);
    fmt::print("{} partners; the largest part has {:.0f} MiB, which take {:.2f} s to read\n",
               mib_by_partner.size(), max_mib, max_mib / 128);
  }

  static void PrintDisks(const char* label, const ClusterStatus& status) {
    std::vector<double> percents;
    for (const DiskInfo& disk : status.map.disks) {
      if (disk.is_up)
        percents.push_back(100 - 100.0 * status.disks[disk.id.value].free_bytes / disk.capacity_bytes);
    }
    fmt::print("{}: {} groups, disks {:.1f}% to {:.1f}% full\n", label, status.map.groups.size(),
               std::ranges::min(percents), std::ranges::max(percents));
  }

  const Options options_;
  const std::vector<char> zeros_ = std::vector<char>(kMiB);
  ManualExecutor executor_;
  ModelCluster cluster_{executor_, executor_};
  ClientCore& client_ = cluster_.AddClient();
  std::vector<std::shared_ptr<FileHandle>> files_;
  uint64_t write_count_ = 0;
  uint64_t failed_count_ = 0;
};

}  // namespace
}  // namespace fairfs

int main(int argc, char** argv) {
  fairfs::Options options{.overwrites = argc == 6 && std::string_view(argv[5]) == "overwrite"};
  if (argc != (options.overwrites ? 6 : 5) || !absl::SimpleAtoi(argv[1], &options.server_count) ||
      !absl::SimpleAtoi(argv[2], &options.disk_mib) || !absl::SimpleAtod(argv[3], &options.fill_percent) ||
      !absl::SimpleAtoi(argv[4], &options.file_count) || options.server_count < 3 ||
      options.file_count == 0) {
    fmt::print(stderr, "usage: repair_model SERVER_COUNT DISK_MIB FILL_PERCENT FILE_COUNT [overwrite]\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::err);
  spdlog::cfg::load_env_levels();
  fairfs::RepairModel(options).Run();
  return 0;
}
