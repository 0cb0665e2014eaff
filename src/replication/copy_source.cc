#include "replication/copy_source.h"

#include <algorithm>

#include "common/checksum.h"

namespace fairfs {
namespace {

constexpr size_t kObjectPageSize = 4096;
constexpr size_t kRequestPageSize = 4096;
constexpr size_t kExtentPageSize = 65536;

}  // namespace

ListObjectsReply ListObjectPage(const Store& store, const ListObjectsRequest& request) {
  return {store.ListObjects(request.first, kObjectPageSize)};
}

std::vector<RequestEntry> ListRequestPage(const Store& store, const ListRequestsRequest& request) {
  const auto get_key = [](const RequestEntry& entry) {
    return std::pair(entry.id.client, entry.id.sequence);
  };
  std::vector<RequestEntry> entries = store.ListRequests(request.target.group);
  std::erase_if(entries,
                [&](const RequestEntry& entry) { return get_key(entry) <= get_key({request.after}); });
  std::ranges::sort(entries, {}, get_key);
  entries.resize(std::min(entries.size(), kRequestPageSize));
  return entries;
}

void ListExtentPage(DiskContext& disk, const ListExtentsRequest& request, Callback<ListExtentsReply> done) {
  if (request.offset >= kMaxFileSize) {
    return done(
        MakeError(ErrorCode::kInvalidArgument, "offset {} exceeds the maximum file size", request.offset));
  }
  PlanRange(disk, request.object, request.offset, kMaxFileSize - request.offset,
            [&disk, done = std::move(done)](Result<ReadPlan> plan) mutable {
              if (!plan) return done(ForwardError(plan));
              const std::optional<ObjectSummary> summary = disk.GetStore().FindObject(plan->object);
              ListExtentsReply reply{summary ? summary->generation : 0, GetExtents(*plan), kMaxFileSize};
              if (reply.extents.size() > kExtentPageSize) {
                reply.end = reply.extents[kExtentPageSize].offset;
                reply.extents.resize(kExtentPageSize);
              }
              done(std::move(reply));
            });
}

WithPayload<FetchReply> BuildFetchReply(const std::vector<Extent>& extents, uint64_t offset,
                                        const Buffer& data) {
  FetchReply reply;
  Buffer payload = Buffer::Allocate(data.size());
  size_t payload_size = 0;
  for (const Extent& extent : extents) {
    const std::string_view bytes =
        extent.is_hole ? "" : data.view().substr(extent.offset - offset, extent.length);
    reply.pieces.push_back({extent, ComputeBlockChecksums(bytes)});
    std::copy(bytes.begin(), bytes.end(), payload.data() + payload_size);
    payload_size += bytes.size();
  }
  return {std::move(reply), payload.Slice(0, payload_size)};
}

std::vector<Extent> GetExtents(const ReadPlan& plan) {
  std::vector<Extent> extents;
  extents.reserve(plan.extents.size());
  for (const PlannedExtent& planned : plan.extents) extents.push_back(planned.extent);
  return extents;
}

}  // namespace fairfs
