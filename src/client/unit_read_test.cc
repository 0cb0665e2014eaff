#include "client/unit_read.h"

#include <gtest/gtest.h>

#include <random>

namespace fairfs {
namespace {

// Each byte of the group is data, the hole of a truncation or unwritten, and each of the base is data or not.
TEST(MergeBaseDataTest, AgreesWithAModelOfEachByte) {
  constexpr ByteRange kRange{1000, 1012};
  constexpr uint32_t kLength = kRange.end - kRange.begin;
  std::minstd_rand random(1);
  for (int round = 0; round < 20000; ++round) {
    std::string group_bytes(kLength, '\0');
    std::string expected = group_bytes;
    std::string truncation_holes(kLength, '-');
    StorageReply reply;
    std::vector<BaseData> base_data;
    for (uint32_t index = 0; index < kLength; ++index) {
      const uint64_t offset = kRange.begin + index;
      const uint32_t state = random() % 3;
      const bool is_in_base = random() % 2 == 0;
      if (is_in_base) base_data.push_back({offset, Buffer::CopyFrom("b")});
      if (state == 0) group_bytes[index] = expected[index] = 'g';
      if (state == 2) truncation_holes[index] = 'h';
      if (state != 1) continue;
      reply.unwritten_ranges.push_back({offset, offset + 1});
      if (is_in_base) expected[index] = 'b';
    }
    reply.unwritten_ranges = MergeRanges(std::move(reply.unwritten_ranges), /*max_gap=*/0, SIZE_MAX);
    // Returns the valid length and the end of the last hole in it.
    const auto measure_bytes = [](const std::string& bytes) {
      const auto valid_length = static_cast<uint32_t>(bytes.find_last_not_of('\0') + 1);
      return std::pair(valid_length, static_cast<uint32_t>(bytes.substr(0, valid_length).rfind('\0') + 1));
    };
    std::tie(reply.valid_length, reply.hole_end) = measure_bytes(group_bytes);
    reply.payload = Buffer::CopyFrom(group_bytes);
    // Without `is_in_base`, the reply's `hole_end` also covers the unwritten ranges.
    const StorageReply without_flag = MergeBaseData(kRange, reply, base_data, /*has_exact_holes=*/true);
    const auto [expected_length, expected_hole_end] = measure_bytes(expected);
    ASSERT_EQ(without_flag.payload.view(), expected) << "round " << round;
    ASSERT_EQ(without_flag.valid_length, expected_length) << "round " << round;
    ASSERT_EQ(without_flag.hole_end, std::max(reply.hole_end, expected_hole_end)) << "round " << round;

    reply.hole_end = static_cast<uint32_t>(truncation_holes.substr(0, reply.valid_length).rfind('h') + 1);
    const StorageReply merged = MergeBaseData(kRange, std::move(reply), base_data, /*has_exact_holes=*/true);
    ASSERT_EQ(merged.payload.view(), expected) << "round " << round;
    ASSERT_EQ(std::pair(merged.valid_length, merged.hole_end), measure_bytes(expected)) << "round " << round;
  }
}

}  // namespace
}  // namespace fairfs
