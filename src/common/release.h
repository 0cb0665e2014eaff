// The release that this program was built from.
#pragma once

#include <string>

namespace fairfs {

// Returns the project's version, such as "1.2.3".
std::string GetRelease();

}  // namespace fairfs
