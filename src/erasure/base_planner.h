// Chooses the geometry and the code sets of a new base. journal/chunk-formats.md explains the sizes.
#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/layout.h"

namespace fairfs {

struct BaseGeometry {
  uint32_t max_cell_size = 16 * kMiB;
  // A smaller base uses fewer data chunks instead of smaller cells, which would cost seeks and index memory.
  uint32_t min_cell_size = kMiB;
  uint64_t chunk_length = 64 * kMiB;  // Is exceeded only if too few code sets are usable.
};

struct BaseRequest {
  BaseId id;
  FileId file;
  ByteRange range;
  std::vector<ByteRange> data_ranges;  // Inside `range`. They may overlap, and be in any order.
  bool has_exact_holes =
      true;  // False if that of a replaced base is, since `data_ranges` then include its zeros.
};

// Returns the total length of the chunks of a base with `data_bytes` that PlanBase would choose.
uint64_t EstimateChunkBytes(uint64_t data_bytes, ErasureCode code, const BaseGeometry& geometry = {});
uint64_t CountChunkBytes(const BaseRecord& base);

// Returns the bytes that `base` stores past its end.
uint64_t CountTruncatedBytes(const BaseRecord& base);
// True if those are at least a quarter of its data.
bool IsHeavilyTruncated(const BaseRecord& base);

inline bool AcceptSet(const CodeSet& /*set*/) { return true; }

// Uses only usable sets whose disks are all usable. Fails with kUnavailable if those are too few for the
// data, and with kLimitExceeded if the range is too large for any base.
Result<BaseRecord> PlanBase(const CodeSetTable& table, BaseRequest request,
                            absl::FunctionRef<bool(DiskId)> is_disk_usable, const BaseGeometry& geometry = {},
                            absl::FunctionRef<bool(const CodeSet&)> is_set_usable = AcceptSet);

}  // namespace fairfs
