#include "cli/file_data.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <future>

#include "cli/local_io.h"
#include "client/threaded_client.h"
#include "common/buffer.h"

namespace fairfs {
namespace {

// Smaller holes would cost more in index entries and requests than they save.
constexpr uint64_t kMinRemoteHoleSize = 64 * kKiB;
constexpr uint64_t kLocalBlockSize = 4 * kKiB;

bool IsZero(std::span<const char> data) {
  return data.empty() || (data[0] == 0 && std::memcmp(data.data(), data.data() + 1, data.size() - 1) == 0);
}

Result<void> ReadLocalChunk(const CopySession& session, int input, const std::string& local, uint64_t offset,
                            std::span<char> data) {
  const Result<size_t> length = ReadLocal(session, input, local, static_cast<off_t>(offset), data);
  if (!length) return ForwardError(length);
  if (*length < data.size()) return MakeError(ErrorCode::kIoError, "{} shrank during the copy", local);
  return {};
}

Result<void> WriteNonzeroBlocks(int output, const std::string& local, uint64_t offset,
                                std::span<const char> data) {
  const auto is_zero_block = [&](size_t position) {
    return IsZero(data.subspan(position, std::min(kLocalBlockSize, data.size() - position)));
  };
  for (size_t begin = 0, end = 0; begin < data.size(); begin = end + kLocalBlockSize) {
    for (end = begin; end < data.size() && !is_zero_block(end);)
      end = std::min(end + kLocalBlockSize, data.size());
    FAIRFS_RETURN_IF_ERROR(
        WriteLocal(output, local, static_cast<off_t>(offset + begin), data.subspan(begin, end - begin)));
  }
  return {};
}

tl::unexpected<Error> MakeShrinkError() {
  return MakeError(ErrorCode::kIoError, "the file shrank during the copy");
}

// Returns ranges whose gaps below `size` were holes while the file had at least that size. A gap can also be
// what a truncation has just removed, so it counts only if the file stays unchanged during the listing.
Result<std::vector<DataRange>> ListRemoteDataRanges(const CopySession& session, File& file, uint64_t size) {
  constexpr int kMaxListingCount = 8;
  std::optional<FileTime> change_time;
  // A file of one chunk is not worth the request.
  for (int count = 0; size > CopySession::kChunkSize && count < kMaxListingCount; ++count) {
    Result<std::vector<DataRange>> ranges = file.ListDataRanges(session.options());
    if (!ranges || (!ranges->empty() && ranges->front().begin == 0 && ranges->front().end >= size))
      return ranges;
    const Result<FileAttributes> attributes = file.Stat(session.options());
    if (!attributes) return ForwardError(attributes);
    if (attributes->size < size) return MakeShrinkError();
    if (std::exchange(change_time, attributes->change_time) == attributes->change_time) return ranges;
  }
  return std::vector<DataRange>{{0, size}};
}

Result<void> ReadRemote(const CopySession& session, File& file, uint64_t offset, std::span<char> data) {
  const Result<size_t> length =
      session.RunTransfer([&](const CallOptions& options) { return file.Read(offset, data, options); });
  if (!length) return ForwardError(length);
  if (*length < data.size()) return MakeShrinkError();
  return {};
}

Result<void> ProcessChunks(CopySession& session, File& file, bool is_writable, uint64_t size,
                           const std::vector<DataRange>& ranges, const ChunkCopier& process_chunk) {
  const auto open_handle = [&] {
    return OpenFile(session.client(),
                    {.path = {FileId{file.GetInode()}},
                     .is_readable = !is_writable,
                     .is_writable = is_writable,
                     .keeps_access_time = session.keeps_access_times()},
                    session.options());
  };
  return session.CopyChunks(file, size, ranges, open_handle, process_chunk);
}

Result<void> UploadChunks(CopySession& session, int input, uint64_t size, const std::string& local,
                          File& file) {
  std::vector<DataRange> ranges = ListLocalDataRanges(input, {0, size}, kMinRemoteHoleSize);
  lseek(input, static_cast<off_t>(size), SEEK_SET);  // Other processes may share the position.
  // Writing the last byte sets the size of the copy.
  if (ranges.empty() || ranges.back().end < size) ranges.push_back({size - 1, size});
  return ProcessChunks(
      session, file, /*is_writable=*/true, size, ranges,
      [&](File& handle, uint64_t offset, std::span<char> data) -> Result<void> {
        FAIRFS_RETURN_IF_ERROR(ReadLocalChunk(session, input, local, offset, data));
        const uint64_t end = offset + data.size();
        std::vector<WriteExtent> extents;
        for (auto range = std::ranges::upper_bound(ranges, offset, {}, &DataRange::end);
             range != ranges.end() && range->begin < end; ++range) {
          const uint64_t begin = std::max(range->begin, offset);
          extents.push_back({begin, data.subspan(begin - offset, std::min(range->end, end) - begin)});
        }
        return session.RunTransfer(
            [&](const CallOptions& options) { return handle.WriteList(extents, options); });
      });
}

// Reads in order, and writes several chunks at a time.
Result<void> UploadStream(CopySession& session, int input, const struct stat& status,
                          const std::string& local, File& file) {
  const auto write_chunk = [&](uint64_t offset, const Buffer& data) -> Result<void> {
    FAIRFS_RETURN_IF_ERROR(session.RunTransfer(
        [&](const CallOptions& options) { return file.Write(offset, data.view(), options); }));
    session.CountBytes(data.size());
    return {};
  };
  std::deque<std::future<Result<void>>> writes;
  // The extra byte detects the end of a small file in one read.
  uint64_t buffer_size = CopySession::kChunkSize;
  if (S_ISREG(status.st_mode)) buffer_size = std::min<uint64_t>(buffer_size, status.st_size + 1);
  for (uint64_t offset = 0;; offset += std::exchange(buffer_size, CopySession::kChunkSize)) {
    if (writes.size() == CopySession::kChunkThreadCount) {
      FAIRFS_RETURN_IF_ERROR(writes.front().get());
      writes.pop_front();
    }
    const Buffer data = Buffer::Allocate(buffer_size);
    const Result<size_t> length = ReadLocal(session, input, local, -1, {data.data(), data.size()});
    if (!length) return ForwardError(length);
    // The signal may also have ended the writer of a pipe, so the end of the input proves nothing.
    FAIRFS_RETURN_IF_ERROR(session.CheckInterruption());
    if (*length < data.size()) {
      FAIRFS_RETURN_IF_ERROR(write_chunk(offset, data.Slice(0, *length)));
      break;
    }
    writes.push_back(std::async(std::launch::async | std::launch::deferred, write_chunk, offset, data));
  }
  for (auto& pending_write : writes) FAIRFS_RETURN_IF_ERROR(pending_write.get());
  return file.Close(session.options());
}

}  // namespace

Result<Buffer> ReadRemoteRange(const CopySession& session, File& file, DataRange range) {
  const uint64_t min_length = range.end - range.begin;
  const uint64_t max_length = AlignUp(range.end, uint64_t{kMaxStripeUnit}) - range.begin;
  // The extra byte detects the end of a small file without a large buffer.
  for (uint64_t capacity = std::min(min_length + 1, max_length);; capacity = max_length) {
    const Buffer data = Buffer::Allocate(capacity);
    const Result<size_t> length = session.RunTransfer([&](const CallOptions& options) {
      return file.Read(range.begin, {data.data(), data.size()}, options);
    });
    if (!length) return ForwardError(length);
    if (*length < min_length) return MakeShrinkError();
    if (*length < capacity || capacity == max_length) return data.Slice(0, *length);
  }
}

Result<void> UploadData(CopySession& session, int input, const struct stat& status, const std::string& local,
                        File& file) {
  const auto reservation = session.ReserveMemory(status.st_size);
  // Pipes and the files of /proc and /sys have no meaningful size, and standard input may have been read in
  // part.
  const bool has_size = S_ISREG(status.st_mode) && std::cmp_greater(status.st_size, kMinRemoteHoleSize) &&
                        (status.st_blocks * S_BLKSIZE < status.st_size ||
                         std::cmp_greater(status.st_size, CopySession::kChunkSize)) &&
                        lseek(input, 0, SEEK_CUR) == 0;
  Result<void> copied = has_size ? UploadChunks(session, input, status.st_size, local, file)
                                 : UploadStream(session, input, status, local, file);
  if (!copied) std::ignore = file.Close(kCleanupOptions);
  return copied;
}

Result<void> DownloadData(CopySession& session, File& file, uint64_t size, int output,
                          const std::string& local) {
  const auto extend = [&](uint64_t new_size) {
    return CheckSystemCall(ftruncate(output, static_cast<off_t>(new_size)), "extend", local);
  };
  FAIRFS_RETURN_IF_ERROR(extend(size));
  const Result<std::vector<DataRange>> ranges = ListRemoteDataRanges(session, file, size);
  if (!ranges) return ForwardError(ranges);
  // Only a read updates the access time, and a file without data has no chunk to read.
  if (size == 0 || ranges->empty()) FAIRFS_RETURN_IF_ERROR(file.Read(0, {}, session.options()));
  const auto reservation = session.ReserveMemory(size);
  return ProcessChunks(session, file, /*is_writable=*/false, size, *ranges,
                       [&](File& handle, uint64_t offset, std::span<char> data) -> Result<void> {
                         if (offset + data.size() < size) {
                           FAIRFS_RETURN_IF_ERROR(ReadRemote(session, handle, offset, data));
                           return WriteNonzeroBlocks(output, local, offset, data);
                         }
                         const Result<Buffer> tail = ReadRemoteRange(session, handle, {offset, size});
                         if (!tail) return ForwardError(tail);
                         if (tail->size() > data.size())
                           FAIRFS_RETURN_IF_ERROR(extend(offset + tail->size()));
                         return WriteNonzeroBlocks(output, local, offset, tail->view());
                       });
}

Result<bool> CompareData(CopySession& session, File& file, uint64_t size, int input,
                         const std::string& local) {
  Result<std::vector<DataRange>> ranges = ListRemoteDataRanges(session, file, size);
  if (!ranges) return ForwardError(ranges);
  std::ranges::copy(ListLocalDataRanges(input, {0, size}, CopySession::kChunkSize),
                    std::back_inserter(*ranges));
  std::ranges::sort(*ranges, {}, &DataRange::begin);
  const auto reservation = session.ReserveMemory(size);
  std::atomic<bool> is_equal = true;
  FAIRFS_RETURN_IF_ERROR(
      ProcessChunks(session, file, /*is_writable=*/false, size, *ranges,
                    [&](File& handle, uint64_t offset, std::span<char> data) -> Result<void> {
                      if (!is_equal) return {};
                      FAIRFS_RETURN_IF_ERROR(ReadRemote(session, handle, offset, data));
                      const Buffer expected = Buffer::Allocate(data.size());
                      FAIRFS_RETURN_IF_ERROR(
                          ReadLocalChunk(session, input, local, offset, {expected.data(), expected.size()}));
                      if (expected.view() != std::string_view(data.data(), data.size())) is_equal = false;
                      return {};
                    }));
  return is_equal.load();
}

}  // namespace fairfs
