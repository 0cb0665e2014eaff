#include "metadata/eviction_sender.h"

#include "common/backoff.h"
#include "metadata/eviction_expirer.h"

namespace fairfs {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;

}  // namespace

void EvictionSender::StartEviction(const AttemptRecord& attempt) {
  const AttemptId id{{attempt.file, attempt.segment}, attempt.base.id};
  if (!evictions_.emplace(id, Progress{attempt.objects.size(), attempt.base.range.end}).second) return;
  for (const ObjectSnapshot& object : attempt.objects)
    queues_[object.group].items.push_back({id, BuildEviction(attempt, object)});
}

void EvictionSender::SendBatches() {
  std::erase_if(queues_, [](const auto& entry) {
    return entry.second.items.empty() && entry.second.next_send_time != TimePoint::max();
  });
  for (auto& [id, queue] : queues_) {
    const GroupInfo* group = map_.FindGroup(id);
    if (group != nullptr && state_.executor().GetTime() >= queue.next_send_time) SendBatch(*group, queue);
  }
}

void EvictionSender::SendBatch(const GroupInfo& group, GroupQueue& queue) {
  // A primary's heartbeats do not prove that it accepts connections from this host.
  const bool is_relayed = queue.failure_count % 2 == 1 && group.members.size() > 1;
  EvictExtentsRequest request{.group = group.id,
                              .disk = group.members.front().disk,
                              .epoch = group.epoch,
                              .file_system = map_.GetIdentity(),
                              .is_relayed = is_relayed};
  std::vector<Item> items;
  for (; !queue.items.empty() && items.size() < kMaxEvictionsPerRequest; queue.items.pop_front()) {
    const Item& item = queue.items.front();
    if (!evictions_.contains(item.attempt)) continue;
    request.objects.push_back({item.attempt.segment.file, item.attempt.segment.index, item.record});
    items.push_back(item);
  }
  if (items.empty()) return;
  queue.next_send_time = TimePoint::max();
  const DiskId next_hop = is_relayed ? group.members.back().disk : request.disk;
  SendRequest(transport_, map_.disks[next_hop.value].address, request, kRequestTimeout,
              lifetime_.Guard(
                  [this, &queue, items = std::move(items)](const Result<EvictExtentsReply>& reply) mutable {
                    HandleReply(queue, std::move(items), reply);
                  }));
}

void EvictionSender::HandleReply(GroupQueue& queue, std::vector<Item> items,
                                 const Result<EvictExtentsReply>& reply) {
  bool has_progress = false;
  for (uint32_t index = 0; index < items.size(); ++index) {
    if (!reply || index >= reply->retired_ends.size() ||
        std::ranges::count(reply->failed_indexes, index) != 0) {
      queue.items.push_back(items[index]);
      continue;
    }
    has_progress = true;
    const auto entry = evictions_.find(items[index].attempt);
    if (entry == evictions_.end()) continue;
    Progress& progress = entry->second;
    progress.is_partly_delivered = true;
    progress.retired_end = std::min(progress.retired_end, reply->retired_ends[index]);
    if (--progress.remaining_count == 0) EndAttempt(items[index].attempt, progress.retired_end);
  }
  Executor& executor = state_.executor();
  queue.next_send_time = executor.GetTime();
  if (has_progress) {
    queue.failure_count = 0;
  } else {
    queue.next_send_time += ComputeBackoff(executor, queue.failure_count++, kFirstRetryDelay, kMaxRetryDelay);
  }
}

void EvictionSender::EndAttempt(const AttemptId& id, uint64_t retired_end) {
  evictions_.erase(id);
  Transaction transaction(state_);
  std::string key = MakeAttemptKey(id);
  const std::optional<AttemptRecord> attempt = transaction.Get<AttemptRecord>(key);
  if (!attempt || attempt->state != AttemptState::kEvicting) return;
  transaction.Erase(std::move(key));
  Result<Inode> inode = LoadInode(transaction, id.segment.file);
  std::optional<SegmentLayout> layout =
      inode ? LoadSegment(transaction, *inode, id.segment.index) : std::nullopt;
  if (layout) {
    // An object that was lost meanwhile is empty too.
    const auto is_lost = [&](const ObjectSnapshot& object) {
      return map_.groups[object.group.value].lost_version >= attempt->base.map_version;
    };
    for (BaseRecord& base : layout->bases.bases) {
      if (base.id == id.base && std::ranges::none_of(attempt->objects, is_lost))
        base.retired_end = std::max(base.retired_end, retired_end);
    }
    StoreSegment(transaction, *inode, *layout);
    LogExpiry(transaction, *attempt, *layout, cluster_.map().version);
  }
  transaction.Submit();
}

}  // namespace fairfs
