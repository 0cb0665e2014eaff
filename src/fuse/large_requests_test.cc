#include "fuse/large_requests.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <string>

namespace fairfs {
namespace {

// Reads the first line, because a file keeps the end of a longer value.
std::string ReadSetting(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

TEST(RaisedPageLimitTest, IsRestoredAfterSigkill) {
  const FileDescriptor setting(memfd_create("setting", MFD_CLOEXEC));
  const std::string path = "/proc/self/fd/" + std::to_string(setting.get());
  ASSERT_EQ(write(setting.get(), "256\n", 4), 4);
  const pid_t child_id = fork();
  ASSERT_GE(child_id, 0);
  if (child_id == 0) {
    const RaisedPageLimit limit(path.c_str());
    if (ReadSetting(path) != "256") std::ignore = raise(SIGKILL);
    _exit(0);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child_id, &status, 0), child_id);
  ASSERT_TRUE(WIFSIGNALED(status));
  ASSERT_EQ(flock(setting.get(), LOCK_EX), 0);
  EXPECT_EQ(ReadSetting(path), "256");
}

}  // namespace
}  // namespace fairfs
