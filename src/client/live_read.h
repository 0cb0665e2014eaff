// Reads a base through a storage server, for a client that has no BaseGrant for it.
#pragma once

#include "client/client_context.h"
#include "protocol/live_read_messages.h"

namespace fairfs {

// Returns kProtocolError unless the reply's ranges are sorted, lie in `range` and match the payload's size,
// and kUnavailable if the payload is damaged.
Result<std::vector<BaseData>> ParseLiveBytes(ByteRange range, const WithPayload<ReadLiveBytesReply>& reply);

// Sends `request` to one server, which depends on `failure_count`, and repeats it while the reply is
// incomplete and `is_needed` returns true. Tries another server if that one is down or silent, and meanwhile
// polls `group` for the map. Fails with kUnavailable if another call may succeed, perhaps with a newer
// layout. `done` runs in a later task.
void ReadLiveBytes(ClientContext& context, const ReadLiveBytesRequest& request, GroupId group,
                   uint32_t failure_count, absl::AnyInvocable<bool()> is_needed,
                   Callback<std::vector<BaseData>> done);

}  // namespace fairfs
