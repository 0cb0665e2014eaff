// User names for display.
#pragma once

#include <cstdint>
#include <string>

namespace fairfs {

// Returns the login name of `uid` on this machine, or `uid` in decimal if it has none. May block.
std::string GetUserName(uint32_t uid);

}  // namespace fairfs
