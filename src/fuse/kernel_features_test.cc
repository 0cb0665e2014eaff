#include "fuse/kernel_features.h"

#include <gmock/gmock.h>
#include <linux/fuse.h>

namespace fairfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string BuildInitRequest(const fuse_init_in& init, size_t init_size = sizeof(fuse_init_in)) {
  return std::string(sizeof(fuse_in_header), '\0') +
         std::string(reinterpret_cast<const char*>(&init), init_size);
}

TEST(KernelFeaturesTest, PresentKernelLacksNothing) {
  const fuse_init_in init{.major = 7, .minor = 41, .flags = FUSE_MAX_PAGES, .flags2 = kAllowMmapFlag2};
  EXPECT_THAT(ListMissingKernelFeatures(BuildInitRequest(init), true), ElementsAre());
  EXPECT_THAT(ListMissingKernelFeatures(BuildInitRequest(init), false), ElementsAre(HasSubstr("1 MiB")));
}

TEST(KernelFeaturesTest, ShortRequestOfAnOldKernelLacksEverything) {
  const fuse_init_in init{.major = 7, .minor = 27, .flags2 = kAllowMmapFlag2};
  EXPECT_THAT(ListMissingKernelFeatures(BuildInitRequest(init, offsetof(fuse_init_in, flags2)), false),
              ElementsAre(HasSubstr("FUSE 7.27"), HasSubstr("MAP_SHARED"), HasSubstr("128 KiB")));
}

}  // namespace
}  // namespace fairfs
