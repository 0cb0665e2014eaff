// fairfs mount and fairfs umount.
#include <fcntl.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "cli/commands.h"
#include "common/file_descriptor.h"
#include "common/log_formatter.h"
#include "fuse/kernel_agent.h"
#include "fuse/mount.h"
#include "fuse/mount_restarter.h"

namespace fairfs {
namespace {

struct MountArguments {
  MountOptions mount;
  bool is_foreground = false;
  bool is_forced = false;
  std::optional<uint32_t> state_descriptor;
  std::string state_path;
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

// Otherwise a later descriptor would get such a number, and then the log messages or /dev/null.
void OpenClosedStandardStreams() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) std::ignore = open("/dev/null", O_RDWR);
  }
}

// Returns those above the standard streams. This program opens its own with O_CLOEXEC.
std::vector<FileDescriptor> TakeInheritedDescriptors() {
  std::vector<FileDescriptor> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor > STDERR_FILENO && fcntl(descriptor, F_GETFD) == 0) descriptors.emplace_back(descriptor);
  }
  return descriptors;
}

// The child reports its own errors until it is ready, and then writes one byte to the pipe.
Result<void> MountInBackground(const MountOptions& options) {
  // The caller's descriptors can hold its locks and pipes. One may be the cluster file, as /dev/fd/N.
  std::vector<FileDescriptor> inherited_descriptors = TakeInheritedDescriptors();
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeSystemError(errno, "pipe");
  const pid_t child = fork();
  if (child < 0) return MakeSystemError(errno, "fork");
  const FileDescriptor pipe_end(pipe_ends[child == 0 ? 1 : 0]);
  close(pipe_ends[child == 0 ? 0 : 1]);
  char byte = 0;
  if (child == 0) {
    setsid();
    return RunMount(options, /*saved=*/nullptr, [&] {
      DetachFromCaller();
      inherited_descriptors.clear();
      FAIRFS_CHECK(write(pipe_end.get(), &byte, 1) == 1);
    });
  }
  if (read(pipe_end.get(), &byte, 1) == 1) return {};
  waitpid(child, nullptr, 0);
  return MakeError(ErrorCode::kIoError, "{} was not mounted", options.directory);
}

Result<void> ResumeMount(const std::string& directory, FileDescriptor state) {
  Result<SavedMount> saved = LoadSavedMount(fmt::format("/proc/self/fd/{}", state.get()));
  FAIRFS_RETURN_IF_ERROR(saved);
  state = {};
  if (saved->is_detached) DetachFromCaller();
  const MountOptions options{saved->config_path, directory, saved->fuse_options, saved->is_detached};
  return RunMount(options, std::make_unique<SavedMount>(std::move(*saved)), [] {});
}

Result<void> Mount(MountArguments arguments, const GlobalOptions& options) {
  OpenClosedStandardStreams();
  MountOptions& mount = arguments.mount;
  if (arguments.state_descriptor)
    return ResumeMount(mount.directory, FileDescriptor(static_cast<int>(*arguments.state_descriptor)));
  // A restart reads the file again, in another working directory.
  if (!options.config_path.empty()) mount.config_path = std::filesystem::absolute(options.config_path);
  mount.directory = std::filesystem::absolute(mount.directory);
  mount.is_detached = !arguments.is_foreground;
  return mount.is_detached ? MountInBackground(mount) : RunMount(mount, /*saved=*/nullptr, [] {});
}

void RegisterCommands(Command root) {
  auto arguments = std::make_shared<MountArguments>();
  root.AddSubcommand("mount", "Mount the file system; returns when it is ready")
      .AddRequiredOption("DIRECTORY", arguments->mount.directory, "The mount point")
      .AddOption("-o,--options", arguments->mount.fuse_options, "Mount options, such as ro,noexec")
      .AddOption("-f,--foreground", arguments->is_foreground, "Serve the mount from this process")
      .AddOption("--resume", arguments->state_descriptor, "Used by fairfs remount")
      .SetAction([arguments](const GlobalOptions& options) { return Mount(*arguments, options); });
  root.AddSubcommand("mount-agent", "The second process of a mount; started by fairfs mount")
      .SetAction([](const GlobalOptions&) {
        FAIRFS_CHECK(chdir("/") == 0);
        return RunKernelAgent();
      });
  root.AddSubcommand("remount", "Restart a mount with its upgraded program; files stay open")
      .AddRequiredOption("DIRECTORY", arguments->mount.directory, "The mount point")
      .SetAction([arguments](const GlobalOptions&) { return RequestRestart(arguments->mount.directory); });
  root.AddSubcommand("mount-check", "Check that this program can continue a mount; started by fairfs remount")
      .AddRequiredOption("STATE", arguments->state_path, "The mount's saved state")
      .SetAction([arguments](const GlobalOptions&) -> Result<void> {
        const Result<SavedMount> saved = LoadSavedMount(arguments->state_path);
        return saved ? CheckSavedMount(*saved) : ForwardError(saved);
      });
  root.AddSubcommand("umount", "Remove a mount")
      .AddRequiredOption("DIRECTORY", arguments->mount.directory, "The mount point")
      .AddOption("--force", arguments->is_forced, "Fail the calls of processes that still use it")
      .SetAction([arguments](const GlobalOptions&) {
        return Unmount(arguments->mount.directory,
                       arguments->is_forced ? UnmountMode::kForced : UnmountMode::kIfUnused);
      });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
