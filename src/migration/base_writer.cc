#include "migration/base_writer.h"

#include "common/concurrent_loop.h"

namespace fairfs {
namespace {

constexpr uint64_t kMaxBatchLength = 16 * kMiB;
// One batch is read while another is written, also at the end of a set.
constexpr size_t kConcurrency = 2;
// A job with a limit holds memory for at most this much of it, so that other jobs wait only briefly.
constexpr double kMaxHeldSeconds = 4;
// A hard disk sorts its reads. On flash a long queue would only delay the writes of other jobs.
constexpr size_t kPieceReadConcurrency = 32;
constexpr size_t kFlashPieceReadConcurrency = 4;

// Runs `step(index, callback)` for each index below `count`. `step` must outlive that.
template <typename Step>
auto AwaitLoop(size_t count, size_t concurrency, const Step& step) {
  return AwaitCallback<void>([count, concurrency, &step](auto resume) {
    RunConcurrentLoop(count, concurrency, std::cref(step), std::move(resume));
  });
}

}  // namespace

BaseWriter::BaseWriter(WorkerContext& context, SegmentReader& reader, const AttemptRecord& attempt,
                       std::vector<DiskId> chunk_disks, uint64_t stream, bool may_reclaim_trash,
                       uint64_t& encoded_bytes)
    : context_(context),
      reader_(reader),
      map_(attempt.base),
      code_(attempt.base.code),
      job_(attempt.job),
      encoded_bytes_(encoded_bytes) {
  for (const auto& [id, length] : map_.ListChunks()) {
    auto upload =
        std::make_unique<ChunkUpload>(context, reader.job_resources(), chunk_disks.at(chunks_.size()),
                                      DescribeChunk(attempt, id), length, stream, may_reclaim_trash);
    chunks_.push_back({id, length, std::move(upload)});
  }
}

Coroutine BaseWriter::WriteChunks(Callback<std::vector<uint64_t>> done) {
  std::vector<std::span<const Chunk>> sets;
  for (auto first = chunks_.begin(); first != chunks_.end(); first += std::ssize(sets.back())) {
    sets.emplace_back(first, std::find_if(first, chunks_.end(),
                                          [&](const Chunk& chunk) { return chunk.id.set != first->id.set; }));
  }
  const auto write_set = [&](size_t index, Callback<void> next) { WriteSet(sets[index], std::move(next)); };
  const Result<void> result = co_await AwaitLoop(sets.size(), kConcurrency, write_set);
  if (!result) co_return done(ForwardError(result));
  std::vector<uint64_t> incarnations;
  incarnations.reserve(chunks_.size());
  for (const Chunk& chunk : chunks_) incarnations.push_back(chunk.upload->incarnation());
  done(std::move(incarnations));
}

Coroutine BaseWriter::WriteSet(std::span<const Chunk> chunks, Callback<void> done) {
  const auto create = [&](size_t index, Callback<void> next) {
    chunks[index].upload->Create(std::move(next));
  };
  uint64_t next_offset = 0;
  const auto write_batches = [&](size_t, Callback<void> next) {
    WriteBatches(chunks, next_offset, std::move(next));
  };
  Result<void> result = co_await AwaitLoop(chunks.size(), chunks.size(), create);
  if (result) result = co_await AwaitLoop(kConcurrency, kConcurrency, write_batches);
  // Also after an error, because the uploads must outlive their seals.
  for (const Chunk& chunk : chunks) {
    const Result<void> sealed =
        co_await AwaitCallback<void>([&](auto resume) { chunk.upload->WaitForSeal(std::move(resume)); });
    if (result) result = sealed;
  }
  done(std::move(result));
}

Coroutine BaseWriter::WriteBatches(std::span<const Chunk> chunks, uint64_t& next_offset,
                                   Callback<void> done) {
  const uint64_t length = chunks.front().length;  // No chunk of the set is longer.
  MigrationBudget& budget = context_.budget();
  Result<void> result;
  while (result && next_offset < length) {
    MigrationBudget::MemoryRequest request{
        .job = job_,
        .row_bytes = CountChunkRangeBytes(chunks, {next_offset, next_offset + kMaxPieceLength}),
        .max_row_count = DivideRoundingUp(std::min(length - next_offset, kMaxBatchLength), kMaxPieceLength)};
    if (const double limit = reader_.job_resources().pacer.limit_bytes_per_s(); limit != 0)
      request.max_job_bytes = static_cast<uint64_t>(kMaxHeldSeconds * limit);
    const Result<uint64_t> row_count = co_await AwaitCallback<uint64_t>(
        [&](auto resume) { budget.AcquireMemory(request, std::move(resume)); });
    // The other loop may have advanced meanwhile, but no later row is larger.
    const ByteRange range{next_offset, std::min(length, next_offset + *row_count * kMaxPieceLength)};
    next_offset = range.end;
    const uint64_t memory_bytes = CountChunkRangeBytes(chunks, range);
    budget.ReleaseMemory(job_, *row_count * request.row_bytes - memory_bytes);
    if (memory_bytes == 0) break;
    result = co_await AwaitCallback<void>([&](auto resume) { WriteBatch(chunks, range, std::move(resume)); });
    budget.ReleaseMemory(job_, memory_bytes);
  }
  if (!result) next_offset = length;
  done(std::move(result));
}

uint64_t BaseWriter::CountChunkRangeBytes(std::span<const Chunk> chunks, ByteRange range) {
  uint64_t byte_count = 0;
  for (const Chunk& chunk : chunks)
    byte_count += std::clamp(chunk.length, range.begin, range.end) - range.begin;
  return byte_count;
}

Coroutine BaseWriter::WriteBatch(std::span<const Chunk> chunks, ByteRange range, Callback<void> done) {
  const auto is_data = [&](const Chunk& chunk) { return chunk.id.member_index < code_.data_count; };
  const uint64_t data_bytes =
      CountChunkRangeBytes({chunks.begin(), std::ranges::partition_point(chunks, is_data)}, range);
  const size_t row_count = DivideRoundingUp(range.end - range.begin, kMaxPieceLength);
  Pieces pieces(code_.GetWidth(), std::vector<CodedPiece>(row_count));
  const auto encode = [&](size_t row, Callback<void> next) { EncodeRow(row, pieces, std::move(next)); };
  const auto upload = [&](size_t index, Callback<void> next) {
    std::vector<CodedPiece>& own = pieces[chunks[index].id.member_index];
    std::erase_if(own, [](const CodedPiece& piece) { return piece.data.empty(); });
    chunks[index].upload->WritePieces(range.begin, std::move(own), std::move(next));
  };
  Result<void> result =
      co_await AwaitCallback<void>([&](auto resume) { ReadBatch(chunks, range, pieces, std::move(resume)); });
  if (result) result = co_await AwaitLoop(row_count, row_count, encode);
  if (result) result = co_await AwaitLoop(chunks.size(), chunks.size(), upload);
  pieces.clear();
  if (result) encoded_bytes_ += data_bytes;
  done(std::move(result));
}

// A cell is contiguous in the file, so this order of the pieces is nearly that of the writes.
void BaseWriter::ReadBatch(std::span<const Chunk> chunks, ByteRange range, Pieces& pieces,
                           Callback<void> done) {
  const size_t row_count = pieces.front().size();
  auto read_piece = [this, chunks, range, row_count, &pieces](size_t index, Callback<void> next) {
    const ChunkId& chunk = chunks[index / row_count].id;
    const uint64_t offset = range.begin + index % row_count * kMaxPieceLength;
    std::vector<ChunkExtent> extents = map_.MapChunkRange(chunk, {offset, offset + kMaxPieceLength});
    if (extents.empty()) return next({});
    reader_.ReadPiece(std::move(extents), [&piece = pieces[chunk.member_index][index % row_count],
                                           next = std::move(next)](Result<CodedPiece> read) mutable {
      if (!read) return next(ForwardError(read));
      piece = std::move(*read);
      next({});
    });
  };
  const size_t concurrency = reader_.is_on_flash() ? kFlashPieceReadConcurrency : kPieceReadConcurrency;
  RunConcurrentLoop(chunks.size() * row_count, concurrency, std::move(read_piece), std::move(done));
}

void BaseWriter::EncodeRow(size_t row, Pieces& pieces, Callback<void> done) {
  std::vector<CodedPiece> data;
  for (uint8_t member = 0; member < code_.data_count; ++member)
    data.emplace_back(pieces[member][row]).member_index = member;
  context_.Compute<std::vector<CodedPiece>>(
      [code = code_, data = std::move(data)] { return EncodeParity(code, data); },
      [row, &pieces, done = std::move(done)](Result<std::vector<CodedPiece>> parity) mutable {
        if (!parity) return done(ForwardError(parity));
        for (CodedPiece& piece : *parity) pieces[piece.member_index][row] = std::move(piece);
        done({});
      });
}

}  // namespace fairfs
