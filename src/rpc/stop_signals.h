// Orderly shutdown of a daemon.
#pragma once

#include "rpc/event_loop.h"

namespace fairfs {

// Makes SIGTERM and SIGINT stop `loop`. Must be called before the process starts any thread.
Result<void> StopOnTerminationSignal(EventLoop& loop);

}  // namespace fairfs
