// The identity of this machine in monitoring output.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <functional>
#include <string>
#include <string_view>

namespace fairfs {

inline std::string GetHostName() {
  std::array<char, HOST_NAME_MAX + 2> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

// Returns a hash of the host name.
inline uint64_t GetNodeId() {
  static const uint64_t node_id = std::hash<std::string>()(GetHostName());
  return node_id;
}

// Returns text such as "node7:1234 python3".
inline std::string DescribeProcess(std::string_view name = program_invocation_short_name) {
  return fmt::format("{}:{} {}", GetHostName(), getpid(), name);
}

}  // namespace fairfs
