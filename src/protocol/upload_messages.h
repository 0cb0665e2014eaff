// The requests that order the uploads of many workers to one disk, and keep them while they wait.
#pragma once

#include "protocol/chunk_messages.h"

namespace fairfs {

inline constexpr Duration kMaxUploadGrantWait = 2s;

struct UploadGrantReply {
  bool is_granted = false;  // Otherwise kMaxUploadGrantWait has passed, and the writer asks again.
};

// Is answered once the disk is ready for the pieces of `range`. This decides only speed: a piece needs no
// grant. Idempotent.
struct UploadGrantRequest {
  static constexpr MessageType kType = 802;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = UploadGrantReply;

  UploadTarget target;
  ByteRange range;  // Of the chunk.
};

// Restarts the upload's kUploadTimeout. Idempotent.
struct RenewUploadRequest {
  static constexpr MessageType kType = 1240;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  UploadTarget target;
};

}  // namespace fairfs
