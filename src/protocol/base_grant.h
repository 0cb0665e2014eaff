// Keeps a base's dead bytes, which a truncation or a write has replaced, from users who could never read
// them. See journal/bugs/SEC601-SEC602-dead-bytes-in-bases.md.
#pragma once

#include <array>

#include "protocol/base.h"

namespace fairfs {

// The leader's signed permission for one uid to read the chunks of those bases of one file whose ids lie in
// [first, last]. It does not expire, and is useless without a capability. Other bases are read with
// ReadLiveBytesRequest.
struct BaseGrant {
  BaseId first;
  BaseId last;
  std::array<uint8_t, 16> signature{};

  bool Covers(BaseId base) const { return first <= base && base <= last; }
};

}  // namespace fairfs
