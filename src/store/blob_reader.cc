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
    // A failure can lose an object for good, so a transient error must not cause one.
    if (!data) data = co_await AwaitRead(context, kUrgentJob, range);
    if (!data && should_salvage) {
      contents.is_restored = true;
      data = co_await AwaitCallback<Buffer>(
          [&](auto resume) { SalvageRange(context, kUrgentJob, range, std::move(resume)); });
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
  if (has_parity) {
    const Result<BlobContents> parity = co_await AwaitCallback<BlobContents>([&](auto resume) {
      ReadRanges(context, address.GetParityRanges(), /*should_salvage=*/true, std::move(resume));
    });
    RestoreFromParity(parity->bytes, contents->bytes);
    contents->is_restored = true;
    if (ComputeChecksum(contents->bytes) == address.checksum) co_return done(std::move(contents));
  }
  done(MakeError(ErrorCode::kCorrupt, "checksum mismatch in {} bytes at address {}", contents->bytes.size(),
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

Coroutine SalvageRange(Context& context, JobId job, DiskRange range, Callback<Buffer> done) {
  const Buffer bytes = Buffer::Allocate(range.length);
  std::memset(bytes.data(), 0, range.length);
  const uint64_t end = range.address + range.length;
  // One at a time, or the scheduler would merge the reads again.
  for (DiskRange part{range.address, 0}; part.address < end; part.address += part.length) {
    part.length = std::min(end, AlignUp(part.address + 1, kBlockSize)) - part.address;
    const Result<Buffer> data = co_await AwaitRead(context, job, part);
    if (data) {
      std::ranges::copy(data->view(), bytes.data() + (part.address - range.address));
    } else {
      spdlog::error("cannot read the block at address {}: {}", part.address, data.error().message);
    }
  }
  done(bytes);
}

}  // namespace fairfs::store
