#include "store/cleaner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "common/checksum.h"

namespace fairfs::store {
namespace {

constexpr size_t kScanRowCount = 4096;     // For one task of the executor.
constexpr size_t kMaxMoveCount = 1 << 18;  // A zone with more is cleaned in several runs.
constexpr uint64_t kWindowSize = 2 * kMiB;
constexpr Duration kCheckpointPollInterval = 5ms;

}  // namespace

void Cleaner::CleanZone(uint32_t zone) {
  FAIRFS_CHECK(!is_running());
  victim_ = zone;
  victim_pin_ = zones_.GetPin(zone);
  last_scanned_object_.reset();
  next_move_index_ = single_read_end_index_ = cleaned_bytes_ = 0;
  is_copying_ = true;
  ScheduleStep(&Cleaner::ScanDirectory);
}

uint64_t Cleaner::GetCleanedBytes() const {
  // An empty zone is counted as releasable instead.
  return is_running() && zones_.GetLiveBytes(victim_) != 0 ? cleaned_bytes_ : 0;
}

void Cleaner::ScheduleStep(void (Cleaner::*step)()) {
  if (log_.failure()) return;
  if (controller_.IsCheckpointOverdue()) {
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
  auto row = last_scanned_object_ ? rows.upper_bound(*last_scanned_object_) : rows.begin();
  for (size_t row_count = 0; row != rows.end() && moves_.size() < kMaxMoveCount; ++row) {
    if (++row_count > kScanRowCount) return ScheduleStep(&Cleaner::ScanDirectory);
    last_scanned_object_ = row->first;
    if (!OccupiesVictim(row->second)) continue;
    return index_.objects().LoadPage(row->first, [this, object = row->first] {
      CollectMoves(object);
      controller_.NotifyCleanerProgress();
      ScheduleStep(&Cleaner::ScanDirectory);
    });
  }
  std::ranges::sort(moves_, {}, [](const ObjectMove& element) { return element.move.source_address; });
  ReadWindow();
}

void Cleaner::CollectMoves(const ObjectId& object) {
  ObjectIndex& objects = index_.objects();
  const ExtentMap* extents = objects.FindExtents(object);
  if (extents == nullptr) return;
  std::vector<Move> moves;
  extents->VisitExtents(0, kMaxFileSize, [&](const StoredExtent& extent) {
    if (extent.is_hole() || context_.geometry.GetZone(extent.address) != victim_) return;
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
}

void Cleaner::ReadWindow() {
  if (next_move_index_ == moves_.size() || zones_.GetLiveBytes(victim_) == 0) {
    is_copying_ = false;
    return FinishIfIdle();
  }
  DiskRange window{moves_[next_move_index_].move.source_address, 0};
  uint64_t live_bytes = 0;
  size_t end_index = next_move_index_;
  do {
    const Move& move = moves_[end_index++].move;
    window.length = std::max(window.length, move.source_address + move.length - window.address);
    live_bytes += move.length;
  } while (end_index < moves_.size() && next_move_index_ >= single_read_end_index_ &&
           moves_[end_index].move.source_address + moves_[end_index].move.length <=
               window.address + kWindowSize);

  auto on_read = [this, end_index, window, live_bytes](Result<Buffer> data) {
    if (!data && end_index - next_move_index_ > 1) {
      single_read_end_index_ = end_index;
      return ReadWindow();
    }
    if (!data) {
      // The original checksums make reads of the zeros fail until the range is repaired.
      spdlog::error("cleaner lost {} bytes at address {}: {}", window.length, window.address,
                    data.error().message);
      data = Buffer::Allocate(window.length);
      std::memset(data->data(), 0, window.length);
    }
    context_.scheduler->ScheduleAppend(controller_.GetCleanerJob(), live_bytes,
                                       context_.lifetime.Guard([this, end_index, window, bytes = *data] {
                                         AppendWindow(end_index, window, bytes);
                                       }));
  };
  context_.scheduler->ScheduleRead(controller_.GetCleanerJob(), window, context_.lifetime.Guard(on_read));
}

void Cleaner::AppendWindow(size_t end_index, DiskRange window, const Buffer& data) {
  const auto moves = std::span(moves_).subspan(next_move_index_, end_index - next_move_index_);
  std::ranges::sort(moves, {}, [](const ObjectMove& element) {
    return std::tuple(element.object, element.move.offset, element.move.source_address);
  });
  next_move_index_ = end_index;
  cleaned_bytes_ = window.address + window.length - context_.geometry.GetZoneAddress(victim_);

  std::string payload;
  for (auto next = moves.begin(); next != moves.end();) {
    Relocation relocation{next->object};
    payload.clear();
    do {
      relocation.moves.push_back(next->move);
      payload.append(data.view().substr(next->move.source_address - window.address, next->move.length));
    } while (++next != moves.end() && next->object == relocation.object &&
             payload.size() + next->move.length <= kMaxStripeUnit);
    if (!AppendRelocation(std::move(relocation), payload)) {
      next_move_index_ = moves_.size();
      break;
    }
  }
  controller_.NotifyCleanerProgress();
  ScheduleStep(&Cleaner::ReadWindow);
}

bool Cleaner::AppendRelocation(Relocation relocation, std::string_view payload) {
  relocation.payload_checksum = ComputeChecksum(payload);
  Result<Frame> frame = log_.AppendFrame(std::move(relocation), payload, controller_.GetCleanerReserve());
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
  controller_.NotifyCleanerProgress();
}

}  // namespace fairfs::store
