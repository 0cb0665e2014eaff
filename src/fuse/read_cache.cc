#include "fuse/read_cache.h"

#include <unistd.h>

#include <algorithm>

namespace fairfs {
namespace {

constexpr uint64_t kBlockSize = kReadCacheBlockSize;
// Reading such a file whole costs little more than the seeks of a few separate reads.
constexpr uint64_t kMaxWholeFileSize = 2 * kMiB;
constexpr uint64_t kMaxChunkSize = kMaxStripeUnit;
constexpr uint64_t kReadAheadBytes = 32 * kMiB;  // Of one file, divided among its readers.
constexpr uint64_t kMinReaderWindow = 2 * kMiB;
// A block must outlast the windows of all readers, and the slower readers that share it.
constexpr uint64_t kRetainedWindowCount = 3;
// The readers that wait for a chunk then read by themselves, without a deadline.
constexpr Duration kFetchTimeout = 30s;
constexpr Duration kCancellationPollInterval = 100ms;
constexpr uint64_t kMaxByteCount = kGiB;
// Each kept handle is a record at the metadata servers.
constexpr size_t kMaxFileCount = 8192;
constexpr size_t kMaxHandlesPerFile = 4;
constexpr Duration kMaxIdleTime = 5min;

}  // namespace

struct MountReadCache::PendingRead {
  FileHandle& file;
  std::shared_ptr<CachedFile> cached;
  ByteRange range;
  size_t length = 0;  // As requested; `range` stops at the end of the file.
  CallOptions options;
  std::vector<std::shared_ptr<Chunk>> chunks;
  Callback<BufferList> done;  // Null once it has been invoked.
};

std::shared_ptr<FileHandle> MountReadCache::CloseWithLastOwner(std::shared_ptr<FileHandle> file) const {
  FileHandle* const address = file.get();
  return {address, lifetime_.Guard([file = std::move(file)](FileHandle*) {
            file->Close({kNoTimeout}, [](const Result<void>&) {});
          })};
}

void ReadUncached(FileHandle& file, uint64_t offset, size_t length, const CallOptions& options,
                  Callback<Buffer> done) {
  const Buffer data = Buffer::Allocate(length);
  file.Read(offset, {data.data(), length}, options,
            [data, done = std::move(done)](Result<size_t> count) mutable {
              count ? done(data.Slice(0, *count)) : done(ForwardError(count));
            });
}

MountReadCache::MountReadCache(Executor& executor, LeaseClient& leases)
    : executor_(executor),
      leases_(leases),
      max_byte_count_(std::min<uint64_t>(kMaxByteCount, sysconf(_SC_PHYS_PAGES) / 32 * getpagesize())) {
  executor_.SchedulePeriodically(10s, [this] { EnforceLimits(); });
}

bool MountReadCache::Matches(const KeptHandle& handle, const OpenRequest& open) {
  return handle.uid == open.context.credentials.uid && handle.job == open.context.job &&
         handle.keeps_access_time == open.keeps_access_time;
}

std::shared_ptr<MountReadCache::CachedFile> MountReadCache::Find(FileId file) {
  const auto entry = files_.find(file);
  if (entry == files_.end() || !leases_.IsValid()) return nullptr;
  entry->second->use_time = executor_.GetTime();
  use_order_.splice(use_order_.end(), use_order_, entry->second->position);
  return entry->second;
}

uint64_t MountReadCache::GetGrantNumber(FileId file) const {
  const auto entry = files_.find(file);
  return entry == files_.end() || !leases_.IsValid() ? 0 : entry->second->grant_number;
}

bool MountReadCache::HasKeptHandle(FileId file) const {
  return GetGrantNumber(file) != 0 && !files_.at(file)->handles.empty();
}

MountReadCache::CachedFile& MountReadCache::AddFile(FileId file, uint64_t size, uint64_t grant_number) {
  std::shared_ptr<CachedFile>& cached = files_[file];
  if (!cached) {
    cached = std::make_shared<CachedFile>(CachedFile{.size = size});
    cached->position = use_order_.insert(use_order_.end(), file);
  }
  cached->grant_number = grant_number;
  Find(file);
  return *cached;
}

void MountReadCache::InsertLeasedFile(FileId file, uint64_t size, uint64_t grant_number) {
  AddFile(file, size, grant_number);
  EnforceLimits();
}

void MountReadCache::Insert(const OpenRequest& open, uint64_t erasure_count,
                            const std::shared_ptr<FileHandle>& file) {
  const FileAttributes& attributes = file->GetAttributes();
  const FileId id{attributes.inode};
  if (file->GetContentsGrantNumber() == 0 || !attributes.is_size_exact || attributes.link_count == 0 ||
      erasure_count != GetErasureCount(id) || IsTruncating(id))
    return;
  std::vector<KeptHandle>& handles = AddFile(id, attributes.size, file->GetContentsGrantNumber()).handles;
  std::erase_if(handles, [&](const KeptHandle& handle) { return Matches(handle, open); });
  if (handles.size() == kMaxHandlesPerFile) handles.erase(handles.begin());
  handles.push_back({open.context.credentials.uid, open.context.job, open.keeps_access_time, file});
  EnforceLimits();
}

std::shared_ptr<FileHandle> MountReadCache::FindHandle(const OpenRequest& open) {
  const std::shared_ptr<CachedFile> cached = Find(open.path.base);
  if (!cached) return nullptr;
  const auto handle =
      std::ranges::find_if(cached->handles, [&](const auto& kept) { return Matches(kept, open); });
  if (handle == cached->handles.end()) return nullptr;
  // A handle tracks one reader's pattern, which matters only where reads go to the servers.
  return cached->size <= kMaxWholeFileSize || handle->file.use_count() == 1 ? handle->file : nullptr;
}

void MountReadCache::Erase(FileId file) {
  ++erasure_counts_[file.value % erasure_counts_.size()];
  const auto node = files_.extract(file);
  if (node.empty()) return;
  use_order_.erase(node.mapped()->position);
  byte_count_ -= node.mapped()->byte_count;
  node.mapped()->handles.clear();
}

void MountReadCache::Clear() {
  while (!use_order_.empty()) Erase(use_order_.front());
}

void MountReadCache::Evict(FileId file) {
  if (!is_open_(file)) leases_.Release({file, LeaseKind::kContents, GetGrantNumber(file)});
  Erase(file);
}

void MountReadCache::BeginTruncation(FileId file) {
  truncated_files_.insert(file);
  Evict(file);
}

void MountReadCache::EndTruncation(FileId file) {
  truncated_files_.erase(truncated_files_.find(file));
  Evict(file);
}

void MountReadCache::EnforceLimits() {
  while (!use_order_.empty() &&
         (byte_count_ > max_byte_count_ || files_.size() > kMaxFileCount ||
          executor_.GetTime() - files_.at(use_order_.front())->use_time > kMaxIdleTime)) {
    Evict(use_order_.front());
  }
}

std::vector<std::shared_ptr<MountReadCache::Chunk>> MountReadCache::FindChunks(const CachedFile& cached,
                                                                               ByteRange range) {
  std::vector<std::shared_ptr<Chunk>> chunks;
  for (uint64_t position = range.begin; position < range.end; position = chunks.back()->range.end) {
    const auto block = cached.blocks.find(position / kBlockSize);
    if (block == cached.blocks.end()) return {};
    chunks.push_back(block->second);
  }
  return chunks;
}

void MountReadCache::RemoveBlocks(CachedFile& cached, const Chunk& chunk) {
  for (uint64_t position = chunk.range.begin; position < chunk.range.end; position += kBlockSize) {
    const auto block = cached.blocks.find(position / kBlockSize);
    if (block != cached.blocks.end() && block->second.get() == &chunk) cached.blocks.erase(block);
  }
}

uint64_t MountReadCache::GetReadAheadBytes(const CachedFile& cached) const {
  const uint64_t reader_count = cached.reader_token.use_count() - 1;
  return std::min(std::max(kReadAheadBytes, reader_count * kMinReaderWindow),
                  GetMaxFileBytes() / kRetainedWindowCount);
}

void MountReadCache::FetchChunk(FileHandle& file, const std::shared_ptr<CachedFile>& cached,
                                ByteRange range) {
  const auto chunk = std::make_shared<Chunk>(Chunk{range, file.GetJob()});
  for (uint64_t position = range.begin; position < range.end; position += kBlockSize)
    cached->blocks[position / kBlockSize] = chunk;
  cached->chunks.push_back(chunk);
  cached->byte_count += range.end - range.begin;
  byte_count_ += range.end - range.begin;
  // A file that cannot be kept whole keeps only what read-ahead needs, so that its buffers are reused.
  const bool is_streamed = cached->size > GetMaxFileBytes() && cached->reader_token.use_count() > 1;
  const uint64_t max_bytes =
      is_streamed ? kRetainedWindowCount * GetReadAheadBytes(*cached) : GetMaxFileBytes();
  for (; cached->byte_count > max_bytes; cached->chunks.pop_front()) {
    const Chunk& oldest = *cached->chunks.front();
    RemoveBlocks(*cached, oldest);
    cached->byte_count -= oldest.range.end - oldest.range.begin;
    byte_count_ -= oldest.range.end - oldest.range.begin;
  }
  const Buffer data = Buffer::Allocate(range.end - range.begin);
  file.Prefetch(range.begin, {data.data(), data.size()}, {kFetchTimeout},
                lifetime_.Guard([chunk, data, weak_cached = std::weak_ptr(cached)](Result<size_t> length) {
                  chunk->is_pending = false;
                  if (length && *length == data.size()) {
                    chunk->data = data;
                  } else if (const std::shared_ptr<CachedFile> owner = weak_cached.lock()) {
                    RemoveBlocks(*owner, *chunk);
                  }
                  for (Task& waiter : std::exchange(chunk->waiters, {})) waiter();
                }));
}

void MountReadCache::FetchBlocks(FileHandle& file, const std::shared_ptr<CachedFile>& cached,
                                 ByteRange range) {
  if (range.begin >= std::min(range.end, cached->size)) return;
  const uint64_t end = std::min(range.end, cached->size);
  for (uint64_t position = AlignDown(range.begin, kBlockSize); position < end;) {
    const uint64_t begin = position;
    // A small file is one chunk, so that no read of it needs a copy.
    const uint64_t chunk_end = cached->size <= kMaxWholeFileSize
                                   ? end
                                   : std::min(end, AlignDown(begin, kMaxChunkSize) + kMaxChunkSize);
    while (position < chunk_end && !cached->blocks.contains(position / kBlockSize)) position += kBlockSize;
    if (position == begin) {
      position += kBlockSize;
    } else {
      FetchChunk(file, cached, {begin, std::min(position, cached->size)});
    }
  }
}

void MountReadCache::ReadAhead(FileHandle& file, const std::shared_ptr<CachedFile>& cached,
                               ReadSequence& sequence) {
  if (!sequence.predictor.IsRegular()) return;
  sequence.file_token = cached->reader_token;
  sequence.mount_token = reader_token_;
  const uint64_t max_bytes =
      std::min(GetReadAheadBytes(*cached) / (cached->reader_token.use_count() - 1),
               max_byte_count_ / kRetainedWindowCount / (reader_token_.use_count() - 1));
  for (const ByteRange& range : sequence.predictor.TakePredictions(max_bytes))
    FetchBlocks(file, cached, range);
}

void MountReadCache::ContinueRead(const std::shared_ptr<PendingRead>& read) {
  if (!read->done) return;
  const auto pending =
      std::ranges::find_if(read->chunks, [](const auto& chunk) { return chunk->is_pending; });
  if (pending != read->chunks.end())
    return (*pending)->waiters.push_back([this, read] { ContinueRead(read); });
  Callback<BufferList> done = std::exchange(read->done, nullptr);
  const auto [begin, end] = read->range;
  // The file has changed meanwhile, or a block outside the requested range is damaged.
  if (Find(FileId{read->file.GetAttributes().inode}) != read->cached || read->chunks.empty() ||
      std::ranges::any_of(read->chunks, [](const auto& chunk) { return chunk->data.empty(); })) {
    return ReadUncached(read->file, begin, read->length, read->options, PassAsList(std::move(done)));
  }
  BufferList data;
  uint64_t position = begin;
  for (const std::shared_ptr<Chunk>& chunk : read->chunks) {
    const uint64_t length = std::min(end, chunk->range.end) - position;
    data.parts.push_back(chunk->data.Slice(position - chunk->range.begin, length));
    position += length;
  }
  done(std::move(data));
}

void MountReadCache::PollCancellation(const std::weak_ptr<PendingRead>& weak_read) {
  executor_.ScheduleAfter(kCancellationPollInterval, lifetime_.Guard([this, weak_read] {
    const std::shared_ptr<PendingRead> read = weak_read.lock();
    if (!read || !read->done) return;
    if (!read->options.cancellation->IsCancelled()) return PollCancellation(read);
    std::exchange(read->done, nullptr)(MakeError(ErrorCode::kCancelled, "the read was cancelled"));
  }));
}

bool MountReadCache::MayPrefetch(FileId file, uint64_t size) const {
  return size <= kMaxWholeFileSize && !files_.contains(file) && !is_open_(file);
}

void MountReadCache::Prefetch(FileHandle& file) {
  const std::shared_ptr<CachedFile> cached = Find(FileId{file.GetAttributes().inode});
  if (!cached) return;
  FetchBlocks(file, cached, {0, cached->size});
  EnforceLimits();
}

bool MountReadCache::IsUnread(FileId file) const {
  const auto entry = files_.find(file);
  return entry != files_.end() && !entry->second->has_been_read && entry->second->size != 0;
}

void MountReadCache::Read(FileHandle& file, uint64_t offset, size_t length, ReadSequence* sequence,
                          const CallOptions& options, Callback<BufferList> done) {
  if (sequence != nullptr) sequence->predictor.RecordRead(offset, length, executor_.GetTime());
  const std::shared_ptr<CachedFile> cached = Find(FileId{file.GetAttributes().inode});
  if (!cached) {
    ++miss_count_;
    return ReadUncached(file, offset, length, options, PassAsList(std::move(done)));
  }
  file.RecordRead();
  cached->has_been_read = true;
  const ByteRange range{offset, std::min(offset + length, cached->size)};
  if (range.begin >= range.end) return done(BufferList());
  std::vector<std::shared_ptr<Chunk>> chunks = FindChunks(*cached, range);
  if (chunks.empty()) {
    ++miss_count_;
    const uint64_t preceding_length = sequence == nullptr ? 0 : sequence->predictor.preceding_length();
    if (cached->size <= kMaxWholeFileSize) {
      FetchBlocks(file, cached, {0, cached->size});
    } else if (sequence == nullptr || sequence->predictor.IsRegular() ||
               (preceding_length >= kBlockSize && length < kMaxChunkSize)) {
      const uint64_t chunk_end = AlignDown(range.end - 1, kMaxChunkSize) + kMaxChunkSize;
      FetchBlocks(file, cached, {offset, std::min(range.end + preceding_length, chunk_end)});
    } else {
      return ReadUncached(file, offset, length, options,
                          PassAsList(std::move(done)));  // Scattered reads are not enlarged.
    }
    chunks = FindChunks(*cached, range);
  }
  if (sequence != nullptr) ReadAhead(file, cached, *sequence);
  EnforceLimits();
  // Another job's fetch waits for that job's share and limit.
  if (std::ranges::any_of(
          chunks, [&](const auto& chunk) { return chunk->is_pending && chunk->job != file.GetJob(); }))
    return ReadUncached(file, offset, length, options, PassAsList(std::move(done)));
  const auto read = std::make_shared<PendingRead>(
      PendingRead{file, cached, range, length, options, std::move(chunks), std::move(done)});
  ContinueRead(read);
  if (read->done && options.cancellation) PollCancellation(read);
}

}  // namespace fairfs
