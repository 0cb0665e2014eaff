// A cluster that is large enough for short segments, and for clients that have only a part of its map.
#include "client/test_fixture.h"

namespace fairfs {
namespace {

class LargeClusterClientTest : public ClientTest {
 protected:
  LargeClusterClientTest() { disk_sizes.assign(160, kGiB); }
};

TEST_F(LargeClusterClientTest, DataAcrossShortSegmentsSurvivesTruncationAndAPartialMap) {
  const std::shared_ptr<FileHandle> wide = Open(first, "wide");
  const SegmentSize size = wide->Save().view.segment_size;
  ASSERT_EQ(size.CountShortSegments(), 2);
  for (uint64_t matching = 1; matching <= 31; ++matching)
    ASSERT_OK(Write(*wide, GetSegmentRange(16 * matching, size).begin, "x"));
  executor.RunFor(1s);
  ASSERT_GT(servers.front().shard.map().groups.size(), kAlwaysSelectedGroupCount + 2 * kGroupsPerPage);
  EXPECT_EQ(Read(*Open(second, "wide"), GetSegmentRange(uint64_t{16} * 30, size).begin, 1), "x");

  const std::shared_ptr<FileHandle> writer = Open(first);
  const std::shared_ptr<FileHandle> reader = Open(second);
  const std::string data = GenerateBytes(256 * kKiB);
  const auto get_offset = [&](uint32_t index) { return GetSegmentEnd(index, size) - data.size() / 2; };
  for (uint32_t index = 0; index < 5; ++index) {
    ASSERT_OK(Write(*writer, get_offset(index), data));
    EXPECT_TRUE(Read(*reader, get_offset(index), data.size()) == data) << index;
    EXPECT_EQ(GetSize(second), get_offset(index) + data.size());
  }
  ASSERT_OK(Truncate(*writer, get_offset(1) + 5));
  ASSERT_OK(Truncate(*writer, get_offset(4)));
  EXPECT_TRUE(Read(*reader, get_offset(1), data.size()) ==
              data.substr(0, 5) + std::string(data.size() - 5, 0));
  EXPECT_TRUE(Read(*reader, get_offset(2), data.size()) == std::string(data.size(), 0));
}

}  // namespace
}  // namespace fairfs
