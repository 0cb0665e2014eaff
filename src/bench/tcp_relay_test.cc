#include "bench/tcp_relay.h"

#include "common/test_support.h"

namespace fairfs {
namespace {

TEST(TcpRelayTest, RelaysWritesAndReadsThatExceedTheSocketBuffers) {
  for (const bool is_write : {true, false}) {
    const Result<RelayResult> result =
        RunTcpRelay({.stream_count = 3, .payload_size = 4 * kMiB, .is_write = is_write, .duration = 1s});
    ASSERT_OK(result);
    EXPECT_GT(result->mib_s, 0);
    EXPECT_GT(result->cpu_s_per_gib, 0);
  }
}

}  // namespace
}  // namespace fairfs
