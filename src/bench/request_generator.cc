#include "bench/request_generator.h"

#include <cmath>
#include <numbers>
#include <numeric>
#include <random>

namespace fairfs {

RequestGenerator::RequestGenerator(const JobSpec& job, uint32_t process_index, uint64_t seed)
    : job_(job),
      rank_(job.has_file_per_process ? 0 : process_index),
      sharer_count_(job.has_file_per_process ? 1 : job.process_count),
      is_covering_(job.IsSequential() || job.is_preparation),
      request_count_(is_covering_ ? DivideRoundingUp(job.file_size, job.request_size)
                                  : job.file_size / job.request_size),
      scatter_offset_(MixBits(seed)),
      scatter_multiplier_(static_cast<uint64_t>(static_cast<double>(request_count_) / std::numbers::phi)),
      random_(MixBits(seed) + process_index) {
  while (std::gcd(scatter_multiplier_, request_count_) != 1) ++scatter_multiplier_;
}

PlannedRequest RequestGenerator::GenerateRequest() {
  PlannedRequest request{.step = next_step_++};
  request.is_write = std::bernoulli_distribution(job_.GetWriteFraction())(random_);
  uint64_t index = 0;
  if (is_covering_) {
    const uint64_t steps_per_file = DivideRoundingUp(request_count_, sharer_count_);
    const uint64_t step = request.step % steps_per_file;
    if (job_.CreatesFiles()) request.file_index = request.step / steps_per_file;
    if (step >= CountRequestsPerFile()) return request;
    index =
        job_.pattern == Pattern::kSegmented ? GetSegmentStart(rank_) + step : step * sharer_count_ + rank_;
    if (job_.pattern == Pattern::kRandom) index = ScatterIndex(index);
  } else if (job_.pattern == Pattern::kZipf) {
    index = ScatterIndex(DrawZipfRank());
  } else {
    index = std::uniform_int_distribution<uint64_t>(0, request_count_ - 1)(random_);
  }
  request.offset = index * job_.request_size;
  request.length = std::min(job_.request_size, job_.file_size - request.offset);
  return request;
}

uint64_t RequestGenerator::CountRequestsPerFile() const {
  return GetSegmentStart(rank_ + 1) - GetSegmentStart(rank_);
}

uint64_t RequestGenerator::GetSegmentStart(uint64_t rank) const {
  return request_count_ / sharer_count_ * rank + std::min(rank, request_count_ % sharer_count_);
}

// Rejection sampling under the envelope min(1, x^-s) on [0, n]. The standard library has no Zipf
// distribution, and Abseil's needs an exponent above 1.
uint64_t RequestGenerator::DrawZipfRank() {
  const double exponent = job_.zipf_exponent;
  const double power = std::abs(1 - exponent) < 1e-9 ? 1e-9 : 1 - exponent;
  const double area = 1 + std::expm1(power * std::log(static_cast<double>(request_count_))) / power;
  std::uniform_real_distribution<double> uniform;
  while (true) {
    const double cumulative = uniform(random_) * area;
    if (cumulative < 1) return 0;
    const double point = std::exp(std::log1p((cumulative - 1) * power) / power);
    const double rank = std::floor(point);
    if (rank < static_cast<double>(request_count_) &&
        uniform(random_) < std::pow(point / (rank + 1), exponent)) {
      return static_cast<uint64_t>(rank);
    }
  }
}

uint64_t RequestGenerator::ScatterIndex(uint64_t index) const {
  return (static_cast<__uint128_t>(index) * scatter_multiplier_ + scatter_offset_) % request_count_;
}

}  // namespace fairfs
