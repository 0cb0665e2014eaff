#include "metadata/value_cache.h"

namespace fairfs {
namespace {

constexpr size_t kBytesPerSlot = 256;

}  // namespace

ValueCache::ValueCache(size_t capacity_bytes)
    : capacity_bytes_(capacity_bytes), slots_(capacity_bytes / kBytesPerSlot + 1) {}

const CachedValue* ValueCache::Find(std::string_view key) const {
  const Slot& slot = slots_[GetSlotIndex(key)];
  return slot.key == key ? &slot.cached : nullptr;
}

const CachedValue* ValueCache::Insert(std::string_view key, std::optional<std::string_view> value,
                                      uint64_t batch) {
  Slot& slot = slots_[GetSlotIndex(key)];
  Evict(slot);
  while (used_bytes_ > capacity_bytes_) Evict(slots_[eviction_index_++ % slots_.size()]);
  slot.key = key;
  if (value) slot.cached.value.emplace(*value);
  slot.cached.batch = batch;
  ++slot.stamp;
  used_bytes_ += key.size() + value.value_or("").size();
  return &slot.cached;
}

void ValueCache::Evict(Slot& slot) {
  used_bytes_ -= slot.key.size() + (slot.cached.value ? slot.cached.value->size() : 0);
  slot.key.clear();
  slot.cached.value.reset();
}

}  // namespace fairfs
