#include "common/available_memory.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "common/test_support.h"
#include "common/units.h"

namespace fairfs {
namespace {

class AvailableMemoryTest : public testing::Test {
 protected:
  void SetUp() override { WriteFile("proc/meminfo", "MemTotal: 64 kB\nMemAvailable: 32 kB\n"); }
  void TearDown() override { std::filesystem::remove_all(root_); }

  void WriteFile(const std::string& path, std::string_view text) const {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text;
  }

  const std::filesystem::path root_ = fmt::format("{}available-memory-{}", testing::TempDir(), getpid());
};

TEST_F(AvailableMemoryTest, LimitOfAnAncestorCgroupApplies) {
  WriteFile("proc/self/cgroup", "0::/job/task\n");
  WriteFile("sys/fs/cgroup/job/task/memory.max", "max\n");
  EXPECT_EQ(GetAvailableMemory(root_), 32 * kKiB);
  WriteFile("sys/fs/cgroup/memory.max", "8192\n");
  EXPECT_EQ(GetAvailableMemory(root_), 8192);
  WriteFile("sys/fs/cgroup/job/memory.max", "4096\n");
  EXPECT_EQ(GetAvailableMemory(root_), 4096);
}

TEST_F(AvailableMemoryTest, LimitOfCgroupVersion1Applies) {
  WriteFile("proc/self/cgroup", "5:cpu:/other\n4:memory:/job\n0::/\n");
  WriteFile("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "4096\n");
  EXPECT_EQ(GetAvailableMemory(root_), 4096);
}

}  // namespace
}  // namespace fairfs
