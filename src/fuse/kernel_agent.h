// The mount's second process, which acts on the kernel's caches. See docs/caching.md.
//
// Its calls can wait, unkillably, for requests that the daemon has yet to answer, so they cannot run in the
// daemon. It also empties those caches when the leases expire while the daemon is paused or dead.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "fuse/kernel_traits.h"
#include "rpc/event_loop.h"

namespace fairfs {

using NodeId = uint64_t;

// The kernel's size of an open file whose real size may change without notice. No file is this large.
inline constexpr uint64_t kUnboundedSize = uint64_t{1} << 62;
// The same in the reply to a truncation. Only if that changes its size does the kernel write back and drop
// the file's pages before the call returns. A later write-back could restore truncated bytes.
inline constexpr uint64_t kUnboundedSizeAfterTruncation = kUnboundedSize + (uint64_t{1} << 42);

// The descriptors with which the agent process starts.
inline constexpr int kAgentSocketDescriptor = 3;
inline constexpr int kAgentDeviceDescriptor = 4;
inline constexpr size_t kMaxAgentMessageSize = 8192;
// Tells an agent that another has taken its place. It closes its socket, and exits once its calls have ended.
// The sender may be of a later release, so this is not an AgentCommand.
inline constexpr std::string_view kRetirementMessage = "R";

struct AgentCommand {
  enum class Kind : uint8_t {
    kWatch,       // An expiry covers `node`, whose pages lie in the first `length` bytes.
    kUnwatch,     // Ends kWatch.
    kRenew,       // The leases expire at `expiry_time`.
    kExpire,      // Drops the pages of all watched nodes, and makes their sizes unbounded.
    kInvalidate,  // Drops the pages of `node` in `length` bytes from `offset`; all of them if `length` is 0.
    kStat,        // Looks `path` up below the mount point, and returns the kernel's size or an error.
                  // Those with the same nonzero `node` may share one lookup. If that fails, a stat of a
                  // descriptor of `node` in one of `thread_ids` replaces it.
    kSetMount,    // The mount has the device number `node`. Looks up the probe directory `path`, if any.
    kReleaseMount,        // Answers kUnmountReport: the kernel has no open file, so the connection may end.
    kExpireEntries,       // Ends the timeouts of entries of the directory `node`. A NUL follows each name in
                          // `path`.
    kRefreshPermissions,  // Makes the kernel send a setattr for `path`, which the daemon does not execute.
    kRefuseRequests,      // The daemon reads no more requests, so the agent fails them with ENOTCONN.
    kRecordOpener,        // The process `node` has opened a file after kReleaseMount.
    kRaiseSize,   // Raises the kernel's size of `node` to `length`, and then waits for a read of the last
                  // page.
    kDirtyPages,  // DirtyProcessPages for the first of `thread_ids` and the address `offset`. Returns 0 or an
                  // error.
    kTestKernel,  // Returns the bits of TestKernel for `path` below the mount point.
    kWaitForInodeLock,  // Returns WaitForInodeLock for `node`.
  };

  Kind kind = Kind::kWatch;
  NodeId node = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  TimePoint expiry_time;
  std::string path;
  uint64_t id = 0;  // Zero if no reply is needed.
  std::vector<uint32_t> thread_ids;
};

// The id of a reply that tells the daemon, repeatedly, that its mount has been unmounted. Its value is 1
// if the agent can still reach the mount.
inline constexpr uint64_t kUnmountReport = 0;

struct AgentReply {
  uint64_t id = 0;
  int64_t value = 0;  // A negative errno for a failure.
};

// These two never wait for the daemon. The first returns false if the kernel does not have the inode.
bool SetUnboundedSize(int device, NodeId node);
// Also makes the kernel discard the attributes in the replies to all requests that it has already sent.
void InvalidateAttributes(int device, NodeId node);
// `size` must not be zero. This waits while the page of its last byte is being read.
void RaiseKernelSize(int device, NodeId node, uint64_t size);

// The main function of the agent process. Returns only if its descriptors are missing.
Result<void> RunKernelAgent();

// The daemon's end.
class KernelAgent {
 public:
  explicit KernelAgent(EventLoop& loop) : loop_(loop) {}

  // Runs `fairfs mount-agent`. `device` is the mount's descriptor. Stops `loop` if the agent exits.
  // `on_ready` runs once the agent has found the mount and looked up `probe_directory`, which may be empty.
  // It also tests the kernel, unless `traits` are known.
  Result<void> Start(int device, dev_t device_number, std::string mount_directory,
                     std::string probe_directory, std::optional<KernelTraits> traits,
                     std::function<bool()> has_open_files, Task on_ready);
  dev_t device_number() const { return device_number_; }
  const KernelTraits& traits() const { return traits_; }
  int device() const { return device_; }
  uint32_t process_id() const { return process_id_; }
  int socket() const { return socket_.get(); }
  // The mount is ending, so its unmount no longer stops the loop, and device() is about to be closed.
  void StopServing() {
    is_serving_ = false;
    device_ = -1;
  }
  // Whether a command is running that may wait for a request of the kernel.
  bool IsWaiting() const { return !callbacks_.empty(); }
  // Returns once the agent of the program that this process ran before can no longer change a size.
  void RetirePredecessor(FileDescriptor socket);

  // If the agent has exited, runs another one that drops the pages of `nodes`, and waits for it. The daemon
  // must have stopped answering requests, and must keep its leases until this returns.
  Result<void> DropPagesAfterExit(int device, const std::vector<NodeId>& nodes);

  // Lets the agent reach a lazily unmounted mount through the directories of the thread's process.
  void RecordOpener(uint32_t thread_id);

  // `done` is optional. Commands take effect in order, but kInvalidate and kStat run concurrently.
  void Send(AgentCommand command, absl::AnyInvocable<void(int64_t)> done = nullptr);

 private:
  Result<void> SpawnProcess(int device);
  void HandleUnmount(bool is_reachable);
  void ReceiveReplies();

  EventLoop& loop_;
  int device_ = -1;
  uint32_t process_id_ = 0;
  dev_t device_number_ = 0;
  KernelTraits traits_;
  std::string mount_directory_;
  std::function<bool()> has_open_files_;
  FileDescriptor socket_;
  bool is_serving_ = true;
  bool has_released_mount_ = false;
  uint64_t last_id_ = 0;
  absl::flat_hash_map<uint64_t, absl::AnyInvocable<void(int64_t)>> callbacks_;
};

}  // namespace fairfs
