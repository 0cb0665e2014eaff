// The identities of ordinary users. All functions here block.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace fairfs {

struct MungeCredential {
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::string payload;
};

// An empty `socket_path` selects MUNGE's default. A failure to reach munged is kUnavailable.
Result<std::string> EncodeMungeCredential(const std::string& socket_path, std::string_view payload);
// A forged, expired or replayed credential is kPermissionDenied.
// The credential's time is ignored, so the hosts' clocks may differ. The caller must find its own nonce in
// the payload to know that it is fresh.
Result<MungeCredential> DecodeMungeCredential(const std::string& socket_path, const std::string& encoded);

// Returns the sorted groups of `uid` in this host's user database; none if it has no entry.
Result<std::vector<uint32_t>> LookUpGroups(uint32_t uid);

}  // namespace fairfs
