// Estimates how fast a restart reads erasure-coded data, for each cell size and chunk length. It uses the
// real code sets and base arithmetic, and models only the disks. journal/chunk-formats.md has the results.
#include <algorithm>
#include <queue>

#include "erasure/base_planner.h"
#include "erasure/test_pools.h"

namespace fairfs {
namespace {

constexpr double kBytesPerSecond = 210.0 * kMiB;
constexpr double kAccessSeconds = 0.0122;

struct Scenario {
  uint32_t server_count = 0;
  uint32_t disks_per_server = 0;
  uint32_t rank_count = 0;
  uint64_t base_size = 0;
  uint64_t file_size = 0;
};

struct Cell {
  uint32_t disk = 0;
  uint64_t length = 0;
};

// Serves reads in arrival order, each after a seek.
class DiskQueues {
 public:
  explicit DiskQueues(size_t disk_count) : idle_times_(disk_count) {}

  // Returns the time of completion.
  double ReadCell(const Cell& cell, double start_time) {
    double& idle_time = idle_times_[cell.disk];
    return idle_time = std::max(idle_time, start_time) + kAccessSeconds + cell.length / kBytesPerSecond;
  }

 private:
  std::vector<double> idle_times_;
};

std::vector<Cell> ListCells(const Scenario& scenario, const CodeSetTable& table,
                            const BaseGeometry& geometry) {
  std::vector<Cell> cells;
  for (uint64_t begin = 0; begin < scenario.file_size; begin += scenario.base_size) {
    const ByteRange range{begin, begin + scenario.base_size};
    const auto accept_disk = [](DiskId) { return true; };
    const BaseMap map(PlanBase(table, {BaseId{1}, FileId{1}, range, {range}}, accept_disk, geometry).value());
    for (const ChunkExtent& extent : map.MapFileRange(range))
      cells.push_back({FindChunkMember(table, extent.chunk)->disk.value, extent.length});
  }
  return cells;
}

// Each rank reads its own region in order, and keeps `depth` cells requested. Returns the seconds.
double ReadRegions(const std::vector<Cell>& cells, size_t disk_count, size_t rank_count, size_t depth) {
  DiskQueues disks(disk_count);
  const auto get_region_begin = [&](size_t rank) { return cells.size() * rank / rank_count; };
  std::vector<double> consumed_times(rank_count);
  using Event = std::tuple<double, size_t, size_t>;  // The time, the index in the region, and the rank.
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events;
  for (size_t rank = 0; rank < rank_count; ++rank) {
    for (size_t index = 0; index < depth; ++index) events.emplace(0, index, rank);
  }
  while (!events.empty()) {
    const auto [time, index, rank] = events.top();
    events.pop();
    if (get_region_begin(rank) + index >= get_region_begin(rank + 1)) continue;
    double& consumed_time = consumed_times[rank];
    consumed_time = std::max(consumed_time, disks.ReadCell(cells[get_region_begin(rank) + index], time));
    events.emplace(consumed_time, index + depth, rank);
  }
  return std::ranges::max(consumed_times);
}

void PrintScenario(const Scenario& scenario) {
  const size_t disk_count = size_t{scenario.server_count} * scenario.disks_per_server;
  const CodeSetTable table =
      BuildTestTable({8, 2}, MakeTestPool(scenario.server_count, scenario.disks_per_server));
  fmt::print(
      "\n{} disks, {} ranks, bases of {} MiB. Percent of the streaming rate, with 32, 64 and 128 MiB "
      "requested for each disk.\n\n"
      "| Cell, MiB | Chunk, MiB | Segmented | Interleaved | Interleaved, no prefetch |\n| --- | --- | --- | "
      "--- | --- |\n",
      disk_count, scenario.rank_count, scenario.base_size / kMiB);
  for (const auto& [cell_mib, chunk_mib] : std::vector<std::pair<uint32_t, uint32_t>>{
           {1, 128}, {4, 128}, {8, 128}, {16, 128}, {32, 128}, {8, 32}, {16, 64}, {16, 32}, {16, 16}}) {
    const uint32_t cell_size = cell_mib * kMiB;
    const std::vector<Cell> cells =
        ListCells(scenario, table, {.max_cell_size = cell_size, .chunk_length = chunk_mib * kMiB});
    // Interleaved ranks read the file in order together, as one rank would.
    const auto measure_percent = [&](size_t rank_count, uint64_t requested_bytes) {
      const size_t depth = std::max<size_t>((requested_bytes / rank_count + cell_size / 2) / cell_size, 1);
      const double seconds = ReadRegions(cells, disk_count, rank_count, depth);
      return 100 * (scenario.file_size / seconds) / (disk_count * kBytesPerSecond);
    };
    fmt::print("| {} | {} |", cell_mib, chunk_mib);
    for (const size_t rank_count : {scenario.rank_count, 1U}) {
      for (const uint64_t mib : {32, 64, 128})
        fmt::print(" {:.0f}", measure_percent(rank_count, disk_count * mib * kMiB));
      fmt::print(" |");
    }
    fmt::print(" {:.1f} |\n", measure_percent(1, uint64_t{scenario.rank_count} * 64 * kKiB));
  }
  // Regions whose starts fall on the same code sets would make the ranks queue for the same disks.
  const std::vector<Cell> cells = ListCells(scenario, table, {});
  double max_seconds = 0;
  for (size_t rank_count = scenario.rank_count; rank_count < scenario.rank_count * 5 / 4;
       rank_count += 1 + rank_count / 200)
    max_seconds = std::max(max_seconds, ReadRegions(cells, disk_count, rank_count, /*depth=*/3));
  fmt::print(
      "\nThe default geometry, segmented, with up to a quarter more ranks and 3 cells each: at most {:.0f} "
      "s.\n",
      max_seconds);
}

}  // namespace
}  // namespace fairfs

int main() {
  using namespace fairfs;
  PrintScenario({64, 24, 2000, 64 * kGiB, uint64_t{582} * 64 * kGiB});
  PrintScenario({64, 90, 2000, 64 * kGiB, uint64_t{582} * 64 * kGiB});
  PrintScenario({12, 1, 50, kGiB, 24 * kGiB});
}
