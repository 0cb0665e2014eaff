#include "storage_server/chunk_read_ahead.h"

#include "storage_server/disk_reader.h"
#include "store/chunk_index.h"

namespace fairfs {
namespace {

constexpr uint64_t kPieceLength = kMiB;
constexpr uint64_t kMaxRewindDistance = 16 * kMiB;
constexpr size_t kMaxPieceCount = 4096;  // For each job.
// While a request elsewhere has waited this long, a run ends at kShortRunBytes. After the second time it
// ends at once.
constexpr Duration kLongDemandWait = 800ms;
constexpr Duration kMaxDemandWait = 1300ms;
constexpr uint64_t kShortRunBytes = 4 * kMiB;
// A run that no request waits for starts only if this much of it fits in memory.
constexpr uint64_t kMinAnnouncedRunBytes = 12 * kMiB;
// This part of the budget is left to runs that are at most kMinWindowBytes ahead of their readers.
constexpr uint64_t kReserveDivisor = 10;
constexpr uint64_t kMinWindowBytes = 3 * kPieceLength;
// A piece loses its memory if neither it nor a predecessor has been requested for this long past its
// `need_time`. Its reader may be waiting for another disk, so for kDormantTime it can still join a run.
constexpr Duration kPieceTimeout = 1500ms;
constexpr Duration kDormantTime = 20s;

}  // namespace

ChunkReadAhead::JobHints& ChunkReadAhead::GetHints(JobState& job) {
  const auto [entry, is_new] = jobs_.try_emplace(job.id, JobHints{&job});
  if (is_new) ++job.reference_count;
  return entry->second;
}

void ChunkReadAhead::AddHint(JobState& job, const ChunkHint& hint) {
  JobHints& hints = GetHints(job);
  if (hint.is_withdrawn) return ConsumeRange(hints, hint.object, hint.range);
  for (uint64_t begin = hint.range.begin; begin < hint.range.end && hints.pieces.size() < kMaxPieceCount;) {
    const PieceKey key(hint.object, AlignDown(begin, kPieceLength));
    const uint64_t end = std::min(hint.range.end, key.second + kPieceLength);
    Piece& piece = hints.pieces.try_emplace(key, Piece{{begin, end}, 0, hint.need_time}).first->second;
    hints.unfetched_pieces.erase({piece.need_time, key});
    if (piece.chunks.empty()) piece.fetched_end = piece.range.begin = std::min(piece.range.begin, begin);
    piece.range.end = std::max(piece.range.end, end);
    piece.unread_bytes += end - begin;
    piece.need_time = std::min(piece.need_time, hint.need_time);
    piece.expiry_time = std::max(piece.expiry_time, hint.need_time + kPieceTimeout);
    if (piece.fetched_end < piece.range.end) hints.unfetched_pieces.emplace(piece.need_time, key);
    begin = end;
  }
}

void ChunkReadAhead::HandleRead(const JobState& job, const ReadPlan& plan) {
  const auto hints = jobs_.find(job.id);
  if (hints != jobs_.end())
    ConsumeRange(hints->second, plan.object, {plan.offset, plan.offset + plan.length});
}

bool ChunkReadAhead::IsFetched(JobId job, const ObjectId& object, uint64_t offset) const {
  const auto hints = jobs_.find(job);
  if (hints == jobs_.end()) return false;
  const auto entry = hints->second.pieces.find({object, AlignDown(offset, kPieceLength)});
  return entry != hints->second.pieces.end() && offset >= entry->second.range.begin &&
         offset < entry->second.fetched_end;
}

void ChunkReadAhead::ConsumeRange(JobHints& hints, const ObjectId& object, ByteRange range) {
  auto entry = hints.pieces.lower_bound({object, AlignDown(range.begin, kPieceLength)});
  const auto end = hints.pieces.lower_bound({object, range.end});
  const TimePoint expiry_time = executor_.GetTime() + kPieceTimeout;
  if (end != hints.pieces.end() && end->first.first == object)
    end->second.expiry_time = std::max(end->second.expiry_time, expiry_time);
  while (entry != end) {
    Piece& piece = entry->second;
    const uint64_t overlap = std::clamp(range.end, piece.range.begin, piece.range.end) -
                             std::clamp(range.begin, piece.range.begin, piece.range.end);
    piece.unread_bytes -= std::min(piece.unread_bytes, overlap);
    piece.expiry_time = std::max(piece.expiry_time, expiry_time);
    entry = piece.unread_bytes == 0 ? ReleasePiece(hints, entry) : std::next(entry);
  }
}

std::optional<uint64_t> ChunkReadAhead::ChooseAddress(JobState& job, uint64_t max_read_length) {
  const Chunk* oldest = job.reads.GetOldestDemand();
  const bool is_chunk_oldest = oldest != nullptr && !oldest->waiters.empty() &&
                               store::IsChunkObject(oldest->waiters.front()->plan.object);
  if (!is_chunk_oldest && !jobs_.contains(job.id)) return std::nullopt;
  JobHints& hints = GetHints(job);
  const Duration wait = oldest == nullptr ? 0s : executor_.GetTime() - job.reads.GetOldestDemandTime();
  const bool is_overdue = wait >= kLongDemandWait;
  if (hints.run && (!is_overdue || (wait < kMaxDemandWait && hints.run->length < kShortRunBytes))) {
    if (const std::optional<uint64_t> address = ContinueRun(hints, max_read_length)) return address;
  }
  hints.run.reset();
  if (!is_chunk_oldest) return std::nullopt;
  StartDemandedRun(hints, *oldest, /*may_rewind=*/!is_overdue, max_read_length);
  return hints.run->address;
}

void ChunkReadAhead::AdvanceRun(const JobState& job, uint64_t end_address) {
  Run& run = *jobs_.at(job.id).run;
  run.length += end_address - run.address;
  run.offset += end_address - std::exchange(run.address, end_address);
}

std::optional<uint64_t> ChunkReadAhead::ContinueRun(JobHints& hints, uint64_t max_read_length) {
  if (!hints.run) return std::nullopt;
  Run& run = *hints.run;
  const uint64_t piece_offset = AlignDown(run.offset, kPieceLength);
  for (const uint64_t offset : {piece_offset, piece_offset + kPieceLength}) {
    const auto entry = hints.pieces.find({run.object, offset});
    if (entry == hints.pieces.end() || entry->second.fetched_end >= entry->second.range.end) continue;
    // On a disk with many waiting requests the cache counts as full, although their blocks take no memory
    // yet.
    const bool is_reader_close =
        run.is_demanded && !hints.pieces.contains({run.object, offset - kMinWindowBytes});
    if (!is_reader_close && !HasRoom(hints, kPieceLength)) continue;
    if (ReclaimMemory(run.object)) FetchPiece(hints, entry, max_read_length);
  }
  // Passing over a short gap is quicker than a seek.
  const Chunk* next = hints.job->reads.FindQueued({run.address, kPieceLength});
  if (next == nullptr) return std::nullopt;
  run.is_demanded = run.is_demanded || !next->waiters.empty();
  return next->range.address;
}

// The first of many interleaved readers may be anywhere in their cell, so the run starts further back.
void ChunkReadAhead::StartDemandedRun(JobHints& hints, const Chunk& chunk, bool may_rewind,
                                      uint64_t max_read_length) {
  const ReadPlan& plan = chunk.waiters.front()->plan;
  // The extents of a piece may lie in two zones.
  const PlannedExtent& first = *std::ranges::find_if(plan.extents, [&](const PlannedExtent& planned) {
    return &planned == &plan.extents.back() ||
           (chunk.end() > planned.blocks.address &&
            chunk.range.address < planned.blocks.address + planned.blocks.length);
  });
  const uint64_t address = chunk.range.address;
  const uint64_t offset = first.extent.offset + (address - first.blocks.address);
  uint64_t distance = 0;
  for (uint64_t step = offset % kPieceLength;
       may_rewind && step <= std::min({offset, address, kMaxRewindDistance}); step += kPieceLength) {
    const auto entry = hints.pieces.find({plan.object, offset - step});
    const bool is_unfetched =
        entry != hints.pieces.end() && entry->second.fetched_end < entry->second.range.end;
    if (!hints.job->reads.FindQueued({address - step, kPieceLength}) &&
        !(is_unfetched && HasRoom(hints, step)))
      break;
    distance = step;
  }
  hints.run = {plan.object, offset - distance, address - distance, /*is_demanded=*/true};
  ContinueRun(hints, max_read_length);
}

bool ChunkReadAhead::StartAnnouncedRun(JobHints& hints, uint64_t max_read_length) {
  while (!hints.unfetched_pieces.empty()) {
    const PieceKey key = hints.unfetched_pieces.begin()->second;
    const auto entry = hints.pieces.find(key);
    const uint64_t max_length = std::min(kMinAnnouncedRunBytes, budget_bytes_ / jobs_.size() / 2);
    uint64_t length = 0;
    for (auto next = entry; length < max_length && next != hints.pieces.end() &&
                            next->first == PieceKey(key.first, key.second + length);
         ++next)
      length += kPieceLength;
    if (!HasRoom(hints, length)) return false;
    const uint64_t offset = entry->second.fetched_end;
    const std::optional<uint64_t> address = FetchPiece(hints, entry, max_read_length);
    if (!address || hints.job->reads.FindQueued({*address, kPieceLength}) == nullptr) continue;
    hints.run = {key.first, offset, *address};
    return true;
  }
  return false;
}

void ChunkReadAhead::RefillQueues(uint64_t max_read_length, std::vector<JobState*>& changed) {
  for (auto& [id, hints] : jobs_) {
    if (hints.unfetched_pieces.empty() || hints.job->reads.HasChunks()) continue;
    if (!ContinueRun(hints, max_read_length)) StartAnnouncedRun(hints, max_read_length);
    if (hints.job->reads.HasChunks()) changed.push_back(hints.job);
  }
}

bool ChunkReadAhead::ReclaimMemory(const ObjectId& spared_object) {
  while (pinned_bytes_ + kPieceLength > budget_bytes_) {
    JobHints& hints =
        std::ranges::max_element(jobs_, {}, [](const auto& job) { return job.second.pinned_bytes; })->second;
    auto victim = hints.pieces.end();
    for (auto entry = hints.pieces.begin(); entry != hints.pieces.end(); ++entry) {
      if (entry->second.pinned_bytes != 0 && entry->first.first != spared_object &&
          (victim == hints.pieces.end() || entry->second.need_time >= victim->second.need_time))
        victim = entry;
    }
    if (victim == hints.pieces.end()) return false;
    UnpinPiece(hints, victim);
  }
  return true;
}

bool ChunkReadAhead::HasRoom(const JobHints& hints, uint64_t length) {
  const uint64_t reserve = budget_bytes_ / kReserveDivisor;
  return pinned_bytes_ + length + reserve <= budget_bytes_ &&
         hints.pinned_bytes + length + reserve <= std::max(budget_bytes_ / jobs_.size(), budget_bytes_ / 4) &&
         cache_.MakeRoom(kPieceLength);
}

std::optional<uint64_t> ChunkReadAhead::FetchPiece(JobHints& hints, PieceMap::iterator entry,
                                                   uint64_t max_read_length) {
  Piece& piece = entry->second;
  const uint64_t length = piece.range.end - piece.fetched_end;
  const std::optional<ReadPlan> plan = store_.PlanRead(entry->first.first, piece.fetched_end, length);
  if (!plan || CountDataBytes(*plan) != length ||
      std::ranges::any_of(plan->extents, &PlannedExtent::is_lost)) {
    ReleasePiece(hints, entry);
    return std::nullopt;
  }
  for (const PlannedExtent& planned : plan->extents)
    cache_.PinRange(planned.blocks, max_read_length, /*is_private=*/false, piece.chunks);
  for (const auto& chunk : piece.chunks) {
    if (chunk->state == Chunk::State::kQueued) hints.job->reads.Push(chunk, /*is_demanded=*/false, {});
  }
  piece.zone_pins.push_back(plan->pin);
  piece.fetched_end = piece.range.end;
  piece.expiry_time = std::max(piece.expiry_time, executor_.GetTime() + kPieceTimeout);
  hints.unfetched_pieces.erase({piece.need_time, entry->first});
  piece.pinned_bytes += length;
  hints.pinned_bytes += length;
  pinned_bytes_ += length;
  cache_.SetAnnouncedBytes(pinned_bytes_);
  prefetched_bytes_ += length;
  return plan->extents.front().blocks.address;
}

void ChunkReadAhead::UnpinPiece(JobHints& hints, PieceMap::iterator entry) {
  Piece& piece = entry->second;
  cache_.Unpin(std::exchange(piece.chunks, {}));
  piece.zone_pins.clear();
  piece.fetched_end = piece.range.begin;
  hints.pinned_bytes -= piece.pinned_bytes;
  pinned_bytes_ -= piece.pinned_bytes;
  cache_.SetAnnouncedBytes(pinned_bytes_);
  unused_bytes_ += std::min(piece.unread_bytes, std::exchange(piece.pinned_bytes, 0));
  hints.unfetched_pieces.erase({piece.need_time, entry->first});
}

ChunkReadAhead::PieceMap::iterator ChunkReadAhead::ReleasePiece(JobHints& hints, PieceMap::iterator entry) {
  UnpinPiece(hints, entry);
  return hints.pieces.erase(entry);
}

void ChunkReadAhead::ExpireHints() {
  const TimePoint now = executor_.GetTime();
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    JobHints& hints = job->second;
    // A piece lives as long as its predecessor, which a slow reader has yet to finish.
    std::optional<PieceKey> successor;
    for (auto entry = hints.pieces.begin(); entry != hints.pieces.end();) {
      Piece& piece = entry->second;
      if (entry->first != successor && now >= piece.expiry_time) {
        const bool is_dropped =
            now >= piece.expiry_time + kDormantTime || hints.pieces.size() > kMaxPieceCount / 2;
        UnpinPiece(hints, entry);
        entry = is_dropped ? hints.pieces.erase(entry) : std::next(entry);
        continue;
      }
      if (std::ranges::all_of(piece.chunks,
                              [](const auto& chunk) { return chunk->state == Chunk::State::kReady; }))
        piece.zone_pins.clear();
      successor = {entry->first.first, entry->first.second + kPieceLength};
      ++entry;
    }
    if (hints.pieces.empty() && !hints.job->reads.HasChunks()) {
      --hints.job->reference_count;
      job = jobs_.erase(job);
    } else {
      ++job;
    }
  }
}

}  // namespace fairfs
