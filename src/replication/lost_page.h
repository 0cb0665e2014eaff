// The version of the lost piece that stands for an object whose index page was unreadable.
#pragma once

#include <optional>

#include "protocol/storage_messages.h"

namespace fairfs {

// It lies between the writes of earlier epochs and those of `epoch`. It contains the object's last digest, so
// that a disk which returns with exactly that content can restore it under this version.
constexpr Version MakeLostPageVersion(Epoch epoch, uint64_t digest) {
  return {Epoch{epoch.value - 1}, uint64_t{1} << 63 | digest};
}

// Returns true if `copy` is readable and is what was lost under `version`.
inline bool CanRestoreLostPage(const std::optional<ObjectSummary>& copy, Version version) {
  return copy && copy->damage != ObjectDamage::kLostPage &&
         MakeLostPageVersion(Epoch{version.epoch.value + 1}, copy->digest) == version;
}

}  // namespace fairfs
