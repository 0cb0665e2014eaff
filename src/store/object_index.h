// The directory of all objects, which is always in memory, and the cache of their index pages.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <set>

#include "common/coroutine.h"
#include "store/checkpointed_table.h"
#include "store/context.h"
#include "store/extent_map.h"
#include "store/zone_table.h"

namespace fairfs::store {

// The frames of a page and of its parity.
inline constexpr uint64_t kPageFrameBytes = 2 * (sizeof(FrameHeader) + 8);

// Returns the most checkpoints that a pass over the tables may take.
uint32_t GetMaxPassStepCount(const Geometry& geometry);

struct ZoneUsage {
  uint32_t zone = 0;
  uint32_t bytes = 0;

  friend bool operator==(const ZoneUsage&, const ZoneUsage&) = default;
};

struct DirectoryEntry {
  uint64_t generation = 0;
  uint64_t data_end = 0;
  uint64_t data_bytes = 0;
  uint64_t digest = 0;
  std::vector<ZoneUsage> zones;  // In order of zone. Lets deletion free space without the page.
  // The page is a base and a delta, which has all changes since the base. Either may have no ranges while
  // the page is in memory and a checkpoint has yet to write it.
  BlobAddress base;
  BlobAddress delta;
  uint32_t delta_total_bytes = 0;  // The size of all deltas that were written for this base.
  ObjectDamage damage = ObjectDamage::kNone;

  // Such an object has no zones and no page.
  bool is_page_lost() const { return damage == ObjectDamage::kLostPage; }
};

struct EncodedPage {
  ObjectId object;
  bool is_delta = false;
  std::string bytes;
};

class ObjectIndex {
 public:
  using Directory = CheckpointedTable<ObjectId, DirectoryEntry>;

  ObjectIndex(Context& context, ZoneTable& zones, uint64_t cache_bytes)
      : context_(context), zones_(zones), cache_bytes_(cache_bytes) {}

  // Returns true if `object` has a page that is not in memory.
  bool NeedsLoad(const ObjectId& object) const;
  // Invokes `done`, never before the call returns, at a time when NeedsLoad is false.
  void LoadPage(const ObjectId& object, Task done);
  bool HasUnreadablePage(GroupId group) const;
  std::vector<ObjectId> ListDamagedObjects(ObjectDamage damage) const;
  // Fails with kCorrupt if the object is damaged.
  Result<void> CheckIntact(const ObjectId& object) const;
  // Returns nullptr if the object is absent, is damaged or needs a load.
  const ExtentMap* FindExtents(const ObjectId& object);
  std::optional<ReadPlan> PlanRead(const ObjectId& object, uint64_t offset, uint64_t length,
                                   size_t max_extent_count);

  // These require that NeedsLoad is false. `ranges` are those of the frame's payload.
  Result<void> ApplyWrite(const WriteRecord& record, std::span<const DiskRange> ranges);
  // Applies part of a hole of `record` that covers very many extents, from `offset` on, and advances
  // `offset`. Returns false once ApplyWrite has little left to remove.
  bool ApplyPartOfHole(const WriteRecord& record, uint64_t& offset);
  Result<void> ApplyDiscard(const DiscardRecord& record, bool is_eviction = false);
  void ApplyRelocation(const ObjectId& object, std::span<const Move> moves,
                       std::span<const DiskRange> ranges);
  // Makes the next checkpoint write the page again, which frees what it occupies in `zone`.
  void MovePage(const ObjectId& object, uint32_t zone);

  // Removes the objects from `first` to `last` inclusive.
  void DropObjects(const ObjectId& first, const ObjectId& last);
  // Evicts clean pages, least recently used first, until the cache is within its limit.
  void EvictPages();

  // The pages stay in memory until SetPageAddress.
  std::vector<EncodedPage> TakeDirtyPages();
  // Reports that an element of the result of TakeDirtyPages is durable.
  void SetPageAddress(const ObjectId& object, bool is_delta, const BlobAddress& address);
  // Returns the memory or the replay time that the dirty pages take, as a fraction of its limit.
  double GetDirtyFraction() const;

  // True if a dirty page has been restored from its parity, so that its stored form has no redundancy left.
  bool has_restored_pages() const { return has_restored_pages_; }

  Directory& directory() { return directory_; }
  const Directory& directory() const { return directory_; }
  // Validates the restored directory and adds its live bytes to the zones.
  Result<void> FinishRestore();

  uint64_t GetDataBytes() const { return data_bytes_; }  // In whole checksum blocks.
  uint64_t GetPageBytes() const { return page_bytes_; }  // Of all pages, clean or not, with parity.
  uint64_t GetDirectoryBytes() const;                    // When encoded.
  // Returns the space around the data and the pages that cleaning cannot free, because it would take as much.
  uint64_t GetUnreclaimableBytes() const;
  // Returns the bytes that checkpoints write beside each page: its row, and its share of the gap.
  uint64_t GetPageMoveOverhead() const;

 private:
  enum class PageState : uint8_t { kClean, kDirty, kWriting };

  struct Page {
    ExtentMap extents;
    PageState state = PageState::kClean;
    bool is_writing_base = false;
    uint64_t base_bytes = 0;                     // The size of the stored base, or 0.
    std::list<ObjectId>::iterator lru_position;  // Valid while the page is clean.
  };

  struct LoadedPage {
    ExtentMap extents;
    bool is_restored = false;  // As in BlobContents.
  };

  // Lets `change` modify the object's extents, and then updates the totals. Creates an absent object.
  Result<void> ModifyObject(const ObjectId& object, uint64_t generation,
                            absl::FunctionRef<void(ExtentMap&, UsageObserver)> change);
  // Makes the next checkpoint write the delta again, or the whole page if `is_base_included`.
  void RewritePage(const ObjectId& object, bool is_base_included);
  void SetDamage(const ObjectId& object, DirectoryEntry& entry, ObjectDamage damage);
  // Returns the space that each checkpoint leaves between its pages and those of the next one.
  uint64_t GetCheckpointGap() const;
  // Returns the number of stored pages that may change between two checkpoints.
  uint64_t GetReplayLoadLimit() const;
  double GetDirtyMemoryLimit() const;
  // Returns the number of small pages that cause a checkpoint.
  uint64_t GetPagesPerCheckpoint() const;
  void AddDataUsage(DirectoryEntry& entry, uint64_t address, int64_t delta);
  void AddPageUsage(const BlobAddress& blob, int64_t sign);
  // The zones of `blob` are released only by a checkpoint that no longer refers to it.
  void ReleaseBlob(BlobAddress& blob);
  void ReleaseBase(DirectoryEntry& entry, Page& page);
  // Releases the base of a dirty page that has shrunk, as by a truncation, so that it does not count as used.
  void ReleaseOversizedBase(DirectoryEntry& entry, Page& page);
  // Adds the page to the cache's totals (`sign` is 1) or subtracts it (`sign` is -1).
  void UpdateCacheTotals(const Page& page, int64_t sign);
  // Frees the object's data and page.
  void ReleaseObject(const ObjectId& object, DirectoryEntry& entry);
  Coroutine RunLoad(ObjectId object);
  void FinishLoad(const ObjectId& object);
  void InstallPage(const ObjectId& object, DirectoryEntry& entry, Result<LoadedPage> loaded);
  Coroutine ReadPage(DirectoryEntry entry, Callback<LoadedPage> done);
  // Frees the memory of `extents` in several tasks.
  void DestroyExtents(ExtentMap extents);
  auto Yield();

  Context& context_;
  ZoneTable& zones_;
  const uint64_t cache_bytes_;
  Directory directory_;
  absl::flat_hash_map<ObjectId, Page> pages_;
  std::list<ObjectId> clean_pages_;  // Least recently used first.
  // The pages larger than half the cache that were used last, and when. A copy or scrub visits such a page
  // many times, so while it is in use it neither counts against the cache nor is evicted.
  std::vector<std::pair<ObjectId, TimePoint>> large_pages_;
  absl::btree_set<ObjectId> dirty_pages_;
  absl::flat_hash_map<ObjectId, std::vector<Task>> load_waiters_;
  std::set<ObjectId> unreadable_pages_;  // Their loads are being retried.
  std::map<ObjectDamage, std::set<ObjectId>> damaged_objects_;
  bool is_notifying_waiters_ = false;
  bool has_restored_pages_ = false;

  uint64_t data_bytes_ = 0;
  uint64_t page_bytes_ = 0;
  uint64_t page_range_count_ = 0;
  uint64_t growing_page_count_ = 0;  // The pages whose rows gain ranges when they are written.
  uint64_t erased_row_count_ = 0;    // Since the last checkpoint.
  uint64_t zone_usage_count_ = 0;
  uint64_t memory_bytes_ = 0;
  uint64_t dirty_memory_bytes_ = 0;
  uint64_t largest_dirty_page_bytes_ = 0;
  uint64_t replay_load_count_ = 0;  // The pages that a recovery would have to read.
};

}  // namespace fairfs::store
