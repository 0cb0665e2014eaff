#include "client/run_decoder.h"

#include <cstring>

#include "common/checksum.h"
#include "common/lifetime.h"
#include "erasure/reed_solomon.h"

namespace fairfs {
namespace {

constexpr uint64_t kMaxRunLength = 16 * kMiB;
constexpr size_t kMaxAnnouncementCount = 4096;
constexpr Duration kIdleTimeout = 10s;  // Frees a finished run or a piece that nobody uses.

}  // namespace

struct RunDecoder::Run {
  struct Request {
    uint64_t id = 0;  // Zero once it is answered.
    DiskId disk;
    size_t source_index = 0;
    uint64_t offset = 0;
  };

  ByteRange range;
  Buffer data;
  // A cell that is itself a source is copied.
  std::optional<IncrementalDecoder> decoder;
  size_t source_index = 0;
  uint64_t starter_id = 0;
  // The runs of later cells of the stripe. They have no requests, and finish or fail with this one.
  std::vector<Key> dependent_keys;
  std::vector<Request> requests;
  size_t pending_count = 0;
  std::vector<Reader> readers;
  uint64_t served_bytes = 0;
  bool is_end_served = false;
  TimePoint use_time;
  Lifetime lifetime;  // A paced reply arrives even after Cancel.

  void AddData(size_t index, uint64_t offset, std::string_view bytes) {
    const std::span<char> output = std::span(data.data(), data.size()).subspan(offset - range.begin);
    if (decoder) return decoder->AddSource(index, bytes, output);
    if (index == source_index) bytes.copy(output.data(), output.size());
  }
};

RunDecoder::~RunDecoder() = default;

bool RunDecoder::HasMemory() const { return *budget_.used_bytes + kMaxRunLength <= budget_.max_bytes; }

bool RunDecoder::RecordAnnouncement(const PrefetchChunkRequest& hint) {
  const JobChunk chunk{hint.capability.job, hint.chunk};
  ByteRange range = hint.range;
  if (hint.is_withdrawn) {
    TakeAnnouncedRange(chunk, range.begin, range.end - range.begin);
    return true;
  }
  if (FindRun(chunk, range) != runs_.end()) return false;
  if (const auto previous = announced_begins_.extract({chunk, range.begin})) range.begin = previous.mapped();
  announced_begins_[announcement_order_.emplace_back(chunk, range.end)] = range.begin;
  if (announcement_order_.size() > kMaxAnnouncementCount) {
    announced_begins_.erase(announcement_order_.front());
    announcement_order_.pop_front();
  }
  return true;
}

std::map<RunDecoder::Key, uint64_t>::iterator RunDecoder::FindAnnouncement(const JobChunk& chunk,
                                                                           uint64_t offset) {
  const auto entry = announced_begins_.upper_bound({chunk, offset});
  const bool is_found = entry != announced_begins_.end() && entry->first.first == chunk &&
                        AlignDown(entry->second, kChecksumBlockSize) <= offset;
  return is_found ? entry : announced_begins_.end();
}

ByteRange RunDecoder::TakeAnnouncedRange(const JobChunk& chunk, uint64_t offset, uint64_t max_length) {
  const auto entry = FindAnnouncement(chunk, offset);
  if (entry == announced_begins_.end()) return {offset, offset};
  const ByteRange range{offset, std::min(entry->first.second, offset + max_length)};
  entry->second = range.end;
  if (range.end == entry->first.second) announced_begins_.erase(entry);
  return range;
}

void RunDecoder::KeepPiece(const JobChunk& chunk, uint64_t offset, const Buffer& data) {
  if (!HasSpareMemory(data.size()) || FindAnnouncement(chunk, offset) == announced_begins_.end()) return;
  if (kept_pieces_.try_emplace({chunk, offset + data.size()}, KeptPiece{data, executor_.GetTime()}).second)
    *budget_.used_bytes += data.size();
  ScheduleCheck();
}

void RunDecoder::DropEarlierPieces(const JobChunk& chunk, ByteRange range) {
  for (JobChunk earlier = chunk; !kept_pieces_.empty() && earlier.id.member_index-- != 0;) {
    auto entry = kept_pieces_.upper_bound({earlier, range.begin});
    while (entry != kept_pieces_.end() && entry->first <= Key(earlier, range.end)) entry = DropPiece(entry);
  }
}

RunDecoder::PieceMap::iterator RunDecoder::DropPiece(PieceMap::iterator entry) {
  *budget_.used_bytes -= entry->second.data.size();
  return kept_pieces_.erase(entry);
}

RunDecoder::RunMap::iterator RunDecoder::FindRun(const JobChunk& chunk, ByteRange range) {
  const auto entry = runs_.lower_bound({chunk, range.end});
  return entry != runs_.end() && entry->first.first == chunk && entry->second->range.begin <= range.begin
             ? entry
             : runs_.end();
}

bool RunDecoder::JoinRun(const Reader& reader) {
  const auto entry = FindRun(reader.chunk, reader.range);
  if (entry == runs_.end()) return false;
  entry->second->readers.push_back(reader);
  if (entry->second->pending_count == 0) ServeReaders(entry);
  return true;
}

RunDecoder::Run& RunDecoder::AddRun(const JobChunk& chunk, ByteRange range, uint64_t length,
                                    const BaseMap& base, std::span<const Source> sources) {
  std::vector<uint8_t> source_indexes;
  for (const Source& source : sources) source_indexes.push_back(source.chunk.member_index);
  const auto run = std::make_shared<Run>(range, Buffer::Allocate(length));
  run->source_index = std::ranges::find(source_indexes, chunk.id.member_index) - source_indexes.begin();
  if (run->source_index == sources.size()) {
    run->decoder.emplace(base.base().code, source_indexes, chunk.id.member_index);
    std::memset(run->data.data(), 0, length);
  }
  *budget_.used_bytes += length;
  return *(runs_[{chunk, range.end}] = run);
}

bool RunDecoder::StartRun(const Reader& reader, const BaseMap& base, StorageRequest request,
                          std::span<const Source> sources, const PendingPieceLister& list_pending_pieces) {
  if (!HasMemory()) return false;
  // The next cell of the chunk is a whole stripe further in the file.
  const uint64_t cell_size = base.base().cell_size;
  ByteRange range = TakeAnnouncedRange(reader.chunk, reader.range.begin,
                                       std::min(kMaxRunLength, cell_size - reader.range.begin % cell_size));
  const uint64_t aligned_end = AlignUp(range.end, kChecksumBlockSize);
  range.end = std::min(aligned_end, base.GetChunkLength(reader.chunk.id));
  const Key key(reader.chunk, range.end);
  if (range.end <= reader.range.end || runs_.contains(key)) return false;

  Run& run = AddRun(reader.chunk, range, aligned_end - range.begin, base, sources);
  run.starter_id = reader.id;
  for (JobChunk chunk = reader.chunk;
       range.end - range.begin == cell_size && ++chunk.id.member_index < base.base().code.data_count;) {
    const Key later_key(chunk, std::min(range.end, base.GetChunkLength(chunk.id)));
    if (later_key.second <= range.begin || runs_.contains(later_key) || !HasSpareMemory(cell_size)) continue;
    AddRun(chunk, {range.begin, later_key.second}, run.data.size(), base, sources).pending_count = 1;
    run.dependent_keys.push_back(later_key);
  }
  run.readers.push_back(reader);
  request.may_be_paced = false;  // The run waits for its slowest source anyway.
  for (size_t index = 0; index < sources.size(); ++index) {
    request.chunk = sources[index].chunk;
    request.target.disk = sources[index].disk;
    const uint64_t end = std::min(aligned_end, base.GetChunkLength(request.chunk));
    const JobChunk source{reader.chunk.job, request.chunk};
    // A read waits only for runs of its own cell or an earlier one, so the waits form no cycle.
    const std::vector<PendingPiece> pending_pieces =
        source < reader.chunk ? list_pending_pieces(source) : std::vector<PendingPiece>();
    for (request.offset = range.begin; request.offset < end; request.offset += request.length) {
      request.length = std::min(kMaxPieceLength, end - request.offset);
      if (const auto kept = kept_pieces_.upper_bound({source, request.offset});
          kept != kept_pieces_.end() && kept->first.first == source) {
        const std::string_view bytes = kept->second.data.view();
        const uint64_t begin = kept->first.second - bytes.size();
        request.length = std::min<uint64_t>(
            request.length, (begin > request.offset ? begin : kept->first.second) - request.offset);
        if (begin <= request.offset) {
          AddSourceData(run, index, request.offset, bytes.substr(request.offset - begin, request.length));
          continue;
        }
      }
      const PendingPiece* awaited = nullptr;
      for (const PendingPiece& piece : pending_pieces) {
        if (piece.range.end <= request.offset) continue;
        const bool has_offset = piece.range.begin <= request.offset;
        request.length = std::min<uint64_t>(
            request.length, (has_offset ? piece.range.end : piece.range.begin) - request.offset);
        if (has_offset) awaited = &piece;
      }
      ++run.pending_count;
      if (awaited != nullptr) {
        awaited_parts_.emplace(
            awaited->read_id,
            AwaitedPart{key, index, awaited->range.begin, {request.offset, request.offset + request.length}});
        continue;
      }
      auto handle_reply = [this, key, request_index = run.requests.size()](
                              const StorageRequest&, const Result<StorageReply>& reply) {
        HandleReply(key, request_index, reply);
      };
      const uint64_t id = storage_.Submit(request, run.lifetime.Guard(std::move(handle_reply)));
      run.requests.push_back({id, request.target.disk, index, request.offset});
    }
  }
  // Only data members are kept, so a parity member has been requested, and the run is pending.
  DropEarlierPieces(reader.chunk, range);
  ScheduleCheck();
  return true;
}

void RunDecoder::Cancel(const JobChunk& chunk, uint64_t reader_id) {
  for (auto entry = runs_.lower_bound({chunk, 0}); entry != runs_.end() && entry->first.first == chunk;) {
    const Run& run = *entry->second;
    entry = run.starter_id == reader_id && run.pending_count != 0 ? RemoveRun(entry) : std::next(entry);
  }
}

void RunDecoder::AddSourceData(Run& run, size_t source_index, uint64_t offset, std::string_view data) {
  run.AddData(source_index, offset, data);
  for (const Key& key : run.dependent_keys) runs_.at(key)->AddData(source_index, offset, data);
}

void RunDecoder::HandleReply(const Key& key, size_t request_index, const Result<StorageReply>& reply) {
  const auto entry = runs_.find(key);
  Run& run = *entry->second;
  Run::Request& request = run.requests[request_index];
  request.id = 0;
  if (!reply) {
    RemoveRun(entry);
    return;
  }
  AddSourceData(run, request.source_index, request.offset, reply->payload.view());
  FinishSourcePart(entry);
}

void RunDecoder::DeliverPiece(uint64_t read_id, const Buffer* data) {
  while (const auto node = awaited_parts_.extract(read_id)) {
    const auto& [run_key, source_index, piece_begin, range] = node.mapped();
    const auto entry = runs_.find(run_key);
    if (data == nullptr) {
      RemoveRun(entry);
      continue;
    }
    AddSourceData(*entry->second, source_index, range.begin,
                  data->view().substr(range.begin - piece_begin, range.end - range.begin));
    FinishSourcePart(entry);
  }
}

void RunDecoder::FinishSourcePart(RunMap::iterator entry) {
  Run& run = *entry->second;
  if (--run.pending_count != 0) return;
  for (const Key& dependent_key : std::exchange(run.dependent_keys, {})) {
    runs_.at(dependent_key)->pending_count = 0;
    ServeReaders(runs_.find(dependent_key));
  }
  ServeReaders(entry);
}

void RunDecoder::ServeReaders(RunMap::iterator entry) {
  Run& run = *entry->second;
  for (Reader& reader : std::exchange(run.readers, {})) {
    Buffer data = run.data.Slice(reader.range.begin - run.range.begin, reader.range.end - reader.range.begin);
    run.served_bytes += data.size();
    run.is_end_served |= reader.range.end == run.range.end;
    executor_.Post([done = std::move(reader.done), data = std::move(data)] { done(data); });
  }
  run.use_time = executor_.GetTime();
  // Unaligned reads share their first and last blocks.
  if (run.served_bytes >= run.range.end - run.range.begin && run.is_end_served) RemoveRun(entry);
}

RunDecoder::RunMap::iterator RunDecoder::RemoveRun(RunMap::iterator entry) {
  Run& run = *entry->second;
  for (const Run::Request& request : run.requests) {
    if (request.id != 0) storage_.Cancel(request.id);
  }
  if (run.pending_count != 0)
    std::erase_if(awaited_parts_, [&](const auto& part) { return part.second.run_key == entry->first; });
  for (Reader& reader : run.readers) executor_.Post([done = std::move(reader.done)] { done(std::nullopt); });
  for (const Key& key : run.dependent_keys) RemoveRun(runs_.find(key));
  *budget_.used_bytes -= run.data.size();
  return runs_.erase(entry);
}

void RunDecoder::ScheduleCheck() {
  if ((runs_.empty() && kept_pieces_.empty()) || std::exchange(is_check_scheduled_, true)) return;
  executor_.ScheduleAfter(kDeadlineCheckInterval, [this] {
    is_check_scheduled_ = false;
    for (auto entry = runs_.begin(); entry != runs_.end();) {
      const Run& run = *entry->second;
      // The readers of a run that ends repeat all of its requests.
      const auto is_late = [&](const Run::Request& request) {
        return request.id != 0 && (!map_cache_.map().disks[request.disk.value].is_up ||
                                   storage_.ShouldHedge(request.id, run.requests.size()));
      };
      const bool has_ended = run.pending_count == 0 ? executor_.GetTime() - run.use_time > kIdleTimeout
                                                    : std::ranges::any_of(run.requests, is_late);
      entry = has_ended ? RemoveRun(entry) : std::next(entry);
    }
    if (const TimePoint now = executor_.GetTime(); now >= expiry_check_time_) {
      expiry_check_time_ = now + 1s;
      for (auto entry = kept_pieces_.begin(); entry != kept_pieces_.end();)
        entry = now - entry->second.read_time > kIdleTimeout ? DropPiece(entry) : std::next(entry);
    }
    ScheduleCheck();
  });
}

}  // namespace fairfs
