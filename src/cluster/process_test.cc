#include "cluster/process.h"

#include <csignal>
#include <filesystem>

#include "common/file_io.h"
#include "common/test_support.h"

namespace fairfs {
namespace {

TEST(ProcessTest, PidFileMatchesOnlyTheRecordedProcess) {
  const std::string directory = fmt::format("{}/process_test-{}", testing::TempDir(), getpid());
  ASSERT_OK(CreateDirectories(directory));
  const Result<Process> process =
      Process::StartDaemon({"sleep", "60"}, directory + "/log", directory + "/pid");
  ASSERT_OK(process);
  EXPECT_TRUE(Process::Find(directory + "/pid"));

  // The same pid with another start time is what a reused pid looks like.
  std::string record = ReadSmallFile(directory + "/pid", kKiB).value();
  ASSERT_OK(ReplaceFile(directory + "/reused", record.insert(record.find(' ') + 1, "1")));
  EXPECT_FALSE(Process::Find(directory + "/reused"));

  process->SendSignal(SIGKILL);
  EXPECT_TRUE(process->WaitForExit(60s));
  EXPECT_FALSE(Process::Find(directory + "/pid"));
  std::filesystem::remove_all(directory);
}

TEST(ProcessTest, DaemonLeavesProcessGroupAndOptionallySession) {
  const std::string pid_path = fmt::format("{}/process_test-{}.pid", testing::TempDir(), getpid());
  for (const DaemonSession session : {DaemonSession::kNew, DaemonSession::kInherited}) {
    const Result<Process> process = Process::StartDaemon({"sleep", "60"}, "/dev/null", pid_path, session);
    ASSERT_OK(process);
    EXPECT_EQ(getpgid(process->pid()), process->pid());
    EXPECT_EQ(getsid(process->pid()), session == DaemonSession::kNew ? process->pid() : getsid(0));
    process->SendSignal(SIGKILL);
    EXPECT_TRUE(process->WaitForExit(60s));
  }
  std::filesystem::remove(pid_path);
}

TEST(ProcessTest, RunProgramReturnsOutputOrError) {
  EXPECT_EQ(RunProgram({"echo", "a  b"}).value_or(""), "a  b\n");
  EXPECT_ERROR(RunProgram({"false"}), ErrorCode::kUnavailable);
  EXPECT_ERROR(RunProgram({"/nonexistent/program"}), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace fairfs
