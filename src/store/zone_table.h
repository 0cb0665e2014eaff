// The state and live bytes of each zone, and the mapping from log positions to disk addresses.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "store/format.h"

namespace fairfs::store {

// A zone is free, then open (for the log, the cleaner or chunks), then closed (all its records are applied).
// A checkpoint releases the closed zones without live bytes, and they are free again once they have no pin.
class ZoneTable {
 public:
  explicit ZoneTable(const Superblock& superblock);

  void AddLiveBytes(uint32_t zone, int64_t delta);
  // Counts the disk ranges of index pages and of their parity.
  void AddPageRanges(uint32_t zone, int64_t delta) { zones_[zone].page_range_count += delta; }
  // Reports that the zone has lost bytes to the deletion of an object.
  void RecordDeletion(uint32_t zone) { zones_[zone].has_deletions = true; }
  void RecordEviction(uint32_t zone);
  // Returns a zone that evictions have almost emptied, each at most once for each eviction.
  std::optional<uint32_t> TakeEvictedZone();
  uint64_t GetLiveBytes(uint32_t zone) const { return zones_[zone].live_bytes; }
  // False for a zone that the cleaner or chunks have filled, or that the log has left before Open.
  bool IsLogZone(uint32_t zone) const { return zones_[zone].end_log_index != 0; }
  // The zone is not reused while a copy of the result exists.
  const std::shared_ptr<void>& GetPin(uint32_t zone);

  uint64_t GetAddress(uint64_t position) const;
  // Returns the end of the last open zone.
  uint64_t GetLogEnd() const { return (first_log_index_ + log_zones_.size()) * geometry_.zone_size; }
  std::vector<uint32_t> ListLogZones() const { return {log_zones_.begin(), log_zones_.end()}; }
  // Opens free zones, in order of address, until the log reaches `position`. Returns false if it cannot.
  bool ExtendLog(uint64_t position);
  // Frees the log's zones that lie wholly past `position`. Returns false if there are none.
  bool ShortenLog(uint64_t position);
  void CloseZonesBefore(uint64_t position);
  // Opens the free zone that the log would reach last. Requires a free zone.
  uint32_t OpenZoneOutsideLog();
  // For chunks. Consecutive results are adjacent if possible, and near the log, which takes the seals.
  uint32_t OpenZoneAfterLog();
  void CloseZone(uint32_t zone);

  // Returns the closed zones without live bytes, including those with parts of the checkpoint.
  std::vector<uint32_t> ListEmptyZones() const;
  // Releases those of `empty_zones` that contain none of `blobs`, which make up the new checkpoint.
  void CommitCheckpoint(uint64_t replay_position, std::span<const MirroredBlob> blobs,
                        std::span<const uint32_t> empty_zones);
  void FreeUnpinnedZones();

  uint64_t GetFreeBytes() const { return free_zones_.size() * geometry_.zone_size; }
  // Returns the size of the zones that the next checkpoint releases.
  uint64_t GetReleasableBytes() const { return releasable_count_ * geometry_.zone_size; }
  // Returns the size of the released zones that still have a pin.
  uint64_t GetPinnedBytes() const { return released_zones_.size() * geometry_.zone_size; }
  // Returns the zone that is best to clean among the closed ones with 1 to `max_live_bytes` live bytes,
  // except those of the checkpoint. Moving a page's range takes `page_range_overhead` more bytes than it has.
  // Unless `is_needed`, a zone with evictions is left to the migration. See journal/cleaner.md.
  std::optional<uint32_t> SelectVictim(uint64_t max_live_bytes, uint64_t page_range_overhead,
                                       bool is_needed) const;

 private:
  enum class State : uint8_t { kFree, kOpen, kClosed, kReleased };

  struct Zone {
    uint64_t live_bytes = 0;
    uint64_t end_log_index = 0;  // Follows its log index. 0 outside the log, or if it is unknown.
    uint32_t page_range_count = 0;
    State state = State::kClosed;
    bool has_checkpoint = false;
    bool has_deletions = false;  // Since it was last free.
    bool has_evictions = false;  // Likewise.
    std::shared_ptr<void> pin;

    bool IsEmpty() const { return state == State::kClosed && live_bytes == 0; }
    bool IsReleasable() const { return IsEmpty() && !has_checkpoint; }
  };

  const Geometry geometry_;
  std::vector<Zone> zones_;
  absl::btree_set<uint32_t> free_zones_;
  std::vector<uint32_t> released_zones_;
  absl::btree_set<uint32_t> evicted_zones_;  // Since TakeEvictedZone has last looked at them.
  int64_t releasable_count_ = 0;
  uint64_t total_live_bytes_ = 0;
  // A log index is a log position divided by the zone size.
  std::deque<uint32_t> log_zones_;
  uint64_t first_log_index_;
  uint64_t first_open_index_;
  uint32_t next_zone_ = 0;
};

}  // namespace fairfs::store
