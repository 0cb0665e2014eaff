#include "storage_server/chunk_rebuilder.h"

#include "common/concurrent_loop.h"
#include "erasure/set_health.h"
#include "storage_server/chunk_space.h"

namespace fairfs {
namespace {

// The pieces that are requested together, so that each source seeks once for all of them.
constexpr uint64_t kRunLength = 16 * kMaxPieceLength;

// Returns whether a rebuild would add a block to the local chunk, or leave it whole. Writes nothing.
Coroutine CheckForGain(PieceFetcher& fetcher, Callback<bool> done) {
  bool is_whole = true;
  for (uint64_t offset = 0; offset < fetcher.length(); offset += kMaxPieceLength) {
    const Result<FetchedPiece> fetched = co_await AwaitCallback<FetchedPiece>(
        [&](auto resume) { fetcher.FetchPiece(offset, std::move(resume)); });
    if (!fetched) co_return done(ForwardError(fetched));
    if (fetched->gained_blocks.any()) co_return done(true);
    is_whole &= fetched->piece.missing_blocks.none();
  }
  done(is_whole);
}

// Writes the blocks that `piece` has, and marks the others as lost.
Coroutine WriteBlocks(ChunkWriter& writer, ByteRange range, PartialPiece piece, Callback<void> done) {
  const size_t block_count = DivideRoundingUp(range.end - range.begin, kChecksumBlockSize);
  for (size_t first = 0, end = 0; first < block_count; first = end) {
    while (end < block_count && piece.missing_blocks[end] == piece.missing_blocks[first]) ++end;
    const uint64_t offset = range.begin + first * kChecksumBlockSize;
    if (piece.missing_blocks[first]) {
      writer.MarkLost({offset, std::min(range.end, range.begin + end * kChecksumBlockSize)});
      continue;
    }
    CodedPiece part = SlicePiece(piece.coded, first, end);
    Result<void> written = co_await AwaitCallback<void>([&](auto resume) {
      writer.WritePiece(offset, std::move(part.data), std::move(part.checksums), std::move(resume));
    });
    // A piece that was damaged on its way is not lost.
    if (!written && written.error().code == ErrorCode::kCorrupt) written.error().code = ErrorCode::kIoError;
    if (!written) co_return done(std::move(written));
  }
  done({});
}

// Writes all pieces, and returns whether they are whole.
Coroutine CopyPieces(PieceFetcher& fetcher, ChunkWriter& writer, bool is_move, Task on_fetched,
                     Callback<bool> done) {
  const uint64_t length = fetcher.length();
  bool is_whole = true;
  fetcher.AnnounceRange({0, kRunLength}, is_move);
  for (uint64_t begin = 0; begin < length; begin += kRunLength) {
    std::vector<PartialPiece> pieces(DivideRoundingUp(std::min(kRunLength, length - begin), kMaxPieceLength));
    const auto fetch_piece = [&](size_t index, Callback<void> finish) {
      fetcher.FetchPiece(begin + index * kMaxPieceLength,
                         [&, index, finish = std::move(finish)](Result<FetchedPiece> fetched) mutable {
                           if (!fetched) return finish(ForwardError(fetched));
                           is_whole &= fetched->piece.missing_blocks.none();
                           pieces[index] = std::move(fetched->piece);
                           finish({});
                         });
    };
    const auto write_piece = [&](size_t index, Callback<void> finish) {
      const uint64_t offset = begin + index * kMaxPieceLength;
      WriteBlocks(writer, {offset, std::min(length, offset + kMaxPieceLength)}, std::move(pieces[index]),
                  std::move(finish));
    };
    Result<void> result = co_await AwaitCallback<void>([&](auto resume) {
      RunConcurrentLoop(pieces.size(), pieces.size(), fetch_piece, std::move(resume));
    });
    if (!result) co_return done(ForwardError(result));
    // The sources read the next run while this one is written.
    fetcher.AnnounceRange({begin + kRunLength, begin + 2 * kRunLength}, is_move);
    if (begin + kRunLength >= length) on_fetched();
    result = co_await AwaitCallback<void>([&](auto resume) {
      RunConcurrentLoop(pieces.size(), pieces.size(), write_piece, std::move(resume));
    });
    if (!result) co_return done(ForwardError(result));
  }
  done(is_whole);
}

}  // namespace

Coroutine RebuildChunk(RebuildContext context, MemberId member, CodeSet set, MissingChunk missing,
                       Task on_fetched, Callback<uint64_t> done) {
  ChunkPeers& peers = context.peers;
  Result<ChunkDescription> description = co_await AwaitCallback<ChunkDescription>([&](auto resume) {
    if (missing.description) return resume(*missing.description);
    peers.ReadDescription(set, missing.witness, missing.witnessed.id, std::move(resume));
  });
  if (!description) co_return done(ForwardError(description));
  description->id.member_index = member.index;
  PieceFetcher fetcher(context, set, *description);
  const uint64_t length = fetcher.length();
  if (length == 0) co_return done(length);
  const std::optional<ChunkSummary> stored = peers.GetLocalChunks().FindChunk(description->id);
  const bool is_loss_recorded = stored && stored->has_lost_blocks && !stored->is_unreadable;
  if (is_loss_recorded ||
      CountUnavailableMembers(peers.disk().map, set) > description->base.code.parity_count) {
    const Result<bool> has_gain =
        co_await AwaitCallback<bool>([&](auto resume) { CheckForGain(fetcher, std::move(resume)); });
    if (!has_gain) co_return done(ForwardError(has_gain));
    // A final loss is recorded even without any data, or the base would be forgotten with its last chunk.
    if (!*has_gain && (is_loss_recorded || fetcher.failure().code != ErrorCode::kCorrupt))
      co_return done(tl::unexpected(fetcher.failure()));
  }
  const CodeSetMember& own = set.members[member.index];
  const bool is_move = own.is_incomplete && IsMemberAvailable(peers.disk().map, own);
  if (const Result<void> checked = CheckChunkSpace(peers.disk(), length, /*may_use_reserve=*/!is_move);
      !checked)
    co_return done(ForwardError(checked));
  // The chunks come in order of age, so those of one job are likely to be deleted together.
  auto writer = peers.GetLocalChunks().CreateChunk(*description, kRepairJob, description->job.value);
  if (!writer) co_return done(ForwardError(writer));
  const Result<bool> is_whole = co_await AwaitCallback<bool>(
      [&](auto resume) { CopyPieces(fetcher, **writer, is_move, std::move(on_fetched), std::move(resume)); });
  if (!is_whole) co_return done(ForwardError(is_whole));
  // Sources also lack blocks if the base has been deleted since the audit. That is no loss.
  if (!*is_whole) {
    const std::vector<BaseId> bases(1, description->id.base);
    const auto states = co_await AwaitCallback<std::vector<BaseLiveness>>(
        [&](auto resume) { peers.GetLiveness(bases, std::move(resume)); });
    if (states && states->front() == BaseLiveness::kDeleted) co_return done(0);
  }
  // The chunk then owns this coroutine, which would leak at shutdown if it also owned the chunk.
  const Result<void> sealed = co_await AwaitCallback<void>(
      [&](auto resume) { std::exchange(*writer, nullptr)->Seal(std::move(resume)); });
  if (!sealed) co_return done(ForwardError(sealed));
  if (!*is_whole) co_return done(tl::unexpected(fetcher.failure()));
  done(length);
}

}  // namespace fairfs
