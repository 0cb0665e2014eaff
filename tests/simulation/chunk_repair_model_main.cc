// Measures the rebuilding of one hard disk in virtual time, with the production servers and leader. The
// network has no bandwidth limit, and decoding takes no time. See journal/chunk-repair.md.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "common/concurrent_loop.h"
#include "erasure/set_health.h"
#include "protocol/chunk_messages.h"
#include "simulation/encoded_files.h"

namespace fairfs {
namespace {

constexpr ErasureCode kCode{8, 2};
constexpr uint64_t kChunkLength = 64 * kMiB;
constexpr uint64_t kRunLength = 16 * kMiB;

struct Options {
  uint32_t server_count = 64;
  uint32_t disks_per_server = 24;
  uint32_t chunks_per_member = 2;
  double load_mib_s = 0;
  DiskId lost_disk;
};

// A job of weight 1 streams from each disk that holds chunks, and another reads 4 KiB once a second.
class Load {
 public:
  Load(EncodedFiles& files, const ClusterMap& map, DiskId lost_disk, double mib_s)
      : files_(files), map_(map) {
    std::set<DiskId> disks{lost_disk};
    for (const EncodedFile& file : files.committed_files()) {
      for (const auto& [id, length] : BaseMap(file.attempt.base).ListChunks()) {
        const DiskId disk = FindCodeSet(map, id.set)->members[id.member_index].disk;
        if (!disks.insert(disk).second) continue;
        const ReadChunkRequest request{.disk = disk, .chunk = id, .file = file.attempt.file};
        if (mib_s > 0)
          RunReads(request, "stream", kRunLength, ConvertFromSeconds(kRunLength / (mib_s * kMiB)));
        RunReads(request, "small", 4 * kKiB, 1s);
      }
    }
    disk_count_ = disks.size() - 1;
  }

  void PrintAndReset(Duration duration) {
    std::ranges::sort(latencies_);
    fmt::print(
        "  {} disks: the stream gets {:.1f} MiB/s of each; small reads p99 {:.0f} ms, maximum {:.0f} ms\n",
        disk_count_, streamed_bytes_ / ConvertToSeconds(duration) / kMiB / disk_count_,
        1e3 * ConvertToSeconds(latencies_.at(latencies_.size() * 99 / 100)),
        1e3 * ConvertToSeconds(latencies_.back()));
    latencies_.clear();
    streamed_bytes_ = 0;
  }

 private:
  Coroutine ReadPiece(ReadChunkRequest request, Callback<void> done) {
    Executor& executor = files_.executor();
    const TimePoint start_time = executor.GetTime();
    request.tag.ordering_key = executor.GetWallTime();
    while (true) {
      const auto reply = co_await AwaitCallback<WithPayload<ReadChunkReply>>([&](auto resume) {
        SendRequest(files_.transport(), map_.FindDisk(request.disk)->address, Lane::kData, request, Buffer(),
                    30s, std::move(resume));
      });
      FAIRFS_CHECK(reply.has_value());
      if (reply->body.receipt.is_admitted) co_return done({});
      co_await AwaitTask(
          [&](Task resume) { executor.ScheduleAfter(reply->body.receipt.retry_delay, std::move(resume)); });
      request.tag.client_wait = executor.GetTime() - start_time;
    }
  }

  Coroutine RunReads(ReadChunkRequest request, std::string job, uint64_t length, Duration interval) {
    Executor& executor = files_.executor();
    request.tag.job = MakeJobId(job);
    request.length = std::min(length, kMaxPieceLength);
    for (TimePoint time = executor.GetTime() + Duration(executor.GenerateRandom() % interval.count());;
         time += interval) {
      co_await AwaitTask(
          [&](Task resume) { executor.ScheduleAt(std::max(time, executor.GetTime()), std::move(resume)); });
      const TimePoint start_time = executor.GetTime();
      const uint64_t offset = executor.GenerateRandom() % (kChunkLength / length) * length;
      const auto read_piece = [&](size_t index, Callback<void> done) {
        request.offset = offset + index * request.length;
        ReadPiece(request, std::move(done));
      };
      std::ignore = co_await AwaitCallback<void>([&](auto resume) {
        RunConcurrentLoop(length / request.length, SIZE_MAX, read_piece, std::move(resume));
      });
      if (length == kRunLength) streamed_bytes_ += static_cast<double>(length);
      if (length != kRunLength) latencies_.push_back(executor.GetTime() - start_time);
    }
  }

  EncodedFiles& files_;
  const ClusterMap& map_;
  size_t disk_count_ = 0;
  double streamed_bytes_ = 0;
  std::vector<Duration> latencies_;
};

void RunModel(const Options& options) {
  const DiskModel nearline{210 * kMiB, 12200us, 8330us};
  SimulatedCluster cluster(1, {.storage_host_count = options.server_count,
                               .disks_per_host = options.disks_per_server,
                               .client_host_count = 0,
                               .disk = {.size = 64 * kGiB,
                                        .max_latency = 10us,
                                        .is_modelled = true,
                                        .model = nearline,
                                        .remembers_writes = false},
                               .checks_durability = false,
                               .erasure_code = kCode});
  const ClusterMap map = cluster.WaitUntilSettled().value().map;
  FAIRFS_CHECK(options.lost_disk.value < map.disks.size());
  const CodeSetTable& table = *map.FindCodeTable(map.pools.front().code_table.value());
  // The narrowest layout whose segments hold a stripe, because idle replica groups only slow the simulation.
  EncodedFiles files(cluster,
                     {.geometry = {}, .is_zero_filled = true, .policy = LayoutPolicy{.stripe_count = 32}});
  uint64_t lost_bytes = 0;
  for (uint32_t index = 0; index < table.sets.size(); ++index) {
    if (std::ranges::count(table.sets[index].members, options.lost_disk, &CodeSetMember::disk) == 0) continue;
    files.options().first_set = index;
    for (uint32_t count = 0; count < options.chunks_per_member; ++count, lost_bytes += kChunkLength)
      FAIRFS_CHECK(files.WriteFile(kCode.data_count * kChunkLength));
  }
  Load load(files, map, options.lost_disk, options.load_mib_s);
  cluster.scheduler().RunFor(2s);
  fmt::print("{} disks, before the failure:\n", map.disks.size());
  load.PrintAndReset(2s);

  std::optional<TimePoint> start_time;
  cluster.network().InterceptOutgoing([&](const InterceptedCall& call) {
    if (call.host != "admin" && call.request.type == ReadChunkRequest::kType)
      start_time = start_time.value_or(cluster.scheduler().GetTime());
  });
  // The next write takes the disk offline.
  const DiskInfo& lost = *map.FindDisk(options.lost_disk);
  cluster.storage_hosts()[lost.server.value].disks()[lost.slot].FailNext(DiskOperation::kWrite);
  std::ignore = cluster.CallServer(lost.address,
                                   DeleteChunksRequest{options.lost_disk, map.GetIdentity(), {BaseId{1}}});
  const TimePoint failure_time = cluster.scheduler().GetTime();
  while (!start_time || cluster.GetStatus().value().stripes.incomplete_member_count != 0)
    cluster.scheduler().RunFor(100ms);
  const TimePoint end_time = cluster.scheduler().GetTime();
  const double seconds = ConvertToSeconds(end_time - *start_time);
  fmt::print(
      "rebuilt {} MiB in {:.2f} s, from {:.2f} s after the failure; at that rate 14 TB take {:.2f} hours\n",
      lost_bytes / kMiB, seconds, ConvertToSeconds(*start_time - failure_time),
      14e12 / static_cast<double>(lost_bytes) * seconds / 3600);
  load.PrintAndReset(end_time - failure_time);
}

}  // namespace
}  // namespace fairfs

int main(int argument_count, char** arguments) {
  fairfs::Options options;
  CLI::App app("Measures the rebuilding of one hard disk with 8+2 in virtual time");
  app.add_option("--servers", options.server_count)->check(CLI::Range(11, 1024));
  app.add_option("--disks-per-server", options.disks_per_server)->check(CLI::Range(1, 256));
  app.add_option("--chunks-per-member", options.chunks_per_member)->check(CLI::Range(1, 100));
  app.add_option("--load", options.load_mib_s, "MiB/s that another job asks of each disk");
  app.add_option("--lost-disk", options.lost_disk.value);
  CLI11_PARSE(app, argument_count, arguments);
  setvbuf(stdout, nullptr, _IOLBF, 0);
  spdlog::set_level(spdlog::level::off);
  fairfs::RunModel(options);
}
