#include "storage_server/file_measurer.h"

#include <map>

#include "common/checksum.h"
#include "store/chunk_store.h"

namespace fairfs {
namespace {

constexpr size_t kObjectsPerLookup = 16;
constexpr size_t kLookupsPerTask = 256;
constexpr size_t kChunksPerTask = 2048;

// Unlike Post, a timer lets the event loop poll its sockets first.
auto YieldToSockets(Executor& executor) {
  return AwaitTask([&executor](Task resume) { executor.ScheduleAfter(0s, std::move(resume)); });
}

}  // namespace

Coroutine MeasureFiles(Executor& executor, Store& store, MeasureFilesRequest request,
                       Callback<MeasureFilesReply> done) {
  if (request.files.size() > kMaxMeasuredFileCount) {
    co_return done(MakeError(ErrorCode::kLimitExceeded, "file count {} exceeds {}", request.files.size(),
                             kMaxMeasuredFileCount));
  }
  std::map<FileId, uint64_t> byte_counts;
  for (const FileId file : request.files) byte_counts[file] = 0;
  const auto add_bytes = [&](FileId file, uint64_t byte_count) {
    if (const auto entry = byte_counts.find(file); entry != byte_counts.end())
      entry->second += AlignUp(byte_count, kChecksumBlockSize);
  };

  size_t lookup_count = 0;
  const std::vector<GroupId> groups = store.ListGroups();
  for (const GroupId group : groups) {
    ObjectId first{group};
    for (auto next = byte_counts.begin(); next != byte_counts.end();
         next = byte_counts.lower_bound(first.file)) {
      if (++lookup_count % kLookupsPerTask == 0) co_await YieldToSockets(executor);
      first = std::max(first, ObjectId{group, next->first});
      std::vector<ObjectSummary> objects = store.ListObjects(first, kObjectsPerLookup + 1);
      const bool has_more = objects.size() > kObjectsPerLookup;
      if (has_more) {
        first = objects.back().object;
        objects.pop_back();
      }
      for (const ObjectSummary& summary : objects) add_bytes(summary.object.file, summary.data_bytes);
      if (!has_more) break;
    }
  }

  ChunkId first_chunk;
  for (bool has_more = request.may_have_chunks; has_more;) {
    co_await YieldToSockets(executor);
    std::vector<ChunkSummary> chunks = store.GetChunks().ListChunks(first_chunk, kChunksPerTask + 1);
    has_more = chunks.size() > kChunksPerTask;
    if (has_more) {
      first_chunk = chunks.back().id;
      chunks.pop_back();
    }
    for (const ChunkSummary& chunk : chunks) add_bytes(chunk.file, chunk.length);
  }

  MeasureFilesReply reply{.free_bytes = store.GetUsage().free_bytes};
  for (const auto& [file, byte_count] : byte_counts) {
    if (byte_count != 0) reply.files.push_back({file, byte_count});
  }
  done(std::move(reply));
}

}  // namespace fairfs
