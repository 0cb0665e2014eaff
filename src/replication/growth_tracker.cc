#include "replication/growth_tracker.h"

namespace fairfs {
namespace {

constexpr Duration kSampleInterval = 100ms;
// Writers that all wait for this disk send nothing for as long as an admitted request can queue.
constexpr Duration kRetentionTime = 2s;
constexpr size_t kMaxEntryCount = 4096;

// False also if the object's index page is not resident, which means that it has not been written lately.
bool HasUnwrittenBytes(Store& store, const ObjectId& object, uint64_t offset, uint64_t length) {
  const std::optional<ReadPlan> plan = store.PlanRead(object, offset, length);
  return plan && CountDataBytes(*plan) < length;
}

}  // namespace

void GrowthTracker::RecordWrite(Store& store, const WriteRequest& request, uint64_t length, TimePoint now) {
  if (now - purge_time_ >= kRetentionTime) {
    purge_time_ = now;
    absl::erase_if(entries_,
                   [now](const auto& entry) { return now - entry.second.sample_time >= kRetentionTime; });
  }
  const ObjectId& object = request.target.object;
  if (object.segment == 0) return;
  auto position = entries_.find(object);
  if (position == entries_.end()) {
    if (entries_.size() >= kMaxEntryCount) return;
    position = entries_.try_emplace(object).first;
  } else if (now - position->second.sample_time < kSampleInterval) {
    return;
  }
  Entry& entry = position->second;
  entry.sample_time = now;
  if (!HasUnwrittenBytes(store, object, request.offset, length)) return;
  entry.job = request.tag.job;
  entry.write_end = std::max(entry.write_end, request.offset + length);
  entry.growth_time = now;
}

std::vector<GrowingObject> GrowthTracker::ListObjects(const Store& store, TimePoint now) const {
  std::vector<GrowingObject> objects;
  for (const auto& [object, entry] : entries_) {
    if (entry.growth_time <= now - kRetentionTime) continue;
    const std::optional<ObjectSummary> summary = store.FindObject(object);
    objects.push_back({object, entry.job, summary ? summary->data_bytes : 0, entry.write_end});
  }
  return objects;
}

}  // namespace fairfs
