// Measures the store on an in-memory disk. Disk times come from the reference disk model in virtual time.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "common/codec.h"
#include "store/index.h"
#include "store/page_parity.h"
#include "store/store_harness.h"

namespace fairfs {
namespace {

constexpr uint64_t kCommitSize = 2 * kMiB;
constexpr uint32_t kGroupCount = 8;

struct Settings {
  uint64_t disk_size = kGiB;
  uint64_t piece_size = 64 * kKiB;
  uint64_t object_size = 8 * kMiB;
  uint64_t client_count = 2000;
  double fill_fraction = 0.85;
  StoreOptions options;
};

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

uint64_t GetHeapBytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

void CheckResult(const Result<void>& result) {
  if (!result) throw std::runtime_error(result.error().message);
}

// Keeps about one commit in flight.
class Workload : public StoreHarness {
 public:
  explicit Workload(const Settings& settings)
      : StoreHarness(settings.disk_size, settings.options),
        settings_(settings),
        write_(MakeTestWrite({}, {{0, settings.piece_size}})) {
    is_modelled = true;
  }

  void WritePiece(FileId file, uint64_t index) {
    const uint64_t offset = index * settings_.piece_size;
    const uint64_t segment = offset / settings_.object_size;
    WriteRecord record = write_.record;
    record.object = {GroupId{static_cast<uint32_t>(segment % kGroupCount)}, file,
                     static_cast<uint32_t>(segment)};
    const Version version{Epoch{1}, ++sequence_};
    record.pieces[0].extent = {offset, settings_.piece_size, version};
    record.requests = {
        {{ClientId{MixBits(sequence_) % settings_.client_count}, sequence_, sequence_}, version}};
    if (pending_bytes_ >= kCommitSize) Drain();
    const TimePoint start_time = executor.GetTime();
    CheckResult(StartAppend(std::move(record), write_.payload, [this](const Result<void>& result) {
      CheckResult(result);
      pending_bytes_ -= settings_.piece_size;
    }));
    pending_bytes_ += settings_.piece_size;
    max_wait_ = std::max(max_wait_, executor.GetTime() - start_time);
  }

  void WriteFile(FileId file, uint64_t size) {
    for (uint64_t index = 0; index < size / settings_.piece_size; ++index) WritePiece(file, index);
  }

  void Drain() {
    FAIRFS_CHECK(executor.RunUntil([this] { return pending_bytes_ == 0; }));
  }

  // Runs `action`, and prints its throughput and write amplification.
  void Measure(absl::FunctionRef<void()> action) {
    Drain();
    const TimePoint start_time = executor.GetTime();
    const uint64_t start_sequence = sequence_;
    const uint64_t start_bytes = device->counters().write_bytes;
    max_wait_ = {};
    action();
    Drain();
    const double data_bytes = (sequence_ - start_sequence) * settings_.piece_size;
    fmt::print("{:.2f} MiB/s, write amplification {:.4f}, longest wait to append {:.0f} ms\n",
               data_bytes / kMiB / ConvertToSeconds(executor.GetTime() - start_time),
               (device->counters().write_bytes - start_bytes) / data_bytes,
               ConvertToSeconds(max_wait_) * 1000);
  }

  void Restart() {
    Drain();
    Close();
    const TimePoint start_time = executor.GetTime();
    const uint64_t start_heap_bytes = GetHeapBytes();
    const double start_cpu_seconds = GetCpuSeconds();
    CheckResult(Open());
    fmt::print("restart: {:.2f} s of disk time, {:.2f} s of CPU time, {:.0f} MiB read, {:.0f} MiB of heap\n",
               ConvertToSeconds(executor.GetTime() - start_time), GetCpuSeconds() - start_cpu_seconds,
               static_cast<double>(device->counters().read_bytes) / kMiB,
               (static_cast<double>(GetHeapBytes()) - start_heap_bytes) / kMiB);
  }

  // Restarts just before a periodic checkpoint would shorten the log.
  void RestartWithLongestLog(FileId file) {
    const auto get_replay_position = [this] {
      return store::DecodeSuperblock(image->Read(0, store::kBlockSize).view(), image->GetSize())
          .value()
          .replay_start.position;
    };
    MemoryImage previous_image = *image;
    const uint64_t start_position = get_replay_position();
    for (uint64_t index = 0; get_replay_position() == start_position; ++index) {
      if (index % (4 * kCommitSize / settings_.piece_size) == 0) previous_image = *image;
      WritePiece(file, index);
    }
    Drain();
    Close();
    *image = std::move(previous_image);
    Restart();
  }

 private:
  const Settings settings_;
  const TestWrite write_;
  uint64_t sequence_ = 0;
  uint64_t pending_bytes_ = 0;
  Duration max_wait_{};
};

// Writes files of a quarter of the disk, and keeps the last two.
void MeasureStreaming(const Settings& settings) {
  Workload workload(settings);
  CheckResult(workload.Open());
  fmt::print("capacity: {:.1f}% of the disk\n",
             100.0 * workload.store->GetUsage().capacity_bytes / settings.disk_size);
  workload.Measure([&] {
    for (uint64_t file = 3; file < 15; ++file) {
      CheckResult(workload.StartAppend(DeleteFilesRecord{{FileId{file - 2}}}, {}, CheckResult));
      workload.WriteFile(FileId{file}, settings.disk_size / 4);
    }
  });
  CheckResult(workload.Append(DeleteFilesRecord{{FileId{13}, FileId{14}}}));
  workload.Restart();
  workload.RestartWithLongestLog(FileId{100});
}

void MeasureOverwrites(const Settings& settings) {
  Workload workload(settings);
  CheckResult(workload.Open());
  const uint64_t file_size = workload.store->GetUsage().capacity_bytes * settings.fill_fraction;
  const uint64_t piece_count = file_size / settings.piece_size;
  workload.WriteFile(FileId{1}, file_size);
  uint64_t step = 0;
  for (int round = 0; round < 2; ++round) {
    workload.Measure([&] {
      for (uint64_t count = 0; count < piece_count; ++count)
        workload.WritePiece(FileId{1}, MixBits(++step) % piece_count);
    });
  }
}

// Writes a checkpoint of a full disk, without its data and pages. Every row is in it twice, as at the end
// of a pass, and each chunk needs a seek.
uint64_t WriteSyntheticCheckpoint(const Settings& settings, MemoryImage& image) {
  const store::Geometry geometry = store::ComputeGeometry(settings.disk_size, 0).value();
  const auto write_blob = [&](uint64_t address, std::string bytes) {
    const store::BlobAddress blob{{{address, bytes.size()}}, ComputeChecksum(bytes)};
    bytes.resize(AlignUp(bytes.size(), store::kBlockSize));
    image.Write(address, Buffer::CopyFrom(bytes));
    return store::MirroredBlob{blob, blob};
  };
  const uint64_t object_count = geometry.GetTotalBytes() * settings.fill_fraction / settings.object_size;
  const uint64_t page_size = settings.object_size / settings.piece_size * (40 + settings.piece_size / kKiB);
  const auto half_size = static_cast<uint32_t>(settings.object_size / 2);
  store::Manifest manifest;
  store::TableChunk chunk;
  for (uint64_t index = 0; index < object_count; ++index) {
    const auto zone = static_cast<uint32_t>(index * settings.object_size / geometry.zone_size);
    const ObjectId object{GroupId{static_cast<uint32_t>(index * kGroupCount / object_count)},
                          FileId{index / 1000}, static_cast<uint32_t>(index % 1000)};
    store::BlobAddress page{{{geometry.GetZoneAddress(zone), page_size}}};
    page.AppendParityRanges({{{geometry.GetZoneAddress(zone), store::GetParitySize(page_size)}}});
    chunk.objects.push_back(
        {object, store::DirectoryEntry{.data_bytes = settings.object_size,
                                       .zones = {{zone, half_size}, {zone + 1, half_size}},
                                       .base = std::move(page)}});
    if (chunk.objects.size() < 8192 && index + 1 < object_count) continue;
    manifest.chunks.push_back(write_blob(geometry.GetZoneAddress(manifest.chunks.size() + 1), Encode(chunk)));
    chunk.objects.clear();
  }
  const std::vector<store::MirroredBlob> first_pass = manifest.chunks;
  manifest.chunks.insert(manifest.chunks.end(), first_pass.begin(), first_pass.end());
  const store::MirroredBlob manifest_address = write_blob(geometry.GetZoneAddress(0), Encode(manifest));
  image.Write(0, store::EncodeSuperblock({.uuid = 1, .geometry = geometry, .manifest = manifest_address}));
  return object_count;
}

void MeasureIndex(const Settings& settings) {
  Workload workload(settings);
  const uint64_t object_count = WriteSyntheticCheckpoint(settings, *workload.image);
  fmt::print("{} objects with {:.1f} TB of data\n", object_count, object_count * settings.object_size / 1e12);
  workload.Restart();
  workload.RestartWithLongestLog(FileId{UINT64_MAX});
}

// Completes writes without storing them, so that only the store's own work takes CPU time.
class DiscardingDevice final : public BlockDevice {
 public:
  DiscardingDevice(Executor& executor, uint64_t size) : executor_(executor), device_(executor, size) {}

  void StartDiscarding() { is_discarding_ = true; }
  uint64_t GetSize() const override { return device_.GetSize(); }
  void Read(uint64_t offset, uint64_t length, Callback<Buffer> done) override {
    device_.Read(offset, length, std::move(done));
  }
  void Write(uint64_t offset, Buffer data, Callback<void> done) override {
    if (!is_discarding_) return device_.Write(offset, std::move(data), std::move(done));
    executor_.Post([done = std::move(done)]() mutable { done({}); });
  }
  void Flush(Callback<void> done) override { device_.Flush(std::move(done)); }

 private:
  Executor& executor_;
  MemoryDevice device_;
  bool is_discarding_ = false;
};

void MeasureAppends(const Settings& settings) {
  constexpr uint64_t kRecordCount = 200'000;
  StoreHarness harness(0);
  DiscardingDevice device(harness.executor, kTiB);
  harness.store = WaitForResult<std::unique_ptr<Store>>(harness.executor, [&](auto done) {
                    Store::Open(harness.executor, device, settings.options, std::move(done));
                  }).value();
  harness.scheduler =
      std::make_unique<StoreHarness::CountingScheduler>(harness.executor, device, *harness.store);
  harness.store->Start(*harness.scheduler);
  device.StartDiscarding();
  const TestWrite write = MakeTestWrite({}, {{0, settings.piece_size}});
  const double start_cpu_seconds = GetCpuSeconds();
  for (uint64_t sequence = 1; sequence <= kRecordCount; ++sequence) {
    WriteRecord record = write.record;
    record.pieces[0].extent.offset = sequence * settings.piece_size;
    record.object.segment = record.pieces[0].extent.offset / settings.object_size;
    record.requests = {{{ClientId{MixBits(sequence) % settings.client_count}, sequence, sequence}}};
    CheckResult(sequence % 32 == 0 ? harness.Append(record, write.payload)
                                   : harness.StartAppend(record, write.payload, CheckResult));
  }
  fmt::print("{:.0f} records for each second of CPU time\n",
             kRecordCount / (GetCpuSeconds() - start_cpu_seconds));
}

}  // namespace
}  // namespace fairfs

int main(int argc, char** argv) {
  using namespace fairfs;
  const std::map<std::string, void (*)(const Settings&)> modes = {{"stream", MeasureStreaming},
                                                                  {"overwrite", MeasureOverwrites},
                                                                  {"index", MeasureIndex},
                                                                  {"append", MeasureAppends}};
  Settings settings;
  std::string mode;
  CLI::App app("Measures the store on an in-memory disk");
  app.add_option("mode", mode)->required()->check(CLI::IsMember(modes));
  const CLI::AsSizeValue size(/*kb_is_1000=*/true);
  app.add_option("--disk-size", settings.disk_size)
      ->transform(size)
      ->check(CLI::Range(64 * kMiB, 100 * kTiB));
  app.add_option("--piece-size", settings.piece_size)->transform(size)->check(CLI::Range(kKiB, kMiB));
  app.add_option("--object-size", settings.object_size)->transform(size)->check(CLI::Range(kMiB, 64 * kMiB));
  app.add_option("--checkpoint-interval", settings.options.checkpoint_interval_bytes)->transform(size);
  app.add_option("--index-cache", settings.options.index_cache_bytes)->transform(size);
  app.add_option("--zone-size", settings.options.zone_size)->transform(size);
  app.add_option("--clients", settings.client_count)->check(CLI::PositiveNumber);
  app.add_option("--fill", settings.fill_fraction)->check(CLI::Range(0.01, 1.0));
  CLI11_PARSE(app, argc, argv);
  try {
    modes.at(mode)(settings);
  } catch (const std::exception& error) {
    fmt::print(stderr, "store_benchmark: {}\n", error.what());
    return 1;
  }
  return 0;
}
