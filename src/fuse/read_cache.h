// The handles and data of files that nobody writes, kept across opens under their kContents leases.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <list>
#include <set>

#include "client/client_core.h"
#include "common/lifetime.h"
#include "fuse/buffer_list.h"
#include "fuse/read_predictor.h"

namespace fairfs {

inline constexpr uint64_t kReadCacheBlockSize = kMinStripeUnit;

// How one descriptor has been reading.
struct ReadSequence {
  ReadPredictor predictor{kReadCacheBlockSize};
  // Copies of the file's and the cache's tokens, whose use counts are the numbers of descriptors that read
  // ahead.
  std::shared_ptr<const bool> file_token;
  std::shared_ptr<const bool> mount_token;
};

class MountReadCache {
 public:
  MountReadCache(Executor& executor, LeaseClient& leases);

  // Returns an owner of `file` that closes it when the last copy is destroyed.
  std::shared_ptr<FileHandle> CloseWithLastOwner(std::shared_ptr<FileHandle> file) const;

  // Taken before an open for Insert, because this mount gets no notice of its own changes.
  uint64_t GetErasureCount(FileId file) const { return erasure_counts_[file.value % erasure_counts_.size()]; }
  // Keeps `file`, the result of `open`, if that came with the lease and the file has no writer.
  void Insert(const OpenRequest& open, uint64_t erasure_count, const std::shared_ptr<FileHandle>& file);
  // Caches the data of a file that nobody writes, whose lease the caller has acquired after the open.
  void InsertLeasedFile(FileId file, uint64_t size, uint64_t grant_number);
  // Returns a kept handle that serves as the result of `open`, or null.
  std::shared_ptr<FileHandle> FindHandle(const OpenRequest& open);
  // Zero unless the file is cached.
  uint64_t GetGrantNumber(FileId file) const;
  // The leader ends the lease with the file's last handle and sends no notice, so only a kept handle lets the
  // data outlive the descriptors.
  bool HasKeptHandle(FileId file) const;
  // The caller ends the lease.
  void Erase(FileId file);
  void Clear();
  // Erases the file, and releases its lease unless it is open.
  void Evict(FileId file);
  // This mount gets no notice of its own truncation or fallocate, so the file is not cached meanwhile.
  void BeginTruncation(FileId file);
  void EndTruncation(FileId file);
  bool IsTruncating(FileId file) const { return truncated_files_.contains(file); }
  void SetOpenPredicate(std::function<bool(FileId)> is_open) { is_open_ = std::move(is_open); }

  // Reads through the cache; `done` may run before this returns. Without `sequence` the read is for a
  // mapping.
  void Read(FileHandle& file, uint64_t offset, size_t length, ReadSequence* sequence,
            const CallOptions& options, Callback<BufferList> done);
  // Whether the file would be read whole, and is neither cached nor open.
  bool MayPrefetch(FileId file, uint64_t size) const;
  // Starts to read the whole file if it is cached. Leaves its access time unchanged.
  void Prefetch(FileHandle& file);
  // Whether the file is cached, and no Read has used it.
  bool IsUnread(FileId file) const;
  // The reads that went to the storage servers.
  uint64_t miss_count() const { return miss_count_; }

 private:
  struct KeptHandle {
    uint32_t uid = 0;
    std::string job;
    bool keeps_access_time = false;
    std::shared_ptr<FileHandle> file;
  };

  // Whole blocks that one read fetches. It may outlive its eviction.
  struct Chunk {
    ByteRange range;
    JobId job;  // Of the fetch.
    bool is_pending = true;
    Buffer data;  // Empty while pending, and after a failure.
    std::vector<Task> waiters;
  };
  struct PendingRead;

  struct CachedFile {
    uint64_t size = 0;
    uint64_t grant_number = 0;
    std::vector<KeptHandle> handles;
    absl::flat_hash_map<uint64_t, std::shared_ptr<Chunk>> blocks;  // By index.
    std::deque<std::shared_ptr<Chunk>> chunks;                     // The oldest is first.
    std::shared_ptr<const bool> reader_token = std::make_shared<bool>();
    uint64_t byte_count = 0;
    bool has_been_read = false;
    TimePoint use_time;
    std::list<FileId>::iterator position;
  };

  static bool Matches(const KeptHandle& handle, const OpenRequest& open);
  std::shared_ptr<CachedFile> Find(FileId file);
  CachedFile& AddFile(FileId file, uint64_t size, uint64_t grant_number);
  // One large file must not displace all the others.
  uint64_t GetMaxFileBytes() const { return max_byte_count_ / 4; }
  // Returns the sum of the windows of the file's readers.
  uint64_t GetReadAheadBytes(const CachedFile& cached) const;
  // Returns the chunks that cover `range`, or none if a block is missing.
  static std::vector<std::shared_ptr<Chunk>> FindChunks(const CachedFile& cached, ByteRange range);
  // Starts to read the blocks of `range` that are neither cached nor pending.
  void FetchBlocks(FileHandle& file, const std::shared_ptr<CachedFile>& cached, ByteRange range);
  void FetchChunk(FileHandle& file, const std::shared_ptr<CachedFile>& cached, ByteRange range);
  static void RemoveBlocks(CachedFile& cached, const Chunk& chunk);
  void ReadAhead(FileHandle& file, const std::shared_ptr<CachedFile>& cached, ReadSequence& sequence);
  void ContinueRead(const std::shared_ptr<PendingRead>& read);
  void PollCancellation(const std::weak_ptr<PendingRead>& weak_read);
  void EnforceLimits();

  Executor& executor_;
  LeaseClient& leases_;
  const uint64_t max_byte_count_;
  std::function<bool(FileId)> is_open_;
  absl::flat_hash_map<FileId, std::shared_ptr<CachedFile>> files_;
  std::list<FileId> use_order_;  // The least recently used is first.
  std::multiset<FileId> truncated_files_;
  uint64_t byte_count_ = 0;
  uint64_t miss_count_ = 0;
  const std::shared_ptr<const bool> reader_token_ = std::make_shared<bool>();
  std::array<uint64_t, 1021> erasure_counts_{};  // Files share these.
  Lifetime lifetime_;
};

// Reads from the storage servers. The result is shorter than `length` only at the end of the file.
void ReadUncached(FileHandle& file, uint64_t offset, size_t length, const CallOptions& options,
                  Callback<Buffer> done);

}  // namespace fairfs
