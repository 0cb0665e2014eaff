#include "client/chunk_reader.h"

#include "common/checksum.h"
#include "common/lifetime.h"
#include "erasure/reed_solomon.h"
#include "erasure/set_health.h"

namespace fairfs {
namespace {

// Reads avoid a disk for this long after it has lacked their chunk.
constexpr Duration kAbsenceLifetime = 3s;
constexpr size_t kMaxAbsenceCount = 4096;
constexpr Duration kHintTimeout = 2s;

absl::InlinedVector<DiskId, 2> ListHolders(const CodeSetMember& member) {
  absl::InlinedVector<DiskId, 2> disks{member.disk};
  disks.insert(disks.end(), member.previous_disks.begin(), member.previous_disks.end());
  return disks;
}

// The chunks are intact, so another read may succeed.
Result<Buffer> MakeChangedDataError(const ChunkPiece& piece) {
  return MakeError(ErrorCode::kUnavailable,
                   "the data of {} before offset {} has changed in this host's memory",
                   FormatChunkId(piece.chunk), piece.range.end);
}

}  // namespace

// One member's piece at the offsets of a read.
struct ChunkReader::Source {
  ChunkId chunk;
  uint32_t length = 0;
  absl::InlinedVector<DiskId, 2> disks;      // Not tried yet.
  uint64_t request_id = 0;                   // Not zero while a request is in flight.
  std::optional<Lifetime> request_lifetime;  // A paced reply arrives even after Cancel.
  DiskId request_disk;
  bool is_late = false;
  std::optional<Buffer> data;
  std::vector<uint32_t> checksums;             // Of `data`, with StorageRequest::will_be_stored.
  absl::InlinedVector<DiskId, 2> lossy_disks;  // Those that lack the piece or have it damaged.

  bool IsExpected() const { return data || (request_id != 0 && !is_late); }
  bool IsPossible() const { return data || request_id != 0 || !disks.empty(); }
};

struct ChunkReader::PendingRead {
  uint64_t id = 0;
  ChunkPiece piece;
  StorageRequest request;
  Callback<Buffer> done;
  CodeSet set;  // As of the start.
  Source target;
  std::vector<Source> others;  // Empty until the read needs them.
  std::string last_failure = "their disks are down";
  bool may_use_run = true;
  bool has_damaged_source = false;
  // After a split, `piece` is one part. These are the data before it, and the ends of the later parts.
  std::string earlier_data;
  std::vector<uint64_t> later_ends;
  uint32_t earlier_checksum = 0;

  const ErasureCode& code() const { return piece.base->base().code; }
  RunDecoder::JobChunk GetJobChunk() const { return {request.tag.job, piece.chunk}; }
};

ChunkReader::ChunkReader(Executor& executor, Transport& transport, ClusterMapCache& map_cache,
                         StorageClient& storage, ReadAheadBudget budget)
    : executor_(executor),
      transport_(transport),
      map_cache_(map_cache),
      storage_(storage),
      runs_(executor, map_cache, storage, std::move(budget)) {}

ChunkReader::~ChunkReader() = default;

const CodeSet* ChunkReader::FindSet(const BaseRecord& base, const ChunkId& chunk) const {
  map_cache_.FetchCodeSet(chunk.set.index);
  const CodeSetTable* table = map_cache_.map().FindCodeTable(chunk.set.table);
  if (table == nullptr || table->version < base.sets.table_version || chunk.set.index >= table->sets.size())
    return nullptr;
  const CodeSet& set = table->sets[chunk.set.index];
  return set.members.size() == base.code.GetWidth() ? &set : nullptr;
}

absl::InlinedVector<DiskId, 2> ChunkReader::ListDisks(const CodeSetMember& member, const ChunkId& chunk) {
  absl::InlinedVector<DiskId, 2> disks;
  for (const DiskId id : ListHolders(member)) {
    const DiskInfo* disk = map_cache_.map().FindDisk(id);
    if (disk != nullptr && disk->is_up) disks.push_back(id);
  }
  if (disks.size() > 1)
    std::ranges::stable_partition(disks, [&](DiskId id) { return IsPromising(id, chunk); });
  return disks;
}

bool ChunkReader::IsPromising(DiskId disk, const ChunkId& chunk) {
  const auto absence = absence_times_.find({disk, chunk});
  if (absence != absence_times_.end() && executor_.GetTime() - absence->second < kAbsenceLifetime)
    return false;
  return !map_cache_.map().disks[disk.value].is_slow && !storage_.IsSuspect(disk);
}

void ChunkReader::RecordAbsence(DiskId disk, const ChunkId& chunk) {
  if (absence_times_.size() >= kMaxAbsenceCount) absence_times_.clear();
  absence_times_[{disk, chunk}] = executor_.GetTime();
}

uint64_t ChunkReader::Read(ChunkPiece piece, StorageRequest request, Callback<Buffer> done) {
  const uint64_t id = ++last_read_id_;
  auto owned =
      std::make_unique<PendingRead>(PendingRead{id, std::move(piece), std::move(request), std::move(done)});
  PendingRead& read = *reads_.emplace_hint(reads_.end(), id, std::move(owned))->second;
  read.request.kind = RequestKind::kChunkRead;
  // A stream that pauses between its reads would end the run of its disk.
  read.request.may_be_paced = read.request.may_be_paced && read.request.streaming_unit == 0;
  read.may_use_run = !read.request.will_be_stored;  // A run does not verify its result.
  if (runs_.empty() || !read.may_use_run || !runs_.JoinRun(DescribeRunReader(read))) StartRead(read);
  ScheduleCheck();
  return id;
}

void ChunkReader::Cancel(uint64_t read_id) {
  const auto node = reads_.extract(read_id);
  if (node.empty()) return;
  CancelRequests(*node.mapped());
  runs_.Cancel(node.mapped()->GetJobChunk(), read_id);
  runs_.DeliverPiece(read_id, /*data=*/nullptr);
}

void ChunkReader::SendHint(const std::shared_ptr<const BaseMap>& base, PrefetchChunkRequest hint,
                           bool is_own_read) {
  if (is_own_read && !runs_.RecordAnnouncement(hint)) return;
  const CodeSet* set = FindSet(base->base(), hint.chunk);
  if (set == nullptr) return;
  // Returns true if a read would use the member.
  const auto send_to_member = [&](uint8_t member_index, bool may_repeat) {
    PrefetchChunkRequest request = hint;
    request.chunk.member_index = member_index;
    request.range.end = std::min(request.range.end, base->GetChunkLength(request.chunk));
    if (request.range.begin >= request.range.end) return true;
    const auto disks = ListDisks(set->members[member_index], request.chunk);
    if (disks.empty() || !IsPromising(disks.front(), request.chunk)) return false;
    request.disk = disks.front();
    SendRequest(transport_, map_cache_.map().disks[request.disk.value].address, Lane::kData, request,
                Buffer(), kHintTimeout, [this, base, request, may_repeat, is_own_read](const auto& reply) {
                  if (reply || reply.error().code != ErrorCode::kNotFound) return;
                  RecordAbsence(request.disk, request.chunk);
                  if (may_repeat) SendHint(base, request, is_own_read);
                });
    return true;
  };
  if (send_to_member(hint.chunk.member_index, /*may_repeat=*/!hint.is_withdrawn)) return;
  const ErasureCode code = base->base().code;
  // A run requests the whole range at once. Hints would only fill the sources' caches until then.
  if (is_own_read && code.data_count > 1 && runs_.HasMemory()) return;
  for (uint8_t index = 0, count = 0; index < code.GetWidth() && count < code.data_count; ++index) {
    if (index != hint.chunk.member_index && send_to_member(index, /*may_repeat=*/false)) ++count;
  }
}

void ChunkReader::StartRead(PendingRead& read) {
  const CodeSet* set = FindSet(read.piece.base->base(), read.piece.chunk);
  if (set == nullptr) {
    read.last_failure = "the code set is not in the cluster map";
    return FailRead(read);
  }
  read.set = *set;
  read.request.offset = read.piece.range.begin;
  read.others.clear();
  read.has_damaged_source = false;
  read.target = DescribeSource(read, read.piece.chunk.member_index);
  AdvanceRead(read);
}

ChunkReader::Source ChunkReader::DescribeSource(const PendingRead& read, uint8_t member_index) {
  const ChunkPiece& piece = read.piece;
  Source source{.chunk = {piece.chunk.set, piece.chunk.base, member_index}};
  source.length = std::clamp(piece.base->GetChunkLength(source.chunk), piece.range.begin, piece.range.end) -
                  piece.range.begin;
  if (source.length == 0) {
    source.data.emplace();
  } else {
    source.disks = ListDisks(read.set.members[member_index], source.chunk);
  }
  return source;
}

RunDecoder::Reader ChunkReader::DescribeRunReader(const PendingRead& read) {
  const ChunkPiece& piece = read.piece;
  return {read.id,
          read.GetJobChunk(),
          {piece.range.begin, std::min(piece.range.end, piece.base->GetChunkLength(piece.chunk))},
          [this, id = read.id](std::optional<Buffer> data) {
            const auto entry = reads_.find(id);
            if (entry == reads_.end()) return;
            entry->second->may_use_run = false;
            data ? CompleteRead(*entry->second, std::move(*data)) : StartRead(*entry->second);
          }};
}

std::vector<RunDecoder::PendingPiece> ChunkReader::ListPendingPieces(
    const RunDecoder::JobChunk& chunk) const {
  std::vector<RunDecoder::PendingPiece> pieces;
  for (const auto& [id, read] : reads_) {
    const bool is_split = !read->later_ends.empty() || !read->earlier_data.empty();
    if (read->GetJobChunk() == chunk && read->target.request_id != 0 && !read->target.is_late && !is_split)
      pieces.push_back({id, {read->piece.range.begin, read->piece.range.begin + read->target.length}});
  }
  return pieces;
}

void ChunkReader::KeepForDecoding(const PendingRead& read) {
  const ChunkPiece& piece = read.piece;
  for (ChunkId later = piece.chunk; ++later.member_index < read.code().data_count;) {
    if (!IsMemberAvailable(map_cache_.map(), read.set.members[later.member_index]) &&
        piece.base->GetChunkLength(later) > piece.range.begin)
      return runs_.KeepPiece(read.GetJobChunk(), piece.range.begin, *read.target.data);
  }
  runs_.DropEarlierPieces(read.GetJobChunk(), piece.range);
}

bool ChunkReader::DecodeInRun(PendingRead& read) {
  if (!std::exchange(read.may_use_run, false) || read.target.request_id != 0) return false;
  const RunDecoder::Reader reader = DescribeRunReader(read);
  if (runs_.JoinRun(reader)) return true;
  std::vector<RunDecoder::Source> sources;
  // A member that is being rebuilt is likely to lack the chunk.
  for (const bool is_incomplete : {false, true}) {
    for (uint32_t index = 0; index < read.code().GetWidth(); ++index) {
      if (index == reader.chunk.id.member_index || read.set.members[index].is_incomplete != is_incomplete)
        continue;
      const Source source = DescribeSource(read, index);
      if (source.data || (!source.disks.empty() && IsPromising(source.disks.front(), source.chunk)))
        sources.push_back({source.chunk, source.data ? DiskId() : source.disks.front()});
    }
  }
  // The only source of a copy streams without help.
  const size_t count = read.code().data_count;
  return count > 1 && sources.size() >= count &&
         runs_.StartRun(reader, *read.piece.base, read.request, std::span(sources).first(count),
                        [this](const RunDecoder::JobChunk& chunk) { return ListPendingPieces(chunk); });
}

void ChunkReader::AdvanceRead(PendingRead& read) {
  Source& target = read.target;
  if (target.data) {
    if (!runs_.IsAwaited(read.id)) KeepForDecoding(read);
    return FinishPart(read, std::move(*target.data));
  }
  const auto send_if = [&](Source& source, bool must_be_promising) {
    if (!source.data && source.request_id == 0 && !source.disks.empty() &&
        (!must_be_promising || IsPromising(source.disks.front(), source.chunk)))
      ReadSource(read, source);
  };
  send_if(target, /*must_be_promising=*/true);
  if (target.IsExpected() && read.others.empty()) return;

  if (read.others.empty()) {
    if (DecodeInRun(read)) return;
    for (uint32_t index = 0; index < read.code().GetWidth(); ++index) {
      if (index != target.chunk.member_index) read.others.push_back(DescribeSource(read, index));
    }
  }
  const auto is_enough = [&](auto predicate) {
    return std::ranges::count_if(read.others, predicate) >= read.code().data_count;
  };
  if (is_enough([](const Source& source) { return source.data.has_value(); })) return DecodePiece(read);
  if (!target.IsPossible() && !is_enough(&Source::IsPossible)) {
    if (read.has_damaged_source && target.length > kChecksumBlockSize) return SplitRead(read);
    // The remaining replies tell a loss from a temporary failure.
    for (Source& source : read.others) send_if(source, /*must_be_promising=*/false);
    const auto is_awaited = [](const Source& source) { return source.request_id != 0 && !source.is_late; };
    if (std::ranges::none_of(read.others, is_awaited)) FailRead(read);
    return;
  }
  // Data members come first, because other readers of the stripe keep them in the servers' caches.
  const auto is_promising = [this](const Source& source) {
    return source.IsExpected() || (source.request_id == 0 && !source.disks.empty() &&
                                   IsPromising(source.disks.front(), source.chunk));
  };
  const bool has_promising_sources = is_enough(is_promising);
  if (!has_promising_sources) send_if(target, /*must_be_promising=*/false);
  for (const bool must_be_promising : {true, false}) {
    for (Source& source : read.others) {
      if (target.IsExpected() || is_enough(&Source::IsExpected)) return;
      send_if(source, must_be_promising);
    }
  }
}

void ChunkReader::ReadSource(PendingRead& read, Source& source) {
  StorageRequest request = read.request;
  request.chunk = source.chunk;
  request.length = source.length;
  request.target.disk = source.request_disk = source.disks.front();
  source.disks.erase(source.disks.begin());
  source.is_late = false;
  source.request_id = storage_.Submit(
      std::move(request), source.request_lifetime.emplace().Guard(
                              [this, &read, &source](const StorageRequest&, Result<StorageReply> reply) {
                                HandleReply(read, source, std::move(reply));
                              }));
}

void ChunkReader::HandleReply(PendingRead& read, Source& source, Result<StorageReply> reply) {
  source.request_id = 0;
  if (reply) {
    source.data = std::move(reply->payload);
    if (read.request.will_be_stored && &source != &read.target)
      source.checksums = ComputeBlockChecksums(source.data->view());
    return AdvanceRead(read);
  }
  const ErrorCode code = reply.error().code;
  if (code == ErrorCode::kNotFound || code == ErrorCode::kCorrupt) {
    source.lossy_disks.push_back(source.request_disk);
  } else if (code != ErrorCode::kUnavailable && code != ErrorCode::kIoError) {
    return CompleteRead(read, ForwardError(reply));
  }
  read.has_damaged_source |= code == ErrorCode::kCorrupt;
  if (code == ErrorCode::kNotFound) RecordAbsence(source.request_disk, source.chunk);
  read.last_failure = std::move(reply.error().message);
  AdvanceRead(read);
}

void ChunkReader::DecodePiece(PendingRead& read) {
  std::vector<CodedPiece> sources;
  for (const Source& source : read.others) {
    if (source.data && sources.size() < read.code().data_count)
      sources.push_back({source.chunk.member_index, *source.data, source.checksums});
  }
  const PieceRequest request{read.target.chunk.member_index, read.target.length};
  const auto decode = read.request.will_be_stored ? RebuildPieces : DecodePieces;
  Result<std::vector<CodedPiece>> pieces = decode(read.code(), sources, {&request, 1});
  if (!pieces && pieces.error().code == ErrorCode::kCorrupt)
    return CompleteRead(read, MakeChangedDataError(read.piece));
  if (!pieces) return CompleteRead(read, ForwardError(pieces));
  FinishPart(read, std::move(pieces->front().data));
}

void ChunkReader::SplitRead(PendingRead& read) {
  CancelRequests(read);
  ByteRange& range = read.piece.range;
  read.later_ends.push_back(range.end);
  range.end = range.begin + AlignUp(read.target.length / 2, kChecksumBlockSize);
  StartRead(read);
}

void ChunkReader::FinishPart(PendingRead& read, Buffer data) {
  if (read.later_ends.empty() && read.earlier_data.empty()) return CompleteRead(read, std::move(data));
  read.earlier_checksum = ComputeChecksum(data.view(), read.earlier_checksum);
  read.earlier_data += data.view();
  if (read.later_ends.empty()) {
    data = Buffer::CopyFrom(read.earlier_data);
    if (ComputeChecksum(data.view()) == read.earlier_checksum) return CompleteRead(read, std::move(data));
    return CompleteRead(read, MakeChangedDataError(read.piece));
  }
  CancelRequests(read);
  read.piece.range = {read.piece.range.end, read.later_ends.back()};
  read.later_ends.pop_back();
  StartRead(read);
}

// The piece is lost only if the set had the same members before the requests and after them, and if each
// disk has said so or has been given up. However long one has been down, it may return.
void ChunkReader::FailRead(PendingRead& read) {
  CancelRequests(read);
  map_cache_.Refresh([this, id = read.id](const Result<void>& refreshed) {
    const auto entry = reads_.find(id);
    if (entry == reads_.end()) return;
    PendingRead& read = *entry->second;
    const CodeSet* set = FindSet(read.piece.base->base(), read.piece.chunk);
    if (set != nullptr && *set != read.set) return StartRead(read);
    const auto is_lost = [&](const Source& source) {
      const auto has_lost_piece = [&](DiskId disk) {
        const DiskInfo* info = map_cache_.map().FindDisk(disk);
        return std::ranges::count(source.lossy_disks, disk) != 0 ||
               (info != nullptr && (info->is_given_up || IsAbandoned(*info)));
      };
      const auto holders = ListHolders(set->members[source.chunk.member_index]);
      return std::ranges::count_if(holders, has_lost_piece) == std::ssize(holders) && !source.data;
    };
    const bool has_lost_sources = refreshed && set != nullptr &&
                                  std::ranges::count_if(read.others, is_lost) >= read.code().parity_count;
    const bool is_unrecoverable = refreshed && set != nullptr && is_lost(read.target) && has_lost_sources;
    CompleteRead(read, MakeError(is_unrecoverable ? ErrorCode::kCorrupt : ErrorCode::kUnavailable,
                                 "more than {} members of the code set of {} of file {} are {}: {}",
                                 read.code().parity_count, FormatChunkId(read.piece.chunk),
                                 read.request.target.object.file, is_unrecoverable ? "lost" : "unavailable",
                                 read.last_failure));
  });
}

void ChunkReader::CancelRequest(Source& source) {
  source.request_lifetime.reset();
  if (source.request_id != 0) storage_.Cancel(std::exchange(source.request_id, 0));
}

void ChunkReader::CancelRequests(PendingRead& read) {
  CancelRequest(read.target);
  for (Source& source : read.others) CancelRequest(source);
}

void ChunkReader::CompleteRead(PendingRead& read, Result<Buffer> result) {
  CancelRequests(read);
  runs_.DeliverPiece(read.id, result ? &*result : nullptr);
  Callback<Buffer> done = std::move(read.done);
  reads_.erase(uint64_t{read.id});
  done(std::move(result));
}

void ChunkReader::ScheduleCheck() {
  if (reads_.empty() || std::exchange(is_check_scheduled_, true)) return;
  executor_.ScheduleAfter(kDeadlineCheckInterval, [this] {
    is_check_scheduled_ = false;
    CheckReads();
    ScheduleCheck();
  });
}

void ChunkReader::CheckReads() {
  std::vector<uint64_t> changed_ids;
  for (const auto& [id, read] : reads_) {
    bool has_changed = false;
    const auto check_source = [&](Source& source, size_t replacement_count) {
      if (source.request_id == 0) return;
      if (!map_cache_.map().disks[source.request_disk.value].is_up) {
        CancelRequest(source);
        has_changed = true;
      } else if (!source.is_late && storage_.ShouldHedge(source.request_id, replacement_count)) {
        has_changed = source.is_late = true;
      }
    };
    check_source(read->target, read->code().data_count);
    for (Source& source : read->others) check_source(source, /*replacement_count=*/1);
    if (has_changed) changed_ids.push_back(id);
  }
  for (const uint64_t id : changed_ids) {
    if (const auto entry = reads_.find(id); entry != reads_.end()) AdvanceRead(*entry->second);
  }
}

}  // namespace fairfs
