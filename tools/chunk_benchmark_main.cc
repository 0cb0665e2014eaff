// Measures the CPU time of the erasure codec, and the memory and start-up time of a disk full of chunks.
#include <malloc.h>

#include <ctime>

#include "erasure/reed_solomon.h"
#include "store/chunk_harness.h"

namespace fairfs {
namespace {

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void MeasureCodec() {
  constexpr ErasureCode kCode{8, 2};
  constexpr size_t kStripeCount = 64;  // Larger than the CPU's caches.
  std::vector<std::vector<CodedPiece>> stripes(kStripeCount);
  for (size_t index = 0; index < kStripeCount * kCode.data_count; ++index) {
    const Buffer data = MakeChunkData({}, index * kMiB, kMiB);
    stripes[index / kCode.data_count].push_back(
        {static_cast<uint8_t>(index % kCode.data_count), data, ComputeBlockChecksums(data.view())});
  }
  const std::vector<PieceRequest> parity = {{8, kMiB}, {9, kMiB}};
  for (int run = 0; run < 6; ++run) {
    const bool is_verified = run % 2 == 1;
    const double start_seconds = GetCpuSeconds();
    for (const auto& stripe : stripes)
      FAIRFS_CHECK(is_verified ? EncodeParity(kCode, stripe) : DecodePieces(kCode, stripe, parity));
    fmt::print("8+2, {}: {:.1f} GB of data for each CPU second\n",
               is_verified ? "verified" : "without checksums",
               kStripeCount * kCode.data_count * kMiB / (GetCpuSeconds() - start_seconds) / 1e9);
  }
}

// A chunk's row does not depend on its length, so the chunks are tiny.
void MeasureStartup(uint64_t chunk_count) {
  ChunkHarness harness(20'000'000'000'000);
  FAIRFS_CHECK(harness.Open());
  for (uint64_t number = 1; number <= chunk_count; ++number)
    FAIRFS_CHECK(harness.WriteChunk(DescribeTestChunk(number, 1)));
  harness.executor.RunFor(10s);
  harness.is_modelled = true;
  const TimePoint start_time = harness.executor.GetTime();
  const double start_seconds = GetCpuSeconds();
  FAIRFS_CHECK(harness.Open());
  fmt::print("{} chunks: start-up takes {:.1f} s of disk time and {:.1f} s of CPU time", chunk_count,
             ConvertToSeconds(harness.executor.GetTime() - start_time), GetCpuSeconds() - start_seconds);
  const size_t open_bytes = mallinfo2().uordblks;
  harness.Close();
  fmt::print(", and the store {} MiB\n", (open_bytes - mallinfo2().uordblks) / kMiB);
}

}  // namespace
}  // namespace fairfs

int main() {
  fairfs::MeasureCodec();
  for (const uint64_t chunk_count : {10'000, 100'000}) fairfs::MeasureStartup(chunk_count);
}
