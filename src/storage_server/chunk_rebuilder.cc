#include "storage_server/chunk_rebuilder.h"

#include "common/concurrent_loop.h"
#include "erasure/set_health.h"
#include "storage_server/chunk_space.h"

namespace fairfs {
namespace {

// The pieces that are requested together, so that each source seeks once for all of them.
constexpr uint64_t kRunPieceCount = 16;

class ChunkRebuilder {
 public:
  ChunkRebuilder(ChunkPeers& peers, const BackgroundRunner& run_in_background, const CodeSet& set,
                 const ChunkDescription& description)
      : peers_(peers),
        run_in_background_(run_in_background),
        set_(set),
        id_(description.id),
        file_(description.file),
        base_(description.base) {
    // The sources rotate, and those that are being repaired themselves come last.
    for (size_t count = 0; count < set.members.size(); ++count) {
      const auto index = static_cast<uint8_t>((id_.base.value + count) % set.members.size());
      if (index != id_.member_index) source_indexes_.push_back(index);
    }
    std::ranges::stable_partition(source_indexes_, [&](uint8_t index) {
      return GetLength(index) == 0 || IsMemberAvailable(peers.disk().map, set.members[index]);
    });
  }

  uint64_t GetLength(uint8_t index) const { return base_.GetChunkLength({id_.set, id_.base, index}); }

  // Announces the reads that FetchPiece will try first for the run at `offset`.
  void AnnounceRun(uint64_t offset, bool is_move) {
    const auto announce = [&](uint8_t index) {
      const ByteRange range{offset, std::min(offset + kRunPieceCount * kMaxPieceLength, GetLength(index))};
      if (range.end > range.begin + kMaxPieceLength)
        peers_.AnnounceRead(set_.members[index].ListHolders().front(), {id_.set, id_.base, index}, file_,
                            range);
    };
    if (offset >= GetLength(id_.member_index)) return;
    if (is_move) return announce(id_.member_index);
    std::ranges::for_each(std::span(source_indexes_).first(base_.base().code.data_count), announce);
  }

  // The destination disk may itself be the source of the pieces that it can still read.
  Coroutine FetchPiece(uint64_t offset, Callback<CodedPiece> done) {
    Result<CodedPiece> copy = co_await AwaitCallback<CodedPiece>(
        [&](auto resume) { ReadMember(id_.member_index, offset, std::move(resume)); });
    if (copy) co_return done(std::move(copy));
    Error failure = copy.error();
    const ErasureCode code = base_.base().code;
    std::vector<CodedPiece> sources;
    for (size_t next = 0; sources.size() < code.data_count;) {
      const size_t count = code.data_count - sources.size();
      if (next + count > source_indexes_.size()) co_return done(tl::unexpected(std::move(failure)));
      const auto read_source = [&](size_t index, Callback<void> finish) {
        ReadMember(source_indexes_[next + index], offset,
                   [&, finish = std::move(finish)](Result<CodedPiece> piece) mutable {
                     if (piece) sources.push_back(std::move(*piece));
                     if (!piece && piece.error().code != ErrorCode::kCorrupt) failure = piece.error();
                     finish({});
                   });
      };
      std::ignore = co_await AwaitCallback<void>(
          [&](auto resume) { RunConcurrentLoop(count, count, read_source, std::move(resume)); });
      next += count;
    }
    const PieceRequest request{id_.member_index,
                               std::min(kMaxPieceLength, GetLength(id_.member_index) - offset)};
    Result<std::vector<CodedPiece>> rebuilt;
    const auto decode = [&] { rebuilt = RebuildPieces(code, sources, {&request, 1}); };
    co_await AwaitTask([&](Task resume) { run_in_background_(decode, std::move(resume)); });
    // The sources were intact on their disks, so another attempt may succeed.
    if (!rebuilt) co_return done(MakeError(ErrorCode::kIoError, "{}", rebuilt.error().message));
    done(std::move(rebuilt->front()));
  }

 private:
  // Fails with kCorrupt if each holder lacks the piece.
  Coroutine ReadMember(uint8_t index, uint64_t offset, Callback<CodedPiece> done) {
    const ByteRange range{offset, std::min(offset + kMaxPieceLength, GetLength(index))};
    if (range.end <= range.begin) co_return done(CodedPiece{index});
    const ChunkId chunk{id_.set, id_.base, index};
    Error failure{ErrorCode::kCorrupt,
                  fmt::format("too few chunks remain to rebuild {}", FormatChunkId(id_))};
    for (const DiskId holder : set_.members[index].ListHolders()) {
      if (absent_chunks_.contains({holder, index})) continue;
      if (holder == peers_.disk().disk && !peers_.GetLocalChunks().FindChunk(chunk)) continue;
      if (const auto known = failures_.find(holder); known != failures_.end()) {
        failure = known->second;
        continue;
      }
      Result<CodedPiece> piece = co_await AwaitCallback<CodedPiece>(
          [&](auto resume) { peers_.ReadPiece(holder, chunk, file_, range, std::move(resume)); });
      if (piece) co_return done(std::move(piece));
      if (piece.error().code == ErrorCode::kNotFound) {
        absent_chunks_.emplace(holder, index);
      } else if (piece.error().code != ErrorCode::kCorrupt) {
        failure = failures_[holder] = piece.error();
      }
    }
    done(tl::unexpected(std::move(failure)));
  }

  ChunkPeers& peers_;
  const BackgroundRunner& run_in_background_;
  const CodeSet& set_;
  const ChunkId id_;
  const FileId file_;
  const BaseMap base_;
  std::vector<uint8_t> source_indexes_;
  std::set<std::pair<DiskId, uint8_t>> absent_chunks_;
  std::map<DiskId, Error> failures_;  // Of the disks that do not answer.
};

}  // namespace

Coroutine RebuildChunk(ChunkPeers& peers, const BackgroundRunner& run_in_background, MemberId member,
                       CodeSet set, MissingChunk missing, Callback<uint64_t> done) {
  Result<ChunkDescription> description = co_await AwaitCallback<ChunkDescription>([&](auto resume) {
    peers.ReadDescription(set, missing.witness, missing.witnessed.id, std::move(resume));
  });
  if (!description) co_return done(ForwardError(description));
  description->id.member_index = member.index;
  ChunkRebuilder rebuilder(peers, run_in_background, set, *description);
  const uint64_t length = rebuilder.GetLength(member.index);
  if (length == 0) co_return done(length);
  // A stripe that is likely to be lost costs one piece of each source, and not a run.
  if (CountUnavailableMembers(peers.disk().map, set) > description->base.code.parity_count) {
    const auto probed =
        co_await AwaitCallback<CodedPiece>([&](auto resume) { rebuilder.FetchPiece(0, std::move(resume)); });
    if (!probed) co_return done(ForwardError(probed));
  }
  const CodeSetMember& own = set.members[member.index];
  const bool is_move = own.is_incomplete && IsMemberAvailable(peers.disk().map, own);
  if (const Result<void> checked = CheckChunkSpace(peers.disk(), length, /*may_use_reserve=*/!is_move);
      !checked)
    co_return done(ForwardError(checked));
  // The chunks come in order of age, so those of one job are likely to be deleted together.
  const auto writer = peers.GetLocalChunks().CreateChunk(*description, kRepairJob, description->job.value);
  if (!writer) co_return done(ForwardError(writer));

  rebuilder.AnnounceRun(0, is_move);
  for (uint64_t begin = 0; begin < length; begin += kRunPieceCount * kMaxPieceLength) {
    std::vector<CodedPiece> pieces(
        std::min(kRunPieceCount, DivideRoundingUp(length - begin, kMaxPieceLength)));
    const auto fetch_piece = [&](size_t index, Callback<void> finish) {
      rebuilder.FetchPiece(begin + index * kMaxPieceLength,
                           [&pieces, index, finish = std::move(finish)](Result<CodedPiece> piece) mutable {
                             if (!piece) return finish(ForwardError(piece));
                             pieces[index] = std::move(*piece);
                             finish({});
                           });
    };
    const auto write_piece = [&](size_t index, Callback<void> finish) {
      (*writer)->WritePiece(begin + index * kMaxPieceLength, std::move(pieces[index].data),
                            std::move(pieces[index].checksums), std::move(finish));
    };
    Result<void> result = co_await AwaitCallback<void>([&](auto resume) {
      RunConcurrentLoop(pieces.size(), pieces.size(), fetch_piece, std::move(resume));
    });
    if (!result) co_return done(ForwardError(result));
    // The sources read the next run while this one is written.
    rebuilder.AnnounceRun(begin + kRunPieceCount * kMaxPieceLength, is_move);
    result = co_await AwaitCallback<void>([&](auto resume) {
      RunConcurrentLoop(pieces.size(), pieces.size(), write_piece, std::move(resume));
    });
    // A piece that was damaged on its way is not lost.
    if (!result && result.error().code == ErrorCode::kCorrupt) result.error().code = ErrorCode::kIoError;
    if (!result) co_return done(ForwardError(result));
  }
  const Result<void> sealed =
      co_await AwaitCallback<void>([&](auto resume) { (*writer)->Seal(std::move(resume)); });
  done(sealed ? Result<uint64_t>(length) : ForwardError(sealed));
}

}  // namespace fairfs
