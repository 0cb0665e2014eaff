#include "metadata/chunk_deleter.h"

#include "protocol/chunk_messages.h"

namespace fairfs {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kRetryDelay = 1s;
// The chunks of a disk that stays down for longer are left to its collection scan.
constexpr Duration kMaxDownTime = 10min;

}  // namespace

void ChunkDeleter::StartDeletion(const AttemptId& id, const BaseRecord& base) {
  if (remaining_disk_counts_.contains(id)) return;
  std::set<DiskId> disks;
  const CodeSetTable* table = map_.FindCodeTable(base.sets.table);
  for (const ChunkSize& chunk : BaseMap(base).ListChunks()) {
    const CodeSetMember* member = table != nullptr ? FindChunkMember(*table, chunk.id) : nullptr;
    if (member == nullptr) continue;
    disks.insert(member->disk);
    disks.insert(member->previous_disks.begin(), member->previous_disks.end());
  }
  for (const DiskId disk : disks) queues_[disk].attempts.push_back(id);
  remaining_disk_counts_[id] = std::max<size_t>(disks.size(), 1);
  if (!disks.empty()) return;
  DiskQueue queue{{id}};
  FinishBatch(queue, 1);
}

void ChunkDeleter::SendBatches() {
  const TimePoint now = state_.executor().GetTime();
  std::erase_if(queues_, [](const auto& entry) { return entry.second.attempts.empty(); });
  for (auto& [id, queue] : queues_) {
    if (now < queue.next_send_time) continue;
    const DiskInfo* disk = map_.FindDisk(id);
    if (disk != nullptr && disk->is_up) {
      SendBatch(*disk, queue);
      continue;
    }
    if (!queue.down_time) queue.down_time = now;
    if (disk == nullptr || disk->mode == DiskMode::kRemoved || now - *queue.down_time >= kMaxDownTime)
      FinishBatch(queue, std::min(queue.attempts.size(), kMaxChunkDeletionCount));
  }
}

void ChunkDeleter::SendBatch(const DiskInfo& disk, DiskQueue& queue) {
  DeleteChunksRequest request{disk.id, map_.GetIdentity()};
  const size_t count = std::min(queue.attempts.size(), kMaxChunkDeletionCount);
  for (size_t index = 0; index < count; ++index) request.bases.push_back(queue.attempts[index].base);
  queue.down_time.reset();
  queue.next_send_time = TimePoint::max();
  SendRequest(transport_, disk.address, request, kRequestTimeout,
              lifetime_.Guard([this, &queue, count](const Result<EmptyReply>& reply) {
                queue.next_send_time = state_.executor().GetTime() + (reply ? 0s : kRetryDelay);
                if (reply) FinishBatch(queue, count);
              }));
}

void ChunkDeleter::FinishBatch(DiskQueue& queue, size_t count) {
  Transaction transaction(state_);
  for (; count != 0; --count, queue.attempts.pop_front()) {
    const AttemptId& id = queue.attempts.front();
    if (--remaining_disk_counts_.at(id) != 0) continue;
    remaining_disk_counts_.erase(id);
    transaction.Erase(MakeAttemptKey(id));
    transaction.Erase(MakeKey(Table::kBase, id.base));
  }
  transaction.Submit();
}

}  // namespace fairfs
