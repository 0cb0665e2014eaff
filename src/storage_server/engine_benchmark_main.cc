// Runs blocking ranks against pairs of disk engines in virtual time, without CPU cost or replication
// protocol, and prints bandwidth and latency. The journal's figures for the engine come from here.
#include <absl/flags/flag.h>
#include <absl/flags/parse.h>

#include <cstring>

#include "disk/sparse_device.h"
#include "protocol/layout.h"
#include "storage_server/engine_fixture.h"

ABSL_FLAG(uint32_t, disks, 16, "number of disks; each pairs with one other");
ABSL_FLAG(double, bandwidth_mib_s, 128, "disk bandwidth");
ABSL_FLAG(double, seek_ms, 4.5, "disk seek time");
ABSL_FLAG(double, flush_ms, 1, "disk flush time");
ABSL_FLAG(double, hop_ms, 0.1, "mean one-way network and software delay");
ABSL_FLAG(double, seconds, 5, "duration of each phase");
ABSL_FLAG(uint32_t, writers, 500, "number of blocking writer ranks");
ABSL_FLAG(uint64_t, write_size, 65536, "bytes for each write");
ABSL_FLAG(double, think_ms, 0, "mean pause before each write");
ABSL_FLAG(double, small_reads_per_s, 0, "rate of random 4 KiB reads for each disk, beside the writers");
ABSL_FLAG(uint32_t, readers, 0, "number of ranks that read the file back afterwards");
ABSL_FLAG(uint64_t, read_size, 131072, "bytes for each of their reads");
ABSL_FLAG(bool, segmented_reads, false, "each reader has its own contiguous part of the file");
ABSL_FLAG(uint64_t, segment_mib, 256, "segment size");
ABSL_FLAG(uint64_t, run_mib, 128, "replica run size");
ABSL_FLAG(double, slice_ms, 2, "DiskEngineOptions::slice_time");
ABSL_FLAG(double, commit_ratio, fairfs::DiskEngineOptions{}.commit_flush_ratio, "commit_flush_ratio");
ABSL_FLAG(int, waiting, 2, "0: none, 1: fixed, 2: adaptive");
ABSL_FLAG(bool, sorting, true, "is_sorting_enabled");
ABSL_FLAG(bool, merging, true, "is_merging_enabled");
ABSL_FLAG(bool, read_ahead, true, "is_read_ahead_enabled");
ABSL_FLAG(bool, baseline, false, "is_in_place_baseline");
ABSL_FLAG(uint64_t, seed, 1, "random seed");

namespace fairfs {
namespace {

using absl::GetFlag;

constexpr uint64_t kStripeUnit = kMinStripeUnit;
constexpr FileId kCheckpointFile{1};
constexpr FileId kSmallReadFile{2};

Duration GetMilliseconds(const absl::Flag<double>& flag) { return ConvertFromSeconds(GetFlag(flag) / 1000); }

class Benchmark {
 public:
  Benchmark() : executor_(GetFlag(FLAGS_seed)), random_(GetFlag(FLAGS_seed)) {
    const DiskModel model{static_cast<uint64_t>(GetFlag(FLAGS_bandwidth_mib_s) * kMiB),
                          GetMilliseconds(FLAGS_seek_ms), GetMilliseconds(FLAGS_flush_ms)};
    const DiskEngineOptions options{.is_in_place_baseline = GetFlag(FLAGS_baseline),
                                    .is_sorting_enabled = GetFlag(FLAGS_sorting),
                                    .is_merging_enabled = GetFlag(FLAGS_merging),
                                    .is_read_ahead_enabled = GetFlag(FLAGS_read_ahead),
                                    .waiting_mode = static_cast<WaitingMode>(GetFlag(FLAGS_waiting)),
                                    .slice_time = GetMilliseconds(FLAGS_slice_ms),
                                    .commit_flush_ratio = GetFlag(FLAGS_commit_ratio)};
    SegmentLayout layout{.stripe_unit = kStripeUnit};
    for (uint32_t index = 0; index < GetFlag(FLAGS_disks) / 2 * 2; ++index) {
      disks_.push_back(std::make_unique<EngineFixture>(
          executor_, std::make_shared<SparseDevice>(executor_, 64 * kGiB), model, options));
      disks_.back()->engine().SetReplicaIndex(GroupId{index / 2}, index % 2);
      if (index % 2 == 0) layout.targets.push_back({GroupId{index / 2}});
    }
    stripe_map_.emplace(layout);
    std::memset(zeros_.data(), 0, zeros_.size());
  }

  void Run() {
    if (GetFlag(FLAGS_small_reads_per_s) > 0) {
      const uint64_t size = disks_.size() * 32 * kMiB;
      Transfer(kSmallReadFile, /*is_write=*/true, 0, size, [] {});
      executor_.RunUntil([this] { return pending_count_ == 0; });
      IssueSmallRead(size);
    }
    const uint64_t writer_count = GetFlag(FLAGS_writers);
    const uint64_t write_size = GetFlag(FLAGS_write_size);
    uint64_t file_size = kMaxFileSize;
    RunPhase("write", 2, writer_count, [&](uint64_t rank, uint64_t index, Task done) {
      const uint64_t offset = (index * writer_count + rank) * write_size;
      if (executor_.GetTime() >= end_time_) {
        file_size = std::min(file_size, offset);
        return;
      }
      executor_.ScheduleAfter(
          DrawDelay(GetMilliseconds(FLAGS_think_ms)), [=, this, done = std::move(done)]() mutable {
            Transfer(kCheckpointFile, /*is_write=*/true, offset, write_size, std::move(done));
          });
    });
    PrintLatencies("small read", small_read_latencies_);

    const uint64_t reader_count = GetFlag(FLAGS_readers);
    if (reader_count == 0) return;
    const uint64_t read_size = GetFlag(FLAGS_read_size);
    const uint64_t round_count = file_size / read_size / reader_count;
    RunPhase("read", 1, reader_count, [&](uint64_t rank, uint64_t index, Task done) {
      if (executor_.GetTime() >= end_time_) return;
      const uint64_t round = index % round_count;
      const uint64_t piece =
          GetFlag(FLAGS_segmented_reads) ? rank * round_count + round : round * reader_count + rank;
      Transfer(kCheckpointFile, /*is_write=*/false, piece * read_size, read_size, std::move(done));
    });
  }

 private:
  // Starts request `index` of `rank`, or ends the rank by not invoking `done`.
  using RequestFunction = std::function<void(uint64_t rank, uint64_t index, Task done)>;

  Duration DrawDelay(Duration mean) {
    return ConvertFromSeconds(ConvertToSeconds(mean) * std::exponential_distribution<double>()(random_));
  }
  void DelayByHop(Task task) {
    const Duration half = GetMilliseconds(FLAGS_hop_ms) / 2;
    executor_.ScheduleAfter(half + DrawDelay(half), std::move(task));
  }

  void RunPhase(const char* name, int copy_count, uint64_t rank_count, const RequestFunction& request) {
    std::vector<Duration> latencies;
    std::function<void(uint64_t, uint64_t)> run_rank = [&](uint64_t rank, uint64_t index) {
      request(rank, index, [&, rank, index, start_time = executor_.GetTime()] {
        latencies.push_back(executor_.GetTime() - start_time);
        run_rank(rank, index + 1);
      });
    };
    const double seconds = GetFlag(FLAGS_seconds);
    end_time_ = executor_.GetTime() + ConvertFromSeconds(seconds);
    completed_bytes_ = 0;
    const DiskCounters before = disks_[0]->engine().GetDiskCounters();
    for (uint64_t rank = 0; rank < rank_count; ++rank) run_rank(rank, 0);
    executor_.RunFor(ConvertFromSeconds(seconds));

    const DiskCounters after = disks_[0]->engine().GetDiskCounters();
    const double mib_s = static_cast<double>(completed_bytes_) / kMiB / seconds;
    fmt::print("{}: {:.1f} MiB/s = {:.1f}%; disk 0: busy {:.1f}%, {:.0f} flushes/s, {:.0f} seeks/s; ", name,
               mib_s,
               100 * mib_s * copy_count / GetFlag(FLAGS_bandwidth_mib_s) / static_cast<double>(disks_.size()),
               100 * ConvertToSeconds(after.busy_time - before.busy_time) / seconds,
               static_cast<double>(after.flush_count - before.flush_count) / seconds,
               static_cast<double>(after.seek_count - before.seek_count) / seconds);
    executor_.RunFor(3s);
    FAIRFS_CHECK(pending_count_ == 0);
    PrintLatencies("latency", latencies);
  }

  static void PrintLatencies(const char* name, std::vector<Duration>& latencies) {
    if (latencies.empty()) return;
    std::ranges::sort(latencies);
    const auto get_ms = [&](size_t percent) {
      return 1000 * ConvertToSeconds(latencies[(latencies.size() - 1) * percent / 100]);
    };
    fmt::print("{} p50 {:.2f} p99 {:.1f} max {:.1f} ms\n", name, get_ms(50), get_ms(99), get_ms(100));
  }

  void IssueSmallRead(uint64_t file_size) {
    const double rate = GetFlag(FLAGS_small_reads_per_s) * static_cast<double>(disks_.size());
    executor_.ScheduleAfter(DrawDelay(ConvertFromSeconds(1 / rate)), [this, file_size] {
      if (executor_.GetTime() >= end_time_) return;
      Transfer(kSmallReadFile, /*is_write=*/false, AlignDown(random_() % file_size, 4 * kKiB), 4 * kKiB,
               [this, start_time = executor_.GetTime()] {
                 small_read_latencies_.push_back(executor_.GetTime() - start_time);
               });
      IssueSmallRead(file_size);
    });
  }

  void Transfer(FileId file, bool is_write, uint64_t offset, uint64_t length, Task done) {
    ++pending_count_;
    const auto operation = std::make_shared<Task>([this, file, length, done = std::move(done)]() mutable {
      --pending_count_;
      if (file == kCheckpointFile) completed_bytes_ += length;
      done();
    });
    const auto fragment_count =
        static_cast<uint32_t>(DivideRoundingUp(offset + length, kStripeUnit) - offset / kStripeUnit);
    const RequestTag tag{JobId{file.value}, executor_.GetWallTime(), fragment_count};
    const auto remaining_count = std::make_shared<uint32_t>(fragment_count * (is_write ? 2 : 1));
    const auto complete_fragment = [this, operation, remaining_count](const auto& result) {
      FAIRFS_CHECK(result.has_value());
      DelayByHop([operation, remaining_count] {
        if (--*remaining_count == 0) (*operation)();
      });
    };
    for (uint64_t begin = offset; begin < offset + length; begin = AlignUp(begin + 1, kStripeUnit)) {
      const uint64_t size = std::min(offset + length, AlignUp(begin + 1, kStripeUnit)) - begin;
      const ObjectId object{stripe_map_->GetGroup(begin), file,
                            static_cast<uint32_t>(GetSegmentIndex(begin, GetFlag(FLAGS_segment_mib) * kMiB))};
      DelayByHop([=, this] {
        const size_t primary = 2 * object.group.value;
        if (!is_write) {
          const uint64_t run_size = GetFlag(FLAGS_run_mib) * kMiB;
          disks_[primary + GetPreferredReplica(begin, run_size)]->Read(tag, object, begin, size, run_size,
                                                                       complete_fragment);
          return;
        }
        const Buffer payload = zeros_.Slice(0, size);
        const WriteRecord record = EngineFixture::BuildRecord(object, begin, payload, ++write_sequence_);
        disks_[primary]->engine().SubmitWrite(tag, false, record, payload, complete_fragment);
        DelayByHop([=, this] {
          disks_[primary + 1]->engine().SubmitWrite(
              tag, true, record, payload,
              [=, this](const auto& result) { DelayByHop([=] { complete_fragment(result); }); });
        });
      });
    }
  }

  ManualExecutor executor_;
  std::mt19937_64 random_;
  std::vector<std::unique_ptr<EngineFixture>> disks_;
  std::optional<StripeMap> stripe_map_;
  Buffer zeros_ = Buffer::Allocate(kStripeUnit);
  TimePoint end_time_ = TimePoint::max();
  uint64_t write_sequence_ = 0;
  uint64_t pending_count_ = 0;
  uint64_t completed_bytes_ = 0;
  std::vector<Duration> small_read_latencies_;
};

}  // namespace
}  // namespace fairfs

int main(int argc, char** argv) {
  absl::ParseCommandLine(argc, argv);
  fairfs::Benchmark().Run();
}
