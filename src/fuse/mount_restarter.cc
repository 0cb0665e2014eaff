#include "fuse/mount_restarter.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <array>
#include <bit>
#include <filesystem>
#include <fstream>

#include "cluster/process.h"
#include "common/codec.h"
#include "common/file_io.h"

namespace fairfs {
namespace {

// An error message, which is empty after a success. It is followed by zeros.
using RestartResult = std::array<char, 1024>;
constexpr uint32_t kRestartCommand = _IOR('F', 0xf1, RestartResult);

constexpr Duration kIdleTimeout = 10s;
constexpr Duration kIdleCheckInterval = 2ms;

void SetInheritance(const SavedMount& saved, bool is_inherited) {
  for (const int descriptor : {saved.device, saved.agent_socket})
    fcntl(descriptor, F_SETFD, is_inherited ? 0 : FD_CLOEXEC);
}

// Keeps the symlinks in the path that has started this program, because an upgrade may change them.
std::filesystem::path FindProgramPath() {
  std::filesystem::path resolved = std::filesystem::read_symlink("/proc/self/exe");
  const auto* given = std::bit_cast<const char*>(getauxval(AT_EXECFN));
  if (given == nullptr) return resolved;
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(given, error).lexically_normal();
  const bool names_descriptor = path.native().starts_with("/proc/") || path.native().starts_with("/dev/fd/");
  // A resumed mount has a path that is absolute, and that an upgrade may already have changed again.
  const bool is_usable = path == given || std::filesystem::equivalent(path, "/proc/self/exe", error);
  return is_usable && !names_descriptor ? path : resolved;
}

}  // namespace

Result<void> RequestRestart(const std::string& directory) {
  const FileDescriptor root(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!root) return MakeSystemError(errno, directory);
  RestartResult result{};
  if (ioctl(root.get(), kRestartCommand, result.data()) != 0) {
    if (errno != ENOTTY) return MakeSystemError(errno, directory);
    return MakeError(ErrorCode::kInvalidArgument, "{} is not the mount point of fairfs later than 0.1.0",
                     directory);
  }
  result.back() = '\0';
  if (result.front() == '\0') return {};
  return MakeError(ErrorCode::kIoError, "the mount on {} continues without a restart: {}", directory,
                   result.data());
}

Result<SavedMount> LoadSavedMount(const std::string& path) {
  const Result<std::string> bytes = ReadSmallFile(path, SIZE_MAX / 2);
  if (!bytes) return ForwardError(bytes);
  return Decode<SavedMount>(*bytes, UnknownFields::kSkip);
}

MountRestarter::MountRestarter(MountState& mount, MountOptions options)
    : mount_(mount), options_(std::move(options)), program_path_(FindProgramPath()) {}

bool MountRestarter::HandleRequest(std::string_view request) {
  const auto header = ReadFuseStruct<fuse_in_header>(request);
  if (header.opcode != FUSE_IOCTL || header.nodeid != FUSE_ROOT_ID ||
      ReadFuseStruct<fuse_ioctl_in>(request, sizeof(header)).cmd != kRestartCommand) {
    return false;
  }
  if (header.uid != geteuid()) {
    Reply(header.unique, MakeError(ErrorCode::kNotPermitted, "only uid {} may restart it", geteuid()));
    return true;
  }
  requests_.push_back(header.unique);
  if (requests_.size() == 1) {
    mount_.loop.Post([this] {
      mount_.channel.CloseGate();
      WaitUntilIdle(mount_.loop.GetTime() + kIdleTimeout);
    });
  }
  return true;
}

void MountRestarter::WaitUntilIdle(TimePoint deadline) {
  if (is_cancelled_) return;
  // The agent's setattr may be held, or may wait for the inode lock of any held request.
  if (mount_.files.IsApplyingPermissions()) {
    mount_.channel.OpenGate();
    mount_.channel.CloseGate();
  }
  mount_.channel.ProcessHeldRequests();
  // These own handles that the kernel does not know.
  mount_.read_cache.Clear();
  mount_.walks.UnpinFiles();
  for (const std::shared_ptr<MountHandle>& handle : mount_.files.ListHandles()) {
    if (handle->is_dirty) SyncForOtherCaller(handle, {kNoTimeout}, [] {});
  }
  const std::string work = DescribeRunningWork();
  if (work.empty()) return Finish(ExecuteSuccessor());
  if (mount_.loop.GetTime() >= deadline)
    return Finish(
        MakeError(ErrorCode::kUnavailable, "{} did not end in {} s", work, ConvertToSeconds(kIdleTimeout)));
  mount_.loop.ScheduleAfter(kIdleCheckInterval, [this, deadline] { WaitUntilIdle(deadline); });
}

std::string MountRestarter::DescribeRunningWork() const {
  if (const size_t count = mount_.channel.gate().GetRunningCount(); count != 0)
    return fmt::format("{} of the kernel's requests", count);
  // The next program would execute the setattr of this agent.
  if (mount_.files.IsApplyingPermissions()) return "a change of the kernel's permissions";
  if (mount_.channel.IsTestingKernel()) return "the test of the kernel";
  absl::flat_hash_set<const FileHandle*> files;
  for (const std::shared_ptr<MountHandle>& handle : mount_.files.ListHandles()) {
    if (handle->is_dirty || handle->running_sync_count != 0 || handle->is_released)
      return fmt::format("the writes to inode {}", handle->id);
    files.insert(handle->file.get());
  }
  return mount_.client.IsIdle(files.size()) ? "" : "requests to the servers";
}

SavedMount MountRestarter::SaveMount() const {
  SavedMount saved{.config_path = options_.config_path,
                   .fuse_options = options_.fuse_options,
                   .device = mount_.channel.GetDevice(),
                   .agent_socket = mount_.agent.socket(),
                   .init_request = mount_.channel.init_request(),
                   .held_requests = mount_.channel.gate().held_requests(),
                   .restart_requests = requests_,
                   .session = mount_.client.SaveSession(),
                   .directory_names = mount_.directories.ListNames(),
                   .kernel_request_count = mount_.kernel_request_count,
                   .is_detached = options_.is_detached,
                   .device_number = mount_.agent.device_number(),
                   .kernel_traits = mount_.agent.traits(),
                   .tracked_attributes = mount_.directories.ListAttributes()};
  mount_.files.Save(saved);
  return saved;
}

Result<void> MountRestarter::ExecuteSuccessor() const {
  const SavedMount saved = SaveMount();
  const FileDescriptor state(memfd_create("fairfs-mount-state", MFD_CLOEXEC));
  if (!state) return MakeSystemError(errno, "memfd_create");
  const std::string path = fmt::format("/proc/{}/fd/{}", getpid(), state.get());
  const auto bytes = Encode(saved);
  // SIGXFSZ would end the mount.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && bytes.size() > limit.rlim_cur)
    return MakeSystemError(
        EFBIG, fmt::format("saving {} bytes of state with RLIMIT_FSIZE {}", bytes.size(), limit.rlim_cur));
  if (!(std::ofstream(path) << bytes << std::flush)) return MakeSystemError(errno, "writing " + path);
  // After the exec there is no way back, so the new program first shows that it can continue.
  FAIRFS_RETURN_IF_ERROR(RunProgram({program_path_, "mount-check", path}));
  spdlog::info("restarting the mount on {} with {}", options_.directory, program_path_);
  fcntl(state.get(), F_SETFD, 0);
  SetInheritance(saved, true);
  Result<void> failure =
      ExecuteProgram({program_path_, "mount", options_.directory, "--resume", std::to_string(state.get())});
  SetInheritance(saved, false);
  return failure;
}

void MountRestarter::Resume(const SavedMount& saved) {
  SetInheritance(saved, false);
  mount_.kernel_request_count = saved.kernel_request_count;
  for (const SavedDirectoryName& name : saved.directory_names)
    mount_.directories.RecordName({name.parent, name.name}, name.directory);
  for (const FileAttributes& attributes : saved.tracked_attributes)
    mount_.directories.RecordAttributes(attributes);
  for (const SavedFile& file : saved.files)
    mount_.inode_locks.RecordLockedReply(file.attributes.inode, /*thread_id=*/0);
  mount_.files.Restore(saved);
  for (const std::shared_ptr<MountHandle>& handle : mount_.files.ListHandles())
    mount_.inherited_locks.RecordHolder(*handle);
  mount_.agent.RetirePredecessor(FileDescriptor(saved.agent_socket));
  mount_.channel.Resume(saved.init_request, saved.held_requests);
  mount_.loop.Post([this] { mount_.channel.OpenGate(); });
  mount_.client.GetLeaseClient().WaitForRegistration([this, requests = saved.restart_requests] {
    for (const uint64_t unique : requests) Reply(unique, {});
  });
}

void MountRestarter::Reply(uint64_t unique, const Result<void>& result) const {
  RestartResult message{};
  if (!result) result.error().message.copy(message.data(), message.size() - 1);
  mount_.channel.SendRawReply(unique, BuildFuseMessage(fuse_ioctl_out{}, message));
}

void MountRestarter::Finish(const Result<void>& result) {
  for (const uint64_t unique : std::exchange(requests_, {})) Reply(unique, result);
  mount_.channel.OpenGate();
}

}  // namespace fairfs
