#include "store/lifetime_separator.h"

namespace fairfs::store {
namespace {

// Once the log has advanced by this many disk sizes without a victim, the separation must prove useful again.
constexpr uint64_t kActiveLapCount = 4;
// Blocking writers wait for their slowest disk, so all disks make their moves at multiples of this wall time.
constexpr Duration kMoveInterval = 400ms;

}  // namespace

void LifetimeSeparator::RecordVictim(uint32_t zone) {
  if (zones_.IsLogZone(zone) && zones_.GetLiveBytes(zone) > context_.geometry.zone_size / 2) {
    active_end_position_ = 0;  // The majority's data stays, so the moves would only leave gaps in it.
  } else if (zones_.IsLogZone(zone) || IsActive()) {
    active_end_position_ = log_.head_position() + kActiveLapCount * context_.geometry.GetTotalBytes();
  }
}

void LifetimeSeparator::Update(uint64_t spare_bytes) {
  destinations_.SetMaxStreamCount(spare_bytes / context_.geometry.zone_size);
  if (!IsActive() || is_running()) return;
  const int64_t interval_index = context_.executor.GetWallTime().time_since_epoch() / kMoveInterval;
  const bool is_new_interval = std::exchange(interval_index_, interval_index) != interval_index;
  if (const auto stream = writes_.FindLargeStream(/*is_deferrable=*/!is_new_interval)) MoveStream(*stream);
}

bool LifetimeSeparator::VacateZone(uint32_t zone) {
  const auto stream = writes_.FindStreamInZone(zone);
  if (stream && !is_running()) MoveStream(*stream);
  return stream && is_running();
}

void LifetimeSeparator::MoveStream(MinorityWrites::StreamId stream) {
  if (controller_.IsCheckpointOverdue()) return;
  const uint64_t live_bytes = writes_.CountLiveBytes(stream);
  if (live_bytes == 0) return;
  std::optional<StreamZones::Allocation> destination = Allocate(stream, AlignUp(live_bytes, kBlockSize));
  if (!destination) return;
  MinorityWrites::Batch batch = writes_.TakeBatch(stream, destination->range.length);
  const Buffer data = GatherMoves(batch.moves);
  const uint64_t entry_bytes = batch.moves.size() * sizeof(Move);
  const uint64_t address = destination->range.address;
  Task append =
      context_.lifetime.Guard([this, batch = std::move(batch), destination = std::move(*destination), data] {
        AppendBatch(batch, destination, data);
      });
  ++pending_count_;
  context_.scheduler->ScheduleWrite(
      controller_.GetCleanerJob(), address, data, Durability::kFlushed,
      context_.lifetime.Guard(
          [this, entry_bytes, append = std::move(append)](const Result<void>& result) mutable {
            if (!result) return log_.SetFailure(result.error());
            context_.scheduler->ScheduleAppend(controller_.GetCleanerJob(), entry_bytes, std::move(append));
          }));
}

std::optional<StreamZones::Allocation> LifetimeSeparator::Allocate(MinorityWrites::StreamId stream,
                                                                   uint64_t max_length) {
  if (auto allocation = destinations_.Allocate(stream, max_length)) return allocation;
  // The cleaner cannot use the end of this zone, so it must still be able to open one of its own.
  const uint64_t zone_size = context_.geometry.zone_size;
  if (zones_.GetFreeBytes() == 0 || controller_.IsWritingSuperblock() ||
      log_.GetAvailableBytes() < controller_.GetCleanerReserve() + 3 * zone_size) {
    return std::nullopt;
  }
  destinations_.OpenZone(stream);
  std::optional<StreamZones::Allocation> allocation = destinations_.Allocate(stream, max_length);
  context_.scheduler->InvalidateRange({allocation->range.address, zone_size});
  return allocation;
}

void LifetimeSeparator::AppendBatch(const MinorityWrites::Batch& batch,
                                    const StreamZones::Allocation& destination, const Buffer& data) {
  AppendRelocations(
      batch.moves, destination.range.address, data.view(), [&](LogEntry entry, std::string_view) {
        Result<Frame> frame = log_.AppendFrame(std::move(entry), {}, controller_.GetCleanerReserve());
        if (!frame) return false;
        ++pending_count_;
        // The zone stays open until it has the live bytes.
        index_.EnqueueFrame(std::move(*frame), [this, open_zone = destination.open_zone](
                                                   const Result<void>&) { CompleteStep(); });
        return true;
      });
  CompleteStep();
}

void LifetimeSeparator::CompleteStep() {
  --pending_count_;
  controller_.NotifyCleanerProgress();
}

}  // namespace fairfs::store
