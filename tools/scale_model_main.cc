// Measures the control traffic of a large cluster, with the production code in virtual time:
//   scale_model SERVERS DISKS_PER_SERVER WRITER_NODES READER_NODES JOBS SECONDS [SLOW_SERVERS]
// The writers advance through one file at 40 TB in 10 minutes for each 1,536 disks, and so allocate and fetch
// every layout of such a checkpoint, but write only one byte in each segment. Each reader reads once a
// second, from a file of its job that spans the disks.
//
// With SLOW_SERVERS, each writer fills its own region, and that many servers become six times slower after a
// quarter of the time, so every segment moves. Writes and disk bandwidth are then 1/64 of their real size.
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <map>

#include "fakes/manual_executor.h"
#include "model_cluster.h"
#include "scheduler/placement.h"

namespace fairfs {
namespace {

constexpr Duration kCheckpointTime = 10min;
constexpr double kCheckpointBytesPerDiskSecond = 40e12 / (kCheckpointTime / 1s) / 1536;
constexpr uint32_t kMaxDisksPerShard = 6;
constexpr uint32_t kOffsetsPerReader = 8;
constexpr uint64_t kDiskBytesPerSecond = 200 * kMiB;
constexpr uint64_t kRegionDataDivisor = 64;
constexpr double kSlowFactor = 6;

struct ModelSize {
  uint32_t server_count = 0;
  uint32_t disks_per_server = 0;
  uint32_t writer_count = 0;
  uint32_t reader_count = 0;
  uint32_t job_count = 0;
  uint32_t seconds = 0;
  std::optional<uint32_t> slow_server_count;  // Set if the writers have regions.
};

Duration GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

double GetPeakMemoryMib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss / 1024.0;
}

// Adds up the CPU time of its tasks.
class MeteredExecutor final : public Executor {
 public:
  explicit MeteredExecutor(Executor& inner) : inner_(inner) {}

  Duration TakeCpuTime() { return std::exchange(cpu_time_, {}); }

  TimePoint GetTime() const override { return inner_.GetTime(); }
  WallTime GetWallTime() const override { return inner_.GetWallTime(); }
  uint64_t GenerateRandom() override { return inner_.GenerateRandom(); }
  void Post(Task task) override { ScheduleAt(GetTime(), std::move(task)); }
  void CancelTimer(TimerId timer) override { inner_.CancelTimer(timer); }
  TimerId ScheduleAt(TimePoint time, Task task) override {
    return inner_.ScheduleAt(time, [this, task = std::move(task)]() mutable {
      const Duration start = GetThreadCpuTime();
      task();
      cpu_time_ += GetThreadCpuTime() - start;
    });
  }

 private:
  Executor& inner_;
  Duration cpu_time_{};
};

struct Traffic {
  double message_count = 0;
  double bytes = 0;
};

class ScaleModel {
 public:
  explicit ScaleModel(const ModelSize& size) : size_(size) {}

  void Run() {
    const uint32_t shard_count = DivideRoundingUp(size_.disks_per_server, kMaxDisksPerShard);
    for (uint32_t server = 0; server < size_.server_count; ++server) {
      cluster_.AddServer(shard_count, size_.disks_per_server / shard_count, 4 * kTiB,
                         {kDiskBytesPerSecond / (size_.slow_server_count ? kRegionDataDivisor : 1)});
    }
    executor_.RunFor(5s);
    segment_size_ = ChooseSegmentSize(cluster_.shards().front().map(), {}).GetFullLength();
    const double idle_memory_mib = GetPeakMemoryMib() / size_.server_count;
    for (uint32_t index = 0; index < size_.writer_count + size_.reader_count; ++index) StartNode(index);
    executor_.RunFor(5s);

    cluster_.network().SetDeliveryPolicy([this](const Envelope& envelope) {
      CountMessage(envelope);
      return Delivery{.delay = kModelHopTime};
    });
    metadata_executor_.TakeCpuTime();
    Duration cpu_time{};
    Duration max_cpu_time{};
    for (uint32_t second = 0; second < size_.seconds; ++second) {
      for (uint32_t server = 0; second == size_.seconds / 4 && server < size_.slow_server_count; ++server)
        cluster_.SetSlowFactor({server}, kSlowFactor);
      executor_.RunFor(1s);
      const Duration second_cpu_time = metadata_executor_.TakeCpuTime();
      cpu_time += second_cpu_time;
      max_cpu_time = std::max(max_cpu_time, second_cpu_time);
    }
    const double server_seconds = static_cast<double>(size_.server_count) * size_.seconds;
    fmt::print("metadata leader: {:.0f} messages/s, {:.1f} MB/s, {:.1f}% of a core without sockets\n",
               metadata_traffic_.message_count / size_.seconds, metadata_traffic_.bytes / size_.seconds / 1e6,
               100 * ConvertToSeconds(cpu_time) / size_.seconds);
    fmt::print("its busiest second took {} ms; {} segment moves\n", max_cpu_time / 1ms, GetMoveCount());
    fmt::print(
        "each storage server: {:.0f} control messages/s, {:.2f} MB/s, {:.0f} MiB of memory when idle\n",
        storage_traffic_.message_count / server_seconds, storage_traffic_.bytes / server_seconds / 1e6,
        idle_memory_mib);
    fmt::print("{} groups; {} operations, the slowest {:.0f} ms\n",
               cluster_.shards().front().map().groups.size(), operation_count_,
               1e3 * ConvertToSeconds(max_latency_));
  }

 private:
  uint64_t GetMoveCount() {
    std::optional<Result<ClusterStatus>> status;
    cluster_.GetLastClient().CallMetadata(GetClusterStatusRequest(), {},
                                          [&](Result<ClusterStatus> reply) { status = std::move(reply); });
    executor_.RunUntil([&] { return status.has_value(); });
    return status.value().value().segment_move_count;
  }

  void CountMessage(const Envelope& envelope) {
    const bool is_data = envelope.type == WriteRequest::kType || envelope.type == ReadRequest::kType ||
                         envelope.type == ReplicateRequest::kType;
    for (const std::string_view host : {envelope.source, envelope.destination}) {
      if (is_data || host.starts_with("client")) continue;
      Traffic& traffic = host == "metadata" ? metadata_traffic_ : storage_traffic_;
      ++traffic.message_count;
      traffic.bytes += envelope.size;
    }
  }

  void StartNode(uint32_t index) {
    const bool is_writer = index < size_.writer_count;
    const std::string job = is_writer ? "ocean" : fmt::format("analysis-{}", index % (size_.job_count - 1));
    OpenRequest open{.context = {.job = job}, .path = {.path = job}, .is_writable = true, .create = true};
    if (is_writer && size_.slow_server_count) open.policy = {.stripe_unit = kMaxStripeUnit};
    cluster_.AddClient().Open(
        open, 0, {}, [this, index, is_writer](Result<std::shared_ptr<FileHandle>> opened) {
          if (is_writer && size_.slow_server_count) return WriteNextUnit(opened.value(), index, 0);
          is_writer ? WriteNextSegment(opened.value(), index, 1) : PrepareReader(opened.value(), index, 0);
        });
  }

  void WriteNextSegment(const std::shared_ptr<FileHandle>& file, uint32_t rank, uint64_t segment) {
    const Duration period = ConvertFromSeconds(
        segment_size_ / (kCheckpointBytesPerDiskSecond * size_.server_count * size_.disks_per_server));
    executor_.ScheduleAt(start_time_ + 6s + segment * period + period * rank / size_.writer_count, [=, this] {
      const uint64_t offset = segment * segment_size_ + uint64_t{rank} * kMinStripeUnit % segment_size_;
      file->Write(offset, {&byte_, 1}, {},
                  [=, this, start = executor_.GetTime()](const Result<void>& written) {
                    RecordOperation(written.has_value(), start);
                    WriteNextSegment(file, rank, segment + 1);
                  });
    });
  }

  void WriteNextUnit(const std::shared_ptr<FileHandle>& file, uint32_t rank, uint64_t unit) {
    const double rank_bytes_per_s =
        kCheckpointBytesPerDiskSecond * size_.server_count * size_.disks_per_server / size_.writer_count;
    const Duration period = ConvertFromSeconds(kMaxStripeUnit / rank_bytes_per_s);
    const auto region_unit_count = static_cast<uint64_t>(kCheckpointTime / period);
    executor_.ScheduleAt(start_time_ + 6s + unit * period + period * rank / size_.writer_count, [=, this] {
      file->Write((rank * region_unit_count + unit) * kMaxStripeUnit, unit_data_, {},
                  [=, this, start = executor_.GetTime()](const Result<void>& written) {
                    RecordOperation(written.has_value(), start);
                    WriteNextUnit(file, rank, unit + 1);
                  });
    });
  }

  static uint64_t GetReadOffset(uint32_t node_index, uint32_t offset_index) {
    return kFirstSegmentSize + (uint64_t{node_index} * kOffsetsPerReader + offset_index) * kMinStripeUnit;
  }

  void PrepareReader(const std::shared_ptr<FileHandle>& file, uint32_t node_index, uint32_t offset_index) {
    if (offset_index == kOffsetsPerReader) return ReadPeriodically(file, node_index);
    file->Write(GetReadOffset(node_index, offset_index), {&byte_, 1}, {},
                [=, this](const Result<void>& written) {
                  FAIRFS_CHECK(written);
                  PrepareReader(file, node_index, offset_index + 1);
                });
  }

  void ReadPeriodically(const std::shared_ptr<FileHandle>& file, uint32_t node_index) {
    executor_.ScheduleAfter(Duration(executor_.GenerateRandom() % Duration(2s).count()), [=, this] {
      file->Read(GetReadOffset(node_index, executor_.GenerateRandom() % kOffsetsPerReader), {&byte_, 1}, {},
                 [=, this, start = executor_.GetTime()](const Result<size_t>& length) {
                   RecordOperation(length == size_t{1}, start);
                   ReadPeriodically(file, node_index);
                 });
    });
  }

  void RecordOperation(bool is_successful, TimePoint start) {
    FAIRFS_CHECK(is_successful);
    ++operation_count_;
    max_latency_ = std::max(max_latency_, executor_.GetTime() - start);
  }

  const ModelSize size_;
  ManualExecutor executor_;
  const TimePoint start_time_ = executor_.GetTime();
  MeteredExecutor metadata_executor_{executor_};
  ModelCluster cluster_{executor_, metadata_executor_};
  char byte_ = 0;
  const std::vector<char> unit_data_ = std::vector<char>(kMaxStripeUnit / kRegionDataDivisor);
  uint64_t segment_size_ = 0;
  Traffic metadata_traffic_;
  Traffic storage_traffic_;
  uint64_t operation_count_ = 0;
  Duration max_latency_{};
};

}  // namespace
}  // namespace fairfs

int main(int argument_count, char** arguments) {
  if (argument_count != 7 && argument_count != 8) {
    fmt::print(stderr,
               "usage: scale_model SERVERS DISKS_PER_SERVER WRITER_NODES READER_NODES JOBS SECONDS "
               "[SLOW_SERVERS]\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::warn);
  spdlog::cfg::load_env_levels();
  const auto parse = [&](int index) { return static_cast<uint32_t>(std::stoul(arguments[index])); };
  fairfs::ModelSize size{parse(1), parse(2), parse(3), parse(4), std::max(parse(5), 2U), parse(6)};
  if (argument_count == 8) size.slow_server_count = std::min(parse(7), size.server_count);
  fairfs::ScaleModel(size).Run();
}
