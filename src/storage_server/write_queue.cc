#include "storage_server/write_queue.h"

#include <algorithm>

namespace fairfs {
namespace {

// A record that straddles stripe units has two fragments, and is still sorted by offset.
constexpr uint32_t kMinWideFragmentCount = 4;
// A write is overdue after a multiple of the job's mean wait, within these bounds.
constexpr int kOverdueFactor = 4;
constexpr Duration kMinOverdueAge = 100ms;
constexpr Duration kMaxOverdueAge = 500ms;

}  // namespace

std::optional<GroupId> QueuedWrite::GetGroup() const {
  if (append) return std::nullopt;
  return std::visit(
      [](const auto& alternative) -> std::optional<GroupId> {
        if constexpr (requires { alternative.object; }) {
          return alternative.object.group;
        } else if constexpr (requires { alternative.discard; }) {
          return alternative.discard.object.group;
        } else if constexpr (requires { alternative.group; }) {
          return alternative.group;
        } else {
          return std::nullopt;
        }
      },
      record);
}

std::optional<WriteQueue::Position> WriteQueue::GetPosition(const QueuedWrite& write, uint64_t sequence) {
  const auto* record = std::get_if<WriteRecord>(&write.record);
  if (record == nullptr || record->pieces.empty()) return std::nullopt;
  return Position{record->object.file, write.writer_progress, record->pieces.front().extent.offset, sequence};
}

void WriteQueue::Push(std::unique_ptr<QueuedWrite> write) {
  const uint64_t sequence = next_sequence_++;
  write->queue_key = write->ordering_key;
  by_key_.emplace(write->queue_key, sequence);
  if (write->append) store_work_.insert(sequence);
  if (const auto position = GetPosition(*write, sequence)) by_position_.insert(*position);
  queued_bytes_ += write->size;
  writes_.emplace_hint(writes_.end(), sequence, std::move(write));
}

uint64_t WriteQueue::ChooseNext(TimePoint now, bool is_sorted) const {
  // The store may refuse records until its checkpoint or cleaner has run, so those must not queue behind one.
  if (!store_work_.empty()) return *store_work_.begin();
  const Duration overdue_age = std::clamp(kOverdueFactor * mean_wait_, kMinOverdueAge, kMaxOverdueAge);
  if (!is_sorted || now - GetOldestArrivalTime() > overdue_age) return writes_.begin()->first;

  const uint64_t sequence = by_key_.begin()->second;
  const QueuedWrite& write = Get(sequence);
  const auto position = GetPosition(write, sequence);
  if (!position || write.fragment_count >= kMinWideFragmentCount) return sequence;
  return std::get<3>(*by_position_.lower_bound({std::get<FileId>(*position), 0, 0, 0}));
}

// If the first write kept its turn, later writes of its file would keep passing those of an earlier file. The
// ranks that lag at the end of a checkpoint would always have the longest wait, and fall further behind.
void WriteQueue::YieldTurn(uint64_t sequence) {
  const uint64_t first_sequence = by_key_.begin()->second;
  if (first_sequence == sequence || by_position_.empty()) return;
  QueuedWrite& first = *writes_.at(first_sequence);
  QueuedWrite& next = *writes_.at(sequence);
  const auto first_position = GetPosition(first, first_sequence);
  const auto next_position = GetPosition(next, sequence);
  if (!first_position || !next_position) return;
  const FileId file = std::get<FileId>(*next_position);
  if (std::get<FileId>(*first_position) != file || std::get<FileId>(*by_position_.begin()) == file) return;
  by_key_.erase(by_key_.begin());
  by_key_.erase({next.queue_key, sequence});
  std::swap(first.queue_key, next.queue_key);
  by_key_.insert({{first.queue_key, first_sequence}, {next.queue_key, sequence}});
}

std::unique_ptr<QueuedWrite> WriteQueue::Remove(uint64_t sequence, TimePoint now) {
  YieldTurn(sequence);
  const auto entry = writes_.find(sequence);
  std::unique_ptr<QueuedWrite> write = std::move(entry->second);
  writes_.erase(entry);
  by_key_.erase({write->queue_key, sequence});
  if (write->append) store_work_.erase(sequence);
  if (const auto position = GetPosition(*write, sequence)) by_position_.erase(*position);
  queued_bytes_ -= write->size;
  mean_wait_ += (now - write->arrival_time - mean_wait_) / 256;
  return write;
}

std::vector<std::unique_ptr<QueuedWrite>> WriteQueue::RemoveGroup(GroupId group, TimePoint now) {
  std::vector<uint64_t> sequences;
  for (const auto& [sequence, write] : writes_) {
    if (write->GetGroup() == group) sequences.push_back(sequence);
  }
  std::vector<std::unique_ptr<QueuedWrite>> removed;
  removed.reserve(sequences.size());
  for (const uint64_t sequence : sequences) removed.push_back(Remove(sequence, now));
  return removed;
}

}  // namespace fairfs
