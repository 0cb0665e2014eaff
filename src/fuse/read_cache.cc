#include "fuse/read_cache.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace fairfs {
namespace {

constexpr uint64_t kBlockSize = kMinStripeUnit;
// Reading such a file whole costs little more than the seeks of a few separate reads.
constexpr uint64_t kMaxWholeFileSize = 2 * kMiB;
constexpr uint64_t kMaxReadAheadBytes = kMaxStripeUnit;
constexpr uint64_t kMaxByteCount = kGiB;
// Each kept handle is a record at the metadata servers.
constexpr size_t kMaxFileCount = 8192;
constexpr size_t kMaxHandlesPerFile = 4;
constexpr Duration kMaxIdleTime = 5min;

}  // namespace

std::shared_ptr<FileHandle> ReadCache::CloseWithLastOwner(std::shared_ptr<FileHandle> file) const {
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

ReadCache::ReadCache(Executor& executor, LeaseClient& leases)
    : executor_(executor),
      leases_(leases),
      max_byte_count_(std::min<uint64_t>(kMaxByteCount, sysconf(_SC_PHYS_PAGES) / 32 * getpagesize())) {
  executor_.SchedulePeriodically(10s, [this] { EnforceLimits(); });
}

bool ReadCache::Matches(const KeptHandle& handle, const OpenRequest& open) {
  return handle.uid == open.context.credentials.uid && handle.job == open.context.job &&
         handle.keeps_access_time == open.keeps_access_time;
}

std::shared_ptr<ReadCache::CachedFile> ReadCache::Find(FileId file) {
  const auto entry = files_.find(file);
  if (entry == files_.end() || !leases_.IsValid()) return nullptr;
  entry->second->use_time = executor_.GetTime();
  use_order_.splice(use_order_.end(), use_order_, entry->second->position);
  return entry->second;
}

uint64_t ReadCache::GetGrantNumber(FileId file) const {
  const auto entry = files_.find(file);
  return entry == files_.end() || !leases_.IsValid() ? 0 : entry->second->grant_number;
}

void ReadCache::Insert(const OpenRequest& open, uint64_t erasure_count,
                       const std::shared_ptr<FileHandle>& file) {
  const FileAttributes& attributes = file->GetAttributes();
  const FileId id{attributes.inode};
  if (file->GetContentsGrantNumber() == 0 || !attributes.is_size_exact || attributes.link_count == 0 ||
      erasure_count != GetErasureCount(id))
    return;
  std::shared_ptr<CachedFile>& cached = files_[id];
  if (!cached) {
    cached = std::make_shared<CachedFile>(CachedFile{.size = attributes.size});
    cached->position = use_order_.insert(use_order_.end(), id);
  }
  cached->grant_number = file->GetContentsGrantNumber();
  std::erase_if(cached->handles, [&](const KeptHandle& handle) { return Matches(handle, open); });
  if (cached->handles.size() == kMaxHandlesPerFile) cached->handles.erase(cached->handles.begin());
  cached->handles.push_back({open.context.credentials.uid, open.context.job, open.keeps_access_time, file});
  Find(id);
  EnforceLimits();
}

std::shared_ptr<FileHandle> ReadCache::FindHandle(const OpenRequest& open) {
  const std::shared_ptr<CachedFile> cached = Find(open.path.base);
  if (!cached) return nullptr;
  const auto handle =
      std::ranges::find_if(cached->handles, [&](const auto& kept) { return Matches(kept, open); });
  if (handle == cached->handles.end()) return nullptr;
  // A handle tracks one reader's pattern, which matters only where reads go to the servers.
  return cached->size <= kMaxWholeFileSize || handle->file.use_count() == 1 ? handle->file : nullptr;
}

void ReadCache::Erase(FileId file) {
  ++erasure_counts_[file.value % erasure_counts_.size()];
  const auto node = files_.extract(file);
  if (node.empty()) return;
  use_order_.erase(node.mapped()->position);
  byte_count_ -= node.mapped()->byte_count;
  node.mapped()->handles.clear();
}

void ReadCache::Clear() {
  while (!use_order_.empty()) Erase(use_order_.front());
}

void ReadCache::Evict(FileId file) {
  if (!is_open_(file)) leases_.Release({file, LeaseKind::kContents, GetGrantNumber(file)});
  Erase(file);
}

void ReadCache::EnforceLimits() {
  while (!use_order_.empty() &&
         (byte_count_ > max_byte_count_ || files_.size() > kMaxFileCount ||
          executor_.GetTime() - files_.at(use_order_.front())->use_time > kMaxIdleTime)) {
    Evict(use_order_.front());
  }
}

std::optional<Buffer> ReadCache::CopyBlocks(const CachedFile& file, uint64_t offset, uint64_t end) {
  for (uint64_t position = offset; position < end; position = AlignDown(position, kBlockSize) + kBlockSize) {
    if (!file.blocks.contains(position / kBlockSize)) return std::nullopt;
  }
  if (offset / kBlockSize == (end - 1) / kBlockSize)
    return file.blocks.at(offset / kBlockSize).Slice(offset % kBlockSize, end - offset);
  const Buffer data = Buffer::Allocate(end - offset);
  for (uint64_t position = offset; position < end;) {
    const std::string_view part =
        file.blocks.at(position / kBlockSize).view().substr(position % kBlockSize, end - position);
    std::memcpy(data.data() + (position - offset), part.data(), part.size());
    position += part.size();
  }
  return data;
}

void ReadCache::InsertBlocks(CachedFile& file, uint64_t offset, const Buffer& data) {
  // One large file must not displace all the others.
  if (file.byte_count > max_byte_count_ / 4) {
    file.blocks.clear();
    byte_count_ -= std::exchange(file.byte_count, 0);
  }
  // The blocks share `data`, so all of it counts.
  for (uint64_t position = 0; position < data.size(); position += kBlockSize)
    file.blocks[(offset + position) / kBlockSize] =
        data.Slice(position, std::min(kBlockSize, data.size() - position));
  file.byte_count += data.size();
  byte_count_ += data.size();
  EnforceLimits();
}

void ReadCache::Read(FileHandle& file, uint64_t offset, size_t length, ReadSequence* sequence,
                     const CallOptions& options, Callback<Buffer> done) {
  const FileId id{file.GetAttributes().inode};
  const std::shared_ptr<CachedFile> cached = Find(id);
  uint64_t read_ahead_bytes = 0;
  if (sequence != nullptr) {
    read_ahead_bytes = sequence->end == offset ? sequence->length : 0;
    *sequence = {offset + length, read_ahead_bytes + length};
  }
  const uint64_t end = cached ? std::min(offset + length, cached->size) : 0;
  if (cached) {
    file.RecordRead();
    if (offset >= end) return done(Buffer());
    if (std::optional<Buffer> data = CopyBlocks(*cached, offset, end)) return done(std::move(*data));
  }
  ++miss_count_;
  // Scattered reads of a large file are not enlarged, and large reads need no help.
  const bool is_small_file = cached && cached->size <= kMaxWholeFileSize;
  if (!cached || (!is_small_file && sequence != nullptr &&
                  (read_ahead_bytes < kBlockSize || length >= kMaxReadAheadBytes)))
    return ReadUncached(file, offset, length, options, std::move(done));

  const uint64_t fetch_offset = is_small_file ? 0 : AlignDown(offset, kBlockSize);
  const uint64_t ahead_end =
      std::min(end + read_ahead_bytes, AlignDown(end - 1, kMaxReadAheadBytes) + kMaxReadAheadBytes);
  const uint64_t fetch_end =
      is_small_file ? cached->size
                    : std::min(DivideRoundingUp(ahead_end, kBlockSize) * kBlockSize, cached->size);
  ReadUncached(file, fetch_offset, fetch_end - fetch_offset, options,
               [=, this, &file, done = std::move(done)](Result<Buffer> data) mutable {
                 // The file has changed meanwhile, or a block outside the requested range is damaged.
                 if (!data || Find(id) != cached || data->size() != fetch_end - fetch_offset)
                   return ReadUncached(file, offset, length, options, std::move(done));
                 InsertBlocks(*cached, fetch_offset, *data);
                 done(data->Slice(offset - fetch_offset, end - offset));
               });
}

}  // namespace fairfs
