// The leader's writes that may not have reached the store, indexed by key and grouped by batch.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory_resource>

#include "metadata/key_value_store.h"

namespace fairfs {

struct PendingWrite {
  HashedKey key;
  std::optional<std::string_view> value;  // Absent for a deletion.
  uint64_t batch = 0;
  // The key's last write in an earlier batch. It is freed with `earlier_batch`, which is zero if there is
  // none.
  const PendingWrite* earlier = nullptr;
  uint64_t earlier_batch = 0;
  bool is_latest = true;    // No later write has the same key.
  bool is_ordered = false;  // Is in the index for ranges.
};

// A batch's writes lie consecutively in one arena, so they cost no allocation each and are cheap to iterate
// over. Batches are numbered from 1.
class PendingWrites {
 public:
  PendingWrites() { OpenNextBatch(); }

  // Copies a write to the newest batch, which invalidates the key's previous write.
  void Add(const HashedKey& hashed_key, std::optional<std::string_view> value);
  // Starts to load the index slot of `key` into the CPU cache.
  void PrefetchSlot(const HashedKey& key) const { latest_writes_.prefetch(key); }
  // Returns the latest write of `key` in the batches up to `max_batch`, or nullptr.
  const PendingWrite* Find(const HashedKey& key, uint64_t max_batch = UINT64_MAX) const;
  // Returns the latest writes in `range`, whose table must have IsScanned.
  std::vector<const PendingWrite*> FindRange(const KeyRange& range);

  const std::vector<PendingWrite*>& GetWrites(uint64_t batch) const {
    return batches_[batch - first_batch_].writes;
  }
  void OpenNextBatch() { batches_.emplace_back(); }
  void RemoveOldestBatch();

 private:
  static constexpr size_t kFirstArenaBlockSize = 16384;

  struct Batch {
    std::pmr::monotonic_buffer_resource arena{kFirstArenaBlockSize};
    std::vector<PendingWrite*> writes;
    size_t ordered_count = 0;  // The prefix of `writes` that FindRange has visited.
  };

  struct Slot {
    mutable PendingWrite* write = nullptr;  // Replaced only by a write with the same key.
  };

  struct SlotHash {
    using is_transparent = void;
    size_t operator()(Slot slot) const { return slot.write->key.hash; }
    size_t operator()(const HashedKey& key) const { return key.hash; }
  };

  struct SlotEqual {
    using is_transparent = void;
    bool operator()(Slot left, Slot right) const { return left.write == right.write; }
    bool operator()(Slot slot, const HashedKey& key) const { return slot.write->key.bytes == key.bytes; }
  };

  std::deque<Batch> batches_;
  uint64_t first_batch_ = 1;
  absl::flat_hash_set<Slot, SlotHash, SlotEqual> latest_writes_;
  // Only FindRange adds to it, so a load without scans does not pay for the order.
  absl::btree_map<std::string_view, const PendingWrite*> ordered_writes_;
};

}  // namespace fairfs
