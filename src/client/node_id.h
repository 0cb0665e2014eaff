// The identity of this machine in monitoring output.
#pragma once

#include <unistd.h>

#include <array>
#include <climits>
#include <functional>
#include <string_view>

namespace fairfs {

// Returns a hash of the host name.
inline uint64_t GetNodeId() {
  static const uint64_t node_id = [] {
    std::array<char, HOST_NAME_MAX + 2> name{};
    gethostname(name.data(), name.size() - 1);
    return std::hash<std::string_view>()(name.data());
  }();
  return node_id;
}

}  // namespace fairfs
