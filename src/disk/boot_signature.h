// Recognizes a drive that a partitioning tool has written.
#pragma once

#include <string_view>

namespace fairfs {

// A DOS partition table and the protective one of a GPT both end with this signature. The tools keep the
// bytes before the table, or those after the first sector, so a label or a superblock can survive.
inline bool HasBootSignature(std::string_view first_block) {
  constexpr size_t kSignatureOffset = 510;
  return first_block.substr(kSignatureOffset).starts_with("\x55\xaa");
}

}  // namespace fairfs
