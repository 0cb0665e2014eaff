#include "store/cleaner.h"

#include <algorithm>
#include <functional>

#include "store/blob_reader.h"

namespace fairfs::store {
namespace {

constexpr size_t kScanRowCount = 4096;     // For one task of the executor.
constexpr size_t kMaxMoveCount = 1 << 18;  // A zone with more is cleaned in several runs.
constexpr uint64_t kMaxBatchBytes = 8 * kMiB;
constexpr uint64_t kMaxBatchSpan = 16 * kMiB;  // Blocked writers advance once for each batch.
constexpr uint64_t kMaxLogBatchBytes = 2 * kMiB;
// Bounds the unused end of a relocation zone. The log takes larger moves, since its frames span zones.
constexpr uint64_t kMinMovesPerZone = 8;
constexpr uint64_t kMaxReadGap = 16 * kKiB;
constexpr Duration kCheckpointPollInterval = 5ms;

}  // namespace

void Cleaner::CleanZone(uint32_t zone) {
  FAIRFS_CHECK(!is_running());
  victim_ = zone;
  victim_pin_ = zones_.GetPin(zone);
  scan_object_ = {};
  scan_offset_ = 0;
  next_move_index_ = cleaned_bytes_ = 0;
  is_copying_ = true;
  ScheduleStep(&Cleaner::ScanDirectory);
}

uint64_t Cleaner::GetCleanedBytes() const {
  // An empty zone is counted as releasable instead.
  return is_running() && zones_.GetLiveBytes(victim_) != 0 ? cleaned_bytes_ : 0;
}

void Cleaner::ScheduleStep(void (Cleaner::*step)()) {
  if (log_.failure()) return;
  if (controller_.IsCheckpointOverdue() || controller_.IsWritingSuperblock()) {
    context_.executor.ScheduleAfter(kCheckpointPollInterval,
                                    context_.lifetime.Guard([this, step] { ScheduleStep(step); }));
  } else {
    context_.executor.Post(context_.lifetime.Guard([this, step] { (this->*step)(); }));
  }
}

bool Cleaner::OccupiesVictim(const DirectoryEntry& entry) const {
  return std::ranges::binary_search(entry.zones, victim_, {}, &ZoneUsage::zone) ||
         entry.base.OverlapsZone(context_.geometry, victim_) ||
         entry.delta.OverlapsZone(context_.geometry, victim_);
}

void Cleaner::ScanDirectory() {
  const auto& rows = index_.objects().directory().rows();
  auto row = rows.lower_bound(scan_object_);
  for (size_t row_count = 0; row != rows.end() && moves_.size() < kMaxMoveCount; ++row) {
    if (++row_count > kScanRowCount) return ScheduleStep(&Cleaner::ScanDirectory);
    const uint64_t offset = row->first == scan_object_ ? scan_offset_ : 0;
    scan_object_ = row->first;
    scan_offset_ = kMaxFileSize;
    if (offset == kMaxFileSize || !OccupiesVictim(row->second)) continue;
    return index_.objects().LoadPage(row->first, [this, offset] {
      scan_offset_ = CollectMoves(scan_object_, offset);
      controller_.NotifyCleanerProgress();
      ScheduleStep(&Cleaner::ScanDirectory);
    });
  }
  std::ranges::sort(moves_, {}, [](const ObjectMove& element) { return element.move.source_address; });
  StartBatch();
}

uint64_t Cleaner::CollectMoves(const ObjectId& object, uint64_t offset) {
  ObjectIndex& objects = index_.objects();
  const ExtentMap* extents = objects.FindExtents(object);
  if (extents == nullptr) return kMaxFileSize;
  std::vector<Move> moves;
  const uint64_t end =
      extents->VisitExtents(offset, kMaxFileSize, kMaxExtentsPerTask, [&](const StoredExtent& extent) {
        if (!extent.has_blocks() || context_.geometry.GetZone(extent.address) != victim_) return;
        const DiskRange blocks = extent.GetBlocks();
        moves.push_back(
            {extent.offset - extent.head_length, blocks.address, static_cast<uint32_t>(blocks.length)});
      });
  std::ranges::sort(moves, {}, &Move::source_address);
  // Extents that share a block are copied together, so that the block is not duplicated.
  const size_t first_index = moves_.size();
  for (const Move& move : moves) {
    Move* last = moves_.size() == first_index ? nullptr : &moves_.back().move;
    if (last != nullptr && move.source_address < last->source_address + last->length) {
      last->length =
          std::max<uint64_t>(last->length, move.source_address + move.length - last->source_address);
    } else {
      moves_.push_back({object, move});
    }
  }
  objects.MovePage(object, victim_);
  return end;
}

void Cleaner::StartBatch() {
  if (next_move_index_ == moves_.size() || zones_.GetLiveBytes(victim_) == 0) {
    is_copying_ = false;
    return FinishIfIdle();
  }
  const Move first = moves_[next_move_index_].move;
  const uint64_t zone_size = context_.geometry.zone_size;
  if (first.length > destination_.remaining_bytes() && first.length <= zone_size / kMinMovesPerZone &&
      zones_.GetFreeBytes() != 0 && !controller_.IsWritingSuperblock() &&
      log_.GetAvailableBytes() >= controller_.GetCleanerReserve() + 2 * zone_size) {
    destination_.OpenNextZone();
  }
  const uint64_t max_bytes = first.length > destination_.remaining_bytes()
                                 ? kMaxLogBatchBytes
                                 : std::min(kMaxBatchBytes, destination_.remaining_bytes());
  batch_bytes_ = 0;
  for (; next_move_index_ < moves_.size(); ++next_move_index_) {
    const Move& move = moves_[next_move_index_].move;
    const bool fits =
        batch_bytes_ + move.length <= max_bytes && move.source_address < first.source_address + kMaxBatchSpan;
    if (!batch_.empty() && (!fits || batch_.size() == kMaxExtentsPerTask)) break;
    batch_.push_back(moves_[next_move_index_]);
    batch_bytes_ += move.length;
  }
  for (auto begin = batch_.begin(), end = begin; begin != batch_.end(); begin = end) {
    uint64_t end_address = 0;
    do {
      end_address = end->move.source_address + end->move.length;
    } while (++end != batch_.end() && end->move.source_address <= end_address + kMaxReadGap);
    ReadMoves({begin, end});
  }
}

void Cleaner::ReadMoves(std::span<ObjectMove> moves) {
  DiskRange range{moves.front().move.source_address, 0};
  for (const ObjectMove& element : moves) {
    range.length = std::max(range.length, element.move.source_address + element.move.length - range.address);
  }
  auto on_read = [this, moves, range](Result<Buffer> data) {
    --pending_read_count_;
    if (!data && moves.size() > 1) {
      for (ObjectMove& element : moves) ReadMoves({&element, 1});
      return;
    }
    if (!data) return SalvageMove(moves.front());
    for (ObjectMove& element : moves) {
      element.data = data->Slice(element.move.source_address - range.address, element.move.length);
    }
    if (pending_read_count_ == 0) WriteBatch();
  };
  ++pending_read_count_;
  context_.scheduler->ScheduleRead(controller_.GetCleanerJob(), range, context_.lifetime.Guard(on_read));
}

void Cleaner::SalvageMove(ObjectMove& element) {
  ++pending_read_count_;
  // The original checksums make reads of the unreadable blocks fail until they are repaired.
  SalvageRange(context_, controller_.GetCleanerJob(), {element.move.source_address, element.move.length},
               {.should_retry = true}, [this, &element](Result<Buffer> data) {
                 element.data = std::move(*data);
                 if (--pending_read_count_ == 0) WriteBatch();
               });
}

void Cleaner::WriteBatch() {
  if (log_.failure()) return;
  const Move& last = batch_.back().move;
  const uint64_t cleaned_bytes =
      last.source_address + last.length - context_.geometry.GetZoneAddress(victim_);
  const Buffer data = GatherMoves(batch_);

  const auto schedule_append = [this, data, cleaned_bytes](std::optional<uint64_t> address) {
    context_.scheduler->ScheduleAppend(controller_.GetCleanerJob(),
                                       address ? batch_.size() * sizeof(Move) : batch_bytes_,
                                       context_.lifetime.Guard([this, data, cleaned_bytes, address] {
                                         cleaned_bytes_ = cleaned_bytes;
                                         AppendBatch(address, data.view());
                                       }));
  };
  if (batch_bytes_ > destination_.remaining_bytes()) return schedule_append(std::nullopt);
  const uint64_t address = destination_.AllocateBytes(data.size());
  cleaned_bytes_ += batch_bytes_;
  context_.scheduler->ScheduleWrite(
      controller_.GetCleanerJob(), address, data, Durability::kFlushed,
      context_.lifetime.Guard([this, schedule_append, address](const Result<void>& result) {
        if (!result) return log_.SetFailure(result.error());
        schedule_append(address);
      }));
}

void Cleaner::AppendBatch(std::optional<uint64_t> destination_address, std::string_view data) {
  if (!AppendRelocations(batch_, destination_address, data, std::bind_front(&Cleaner::AppendEntry, this)))
    next_move_index_ = moves_.size();
  batch_.clear();
  controller_.NotifyCleanerProgress();
  ScheduleStep(&Cleaner::StartBatch);
}

bool Cleaner::AppendEntry(LogEntry entry, std::string_view payload) {
  Result<Frame> frame =
      log_.AppendFrame(std::move(entry), Buffer::CopyFrom(payload), controller_.GetCleanerReserve());
  if (!frame) return false;
  ++pending_frame_count_;
  index_.EnqueueFrame(std::move(*frame), [this](const Result<void>&) {
    --pending_frame_count_;
    FinishIfIdle();
  });
  return true;
}

void Cleaner::FinishIfIdle() {
  if (is_copying_ || pending_frame_count_ != 0) return;
  moves_ = {};
  victim_pin_.reset();
  destination_.CloseEarlierZones();
  controller_.NotifyCleanerProgress();
}

}  // namespace fairfs::store
