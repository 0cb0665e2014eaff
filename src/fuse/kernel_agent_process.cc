// The agent process of fuse/kernel_agent.h.
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <csignal>
#include <functional>
#include <span>
#include <system_error>
#include <thread>

#include "common/buffer.h"
#include "common/codec.h"
#include "fuse/command_queue.h"
#include "fuse/kernel_agent.h"
#include "fuse/large_requests.h"
#include "fuse/mount_table.h"
#include "fuse/process_inspector.h"

namespace fairfs {
namespace {

// The daemon's own expiry comes first. With kMaxExpiryTime this stays below the leader's margin.
constexpr Duration kExpiryDelay = 50ms;
constexpr Duration kMaxExpiryTime = 300ms;
constexpr Duration kSplitInterval = 5ms;
constexpr uint64_t kSplitCount = 4;
constexpr size_t kExpiryThreadCount = 16;  // At first. Starting one costs more than dropping a small file.
constexpr Duration kMaintenanceInterval = 20ms;
// In an expiry, each page that waits for the daemon needs a thread. The whole node may have only 32,768.
constexpr size_t kMaxThreadCount = 6000;
constexpr size_t kThreadStackSize = 256 * kKiB;
constexpr size_t kMaxOpenerCount = 64;

template <typename Notification>
bool Notify(int device, fuse_notify_code code, Notification notification, std::string_view data = {}) {
  fuse_out_header header{
      .len = static_cast<uint32_t>(sizeof(fuse_out_header) + sizeof(notification) + data.size()),
      .error = code};
  const std::array<iovec, 3> parts = {{{&header, sizeof(header)},
                                       {&notification, sizeof(notification)},
                                       {const_cast<char*>(data.data()), data.size()}}};
  return writev(device, parts.data(), parts.size()) >= 0;
}

// Writes dirty pages back first, and waits for pages that are being read.
void InvalidatePages(int device, NodeId node, uint64_t offset, uint64_t length) {
  Notify(device, FUSE_NOTIFY_INVAL_INODE,
         fuse_notify_inval_inode_out{node, static_cast<int64_t>(offset), static_cast<int64_t>(length)});
}

// Without FUSE_EXPIRE_ONLY, the kernel would detach an entry that is in use, and any mount on it.
void ExpireEntries(int device, NodeId directory, std::string_view names) {
  constexpr uint32_t kExpireOnlyFlag = 1;
  while (!names.empty()) {
    const auto length = static_cast<uint32_t>(names.find('\0'));
    Notify(device, FUSE_NOTIFY_INVAL_ENTRY, fuse_notify_inval_entry_out{directory, length, kExpireOnlyFlag},
           names.substr(0, length + 1));
    names.remove_prefix(length + 1);
  }
}

class AgentProcess {
 public:
  // Serves commands until the daemon is gone.
  void Run() {
    std::string message(kMaxAgentMessageSize, 0);
    for (;;) {
      const TimePoint now = clock_->GetTime();
      if (now >= maintenance_time_) RunMaintenance(now);
      const ssize_t size = recv(kAgentSocketDescriptor, message.data(), message.size(), MSG_DONTWAIT);
      if (size > 0) {
        const std::string_view command(message.data(), size);
        if (command == kRetirementMessage) return Retire();
        Execute(Decode<AgentCommand>(command).value());
      } else if (size == 0 || errno != EAGAIN) {
        return Shutdown();
      } else if (now >= expiry_time_) {
        Expire(/*is_daemon_silent=*/true);
      } else {
        WaitForCommandOrExpiry();
      }
    }
  }

 private:
  // How lookups reach the mount, wherever it has been moved.
  struct MountRoot {
    FileDescriptor clone;   // Also works if the mount is covered or lazily unmounted.
    std::string directory;  // Used without `clone`.
    dev_t device_number = 0;
    std::vector<uint32_t> opener_ids;  // Processes, the latest first. Used without `clone` and `directory`.
    mutable FileDescriptor probe_directory;  // Only PinProbeDirectory accesses it, once.
  };

  struct Range {
    NodeId node = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
    std::shared_ptr<std::atomic<bool>> is_done = std::make_shared<std::atomic<bool>>();
  };

  // The whole files of one expiry, which its threads take in turn.
  struct RangeBatch {
    std::vector<Range> ranges;
    std::atomic<size_t> next_index = 0;

    size_t CountStartedRanges() const { return std::min(next_index.load(), ranges.size()); }
  };

  // Unlike a timeout of poll, the timer counts the time of a suspension, and so fires as the machine resumes.
  void WaitForCommandOrExpiry() {
    const Duration time = expiry_time_.time_since_epoch();
    const itimerspec setting{.it_value = {time / 1s, (time % 1s).count()}};
    FAIRFS_CHECK(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
    std::array<pollfd, 3> descriptors = {
        {{kAgentSocketDescriptor, POLLIN}, {timer_.get(), POLLIN}, {mount_table_.get(), POLLPRI}}};
    const bool needs_maintenance =
        ShouldReportUnmount() || std::ranges::any_of(ListQueues(), &CommandQueue::HasWaitingCommands);
    poll(descriptors.data(), descriptors.size(),
         needs_maintenance ? static_cast<int>(kMaintenanceInterval / 1ms) : -1);
    if (descriptors.back().revents != 0) LocateMount(/*should_clone=*/false);
  }

  std::array<CommandQueue*, 4> ListQueues() {
    return {&lookups_, &invalidations_, &expiry_tasks_, &page_faults_};
  }
  bool ShouldReportUnmount() const { return !is_mounted_ && device_number_ != 0 && !is_released_; }

  void RunMaintenance(TimePoint now) {
    maintenance_time_ = now + kMaintenanceInterval;
    for (CommandQueue* queue : ListQueues()) queue->AddThreadsIfStalled(now);
    const AgentReply report{kUnmountReport, root_->clone ? 1 : 0};
    if (ShouldReportUnmount())
      std::ignore = send(kAgentSocketDescriptor, &report, sizeof(report), MSG_NOSIGNAL | MSG_DONTWAIT);
  }

  void LocateMount(bool should_clone) {
    const std::optional<std::string> directory = FindMountPoint(device_number_);
    is_mounted_ = directory || (root_->clone && HasMountEntry(device_number_));
    if (root_->clone) return;
    root_ = std::make_shared<MountRoot>(
        MountRoot{directory && should_clone ? CloneMount(*directory, device_number_) : FileDescriptor(),
                  directory.value_or(""), device_number_, root_->opener_ids});
  }

  void RecordOpener(uint32_t process_id) {
    if (root_->clone) return;
    std::vector<uint32_t> opener_ids = {process_id};
    std::ranges::remove_copy(root_->opener_ids, std::back_inserter(opener_ids), process_id);
    opener_ids.resize(std::min(opener_ids.size(), kMaxOpenerCount));
    root_ = std::make_shared<MountRoot>(
        MountRoot{FileDescriptor(), root_->directory, device_number_, std::move(opener_ids)});
  }

  // Returns the result of `call(directory_descriptor, path)` for `path` below the mount point.
  template <typename Call>
  static int64_t CallInMount(const MountRoot& root, const std::string& path, Call call) {
    if (root.clone) return call(root.clone.get(), path);
    if (root.directory.empty()) {
      if (const FileDescriptor directory = OpenRootOfConnection(kAgentDeviceDescriptor))
        return call(directory.get(), path);
      for (const uint32_t process_id : root.opener_ids) {
        if (const FileDescriptor directory = OpenDetachedRoot(process_id, root.device_number))
          return call(directory.get(), path);
      }
      return -ENODEV;  // ENOENT would make a relocation start again.
    }
    const int64_t result = call(AT_FDCWD, root.directory + "/" + path);
    if (result >= 0) return result;
    // The mount table raises no POLLPRI for the rename of a parent directory.
    const std::string directory = FindMountPoint(root.device_number).value_or(root.directory);
    return directory == root.directory ? result : call(AT_FDCWD, directory + "/" + path);
  }

  // A lookup of an uncached name needs the root's lock, whose holder may be waiting for a probe. A descriptor
  // keeps the dentry cached, but without `clone` it would make an unmount fail with EBUSY.
  static int64_t PinProbeDirectory(const MountRoot& root, const std::string& path) {
    if (path.empty()) return 0;
    if (!root.clone) return CallInMount(root, path, ReadKernelSize);
    root.probe_directory = FileDescriptor(openat(root.clone.get(), path.c_str(), O_PATH | O_CLOEXEC));
    return root.probe_directory ? 0 : -errno;
  }

  static int64_t ReadKernelSize(int directory, const std::string& name) {
    struct statx result {};
    const int status = statx(directory, name.c_str(),
                             AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH, STATX_SIZE, &result);
    return status == 0 ? static_cast<int64_t>(result.stx_size) : -errno;
  }

  static int64_t LookUpSize(const MountRoot& root, dev_t device_number, const AgentCommand& command) {
    const int64_t size = CallInMount(root, command.path, ReadKernelSize);
    if (size >= 0) return size;
    for (const uint32_t thread_id : command.thread_ids) {
      const FileDescriptor file = FindOpenFile(thread_id, device_number, command.node);
      // This call returns the size in the reply even if the kernel discards that.
      struct statx result {};
      if (file && statx(file.get(), "", AT_STATX_FORCE_SYNC | AT_EMPTY_PATH, STATX_SIZE, &result) == 0)
        return ReadKernelSize(file.get(), "");
    }
    return size;
  }

  static int64_t RefreshPermissions(const MountRoot& root, const std::string& path) {
    return CallInMount(root, path, [](int directory, const std::string& name) -> int64_t {
      const int status = fchownat(directory, name.c_str(), static_cast<uid_t>(-1), static_cast<gid_t>(-1),
                                  AT_SYMLINK_NOFOLLOW);
      return status == 0 ? 0 : -errno;
    });
  }

  bool HasThreads() {
    return thread_count_ != 0 || std::ranges::any_of(ListQueues(), [](const CommandQueue* queue) {
             return queue->GetThreadCount() != 0;
           });
  }

  void Retire() {
    lookups_.DiscardWaitingCommands();
    shutdown(kAgentSocketDescriptor, SHUT_RDWR);
    for (; HasThreads(); std::this_thread::sleep_for(kSplitInterval)) {
      if (getppid() != daemon_id_) return Shutdown();
    }
  }

  // Returns false if the system refuses another thread.
  bool TryStartThread(std::function<void()> task) {
    ++thread_count_;
    try {
      std::thread([this, task = std::move(task)] {
        task();
        --thread_count_;
      }).detach();
      return true;
    } catch (const std::system_error&) {
      --thread_count_;
      return false;
    }
  }

  // Runs on another thread, because the daemon may itself be blocked in sending a command.
  static CommandQueue::Completion MakeReplier(const AgentCommand& command) {
    return [id = command.id](int64_t value) {
      const AgentReply reply{id, value};
      if (id != 0) std::ignore = send(kAgentSocketDescriptor, &reply, sizeof(reply), MSG_NOSIGNAL);
    };
  }

  static CommandQueue::Call MakeInvalidation(NodeId node, uint64_t offset, uint64_t length) {
    return [=] {
      InvalidatePages(kAgentDeviceDescriptor, node, offset, length);
      return 0;
    };
  }

  void Execute(const AgentCommand& command) {
    switch (command.kind) {
      case AgentCommand::Kind::kWatch:
        page_ends_[command.node] = command.length;
        return;
      case AgentCommand::Kind::kUnwatch:
        page_ends_.erase(command.node);
        return;
      case AgentCommand::Kind::kRenew:
        expiry_time_ = command.expiry_time + kExpiryDelay;
        return;
      case AgentCommand::Kind::kExpire:
        Expire();
        return expiry_tasks_.Push(/*key=*/0, [] { return 0; }, MakeReplier(command));
      case AgentCommand::Kind::kInvalidate:
        return invalidations_.Push(/*key=*/0, MakeInvalidation(command.node, command.offset, command.length),
                                   MakeReplier(command));
      case AgentCommand::Kind::kRaiseSize:
        return invalidations_.Push(
            /*key=*/0,
            [node = command.node, size = command.length] {
              RaiseKernelSize(kAgentDeviceDescriptor, node, size);
              return 0;
            },
            MakeReplier(command));
      case AgentCommand::Kind::kDirtyPages:
        return page_faults_.Push(
            /*key=*/0,
            [command] {
              return DirtyProcessPages(command.thread_ids.at(0), command.offset, command.length) ? 0
                                                                                                 : -EFAULT;
            },
            MakeReplier(command));
      case AgentCommand::Kind::kExpireEntries:
        return lookups_.Push(
            /*key=*/0,
            [directory = command.node, names = command.path] {
              ExpireEntries(kAgentDeviceDescriptor, directory, names);
              return 0;
            },
            MakeReplier(command));
      case AgentCommand::Kind::kRefreshPermissions:
        return lookups_.Push(
            /*key=*/0, [root = root_, path = command.path] { return RefreshPermissions(*root, path); },
            MakeReplier(command));
      case AgentCommand::Kind::kStat:
        return lookups_.Push(
            command.node,
            [root = root_, device = device_number_, command] { return LookUpSize(*root, device, command); },
            MakeReplier(command));
      case AgentCommand::Kind::kTestKernel:
        return lookups_.Push(
            /*key=*/0,
            [root = root_, path = command.path] {
              return CallInMount(*root, path, [](int directory, const std::string& name) {
                return TestKernel(kAgentDeviceDescriptor, directory, name).ConvertToBits();
              });
            },
            MakeReplier(command));
      case AgentCommand::Kind::kWaitForInodeLock:
        return lookups_.Push(
            /*key=*/0, [node = command.node] { return WaitForInodeLock(kAgentDeviceDescriptor, node); },
            MakeReplier(command));
      case AgentCommand::Kind::kRefuseRequests:
        return StartRefusingThread();
      case AgentCommand::Kind::kRecordOpener:
        return RecordOpener(command.node);
      case AgentCommand::Kind::kSetMount:
        device_number_ = command.node;
        LocateMount(/*should_clone=*/true);
        return lookups_.Push(/*key=*/0,
                             [root = root_, path = command.path] { return PinProbeDirectory(*root, path); },
                             MakeReplier(command));
      case AgentCommand::Kind::kReleaseMount:
        // A read of the table that overlaps a change may have missed the mount.
        LocateMount(/*should_clone=*/false);
        is_released_ = !is_mounted_;
        if (is_released_) root_ = std::make_shared<MountRoot>();
        return;
    }
  }

  bool StartInvalidation(Range range, std::vector<Range>& ranges) {
    const bool is_started = TryStartThread([range] {
      InvalidatePages(kAgentDeviceDescriptor, range.node, range.offset, range.length);
      *range.is_done = true;
    });
    if (is_started) ranges.push_back(std::move(range));
    return is_started;
  }

  void StartBatchThreads(const std::shared_ptr<RangeBatch>& batch, size_t count) {
    const auto invalidate = [batch] {
      for (size_t index = 0; (index = batch->next_index++) < batch->ranges.size();) {
        const Range& range = batch->ranges[index];
        InvalidatePages(kAgentDeviceDescriptor, range.node, range.offset, range.length);
        *range.is_done = true;
      }
    };
    count = std::min(count, batch->ranges.size() - batch->CountStartedRanges());
    while (count != 0 && thread_count_ < kMaxThreadCount && TryStartThread(invalidate)) --count;
  }

  // An invalidation stops at a page that is dirty or is being read or written back. It keeps that page
  // locked, but leaves the later ones readable. So this repeats the unfinished `ranges` in smaller ones, and
  // returns false if there is nothing left to split.
  bool SplitRanges(std::vector<Range>& ranges, TimePoint end_time) {
    std::this_thread::sleep_for(kSplitInterval);
    const auto page_size = static_cast<uint64_t>(getpagesize());
    bool has_split = false;
    for (Range& range : std::exchange(ranges, {})) {
      if (*range.is_done) continue;
      const uint64_t step = DivideRoundingUp(range.length, kSplitCount * page_size) * page_size;
      uint64_t offset = 0;
      while (range.length > page_size && offset < range.length && thread_count_ < kMaxThreadCount &&
             (offset != 0 || clock_->GetTime() < end_time) &&
             StartInvalidation({range.node, range.offset + offset, std::min(step, range.length - offset)},
                               ranges)) {
        offset += step;
        has_split = true;
      }
      if (offset < range.length) ranges.push_back(std::move(range));
    }
    return has_split;
  }

  static bool IsDone(const Range& range) { return *range.is_done; }

  static bool HasCommand() {
    pollfd socket{kAgentSocketDescriptor, POLLIN};
    return poll(&socket, 1, 0) != 0;
  }

  // With `is_daemon_silent`, it goes on after kMaxExpiryTime until the daemon returns.
  void Expire(bool is_daemon_silent = false) {
    expiry_time_ = TimePoint::max();
    const TimePoint end_time = clock_->GetTime() + kMaxExpiryTime;
    const auto batch = std::make_shared<RangeBatch>();
    for (const auto& [node, page_end] : page_ends_) {
      if (page_end != 0) batch->ranges.push_back({node, 0, page_end});
    }
    StartBatchThreads(batch, kExpiryThreadCount);
    const std::span<const Range> files = batch->ranges;
    std::vector<Range> ranges;  // Started, and not known to be done.
    size_t listed_count = 0;
    const auto list_files = [&](size_t end_index) {
      const auto listed = files.subspan(listed_count, end_index - listed_count);
      listed_count = end_index;
      std::ranges::remove_copy_if(listed, std::back_inserter(ranges), IsDone);
      return listed;
    };
    while ((listed_count < files.size() || !ranges.empty()) && clock_->GetTime() < end_time) {
      const auto listed = list_files(batch->CountStartedRanges());
      SplitRanges(ranges, end_time);
      // Two threads replace each one that may be blocked.
      StartBatchThreads(batch, 2 * (listed.size() - std::ranges::count_if(listed, IsDone)));
    }
    list_files(batch->CountStartedRanges());
    for (const Range& range : files.subspan(listed_count))
      expiry_tasks_.Push(range.node, MakeInvalidation(range.node, 0, 0), [](int64_t) {});
    for (const auto& [node, page_end] : page_ends_) SetUnboundedSize(kAgentDeviceDescriptor, node);
    while (is_daemon_silent && !HasCommand() && SplitRanges(ranges, clock_->GetTime() + kMaxExpiryTime))
      continue;
  }

  void StartRefusingThread() {
    if (std::exchange(has_refusing_thread_, true)) return;
    try {
      std::thread([] {
        while (RefuseRequest(/*timeout_ms=*/-1)) continue;
      }).detach();
    } catch (const std::system_error&) {
      has_refusing_thread_ = false;
    }
  }

  // Fails the kernel's requests until no thread waits for one. The exit then aborts the connection.
  void Shutdown() {
    lookups_.DiscardWaitingCommands();
    StartRefusingThread();
    Expire();
    while (HasThreads()) {
      if (has_refusing_thread_ || !RefuseRequest(kSplitInterval / 1ms))
        std::this_thread::sleep_for(kSplitInterval);
    }
  }

  // Returns false once the connection has ended.
  static bool RefuseRequest(int timeout_ms) {
    static const Buffer buffer = Buffer::Allocate(kMaxRequestSize);
    pollfd device{kAgentDeviceDescriptor, POLLIN};
    if (poll(&device, 1, timeout_ms) < 0 || (device.revents & POLLERR) != 0) return false;
    if (read(device.fd, buffer.data(), buffer.size()) < static_cast<ssize_t>(sizeof(fuse_in_header)))
      return true;
    fuse_in_header request{};
    std::memcpy(&request, buffer.data(), sizeof(request));
    const fuse_out_header reply{sizeof(fuse_out_header), -ENOTCONN, request.unique};
    std::ignore = write(device.fd, &reply, sizeof(reply));
    return true;
  }

  const std::unique_ptr<Executor> clock_ = EventLoop::Create();
  const FileDescriptor timer_{timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)};  // The clock of `clock_`.
  const pid_t daemon_id_ = getppid();
  TimePoint expiry_time_ = TimePoint::max();
  absl::flat_hash_map<NodeId, uint64_t> page_ends_;
  std::atomic<size_t> thread_count_ = 0;  // Outside the queues.
  // A call in one queue may wait for a call in another.
  CommandQueue lookups_;
  CommandQueue invalidations_;
  CommandQueue expiry_tasks_;
  CommandQueue page_faults_;
  TimePoint maintenance_time_;
  const FileDescriptor mount_table_{open(kMountTablePath, O_RDONLY | O_CLOEXEC)};
  dev_t device_number_ = 0;
  bool is_mounted_ = false;
  bool is_released_ = false;
  bool has_refusing_thread_ = false;
  std::shared_ptr<const MountRoot> root_ = std::make_shared<MountRoot>();
};

}  // namespace

// The kernel raises the size to the end of stored data. One byte at the end of a page leaves that page
// invalid.
bool SetUnboundedSize(int device, NodeId node) {
  if (!Notify(device, FUSE_NOTIFY_STORE, fuse_notify_store_out{node, kUnboundedSize - 1, 1}, "x"))
    return false;
  InvalidatePages(device, node, kUnboundedSize - 1, 1);
  return true;
}

// The kernel raises its size before it locks the page of a store. The byte is unreadable, so none is stored.
void RaiseKernelSize(int device, NodeId node, uint64_t size) {
  Notify(device, FUSE_NOTIFY_STORE, fuse_notify_store_out{node, size - 1, 1},
         {std::bit_cast<const char*>(uintptr_t{1}), 1});
}

void InvalidateAttributes(int device, NodeId node) {
  Notify(device, FUSE_NOTIFY_INVAL_INODE, fuse_notify_inval_inode_out{node, -1, 0});
}

Result<void> RunKernelAgent() {
  int type = 0;
  socklen_t size = sizeof(type);
  if (getsockopt(kAgentSocketDescriptor, SOL_SOCKET, SO_TYPE, &type, &size) != 0 || type != SOCK_SEQPACKET)
    return MakeError(ErrorCode::kInvalidArgument, "mount-agent runs only as a child of fairfs mount");
  // It must outlive the daemon, and keep running when a terminal stops the daemon.
  setsid();
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) std::ignore = signal(number, SIG_IGN);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kThreadStackSize);
  pthread_setattr_default_np(&attributes);
  AgentProcess process;
  process.Run();
  _exit(0);
}

}  // namespace fairfs
