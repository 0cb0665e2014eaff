// Starting, finding and signalling local processes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "common/result.h"
#include "common/units.h"

namespace fairfs {

// Linux can schedule each session as one group (sched(7), "The autogroup feature"). All threads of the parent
// then share the weight of one daemon in a new session. A daemon in the parent's session keeps its terminal.
enum class DaemonSession : uint8_t { kNew, kInherited };

// Refers to one process through a pidfd, so it never affects a later process with the same pid.
class Process {
 public:
  // Starts a program in a new process group, appends its output to `log_path` and records it in `pid_path`.
  static Result<Process> StartDaemon(const std::vector<std::string>& arguments, const std::string& log_path,
                                     const std::string& pid_path,
                                     DaemonSession session = DaemonSession::kNew);
  // Starts a program from PATH that shares this process's output and is killed when the calling thread ends.
  static Result<Process> StartChild(const std::vector<std::string>& arguments);
  // Returns the process that `pid_path` records, if it is still running. The file holds the pid, the start
  // time and the boot id, so a reused pid does not match.
  static std::optional<Process> Find(const std::string& pid_path);

  int pid() const { return pid_; }
  void SendSignal(int signal_number) const;
  // Returns whether the process has exited within `timeout`.
  bool WaitForExit(Duration timeout) const;

 private:
  explicit Process(int pid);

  int pid_;
  FileDescriptor descriptor_;
};

// Runs a program from PATH and returns its output, which is also the error message if the program fails.
Result<std::string> RunProgram(const std::vector<std::string>& arguments);

// Replaces this process with a program from PATH. Returns only on failure.
Result<void> ExecuteProgram(const std::vector<std::string>& arguments);

// Returns the user and system time of a running process, or zero.
Duration GetProcessCpuTime(int pid);

}  // namespace fairfs
