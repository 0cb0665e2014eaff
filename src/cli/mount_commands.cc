// fairfs mount and fairfs umount.
#include <fcntl.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "cli/commands.h"
#include "cluster/process.h"
#include "common/file_descriptor.h"
#include "common/log_formatter.h"
#include "fuse/kernel_agent.h"
#include "fuse/mount.h"

namespace fairfs {
namespace {

struct MountArguments {
  MountOptions mount;
  bool is_foreground = false;
  bool is_forced = false;
};

void DetachFromCaller() {
  spdlog::set_default_logger(
      spdlog::syslog_logger_mt("mount", "fairfs", 0, LOG_USER, /*enable_formatting=*/true));
  spdlog::set_formatter(std::make_unique<EscapingLogFormatter>("%v"));
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    dup2(null_device.get(), descriptor);
  FAIRFS_CHECK(chdir("/") == 0);
}

// The child reports its own errors until it is ready, and then writes one byte to the pipe.
Result<void> MountInBackground(const MountOptions& options) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeSystemError(errno, "pipe");
  const pid_t child = fork();
  if (child < 0) return MakeSystemError(errno, "fork");
  const FileDescriptor pipe_end(pipe_ends[child == 0 ? 1 : 0]);
  close(pipe_ends[child == 0 ? 0 : 1]);
  char byte = 0;
  if (child == 0) {
    setsid();
    return RunMount(options, [&] {
      DetachFromCaller();
      FAIRFS_CHECK(write(pipe_end.get(), &byte, 1) == 1);
    });
  }
  if (read(pipe_end.get(), &byte, 1) == 1) return {};
  waitpid(child, nullptr, 0);
  return MakeError(ErrorCode::kIoError, "{} was not mounted", options.directory);
}

Result<void> Mount(MountArguments arguments, const GlobalOptions& options) {
  arguments.mount.config_path = options.config_path;
  arguments.mount.directory = std::filesystem::absolute(arguments.mount.directory);
  return arguments.is_foreground ? RunMount(arguments.mount, [] {}) : MountInBackground(arguments.mount);
}

Result<void> Unmount(const MountArguments& arguments) {
  const std::string& directory = arguments.mount.directory;
  if (geteuid() != 0) {
    FAIRFS_RETURN_IF_ERROR(RunProgram({"fusermount3", arguments.is_forced ? "-uz" : "-u", "--", directory}));
    return {};
  }
  if (umount2(directory.c_str(), arguments.is_forced ? MNT_FORCE | MNT_DETACH : 0) == 0) return {};
  if (errno == EINVAL) return MakeError(ErrorCode::kInvalidArgument, "{} is not a mount point", directory);
  return MakeSystemError(errno, errno == EBUSY ? directory + " (--force fails its open files)" : directory);
}

void RegisterCommands(Command root) {
  auto arguments = std::make_shared<MountArguments>();
  root.AddSubcommand("mount", "Mount the file system; returns when it is ready")
      .AddRequiredOption("DIRECTORY", arguments->mount.directory, "The mount point")
      .AddOption("-o,--options", arguments->mount.fuse_options, "Mount options, such as ro,noexec")
      .AddOption("-f,--foreground", arguments->is_foreground, "Serve the mount from this process")
      .SetAction([arguments](const GlobalOptions& options) { return Mount(*arguments, options); });
  root.AddSubcommand("mount-agent", "The second process of a mount; started by fairfs mount")
      .SetAction([](const GlobalOptions&) { return RunKernelAgent(); });
  root.AddSubcommand("umount", "Remove a mount")
      .AddRequiredOption("DIRECTORY", arguments->mount.directory, "The mount point")
      .AddOption("--force", arguments->is_forced, "Fail the calls of processes that still use it")
      .SetAction([arguments](const GlobalOptions&) { return Unmount(*arguments); });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
