// The implementation of ChunkWriter.
#pragma once

#include "store/chunk_store.h"
#include "store/space_manager.h"

namespace fairfs::store {

// The parts of a store that chunks use.
struct ChunkContext {
  Context& store;
  LogWriter& log;
  Index& index;
  ChunkZones& zones;
  SpaceManager& space;
};

// As ChunkStore::CreateChunk.
Result<std::unique_ptr<ChunkWriter>> CreateChunkWriter(ChunkContext context,
                                                       const ChunkDescription& description, JobId job,
                                                       uint64_t stream);

}  // namespace fairfs::store
