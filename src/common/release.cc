#include "common/release.h"

namespace fairfs {

std::string GetRelease() { return FAIRFS_VERSION; }

}  // namespace fairfs
