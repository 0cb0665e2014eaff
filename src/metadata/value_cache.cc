#include "metadata/value_cache.h"

namespace fairfs {
namespace {

constexpr size_t kBytesPerSlot = 256;

}  // namespace

ValueCache::ValueCache(size_t capacity_bytes)
    : capacity_bytes_(capacity_bytes), tags_(capacity_bytes / kBytesPerSlot + 1), slots_(tags_.size()) {}

const CachedValue* ValueCache::Find(std::string_view key) const {
  const uint64_t hash = Hash(key);
  const size_t index = hash % slots_.size();
  return tags_[index].hash == hash >> 32 && slots_[index].key == key ? &slots_[index].cached : nullptr;
}

const CachedValue* ValueCache::Insert(std::string key, std::optional<std::string> value) {
  const uint64_t hash = Hash(key);
  tags_[hash % tags_.size()].hash = hash >> 32;
  Slot& slot = slots_[hash % slots_.size()];
  Evict(slot);
  while (used_bytes_ > capacity_bytes_) Evict(slots_[eviction_index_++ % slots_.size()]);
  used_bytes_ += key.size() + (value ? value->size() : 0);
  slot = {std::move(key), {std::move(value)}};
  return &slot.cached;
}

void ValueCache::RecordWrite(std::string key, std::optional<std::string> value, uint64_t batch) {
  const uint64_t hash = Hash(key);
  const size_t index = hash % slots_.size();
  tags_[index].write_batch = batch;
  if (value) {
    Insert(std::move(key), std::move(value));
  } else if (tags_[index].hash == hash >> 32) {
    Evict(slots_[index]);
  }
}

void ValueCache::Evict(Slot& slot) {
  used_bytes_ -= slot.key.size() + (slot.cached.value ? slot.cached.value->size() : 0);
  slot.key.clear();
  slot.cached.value.reset();
}

}  // namespace fairfs
