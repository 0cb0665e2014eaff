#include "protocol/pools.h"

#include <gmock/gmock.h>

#include "common/test_support.h"

namespace fairfs {
namespace {

class PoolsTest : public testing::Test {
 protected:
  std::string_view AddDisk(bool is_flash) {
    const PoolId pool = ChooseDefaultPool(map_.disks, is_flash, map_.pools);
    map_.disks.push_back({.pool = pool, .is_flash = is_flash});
    UpdatePoolKinds(map_.disks, map_.pools);
    return GetPoolName(map_, pool);
  }

  void ExpectDefaults(std::string_view write_pool, std::string_view capacity_pool) const {
    EXPECT_EQ(GetPoolName(map_, GetWritePool(map_)), write_pool);
    EXPECT_EQ(GetPoolName(map_, GetCapacityPool(map_)), capacity_pool);
  }

  ClusterMap map_;
};

TEST_F(PoolsTest, EachKindOfDiskFormsOnePool) {
  EXPECT_EQ(AddDisk(/*is_flash=*/true), "flash");
  ExpectDefaults("flash", "flash");
  EXPECT_EQ(AddDisk(/*is_flash=*/false), "capacity");
  EXPECT_EQ(AddDisk(/*is_flash=*/true), "flash");
  ExpectDefaults("flash", "capacity");
  map_.disks[0].mode = map_.disks[2].mode = DiskMode::kDraining;
  ExpectDefaults("capacity", "capacity");
}

TEST_F(PoolsTest, PoolWithOneFailureDomainYieldsToOneWithTwo) {
  const PoolId renamed = FindOrAddPool("hdd", map_.pools);
  map_.disks = {{.failure_domain = "a"}, {.failure_domain = "b", .pool = renamed}};
  ExpectDefaults("capacity", "capacity");
  map_.disks.push_back({.failure_domain = "c", .pool = renamed});
  ExpectDefaults("hdd", "hdd");
}

TEST_F(PoolsTest, FlashJoinsAnEarlierClusterOfHardDisks) {
  map_.disks.resize(2);
  ExpectDefaults("capacity", "capacity");
  EXPECT_EQ(AddDisk(/*is_flash=*/true), "flash");
  ExpectDefaults("flash", "capacity");
}

TEST_F(PoolsTest, EarlierClusterOfFlashStaysOnePool) {
  map_.disks.assign(2, {.is_flash = true});
  EXPECT_EQ(AddDisk(/*is_flash=*/true), "capacity");
  EXPECT_EQ(AddDisk(/*is_flash=*/false), "hard-disks");
  ExpectDefaults("capacity", "hard-disks");
}

TEST_F(PoolsTest, ParsesNamesInAnyCaseAndListsThemInErrors) {
  AddDisk(/*is_flash=*/true);
  std::optional<PoolId> pool;
  EXPECT_OK(ParsePoolChoice(map_, "Flash", pool));
  EXPECT_EQ(pool, PoolId{1});
  EXPECT_THAT(ParsePoolChoice(map_, "capacity", pool).error().message,
              testing::EndsWith("the pools are: flash"));
  EXPECT_OK(ParsePoolChoice(map_, std::nullopt, pool));
  EXPECT_EQ(pool, PoolId{1});
  EXPECT_OK(ParsePoolChoice(map_, "AUTO", pool));
  EXPECT_EQ(pool, std::nullopt);
}

}  // namespace
}  // namespace fairfs
