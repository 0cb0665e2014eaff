// A bounded, direct-mapped cache of store values, including the absence of keys.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace fairfs {

struct CachedValue {
  std::optional<std::string> value;
  uint64_t batch = 0;  // The batch that wrote the value, or 0 if it came from the store.
};

class ValueCache {
 public:
  explicit ValueCache(size_t capacity_bytes);

  // The returned pointers are valid until the next insertion.
  const CachedValue* Find(std::string_view key) const;
  const CachedValue* Insert(std::string key, std::optional<std::string> value);

  // Records a write that has reached the store. Without a `value`, the key is dropped from the cache.
  void RecordWrite(std::string key, std::optional<std::string> value, uint64_t batch);
  // Never wrongly returns false, if `batch` is one of the last 2^31.
  bool MayHaveBeenWrittenSince(std::string_view key, uint64_t batch) const {
    return static_cast<int32_t>(tags_[Hash(key) % tags_.size()].write_batch - static_cast<uint32_t>(batch)) >=
           0;
  }

 private:
  // Apart from the slots, so that a miss touches little memory.
  struct Tag {
    uint32_t hash = 0;         // The high half.
    uint32_t write_batch = 0;  // The low half.
  };

  struct Slot {
    std::string key;
    CachedValue cached;
  };

  static uint64_t Hash(std::string_view key) { return std::hash<std::string_view>()(key); }
  void Evict(Slot& slot);

  const size_t capacity_bytes_;
  std::vector<Tag> tags_;
  std::vector<Slot> slots_;
  size_t used_bytes_ = 0;
  size_t eviction_index_ = 0;
};

}  // namespace fairfs
