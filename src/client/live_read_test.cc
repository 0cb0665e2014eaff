#include "client/live_read.h"

#include <gtest/gtest.h>

#include <random>

#include "common/checksum.h"

namespace fairfs {
namespace {

TEST(LiveReadTest, RandomRepliesAreRefusedOrLieInTheRequestedRange) {
  constexpr ByteRange kRange{2, 10};
  std::mt19937_64 random(1);
  int accepted_count = 0;
  for (int count = 0; count < 100'000; ++count) {
    WithPayload<ReadLiveBytesReply> reply{{.is_complete = true},
                                          Buffer::CopyFrom(std::string(random() % 8, 'x'))};
    const auto draw_offset = [&] { return random() % 13 - 1; };
    for (uint64_t index = random() % 3; index > 0; --index)
      reply.body.ranges.push_back({draw_offset(), draw_offset()});
    const bool is_damaged = random() % 8 == 0;
    reply.body.checksum = ComputeChecksum(reply.payload.view()) + (is_damaged ? 1 : 0);
    const Result<std::vector<BaseData>> parts = ParseLiveBytes(kRange, reply);
    if (!parts) continue;
    ASSERT_FALSE(is_damaged);
    uint64_t end = kRange.begin;
    uint64_t byte_count = 0;
    for (const auto& [offset, data, checksum] : *parts) {
      ASSERT_GE(offset, end);
      end = offset + data.size();
      byte_count += data.size();
    }
    ASSERT_LE(end, kRange.end);
    ASSERT_EQ(byte_count, reply.payload.size());
    accepted_count += parts->empty() ? 0 : 1;
  }
  EXPECT_GT(accepted_count, 100);
}

}  // namespace
}  // namespace fairfs
