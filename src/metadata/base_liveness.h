// Tells storage servers which chunks to repair and which to delete, and administrators where a file's data
// is.
#pragma once

#include "metadata/cluster_state.h"
#include "metadata/operation.h"
#include "protocol/chunk_repair_messages.h"

namespace fairfs {

// Answers once what it has read is durable, and while this leader still holds its lease.
void ServeBaseLiveness(SpeculativeState& state, const ClusterState& cluster,
                       const GetBaseLivenessRequest& request, Callback<GetBaseLivenessReply> done);
void ServeBaseListing(SpeculativeState& state, const ClusterState& cluster, const ListBasesRequest& request,
                      Callback<ListBasesReply> done);

Result<InspectFileReply> Execute(Operation& operation, const InspectFileRequest& request);

}  // namespace fairfs
