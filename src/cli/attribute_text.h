// File attributes as text.
#pragma once

#include "fairfs/types.h"

namespace fairfs {

// In the local time zone.
std::string FormatTime(FileTime time);
// Returns the columns of `ls -l` that precede the name.
std::string FormatLongAttributes(const FileAttributes& attributes);

}  // namespace fairfs
