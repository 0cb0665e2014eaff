// The implementation of FileHandle.
#pragma once

#include "client/client_context.h"

namespace fairfs {

// `reply.file` must have passed ValidateFileView. `saved` has the writes and locks of a restored handle.
std::shared_ptr<FileHandle> CreateFileHandle(ClientContext& context, const OpenRequest& request,
                                             OpenReply reply, const LeaseTicket& ticket,
                                             uint64_t write_behind_bytes, const SavedHandle* saved = nullptr);

}  // namespace fairfs
