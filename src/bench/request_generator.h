// The sequence of requests of one process.
#pragma once

#include <cstdint>

#include "bench/workload.h"

namespace fairfs {

// A small generator for the standard distributions; a job may have a million of them.
class SplitMixRandom {
 public:
  using result_type = uint64_t;

  explicit SplitMixRandom(uint64_t seed) : state_(MixBits(seed)) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() { return MixBits(state_ += 0x9e3779b97f4a7c15); }

 private:
  uint64_t state_;
};

struct PlannedRequest {
  uint64_t step = 0;
  uint32_t file_index = 0;  // Increases as a sequential writer rotates its files.
  uint64_t offset = 0;
  // Zero for a step that keeps a process in line with others that have one more request in each file.
  uint64_t length = 0;
  bool is_write = false;
};

class RequestGenerator {
 public:
  // `job` must outlive the generator. All processes of a job use the same `seed`.
  RequestGenerator(const JobSpec& job, uint32_t process_index, uint64_t seed);

  PlannedRequest GenerateRequest();
  // The number of non-empty requests in one sequential pass over the file.
  uint64_t CountRequestsPerFile() const;

 private:
  uint64_t GetSegmentStart(uint64_t rank) const;
  uint64_t DrawZipfRank();
  // A bijection on request indexes that separates neighbours.
  uint64_t ScatterIndex(uint64_t index) const;

  const JobSpec& job_;
  const uint64_t rank_;  // Among the processes that share the file.
  const uint64_t sharer_count_;
  const bool is_covering_;  // Each pass has every request of the file once.
  const uint64_t request_count_;
  const uint64_t scatter_offset_;
  uint64_t scatter_multiplier_;
  uint64_t next_step_ = 0;
  SplitMixRandom random_;
};

}  // namespace fairfs
