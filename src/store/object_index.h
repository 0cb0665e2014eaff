// The directory of all objects, which is always in memory, and the cache of their index pages.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "store/checkpointed_table.h"
#include "store/context.h"
#include "store/extent_map.h"
#include "store/zone_table.h"

namespace fairfs::store {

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
  BlobAddress page;              // Has no ranges from a change until a checkpoint has written the page.
  bool is_damaged = false;       // The page was lost. A damaged object has no zones and no page.
};

struct EncodedPage {
  ObjectId object;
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
  // Fails with kCorrupt if the object is damaged.
  Result<void> CheckIntact(const ObjectId& object) const;
  // Returns nullptr if the object is absent, is damaged or needs a load.
  const ExtentMap* FindExtents(const ObjectId& object);
  std::optional<ReadPlan> PlanRead(const ObjectId& object, uint64_t offset, uint64_t length);

  // These require that NeedsLoad is false. `ranges` are those of the frame's payload.
  Result<void> ApplyWrite(const WriteRecord& record, std::span<const DiskRange> ranges);
  Result<void> ApplyDiscard(const DiscardRecord& record);
  void ApplyRelocation(const Relocation& relocation, std::span<const DiskRange> ranges);
  // Makes the next checkpoint write the page again, which frees its present location.
  void MarkPageDirty(const ObjectId& object);

  // Removes the objects from `first` to `last` inclusive.
  void DropObjects(const ObjectId& first, const ObjectId& last);
  // Evicts clean pages, least recently used first, until the cache is within its limit.
  void EvictPages();

  // The pages stay in memory until SetPageAddress.
  std::vector<EncodedPage> TakeDirtyPages();
  // Reports that the result of TakeDirtyPages is durable. No effect if the object has changed since.
  void SetPageAddress(const ObjectId& object, const BlobAddress& address);
  // Returns the memory or the replay time that the dirty pages take, as a fraction of its limit.
  double GetDirtyFraction() const;

  Directory& directory() { return directory_; }
  const Directory& directory() const { return directory_; }
  // Validates the restored directory and adds its live bytes to the zones.
  Result<void> FinishRestore();

  uint64_t GetDataBytes() const { return data_bytes_; }  // In whole checksum blocks.
  uint64_t GetPageBytes() const { return page_bytes_; }  // Of all pages, clean or not, when encoded.
  uint64_t GetDirectoryBytes() const;                    // When encoded.

 private:
  enum class PageState : uint8_t { kClean, kDirty, kWriting };

  struct Page {
    ExtentMap extents;
    PageState state = PageState::kClean;
    std::list<ObjectId>::iterator lru_position;  // Valid while the page is clean.
  };

  // Lets `change` modify the object's extents, and then updates the totals. Creates an absent object.
  Result<void> ModifyObject(const ObjectId& object, uint64_t generation,
                            absl::FunctionRef<void(ExtentMap&, UsageObserver)> change);
  void AddDataUsage(DirectoryEntry& entry, uint64_t address, int64_t delta);
  void AddPageUsage(const BlobAddress& page, int64_t sign);
  // Adds the page to the cache's totals (`sign` is 1) or subtracts it (`sign` is -1).
  void UpdateCacheTotals(const Page& page, int64_t sign);
  // Frees the object's data and page.
  void ReleaseObject(const ObjectId& object, DirectoryEntry& entry);
  void StartLoad(const ObjectId& object);
  void FinishLoad(const ObjectId& object);
  void InstallPage(const ObjectId& object, DirectoryEntry& entry, const Result<std::string>& bytes);
  Result<ExtentMap> DecodePage(const DirectoryEntry& entry, std::string_view bytes) const;

  Context& context_;
  ZoneTable& zones_;
  const uint64_t cache_bytes_;
  Directory directory_;
  absl::flat_hash_map<ObjectId, Page> pages_;
  std::list<ObjectId> clean_pages_;  // Least recently used first.
  absl::btree_set<ObjectId> dirty_pages_;
  absl::flat_hash_map<ObjectId, std::vector<Task>> load_waiters_;
  bool is_notifying_waiters_ = false;

  uint64_t data_bytes_ = 0;
  uint64_t page_bytes_ = 0;
  uint64_t zone_usage_count_ = 0;
  uint64_t memory_bytes_ = 0;
  uint64_t dirty_memory_bytes_ = 0;
  uint64_t largest_dirty_page_bytes_ = 0;
  uint64_t replay_load_count_ = 0;  // The pages that a recovery would have to read.
};

}  // namespace fairfs::store
