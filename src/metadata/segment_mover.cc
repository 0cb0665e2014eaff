#include "metadata/segment_mover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>
#include <set>

#include "metadata/inodes.h"

namespace fairfs {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kPollTimeout = 1s;
// Placement then takes about 1% of the leader's time.
constexpr Duration kPlacementLifetimePerDisk = 300us;
constexpr size_t kMaxDisksPerPoll = 4;
// Any disk with writes is polled this rarely, which finds segments that avoid disks that have recovered.
constexpr uint64_t kPollsPerRandomDisk = 5;

constexpr size_t kSampleSize = 16;
constexpr Duration kSearchTime = 1s;
// A review takes time in proportion to the segment's width.
constexpr Duration kMinReviewInterval = kPollInterval / 2;
constexpr Duration kReviewIntervalPerGroup = 500us;
constexpr Duration kReviewIntervalAfterMove = 500ms;
constexpr Duration kReviewIntervalIfComplete = 3s;
constexpr Duration kReviewStateLifetime = 1s;
// Each earlier move doubles Overload::min_age, so that no segment chases noise for long.
constexpr size_t kMaxDoublingCount = 4;
constexpr size_t kMaxQueuedReviewCount = 16384;
constexpr size_t kReviewsPerSlice = 8;
constexpr Duration kSlicePause = 1ms;
// Reviews that start no move get about 5% of the leader's time, and may save it up for this long.
constexpr Duration kPausePerReviewedEntry = 4us;
constexpr Duration kMaxReviewBurst = 10s;
// An object with this much of its share of the segment is left alone.
constexpr double kMaxFilledFraction = 0.8;
// A seal costs about as much as a small write, so a move for load needs this much unwritten data for each.
constexpr uint64_t kMinBytesPerSeal = kMiB;

// Writes to the other sealed objects of the segment wait for the timeout if one object does not answer. But
// each attempt needs a commit of its own, so the timeout must grow until it suffices for a slow disk.
constexpr Duration kMinSealTimeout = 500ms;
constexpr Duration kMaxSealTimeout = 1min;
constexpr int kSealTimeoutPerLatency = 3;
constexpr size_t kMaxSealCount = 4096;
constexpr size_t kMaxInexactRangeCount = 256;
// Ranks drift apart behind a slow link, and each closed gap leaves some of their writes on it.
constexpr size_t kMaxRangeCountForSevereLink = 1024;
// Bounds of the encoded moves of a segment, below which another may start. kMaxSegmentsPerRequest layouts
// must fit in a reply.
constexpr size_t kMaxMoveBytesForLoad = 32 * kKiB;
constexpr size_t kMaxMoveBytesForSevereLink = 80 * kKiB;
constexpr size_t kMaxMoveBytesForSpace = 128 * kKiB;
// Each writing client fetches the layout after a move. Moves for mild congestion keep that below this rate.
constexpr double kLayoutBytesPerSecond = 3 * kMiB;
constexpr uint32_t kExpectedClientCount = 64;
constexpr Duration kMaxLayoutFetchTime = 2s;

std::optional<SegmentLayout> LoadMovableSegment(Transaction& transaction, const Result<Inode>& inode,
                                                uint32_t index) {
  if (!inode || inode->is_truncating) return std::nullopt;
  std::optional<SegmentLayout> layout = LoadSegment(transaction, *inode, index);
  return transaction.IsAborted() ? std::nullopt : std::move(layout);
}

bool HasRoomForMove(const SegmentLayout& layout, const MovePlan& plan) {
  const size_t max_bytes = plan.has_full_disk        ? kMaxMoveBytesForSpace
                           : plan.is_for_severe_link ? kMaxMoveBytesForSevereLink
                                                     : kMaxMoveBytesForLoad;
  return Encode(layout.moves).size() < max_bytes;
}

// A sequential writer leaves gaps of up to two stripes between the units of one object.
uint64_t ComputeMaxGap(const SegmentLayout& layout) {
  double max_share = 0;
  for (const auto& [group, share] : ComputeGroupShares(layout)) max_share = std::max(max_share, share);
  return static_cast<uint64_t>(2 / max_share) * layout.stripe_unit;
}

bool IsNearlyComplete(const GrowingObject& growing, const Inode& inode, const SegmentLayout& layout,
                      const GroupShares& group_shares) {
  const auto share = std::ranges::find(group_shares, growing.object.group, &GroupShares::value_type::first);
  if (!layout.moves.empty() || share == group_shares.end()) return false;
  const ByteRange range = GetSegmentRange(layout.index, inode.segment_size);
  return growing.data_bytes >= kMaxFilledFraction * share->second * (range.end - range.begin);
}

bool UsesCongestedServer(const MoveProblem& problem) {
  return std::ranges::any_of(problem.group_shares, [&](const auto& entry) {
    return std::ranges::any_of(problem.map.groups[entry.first.value].members, [&](const GroupMember& member) {
      return member.disk.value < problem.statuses.size() &&
             problem.statuses[member.disk.value].link.IsCongested();
    });
  });
}

// The leader does not know where a file will end, and expects it to grow by as much as it has so far.
bool IsWorthItsSeals(const MovePlan& plan, const GrowingObject& growing, const Inode& inode) {
  return std::max({growing.write_end, inode.attributes.size, inode.charged_bytes}) >=
         kMinBytesPerSeal * plan.sealed_groups.size();
}

// Seals only the groups with a member among `disks`, and leaves the other shares as they are.
std::optional<MovePlan> PlanMinimalMove(MoveProblem problem, const std::set<DiskId>& disks) {
  std::erase_if(problem.group_shares, [&](const auto& entry) {
    return std::ranges::none_of(problem.map.groups[entry.first.value].members,
                                [&](const GroupMember& member) { return disks.contains(member.disk); });
  });
  problem.is_narrow = true;
  return PlanMove(problem);
}

}  // namespace

SegmentMover::SegmentMover(SpeculativeState& state, Transport& transport, ClusterState& cluster,
                           MoveObserver on_finished)
    : state_(state),
      executor_(state.executor()),
      transport_(transport),
      cluster_(cluster),
      on_finished_(std::move(on_finished)) {
  lifetime_.SchedulePeriodically(executor_, kPollInterval, [this] { PollDisks(); });
}

void SegmentMover::HideUnfinishedMove(FileId file, SegmentLayout& layout) const {
  if (layout.generation == 0) return;
  const auto move = moves_.find({file, layout.index});
  if (move != moves_.end() && move->second.generation == layout.generation) --layout.generation;
}

const Result<DesiredPlacement>& SegmentMover::GetDesiredPlacement(const LayoutPolicy& policy,
                                                                  const PoolPolicy& pools, JobId job,
                                                                  FileId file) {
  const std::tuple key(policy.servers, pools, job, file);
  if (const auto entry = desired_placements_.find(key); entry != desired_placements_.end())
    return entry->second;
  return desired_placements_.emplace(key, cluster_.ComputeDesiredPlacement(job, policy, pools, file))
      .first->second;
}

MoveProblem SegmentMover::BuildProblem(JobId job, const Inode& inode, const SegmentLayout& layout,
                                       const DesiredPlacement& desired) const {
  const size_t width = layout.index <= inode.segment_size.CountShortSegments()
                           ? layout.targets.size()
                           : GetMaxPairCount(inode.policy, layout.index);
  return {.map = cluster_.map(),
          .statuses = cluster_.disk_statuses(),
          .desired = desired,
          .group_shares = ComputeGroupShares(layout),
          .job = job,
          .is_narrow = layout.index == 0 || width < desired.pairs().size(),
          .seed = layout.seed + layout.generation};
}

std::optional<MovePlan> SegmentMover::PlanSegmentMove(const MoveProblem& problem, const Inode& inode,
                                                      const SegmentLayout& layout) {
  if (problem.is_narrow) return PlanMove(problem);
  // The file's own pairs are costly to compute, but most of them need no seal.
  const Result<DesiredPlacement>& own =
      GetDesiredPlacement(inode.policy, inode.pools, problem.job, inode.GetId());
  return own ? PlanMove(BuildProblem(problem.job, inode, layout, *own)) : std::nullopt;
}

Result<void> SegmentMover::MoveRefusedWrite(JobId job, const Inode& inode, const SegmentLayout& layout,
                                            uint64_t offset) {
  const GroupId group = StripeMap(layout).GetGroup(offset);
  Result<void> started = StartMoveForSpace(job, inode, layout, offset, group);
  const std::span<const PlacementDisk> statuses = cluster_.disk_statuses();
  const auto is_full = [&](const GroupMember& member) {
    return member.disk.value < statuses.size() && statuses[member.disk.value].IsFull();
  };
  // A drive that refuses only for the job's share takes the write if no move follows.
  return std::ranges::any_of(cluster_.map().groups[group.value].members, is_full) ? started : Result<void>();
}

Result<void> SegmentMover::StartMoveForSpace(JobId job, const Inode& inode, const SegmentLayout& layout,
                                             uint64_t offset, GroupId group) {
  const auto last_seal = std::ranges::find_if(
      layout.moves.rbegin(), layout.moves.rend(),
      [&](const LayoutMove& move) { return std::ranges::binary_search(move.sealed_groups, group); });
  const bool is_kept = last_seal != layout.moves.rend() && ContainsOffset(last_seal->kept_ranges, offset);
  const std::span<const PlacementDisk> statuses = cluster_.disk_statuses();
  const std::vector<GroupMember>& members = cluster_.map().groups[group.value].members;
  const auto full_member = std::ranges::find_if(members, [&](const GroupMember& member) {
    return member.disk.value < statuses.size() && statuses[member.disk.value].IsFullFor(job);
  });
  // The group may have moved to other disks since the refusal.
  if (full_member == members.end()) return {};
  if (is_kept && last_seal->is_exact && last_seal->generation > inode.generation) {
    // The unit may have got its data since the refusal. A retry then waits until the group has left flash.
    const ClusterMap& map = cluster_.map();
    // The last report of a failed disk shows no free space.
    if (!map.disks[full_member->disk.value].is_up) return {};
    if (IsFlashPool(map, map.disks[full_member->disk.value].pool) && !IsFlashPool(map, GetCapacityPool(map)))
      return {};
    return MakeError(ErrorCode::kNoSpace, "offset {} of file {} is stored in group {}, which has a full disk",
                     offset, inode.GetId(), group);
  }
  const JobId placement_job = cluster_.GetPlacementJob(job);
  if (const auto& cached = GetDesiredPlacement(inode.policy, inode.pools, placement_job);
      cached && cached->GetShare(full_member->disk) > 0) {
    desired_placements_.clear();  // They predate that report.
  }
  const Result<DesiredPlacement>& desired = GetDesiredPlacement(inode.policy, inode.pools, placement_job);
  if (!desired) return ForwardError(desired);
  MoveProblem problem = BuildProblem(job, inode, layout, *desired);
  std::optional<MovePlan> plan = is_kept ? std::nullopt : PlanSegmentMove(problem, inode, layout);
  if (!plan || !std::ranges::binary_search(plan->sealed_groups, group)) {
    problem.group_shares = {{group, 1}};
    problem.is_narrow = true;
    plan = PlanMove(problem);
  }
  if (!plan)
    return MakeError(ErrorCode::kUnavailable, "group {} has a full disk and cannot be sealed now", group);
  if (!HasRoomForMove(layout, *plan)) {
    return MakeError(ErrorCode::kNoSpace,
                     "group {} has a full disk, and segment {} of file {} has moved {} times", group,
                     layout.index, inode.GetId(), layout.moves.size());
  }
  StartMove({inode.GetId(), layout.index}, std::move(*plan), /*is_exact=*/is_kept);
  return {};
}

std::vector<DiskId> SegmentMover::ChooseDisksToPoll() {
  const ClusterMap& map = cluster_.committed_map();
  const std::span<const PlacementDisk> statuses = cluster_.disk_statuses();
  std::vector<DiskId> written_disks;
  for (const DiskInfo& disk : map.disks) {
    if (disk.is_up && disk.id.value < statuses.size() && HasWrites(statuses[disk.id.value]))
      written_disks.push_back(disk.id);
  }
  if (written_disks.empty()) return {};
  std::vector<bool> has_low_share(map.disks.size());
  for (const DiskId disk : written_disks) {
    const Result<DesiredPlacement>& desired =
        GetDesiredPlacement({}, {.write_pool = map.disks[disk.value].pool});
    if (!desired) return {};
    has_low_share[disk.value] = HasLowShare(*desired, disk);
  }
  // Only primaries see the writes that admission control defers.
  std::vector<bool> is_primary(map.disks.size());
  std::vector<bool> is_suspect(map.disks.size());
  for (const GroupInfo& group : map.groups) {
    const uint32_t primary = group.members.front().disk.value;
    is_primary[primary] = true;
    for (const GroupMember& member : group.members) {
      if (has_low_share[member.disk.value]) is_suspect[primary] = true;
    }
  }
  std::vector<DiskId> suspect_primaries;
  std::vector<DiskId> other_primaries;
  std::vector<DiskId> spill_primaries;  // Their segments may be able to return to the write pool.
  const PoolId write_pool = GetWritePool(map);
  for (const DiskId disk : written_disks) {
    if (!is_primary[disk.value]) continue;
    (is_suspect[disk.value] ? suspect_primaries : other_primaries).push_back(disk);
    if (map.disks[disk.value].pool != write_pool) spill_primaries.push_back(disk);
  }
  std::minstd_rand random(MixBits(++poll_count_));
  std::vector<DiskId> disks;
  std::ranges::sample(suspect_primaries, std::back_inserter(disks), kMaxDisksPerPoll, random);
  // In a large cluster, a writer reaches each disk only every few seconds, so no one disk lists all segments.
  const size_t other_count = IsSearching()                            ? kMaxDisksPerPoll
                             : poll_count_ % kPollsPerRandomDisk == 0 ? 1
                                                                      : 0;
  std::ranges::sample(other_primaries, std::back_inserter(disks), other_count, random);
  std::ranges::sample(spill_primaries, std::back_inserter(disks), 1, random);
  return disks;
}

void SegmentMover::PollDisks() {
  const ClusterMap& map = cluster_.committed_map();
  if (executor_.GetTime() >= placement_expiry_time_ || map.version != placement_map_version_ ||
      cluster_.link_plan_version() != placement_link_plan_version_) {
    desired_placements_.clear();
    placement_expiry_time_ = executor_.GetTime() + map.disks.size() * kPlacementLifetimePerDisk;
    placement_map_version_ = map.version;
    placement_link_plan_version_ = cluster_.link_plan_version();
  }
  std::erase_if(review_states_, [oldest_time = executor_.GetTime() - kReviewStateLifetime](
                                    const auto& entry) { return entry.second.next_time < oldest_time; });
  for (const DiskId disk : ChooseDisksToPoll()) {
    SendRequest(transport_, map.disks[disk.value].address, ListGrowingObjectsRequest{disk}, kPollTimeout,
                lifetime_.Guard([this](Result<ListGrowingObjectsReply> reply) {
                  if (reply) QueueReviews(std::move(reply->objects));
                }));
  }
}

void SegmentMover::QueueReviews(std::vector<GrowingObject> objects) {
  if (!IsSearching() && objects.size() > kSampleSize) {
    std::ranges::shuffle(objects, std::minstd_rand(MixBits(poll_count_)));
    objects.resize(kSampleSize);
  }
  const bool was_idle = reviews_.empty();
  for (const GrowingObject& growing : objects) {
    if (reviews_.size() >= kMaxQueuedReviewCount) break;
    ReviewState& state = review_states_[{growing.object.file, growing.object.segment}];
    if (state.next_time > executor_.GetTime()) continue;
    state.next_time = TimePoint::max();
    reviews_.push_back(growing);
  }
  if (was_idle) RunReviews();
}

void SegmentMover::RunReviews() {
  for (size_t count = 0; count < kReviewsPerSlice && !reviews_.empty() && seal_count_ < kMaxSealCount &&
                         executor_.GetTime() >= review_pause_end_time_;
       ++count) {
    ReviewSegment(reviews_.front());
    reviews_.pop_front();
  }
  if (!reviews_.empty()) executor_.ScheduleAfter(kSlicePause, lifetime_.Guard([this] { RunReviews(); }));
}

void SegmentMover::ChargeReview(const SegmentLayout& layout) {
  size_t entry_count = cluster_.map().disks.size() + layout.targets.size();
  for (const LayoutMove& move : layout.moves) entry_count += move.sealed_groups.size() + move.targets.size();
  review_pause_end_time_ = std::max(review_pause_end_time_, executor_.GetTime() - kMaxReviewBurst) +
                           static_cast<int64_t>(entry_count) * kPausePerReviewedEntry;
}

void SegmentMover::ReviewSegment(const GrowingObject& growing) {
  const SegmentKey key{growing.object.file, growing.object.segment};
  const TimePoint now = executor_.GetTime();
  ReviewState& state = review_states_[key];
  state.next_time = now + kMinReviewInterval;
  if (moves_.contains(key)) return;
  Transaction transaction(state_);
  const Result<Inode> inode = LoadInode(transaction, key.first);
  const std::optional<SegmentLayout> layout = LoadMovableSegment(transaction, inode, key.second);
  if (!layout || inode->writer_count == 0) return;
  state.next_time += layout->targets.size() * kReviewIntervalPerGroup;
  const Result<DesiredPlacement>& desired =
      GetDesiredPlacement(inode->policy, inode->pools, cluster_.GetPlacementJob(growing.job));
  if (!desired) return;
  const MoveProblem problem = BuildProblem(growing.job, *inode, *layout, *desired);
  // The objects on a congested server lag behind the others.
  if (IsNearlyComplete(growing, *inode, *layout, problem.group_shares) && !UsesCongestedServer(problem))
    return ChargeReview(*layout);
  cluster_.RecordWriter(growing.job, inode->policy);
  std::map<DiskId, TimePoint> earlier_times = std::exchange(state.overload_times, {});
  bool is_due = false;
  std::set<DiskId> unusable_disks;
  for (const Overload& overload : FindOverloads(problem)) {
    const TimePoint time = earlier_times.try_emplace(overload.disk, now).first->second;
    state.overload_times[overload.disk] = time;
    search_end_time_ = now + kSearchTime;
    if (overload.is_disk_unusable) unusable_disks.insert(overload.disk);
    is_due |= now - time >= overload.min_age * (1 << std::min(layout->moves.size(), kMaxDoublingCount));
  }
  std::optional<MovePlan> plan = is_due ? PlanSegmentMove(problem, *inode, *layout) : std::nullopt;
  if (plan && !IsWorthItsSeals(*plan, growing, *inode)) plan = PlanMinimalMove(problem, unusable_disks);
  if (!plan || !HasRoomForMove(*layout, *plan)) return ChargeReview(*layout);
  // On uneven machines some server is always congested, so the rate of these moves needs a bound.
  if (plan->is_for_link) ChargeReview(*layout);
  if (plan->is_for_link && !plan->is_for_severe_link && now < layout_fetch_end_time_) return;
  StartMove(key, std::move(*plan), /*is_exact=*/false);
}

void SegmentMover::StartMove(SegmentKey key, MovePlan plan, bool is_exact) {
  seal_count_ += plan.sealed_groups.size();
  FAIRFS_CHECK(moves_.emplace(key, Move{std::move(plan), is_exact}).second);
  executor_.Post(lifetime_.Guard([this, key] { LogGeneration(key); }));
}

void SegmentMover::LogGeneration(SegmentKey key) {
  Transaction transaction(state_);
  Result<Inode> inode = LoadInode(transaction, key.first);
  std::optional<SegmentLayout> layout = LoadMovableSegment(transaction, inode, key.second);
  Move& move = moves_.at(key);
  // A truncation visits only the layout's groups, and must find every sealed object.
  if (!layout || !std::ranges::includes(ListLayoutGroups(*layout), move.plan.sealed_groups))
    return FinishMove(key);
  if (inode->NeedsAudit()) return FinishMove(key);  // A seal replaces the generation that shows a loss.
  move.generation = layout->generation = inode->move_generation = inode->GetNextGeneration();
  // The writes that wait for a link are gaps between held units.
  move.max_gap = move.is_exact || move.plan.is_for_link ? 0 : ComputeMaxGap(*layout);
  StoreSegment(transaction, *inode, *layout);
  StoreInode(transaction, *inode);
  transaction.DependOnOpenBatch();
  transaction.Submit();
  // Clients could never pass a seal whose generation a change of leader has undone.
  state_.WaitUntilConfirmed(
      transaction.required_batch(),
      lifetime_.Guard([this, key, stripe_unit = layout->stripe_unit](const Result<void>& confirmed) {
        if (confirmed) SealObjects(key, stripe_unit);
      }));
}

void SegmentMover::SealObjects(SegmentKey key, uint32_t stripe_unit) {
  Move& move = moves_.at(key);
  const ClusterMap& map = cluster_.committed_map();
  move.pending_seal_count = move.plan.sealed_groups.size();
  for (const GroupId id : move.plan.sealed_groups) {
    const GroupInfo& group = map.groups.at(id.value);
    const DiskInfo& primary = map.disks[group.members.front().disk.value];
    const SealObjectRequest request{.target = {.object = {id, key.first, key.second},
                                               .disk = primary.id,
                                               .epoch = group.epoch,
                                               .generation = move.generation,
                                               .stripe_unit = stripe_unit},
                                    .max_gap = move.max_gap,
                                    .file_system = map.GetIdentity()};
    const Duration timeout = GetSealTimeout(group);
    SendRequest(transport_, primary.address, request, timeout,
                lifetime_.Guard([this, key, id, &move, timeout,
                                 start_time = executor_.GetTime()](const Result<SealObjectReply>& reply) {
                  const Duration latency = executor_.GetTime() - start_time;
                  if (reply || latency >= timeout) RecordSealLatency(id, latency);
                  if (reply) {
                    move.sealed_groups.push_back(id);
                    std::ranges::copy(reply->held_ranges, std::back_inserter(move.held_ranges));
                    // An object leaves a short gap open only if a rank is about to write there.
                    if (MergeRanges(reply->held_ranges, move.max_gap, SIZE_MAX) != reply->held_ranges)
                      move.max_gap = 0;
                  }
                  if (--move.pending_seal_count != 0) return;
                  LogMove(key);
                  FinishMove(key);
                }));
  }
}

Duration SegmentMover::GetSealTimeout(const GroupInfo& group) const {
  Duration latency{};
  for (const GroupMember& member : group.members) {
    if (const auto entry = seal_latencies_.find(member.disk); entry != seal_latencies_.end())
      latency = std::max(latency, entry->second);
  }
  return std::clamp<Duration>(kSealTimeoutPerLatency * latency, kMinSealTimeout, kMaxSealTimeout);
}

void SegmentMover::RecordSealLatency(GroupId group, Duration latency) {
  for (const GroupMember& member : cluster_.committed_map().groups.at(group.value).members)
    seal_latencies_[member.disk] = latency;
}

void SegmentMover::LogMove(SegmentKey key) {
  Move& move = moves_.at(key);
  review_states_[key] = {executor_.GetTime() + kReviewIntervalAfterMove};
  Transaction transaction(state_);
  Result<Inode> inode = LoadInode(transaction, key.first);
  std::optional<SegmentLayout> layout = LoadMovableSegment(transaction, inode, key.second);
  // After a truncation, clients have a generation that passes the seals.
  if (!layout || inode->generation > move.generation || move.sealed_groups.empty()) return;

  // Only its own group knows the retry of a migrated write, and a seal cannot report expired evictions.
  for (const BaseRecord& base : layout->bases.bases) {
    if (const uint64_t end = GetBaseDataEnd(base); end != 0)
      move.held_ranges.push_back({base.range.begin, AlignUp(end, layout->stripe_unit)});
  }
  const size_t max_range_count = move.is_exact                  ? kMaxHeldRangeCount
                                 : move.plan.is_for_severe_link ? kMaxRangeCountForSevereLink
                                                                : kMaxInexactRangeCount;
  std::vector<ByteRange> kept_ranges =
      MergeRanges(std::move(move.held_ranges), move.max_gap, max_range_count);
  const ByteRange range = GetSegmentRange(key.second, inode->segment_size);
  if (!move.plan.has_full_disk && kept_ranges.size() == 1 &&
      kept_ranges.front().end - kept_ranges.front().begin + 2 * move.max_gap >= range.end - range.begin) {
    review_states_[key] = {executor_.GetTime() + kReviewIntervalIfComplete};
    return;
  }
  std::ranges::sort(move.sealed_groups);
  const uint64_t moved_bytes = (range.end - range.begin) / layout->targets.size() * move.sealed_groups.size();
  Result<std::vector<StripeTarget>> targets =
      cluster_.SelectGroups(move.plan.pairs, inode->policy, moved_bytes);
  if (!targets) return;
  layout->moves.push_back({move.generation, std::move(move.sealed_groups), std::move(kept_ranges),
                           move.is_exact, std::move(*targets)});
  StoreSegment(transaction, *inode, *layout);
  const size_t byte_count = transaction.Submit();
  ++move_count_;
  const double fetched_bytes =
      static_cast<double>(byte_count) * std::min(inode->writer_count, kExpectedClientCount);
  layout_fetch_end_time_ =
      std::clamp(layout_fetch_end_time_, executor_.GetTime(), executor_.GetTime() + kMaxLayoutFetchTime) +
      ConvertFromSeconds(fetched_bytes / kLayoutBytesPerSecond);
  spdlog::debug("segment {} of file {} moves from {} groups to {}; its layout has {} moves and {} bytes",
                key.second, key.first, layout->moves.back().sealed_groups.size(), move.plan.pairs.size(),
                layout->moves.size(), byte_count);
}

void SegmentMover::FinishMove(SegmentKey key) {
  seal_count_ -= moves_.extract(key).mapped().plan.sealed_groups.size();
  on_finished_(key.first);
}

}  // namespace fairfs
