// A bounded cache of store values, including the absence of keys.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "common/buffer.h"
#include "metadata/key_value_store.h"

namespace fairfs {

struct ValueView {
  std::optional<std::string_view> value;  // Absent if the key is.
  uint64_t batch = 0;                     // The batch that wrote the value, or 0 if it came from the store.
};

// Records are appended to a ring buffer, which overwrites the oldest, and are found through a
// set-associative index. So an insertion allocates nothing and makes one random memory access.
class ValueCache {
 public:
  explicit ValueCache(size_t capacity_bytes);

  // The view is valid until the next insertion.
  std::optional<ValueView> Find(const HashedKey& key) const;
  // A record larger than the capacity only removes the key's previous one.
  void Insert(const HashedKey& key, std::optional<std::string_view> value);

  // Inserts a write that has reached the store.
  void RecordWrite(const HashedKey& key, std::optional<std::string_view> value, uint64_t batch);
  // Never wrongly returns false, if `batch` is one of the last 2^31.
  bool MayHaveBeenWrittenSince(const HashedKey& key, uint64_t batch) const;

  // Starts to load the index bucket of `key` into the CPU cache.
  void PrefetchBucket(const HashedKey& key) const;

 private:
  static constexpr size_t kWayCount = 6;

  struct alignas(64) Bucket {
    std::array<uint64_t, kWayCount> positions{};
    std::array<uint16_t, kWayCount> tags{};  // The low bits of the hash.
    uint32_t write_batch = 0;                // The low half.
  };

  struct Record {
    size_t way = 0;
    std::optional<std::string_view> value;
  };

  size_t GetBucketIndex(uint64_t hash) const { return (hash >> 32) * buckets_.size() >> 32; }
  std::optional<Record> FindRecord(const HashedKey& key) const;

  const size_t capacity_bytes_;
  Buffer memory_;  // Holds the next two.
  std::span<Bucket> buckets_;
  char* ring_ = nullptr;
  // Positions only grow; the offset in `ring_` is the position modulo the capacity. Position 0 is never
  // valid.
  uint64_t end_position_;
};

}  // namespace fairfs
