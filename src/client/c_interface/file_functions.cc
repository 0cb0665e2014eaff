// The C functions that take an open file.
#include <algorithm>

#include "client/c_interface/conversions.h"

using namespace fairfs;

namespace {

bool HasValidBuffers(const fairfs_extent* extents, size_t count) {
  return (extents != nullptr || count == 0) &&
         std::all_of(extents, extents + count, [](const fairfs_extent& extent) {
           return extent.data != nullptr || extent.length == 0;
         });
}

template <typename Extent>
std::vector<Extent> ConvertExtents(const fairfs_extent* extents, size_t count) {
  std::vector<Extent> converted;
  converted.reserve(count);
  for (const fairfs_extent& extent : std::span(extents, count)) {
    converted.push_back({extent.offset, {static_cast<char*>(extent.data), extent.length}});
  }
  return converted;
}

// Returns their sum.
size_t StoreReadLengths(const Result<std::vector<size_t>>& lengths, fairfs_extent* extents) {
  size_t byte_count = 0;
  for (size_t index = 0; lengths && index < lengths->size(); ++index) {
    extents[index].read_length = (*lengths)[index];
    byte_count += (*lengths)[index];
  }
  return byte_count;
}

Completion<void> MakeWriteCompletion(fairfs_completion done, void* user_data, size_t byte_count) {
  return [=](Result<void> result) { done(user_data, ReportResult(result), result ? byte_count : 0); };
}

}  // namespace

int fairfs_close(fairfs_file* file, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr);
  const std::unique_ptr<fairfs_file> owned_file(file);
  return ReportResult(file->file->Close(ConvertCallOptions(call)));
}

int fairfs_read(fairfs_file* file, uint64_t offset, void* data, size_t length, size_t* read_length,
                const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr && (data != nullptr || length == 0) && read_length != nullptr);
  const Result<size_t> result =
      file->file->Read(offset, {static_cast<char*>(data), length}, ConvertCallOptions(call));
  *read_length = result.value_or(0);
  return ReportResult(result);
}

int fairfs_write(fairfs_file* file, uint64_t offset, const void* data, size_t length,
                 const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr && (data != nullptr || length == 0));
  return ReportResult(
      file->file->Write(offset, {static_cast<const char*>(data), length}, ConvertCallOptions(call)));
}

int fairfs_read_list(fairfs_file* file, fairfs_extent* extents, size_t count,
                     const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr && HasValidBuffers(extents, count));
  const auto lengths =
      file->file->ReadList(ConvertExtents<ReadExtent>(extents, count), ConvertCallOptions(call));
  StoreReadLengths(lengths, extents);
  return ReportResult(lengths);
}

int fairfs_write_list(fairfs_file* file, const fairfs_extent* extents, size_t count,
                      const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr && HasValidBuffers(extents, count));
  return ReportResult(
      file->file->WriteList(ConvertExtents<WriteExtent>(extents, count), ConvertCallOptions(call)));
}

int fairfs_append(fairfs_file* file, const void* data, size_t length, uint64_t* offset,
                  const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr && (data != nullptr || length == 0));
  const Result<uint64_t> result =
      file->file->Append({static_cast<const char*>(data), length}, ConvertCallOptions(call));
  if (result && offset != nullptr) *offset = *result;
  return ReportResult(result);
}

int fairfs_read_async(fairfs_file* file, uint64_t offset, void* data, size_t length, fairfs_completion done,
                      void* user_data, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr && (data != nullptr || length == 0) && done != nullptr);
  file->file->ReadAsync(
      offset, {static_cast<char*>(data), length},
      [=](Result<size_t> result) { done(user_data, ReportResult(result), result.value_or(0)); },
      ConvertCallOptions(call));
  return 0;
}

int fairfs_write_async(fairfs_file* file, uint64_t offset, const void* data, size_t length,
                       fairfs_completion done, void* user_data, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr && (data != nullptr || length == 0) && done != nullptr);
  file->file->WriteAsync(offset, {static_cast<const char*>(data), length},
                         MakeWriteCompletion(done, user_data, length), ConvertCallOptions(call));
  return 0;
}

int fairfs_read_list_async(fairfs_file* file, fairfs_extent* extents, size_t count, fairfs_completion done,
                           void* user_data, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr && HasValidBuffers(extents, count) && done != nullptr);
  file->file->ReadListAsync(
      ConvertExtents<ReadExtent>(extents, count),
      [=](Result<std::vector<size_t>> lengths) {
        done(user_data, ReportResult(lengths), StoreReadLengths(lengths, extents));
      },
      ConvertCallOptions(call));
  return 0;
}

int fairfs_write_list_async(fairfs_file* file, const fairfs_extent* extents, size_t count,
                            fairfs_completion done, void* user_data, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr && HasValidBuffers(extents, count) && done != nullptr);
  size_t byte_count = 0;
  for (const fairfs_extent& extent : std::span(extents, count)) byte_count += extent.length;
  file->file->WriteListAsync(ConvertExtents<WriteExtent>(extents, count),
                             MakeWriteCompletion(done, user_data, byte_count), ConvertCallOptions(call));
  return 0;
}

int fairfs_stat_file(fairfs_file* file, fairfs_attributes* attributes, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr && attributes != nullptr);
  const Result<FileAttributes> result = file->file->Stat(ConvertCallOptions(call));
  if (result) *attributes = ConvertAttributes(*result);
  return ReportResult(result);
}

int fairfs_truncate_file(fairfs_file* file, uint64_t size, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr);
  return ReportResult(file->file->Truncate(size, ConvertCallOptions(call)));
}

int fairfs_sync(fairfs_file* file, const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr);
  return ReportResult(file->file->Sync(ConvertCallOptions(call)));
}

int fairfs_set_lock(fairfs_file* file, int lock_mode, uint64_t begin, uint64_t end, int wait,
                    const fairfs_call_options* call) {
  FAIRFS_REQUIRE(file != nullptr && lock_mode >= FAIRFS_UNLOCK && lock_mode <= FAIRFS_LOCK_EXCLUSIVE);
  const FileLock lock{LockKind::kRange, static_cast<LockMode>(lock_mode), begin, end};
  return ReportResult(file->file->SetLock(lock, wait != 0, ConvertCallOptions(call)));
}
