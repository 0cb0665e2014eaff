#include "store/blob_reader.h"

#include "common/checksum.h"

namespace fairfs::store {
namespace {

void ReadRanges(Context& context, BlobAddress address, size_t index, std::string bytes,
                Callback<std::string> done, bool is_retry = false) {
  if (index == address.ranges.size()) {
    if (ComputeChecksum(bytes) == address.checksum) return done(std::move(bytes));
    return done(MakeError(ErrorCode::kCorrupt, "checksum mismatch in {} bytes at address {}", bytes.size(),
                          address.ranges.empty() ? 0 : address.ranges.front().address));
  }
  const DiskRange range = address.ranges[index];
  context.scheduler->ScheduleRead(
      kUrgentJob, range,
      context.lifetime.Guard([&context, address = std::move(address), index, is_retry,
                              bytes = std::move(bytes), done = std::move(done)](Result<Buffer> data) mutable {
        // A failure loses an object for good, so a transient error must not cause one.
        if (!data && !is_retry) {
          return ReadRanges(context, std::move(address), index, std::move(bytes), std::move(done),
                            /*is_retry=*/true);
        }
        if (!data) return done(ForwardError(data));
        bytes.append(data->view());
        ReadRanges(context, std::move(address), index + 1, std::move(bytes), std::move(done));
      }));
}

}  // namespace

void ReadBlob(Context& context, BlobAddress address, Callback<std::string> done) {
  ReadRanges(context, std::move(address), 0, {}, std::move(done));
}

void ReadMirroredBlob(Context& context, const MirroredBlob& blob, Callback<std::string> done) {
  ReadBlob(context, blob.first,
           [&context, second = blob.second, done = std::move(done)](Result<std::string> bytes) mutable {
             if (bytes) return done(std::move(bytes));
             ReadBlob(context, std::move(second), std::move(done));
           });
}

}  // namespace fairfs::store
