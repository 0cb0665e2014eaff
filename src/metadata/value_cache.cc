#include "metadata/value_cache.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

namespace fairfs {
namespace {

constexpr size_t kRingBytesPerBucket = 512;

// Followed by the key and the value.
struct RecordHeader {
  uint32_t value_size = 0;
  uint16_t key_size = 0;
  bool has_value = false;
};

}  // namespace

ValueCache::ValueCache(size_t capacity_bytes)
    : capacity_bytes_(capacity_bytes), end_position_(2 * capacity_bytes) {
  const size_t bucket_count = capacity_bytes / kRingBytesPerBucket + 1;
  memory_ = Buffer::Allocate(std::max(bucket_count * sizeof(Bucket) + capacity_bytes, Buffer::kAlignment));
  madvise(memory_.data(), memory_.size(), MADV_HUGEPAGE);  // Otherwise almost every access misses the TLB.
  buckets_ = {reinterpret_cast<Bucket*>(memory_.data()), bucket_count};
  std::uninitialized_value_construct(buckets_.begin(), buckets_.end());
  ring_ = memory_.data() + buckets_.size_bytes();
}

std::optional<ValueCache::Record> ValueCache::FindRecord(const HashedKey& key) const {
  const Bucket& bucket = buckets_[GetBucketIndex(key.hash)];
  for (size_t way = 0; way < kWayCount; ++way) {
    const uint64_t position = bucket.positions[way];
    if (bucket.tags[way] != static_cast<uint16_t>(key.hash) || end_position_ - position > capacity_bytes_)
      continue;
    const char* data = &ring_[position % capacity_bytes_];
    RecordHeader header;
    std::memcpy(&header, data, sizeof(header));
    data += sizeof(header);
    if (std::string_view(data, header.key_size) != key.bytes) continue;
    if (!header.has_value) return Record{way};
    return Record{way, std::string_view(data + header.key_size, header.value_size)};
  }
  return std::nullopt;
}

std::optional<ValueView> ValueCache::Find(const HashedKey& key) const {
  const std::optional<Record> record = FindRecord(key);
  if (!record) return std::nullopt;
  return ValueView{record->value};
}

void ValueCache::Insert(const HashedKey& key, std::optional<std::string_view> value) {
  Bucket& bucket = buckets_[GetBucketIndex(key.hash)];
  if (const std::optional<Record> previous = FindRecord(key)) bucket.positions[previous->way] = 0;

  const std::string_view bytes = value.value_or("");
  const size_t size = sizeof(RecordHeader) + key.bytes.size() + bytes.size();
  if (size > capacity_bytes_ || key.bytes.size() > UINT16_MAX) return;
  const size_t contiguous_bytes = capacity_bytes_ - end_position_ % capacity_bytes_;
  if (size > contiguous_bytes) end_position_ += contiguous_bytes;
  char* data = &ring_[end_position_ % capacity_bytes_];
  const RecordHeader header{static_cast<uint32_t>(bytes.size()), static_cast<uint16_t>(key.bytes.size()),
                            value.has_value()};
  std::memcpy(data, &header, sizeof(header));
  key.bytes.copy(data + sizeof(header), key.bytes.size());
  bytes.copy(data + sizeof(header) + key.bytes.size(), bytes.size());

  const size_t way = std::ranges::min_element(bucket.positions) - bucket.positions.begin();
  bucket.positions[way] = end_position_;
  bucket.tags[way] = static_cast<uint16_t>(key.hash);
  end_position_ += size;
}

void ValueCache::RecordWrite(const HashedKey& key, std::optional<std::string_view> value, uint64_t batch) {
  buckets_[GetBucketIndex(key.hash)].write_batch = static_cast<uint32_t>(batch);
  Insert(key, value);
}

bool ValueCache::MayHaveBeenWrittenSince(const HashedKey& key, uint64_t batch) const {
  const uint32_t write_batch = buckets_[GetBucketIndex(key.hash)].write_batch;
  return static_cast<int32_t>(write_batch - static_cast<uint32_t>(batch)) >= 0;
}

void ValueCache::PrefetchBucket(const HashedKey& key) const {
  __builtin_prefetch(&buckets_[GetBucketIndex(key.hash)]);
}

}  // namespace fairfs
