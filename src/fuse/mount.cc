#include "fuse/mount.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <climits>
#include <deque>
#include <filesystem>
#include <future>
#include <thread>

#include "cluster/process.h"
#include "common/cluster_config.h"
#include "common/parse.h"
#include "fuse/kernel_request.h"
#include "fuse/mount_restarter.h"
#include "fuse/mount_table.h"
#include "protocol/timings.h"
#include "rpc/blocking_call.h"
#include "rpc/stop_signals.h"
#include "security/process_identity.h"

namespace fairfs {
namespace {

// The kernel requires CAP_SYS_ADMIN for this namespace, and checks no permission of the inode.
constexpr std::string_view kAbortAttribute = "trusted.fairfs.abort";
constexpr Duration kConnectTimeout = 15s;
constexpr Duration kSessionCloseTimeout = 2s;
// For the buffered writes that remain when the mount ends. Those of open descriptors remain only if it was
// forced to end, which must also work with the servers down.
constexpr Duration kClosedFileFlushTimeout = 30min;
constexpr Duration kOpenFileFlushTimeout = 10s;
// The protocol's maximum. All jobs share these, and the kernel passes them on in order of arrival, so with a
// lower limit the waiting requests of one job would keep those of the others from the scheduler.
constexpr unsigned kMaxBackgroundRequestCount = UINT16_MAX;
// A program that makes one call after another sends its next request within this time. Waking the loop for
// each would take longer than most requests do (journal/everyday-speed.md).
constexpr Duration kRequestPollTime = 250us;
constexpr int kMaxSymlinkCount = 40;     // As in the kernel.
constexpr size_t kRequestsPerTurn = 16;  // Then replies and timers get their turn.

fuse_lowlevel_ops BuildOperations() {
  fuse_lowlevel_ops operations{};
  operations.init = [](void*, fuse_conn_info* connection) {
    // With O_TRUNC in the open, the kernel would set its size to zero whatever another client has written.
    connection->want &= ~(FUSE_CAP_SPLICE_READ | FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_AUTO_INVAL_DATA);
    // The reply to an asynchronous read locks the pages of its buffer in this thread, and an invalidation may
    // hold one until its write-back is answered. Also, only a waiting caller shows where its buffer is.
    connection->want &= ~FUSE_CAP_ASYNC_DIO;
    connection->want |= connection->capable & (FUSE_CAP_POSIX_ACL | FUSE_CAP_EXPLICIT_INVAL_DATA);
    // The metadata leader applies the umask unless there is a default ACL.
    connection->want |= FUSE_CAP_DONT_MASK;
    connection->max_background = connection->congestion_threshold = kMaxBackgroundRequestCount;
  };
  AddNamespaceOperations(operations);
  AddAttributeOperations(operations);
  AddFileOperations(operations);
  AddDataOperations(operations);
  AddLockOperations(operations);
  return operations;
}

using Session = std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)>;

// `device` is the descriptor of an existing mount.
Result<Session> MountSession(const MountOptions& options, const std::string& cluster_name,
                             std::optional<int> device, MountState& state) {
  std::vector<std::string> words = {"fairfs", "-osubtype=fairfs", "-odefault_permissions",
                                    "-ofsname=" + cluster_name};
  // The kernel and the metadata servers check each caller's permissions. Only root may speak for other users.
  if (geteuid() == 0) words.emplace_back("-oallow_other");
  for (const std::string& option : options.fuse_options) words.push_back("-o" + option);
  fuse_args arguments = FUSE_ARGS_INIT(0, nullptr);
  for (const std::string& word : words) fuse_opt_add_arg(&arguments, word.c_str());
  // The option noalias asks for what is now the only behaviour.
  const std::array<fuse_opt, 3> own_options = {
      {FUSE_OPT_KEY("noalias", FUSE_OPT_KEY_DISCARD), {"write_behind=%s", /*offset=*/0}, FUSE_OPT_END}};
  char* write_behind_text = nullptr;
  fuse_opt_parse(&arguments, static_cast<void*>(&write_behind_text), own_options.data(), nullptr);
  const Result<uint64_t> write_behind_bytes = write_behind_text == nullptr ? 0 : ParseSize(write_behind_text);
  std::free(write_behind_text);
  const fuse_lowlevel_ops operations = BuildOperations();
  Session session(fuse_session_new(&arguments, &operations, sizeof(operations), &state),
                  fuse_session_destroy);
  fuse_opt_free_args(&arguments);
  if (!write_behind_bytes)
    return MakeError(ErrorCode::kInvalidArgument, "mount option write_behind: {}",
                     write_behind_bytes.error().message);
  state.write_behind_bytes = *write_behind_bytes;
  if (!session)
    return MakeError(ErrorCode::kInvalidArgument, "invalid mount options: {}",
                     fmt::join(options.fuse_options, ","));
  if (!device) {
    if (const RaisedPageLimit limit; fuse_session_mount(session.get(), options.directory.c_str()) != 0)
      return MakeError(ErrorCode::kIoError, "cannot mount on {}", options.directory);
    device = fuse_session_fd(session.get());
  }
  const fuse_custom_io io{
      .writev =
          [](int, iovec* parts, int part_count, void* mount) {
            return static_cast<MountState*>(mount)->channel.WriteReply(parts, part_count);
          },
      .read = [](int descriptor, void* data, size_t size, void*) { return read(descriptor, data, size); }};
  FAIRFS_CHECK(fuse_session_custom_io(session.get(), &io, *device) == 0);
  FAIRFS_CHECK(fcntl(fuse_session_fd(session.get()), F_SETFL, O_NONBLOCK) == 0);
  return session;
}

// libfuse removes only a mount that it has made, and whatever is now at the path of that mount.
void UnmountSession(fuse_session* session, const std::string& directory, dev_t device_number,
                    bool is_resumed) {
  pollfd device{fuse_session_fd(session)};
  const bool has_ended = poll(&device, 1, 0) != 0;
  if (!is_resumed && (has_ended || FindFairfsMount(directory) == device_number))
    return fuse_session_unmount(session);
  const std::optional<std::string> mount_point = has_ended ? std::nullopt : FindMountPoint(device_number);
  if (mount_point && FindFairfsMount(*mount_point) == device_number)
    std::ignore = Unmount(*mount_point, UnmountMode::kLazy);
}

// Returns `directory` itself if it does not exist.
std::string ResolveDirectory(const std::string& directory) {
  std::array<char, PATH_MAX> path{};
  return realpath(directory.c_str(), path.data()) == nullptr ? directory : path.data();
}

// An earlier release has kept the path as it was given. For "/", "." or ".." after the mount point, also in
// the target of a symlink, realpath would send this mount a request and so wait for this thread.
dev_t FindDeviceNumber(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::path resolved = std::filesystem::current_path(error);
  std::deque<std::filesystem::path> components(directory.begin(), directory.end());
  for (int symlink_count = 0; !components.empty() && symlink_count <= kMaxSymlinkCount;) {
    const std::filesystem::path name = std::move(components.front());
    components.pop_front();
    if (name.empty() || name == ".") continue;
    const std::filesystem::path next = name == ".." ? resolved.parent_path() : resolved / name;
    // Unlike std::filesystem::read_symlink, readlink needs no attributes.
    std::array<char, PATH_MAX> buffer{};
    if (readlink(next.c_str(), buffer.data(), buffer.size() - 1) < 0) {
      resolved = next;
    } else {
      const std::filesystem::path target = buffer.data();
      components.insert(components.begin(), target.begin(), target.end());
      ++symlink_count;
    }
  }
  return FindFairfsMount(resolved).value_or(0);
}

// A killed process does not wait for its buffered writes, so they can outlast the mount point.
Result<void> FlushBufferedWrites(MountState& state) {
  const std::vector<std::shared_ptr<MountHandle>> handles = state.files.ListHandles();
  const bool has_open_writer = std::ranges::any_of(handles, [](const auto& handle) {
    return handle->has_write_behind && !handle->is_released && handle->file->HasBufferedWrites();
  });
  const auto flushed = std::make_shared<std::optional<Result<void>>>();
  state.client.FlushBufferedWrites({has_open_writer ? kOpenFileFlushTimeout : kClosedFileFlushTimeout},
                                   [flushed, &loop = state.loop](Result<void> result) {
                                     *flushed = std::move(result);
                                     loop.Stop();
                                   });
  // A termination signal and the agent's exit stop the loop too.
  while (!*flushed) state.loop.Run();
  for (const std::shared_ptr<MountHandle>& handle : handles) {
    if (const std::optional<Error> error = handle->file->GetBufferedWriteError();
        error && handle->has_write_behind)
      spdlog::error("write-behind data of inode {} is lost: {}", handle->id, error->message);
  }
  if (**flushed) return {};
  spdlog::error("the mount ends without having stored its write-behind data: {}",
                (*flushed)->error().message);
  return **flushed;
}

// No notification drops the kernel's pages after an abort of the connection, so the mount must end first. The
// request needs no server. The abort ends the call if the mount is paused, whose agent has then dropped the
// pages.
void AnnounceAbort(const std::string& directory) {
  std::packaged_task<void()> call(
      [directory] { getxattr(directory.c_str(), kAbortAttribute.data(), nullptr, 0); });
  const std::future<void> end = call.get_future();
  std::thread(std::move(call)).detach();
  end.wait_for(kLeaseExpiryTime);
}

// Sends no request. Before Linux 5.8 it misses the bind mount of anything but the file system's root.
bool IsMountRoot(const FileDescriptor& descriptor) {
  struct statx status {};
  if (statx(descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) return false;
  return (status.stx_attributes_mask & STATX_ATTR_MOUNT_ROOT) != 0
             ? (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0
             : status.stx_ino == FUSE_ROOT_ID;
}

bool IsAbortAnnouncement(std::string_view request) {
  const auto header = ReadFuseStruct<fuse_in_header>(request);
  if (header.opcode != FUSE_GETXATTR) return false;
  const std::string_view name = request.substr(sizeof(header) + sizeof(fuse_getxattr_in));
  return name.substr(0, name.find('\0')) == kAbortAttribute;
}

// The agent must be refusing the kernel's requests, so that it reads no page again.
void DropAllPages(MountState& state) {
  const auto is_dropped = std::make_shared<bool>(false);
  state.agent.Send({.kind = AgentCommand::Kind::kExpire}, [is_dropped, &loop = state.loop](int64_t) {
    *is_dropped = true;
    loop.Stop();
  });
  while (!*is_dropped && state.agent.socket() >= 0) state.loop.Run();
}

}  // namespace

Result<void> Unmount(const std::string& directory, UnmountMode mode) {
  if (geteuid() != 0) {
    FAIRFS_RETURN_IF_ERROR(
        RunProgram({"fusermount3", mode == UnmountMode::kIfUnused ? "-u" : "-uz", "--", directory}));
    return {};
  }
  // The announcement ends the mount, and a path such as "." cannot be resolved afterwards.
  const FileDescriptor root(mode == UnmountMode::kForced ? open(directory.c_str(), O_PATH | O_CLOEXEC) : -1);
  std::string path = directory;
  if (root && IsMountRoot(root)) {
    // The /proc of another PID namespace has no "self".
    if (access("/proc/self/fd", F_OK) == 0) path = fmt::format("/proc/self/fd/{}", root.get());
    AnnounceAbort(path);
  }
  const int flags =
      (mode == UnmountMode::kIfUnused ? 0 : MNT_DETACH) | (mode == UnmountMode::kForced ? MNT_FORCE : 0);
  if (umount2(path.c_str(), flags) == 0) return {};
  if (errno == EINVAL) return MakeError(ErrorCode::kInvalidArgument, "{} is not a mount point", directory);
  return MakeSystemError(errno, errno == EBUSY ? directory + " (--force fails its open files)" : directory);
}

Result<void> CheckSavedMount(const SavedMount& saved) {
  const Result<ClusterConfig> config = LoadClusterConfig(saved.config_path);
  FAIRFS_RETURN_IF_ERROR(config);
  FAIRFS_RETURN_IF_ERROR(LoadClientTransportOptions(config->security));
  FAIRFS_RETURN_IF_ERROR(ChooseReadAheadBytes());
  return {};
}

Result<void> RunMount(MountOptions options, std::unique_ptr<SavedMount> saved, Task on_ready) {
  const bool is_resumed = saved != nullptr;
  if (!is_resumed) {
    options.directory = ResolveDirectory(options.directory);
    if (FindFairfsMount(options.directory))
      return MakeError(ErrorCode::kAlreadyExists, "fairfs is already mounted on {}", options.directory);
  }
  const Result<ClusterConfig> config = LoadClusterConfig(options.config_path);
  FAIRFS_RETURN_IF_ERROR(config);
  Result<TransportOptions> transport_options = LoadClientTransportOptions(config->security);
  FAIRFS_RETURN_IF_ERROR(transport_options);
  transport_options->polls_for_replies = true;
  transport_options->max_io_thread_count = ChooseMaxIoThreadCount();
  const Result<uint64_t> read_ahead_bytes = ChooseReadAheadBytes();
  FAIRFS_RETURN_IF_ERROR(read_ahead_bytes);
  const std::unique_ptr<EventLoop> loop = EventLoop::Create();
  FAIRFS_RETURN_IF_ERROR(StopOnTerminationSignal(*loop));
  const std::unique_ptr<ParallelTransport> transport = CreateParallelTransport(*loop, *transport_options);
  ClientCore client(*loop, *transport,
                    {.metadata_addresses = config->ListMetadataAddresses(),
                     .timeout = kNoTimeout,
                     .is_zero_copy = true,
                     .max_read_ahead_bytes = *read_ahead_bytes,
                     .closes_in_background = true,
                     .saved_session = is_resumed ? std::optional(saved->session) : std::nullopt,
                     .needs_buffer_grants = true,
                     .description = DescribeProcess("mount")});
  // The transport's threads outlive the client.
  const absl::Cleanup detach_payloads = [&] { transport->DetachPayloads(); };
  const RequestContext own_context{{geteuid(), getegid()}};
  if (is_resumed) {
    client.CallMetadata(KeepAliveRequest{own_context}, {kNoTimeout}, [](const Result<KeepAliveReply>&) {});
  } else {
    FAIRFS_RETURN_IF_ERROR(RunUntilComplete<FileAttributes>(*loop, [&](auto done) {
      client.Stat({.context = own_context}, {kConnectTimeout}, std::move(done));
    }));
  }

  MountState state{*loop, client};
  const Result<Session> mounted =
      MountSession(options, config->name, is_resumed ? std::optional(saved->device) : std::nullopt, state);
  FAIRFS_RETURN_IF_ERROR(mounted);
  fuse_session* session = mounted->get();
  const dev_t device_number =
      is_resumed && saved->device_number != 0 ? saved->device_number : FindDeviceNumber(options.directory);
  const auto has_open_files = [&state] {
    return std::ranges::any_of(state.files.ListHandles(),
                               [](const auto& handle) { return !handle->is_released; });
  };
  std::string probe_directory = state.files.probe_directory();
  // A remount does not wait for the agent, whose lookup would keep a user's own mount busy.
  if (is_resumed) probe_directory = geteuid() == 0 ? saved->probe_directory : "";
  Task finish_start = [&] {
    if (!state.agent.traits().can_wait_for_inode_lock) return loop->Stop();
    client.GetLeaseClient().WaitForRegistration(std::move(on_ready));
  };
  if (Result<void> started = state.agent.Start(
          fuse_session_fd(session), device_number, options.directory, std::move(probe_directory),
          is_resumed ? saved->kernel_traits : std::nullopt, has_open_files, std::move(finish_start));
      !started) {
    UnmountSession(session, options.directory, device_number, is_resumed);
    return started;
  }
  LeaseClient& leases = client.GetLeaseClient();
  state.files.SetRevocationHandler([&state](FileId file) { state.directories.RecordNotice(file); });
  leases.StartCaching(state.files, is_resumed ? saved->session.lease_incarnation : 0);
  leases.SetCloseHandler([&state](const LeaseNotice& notice, NoticeCallback done) {
    HandleCloseNotice(state, notice, std::move(done));
  });
  MountRestarter restarter(state, options);
  std::optional<uint64_t> abort_request;  // Its unique id.
  state.channel.Attach(session, *transport, [&](std::string_view request) {
    state.inherited_locks.RecordRequest(request);
    if (!IsAbortAnnouncement(request)) return restarter.HandleRequest(request);
    abort_request = ReadFuseStruct<fuse_in_header>(request).unique;
    loop->Stop();
    return true;
  });
  if (is_resumed) restarter.Resume(*std::exchange(saved, nullptr));
  bool is_serving = true;
  TimePoint request_time;
  loop->SetIdlePolicy([&] { return IdlePolicy{.poll_end_time = request_time + kRequestPollTime}; });
  loop->WatchDescriptor(fuse_session_fd(session), [&] {
    // The device stays readable after an unmount, and FlushBufferedWrites may run the loop for long.
    if (!is_serving) return std::this_thread::sleep_for(1ms);
    for (size_t count = 0; count < kRequestsPerTurn;) {
      const size_t received_count = state.channel.ReceiveRequests();
      if (received_count == 0) break;
      count += received_count;
      state.kernel_request_count += received_count;
    }
    request_time = loop->GetTime();
    if (fuse_session_exited(session) != 0) loop->Stop();
  });
  loop->Run();

  is_serving = false;
  state.files.timeouts().RevokeAll();  // A process can still be in the detached mount.
  state.agent.StopServing();
  restarter.Cancel();
  // The connection lasts until the flush has ended, and no caller may wait for that.
  state.channel.FailPendingRequests();
  state.agent.Send({.kind = AgentCommand::Kind::kRefuseRequests});
  std::vector<NodeId> open_nodes;
  for (const std::shared_ptr<MountHandle>& handle : state.files.ListHandles())
    open_nodes.push_back(handle->id.value);
  if (const Result<void> dropped = state.agent.DropPagesAfterExit(fuse_session_fd(session), open_nodes);
      !dropped)
    spdlog::error("the pages of open files may become stale: {}", dropped.error().message);
  if (abort_request) {
    DropAllPages(state);
    state.channel.SendRawReply(*abort_request, BuildFuseMessage(fuse_getxattr_out{}));
  } else {
    UnmountSession(session, options.directory, device_number, is_resumed);
  }
  state.read_cache.Clear();
  Result<void> flushed = FlushBufferedWrites(state);
  // The kernel does not wait for the last handles to close. With the servers down the session expires
  // instead.
  FAIRFS_RETURN_IF_ERROR(RunUntilComplete<void>(
      *loop, [&](auto done) { client.CloseSession({kSessionCloseTimeout}, std::move(done)); }));
  if (!state.agent.traits().can_wait_for_inode_lock)
    return MakeError(ErrorCode::kUnsupported,
                     "this kernel's FUSE_NOTIFY_INVAL_ENTRY does not wait for a file's lock");
  return flushed;
}

}  // namespace fairfs
