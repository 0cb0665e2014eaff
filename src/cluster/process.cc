#include "cluster/process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <ctime>
#include <fstream>

#include "common/file_io.h"
#include "common/spawn_actions.h"

namespace fairfs {
namespace {

constexpr size_t kMaxProcFileSize = 4096;
constexpr auto kPidfdIdType = static_cast<idtype_t>(3);  // P_PIDFD, which glibc 2.28 lacks.

std::vector<char*> BuildArgumentVector(const std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// The child inherits no descriptor but `output`, and no blocked or ignored signal.
Result<int> SpawnProgram(const std::vector<std::string>& arguments, int output, DaemonSession session) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output, STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  AddCloseFromAction(actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           (session == DaemonSession::kNew ? POSIX_SPAWN_SETSID : POSIX_SPAWN_SETPGROUP) |
                               POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, arguments[0].c_str(), &actions, &attributes,
                                 BuildArgumentVector(arguments).data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return MakeSystemError(error, "cannot run " + arguments[0]);
  return pid;
}

// Returns "<pid> <start time> <boot id>", or an empty string if there is no such process.
std::string DescribeProcess(int pid) {
  constexpr size_t kStartTimeIndex = 20;  // Counted from the parenthesis that ends the command name.
  const Result<std::string> status = ReadSmallFile(fmt::format("/proc/{}/stat", pid), kMaxProcFileSize);
  const Result<std::string> boot_id = ReadSmallFile("/proc/sys/kernel/random/boot_id", kMaxProcFileSize);
  if (!status || !boot_id || status->empty()) return {};
  const std::vector<std::string> fields = absl::StrSplit(status->substr(status->rfind(')')), ' ');
  return fmt::format("{} {} {}", pid, fields.at(kStartTimeIndex), *boot_id);
}

}  // namespace

Process::Process(int pid) : pid_(pid), descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}

Result<Process> Process::StartDaemon(const std::vector<std::string>& arguments, const std::string& log_path,
                                     const std::string& pid_path, DaemonSession session) {
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log) return MakeSystemError(errno, "cannot open " + log_path);
  const Result<int> pid = SpawnProgram(arguments, log.get(), session);
  if (!pid) return ForwardError(pid);
  Process process(*pid);
  if (!process.descriptor_ || !(std::ofstream(pid_path) << DescribeProcess(*pid) << std::flush)) {
    const int error = errno;
    kill(*pid, SIGKILL);  // An unreaped child keeps its pid.
    return MakeSystemError(error, "cannot record a new process in " + pid_path);
  }
  return process;
}

Result<Process> Process::StartChild(const std::vector<std::string>& arguments) {
  std::vector<char*> argument_vector = BuildArgumentVector(arguments);
  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) return MakeSystemError(errno, "cannot run " + arguments[0]);
  if (pid != 0) return Process(pid);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent)
    execvp(argument_vector[0], argument_vector.data());
  _exit(EXIT_FAILURE);
}

std::optional<Process> Process::Find(const std::string& pid_path) {
  const Result<std::string> recorded = ReadSmallFile(pid_path, kMaxProcFileSize);
  int pid = 0;
  if (!recorded || !absl::SimpleAtoi(recorded->substr(0, recorded->find(' ')), &pid)) return {};
  // The pidfd is opened before the comparison, so it cannot refer to a later process.
  Process process(pid);
  if (!process.descriptor_ || DescribeProcess(pid) != *recorded || process.WaitForExit(0s)) return {};
  return process;
}

void Process::SendSignal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, descriptor_.get(), signal_number, nullptr, 0);
}

bool Process::WaitForExit(Duration timeout) const {
  pollfd event{.fd = descriptor_.get(), .events = POLLIN};
  const int timeout_ms = static_cast<int>(std::max<int64_t>(timeout / 1ms, 0));
  if (TEMP_FAILURE_RETRY(poll(&event, 1, timeout_ms)) <= 0) return false;
  siginfo_t status{};
  waitid(kPidfdIdType, descriptor_.get(), &status, WEXITED | WNOHANG);  // Reaps it if it is our child.
  return true;
}

Result<std::string> RunProgram(const std::vector<std::string>& arguments) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return MakeSystemError(errno, "cannot create a pipe");
  const FileDescriptor reader(ends[0]);
  const Result<int> pid = SpawnProgram(arguments, FileDescriptor(ends[1]).get(), DaemonSession::kNew);
  if (!pid) return ForwardError(pid);
  std::string output;
  std::array<char, 4096> block{};
  for (ssize_t length = 0; (length = read(reader.get(), block.data(), block.size())) > 0;) {
    output.append(block.data(), length);
  }
  int status = 0;
  if (waitpid(*pid, &status, 0) == *pid && status == 0) return output;
  return MakeError(ErrorCode::kUnavailable, "{} failed: {}", arguments[0], output);
}

Result<void> ExecuteProgram(const std::vector<std::string>& arguments) {
  execvp(arguments[0].c_str(), BuildArgumentVector(arguments).data());
  return MakeSystemError(errno, "cannot run " + arguments[0]);
}

Duration GetProcessCpuTime(int pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace fairfs
