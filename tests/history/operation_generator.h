// Random operations that conflict often.
#pragma once

#include <array>

#include "history/history.h"
#include "history/random.h"

namespace fairfs {

struct OperationMix {
  std::array<uint32_t, 6> weights = {2, 50, 40, 4, 2, 1};  // By OperationKind.
  uint32_t live_file_count = 2;
  uint32_t file_count = 4;  // An unlinked file is replaced by an unused one while there is any.
  // Each access begins near one of these offsets, which are multiples of the unit size.
  std::vector<uint64_t> hot_offsets = {0};
  uint64_t hot_range = 16 * kKiB;
  uint64_t max_length = 16 * kKiB;
};

// Draws a mix. Its offsets lie in several segments, and at their boundaries.
OperationMix DrawOperationMix(Random& random);

class OperationGenerator {
 public:
  OperationGenerator(OperationMix mix, uint64_t seed);

  Operation DrawOperation(uint32_t client);
  // Returns reads that cover every byte that any operation can write, and a size query, for each live file.
  std::vector<Operation> ListFinalReads() const;

 private:
  uint64_t DrawOffset();

  const OperationMix mix_;
  Random random_;
  std::vector<uint32_t> live_files_;
  uint32_t next_file_;
};

}  // namespace fairfs
