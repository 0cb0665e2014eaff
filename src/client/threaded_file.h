// The public File, which forwards to a FileHandle on its event-loop thread.
#pragma once

#include "client/client_runtime.h"

namespace fairfs {

// `thread` belongs to `runtime`, and its core has opened `handle`.
std::unique_ptr<File> CreateThreadedFile(std::shared_ptr<ClientRuntime> runtime, ClientThread& thread,
                                         std::shared_ptr<FileHandle> handle);

}  // namespace fairfs
