// Chooses how a shard's event loop waits, from the state of its disks.
#pragma once

#include <span>

#include "rpc/event_loop.h"
#include "storage_server/served_disk.h"

namespace fairfs {

IdlePolicy ChooseIdlePolicy(std::span<const std::unique_ptr<ServedDisk>> disks, TimePoint now);

}  // namespace fairfs
