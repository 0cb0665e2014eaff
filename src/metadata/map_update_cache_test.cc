#include "metadata/map_update_cache.h"

#include "common/codec.h"
#include "common/test_support.h"

namespace fairfs {
namespace {

TEST(MapUpdateCacheTest, AnswersLikeTheMapAfterEachChange) {
  ClusterMap map;
  MapUpdateCache cache(map);
  map.CommitChanges({.disks = {{.id = DiskId{0}}, {.id = DiskId{1}}}});
  for (const uint32_t group : {0, 1, 0, 2}) {
    map.CommitChanges({.groups = {map.BuildGroup(GroupId{group}, DiskId{0}, DiskId{1})}});
    for (const uint64_t known_version : {2, 0, 1, 2, 3, 9, 0}) {
      const std::string expected = Encode(map.GetChangesSince(known_version));
      EXPECT_EQ(cache.EncodeChangesSince(known_version), expected);
    }
  }
}

}  // namespace
}  // namespace fairfs
