// The KeyValueStore in RocksDB.
#pragma once

#include <filesystem>

#include "metadata/key_value_store.h"
#include "rpc/event_loop.h"

namespace fairfs {

// Creates `directory` if necessary. The result must be destroyed after `loop` stops running and before `loop`
// is destroyed.
Result<std::unique_ptr<KeyValueStore>> OpenRocksDbStore(EventLoop& loop,
                                                        const std::filesystem::path& directory);

}  // namespace fairfs
