#include "metadata/pending_writes.h"

#include "metadata/schema.h"

namespace fairfs {
namespace {

// The key and the value follow a PendingWrite in the arena.
char* GetTrailingBytes(void* write) { return static_cast<char*>(write) + sizeof(PendingWrite); }

}  // namespace

void PendingWrites::Add(const HashedKey& hashed_key, std::optional<std::string_view> value) {
  const uint64_t batch_number = first_batch_ + batches_.size() - 1;
  const std::string_view key = hashed_key.bytes;
  const auto slot = latest_writes_.find(hashed_key);
  if (slot != latest_writes_.end()) {
    PendingWrite& previous = *slot->write;
    // Counters, quotas and directories change with almost every request.
    if (previous.batch == batch_number && value && previous.value &&
        value->size() == previous.value->size()) {
      value->copy(GetTrailingBytes(&previous) + key.size(), value->size());
      return;
    }
    previous.is_latest = false;
    if (previous.is_ordered) ordered_writes_.erase(key);
  }

  Batch& batch = batches_.back();
  void* memory = batch.arena.allocate(sizeof(PendingWrite) + key.size() + (value ? value->size() : 0),
                                      alignof(PendingWrite));
  char* bytes = GetTrailingBytes(memory);
  auto* write = new (memory)
      PendingWrite{.key = {{bytes, key.copy(bytes, key.size())}, hashed_key.hash}, .batch = batch_number};
  if (value) write->value.emplace(bytes + key.size(), value->copy(bytes + key.size(), value->size()));
  batch.writes.push_back(write);
  if (slot == latest_writes_.end()) {
    latest_writes_.insert(Slot{write});
  } else {
    const PendingWrite* previous = std::exchange(slot->write, write);
    const bool is_same_batch = previous->batch == batch_number;
    write->earlier = is_same_batch ? previous->earlier : previous;
    write->earlier_batch = is_same_batch ? previous->earlier_batch : previous->batch;
  }
}

const PendingWrite* PendingWrites::Find(const HashedKey& key, uint64_t max_batch) const {
  const auto slot = latest_writes_.find(key);
  const PendingWrite* write = slot == latest_writes_.end() ? nullptr : slot->write;
  while (write != nullptr && write->batch > max_batch)
    write = write->earlier_batch < first_batch_ ? nullptr : write->earlier;
  return write;
}

std::vector<const PendingWrite*> PendingWrites::FindRange(const KeyRange& range) {
  for (Batch& batch : batches_) {
    for (; batch.ordered_count < batch.writes.size(); ++batch.ordered_count) {
      PendingWrite& write = *batch.writes[batch.ordered_count];
      write.is_ordered = write.is_latest && IsScanned(GetTable(write.key.bytes));
      if (write.is_ordered) ordered_writes_.emplace(write.key.bytes, &write);
    }
  }
  std::vector<const PendingWrite*> writes;
  for (auto entry = ordered_writes_.lower_bound(range.begin);
       entry != ordered_writes_.end() && entry->first < range.end; ++entry) {
    writes.push_back(entry->second);
  }
  return writes;
}

void PendingWrites::RemoveOldestBatch() {
  for (PendingWrite* write : batches_.front().writes) {
    if (!write->is_latest) continue;
    if (write->is_ordered) ordered_writes_.erase(write->key.bytes);
    latest_writes_.erase(Slot{write});
  }
  batches_.pop_front();
  ++first_batch_;
}

}  // namespace fairfs
