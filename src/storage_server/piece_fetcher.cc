#include "storage_server/piece_fetcher.h"

#include "common/concurrent_loop.h"
#include "erasure/set_health.h"

namespace fairfs {
namespace {

// Returns how many more sources the `missing_blocks` need, among those that `remaining_count` could complete.
size_t CountNeededSources(ErasureCode code, const BlockSet& missing_blocks,
                          const std::vector<PartialPiece>& sources, size_t remaining_count) {
  size_t needed_count = 0;
  for (size_t block = 0; block < missing_blocks.size(); ++block) {
    if (!missing_blocks[block]) continue;
    const size_t count = std::ranges::count_if(
        sources, [block](const PartialPiece& source) { return !source.missing_blocks[block]; });
    if (count < code.data_count && count + remaining_count >= code.data_count)
      needed_count = std::max(needed_count, code.data_count - count);
  }
  return needed_count;
}

}  // namespace

PieceFetcher::PieceFetcher(RebuildContext context, const CodeSet& set, const ChunkDescription& description)
    : context_(context),
      set_(set),
      id_(description.id),
      file_(description.file),
      base_(description.base),
      failure_{ErrorCode::kCorrupt, fmt::format("too few chunks remain to rebuild {}", FormatChunkId(id_))} {
  // Equal sources rotate. Those that serve the most repairs come late, and unavailable ones last.
  for (size_t count = 0; count < set.members.size(); ++count) {
    const auto index = static_cast<uint8_t>((id_.base.value + count) % set.members.size());
    if (index != id_.member_index) source_indexes_.push_back(index);
  }
  std::ranges::stable_sort(source_indexes_, {}, [&](uint8_t index) -> uint32_t {
    if (GetLength(index) == 0) return 0;
    if (!IsMemberAvailable(context.peers.disk().map, set.members[index])) return UINT32_MAX;
    const auto count = context.repair_counts.find(set.members[index].disk);
    return count == context.repair_counts.end() ? 1 : count->second;
  });
}

void PieceFetcher::AnnounceRange(ByteRange range, bool is_move) {
  const auto announce = [&](uint8_t index) {
    const ByteRange stored{range.begin, std::min(range.end, GetLength(index))};
    if (stored.end > stored.begin + kMaxPieceLength)
      context_.peers.AnnounceRead(set_.members[index].ListHolders().front(), {id_.set, id_.base, index},
                                  file_, stored);
  };
  if (range.begin >= length()) return;
  if (is_move) return announce(id_.member_index);
  std::ranges::for_each(std::span(source_indexes_).first(base_.base().code.data_count), announce);
}

Coroutine PieceFetcher::FetchPiece(uint64_t offset, Callback<FetchedPiece> done) {
  Result<FetchedPiece> fetched = co_await AwaitCallback<FetchedPiece>(
      [&](auto resume) { ReadMember(id_.member_index, offset, std::move(resume)); });
  PartialPiece& target = fetched->piece;
  const BlockSet uncopied_blocks = target.missing_blocks;
  if (uncopied_blocks.none()) co_return done(std::move(fetched));
  const ErasureCode code = base_.base().code;
  std::vector<uint8_t> indexes = source_indexes_;
  std::erase_if(indexes,
                [&](uint8_t index) { return GetLength(index) > offset && ListCandidates(index).empty(); });
  // These answer without a device read, so a lost stripe costs no read of the others.
  const auto others =
      std::ranges::stable_partition(indexes, [&](uint8_t index) { return empty_sources_.contains(index); });
  const size_t empty_count = indexes.size() - others.size();
  std::vector<PartialPiece> sources;
  for (size_t next = 0;;) {
    size_t count = CountNeededSources(code, uncopied_blocks, sources, indexes.size() - next);
    if (count == 0) break;
    if (next < empty_count) count = empty_count;
    const auto read_source = [&](size_t index, Callback<void> finish) {
      ReadMember(indexes[next + index], offset,
                 [&, finish = std::move(finish)](Result<FetchedPiece> source) mutable {
                   sources.push_back(std::move(source->piece));
                   finish({});
                 });
    };
    std::ignore = co_await AwaitCallback<void>(
        [&](auto resume) { RunConcurrentLoop(count, count, read_source, std::move(resume)); });
    next += count;
  }
  if (sources.size() < code.data_count) co_return done(std::move(fetched));
  Result<void> rebuilt;
  const uint64_t piece_length = std::min(kMaxPieceLength, length() - offset);
  const auto decode = [&] { rebuilt = RebuildBlocks(code, sources, piece_length, target); };
  co_await AwaitTask([&](Task resume) { context_.run_in_background(decode, std::move(resume)); });
  // The sources were intact on their disks, so another attempt may succeed.
  if (!rebuilt) co_return done(MakeError(ErrorCode::kIoError, "{}", rebuilt.error().message));
  fetched->gained_blocks |= uncopied_blocks & ~target.missing_blocks;
  done(std::move(fetched));
}

std::vector<DiskId> PieceFetcher::ListCandidates(uint8_t index) const {
  const DiskId local_disk = context_.peers.disk().disk;
  std::vector<DiskId> disks = set_.members[index].ListHolders();
  std::erase_if(disks, [&](DiskId disk) {
    return absent_chunks_.contains({disk, index}) || silent_disks_.contains(disk) ||
           (disk == local_disk && !context_.peers.GetLocalChunks().FindChunk({id_.set, id_.base, index}));
  });
  std::ranges::stable_partition(disks, [&](DiskId disk) { return disk == local_disk; });
  return disks;
}

Coroutine PieceFetcher::ReadMember(uint8_t index, uint64_t offset, Callback<FetchedPiece> done) {
  const ByteRange range{offset, std::clamp(GetLength(index), offset, offset + kMaxPieceLength)};
  const BlockSet all_blocks = ListBlocks(range.end - range.begin);
  PartialPiece merged{{index}, all_blocks};
  BlockSet local_blocks;
  const ChunkId chunk{id_.set, id_.base, index};
  const std::vector<DiskId> holders = ListCandidates(index);
  for (const DiskId holder : holders) {
    if (merged.missing_blocks.none()) break;
    Result<PartialPiece> copy = co_await AwaitCallback<PartialPiece>(
        [&](auto resume) { context_.peers.ReadPiece(holder, chunk, file_, range, std::move(resume)); });
    if (copy) {
      if (holder == context_.peers.disk().disk) local_blocks = ~copy->missing_blocks;
      MergePiece(merged, std::move(*copy));
    } else if (copy.error().code == ErrorCode::kNotFound) {
      absent_chunks_.emplace(holder, index);
    } else if (copy.error().code != ErrorCode::kCorrupt) {
      silent_disks_.insert(holder);
      failure_ = copy.error();
    }
  }
  if (all_blocks.any() && merged.missing_blocks == all_blocks) empty_sources_.insert(index);
  const BlockSet gained_blocks = all_blocks & ~merged.missing_blocks & ~local_blocks;
  done(FetchedPiece{std::move(merged), gained_blocks});
}

}  // namespace fairfs
