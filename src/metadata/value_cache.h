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
  const CachedValue* Insert(std::string_view key, std::optional<std::string_view> value, uint64_t batch);

  // Changes whenever `key` is inserted, so an asynchronous load can detect that a write overtook it.
  uint64_t GetStamp(std::string_view key) const { return slots_[GetSlotIndex(key)].stamp; }

 private:
  struct Slot {
    std::string key;
    CachedValue cached;
    uint64_t stamp = 0;
  };

  size_t GetSlotIndex(std::string_view key) const {
    return std::hash<std::string_view>()(key) % slots_.size();
  }
  void Evict(Slot& slot);

  const size_t capacity_bytes_;
  std::vector<Slot> slots_;
  size_t used_bytes_ = 0;
  size_t eviction_index_ = 0;
};

}  // namespace fairfs
