#include "metadata/suspended_writers.h"

#include <algorithm>

namespace fairfs {
namespace {

// Each change sends the list to every storage shard, so entries are removed in batches.
constexpr Duration kRemovalInterval = 10s;

}  // namespace

SuspendedWriters::SuspendedWriters(Executor& executor)
    : executor_(executor), term_(executor.GenerateRandom() | 1) {
  lifetime_.SchedulePeriodically(executor_, kRemovalInterval, [this] {
    const auto has_ended = [now = executor_.GetTime()](const auto& entry) { return entry.second <= now; };
    if (std::erase_if(end_times_, has_ended) != 0) version_ = 0;
  });
}

void SuspendedWriters::Suspend(ClientId client, TimePoint end_time) {
  if (end_times_.insert_or_assign(client, end_time).second) version_ = 0;
}

void SuspendedWriters::Resume(ClientId client) {
  if (end_times_.erase(client) != 0) version_ = 0;
}

SuspensionList SuspendedWriters::GetList(uint64_t known_version) {
  if (version_ == 0) {
    version_ = executor_.GenerateRandom() | 1;
    buckets_.clear();
    for (const auto& [client, end_time] : end_times_) buckets_.push_back(GetSuspensionBucket(client));
    std::ranges::sort(buckets_);
    buckets_.erase(std::unique(buckets_.begin(), buckets_.end()), buckets_.end());
  }
  return {term_, version_, known_version == version_ ? std::nullopt : std::optional(buckets_)};
}

}  // namespace fairfs
