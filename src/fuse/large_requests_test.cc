#include "fuse/large_requests.h"

#include <fcntl.h>
#include <gtest/gtest-spi.h>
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

// OTHER57, expected to fail.
TEST(RaisedPageLimitTest, KnownIssueStaysRaisedAfterSigkillOfBothProcesses) {
  constexpr const char* kChildrenPath = "/proc/thread-self/children";
  if (access(kChildrenPath, R_OK) != 0) GTEST_SKIP() << kChildrenPath << " is not readable";
  const FileDescriptor setting(memfd_create("setting", MFD_CLOEXEC));
  const std::string path = "/proc/self/fd/" + std::to_string(setting.get());
  ASSERT_EQ(write(setting.get(), "256\n", 4), 4);
  const pid_t child_id = fork();
  ASSERT_GE(child_id, 0);
  if (child_id == 0) {
    const RaisedPageLimit limit(path.c_str());
    pid_t restorer_id = 0;
    std::ifstream(kChildrenPath) >> restorer_id;
    if (restorer_id > 0 && kill(restorer_id, SIGKILL) == 0 && waitpid(restorer_id, nullptr, 0) == restorer_id)
      std::ignore = raise(SIGKILL);
    _exit(0);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child_id, &status, 0), child_id);
  ASSERT_TRUE(WIFSIGNALED(status));
  ASSERT_EQ(flock(setting.get(), LOCK_EX), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ReadSetting(path), "256"), "ReadSetting");
}

}  // namespace
}  // namespace fairfs
