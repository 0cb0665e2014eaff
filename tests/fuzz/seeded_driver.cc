// Runs a libFuzzer target on seeded random inputs, for compilers that have no libFuzzer.
#include <cstdint>
#include <random>
#include <vector>

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);

int main() {
  std::mt19937_64 random(1);
  for (int run = 0; run < 20'000; ++run) {
    // Mostly zeros and small values, which are valid counts and flags, so that decoders get past them.
    std::vector<uint8_t> input(random() % (uint64_t{2} << random() % 12));
    const uint64_t spacing = uint64_t{1} << random() % 7;
    for (uint8_t& byte : input) {
      if (random() % spacing == 0) byte = random() % (random() % 2 == 0 ? 4 : 256);
    }
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
}
