#include "admin/releases.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

ShardObservation MakeShard(uint32_t server, std::string release) {
  return {ServerId{server}, "", ShardStatistics{.release = std::move(release)}};
}

TEST(ReleasesTest, UniformClusterShowsOnlyTheRelease) {
  EXPECT_EQ(FormatReleases(DescribeReleases({"1.0.0", "1.0.0"}, {MakeShard(0, "1.0.0")})), "1.0.0");
}

TEST(ReleasesTest, MixedClusterNamesEachServerThatAnswers) {
  const Json releases = DescribeReleases({"1.1.0", "", "1.0.0"},
                                         {MakeShard(0, "1.0.0"),
                                          MakeShard(0, "1.0.0"),
                                          MakeShard(1, "1.0.0"),
                                          {ServerId{2}, "", MakeError(ErrorCode::kUnavailable, "timeout")}});
  EXPECT_EQ(FormatJson(releases), R"({"1.0.0":{"metadata":[2],"storage":[0,1]},"1.1.0":{"metadata":[0]}})");
  EXPECT_EQ(FormatReleases(releases), "1.0.0 (metadata 2, storage 0 1), 1.1.0 (metadata 0)");
}

}  // namespace
}  // namespace fairfs
