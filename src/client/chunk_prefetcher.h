// Tells the disks which cells of a migrated file its readers will need next. See journal/base-reads.md.
#pragma once

#include <absl/container/btree_set.h>

#include <span>

#include "client/layout_cache.h"

namespace fairfs {

// A sequential reader announces the bytes that it will read. Interleaved ranks share each cell, so a strided
// reader announces a whole cell if it will read that cell's marker, a byte that a hash chooses. Each cell is
// then announced once without any coordination, and a lone strided reader announces as much as it reads.
class ChunkPrefetcher {
 public:
  ChunkPrefetcher(ClientContext& context, LayoutCache& layouts) : context_(context), layouts_(layouts) {}

  void RecordReads(const std::shared_ptr<HandleState>& handle, std::span<const ReadExtent> extents);
  void RemoveHandle(const HandleState& handle);

 private:
  // The current run of regular reads of one handle.
  struct Stream {
    uint64_t begin = 0;
    ByteRange last_read;
    uint64_t stride = 0;           // Between the last two reads; 0 if they are adjacent.
    uint64_t previous_length = 0;  // Of the previous sequential run.
    // Sequential: the end of the announced bytes. Strided: the offset of the last announced read.
    uint64_t announced_end = 0;
    double recent_distance = 0;  // A decaying sum of its progress through the file, as of `read_time`.
    TimePoint read_time;
    uint32_t requested_segment = 0;  // The highest whose layout it has asked for.
    bool is_sequential = false;      // `begin` is in `run_begins_`.
  };

  void RecordRead(const std::shared_ptr<HandleState>& handle, ByteRange read);
  void EndRun(const HandleState& handle, Stream& stream);
  void AnnounceSequentialReads(const HandleState& handle, Stream& stream, uint64_t distance);
  void AnnounceStridedReads(const HandleState& handle, Stream& stream, uint64_t distance);
  // Calls `visit` for the stored parts of `range`, as far as their layouts are cached.
  void VisitExtents(ByteRange range,
                    absl::FunctionRef<void(const std::shared_ptr<const BaseMap>&, const ChunkExtent&)> visit);
  void AnnounceRange(const HandleState& handle, const Stream& stream, ByteRange range, bool is_withdrawn);
  static PrefetchChunkRequest BuildHint(const HandleState& handle, const Stream& stream,
                                        const ChunkExtent& extent);

  ClientContext& context_;
  LayoutCache& layouts_;
  absl::flat_hash_map<const HandleState*, Stream> streams_;
  absl::btree_multiset<uint64_t> run_begins_;
};

}  // namespace fairfs
