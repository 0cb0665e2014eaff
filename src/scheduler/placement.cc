#include "scheduler/placement.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <set>

#include "scheduler/disk_pairing.h"
#include "scheduler/disk_weights.h"

namespace fairfs {
namespace {

// Short segments follow the load closely. But each writing node fetches each layout, and a larger cluster has
// more nodes, so its segments are longer. See journal/scale.md.
constexpr uint64_t kMinBytesPerPair = 16 * kMiB;
constexpr uint64_t kMaxBytesPerPair = 64 * kMiB;
constexpr uint64_t kPairCountAtMaxBytes = 1024;
constexpr size_t kMaxPairCount = 4096;
// One server migrates each segment, and normally only once it is complete. So flash must hold several for
// each server, or it fills while most servers have nothing to migrate. See journal/segment-size.md.
constexpr uint64_t kMinFlashSegmentsPerServer = 8;
// Shorter segments migrate no faster, move more often, and spill to the hard disks in smaller objects.
constexpr uint64_t kMinBytesPerPairWithFlash = 2 * kMiB;
// Smaller clusters plan each segment by itself, in at most 0.3 ms.
constexpr size_t kMinDiskCountForShortSegments = 130;
// The end and the pairs of each short segment. Their objects have 8, 31 and 120 MiB.
constexpr std::array<std::pair<uint64_t, size_t>, 3> kShortSegments{
    {{64 * kMiB, 8}, {2 * kGiB, 64}, {32 * kGiB, 256}}};
// This many files with consecutive seeds take their pairs from one matching, so that they cover it evenly.
constexpr uint64_t kNarrowFilesPerMatching = 64;
// A wide file takes the next matching after this many segments, so that all partners of a disk share its
// repair. While its writers span a change, each disk commits with two partners (journal/repair-placement.md).
constexpr uint64_t kSegmentsPerMatching = 16;
// This prime exceeds the size of any block, so consecutive files begin with different matchings.
constexpr uint64_t kMatchingsPerFile = 53;
// A disk's weight falls once the job's backlog there exceeds both this time and this multiple of its mean
// backlog, and is zero at twice that. See journal/scale.md.
constexpr double kMinToleratedBacklogSeconds = 0.25;
constexpr double kToleratedBacklogRatio = 2;
// Space is scarce once one of the allowed disks has less than this fraction free.
constexpr double kScarceFreeFraction = 0.15;
// A server that is too slow even for this weight gets nothing.
constexpr double kMinProbeWeight = 0.4;
constexpr double kMaxSuspectLinkFactor = 0.5;
constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

bool IsAllowed(const DiskInfo& disk, const LayoutPolicy& policy) {
  return disk.mode != DiskMode::kRemoved &&
         (policy.servers.empty() || std::ranges::find(policy.servers, disk.server) != policy.servers.end());
}

// Returns true if the disks that `policy` allows and that satisfy `predicate` span two failure domains.
template <typename Predicate>
bool HasTwoDomains(const ClusterMap& map, const LayoutPolicy& policy, Predicate predicate) {
  const std::string* first_domain = nullptr;
  return std::ranges::any_of(map.disks, [&](const DiskInfo& disk) {
    if (!IsAllowed(disk, policy) || !predicate(disk)) return false;
    if (!first_domain) first_domain = &disk.failure_domain;
    return *first_domain != disk.failure_domain;
  });
}

// Returns the longest segment that suits the size of `pool`, or UINT64_MAX if that has no flash drives.
uint64_t ComputeFlashSegmentLimit(const ClusterMap& map, PoolId pool) {
  uint64_t capacity_bytes = 0;
  std::set<ServerId> servers;
  for (const DiskInfo& disk : map.disks) {
    if (disk.pool != pool || !disk.is_flash || disk.mode != DiskMode::kActive) continue;
    capacity_bytes += disk.capacity_bytes;
    servers.insert(disk.server);
  }
  if (servers.empty()) return UINT64_MAX;
  return std::bit_floor(capacity_bytes / 2 / servers.size() / kMinFlashSegmentsPerServer);
}

tl::unexpected<Error> ExplainFailure(const ClusterMap& map, std::span<const PlacementDisk> statuses,
                                     const PlacementRequest& request) {
  const LayoutPolicy& policy = request.policy;
  const auto has_two_domains = [&](auto predicate) {
    return HasTwoDomains(
        map, policy, [&](const DiskInfo& disk) { return IsInPools(disk, request.pools) && predicate(disk); });
  };
  if (has_two_domains([&](const DiskInfo& disk) {
        return disk.IsPlaceable() &&
               (disk.id.value >= statuses.size() || !statuses[disk.id.value].IsFullOfData());
      })) {
    return MakeError(ErrorCode::kUnavailable, "the free space is kept for partly written stripe units");
  }
  const bool has_space_offline = has_two_domains([&](const DiskInfo& disk) {
    const bool has_report = disk.id.value < statuses.size() && statuses[disk.id.value].free_bytes;
    return disk.mode == DiskMode::kActive && (has_report ? !statuses[disk.id.value].IsFullOfData()
                                                         : disk.recorded_free_bytes >= kFirstSegmentSize);
  });
  if (has_space_offline) return MakeError(ErrorCode::kUnavailable, "the disks that have free space are down");
  if (has_two_domains([](const DiskInfo& disk) { return disk.IsPlaceable(); })) {
    return MakeError(ErrorCode::kNoSpace, "fewer than two failure domains have a disk with free space");
  }
  // A server that has not registered may never do so, so nothing waits for it.
  if (policy.servers.size() == 1 ||
      (!policy.servers.empty() && !HasTwoDomains(map, policy, [](const DiskInfo&) { return true; }))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "layout servers [{}] must span two failure domains with registered disks",
                     fmt::join(policy.servers, ", "));
  }
  return MakeError(ErrorCode::kUnavailable, "fewer than two failure domains have an active disk that is up");
}

// Returns the time for which the writes that `job` has queued on the disk occupy it.
double GetWriteBacklogSeconds(const PlacementDisk& status, JobId job) {
  const auto load = std::ranges::find(status.load.jobs, job, &JobLoad::job);
  return load == status.load.jobs.end() || !std::isfinite(load->write_backlog_s) ? 0 : load->write_backlog_s;
}

// The plan gives each disk as much new data as it can write, so a backlog that a stall has caused would never
// drain. `statuses` is parallel to `disks`.
void ReduceStalledWeights(std::span<const PlacementDisk* const> statuses, const PlacementRequest& request,
                          std::vector<PairingDisk>& disks) {
  std::vector<double> backlogs_s;
  double weight_sum = 0;
  double weighted_backlog_s = 0;
  for (size_t index = 0; index < disks.size(); ++index) {
    backlogs_s.push_back(GetWriteBacklogSeconds(*statuses[index], request.job));
    weight_sum += disks[index].weight;
    weighted_backlog_s += disks[index].weight * backlogs_s.back();
  }
  const double tolerated_s = std::max(
      kMinToleratedBacklogSeconds, kToleratedBacklogRatio * weighted_backlog_s / std::max(weight_sum, 1.0));
  for (size_t index = 0; index < disks.size(); ++index) {
    if (request.is_for_move && disks[index].weight > kNominalDiskWeight / 2) continue;
    const double factor =
        statuses[index]->is_report_overdue ? 0 : std::clamp(2 - backlogs_s[index] / tolerated_s, 0.0, 1.0);
    disks[index].weight = std::lround(disks[index].weight * factor);
  }
}

// Rounds down, because too high a weight slows down the whole writer. But only a server that gets some writes
// can show that it has recovered.
uint32_t ScaleWeight(uint32_t weight, double link_factor) {
  const double scaled = weight * link_factor;
  return static_cast<uint32_t>(scaled < kMinProbeWeight ? 0 : std::max(scaled, 1.0));
}

// A write costs its primary twice the CPU time of its secondary, and CPU time is what limits a flash drive.
// So each drive is the primary for half of its pair's writes (journal/flash-data-path.md).
void AddReversedFlashPairs(const ClusterMap& map, std::vector<WeightedPair>& pairs) {
  const auto is_on_flash = [&](const WeightedPair& pair) {
    return map.disks[pair.primary.value].is_flash && map.disks[pair.secondary.value].is_flash;
  };
  if (!std::ranges::all_of(pairs, is_on_flash)) return;
  for (const WeightedPair& pair : std::vector(pairs))
    pairs.push_back({pair.secondary, pair.primary, pair.weight});
}

}  // namespace

bool AreServersDrained(const ClusterMap& map, const LayoutPolicy& policy) {
  if (policy.servers.empty() ||
      HasTwoDomains(map, policy, [](const DiskInfo& disk) { return disk.mode == DiskMode::kActive; })) {
    return false;
  }
  std::set<std::string_view> domains;
  for (const DiskInfo& disk : map.disks) {
    if (std::ranges::count(policy.servers, disk.server) != 0) domains.insert(disk.failure_domain);
  }
  return domains.size() > 1;
}

std::vector<WeightedPair> SamplePairs(const std::vector<WeightedPair>& pairs, size_t count, uint64_t seed) {
  std::vector<uint64_t> ends;
  ends.reserve(pairs.size());
  for (const WeightedPair& pair : pairs) ends.push_back((ends.empty() ? 0 : ends.back()) + pair.weight);
  const uint64_t start = ((seed * kGoldenRatio) >> 32) * ends.back() >> 32;
  std::vector<bool> is_taken(pairs.size());
  std::vector<WeightedPair> sample;
  for (size_t draw = 0; draw < count; ++draw) {
    const uint64_t position = (start + draw * ends.back() / count) % ends.back();
    size_t index = std::ranges::upper_bound(ends, position) - ends.begin();
    while (is_taken[index]) index = (index + 1) % pairs.size();
    is_taken[index] = true;
    sample.push_back({.primary = pairs[index].primary, .secondary = pairs[index].secondary});
  }
  return sample;
}

Result<std::vector<WeightedPair>> PairAllowedDisks(const ClusterMap& map,
                                                   std::span<const PlacementDisk> statuses,
                                                   const PlacementRequest& request) {
  // The drains have moved the existing data to other servers, and new data follows it.
  if (AreServersDrained(map, request.policy)) {
    PlacementRequest unconstrained = request;
    unconstrained.policy.servers.clear();
    return PairAllowedDisks(map, statuses, unconstrained);
  }
  const PlacementDisk unreported_status;
  std::vector<PairingDisk> disks;
  std::vector<const PlacementDisk*> disk_statuses;
  std::vector<double> preferences;
  std::vector<double> free_bytes;
  bool is_space_scarce = false;
  for (const PairingDisk& disk : ListDisksByBlock(map, request.pools)) {
    const DiskInfo& info = map.disks[disk.id.value];
    const PlacementDisk& status =
        disk.id.value < statuses.size() ? statuses[disk.id.value] : unreported_status;

    if (!info.IsPlaceable() || !IsAllowed(info, request.policy)) continue;
    is_space_scarce |= status.free_bytes && *status.free_bytes < kScarceFreeFraction * info.capacity_bytes;
    if (request.ignores_shares ? status.IsFull() : status.IsFullFor(request.job)) continue;
    disks.push_back(disk);
    disk_statuses.push_back(&status);
    preferences.push_back(
        disk.id.value < request.disk_preferences.size() ? request.disk_preferences[disk.id.value] : 0);
    free_bytes.push_back(status.free_bytes.value_or(0));
  }
  const std::vector<uint32_t> weights =
      ComputeDiskWeights(std::move(preferences), std::move(free_bytes), is_space_scarce);
  for (size_t index = 0; index < disks.size(); ++index) {
    // A slow disk would add little bandwidth, and the longest waits.
    const bool is_avoided = !request.disk_preferences.empty() && map.disks[disks[index].id.value].is_slow;
    disks[index].weight = is_avoided ? 0 : ScaleWeight(weights[index], disk_statuses[index]->link.factor);
    disks[index].is_suspect = disk_statuses[index]->link.factor < kMaxSuspectLinkFactor;
  }
  if (!request.disk_preferences.empty()) ReduceStalledWeights(disk_statuses, request, disks);

  const size_t stripe_count = request.segment_index == 0 ? 1 : request.policy.stripe_count;
  const uint64_t seed =
      stripe_count == 0 ? request.file_seed * kMatchingsPerFile + request.segment_index / kSegmentsPerMatching
                        : request.file_seed / kNarrowFilesPerMatching;
  std::vector<WeightedPair> pairs = PairDisks(disks, seed);
  if (pairs.empty()) {
    // The only disks of a second domain are slow, overloaded or nearly full, but the data needs them.
    for (PairingDisk& disk : disks) disk.weight = kNominalDiskWeight;
    pairs = PairDisks(disks, seed);
  }
  if (pairs.empty()) return ExplainFailure(map, statuses, request);
  return pairs;
}

size_t GetMaxPairCount(const LayoutPolicy& policy, uint64_t segment_index) {
  if (segment_index == 0) return 1;
  return policy.stripe_count == 0 ? kMaxPairCount : std::min<size_t>(policy.stripe_count, kMaxPairCount);
}

Result<std::vector<WeightedPair>> PlaceSegment(const ClusterMap& map, std::span<const PlacementDisk> statuses,
                                               const PlacementRequest& request) {
  Result<std::vector<WeightedPair>> pairs = PairAllowedDisks(map, statuses, request);
  if (!pairs) return pairs;
  const size_t max_count = GetMaxPairCount(request.policy, request.segment_index);
  if (pairs->size() > max_count) return SamplePairs(*pairs, max_count, request.file_seed);
  if (request.policy.stripe_count == 0 && 2 * pairs->size() <= max_count) AddReversedFlashPairs(map, *pairs);
  uint16_t divisor = 0;
  for (const WeightedPair& pair : *pairs) divisor = std::gcd(divisor, pair.weight);
  for (WeightedPair& pair : *pairs) pair.weight /= divisor;
  return pairs;
}

SegmentSize ChooseSegmentSize(const ClusterMap& map, const LayoutPolicy& policy, const PoolPolicy& pools) {
  const size_t disk_count =
      std::ranges::count_if(map.disks, [&](const DiskInfo& disk) { return IsAllowed(disk, policy); });
  size_t pair_count = std::clamp<size_t>(disk_count / 2, 1, kMaxPairCount);
  if (policy.stripe_count != 0) pair_count = std::min<size_t>(pair_count, policy.stripe_count);
  pair_count = std::bit_ceil(pair_count);
  uint64_t length = pair_count * std::clamp(kMaxBytesPerPair * pair_count / kPairCountAtMaxBytes,
                                            kMinBytesPerPair, kMaxBytesPerPair);
  if (!policy.servers.empty() || policy.stripe_count != 0 || disk_count < kMinDiskCountForShortSegments)
    return {length};
  length = std::clamp(ComputeFlashSegmentLimit(map, GetWritePool(map, pools)),
                      pair_count * kMinBytesPerPairWithFlash, length);
  SegmentSize size{length};
  for (const auto& [end, width] : kShortSegments) size.bits |= std::min(end, length / 2);
  return size;
}

size_t ChooseShortSegmentWidth(uint64_t length, uint32_t writer_count) {
  const auto step =
      std::ranges::find_if(kShortSegments, [&](const auto& entry) { return length <= entry.first; });
  return step == kShortSegments.end() ? kMaxPairCount : std::max(writer_count, 1U) * step->second;
}

}  // namespace fairfs
