#include "history/operation_generator.h"

#include "history/checker.h"

namespace fairfs {

OperationMix DrawOperationMix(Random& random) {
  OperationMix mix;
  // Truncations erase evidence of lost writes, so many mixes have none.
  const auto draw_weight = [&](double probability, uint64_t max_weight) {
    return static_cast<uint32_t>(random.DrawChance(probability) ? random.DrawLogarithmic(1, max_weight) : 0);
  };
  mix.weights = {draw_weight(0.7, 20), 20 + draw_weight(1, 200), 20 + draw_weight(1, 200),
                 draw_weight(0.8, 40), draw_weight(0.5, 20),     draw_weight(0.3, 2)};
  mix.live_file_count = random.DrawBetween(1, 3);
  mix.file_count = mix.live_file_count + 2;
  mix.hot_range = random.DrawLogarithmic(256, 32 * kKiB);
  mix.max_length = random.DrawChance(0.05) ? 160 * kKiB : random.DrawLogarithmic(256, 16 * kKiB);
  const std::array<uint64_t, 4> segment_offsets = {0, kMiB, kGiB, 3 * kGiB};
  mix.hot_offsets.resize(random.DrawLogarithmic(1, 8));
  for (uint64_t& offset : mix.hot_offsets) {
    offset =
        segment_offsets[random.DrawBelow(segment_offsets.size())] + random.DrawBelow(4) * kAtomicUnitSize;
  }
  return mix;
}

OperationGenerator::OperationGenerator(OperationMix mix, uint64_t seed)
    : mix_(std::move(mix)),
      random_(seed),
      live_files_(mix_.live_file_count),
      next_file_(mix_.live_file_count) {
  std::iota(live_files_.begin(), live_files_.end(), 0);
}

Operation OperationGenerator::DrawOperation(uint32_t client) {
  uint32_t& live_file = live_files_[random_.DrawBelow(live_files_.size())];
  Operation operation{.kind = static_cast<OperationKind>(random_.DrawIndex(mix_.weights)),
                      .client = client,
                      .file = live_file};
  if (operation.kind == OperationKind::kUnlink) {
    if (next_file_ == mix_.file_count) {
      operation.kind = OperationKind::kGetSize;
    } else {
      live_file = next_file_++;
    }
    return operation;
  }
  if (random_.DrawChance(0.1)) operation.file = random_.DrawBelow(next_file_);  // It may have been unlinked.
  if (operation.kind == OperationKind::kTruncate) {
    operation.offset = random_.DrawChance(0.2) ? 0 : DrawOffset();
  } else if (operation.kind == OperationKind::kRead || operation.kind == OperationKind::kWrite) {
    operation.offset = DrawOffset();
    operation.length = AlignUp(random_.DrawLogarithmic(mix_.max_length / 16, mix_.max_length), kWordSize);
  }
  return operation;
}

std::vector<Operation> OperationGenerator::ListFinalReads() const {
  std::vector<Operation> reads;
  for (const uint32_t file : live_files_) {
    reads.push_back({.kind = OperationKind::kGetSize, .file = file});
    for (const uint64_t hot_offset : mix_.hot_offsets) {
      reads.push_back({.kind = OperationKind::kRead,
                       .file = file,
                       .offset = AlignDown(hot_offset - std::min(hot_offset, mix_.hot_range / 2), kWordSize),
                       .length = AlignUp(mix_.hot_range + mix_.max_length, kWordSize) + kWordSize});
    }
  }
  return reads;
}

uint64_t OperationGenerator::DrawOffset() {
  const uint64_t hot_offset = mix_.hot_offsets[random_.DrawBelow(mix_.hot_offsets.size())];
  const uint64_t first_offset = hot_offset - std::min(hot_offset, mix_.hot_range / 2);
  return AlignDown(first_offset + random_.DrawBelow(mix_.hot_range), kWordSize);
}

}  // namespace fairfs
