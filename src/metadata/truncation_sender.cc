#include "metadata/truncation_sender.h"

#include <algorithm>

namespace fairfs {
namespace {

// An object that waits for earlier writes delays its batch, so a group has several in flight.
constexpr size_t kMaxBatchesPerGroup = 4;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

TruncationSender::TruncationSender(Executor& executor, Transport& transport, const ClusterMap& map,
                                   std::vector<Address> follower_addresses, Task on_progress)
    : executor_(executor),
      transport_(transport),
      map_(map),
      follower_addresses_(std::move(follower_addresses)),
      on_progress_(std::move(on_progress)) {
  lifetime_.SchedulePeriodically(executor_, kRetryDelay, [this] { ResendToNewEpochs(); });
}

void TruncationSender::TruncateObjects(JobId job, const std::vector<ObjectId>& objects, uint64_t generation,
                                       uint64_t size, Completion done) {
  if (objects.empty())
    return executor_.Post(lifetime_.Guard([done = std::move(done)]() mutable { done({}); }));
  const auto call = std::make_shared<Call>(Call{job, objects.size(), std::move(done)});
  for (const ObjectId& object : objects)
    QueueItem(object.group, {{object.file, object.segment, generation, size}, call});
}

bool TruncationSender::IsFailing(GroupId group) const {
  const auto queue = queues_.find(group);
  return queue != queues_.end() && queue->second.failure_time;
}

void TruncationSender::QueueItem(GroupId group, Item item) {
  GroupQueue& queue = queues_[group];
  std::deque<Item>& items = queue.waiting[item.call->job];
  items.push_back(std::move(item));
  ++queue.item_count;
  if (!queue.failure_time) ++backlog_;
  ScheduleSend(group, 0s);
}

TruncationSender::Item TruncationSender::TakeNextItem(GroupQueue& queue) {
  auto next = queue.waiting.upper_bound(queue.last_job);
  if (next == queue.waiting.end()) next = queue.waiting.begin();
  queue.last_job = next->first;
  Item item = std::move(next->second.front());
  next->second.pop_front();
  if (next->second.empty()) queue.waiting.erase(next);
  return item;
}

void TruncationSender::ScheduleSend(GroupId group, Duration delay) {
  if (std::exchange(queues_.at(group).is_send_scheduled, true)) return;
  executor_.ScheduleAfter(delay, lifetime_.Guard([this, group] { SendBatches(group); }));
}

void TruncationSender::SendBatches(GroupId group) {
  GroupQueue& queue = queues_.at(group);
  queue.is_send_scheduled = false;
  if (queue.item_count == 0) return void(queues_.erase(group));
  const GroupInfo* info = map_.FindGroup(group);
  if (info == nullptr) return ScheduleSend(group, kRetryDelay);
  if (std::exchange(queue.epoch, info->epoch) != info->epoch) {
    AbandonBatches(queue);
    queue.route = Route::kDirect;
  }
  while (!queue.waiting.empty() && queue.batches.size() < (queue.failure_time ? 1 : kMaxBatchesPerGroup)) {
    TruncateObjectsRequest request{.group = group,
                                   .disk = info->members.front().disk,
                                   .epoch = info->epoch,
                                   .file_system = map_.GetIdentity(),
                                   .is_relayed = queue.route != Route::kDirect};
    Batch& batch = queue.batches[++last_batch_id_];
    while (!queue.waiting.empty() && batch.items.size() < kMaxTruncationsPerRequest)
      request.objects.push_back(batch.items.emplace_back(TakeNextItem(queue)).truncation);
    for (const Address& address : ListAddresses(*info, queue.route)) {
      ++batch.unanswered_count;
      SendRequest(
          transport_, address, request, kRequestTimeout,
          lifetime_.Guard([this, group, id = last_batch_id_](const Result<TruncateObjectsReply>& reply) {
            HandleReply(group, id, reply);
          }));
    }
  }
}

std::vector<Address> TruncationSender::ListAddresses(const GroupInfo& group, Route route) {
  const auto get_disk = [&](const GroupMember& member) -> const DiskInfo& {
    return map_.disks[member.disk.value];
  };
  if (route == Route::kDirect) return {get_disk(group.members.front()).address};
  std::vector<Address> addresses;
  if (route == Route::kOutsideGroup) {
    addresses = follower_addresses_;
    std::vector<const DiskInfo*> disks;
    for (const DiskInfo& disk : map_.disks) {
      const auto is_on_same_server = [&](const GroupMember& member) {
        return get_disk(member).server == disk.server;
      };
      if (disk.is_up && std::ranges::none_of(group.members, is_on_same_server)) disks.push_back(&disk);
    }
    if (!disks.empty()) addresses.push_back(disks[executor_.GenerateRandom() % disks.size()]->address);
  }
  if (addresses.empty()) addresses.push_back(get_disk(group.members.back()).address);
  return addresses;
}

void TruncationSender::HandleReply(GroupId group, uint64_t batch_id,
                                   const Result<TruncateObjectsReply>& reply) {
  const auto entry = queues_.find(group);
  if (entry == queues_.end() || !entry->second.batches.contains(batch_id)) return;
  GroupQueue& queue = entry->second;
  if (!reply) {
    if (--queue.batches.at(batch_id).unanswered_count == 0) HandleFailure(group);
    return;
  }
  if (std::exchange(queue.failure_time, std::nullopt)) backlog_ += queue.item_count;
  std::vector<Item> items = std::move(queue.batches.extract(batch_id).mapped().items);
  queue.item_count -= items.size();
  backlog_ -= items.size();
  ScheduleSend(group, 0s);
  for (uint32_t index = 0; index < items.size(); ++index) {
    Item& item = items[index];
    if (std::ranges::count(reply->failed_indexes, index) != 0) {
      executor_.ScheduleAfter(kRetryDelay, lifetime_.Guard([this, group, item] { QueueItem(group, item); }));
      continue;
    }
    Call& call = *item.call;
    call.versions[group] = std::max(call.versions[group], reply->version);
    if (--call.remaining_count == 0) call.done(call.versions);
  }
  on_progress_();
}

void TruncationSender::HandleFailure(GroupId group) {
  GroupQueue& queue = queues_.at(group);
  const TimePoint now = executor_.GetTime();
  AbandonBatches(queue);
  if (!queue.failure_time) {
    queue.failure_time = now;
    backlog_ -= queue.item_count;
  }
  if (queue.route == Route::kDirect) {
    queue.route = Route::kThroughMember;
  } else if (queue.route == Route::kThroughMember && now - *queue.failure_time >= kRequestTimeout) {
    queue.route = Route::kOutsideGroup;  // A failover ends sooner, and needs no further relays.
  } else {
    queue.route = Route::kDirect;
  }
  ScheduleSend(group, queue.route == Route::kDirect ? kRetryDelay : 0s);
  on_progress_();
}

void TruncationSender::AbandonBatches(GroupQueue& queue) {
  for (auto& [id, batch] : std::exchange(queue.batches, {})) {
    for (const Item& item : batch.items) queue.waiting[item.call->job].push_front(item);
  }
}

void TruncationSender::ResendToNewEpochs() {
  if (std::exchange(checked_map_version_, map_.version) == map_.version) return;
  for (const auto& [group, queue] : queues_) ScheduleSend(group, 0s);
}

}  // namespace fairfs
