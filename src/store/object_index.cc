#include "store/object_index.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/checksum.h"
#include "store/blob_reader.h"
#include "store/page_parity.h"

namespace fairfs::store {
namespace {

constexpr uint64_t kPageMemoryOverhead = 192;
constexpr uint64_t kSmallPageMemoryBytes = 2 * kPageMemoryOverhead;  // With one extent.
constexpr uint64_t kEncodedKeySize = 17;
constexpr uint64_t kEncodedEntrySize = 57;  // Without zones and ranges.
constexpr uint64_t kTypicalPageRangeCount = 3;
constexpr uint64_t kReplayLoadLimit = 1024;  // About 5 s of seeks.
// Gaps between the pages of consecutive checkpoints may take this fraction of the disk.
constexpr uint64_t kGapSpaceDivisor = 32;
// Each step of a pass keeps a zone from being reused and costs a seek at restart.
constexpr uint32_t kZonesPerStep = 32;
constexpr uint32_t kMaxStepCount = 256;
// The frame of an object's write or relocation. It counts as live in each zone with data of the object.
constexpr int64_t kDataFrameBytes = 160;
constexpr double kMaxDirtyCacheFraction = 0.75;
// With a lower limit, the fixed cost of the checkpoints would exceed what the cleaner frees.
constexpr double kMinDirtyLimit = 256 * kKiB;
constexpr uint64_t kMinBaseToDeltaRatio = 4;
constexpr uint64_t kSmallDeltaBytes = 56;  // With one extent.
constexpr uint64_t kIndexReserveFactor =
    8;  // Covers the reserves for checkpoints, once all pages have parity.
constexpr size_t kMaxLargePageCount = 2;
constexpr Duration kLargePageTimeout = 10s;

// Returns the change that was made. It differs from `delta` only if a page with a valid checksum has
// extents whose blocks overlap, which must not abort the process.
int64_t AddZoneUsage(std::vector<ZoneUsage>& zones, uint32_t zone, int64_t delta) {
  auto usage = std::ranges::lower_bound(zones, zone, {}, &ZoneUsage::zone);
  if (usage == zones.end() || usage->zone != zone) usage = zones.insert(usage, {zone, 0});
  delta = std::max(delta, -int64_t{usage->bytes});
  usage->bytes += delta;
  if (usage->bytes == 0) zones.erase(usage);
  return delta;
}

// In a replay the record may have been acknowledged, so `entry` must no longer describe the content before
// it.
void ApplyWriteToLostPage(const WriteRecord& record, DirectoryEntry& entry) {
  for (const Piece& piece : record.pieces) {
    entry.digest = MixBits(entry.digest + 1);
    if (!piece.extent.is_hole) {
      entry.data_end = std::max(entry.data_end, piece.extent.end());
    } else if (piece.extent.end() == kMaxFileSize && record.generation > entry.generation) {
      entry.data_end = std::min(entry.data_end, piece.extent.offset);
    }
  }
}

}  // namespace

uint32_t GetMaxPassStepCount(const Geometry& geometry) {
  return std::clamp(geometry.zone_count / kZonesPerStep, 1U, kMaxStepCount);
}

bool ObjectIndex::NeedsLoad(const ObjectId& object) const {
  if (pages_.contains(object)) return false;
  const auto row = directory_.rows().find(object);
  return row != directory_.rows().end() && !row->second.is_page_lost();
}

void ObjectIndex::LoadPage(const ObjectId& object, Task done) {
  std::vector<Task>& waiters = load_waiters_[object];
  waiters.push_back(std::move(done));
  if (waiters.size() == 1)
    context_.executor.Post(context_.lifetime.Guard([this, object] { RunLoad(object); }));
}

bool ObjectIndex::HasUnreadablePage(GroupId group) const {
  const auto object = unreadable_pages_.lower_bound({group});
  return object != unreadable_pages_.end() && object->group == group;
}

std::vector<ObjectId> ObjectIndex::ListDamagedObjects(ObjectDamage damage) const {
  const auto objects = damaged_objects_.find(damage);
  if (objects == damaged_objects_.end()) return {};
  return {objects->second.begin(), objects->second.end()};
}

void ObjectIndex::SetDamage(const ObjectId& object, DirectoryEntry& entry, ObjectDamage damage) {
  if (entry.damage == damage) return;
  damaged_objects_[entry.damage].erase(object);
  entry.damage = damage;
  if (damage != ObjectDamage::kNone) damaged_objects_[damage].insert(object);
}

auto ObjectIndex::Yield() {
  return AwaitTask(
      [this](Task resume) { context_.executor.Post(context_.lifetime.Guard(std::move(resume))); });
}

Coroutine ObjectIndex::RunLoad(ObjectId object) {
  uint32_t retry_count = 0;
  TimePoint first_error_time;
  while (NeedsLoad(object)) {
    const DirectoryEntry entry = directory_.rows().at(object);
    std::vector<std::shared_ptr<void>> pins;
    for (const BlobAddress* blob : {&entry.base, &entry.delta}) {
      for (const DiskRange& range : blob->ranges)
        pins.push_back(zones_.GetPin(context_.geometry.GetZone(range.address)));
    }
    Result<LoadedPage> loaded =
        co_await AwaitCallback<LoadedPage>([&](auto resume) { ReadPage(entry, std::move(resume)); });
    if (retry_count == 0) first_error_time = context_.executor.GetTime();
    if (!loaded && loaded.error().code != ErrorCode::kCorrupt &&
        !HasExhaustedReadRetries(retry_count++, context_.executor.GetTime() - first_error_time)) {
      unreadable_pages_.insert(object);
      co_await AwaitTask([this](Task resume) {
        context_.executor.ScheduleAfter(kReadRetryInterval, context_.lifetime.Guard(std::move(resume)));
      });
      continue;
    }
    // The object may have been dropped, and even created again, during the reads.
    DirectoryEntry* current = NeedsLoad(object) ? &directory_.rows().at(object) : nullptr;
    if (current != nullptr && current->base == entry.base && current->delta == entry.delta) {
      InstallPage(object, *current, std::move(loaded));
    } else if (loaded) {
      DestroyExtents(std::move(loaded->extents));
    }
  }
  unreadable_pages_.erase(object);
  FinishLoad(object);
}

void ObjectIndex::FinishLoad(const ObjectId& object) {
  std::vector<Task> waiters = std::move(load_waiters_.extract(object).mapped());
  is_notifying_waiters_ = true;
  for (Task& waiter : waiters) waiter();
  is_notifying_waiters_ = false;
  EvictPages();
}

void ObjectIndex::InstallPage(const ObjectId& object, DirectoryEntry& entry, Result<LoadedPage> loaded) {
  if (loaded) {
    Page& page = pages_[object];
    page.extents = std::move(loaded->extents);
    page.base_bytes = entry.base.GetSize();
    page.lru_position = clean_pages_.insert(clean_pages_.end(), object);
    UpdateCacheTotals(page, 1);
    if (loaded->is_restored) {
      spdlog::warn("restored the index page of group {} file {} segment {} from its parity", object.group,
                   object.file, object.segment);
      has_restored_pages_ = true;
    }
    // A page of format 1 gains its parity now, unless that would use the reserves of a full disk.
    const bool should_add_parity = entry.base.GetParityRanges().empty() &&
                                   data_bytes_ + kIndexReserveFactor * (page_bytes_ + GetDirectoryBytes()) <
                                       context_.geometry.GetTotalBytes();
    if (loaded->is_restored || should_add_parity) RewritePage(object, /*is_base_included=*/true);
    return;
  }
  spdlog::error("lost the index page of group {} file {} segment {}: {}", object.group, object.file,
                object.segment, loaded.error().message);
  ReleaseObject(object, entry);
  SetDamage(object, entry, ObjectDamage::kLostPage);
}

Coroutine ObjectIndex::ReadPage(DirectoryEntry entry, Callback<LoadedPage> done) {
  const Result<BlobContents> base = co_await AwaitCallback<BlobContents>(
      [&](auto resume) { ReadBlob(context_, entry.base, std::move(resume)); });
  if (!base) co_return done(ForwardError(base));
  const Result<BlobContents> delta = co_await AwaitCallback<BlobContents>(
      [&](auto resume) { ReadBlob(context_, entry.delta, std::move(resume)); });
  if (!delta) co_return done(ForwardError(delta));
  std::vector<ZoneUsage> zones;
  const auto add_usage = [&](uint64_t address, int64_t bytes) {
    AddZoneUsage(zones, context_.geometry.GetZone(address), bytes);
  };
  ExtentMap::PageDecoder decoder(base->bytes, delta->bytes, context_.geometry);
  while (true) {
    const Result<bool> is_complete = decoder.DecodeSomeExtents(add_usage);
    if (!is_complete) co_return done(ForwardError(is_complete));
    if (*is_complete) break;
    co_await Yield();
  }
  if (decoder.map().digest() != entry.digest || zones != entry.zones) {
    co_return done(
        MakeError(ErrorCode::kCorrupt, "the digest or the zone usage differs from the directory entry"));
  }
  done(LoadedPage{std::move(decoder.map()), base->is_restored || delta->is_restored});
}

void ObjectIndex::DestroyExtents(ExtentMap extents) {
  if (extents.DestroySomeExtents()) return;
  context_.executor.Post(context_.lifetime.Guard(
      [this, extents = std::move(extents)]() mutable { DestroyExtents(std::move(extents)); }));
}

Result<void> ObjectIndex::CheckIntact(const ObjectId& object) const {
  const auto row = directory_.rows().find(object);
  if (row == directory_.rows().end() || !row->second.is_page_lost()) return {};
  return MakeError(ErrorCode::kCorrupt, "the index page of group {} file {} segment {} is damaged",
                   object.group, object.file, object.segment);
}

const ExtentMap* ObjectIndex::FindExtents(const ObjectId& object) {
  const auto found = pages_.find(object);
  if (found == pages_.end()) return nullptr;
  Page& page = found->second;
  if (page.state == PageState::kClean)
    clean_pages_.splice(clean_pages_.end(), clean_pages_, page.lru_position);
  if (page.extents.size() > kMaxExtentsPerTask && page.extents.GetMemoryBytes() > cache_bytes_ / 2) {
    std::erase_if(large_pages_, [&](const auto& entry) { return entry.first == object; });
    if (large_pages_.size() == kMaxLargePageCount) large_pages_.erase(large_pages_.begin());
    large_pages_.emplace_back(object, context_.executor.GetTime());
  }
  return &page.extents;
}

std::optional<ReadPlan> ObjectIndex::PlanRead(const ObjectId& object, uint64_t offset, uint64_t length,
                                              size_t max_extent_count) {
  ReadPlan plan{object, offset, length};
  const ExtentMap* extents = FindExtents(object);
  if (extents == nullptr) return directory_.rows().contains(object) ? std::nullopt : std::optional(plan);

  const uint64_t end = offset + std::min(length, UINT64_MAX - offset);
  absl::InlinedVector<std::shared_ptr<void>, 1> pins;
  const uint64_t plan_end =
      extents->VisitExtents(offset, end, max_extent_count, [&](const StoredExtent& stored) {
        const StoredExtent part = stored.Slice(offset, end);
        plan.extents.push_back({{part.offset, part.length, part.version, part.is_hole()},
                                part.has_blocks() ? part.GetBlocks() : DiskRange{},
                                part.head_length,
                                part.checksums});
        if (!part.has_blocks()) return;
        const std::shared_ptr<void>& pin = zones_.GetPin(context_.geometry.GetZone(part.address));
        if (pins.empty() || pins.back() != pin) pins.push_back(pin);
      });
  if (plan_end != end) plan.length = plan_end - offset;
  if (pins.size() == 1) {
    plan.pin = std::move(pins.front());
  } else if (!pins.empty()) {
    plan.pin = std::make_shared<decltype(pins)>(std::move(pins));
  }
  return plan;
}

Result<void> ObjectIndex::ApplyWrite(const WriteRecord& record, std::span<const DiskRange> ranges) {
  if (const auto row = directory_.rows().find(record.object);
      row != directory_.rows().end() && row->second.is_page_lost()) {
    ApplyWriteToLostPage(record, row->second);
  }
  return ModifyObject(record.object, record.generation, [&](ExtentMap& extents, UsageObserver observer) {
    auto range = ranges.begin();
    for (const auto& [extent, checksums] : record.pieces) {
      if (checksums.empty()) {
        extents.Write({extent.offset, extent.length, extent.is_hole ? 0 : kLostAddress, extent.version},
                      observer);
        continue;
      }
      for (uint64_t skipped = 0; skipped < extent.length; skipped += range->length, ++range) {
        StoredExtent part{extent.offset + skipped, range->length, range->address, extent.version};
        const auto first = checksums.begin() + skipped / kChecksumBlockSize;
        part.checksums.assign(first, first + DivideRoundingUp(range->length, kChecksumBlockSize));
        extents.Write(std::move(part), observer);
      }
    }
  });
}

bool ObjectIndex::ApplyPartOfHole(const WriteRecord& record, uint64_t& offset) {
  for (const Piece& piece : record.pieces) {
    const Extent& hole = piece.extent;
    if (!hole.is_hole) continue;
    const ExtentMap* extents = FindExtents(record.object);
    if (extents == nullptr || extents->size() <= kMaxExtentsPerTask) return false;
    const uint64_t begin = std::max(offset, hole.offset);
    const uint64_t end =
        extents->VisitExtents(begin, hole.end(), kMaxExtentsPerTask, [](const StoredExtent&) {});
    if (end == hole.end()) continue;
    FAIRFS_CHECK(ModifyObject(record.object, 0, [&](ExtentMap& map, UsageObserver observer) {
      map.Write({.offset = begin, .length = end - begin, .version = hole.version}, observer);
    }));
    offset = end;
    return true;
  }
  return false;
}

Result<void> ObjectIndex::ApplyDiscard(const DiscardRecord& record, bool is_eviction) {
  if (!directory_.rows().contains(record.object)) return {};
  return ModifyObject(record.object, 0, [&](ExtentMap& extents, UsageObserver observer) {
    const auto release = [&](uint64_t address, int64_t delta) {
      if (is_eviction) zones_.RecordEviction(context_.geometry.GetZone(address));
      observer(address, delta);
    };
    for (const Extent& extent : record.extents) extents.Discard(extent, release);
  });
}

void ObjectIndex::ApplyRelocation(const ObjectId& object, std::span<const Move> moves,
                                  std::span<const DiskRange> ranges) {
  if (!pages_.contains(object)) return;
  FAIRFS_CHECK(ModifyObject(object, 0, [&](ExtentMap& extents, UsageObserver observer) {
    auto range = ranges.begin();
    for (const Move& move : moves) {
      for (uint64_t skipped = 0; skipped < move.length; skipped += range->length, ++range) {
        const Move part{move.offset + skipped, move.source_address + skipped,
                        static_cast<uint32_t>(range->length)};
        extents.Relocate(part, range->address, observer);
      }
    }
  }));
}

void ObjectIndex::MovePage(const ObjectId& object, uint32_t zone) {
  const DirectoryEntry& entry = directory_.rows().at(object);
  const bool is_base_in_zone = entry.base.OverlapsZone(context_.geometry, zone);
  if (is_base_in_zone || entry.delta.OverlapsZone(context_.geometry, zone))
    RewritePage(object, is_base_in_zone);
}

void ObjectIndex::RewritePage(const ObjectId& object, bool is_base_included) {
  FAIRFS_CHECK(ModifyObject(object, 0, [&](ExtentMap&, UsageObserver) {
    if (is_base_included) ReleaseBase(directory_.rows().at(object), pages_.at(object));
  }));
}

Result<void> ObjectIndex::ModifyObject(const ObjectId& object, uint64_t generation,
                                       absl::FunctionRef<void(ExtentMap&, UsageObserver)> change) {
  const auto [row, is_new] = directory_.rows().try_emplace(object);
  DirectoryEntry& entry = row->second;
  entry.generation = std::max(entry.generation, generation);
  if (entry.is_page_lost()) {
    directory_.MarkChanged(object);
    return CheckIntact(object);
  }
  Page& page = is_new ? pages_[object] : pages_.at(object);
  if (!is_new) UpdateCacheTotals(page, -1);
  if (page.state != PageState::kDirty) {
    if (!is_new && page.state == PageState::kClean) clean_pages_.erase(page.lru_position);
    if (!is_new) ++replay_load_count_;
    ReleaseBlob(entry.delta);
    page.state = PageState::kDirty;
    dirty_pages_.insert(object);
    directory_.MarkChanged(object);
  }
  change(page.extents, [&](uint64_t address, int64_t delta) { AddDataUsage(entry, address, delta); });
  ReleaseOversizedBase(entry, page);
  UpdateCacheTotals(page, 1);
  largest_dirty_page_bytes_ = std::max(largest_dirty_page_bytes_, page.extents.GetMemoryBytes());
  entry.data_end = page.extents.GetDataEnd();
  entry.data_bytes = page.extents.data_bytes();
  entry.digest = page.extents.digest();
  SetDamage(object, entry, page.extents.has_lost_pieces() ? ObjectDamage::kLostPieces : ObjectDamage::kNone);
  return {};
}

void ObjectIndex::AddDataUsage(DirectoryEntry& entry, uint64_t address, int64_t delta) {
  const uint32_t zone = context_.geometry.GetZone(address);
  const int64_t old_zone_count = std::ssize(entry.zones);
  delta = AddZoneUsage(entry.zones, zone, delta);
  const int64_t zone_count_delta = std::ssize(entry.zones) - old_zone_count;
  zone_usage_count_ += zone_count_delta;
  zones_.AddLiveBytes(zone, delta + zone_count_delta * kDataFrameBytes);
  data_bytes_ += delta;
}

void ObjectIndex::AddPageUsage(const BlobAddress& blob, int64_t sign) {
  page_range_count_ += sign * blob.ranges.size();
  for (const DiskRange& range : blob.ranges) {
    if (range.length == 0) continue;
    const uint32_t zone = context_.geometry.GetZone(range.address);
    zones_.AddPageRanges(zone, sign);
    zones_.AddLiveBytes(zone, sign * static_cast<int64_t>(range.length + kPageFrameBytes / 2));
    page_bytes_ += sign * range.length;
  }
}

void ObjectIndex::ReleaseBlob(BlobAddress& blob) { AddPageUsage(std::exchange(blob, {}), -1); }

void ObjectIndex::ReleaseBase(DirectoryEntry& entry, Page& page) {
  ReleaseBlob(entry.base);
  entry.delta_total_bytes = 0;
  page.base_bytes = 0;
}

void ObjectIndex::ReleaseOversizedBase(DirectoryEntry& entry, Page& page) {
  const uint64_t encoded_bytes = page.extents.GetEncodedBytes();
  if (page.base_bytes > 2 * (encoded_bytes + GetParitySize(encoded_bytes)) + kBlockSize)
    ReleaseBase(entry, page);
}

void ObjectIndex::UpdateCacheTotals(const Page& page, int64_t sign) {
  const uint64_t size = page.extents.GetMemoryBytes() + kPageMemoryOverhead;
  memory_bytes_ += sign * size;
  if (page.state == PageState::kDirty) dirty_memory_bytes_ += sign * size;
  const uint64_t encoded_bytes =
      page.extents.GetEncodedBytes() + GetParitySize(page.extents.GetEncodedBytes());
  if (page.state == PageState::kClean) return;
  page_bytes_ += sign * (encoded_bytes - std::min(encoded_bytes, page.base_bytes));
  if (page.base_bytes == 0 || page.extents.GetEncodedBytes() > kMinBaseToDeltaRatio * kSmallDeltaBytes)
    growing_page_count_ += sign;
}

void ObjectIndex::ReleaseObject(const ObjectId& object, DirectoryEntry& entry) {
  for (const ZoneUsage& usage : entry.zones) {
    zones_.AddLiveBytes(usage.zone, -(usage.bytes + kDataFrameBytes));
    zones_.RecordDeletion(usage.zone);
    data_bytes_ -= usage.bytes;
  }
  zone_usage_count_ -= entry.zones.size();
  entry.zones = {};
  ReleaseBlob(entry.base);
  ReleaseBlob(entry.delta);
  directory_.MarkChanged(object);
  const auto page = pages_.find(object);
  if (page == pages_.end()) return;
  UpdateCacheTotals(page->second, -1);
  if (page->second.state == PageState::kClean) clean_pages_.erase(page->second.lru_position);
  dirty_pages_.erase(object);
  DestroyExtents(std::move(page->second.extents));
  pages_.erase(page);
}

void ObjectIndex::DropObjects(const ObjectId& first, const ObjectId& last) {
  auto& rows = directory_.rows();
  for (auto row = rows.lower_bound(first); row != rows.end() && row->first <= last; row = rows.erase(row)) {
    ReleaseObject(row->first, row->second);
    SetDamage(row->first, row->second, ObjectDamage::kNone);
    ++erased_row_count_;
  }
}

void ObjectIndex::EvictPages() {
  if (is_notifying_waiters_ || memory_bytes_ <= cache_bytes_ || clean_pages_.empty()) return;
  std::erase_if(large_pages_, [&](const auto& entry) {
    return context_.executor.GetTime() - entry.second > kLargePageTimeout || !pages_.contains(entry.first);
  });
  uint64_t max_bytes = cache_bytes_;
  for (const auto& [object, use_time] : large_pages_) max_bytes += pages_.at(object).extents.GetMemoryBytes();
  // The most recent page stays, so that an object larger than the cache is not read for each access.
  for (auto object = clean_pages_.begin();
       memory_bytes_ > max_bytes && std::next(object) != clean_pages_.end();) {
    if (std::ranges::any_of(large_pages_, [&](const auto& entry) { return entry.first == *object; })) {
      ++object;
      continue;
    }
    const auto page = pages_.find(*object);
    UpdateCacheTotals(page->second, -1);
    DestroyExtents(std::move(page->second.extents));
    pages_.erase(page);
    object = clean_pages_.erase(object);
  }
}

std::vector<EncodedPage> ObjectIndex::TakeDirtyPages() {
  std::vector<EncodedPage> encoded_pages;
  encoded_pages.reserve(dirty_pages_.size());
  for (const ObjectId& object : dirty_pages_) {
    Page& page = pages_.at(object);
    DirectoryEntry& entry = directory_.rows().at(object);
    UpdateCacheTotals(page, -1);
    page.state = PageState::kWriting;
    // A delta costs a seek for each load. A new base is cheaper once the deltas have cost as much as one.
    std::string bytes = page.base_bytes == 0 ? std::string() : page.extents.EncodeDelta();
    const uint64_t base_size = std::min<uint64_t>(page.extents.GetEncodedBytes(), UINT32_MAX);
    const bool is_delta = page.base_bytes != 0 && bytes.size() * kMinBaseToDeltaRatio < base_size &&
                          entry.delta_total_bytes + bytes.size() < base_size;
    if (is_delta) {
      entry.delta_total_bytes += bytes.size();
    } else {
      ReleaseBase(entry, page);
      bytes = page.extents.EncodeBase();
      page.is_writing_base = true;
    }
    UpdateCacheTotals(page, 1);
    encoded_pages.push_back({object, is_delta, std::move(bytes)});
  }
  dirty_pages_.clear();
  dirty_memory_bytes_ = 0;
  largest_dirty_page_bytes_ = 0;
  replay_load_count_ = 0;
  erased_row_count_ = 0;
  has_restored_pages_ = false;
  return encoded_pages;
}

void ObjectIndex::SetPageAddress(const ObjectId& object, bool is_delta, const BlobAddress& address) {
  const auto found = pages_.find(object);
  if (found == pages_.end()) return;
  Page& page = found->second;
  // A page that has changed again can use the new base, but not the new delta.
  if (page.state != PageState::kWriting && !page.is_writing_base) return;
  UpdateCacheTotals(page, -1);
  DirectoryEntry& entry = directory_.rows().at(object);
  (is_delta ? entry.delta : entry.base) = address;
  entry.zones.shrink_to_fit();
  AddPageUsage(address, 1);
  page.base_bytes = entry.base.GetSize();
  page.is_writing_base = false;
  if (page.state == PageState::kWriting) {
    page.state = PageState::kClean;
    page.lru_position = clean_pages_.insert(clean_pages_.end(), object);
  } else {
    ReleaseOversizedBase(entry, page);
  }
  UpdateCacheTotals(page, 1);
}

double ObjectIndex::GetDirtyFraction() const {
  // Without the exception, one page larger than the cache would cause a checkpoint for each write.
  const uint64_t dirty_bytes = dirty_memory_bytes_ - std::min(dirty_memory_bytes_, largest_dirty_page_bytes_);
  return std::max(dirty_bytes / GetDirtyMemoryLimit(),
                  static_cast<double>(replay_load_count_) / GetReplayLoadLimit());
}

double ObjectIndex::GetDirtyMemoryLimit() const {
  return std::max(cache_bytes_ * kMaxDirtyCacheFraction, kMinDirtyLimit);
}

// The gap is a step of the pass, in two copies. To clean a zone with one, the cleaner needs another
// checkpoint.
uint64_t ObjectIndex::GetCheckpointGap() const {
  return std::min(2 * GetDirectoryBytes() / GetMaxPassStepCount(context_.geometry),
                  context_.geometry.zone_size);
}

uint64_t ObjectIndex::GetReplayLoadLimit() const {
  const uint64_t gap_space_bytes = context_.geometry.GetTotalBytes() / kGapSpaceDivisor;
  return std::max(kReplayLoadLimit, directory_.rows().size() * GetCheckpointGap() / gap_space_bytes);
}

uint64_t ObjectIndex::GetPagesPerCheckpoint() const {
  return std::min(GetReplayLoadLimit(), static_cast<uint64_t>(GetDirtyMemoryLimit()) / kSmallPageMemoryBytes);
}

uint64_t ObjectIndex::GetUnreclaimableBytes() const {
  return zone_usage_count_ * kDataFrameBytes +
         directory_.rows().size() * GetCheckpointGap() / GetPagesPerCheckpoint();
}

uint64_t ObjectIndex::GetPageMoveOverhead() const {
  return 2 * GetDirectoryBytes() / std::max<uint64_t>(directory_.rows().size(), 1) +
         GetCheckpointGap() / GetPagesPerCheckpoint();
}

Result<void> ObjectIndex::FinishRestore() {
  const Geometry& geometry = context_.geometry;
  for (const auto& [object, entry] : directory_.rows()) {
    const bool has_valid_zones = std::ranges::all_of(entry.zones, [&](const ZoneUsage& usage) {
      return usage.zone < geometry.zone_count && usage.bytes <= geometry.zone_size;
    });
    if (!has_valid_zones || !std::ranges::is_sorted(entry.zones, {}, &ZoneUsage::zone) ||
        !entry.base.IsValid(geometry) || !entry.delta.IsValid(geometry) ||
        entry.is_page_lost() != entry.base.ranges.empty() || (entry.is_page_lost() && !entry.zones.empty())) {
      return MakeError(ErrorCode::kCorrupt, "invalid directory entry for group {} file {} segment {}",
                       object.group, object.file, object.segment);
    }
    for (const ZoneUsage& usage : entry.zones) {
      zones_.AddLiveBytes(usage.zone, usage.bytes + kDataFrameBytes);
      data_bytes_ += usage.bytes;
    }
    zone_usage_count_ += entry.zones.size();
    AddPageUsage(entry.base, 1);
    AddPageUsage(entry.delta, 1);
    if (entry.damage != ObjectDamage::kNone) damaged_objects_[entry.damage].insert(object);
  }
  return {};
}

uint64_t ObjectIndex::GetDirectoryBytes() const {
  const uint64_t range_count = page_range_count_ + growing_page_count_ * kTypicalPageRangeCount;
  return directory_.rows().size() * (kEncodedKeySize + kEncodedEntrySize) + range_count * sizeof(DiskRange) +
         zone_usage_count_ * sizeof(ZoneUsage) + erased_row_count_ * kEncodedKeySize;
}

}  // namespace fairfs::store
