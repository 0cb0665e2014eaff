#include "fuse/kernel_agent.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>

#include "common/codec.h"
#include "common/spawn_actions.h"
#include "fuse/mount_table.h"
#include "fuse/process_inspector.h"
#include "protocol/timings.h"

namespace fairfs {

Result<void> KernelAgent::SpawnProcess(int device) {
  // With a descriptor of its own, the requests that the daemon has read still end when the daemon dies.
  const FileDescriptor clone(open("/dev/fuse", O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!clone || ioctl(clone.get(), FUSE_DEV_IOC_CLONE, &device) != 0)
    return MakeSystemError(errno, "cloning /dev/fuse");
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return MakeSystemError(errno, "socketpair");
  socket_ = FileDescriptor(ends[0]);
  const FileDescriptor agent_socket(ends[1]);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, agent_socket.get(), kAgentSocketDescriptor);
  posix_spawn_file_actions_adddup2(&actions, clone.get(), kAgentDeviceDescriptor);
  AddCloseFromAction(actions, kAgentDeviceDescriptor + 1);
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_addopen(&actions, descriptor, "/dev/null", O_RDWR, 0);
  const std::array<const char*, 3> arguments = {"fairfs", "mount-agent", nullptr};
  pid_t process_id = 0;
  const int error_number = posix_spawn(&process_id, "/proc/self/exe", &actions, nullptr,
                                       const_cast<char* const*>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return MakeSystemError(error_number, "starting fairfs mount-agent");
  process_id_ = process_id;
  return {};
}

Result<void> KernelAgent::Start(int device, dev_t device_number, std::string mount_directory,
                                std::string probe_directory, std::optional<KernelTraits> traits,
                                std::function<bool()> has_open_files, Task on_ready) {
  device_ = device;
  device_number_ = device_number;
  has_open_files_ = std::move(has_open_files);
  mount_directory_ = std::move(mount_directory);
  FAIRFS_RETURN_IF_ERROR(SpawnProcess(device));
  loop_.WatchDescriptor(socket_.get(), [this] { ReceiveReplies(); });
  traits_ = traits.value_or(traits_);
  Send({.kind = AgentCommand::Kind::kSetMount, .node = device_number, .path = probe_directory},
       [this, probe_directory, traits, on_ready = std::move(on_ready)](int64_t) mutable {
         if (traits || probe_directory.empty()) return on_ready();
         Send({.kind = AgentCommand::Kind::kTestKernel,
               .path = fmt::format("{}/{}", probe_directory, kSelfTestName)},
              [this, on_ready = std::move(on_ready)](int64_t bits) mutable {
                traits_ = KernelTraits::ParseBits(bits);
                spdlog::info(
                    "kernel: advances_ring_offset={} advances_direct_ring_offset={} "
                    "syncs_pages_for_direct_io={} can_wait_for_inode_lock={}",
                    traits_.advances_ring_offset, traits_.advances_direct_ring_offset,
                    traits_.syncs_pages_for_direct_io, traits_.can_wait_for_inode_lock);
                on_ready();
              });
       });
  return {};
}

void KernelAgent::RetirePredecessor(FileDescriptor socket) {
  Send({.kind = AgentCommand::Kind::kRenew, .expiry_time = loop_.GetTime()});
  std::ignore = send(socket.get(), kRetirementMessage.data(), kRetirementMessage.size(), MSG_NOSIGNAL);
  for (AgentReply reply; TEMP_FAILURE_RETRY(recv(socket.get(), &reply, sizeof(reply), 0)) > 0;) continue;
  loop_.SchedulePeriodically(1s, [] { waitpid(-1, nullptr, WNOHANG); });
}

Result<void> KernelAgent::DropPagesAfterExit(int device, const std::vector<NodeId>& nodes) {
  if (socket_ || nodes.empty()) return {};
  FAIRFS_RETURN_IF_ERROR(SpawnProcess(device));
  for (const NodeId node : nodes)
    Send({.kind = AgentCommand::Kind::kWatch, .node = node, .length = kUnboundedSize});
  shutdown(socket_.get(), SHUT_WR);
  // No poll is sent meanwhile, so after this timeout the leases have expired anyway.
  pollfd exit_event{socket_.get(), POLLIN};
  std::ignore = TEMP_FAILURE_RETRY(poll(&exit_event, 1, kLeaseExpiryTime / 1ms));
  socket_ = {};
  return {};
}

void KernelAgent::Send(AgentCommand command, absl::AnyInvocable<void(int64_t)> done) {
  if (done) callbacks_.emplace(command.id = ++last_id_, std::move(done));
  command.path.resize(std::min<size_t>(command.path.size(), PATH_MAX));
  const std::string message = Encode(command);
  // ReceiveReplies handles the exit of the agent.
  std::ignore = TEMP_FAILURE_RETRY(send(socket_.get(), message.data(), message.size(), MSG_NOSIGNAL));
}

// Without the agent's lookups, the kernel's sizes would go stale.
void KernelAgent::HandleUnmount(bool is_reachable) {
  if (is_reachable ? has_open_files_() : FindMountPoint(device_number_).has_value()) return;
  Send({.kind = AgentCommand::Kind::kReleaseMount});
  has_released_mount_ = true;
  if (!is_reachable && std::exchange(is_serving_, false)) loop_.Stop();
}

void KernelAgent::RecordOpener(uint32_t thread_id) {
  if (has_released_mount_)
    Send({.kind = AgentCommand::Kind::kRecordOpener, .node = ReadProcessId(thread_id)});
}

void KernelAgent::ReceiveReplies() {
  AgentReply reply;
  ssize_t size = 0;
  while (socket_ && (size = recv(socket_.get(), &reply, sizeof(reply), MSG_DONTWAIT)) == sizeof(reply)) {
    if (reply.id == kUnmountReport) HandleUnmount(/*is_reachable=*/reply.value != 0);
    if (auto node = callbacks_.extract(reply.id)) node.mapped()(reply.value);
  }
  if (!socket_ || (size < 0 && errno == EAGAIN)) return;
  socket_ = {};
  spdlog::error("fairfs mount-agent has exited, so the mount on {} ends", mount_directory_);
  loop_.Stop();
}

}  // namespace fairfs
