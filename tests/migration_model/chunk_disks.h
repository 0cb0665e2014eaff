// The disks of one code set. Each chunk stands for its base's whole contents, which any k of them reveal.
#pragma once

#include <map>

#include "migration_model/model.h"

namespace fairfs::migration_model {

inline constexpr uint32_t kDiskCount = kCode.data_count + kCode.parity_count;

struct Chunk {
  BaseRecord base;  // As the attempt logged it.
  Contents contents{};
};

struct ChunkDisks {
  std::array<std::map<BaseId, Chunk>, kDiskCount> chunks;
  uint64_t incarnation_sum = 0;

  uint32_t CountChunks(BaseId base) const {
    return std::ranges::count_if(chunks, [&](const auto& disk) { return disk.contains(base); });
  }

  std::optional<Chunk> Decode(BaseId base) const {
    if (CountChunks(base) < kCode.data_count) return std::nullopt;
    return std::ranges::find_if(chunks, [&](const auto& disk) { return disk.contains(base); })->at(base);
  }
};

}  // namespace fairfs::migration_model
