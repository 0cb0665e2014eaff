// The version of the lost piece that stands for an object whose index page was unreadable.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "protocol/cluster_map.h"
#include "protocol/storage_messages.h"

namespace fairfs {

// It lies between the writes of earlier epochs and those of `epoch`. It contains the object's last digest, so
// that a disk which returns with exactly that content can restore it under this version.
constexpr Version MakeLostPageVersion(Epoch epoch, uint64_t digest) {
  return {Epoch{epoch.value - 1}, uint64_t{1} << 63 | digest};
}

// An unmarked version also stands for writes that were retried, and committed, in a later epoch. A marked one
// stands only for writes that committed in its epoch or before. The marker replaces 23 bits of the digest.
constexpr Version MarkAsEpochBounded(Version version) {
  return {version.epoch, version.sequence | UINT64_MAX << 40};
}

constexpr bool IsEpochBounded(Version version) { return MarkAsEpochBounded(version) == version; }

// What a disk knows about its copy of one group, to decide whether an object is what another disk has lost.
class CopyHistory {
 public:
  // Call at the start of each epoch in which the disk is a member.
  void RecordEpochStart(const GroupInfo& group) {
    // No write commits without every member.
    is_continuous_ &= !group.is_merging && group.epoch.value == complete_epoch_.value + 1;
    if (is_continuous_) complete_epoch_ = group.epoch;
  }

  // Call while the disk is a synced member in `epoch`, and has no merge left to do.
  void RecordSynced(Epoch epoch) {
    complete_epoch_ = epoch;
    is_continuous_ = true;
    original_digests_.clear();
    incomplete_objects_.clear();
  }

  // Call before a member that is not synced adds newer versions to `copy`.
  void RecordAddition(const std::optional<ObjectSummary>& copy) {
    if (copy) original_digests_.try_emplace(copy->object, copy->digest);
  }

  // Call before extents of `object` are removed.
  void RecordRemoval(const ObjectId& object) {
    original_digests_.erase(object);
    incomplete_objects_.insert(object);
  }

  // Returns true if `copy` has, or had before its additions, the digest that `version` contains.
  bool HasLostDigest(const ObjectSummary& copy, Version version) const {
    const auto matches = [&](uint64_t digest) {
      const Version expected = MakeLostPageVersion(Epoch{version.epoch.value + 1}, digest);
      return expected == version || MarkAsEpochBounded(expected) == version;
    };
    const auto original = original_digests_.find(copy.object);
    return matches(copy.digest) || (!incomplete_objects_.contains(copy.object) &&
                                    original != original_digests_.end() && matches(original->second));
  }

  // Returns true if `copy` is readable and has every committed write that was lost under `version`.
  // `stored_complete_epoch` is from Store::FindCompleteEpoch, and `has_lost_records` from DiskInfo.
  bool CanRestore(const std::optional<ObjectSummary>& copy, Version version, Epoch stored_complete_epoch,
                  bool has_lost_records) const {
    if (!copy || copy->damage == ObjectDamage::kLostPage || !IsLostPageVersion(version)) return false;
    if (HasLostDigest(*copy, version)) return true;
    if (incomplete_objects_.contains(copy->object)) return false;
    const Epoch complete_epoch = std::max(complete_epoch_, stored_complete_epoch);
    // The disk was a member in its complete epoch, so it also received every write that committed in it.
    return complete_epoch > version.epoch || (complete_epoch == version.epoch && complete_epoch != Epoch{} &&
                                              !has_lost_records && IsEpochBounded(version));
  }

 private:
  Epoch complete_epoch_;        // As in CompleteEpochRecord, except for `incomplete_objects_`.
  bool is_continuous_ = false;  // The disk has been a member in each epoch since it was synced.
  std::map<ObjectId, uint64_t> original_digests_;
  std::set<ObjectId> incomplete_objects_;
};

}  // namespace fairfs
