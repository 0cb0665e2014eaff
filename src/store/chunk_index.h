// Keeps chunks in the object index, so that they share its checkpoints, page cache, parity and cleaner.
#pragma once

#include "protocol/chunk_messages.h"
#include "store/object_index.h"

namespace fairfs::store {

// A chunk is an object of a group from this one on. Its generation is the id of its file. It has the encoded
// description at offset 0, and the data at kChunkDataOffset.
inline constexpr GroupId kFirstChunkGroup{uint32_t{1} << 31};
inline constexpr uint64_t kChunkDataOffset = kMiB;
// A chunk with lost blocks has a lost piece this far above its last byte, also if it has kept its damaged
// copy of them. The object's data end thus shows the loss, even without the index page.
inline constexpr uint64_t kChunkLossMarkDistance = 4 * kMaxChunkLength;

constexpr bool IsChunkObject(const ObjectId& object) { return object.group >= kFirstChunkGroup; }
// Preserves the order. Requires `id.set.index` < kMaxCodeSetCount.
ObjectId GetChunkObject(const ChunkId& id);

// Returns kInvalidArgument unless the range is a piece of a chunk of `chunk_length` bytes.
Result<void> ValidatePieceRange(uint64_t offset, uint64_t length, uint64_t chunk_length);

// Such a seal is merged into an existing chunk, whose page must be loaded.
bool HasLostPieces(const ChunkSeal& seal);
// Fails with kAlreadyExists if the chunk exists, whole, with another content.
Result<void> ApplyChunkSeal(ObjectIndex& objects, const Geometry& geometry, const ChunkSeal& seal);
void ApplyChunkDeletion(ObjectIndex& objects, const DeleteChunksRecord& record);

std::vector<ChunkSummary> ListChunkSummaries(const ObjectIndex& objects, const ChunkId& first,
                                             size_t max_count);

}  // namespace fairfs::store
