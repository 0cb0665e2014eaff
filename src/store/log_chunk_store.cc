#include "store/log_chunk_store.h"

#include "common/checksum.h"
#include "common/codec.h"
#include "store/chunk_index.h"

namespace fairfs {

std::vector<uint32_t> ListPieceChecksums(const ReadPlan& plan) {
  std::vector<uint32_t> checksums;
  for (const PlannedExtent& planned : plan.extents)
    checksums.insert(checksums.end(), planned.checksums.begin(), planned.checksums.end());
  return checksums;
}

namespace store {

std::optional<ChunkSummary> LogChunkStore::FindChunk(const ChunkId& id) const {
  const std::vector<ChunkSummary> summaries = ListChunks(id, 1);
  return summaries.empty() || summaries.front().id != id ? std::nullopt : std::optional(summaries.front());
}

std::vector<ChunkSummary> LogChunkStore::ListChunks(const ChunkId& first, size_t max_count) const {
  return ListChunkSummaries(context_.index.objects(), first, max_count);
}

Result<ChunkSummary> LogChunkStore::GetSummary(const ChunkId& id) const {
  const std::optional<ChunkSummary> summary = FindChunk(id);
  if (!summary) return MakeError(ErrorCode::kNotFound, "the disk does not have {}", FormatChunkId(id));
  if (summary->is_unreadable)
    return MakeError(ErrorCode::kCorrupt, "the index page of {} is lost", FormatChunkId(id));
  return *summary;
}

void LogChunkStore::PlanObjectRead(const ChunkId& id, ByteRange range, Callback<ReadPlan> done) {
  if (const Result<ChunkSummary> summary = GetSummary(id); !summary) return done(ForwardError(summary));
  ObjectIndex& objects = context_.index.objects();
  if (std::optional<ReadPlan> plan =
          objects.PlanRead(GetChunkObject(id), range.begin, range.end - range.begin, SIZE_MAX))
    return done(std::move(*plan));
  objects.LoadPage(GetChunkObject(id), [this, id, range, done = std::move(done)]() mutable {
    context_.space.ScheduleUpdate();  // The load may have made the page dirty.
    PlanObjectRead(id, range, std::move(done));
  });
}

void LogChunkStore::PlanChunkRead(const ChunkId& id, uint64_t offset, uint64_t length,
                                  Callback<ReadPlan> done) {
  const Result<ChunkSummary> summary = GetSummary(id);
  const Result<void> valid =
      summary ? ValidatePieceRange(offset, length, summary->length) : ForwardError(summary);
  if (!valid) return done(ForwardError(valid));
  PlanObjectRead(
      id, {kChunkDataOffset + offset, kChunkDataOffset + offset + length},
      [id, done = std::move(done)](Result<ReadPlan> plan) mutable {
        // A reader of the plan would return zeros for a gap.
        if (plan && CountDataBytes(*plan) != plan->length)
          return done(MakeError(ErrorCode::kCorrupt, "the index page of {} has a gap", FormatChunkId(id)));
        done(std::move(plan));
      });
}

Coroutine LogChunkStore::ReadExtents(JobId job, ReadPlan plan, Callback<std::string> done) {
  std::string bytes;
  for (const PlannedExtent& planned : plan.extents) {
    Result<Buffer> data = MakeError(ErrorCode::kCorrupt, "the extent has no data");
    if (planned.blocks.length != 0) {
      data = co_await AwaitCallback<Buffer>([&](auto resume) {
        context_.store.scheduler->ScheduleRead(job, planned.blocks,
                                               context_.store.lifetime.Guard(std::move(resume)));
      });
    }
    if (data) data = VerifyExtent(planned, *data);
    if (!data) co_return done(MakeError(ErrorCode::kCorrupt, "{}", data.error().message));
    bytes += data->view();
  }
  done(std::move(bytes));
}

Coroutine LogChunkStore::ReadIntactBlocks(ChunkId id, ByteRange range, JobId job,
                                          Callback<SalvagedPiece> done) {
  const Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>(
      [&](auto resume) { PlanChunkRead(id, range.begin, range.end - range.begin, std::move(resume)); });
  if (!plan) co_return done(ForwardError(plan));
  std::string bytes(plan->length, '\0');
  SalvagedPiece piece{.checksums = std::vector<uint32_t>(DivideRoundingUp(bytes.size(), kChecksumBlockSize))};
  std::vector<bool> is_intact(piece.checksums.size());
  // The extents of a chunk consist of whole blocks.
  for (const PlannedExtent& planned : plan->extents) {
    std::vector<ByteRange> parts(planned.is_lost() ? 0 : 1, ByteRange{0, planned.extent.length});
    while (!parts.empty()) {
      const auto [begin, end] = parts.back();
      parts.pop_back();
      const DiskRange blocks{planned.blocks.address + begin, end - begin};
      const Result<Buffer> data = co_await AwaitCallback<Buffer>([&](auto resume) {
        context_.store.scheduler->ScheduleRead(job, blocks, context_.store.lifetime.Guard(std::move(resume)));
      });
      if (!data && blocks.length > kChecksumBlockSize) {
        const uint64_t middle = AlignUp(begin + blocks.length / 2, kChecksumBlockSize);
        parts.push_back({middle, end});
        parts.push_back({begin, middle});
      }
      for (uint64_t offset = begin; data && offset < end; offset += kChecksumBlockSize) {
        const std::string_view block = data->view().substr(offset - begin, kChecksumBlockSize);
        const uint64_t position = planned.extent.offset - plan->offset + offset;
        const size_t index = position / kChecksumBlockSize;
        block.copy(bytes.data() + position, block.size());
        piece.checksums[index] = planned.checksums[offset / kChecksumBlockSize];
        is_intact[index] = ComputeChecksum(block) == piece.checksums[index];
        if (!is_intact[index]) context_.store.scheduler->InvalidateRange(blocks);
      }
    }
  }
  for (uint64_t offset = range.begin; offset < range.end; offset += kChecksumBlockSize) {
    if (is_intact[(offset - range.begin) / kChecksumBlockSize]) continue;
    if (piece.damaged_ranges.empty() || piece.damaged_ranges.back().end != offset)
      piece.damaged_ranges.push_back({offset, offset});
    piece.damaged_ranges.back().end = std::min(offset + kChecksumBlockSize, range.end);
  }
  if (std::count(is_intact.begin(), is_intact.end(), true) != 0) piece.data = Buffer::CopyFrom(bytes);
  done(std::move(piece));
}

Coroutine LogChunkStore::InspectChunk(ChunkId id, JobId job, bool is_data_verified,
                                      Callback<ChunkDescription> done) {
  const Result<ChunkSummary> summary = GetSummary(id);
  if (!summary) co_return done(ForwardError(summary));
  // In the order on the disk, which ends with the description. No zone stays pinned for long.
  Result<std::string> bytes;
  for (uint64_t offset = is_data_verified ? 0 : summary->length;; offset += kMaxPieceLength) {
    const bool is_description = offset >= summary->length;
    Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
      if (is_description) return PlanObjectRead(id, {0, kChunkDataOffset}, std::move(resume));
      PlanChunkRead(id, offset, std::min(kMaxPieceLength, summary->length - offset), std::move(resume));
    });
    if (!plan) co_return done(ForwardError(plan));
    bytes = co_await AwaitCallback<std::string>(
        [&](auto resume) { ReadExtents(job, std::move(*plan), std::move(resume)); });
    if (!bytes)
      co_return done(MakeError(ErrorCode::kCorrupt, "{}: {}", FormatChunkId(id), bytes.error().message));
    if (is_description) break;
  }
  if (is_data_verified && summary->has_lost_blocks)
    co_return done(MakeError(ErrorCode::kCorrupt, "{} has lost blocks", FormatChunkId(id)));
  Result<ChunkDescription> description = Decode<ChunkDescription>(*bytes);
  if (!description || description->id != id || description->file != summary->file ||
      ValidateChunkDescription(*description).value_or(UINT64_MAX) != summary->length) {
    co_return done(MakeError(ErrorCode::kCorrupt, "the description of {} is invalid", FormatChunkId(id)));
  }
  done(std::move(description));
}

void LogChunkStore::ReadDescription(const ChunkId& id, JobId job, Callback<ChunkDescription> done) {
  InspectChunk(id, job, /*is_data_verified=*/false, std::move(done));
}

void LogChunkStore::VerifyChunk(const ChunkId& id, JobId job, Callback<ChunkDescription> done) {
  InspectChunk(id, job, /*is_data_verified=*/true, std::move(done));
}

}  // namespace store
}  // namespace fairfs
