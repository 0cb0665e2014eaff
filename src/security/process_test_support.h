// A temporary directory and child processes, for tests that need munged or etcd.
#pragma once

#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "common/result.h"

namespace fairfs {

// Every user may search it.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { FAIRFS_CHECK(mkdtemp(path_.data()) != nullptr && chmod(path_.c_str(), 0755) == 0); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::string GetPath(std::string_view name) const { return fmt::format("{}/{}", path_, name); }

 private:
  std::string path_ = "/tmp/fairfs-security-test-XXXXXX";
};

// Killed when it is destroyed.
class ChildProcess {
 public:
  explicit ChildProcess(const std::function<int()>& main) : pid_(fork()) {
    FAIRFS_CHECK(pid_ >= 0);
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    _exit(main());
  }

  // Runs a program, with its output in `log_path`.
  ChildProcess(std::vector<std::string> arguments, const std::string& log_path)
      : ChildProcess([&] {
          std::vector<char*> pointers(arguments.size() + 1);
          for (size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
          FAIRFS_CHECK(freopen(log_path.c_str(), "a", stdout) && dup2(STDOUT_FILENO, STDERR_FILENO) >= 0);
          return execvp(pointers[0], pointers.data());
        }) {}

  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess() {
    if (status_) return;
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  bool HasExited() {
    if (int status = 0; !status_ && waitpid(pid_, &status, WNOHANG) == pid_) status_ = status;
    return status_.has_value();
  }
  bool HasSucceeded() const { return status_ == 0; }

 private:
  pid_t pid_;
  std::optional<int> status_;
};

}  // namespace fairfs
