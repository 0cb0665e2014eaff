// The metadata leader's signed permission to read or write one file.
#pragma once

#include <array>

#include "common/ids.h"
#include "common/units.h"

namespace fairfs {

struct Capability {
  FileId file;
  JobId job;  // The job that the requests are charged to.
  uint32_t uid = 0;
  bool is_readable = false;
  bool is_writable = false;
  WallTime expiry_time;
  std::array<uint8_t, 16> signature{};
};

}  // namespace fairfs
