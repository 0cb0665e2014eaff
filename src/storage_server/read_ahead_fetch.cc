// The part of ReadAhead that fetches planned extents in order of disk address.
#include <iterator>

#include "storage_server/read_ahead.h"

namespace fairfs {
namespace {

// The head passes over a gap of this length in about one seek time.
constexpr uint64_t kMaxSweepGap = 512 * kKiB;

}  // namespace

void ReadAhead::RefillStreams(JobStreams& job) {
  while (!job.refill_runs.empty()) {
    Run& run = *job.refill_runs.begin()->second;
    // The first extents are needed soon, wherever they lie.
    uint64_t leading_bytes = 0;
    for (auto entry = run.extents.begin(); entry != run.extents.end();) {
      leading_bytes += entry->second.unread_bytes;
      if (leading_bytes > run.window / 4) break;
      if (const auto current = entry++; !current->second.is_fetched && !FetchExtent(run, current)) return;
    }
    if (run.fetched_bytes < run.window && !run.unfetched_extents.empty() && !SweepExtents(run)) return;
    if (run.fetched_bytes >= run.window || run.unfetched_extents.empty())
      UpdateRun(run, [&] { run.needs_refill = false; });
  }
}

bool ReadAhead::SweepExtents(Run& first_run) {
  const RunIndex& runs = first_run.job->unfetched_runs;
  auto next = runs.find({first_run.unfetched_extents.begin()->first, &first_run});
  const auto get_extent = [](Run& run) { return run.extents.find(run.unfetched_extents.begin()->second); };
  const auto get_end_address = [](ExtentMap::iterator entry) {
    return entry->second.address + entry->second.end - entry->first;
  };
  while (next != runs.begin() &&
         get_end_address(get_extent(*std::prev(next)->second)) + kMaxSweepGap >= next->first)
    --next;

  // A range that several streams share is read whole, since what it left out would cost another pass.
  bool is_shared = false;
  for (const Run* start_run = next->second;;) {
    Run& run = *next->second;
    is_shared = is_shared || &run != start_run;
    const auto entry = get_extent(run);
    const uint64_t address = entry->second.address;
    const uint64_t end_address = get_end_address(entry);
    if (!FetchExtent(run, entry)) return false;
    next = runs.lower_bound({address, nullptr});
    if (next == runs.end() || next->first > end_address + kMaxSweepGap) return true;
    if (!is_shared && next->second == &run && run.fetched_bytes >= run.window) return true;
  }
}

bool ReadAhead::FetchExtent(Run& run, ExtentMap::iterator entry) {
  const uint64_t offset = entry->first;
  StreamExtent& extent = entry->second;
  if (fetched_bytes_ + extent.unread_bytes > budget_bytes_ ||
      !cache_.MakeRoom(extent.end - offset + 2 * BlockDevice::kBlockSize)) {
    return false;
  }
  // A planned extent holds no pin, so it may have been overwritten or relocated.
  const std::optional<ReadPlan> plan = store_.PlanRead(extent.object, offset, extent.end - offset, 1);
  if (!plan || plan->extents.empty() || plan->extents.front().blocks.length == 0) {
    ReleaseExtent(files_.at(run.file), run, entry);
    return true;
  }
  prefetch_(plan->extents.front().blocks, extent.chunks);
  extent.pin = plan->pin;
  extent.is_fetched = true;
  UpdateRun(run, [&] { unfetched_count_ -= run.unfetched_extents.erase({extent.address, offset}); });
  SetFetchedBytes(run, run.fetched_bytes + extent.unread_bytes);
  prefetched_bytes_ += extent.unread_bytes;
  return true;
}

void ReadAhead::UpdateRun(Run& run, absl::FunctionRef<void()> change) {
  if (!run.unfetched_extents.empty()) {
    const std::pair key{run.unfetched_extents.begin()->first, &run};
    run.job->unfetched_runs.erase(key);
    run.job->refill_runs.erase(key);
  }
  change();
  if (run.unfetched_extents.empty()) return;
  const std::pair key{run.unfetched_extents.begin()->first, &run};
  run.job->unfetched_runs.insert(key);
  if (run.needs_refill) run.job->refill_runs.insert(key);
}

void ReadAhead::SetFetchedBytes(Run& run, uint64_t fetched_bytes) {
  fetched_bytes_ = fetched_bytes_ - run.fetched_bytes + fetched_bytes;
  run.fetched_bytes = fetched_bytes;
}

}  // namespace fairfs
