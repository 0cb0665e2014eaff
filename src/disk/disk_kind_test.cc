#include "disk/disk_kind.h"

#include <gtest/gtest.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace fairfs {
namespace {

namespace fs = std::filesystem;

TEST(DiskKindTest, ReadsTheRotationalFlagOfADeviceOrOfAPartitionsDevice) {
  const fs::path root = fs::path(testing::TempDir()) / fmt::format("sysfs-{}", getpid());
  for (const char* directory : {"dev/block", "nvme/queue", "nvme/part", "sda/queue"})
    fs::create_directories(root / directory);
  std::ofstream(root / "nvme/queue/rotational") << "0\n";
  std::ofstream(root / "sda/queue/rotational") << "1\n";
  fs::create_directory_symlink(root / "nvme", root / "dev/block/259:0");
  fs::create_directory_symlink(root / "nvme/part", root / "dev/block/259:1");
  fs::create_directory_symlink(root / "sda", root / "dev/block/8:0");
  EXPECT_TRUE(IsNonRotational(makedev(259, 0), root));
  EXPECT_TRUE(IsNonRotational(makedev(259, 1), root));
  EXPECT_FALSE(IsNonRotational(makedev(8, 0), root));
  EXPECT_FALSE(IsNonRotational(makedev(8, 16), root));
  fs::remove_all(root);
}

TEST(DiskKindTest, FileIsFlashOnlyIfItsPoolSaysSo) {
  EXPECT_FALSE(IsFlashDisk({.path = "/proc/self/exe"}));
  EXPECT_TRUE(IsFlashDisk({.path = "/proc/self/exe", .pool = "flash"}));
}

}  // namespace
}  // namespace fairfs
