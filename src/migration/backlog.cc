#include "migration/backlog.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <set>

#include "common/backoff.h"
#include "protocol/pools.h"

namespace fairfs {
namespace {

constexpr Duration kStepInterval = 50ms;
constexpr Duration kMapInterval = 1s;
constexpr Duration kRequestTimeout = 2s;
// The shard remembers growing objects for 2 s.
constexpr Duration kPollInterval = 1s;
constexpr Duration kFlashPollInterval = 200ms;
constexpr Duration kScanPause = 5s;
// For each disk. EvictCandidates keeps room for new objects.
constexpr size_t kMaxCandidateCount = 8192;
constexpr size_t kEvictionCandidateCount = 6144;
constexpr size_t kRetainedCandidateCount = 5632;
// With this many candidates the scan slows down, because the leader must describe each object that it finds.
constexpr size_t kSlowScanCandidateCount = 4096;
constexpr int kPollsPerSlowScanPage = 10;
// Only the leader knows when a file is closed. A candidate that has been idle for long is asked about rarely.
constexpr Duration kMinDescriptionInterval = 1s;
constexpr Duration kMaxDescriptionInterval = 30s;
constexpr Duration kFirstRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 10min;
// A restart of one server fails fewer attempts.
constexpr uint32_t kMinReportedErrorCount = 4;

// Limits on the running migrations of one job, within its share of the slots.
constexpr uint64_t kMinLargeLength = 16 * kMiB;
constexpr size_t kMaxLargeCountPerJob = 2;
constexpr Duration kBusyWorkerDelay = 4 * kStepInterval;
constexpr size_t kMaxCountPerJob = 16;
constexpr size_t kMinFreeingSegmentCount = 2;  // See ObjectActivity::is_space_being_freed.

bool IsLarge(const ObjectState& state) {
  return state.segment_length >= kMinLargeLength && (state.has_writer || state.file_size >= kMinLargeLength);
}

SegmentId GetSegment(const ObjectId& object) { return {object.file, object.segment}; }

using DueObject = std::tuple<TimePoint, DiskId, ObjectId>;

// Divides one request equally among the jobs. The oldest data goes first, because that frees whole zones.
std::vector<DueObject> SelectObjects(std::map<JobId, std::vector<DueObject>> jobs) {
  std::vector<std::vector<DueObject>> lists;
  lists.reserve(jobs.size());
  for (auto& [job, objects] : jobs) lists.push_back(std::move(objects));
  std::ranges::stable_sort(lists, {}, [](const auto& objects) { return objects.size(); });
  std::vector<DueObject> selected;
  size_t remaining_job_count = lists.size();
  for (std::vector<DueObject>& objects : lists) {
    const size_t quota = DivideRoundingUp(kMaxInspectedObjectCount - selected.size(), remaining_job_count--);
    const auto last = objects.begin() + static_cast<ptrdiff_t>(std::min(objects.size(), quota));
    std::ranges::partial_sort(objects, last);
    selected.insert(selected.end(), objects.begin(), last);
  }
  std::ranges::sort(selected);
  return selected;
}

}  // namespace

Backlog::Backlog(WorkerContext& context) : context_(context), executor_(context.executor()) {
  executor_.SchedulePeriodically(kStepInterval, [this] { RunStep(); });
}

void Backlog::RunStep() {
  const TimePoint now = executor_.GetTime();
  if (now >= map_time_) {
    map_time_ = now + kMapInterval;
    context_.RefreshMap();
    const ClusterMap& map = context_.map();
    const bool has_code =
        std::ranges::any_of(map.pools, [](const PoolInfo& pool) { return pool.code_table.has_value(); });
    for (const DiskInfo& info : map.disks) {
      if (has_code && info.server == context_.options().server && info.is_up) disks_.try_emplace(info.id);
    }
  }
  for (auto& [id, disk] : disks_) {
    const DiskInfo& info = *context_.map().FindDisk(id);
    if (!info.is_up) {
      disk.candidates.clear();
    } else if (now >= disk.next_poll_time) {
      PollDisk(info, disk);
    }
  }
  DescribeCandidates();
}

void Backlog::PollDisk(const DiskInfo& info, Disk& disk) {
  const TimePoint now = executor_.GetTime();
  std::vector<std::pair<TimePoint, ObjectId>> watched;
  watched.reserve(disk.candidates.size());
  for (const auto& [object, candidate] : disk.candidates)
    watched.emplace_back(candidate.inspection_time, object);
  const auto last = watched.begin() + std::min(std::ssize(watched), ptrdiff_t{kMaxInspectedObjectCount});
  std::ranges::nth_element(watched, last);
  InspectDiskRequest request{info.id};
  for (auto entry = watched.begin(); entry != last; ++entry) request.objects.push_back(entry->second);
  const Duration poll_interval = IsFlashPool(context_.map(), info.pool) ? kFlashPollInterval : kPollInterval;
  const bool is_scan_slow = disk.candidates.size() >= kSlowScanCandidateCount;
  if (now >= disk.scan_start_time && (!is_scan_slow || now >= disk.slow_scan_time)) {
    request.first_object = disk.next_object;
    disk.slow_scan_time = now + kPollsPerSlowScanPage * poll_interval;
  }
  // The leader need not hear of each small file that stays on flash.
  request.omits_small_files =
      IsFlashPool(context_.map(), info.pool) && disk.pressure != Pressure::kShortFlash;
  disk.next_poll_time = TimePoint::max();
  auto handle_reply = [this, &disk, request, now, poll_interval,
                       pool = info.pool](const Result<InspectDiskReply>& reply) {
    disk.next_poll_time = now + poll_interval;
    if (!reply) return;
    disk.pressure = ClassifyPressure(IsFlashPool(context_.map(), pool), reply->used_fraction);
    if (disk.pressure >= Pressure::kFillingFlash) disk.next_poll_time = now;
    disk.is_space_being_freed = CountMigratingSegments(disk) >= kMinFreeingSegmentCount;
    EvictCandidates(disk);
    std::set<ObjectId> stored_objects;
    for (const ObjectSummary& summary : reply->objects) {
      stored_objects.insert(summary.object);
      RecordObject(disk, summary);
    }
    for (const ObjectId& object : request.objects) {
      if (!stored_objects.contains(object)) disk.candidates.erase(object);
    }
    if (!request.first_object) return;
    for (const ObjectSummary& summary : reply->scanned_objects) RecordObject(disk, summary);
    disk.next_object = reply->next_object.value_or(ObjectId());
    if (!reply->next_object) disk.scan_start_time = now + kScanPause;
  };
  SendRequest(context_.client().transport, info.address, request, kRequestTimeout, std::move(handle_reply));
}

size_t Backlog::CountMigratingSegments(const Disk& disk) const {
  std::set<SegmentId> segments;
  for (const auto& [object, candidate] : disk.candidates) {
    if (candidate.state && IsLarge(*candidate.state) &&
        (candidate.state->is_claimed || running_segments_.contains(GetSegment(object)))) {
      segments.insert(GetSegment(object));
    }
  }
  return segments.size();
}

void Backlog::EvictCandidates(Disk& disk) {
  if (disk.candidates.size() <= kEvictionCandidateCount) return;
  // The last entry of a job goes first: it is not due, has the least data, and has waited the shortest time.
  std::map<JobId, std::vector<std::tuple<bool, int, TimePoint, ObjectId>>> jobs;
  for (const auto& [object, candidate] : disk.candidates) {
    if (!candidate.state || running_segments_.contains(GetSegment(object))) continue;
    jobs[candidate.state->job].emplace_back(!FindDueThoroughness(disk, candidate),
                                            std::countl_zero(candidate.activity.data_bytes),
                                            candidate.write_time, object);
  }
  std::set<std::pair<size_t, JobId>> counts;
  for (auto& [job, entries] : jobs) {
    std::ranges::sort(entries);
    counts.emplace(entries.size(), job);
  }
  while (disk.candidates.size() > kRetainedCandidateCount && !counts.empty()) {
    const auto [count, job] = counts.extract(std::prev(counts.end())).value();
    disk.candidates.erase(std::get<ObjectId>(jobs.at(job)[count - 1]));
    if (count > 1) counts.emplace(count - 1, job);
  }
}

void Backlog::RecordObject(Disk& disk, const ObjectSummary& summary) {
  if (disk.candidates.size() >= kMaxCandidateCount && !disk.candidates.contains(summary.object)) return;
  const TimePoint now = executor_.GetTime();
  const auto [entry, is_new] = disk.candidates.try_emplace(summary.object);
  Candidate& candidate = entry->second;
  if (is_new) candidate.write_time = now;
  if (std::exchange(candidate.digest, summary.digest) != summary.digest || is_new) {
    candidate.change_time = now;
    candidate.tried_thoroughness.reset();
    if (std::exchange(candidate.is_incomplete, false)) {
      candidate.retry_time = now;
      candidate.failure_count = 0;
    }
  }
  candidate.activity = {summary.data_bytes, now - candidate.change_time, disk.is_space_being_freed};
  candidate.inspection_time = now;
}

std::optional<Thoroughness> Backlog::FindDueThoroughness(const Disk& disk, const Candidate& candidate) const {
  ObjectState state = *candidate.state;
  state.change_age += executor_.GetTime() - candidate.description_time;
  const std::optional<Thoroughness> thoroughness =
      JudgeObject(context_.options().config, disk.pressure, candidate.activity, state).thoroughness;
  return thoroughness > candidate.tried_thoroughness && executor_.GetTime() >= candidate.retry_time
             ? thoroughness
             : std::nullopt;
}

bool Backlog::IsWorthDescribing(const Disk& disk, const Candidate& candidate) const {
  if (!candidate.state) return true;
  const Duration age = executor_.GetTime() - candidate.description_time;
  if (age >= std::clamp(candidate.activity.idle_time / 4, kMinDescriptionInterval, kMaxDescriptionInterval))
    return true;
  return !candidate.state->is_claimed && FindDueThoroughness(disk, candidate) && HasRoomFor(*candidate.state);
}

void Backlog::DescribeCandidates() {
  if (is_describing_) return;
  const TimePoint now = executor_.GetTime();
  DescribeObjectsRequest request{context_.options().server};
  std::map<JobId, std::vector<DueObject>> due;  // The job is zero until the first description.
  for (const auto& [id, disk] : disks_) {
    for (const auto& [object, candidate] : disk.candidates) {
      if (candidate.state) request.backlog_age = std::max(request.backlog_age, {now - candidate.write_time});
      if (candidate.error_count >= kMinReportedErrorCount && request.failure.empty())
        request.failure = candidate.error_message;
      if (!running_segments_.contains(GetSegment(object)) && IsWorthDescribing(disk, candidate))
        due[candidate.state ? candidate.state->job : JobId()].emplace_back(candidate.write_time, id, object);
    }
  }
  const bool has_backlog = request.backlog_age.has_value();
  if (due.empty() && has_backlog == has_reported_backlog_ &&
      (!has_backlog || now - report_time_ < kBacklogReportInterval)) {
    return;
  }
  std::vector<std::pair<DiskId, ObjectId>> objects;
  for (const auto& [time, id, object] : SelectObjects(std::move(due)))
    request.objects.push_back(objects.emplace_back(id, object).second);
  is_describing_ = true;
  report_time_ = now;
  has_reported_backlog_ = has_backlog;
  context_.client().metadata.SendOnce(
      request, kRequestTimeout,
      [this, objects = std::move(objects)](const Result<DescribeObjectsReply>& reply) {
        is_describing_ = false;
        if (reply && reply->objects.size() == objects.size()) HandleStates(objects, reply->objects);
      });
}

Backlog::Candidate* Backlog::FindCandidate(DiskId disk, const ObjectId& object) {
  std::map<ObjectId, Candidate>& candidates = disks_.at(disk).candidates;
  const auto entry = candidates.find(object);
  return entry == candidates.end() ? nullptr : &entry->second;
}

void Backlog::HandleStates(const std::vector<std::pair<DiskId, ObjectId>>& objects,
                           const std::vector<ObjectState>& states) {
  const TimePoint now = executor_.GetTime();
  std::vector<Choice> choices;
  for (size_t index = 0; index < objects.size(); ++index) {
    const auto& [id, object] = objects[index];
    Disk& disk = disks_.at(id);
    Candidate* candidate = FindCandidate(id, object);
    if (candidate == nullptr) continue;
    const ObjectState& state = candidate->state.emplace(states[index]);
    candidate->description_time = now;
    if (!state.has_writer) candidate->write_time = std::min(candidate->write_time, now - state.change_age);
    if (JudgeObject(context_.options().config, disk.pressure, candidate->activity, state).stays) {
      disk.candidates.erase(object);
    } else if (const auto thoroughness = FindDueThoroughness(disk, *candidate);
               thoroughness && !state.is_claimed) {
      choices.push_back({id, object, *thoroughness, state});
    }
  }
  std::ranges::stable_partition(choices, [](const Choice& choice) { return !choice.state.has_writer; });
  // One large segment at a time leaves the next to other servers.
  bool has_started_large = false;
  for (const Choice& choice : choices) {
    if (running_segments_.contains(GetSegment(choice.object)) || !HasRoomFor(choice.state)) continue;
    if (IsLarge(choice.state)) {
      // A second one would wait for this worker's memory, so idle servers get the time to claim it.
      std::optional<TimePoint>& due_time = FindCandidate(choice.disk, choice.object)->due_time;
      due_time = due_time.value_or(now);
      if (CountLargeMigrations(choice.state.job) != 0 && now - *due_time < kBusyWorkerDelay) continue;
      if (std::exchange(has_started_large, true)) continue;
      due_time.reset();
    }
    Migrate(choice);
  }
}

bool Backlog::HasRoomFor(const ObjectState& state) const {
  const JobAllocator& slots = context_.budget().automatic_slots();
  return context_.options().config.is_automatic && slots.GetHeldCount(state.job) < kMaxCountPerJob &&
         slots.CanAcquire(state.job, 1) &&
         (!IsLarge(state) || CountLargeMigrations(state.job) < kMaxLargeCountPerJob);
}

size_t Backlog::CountLargeMigrations(JobId job) const {
  return std::ranges::count_if(
      running_segments_, [&](const auto& entry) { return entry.second.job == job && IsLarge(entry.second); });
}

void Backlog::RecordError(Candidate& candidate, SegmentId segment, const Error& error) {
  // A refusal keeps the data in its groups on purpose.
  candidate.error_count = error.code == ErrorCode::kUnsupported ? 0 : candidate.error_count + 1;
  const std::string message =
      fmt::format("segment {} of file {} has not migrated: {}", segment.index, segment.file, error.message);
  // The next attempts often fail only because they avoid the disk that has failed the first.
  if (candidate.error_count == 1) candidate.first_error = error.message;
  candidate.error_message = error.message == candidate.first_error
                                ? message
                                : fmt::format("{}; first error: {}", message, candidate.first_error);
  const bool is_reported =
      ClassifyError(error.code) == ErrorClass::kPermanent || candidate.error_count == kMinReportedErrorCount;
  spdlog::log(is_reported ? spdlog::level::warn : spdlog::level::debug, "{}",
              candidate.error_count == 0 ? message : candidate.error_message);
}

Coroutine Backlog::Migrate(Choice choice) {
  const SegmentId segment = GetSegment(choice.object);
  const uint64_t digest = FindCandidate(choice.disk, choice.object)->digest;
  running_segments_.emplace(segment, choice.state);
  context_.budget().automatic_slots().Acquire(choice.state.job, 1);
  SegmentMigration migration(context_, segment, choice.thoroughness);
  const Result<void> result =
      co_await AwaitCallback<void>([&](auto resume) { migration.Run(std::move(resume)); });
  if (result && migration.encoded_bytes() != 0 && segment.index != 0) {
    // Until it has migrated once, its disk cannot tell the short first segment of a large file from a small
    // file.
    SegmentMigration first(context_, {segment.file, 0},
                           std::max(choice.thoroughness, Thoroughness::kNewData));
    std::ignore = co_await AwaitCallback<void>([&](auto resume) { first.Run(std::move(resume)); });
  }
  running_segments_.erase(segment);
  context_.budget().automatic_slots().Release(choice.state.job, 1);

  const TimePoint now = executor_.GetTime();
  Candidate* candidate = FindCandidate(choice.disk, choice.object);
  if (candidate == nullptr) co_return;
  candidate->is_incomplete = false;
  // Interleaved writers that have drifted apart leave more holes than a base can list, until they catch up.
  const bool is_incomplete =
      result ? migration.encoded_bytes() == 0 && choice.thoroughness <= Thoroughness::kDenseRuns
             : result.error().code == ErrorCode::kUnsupported && choice.state.has_writer &&
                   choice.thoroughness <= Thoroughness::kNewData;
  if (result || is_incomplete) candidate->error_count = 0;
  if (!result && result.error().code == ErrorCode::kWouldBlock) {
    candidate->state->is_claimed = true;
  } else if (!result && !is_incomplete) {
    RecordError(*candidate, segment, result.error());
    candidate->retry_time =
        now + ComputeBackoff(executor_, candidate->failure_count++, kFirstRetryDelay, kMaxRetryDelay);
  } else if (is_incomplete) {
    // Writes to other objects may complete the segment.
    candidate->is_incomplete = true;
    candidate->retry_time = now + ComputeBackoff(executor_, candidate->failure_count++, kFirstRetryDelay,
                                                 kMaxDescriptionInterval);
  } else if (candidate->digest == digest) {
    candidate->tried_thoroughness = choice.thoroughness;
  }
}

}  // namespace fairfs
