#include "store/blob_reader.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "common/checksum.h"
#include "store/page_parity.h"

namespace fairfs::store {
namespace {

auto AwaitRead(Context& context, JobId job, DiskRange range) {
  return AwaitCallback<Buffer>([&context, job, range](Callback<Buffer> resume) {
    context.scheduler->ScheduleRead(job, range, context.lifetime.Guard(std::move(resume)));
  });
}

// `ranges` must outlive `done`. If `should_salvage`, unreadable blocks become zeros instead of an error.
Coroutine ReadRanges(Context& context, std::span<const DiskRange> ranges, bool should_salvage,
                     Callback<BlobContents> done) {
  BlobContents contents;
  for (const DiskRange& range : ranges) {
    Result<Buffer> data = co_await AwaitRead(context, kUrgentJob, range);
    if (!data) data = co_await AwaitRead(context, kUrgentJob, range);
    if (!data && should_salvage) {
      contents.is_restored = true;
      data = co_await AwaitCallback<Buffer>(
          [&](auto resume) { SalvageRange(context, kUrgentJob, range, {}, std::move(resume)); });
    }
    if (!data) co_return done(ForwardError(data));
    contents.bytes.append(data->view());
  }
  done(std::move(contents));
}

}  // namespace

Coroutine ReadBlob(Context& context, BlobAddress address, Callback<BlobContents> done) {
  const bool has_parity = !address.GetParityRanges().empty();
  Result<BlobContents> contents = co_await AwaitCallback<BlobContents>(
      [&](auto resume) { ReadRanges(context, address.GetContentRanges(), has_parity, std::move(resume)); });
  if (!contents || ComputeChecksum(contents->bytes) == address.checksum) co_return done(std::move(contents));
  bool has_read_error = contents->is_restored;
  if (has_parity) {
    const Result<BlobContents> parity = co_await AwaitCallback<BlobContents>([&](auto resume) {
      ReadRanges(context, address.GetParityRanges(), /*should_salvage=*/true, std::move(resume));
    });
    has_read_error |= parity->is_restored;
    RestoreFromParity(parity->bytes, contents->bytes);
    contents->is_restored = true;
    if (ComputeChecksum(contents->bytes) == address.checksum) co_return done(std::move(contents));
  }
  done(MakeError(has_read_error ? ErrorCode::kIoError : ErrorCode::kCorrupt, "{} in {} bytes at address {}",
                 has_read_error ? "read error" : "checksum mismatch", contents->bytes.size(),
                 address.ranges.empty() ? 0 : address.ranges.front().address));
}

Coroutine ReadMirroredBlob(Context& context, MirroredBlob blob, Callback<std::string> done) {
  Result<BlobContents> contents = co_await AwaitCallback<BlobContents>(
      [&](auto resume) { ReadBlob(context, blob.first, std::move(resume)); });
  if (!contents) {
    contents = co_await AwaitCallback<BlobContents>(
        [&](auto resume) { ReadBlob(context, blob.second, std::move(resume)); });
  }
  if (!contents) co_return done(ForwardError(contents));
  done(std::move(contents->bytes));
}

Coroutine SalvageRange(Context& context, JobId job, DiskRange range, SalvageOptions options,
                       Callback<Buffer> done) {
  const Buffer bytes = Buffer::Allocate(range.length);
  std::memset(bytes.data(), 0, range.length);
  const uint64_t end = range.address + range.length;
  std::vector<DiskRange> unread_parts;
  for (DiskRange part{range.address, 0}; part.address < end; part.address += part.length) {
    part.length = std::min(end, AlignUp(part.address + 1, kBlockSize)) - part.address;
    unread_parts.push_back(part);
  }
  Error error;
  TimePoint first_error_time;
  for (uint32_t retry_count = 0;; ++retry_count) {
    std::vector<DiskRange> failed_parts;
    // One at a time, or the scheduler would merge the reads again.
    for (const DiskRange& part : unread_parts) {
      const Result<Buffer> data = co_await AwaitRead(context, job, part);
      if (data) {
        std::ranges::copy(data->view(), bytes.data() + (part.address - range.address));
      } else {
        error = data.error();
        failed_parts.push_back(part);
      }
    }
    unread_parts = std::move(failed_parts);
    if (retry_count == 0) first_error_time = context.executor.GetTime();
    if (unread_parts.empty() || !options.should_retry ||
        HasExhaustedReadRetries(retry_count, context.executor.GetTime() - first_error_time))
      break;
    co_await AwaitTask([&](Task resume) {
      context.executor.ScheduleAfter(kReadRetryInterval, context.lifetime.Guard(std::move(resume)));
    });
  }
  if (!unread_parts.empty()) {
    spdlog::error("cannot read {} blocks from address {} on: {}", unread_parts.size(),
                  unread_parts.front().address, error.message);
  }
  if (unread_parts.size() > options.max_lost_count) co_return done(tl::unexpected(std::move(error)));
  done(bytes);
}

}  // namespace fairfs::store
