// Answers the requests of a member that is catching up or repairing.
#pragma once

#include "replication/group_context.h"

namespace fairfs {

ListObjectsReply ListObjectPage(const Store& store, const ListObjectsRequest& request);
std::vector<RequestEntry> ListRequestPage(const Store& store, const ListRequestsRequest& request);
void ListExtentPage(DiskContext& disk, const ListExtentsRequest& request, Callback<ListExtentsReply> done);

// Returns `extents` as pieces with their concatenated data, which it takes from `data`, read at `offset`.
WithPayload<FetchReply> BuildFetchReply(const std::vector<Extent>& extents, uint64_t offset,
                                        const Buffer& data);

std::vector<Extent> GetExtents(const ReadPlan& plan);

}  // namespace fairfs
