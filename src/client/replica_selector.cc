#include "client/replica_selector.h"

namespace fairfs {
namespace {

// Older observations are ignored, so that an avoided disk is tried again.
constexpr Duration kQueueTimeLifetime = 250ms;
constexpr Duration kFailureLifetime = 5s;
// A smaller difference is not worth a miss in the server's cache.
constexpr Duration kMinWaitDifference = 2ms;
constexpr size_t kRedirectSlotCount = 4096;

}  // namespace

DiskId ReplicaSelector::SelectReplica(const GroupInfo& group, const ReadLocation& location,
                                      std::optional<DiskId> avoided_disk, TimePoint now) {
  std::array<DiskId, 2> replicas;
  size_t replica_count = 0;
  for (const GroupMember& member : group.members) {
    if (member.is_synced && replica_count < replicas.size()) replicas[replica_count++] = member.disk;
  }
  if (replica_count < 2) return replica_count == 0 ? group.members.front().disk : replicas[0];

  const bool is_streaming = location.is_streaming;
  uint64_t index = MixBits(MixBits(location.object.file.value) + location.offset / kMaxStripeUnit) % 2;
  if (is_streaming) index = GetRedirectingDisk(location.object) == replicas[0] ? 1 : 0;
  const DiskId preferred = replicas[index];
  const DiskId other = replicas[1 - index];
  if (avoided_disk == preferred || avoided_disk == other) return avoided_disk == other ? preferred : other;
  if (IsSuspect(preferred, now) != IsSuspect(other, now)) return IsSuspect(other, now) ? preferred : other;
  if (is_streaming) return preferred;
  return EstimateWait(preferred, now) > EstimateWait(other, now) + kMinWaitDifference ? other : preferred;
}

bool ReplicaSelector::CanRedirect(const GroupInfo& group, TimePoint now) {
  return std::ranges::none_of(group.members,
                              [&](const GroupMember& member) { return IsSuspect(member.disk, now); });
}

DiskId& ReplicaSelector::GetRedirectingDisk(const ObjectId& object) {
  redirecting_disks_.resize(kRedirectSlotCount);
  const uint64_t hash = MixBits(MixBits(MixBits(object.file.value) + object.segment) + object.group.value);
  return redirecting_disks_[hash % kRedirectSlotCount];
}

void ReplicaSelector::RecordReadReceipt(DiskId disk, const ServiceReceipt& receipt, TimePoint now) {
  DiskState& state = GetState(disk);
  state.queue_time += (std::clamp<Duration>(receipt.queue_time, 0s, 10s) - state.queue_time) / 8;
  state.disk_time += (std::clamp<Duration>(receipt.disk_time, 0s, 10s) - state.disk_time) / 8;
  state.receipt_time = now;
}

ReplicaSelector::DiskState& ReplicaSelector::GetState(DiskId disk) {
  if (disk.value >= disks_.size()) disks_.resize(disk.value + 1);
  return disks_[disk.value];
}

Duration ReplicaSelector::EstimateWait(DiskId disk, TimePoint now) {
  const DiskState& state = GetState(disk);
  const Duration queue_time = now - state.receipt_time < kQueueTimeLifetime ? state.queue_time : 0s;
  return queue_time + state.disk_time * state.read_count;
}

bool ReplicaSelector::IsSuspect(DiskId disk, TimePoint now) {
  const DiskState& state = GetState(disk);
  return state.failure_time > state.reply_time && now - state.failure_time < kFailureLifetime;
}

}  // namespace fairfs
