#include "client/process_credentials.h"

#include <unistd.h>

#include <algorithm>

namespace fairfs {

Credentials GetProcessCredentials() {
  Credentials credentials{.uid = geteuid(), .gid = getegid()};
  credentials.groups.resize(std::max(getgroups(0, nullptr), 0));
  const int group_count = getgroups(static_cast<int>(credentials.groups.size()), credentials.groups.data());
  credentials.groups.resize(std::min<size_t>(std::max(group_count, 0), kMaxSupplementaryGroupCount));
  return credentials;
}

}  // namespace fairfs
