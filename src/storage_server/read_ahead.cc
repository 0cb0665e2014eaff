#include "storage_server/read_ahead.h"

#include <algorithm>
#include <cmath>

#include "replication/streaming_replica.h"

namespace fairfs {
namespace {

// A range with more extents is not read ahead: each would pin a whole block of the cache.
constexpr size_t kMaxPlanExtentCount = 8192;
constexpr size_t kMaxRunCount = 4096;
constexpr uint64_t kMinStreamRequestCount = 3;
// Applies instead to a file whose prefetched data has mostly gone unused.
constexpr uint64_t kMinDoubtfulStreamRequestCount = 16;
// A stream's window is what it reads in about this time, so read-ahead shifts little of a job's share.
constexpr Duration kWindowTime = 400ms;
// A job that has the disk to itself looks further ahead, which covers more of the disorder in the log.
constexpr uint64_t kUnthrottledWindowFactor = 4;
constexpr uint64_t kMinWindow = 2 * kMiB;
// For a job that waits for its share, a window of fewer requests saves few seeks and delays its next request.
constexpr uint64_t kMinThrottledRequestCount = 4;
constexpr uint64_t kRampBytes = 32 * kKiB;
constexpr uint64_t kMaxRefillBytes = 8 * kMiB;
// A stream is planned further than it is fetched, so that a fetch can fill the gaps that disorder leaves in
// the log.
constexpr uint64_t kPlannedWindowCount = 2;
constexpr uint64_t kMinPlannedRequestCount = 4;
// Planning pauses at a run of the other replica that exceeds both this and twice the planned bytes.
constexpr uint64_t kMinFarSkipBytes = 4 * kMiB;
constexpr Duration kRunTimeout = 10s;
constexpr Duration kRunTimeoutUnderPressure = 3s;
// An extent is abandoned when one that was planned this much later is requested.
constexpr Duration kExtentTimeout = 1s;
constexpr Duration kRetryDelay = 20ms;
constexpr uint64_t kMaxUnfetchedCount = 65536;
constexpr uint64_t kMinSeparateRequestCount = 4;
constexpr uint64_t kMinPassRequestCount = 16;
constexpr int kMaxWholeExtentScore = 8;
constexpr int kMaxProbeCount = 64;

}  // namespace

ReadAhead::ReadAhead(Executor& executor, Store& store, ReadCache& cache, uint64_t budget_bytes,
                     PrefetchFunction prefetch)
    : executor_(executor),
      store_(store),
      cache_(cache),
      budget_bytes_(budget_bytes),
      prefetch_(std::move(prefetch)) {}

void ReadAhead::SetReplicaIndex(GroupId group, std::optional<uint32_t> index) {
  if (index) {
    replica_indexes_[group] = *index;
  } else {
    replica_indexes_.erase(group);
  }
}

void ReadAhead::HandleRead(JobId job, const ReadPlan& plan, uint32_t streaming_unit, bool is_new,
                           bool is_throttled) {
  const TimePoint now = executor_.GetTime();
  if (runs_.size() >= kMaxRunCount) RemoveRun(runs_.begin());
  const FileKey key{job, plan.object.file};
  FileState& file = files_[key];
  const auto entry = FindRun(file, key, plan, is_new);
  runs_.splice(runs_.end(), runs_, entry);

  Run& run = *entry;
  const double decay = std::exp(-ConvertToSeconds(now - run.access_time) / ConvertToSeconds(kWindowTime));
  run.recent_bytes = run.recent_bytes * decay + static_cast<double>(plan.length);
  run.access_time = now;
  run.requested_bytes += plan.length;
  ++run.request_count;
  if (!IsWholeExtent(plan)) {
    file.whole_extent_score = std::max(file.whole_extent_score - 1, 0);
  } else if (streaming_unit != 0 && plan.offset % streaming_unit != 0) {
    file.whole_extent_score = std::min(file.whole_extent_score + 1, kMaxWholeExtentScore);
  }
  // The unit of the first segment says nothing about the later ones.
  if (plan.object.segment == 0)
    streaming_unit = std::min(streaming_unit, std::max(run.streaming_unit, kMinStripeUnit));
  if (streaming_unit != 0 || run.extents.empty()) run.streaming_unit = streaming_unit;
  if (plan.offset + plan.length > run.end) {
    AbandonExtents(file, run, now);
    run.end = plan.offset + plan.length;
    run.segment = plan.object.segment;
    run.skipped_bytes = 0;
    AbsorbRuns(file, run);
    // Another disk's data can begin only at a stripe unit boundary.
    if (run.end % kMinStripeUnit == 0) AdvanceRun(file, run, 0);
  }
  const bool is_miss = ConsumeExtents(file, run, plan);

  run.window = GetWindow(run, is_throttled);
  if (run.request_count >= GetMinStreamRequestCount(file, run, is_throttled) &&
      (!is_throttled || run.window >= kMinThrottledRequestCount * plan.length)) {
    const uint64_t horizon_bytes =
        std::max(kPlannedWindowCount * run.window, kMinPlannedRequestCount * plan.length);
    if (now >= run.retry_time && run.planned_bytes < horizon_bytes / 4 * 3)
      PlanExtents(file, run, horizon_bytes);
    // Refills are large, so that each pays for its seek. After a miss the head goes there anyway.
    const uint64_t refill_bytes = std::min(run.window / 4 * (is_miss ? 1 : 3), kMaxRefillBytes);
    if (!run.needs_refill && run.fetched_bytes + refill_bytes <= run.window)
      UpdateRun(run, [&] { run.needs_refill = true; });
  }
  RefillStreams(*run.job);
}

uint64_t ReadAhead::GetMinStreamRequestCount(const FileState& file, const Run& run, bool is_throttled) {
  if (file.unused_bytes > file.used_bytes) return kMinDoubtfulStreamRequestCount;
  // A disk gets few requests for each of many striped files, so a job's other files predict this one.
  const bool is_job_sequential = run.job->used_bytes > 4 * run.job->unused_bytes + kMinWindow;
  return is_job_sequential && !is_throttled && run.streaming_unit != 0 && file.runs.size() == 1
             ? 1
             : kMinStreamRequestCount;
}

bool ReadAhead::HasExtentAt(const Run& run, uint64_t offset) {
  const auto next = run.extents.upper_bound(offset);
  return next != run.extents.begin() && std::prev(next)->second.end > offset;
}

ReadAhead::RunList::iterator ReadAhead::FindRun(FileState& file, const FileKey& key, const ReadPlan& plan,
                                                bool is_new) {
  if (const auto next = file.runs.upper_bound(plan.offset); next != file.runs.begin()) {
    const auto previous = std::prev(next);
    const RunList::iterator run = previous->second;
    if (plan.offset == run->end) return run;
    if (plan.offset < run->end) {
      if (is_new && !HasExtentAt(*run, plan.offset)) {
        // Extents that were never requested must not make a later pass look like part of this one.
        while (!run->extents.empty() && run->extents.begin()->first < plan.offset &&
               run->extents.begin()->second.plan_time + kExtentTimeout < executor_.GetTime()) {
          ReleaseExtent(file, *run, run->extents.begin());
        }
      }
      const bool is_in_window =
          !run->extents.empty() && run->extents.begin()->first < plan.offset + plan.length;
      if (!is_new || is_in_window) return run;
      // The range has been read before and evicted, so this starts another pass. The old run keeps only
      // what it has prefetched.
      file.runs.erase(previous);
      if (run->extents.empty()) {
        --run->job->run_count;
        runs_.erase(run);
      } else {
        run->begin = run->extents.begin()->first;
        run->is_previous_pass = true;
        file.runs.emplace(run->begin, run);
      }
    }
  }
  JobStreams& job = jobs_[key.first];
  ++job.run_count;
  const auto run =
      runs_.insert(runs_.end(), Run{.file = key, .job = &job, .begin = plan.offset, .end = plan.offset});
  file.runs.emplace(plan.offset, run);
  return run;
}

bool ReadAhead::ConsumeExtents(FileState& file, Run& run, const ReadPlan& plan) {
  auto entry = run.extents.upper_bound(plan.offset);
  if (entry != run.extents.begin() && std::prev(entry)->second.end > plan.offset) --entry;
  const uint64_t end = plan.offset + plan.length;
  std::optional<TimePoint> plan_time;
  bool is_miss = false;
  while (entry != run.extents.end() && entry->first < end) {
    StreamExtent& extent = entry->second;
    const uint64_t length =
        std::min(extent.unread_bytes, std::min(end, extent.end) - std::max(plan.offset, entry->first));
    extent.unread_bytes -= length;
    run.planned_bytes -= length;
    if (extent.is_fetched) {
      SetFetchedBytes(run, run.fetched_bytes - length);
      file.used_bytes += length;
      run.job->used_bytes += length;
    }
    is_miss = is_miss || !extent.is_fetched;
    plan_time = extent.plan_time;
    const auto current = entry++;
    if (extent.unread_bytes == 0) ReleaseExtent(file, run, current);
  }
  if (plan_time) AbandonExtents(file, run, *plan_time);
  return is_miss;
}

void ReadAhead::AbandonExtents(FileState& file, Run& run, TimePoint requested_plan_time) {
  while (!run.extents.empty() &&
         run.extents.begin()->second.plan_time + kExtentTimeout < requested_plan_time) {
    ReleaseExtent(file, run, run.extents.begin());
  }
}

std::vector<ObjectSummary> ReadAhead::FindNextObjects(const Run& run) const {
  std::vector<ObjectSummary> objects;
  for (const GroupId group : store_.ListGroups()) {
    for (const ObjectSummary& summary : store_.ListObjects({group, run.file.second, run.segment}, 2)) {
      if (summary.object.file != run.file.second || summary.data_end <= run.end) continue;
      if (!objects.empty() && summary.object.segment < objects.front().object.segment) objects.clear();
      if (objects.empty() || summary.object.segment == objects.front().object.segment) {
        objects.push_back(summary);
      }
    }
  }
  return objects;
}

bool ReadAhead::IsStreamedHere(const FileState& file, const Run& run, const ObjectId& object,
                               const Extent& extent) const {
  if (extent.is_hole) return false;
  const auto index = replica_indexes_.find(object.group);
  if (run.streaming_unit == 0 || index == replica_indexes_.end()) return true;
  if (file.whole_extent_score > 0) return ComputeStreamingReplica(extent.version.sequence) == index->second;
  const uint32_t stripe_unit = object.segment == 0 ? kMaxStripeUnit : run.streaming_unit;
  return FindStreamingReplica(store_, object, extent, stripe_unit) == index->second;
}

std::vector<ReadPlan> ReadAhead::AdvanceRun(FileState& file, Run& run, uint64_t length) {
  std::vector<ReadPlan> plans;
  std::vector<ObjectSummary> objects;
  uint64_t objects_end = 0;
  uint64_t probe_length = std::max<uint64_t>(length, kMinStripeUnit);
  for (int probe = 0; probe < kMaxProbeCount; ++probe) {
    if (run.end >= objects_end) {
      objects = FindNextObjects(run);
      if (objects.empty()) break;
      run.segment = objects.front().object.segment;
      objects_end = std::ranges::max(objects, {}, &ObjectSummary::data_end).data_end;
    }
    uint64_t limit = objects_end;
    if (const auto next = file.runs.upper_bound(run.begin); next != file.runs.end()) {
      limit = std::min(limit, next->first);
    }

    if (limit <= run.end) {
      const uint64_t previous_end = run.end;
      AbsorbRuns(file, run);
      if (run.end == previous_end) break;
      continue;
    }

    uint64_t first_offset = limit;
    uint64_t stored_bytes = 0;
    for (const ObjectSummary& summary : objects) {
      limit = std::min(limit, AlignUp(run.end + probe_length, kMinStripeUnit));
      std::optional<ReadPlan> plan =
          store_.PlanRead(summary.object, run.end, limit - run.end, kMaxPlanExtentCount);
      if (!plan) {
        if (run.request_count >= kMinStreamRequestCount && !std::exchange(is_loading_object_, true)) {
          store_.LoadObject(summary.object, [this](Result<void>) { is_loading_object_ = false; });
        }
        return {};
      }
      if (plan->offset + plan->length < limit) return {};
      stored_bytes += CountDataBytes(*plan);
      std::erase_if(plan->extents, [&](const PlannedExtent& planned) {
        return planned.is_lost() || !IsStreamedHere(file, run, summary.object, planned.extent);
      });
      if (plan->extents.empty()) continue;
      first_offset = std::min(first_offset, plan->extents.front().extent.offset);
      plans.push_back(std::move(*plan));
    }
    run.end = std::min(first_offset, limit);
    if (!plans.empty()) break;
    run.skipped_bytes += stored_bytes;
    AbsorbRuns(file, run);
    probe_length = std::min(2 * probe_length, kGiB);
  }
  return plans;
}

bool ReadAhead::AreSeparateStreams(const Run& run, const Run& next) {
  if (next.is_previous_pass || run.extents.empty() || next.begin < run.end ||
      next.request_count < kMinSeparateRequestCount)
    return false;
  const uint64_t extent_spacing = (run.end - run.extents.begin()->first) / run.extents.size();
  const uint64_t next_position = next.extents.empty() ? next.end : next.extents.begin()->first;
  return next_position - next.begin >= kMinSeparateRequestCount * extent_spacing;
}

void ReadAhead::AbsorbRuns(FileState& file, Run& run) {
  auto next = file.runs.upper_bound(run.begin);
  while (next != file.runs.end() && next->first <= run.end && !AreSeparateStreams(run, *next->second)) {
    Run& other = *next->second;
    // A few stray requests are not a pass.
    if (other.is_previous_pass && run.request_count >= kMinPassRequestCount) {
      RemoveRun(next->second);
      next = file.runs.upper_bound(run.begin);
      continue;
    }
    if (other.end > run.end) {
      run.end = other.end;
      run.segment = other.segment;
      run.skipped_bytes = other.skipped_bytes;
    }
    run.request_count += other.request_count;
    run.requested_bytes += other.requested_bytes;
    run.recent_bytes += other.recent_bytes;
    run.planned_bytes += other.planned_bytes;
    SetFetchedBytes(run, run.fetched_bytes + other.fetched_bytes);
    SetFetchedBytes(other, 0);
    UpdateRun(run, [&] {
      UpdateRun(other, [&] {
        if (run.unfetched_extents.size() < other.unfetched_extents.size())
          run.unfetched_extents.swap(other.unfetched_extents);
        run.unfetched_extents.merge(other.unfetched_extents);
      });
    });
    --run.job->run_count;
    if (!run.extents.empty() && !other.extents.empty()) --stream_count_;
    if (run.extents.size() < other.extents.size()) run.extents.swap(other.extents);
    run.extents.merge(other.extents);
    FAIRFS_CHECK(other.extents.empty());
    runs_.erase(next->second);
    next = file.runs.erase(next);
  }
}

uint64_t ReadAhead::GetWindow(const Run& run, bool is_throttled) const {
  // The windows of many streams are on average little more than half full, so their sum exceeds the budget.
  const uint64_t share = 3 * budget_bytes_ / (2 * (stream_count_ + (run.extents.empty() ? 1 : 0)) + 1);
  const uint64_t demand = std::max(
      kMinWindow, static_cast<uint64_t>(run.recent_bytes) * (is_throttled ? 1 : kUnthrottledWindowFactor));
  // The first few requests say little about how long a stream will keep its rate.
  const uint64_t count = std::min<uint64_t>(run.request_count, UINT16_MAX);
  return std::min({share, demand, 2 * run.requested_bytes, count * count * kRampBytes});
}

void ReadAhead::PlanExtents(FileState& file, Run& run, uint64_t horizon_bytes) {
  const TimePoint now = executor_.GetTime();
  // The reader spends a long time on the other replica's run, in which the memory is better used by others.
  const auto is_far = [&] { return run.skipped_bytes > std::max(2 * horizon_bytes, kMinFarSkipBytes); };
  while (run.planned_bytes < horizon_bytes && !is_far()) {
    const std::vector<ReadPlan> plans = AdvanceRun(file, run, horizon_bytes - run.planned_bytes);
    if (is_far()) return;
    std::vector<std::pair<const PlannedExtent*, const ReadPlan*>> extents;
    for (const ReadPlan& plan : plans) {
      for (const PlannedExtent& planned : plan.extents) extents.emplace_back(&planned, &plan);
    }
    std::ranges::stable_sort(extents, {}, [](const auto& pair) { return pair.first->extent.offset; });

    const uint64_t previous_end = run.end;
    UpdateRun(run, [&] {
      for (const auto& [planned, plan] : extents) {
        const Extent& extent = planned->extent;
        if (run.planned_bytes >= horizon_bytes || unfetched_count_ >= kMaxUnfetchedCount) break;
        if (extent.offset < run.end) continue;
        stream_count_ += run.extents.empty() ? 1 : 0;
        run.extents[extent.offset] = {.object = plan->object,
                                      .end = extent.end(),
                                      .address = planned->blocks.address,
                                      .unread_bytes = extent.length,
                                      .plan_time = now};
        run.unfetched_extents.emplace(planned->blocks.address, extent.offset);
        ++unfetched_count_;
        run.end = extent.end();
        run.planned_bytes += extent.length;
        run.skipped_bytes = 0;
      }
    });
    if (run.end == previous_end) {
      run.retry_time = now + kRetryDelay;
      break;
    }
    AbsorbRuns(file, run);
  }
  AdvanceRun(file, run, 0);
}

void ReadAhead::ReleaseExtent(FileState& file, Run& run, ExtentMap::iterator entry) {
  const StreamExtent& extent = entry->second;
  run.planned_bytes -= extent.unread_bytes;
  if (extent.is_fetched) {
    SetFetchedBytes(run, run.fetched_bytes - extent.unread_bytes);
    file.unused_bytes += extent.unread_bytes;
    run.job->unused_bytes += extent.unread_bytes;
    unused_bytes_ += extent.unread_bytes;
    cache_.Unpin(extent.chunks);
  } else {
    UpdateRun(run, [&] { unfetched_count_ -= run.unfetched_extents.erase({extent.address, entry->first}); });
  }
  run.extents.erase(entry);
  stream_count_ -= run.extents.empty() ? 1 : 0;
}

void ReadAhead::RemoveRun(RunList::iterator run) {
  const auto file = files_.find(run->file);
  while (!run->extents.empty()) ReleaseExtent(file->second, *run, run->extents.begin());
  file->second.runs.erase(run->begin);
  if (file->second.runs.empty()) files_.erase(file);
  if (--run->job->run_count == 0) jobs_.erase(run->file.first);
  runs_.erase(run);
}

// Once the data is in memory, a pin only keeps the log from reusing the zone, which can block every writer.
void ReadAhead::ReleaseZonePins() {
  const auto is_finished = [](const auto& chunk) { return chunk->state >= Chunk::State::kReady; };
  for (Run& run : runs_) {
    for (auto& [offset, extent] : run.extents) {
      if (extent.pin && std::ranges::all_of(extent.chunks, is_finished)) extent.pin.reset();
    }
  }
}

void ReadAhead::ExpireRuns() {
  ReleaseZonePins();
  const TimePoint now = executor_.GetTime();
  for (auto run = runs_.begin(); run != runs_.end() && now - run->access_time > kRunTimeoutUnderPressure;) {
    const auto current = run++;
    const bool is_under_pressure = current->fetched_bytes != 0 && fetched_bytes_ > budget_bytes_ / 2;
    if (is_under_pressure || now - current->access_time > kRunTimeout) RemoveRun(current);
  }
}

}  // namespace fairfs
