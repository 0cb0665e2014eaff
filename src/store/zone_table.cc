#include "store/zone_table.h"

#include <algorithm>

namespace fairfs::store {
namespace {

// The seeks and flushes of cleaning one zone, as a fraction of the zone's transfer time.
constexpr double kFixedCleaningCost = 0.3;
// A zone whose cleaning is estimated to free nothing is the last choice.
constexpr double kMinGainFraction = 1.0 / 128;

}  // namespace

ZoneTable::ZoneTable(const Superblock& superblock)
    : geometry_(superblock.geometry),
      zones_(geometry_.zone_count),
      log_zones_(superblock.log_zones.begin(), superblock.log_zones.end()),
      first_log_index_(superblock.replay_start.position / geometry_.zone_size),
      first_open_index_(first_log_index_) {
  for (const uint32_t zone : log_zones_) zones_[zone].state = State::kOpen;
  if (!log_zones_.empty()) next_zone_ = log_zones_.back() + 1;
  releasable_count_ = std::ranges::count_if(zones_, &Zone::IsReleasable);
}

void ZoneTable::AddLiveBytes(uint32_t zone, int64_t delta) {
  Zone& entry = zones_[zone];
  FAIRFS_CHECK(static_cast<int64_t>(entry.live_bytes) + delta >= 0);
  releasable_count_ -= entry.IsReleasable();
  // Replay can move data into a zone that was free at the checkpoint.
  if (entry.state == State::kFree) {
    free_zones_.erase(zone);
    entry.state = State::kClosed;
  }
  entry.live_bytes += delta;
  total_live_bytes_ += delta;
  releasable_count_ += entry.IsReleasable();
}

const std::shared_ptr<void>& ZoneTable::GetPin(uint32_t zone) {
  std::shared_ptr<void>& pin = zones_[zone].pin;
  if (!pin) pin = std::make_shared<char>();
  return pin;
}

uint64_t ZoneTable::GetAddress(uint64_t position) const {
  const uint64_t index = position / geometry_.zone_size - first_log_index_;
  FAIRFS_CHECK(index < log_zones_.size());
  return geometry_.GetZoneAddress(log_zones_[index]) + position % geometry_.zone_size;
}

bool ZoneTable::ExtendLog(uint64_t position) {
  while (GetLogEnd() < position) {
    if (free_zones_.empty() || log_zones_.size() == kMaxLogZoneCount) return false;
    auto next = free_zones_.lower_bound(next_zone_);
    if (next == free_zones_.end()) next = free_zones_.begin();
    zones_[*next].state = State::kOpen;
    log_zones_.push_back(*next);
    next_zone_ = *next + 1;
    free_zones_.erase(next);
  }
  return true;
}

bool ZoneTable::ShortenLog(uint64_t position) {
  const size_t old_count = log_zones_.size();
  for (; !log_zones_.empty() && GetLogEnd() - geometry_.zone_size > position; log_zones_.pop_back()) {
    next_zone_ = log_zones_.back();
    zones_[next_zone_].state = State::kFree;
    free_zones_.insert(next_zone_);
  }
  return log_zones_.size() != old_count;
}

void ZoneTable::CloseZonesBefore(uint64_t position) {
  for (; (first_open_index_ + 1) * geometry_.zone_size <= position; ++first_open_index_) {
    const uint32_t zone = log_zones_[first_open_index_ - first_log_index_];
    zones_[zone].end_log_index = first_open_index_ + 1;
    CloseZone(zone);
  }
}

uint32_t ZoneTable::OpenZoneOutsideLog() {
  const auto next = free_zones_.lower_bound(next_zone_);
  const uint32_t zone = *std::prev(next == free_zones_.begin() ? free_zones_.end() : next);
  free_zones_.erase(zone);
  zones_[zone].state = State::kOpen;
  return zone;
}

uint32_t ZoneTable::OpenZoneAfterLog() {
  const auto next = free_zones_.lower_bound(next_zone_);
  const uint32_t zone = *(next == free_zones_.end() ? free_zones_.begin() : next);
  free_zones_.erase(zone);
  zones_[zone].state = State::kOpen;
  return zone;
}

void ZoneTable::CloseZone(uint32_t zone) {
  zones_[zone].state = State::kClosed;
  releasable_count_ += zones_[zone].IsReleasable();
}

std::vector<uint32_t> ZoneTable::ListEmptyZones() const {
  std::vector<uint32_t> empty_zones;
  for (uint32_t zone = 0; zone < zones_.size(); ++zone) {
    if (zones_[zone].IsEmpty()) empty_zones.push_back(zone);
  }
  return empty_zones;
}

void ZoneTable::CommitCheckpoint(uint64_t replay_position, std::span<const MirroredBlob> blobs,
                                 std::span<const uint32_t> empty_zones) {
  for (; first_log_index_ < replay_position / geometry_.zone_size; ++first_log_index_) log_zones_.pop_front();
  for (Zone& zone : zones_) zone.has_checkpoint = false;
  for (const MirroredBlob& blob : blobs) {
    for (const BlobAddress* copy : {&blob.first, &blob.second}) {
      for (const DiskRange& range : copy->ranges)
        zones_[geometry_.GetZone(range.address)].has_checkpoint = true;
    }
  }
  for (const uint32_t zone : empty_zones) {
    if (!zones_[zone].IsReleasable()) continue;
    zones_[zone].state = State::kReleased;
    released_zones_.push_back(zone);
  }
  releasable_count_ = std::ranges::count_if(zones_, &Zone::IsReleasable);
  FreeUnpinnedZones();
}

void ZoneTable::FreeUnpinnedZones() {
  std::erase_if(released_zones_, [this](uint32_t zone) {
    if (zones_[zone].pin.use_count() > 1) return false;
    zones_[zone] = {.state = State::kFree};
    free_zones_.insert(zone);
    return true;
  });
}

void ZoneTable::RecordEviction(uint32_t zone) {
  zones_[zone].has_deletions = zones_[zone].has_evictions = true;
  evicted_zones_.insert(zone);
}

std::optional<uint32_t> ZoneTable::TakeEvictedZone() {
  constexpr uint64_t kZoneBytesPerLiveByte = 32;
  while (!evicted_zones_.empty()) {
    const uint32_t index = evicted_zones_.extract(evicted_zones_.begin()).value();
    const Zone& zone = zones_[index];
    if (zone.state == State::kClosed && zone.has_evictions && !zone.has_checkpoint && zone.live_bytes != 0 &&
        zone.live_bytes <= geometry_.zone_size / kZoneBytesPerLiveByte) {
      return index;
    }
  }
  return std::nullopt;
}

std::optional<uint32_t> ZoneTable::SelectVictim(uint64_t max_live_bytes, uint64_t page_range_overhead,
                                                bool is_needed) const {
  const auto zone_size = static_cast<double>(geometry_.zone_size);
  // The most zones that the log could fill before it needs a given one again.
  const double max_age = std::max(1.0, static_cast<double>(zones_.size()) - total_live_bytes_ / zone_size);
  std::optional<uint32_t> victim;
  double best_score = 0;
  for (uint32_t index = 0; index < zones_.size(); ++index) {
    const Zone& zone = zones_[index];
    if (zone.state != State::kClosed || zone.has_checkpoint || zone.live_bytes == 0 ||
        zone.live_bytes > max_live_bytes || (zone.has_evictions && !is_needed)) {
      continue;
    }
    const double copy_fraction = (zone.live_bytes + zone.page_range_count * page_range_overhead) / zone_size;
    double score = std::max(1 - copy_fraction, kMinGainFraction) / (2 * copy_fraction + kFixedCleaningCost);
    // What a deletion leaves of recent data is likely to be deleted soon too, which frees the zone for
    // nothing.
    if (zone.has_deletions && zone.end_log_index != 0) {
      const double age_fraction = std::min(1.0, (first_open_index_ - zone.end_log_index + 1) / max_age);
      score *= age_fraction * age_fraction;
    }
    if (score > best_score) {
      victim = index;
      best_score = score;
    }
  }
  return victim;
}

}  // namespace fairfs::store
