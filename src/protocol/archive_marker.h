// The extended attribute by which `put --archive` and `get --archive` recognize a directory that they have
// created.
#pragma once

#include <string_view>

namespace fairfs {

// Holds the absolute path of the source. Listings omit it, so that other programs do not copy it.
inline constexpr std::string_view kArchiveSourceAttribute = "user.fairfs.archive_source";

}  // namespace fairfs
