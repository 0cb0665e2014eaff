// Answers the requests of a member that is catching up or repairing. Every reply is bounded.
#pragma once

#include "common/coroutine.h"
#include "replication/group_context.h"

namespace fairfs {

inline constexpr size_t kObjectPageSize = 4096;

ListObjectsReply ListObjectPage(const Store& store, const ListObjectsRequest& request);
std::vector<RequestEntry> ListRequestPage(const Store& store, const ListRequestsRequest& request);
void ListExtentPage(DiskContext& disk, const ListExtentsRequest& request, Callback<ListExtentsReply> done);
Coroutine ReadPieces(DiskContext& disk, FetchRequest request, ReplyCallback<FetchRequest> done);

// Returns the concatenation of `parts`.
Buffer JoinBuffers(const std::vector<Buffer>& parts);

}  // namespace fairfs
