// The size and the contents of a benchmark's disk files.
#pragma once

#include "bench/workload.h"

namespace fairfs {

// Returns the disk size for each server, apart from flash. It includes slack for uneven placement and
// cleaning, which shrinks if the disks would exceed `available_bytes`. Returns kNoSpace if they do not fit
// even without slack.
Result<std::vector<uint64_t>> ChooseDiskSizes(const Workload& workload, uint64_t available_bytes);

// Returns the memory of the processes' buffers.
uint64_t CountBufferBytes(const JobSpec& job, uint32_t process_count);

// Makes each disk a blank file. Unless it is sparse, every page is written, so that no later write pays for
// the first touch of a page.
Result<void> CreateBlankDisks(std::span<const DiskConfig> disks);

}  // namespace fairfs
