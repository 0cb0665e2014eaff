#include "fuse/kernel_traits.h"

#include <fcntl.h>
#include <liburing.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <thread>

#include "common/file_descriptor.h"
#include "fuse/process_inspector.h"
#include "fuse/request_gate.h"

namespace fairfs {
namespace {

constexpr uint64_t kFileSize = 4096;
// A read at the first offset returns a byte only while a setattr is held. One at the second ends the hold.
constexpr off_t kHoldQueryOffset = 1000;
constexpr off_t kHoldEndOffset = 2000;
constexpr Duration kThreadPollInterval = 100us;

// Returns nothing if io_uring is unavailable.
std::optional<bool> TestRingOffset(const FileDescriptor& file) {
  io_uring ring{};
  if (!file || io_uring_queue_init(1, &ring, 0) != 0) return std::nullopt;
  char byte = 0;
  io_uring_cqe* completion = nullptr;
  io_uring_prep_read(io_uring_get_sqe(&ring), file.get(), &byte, 1, /*offset=*/UINT64_MAX);
  const bool has_read =
      io_uring_submit(&ring) == 1 && io_uring_wait_cqe(&ring, &completion) == 0 && completion->res == 1;
  io_uring_queue_exit(&ring);
  return has_read ? std::optional(lseek(file.get(), 0, SEEK_CUR) == 1) : std::nullopt;
}

// One series of patches has added shared mappings of FOPEN_DIRECT_IO files and their coherence.
bool TestSharedMapping(const FileDescriptor& file) {
  void* address = mmap(nullptr, kFileSize, PROT_READ, MAP_SHARED, file.get(), 0);
  return address != MAP_FAILED && munmap(address, kFileSize) == 0;
}

bool TestInodeLockWait(int device, const FileDescriptor& file) {
  char byte = 0;
  std::atomic<bool> has_changed_mode = false;
  const std::jthread lock_holder([&] {
    fchmod(file.get(), S_IRWXU);
    has_changed_mode = true;
  });
  while (pread(file.get(), &byte, 1, kHoldQueryOffset) != 1) {
    if (has_changed_mode) return true;  // As on a read-only mount, which sends no such reply.
    std::this_thread::sleep_for(kThreadPollInterval);
  }
  std::atomic<uint32_t> waiter_id = 0;
  std::atomic<int> error_number = -1;
  std::jthread waiter([&] {
    waiter_id = static_cast<pid_t>(syscall(SYS_gettid));
    error_number = WaitForInodeLock(device, kSelfTestNode);
  });
  while (error_number < 0 && (waiter_id == 0 || !IsWaitingUninterruptibly(waiter_id)))
    std::this_thread::sleep_for(kThreadPollInterval);
  // The request gives the waiter time to return if its wait was for something else.
  std::ignore = pread(file.get(), &byte, 1, kHoldQueryOffset);
  const bool has_waited = error_number < 0;
  std::ignore = pread(file.get(), &byte, 1, kHoldEndOffset);
  waiter.join();
  return has_waited && error_number == ENOTDIR;
}

template <typename... Structs>
std::string BuildReply(uint64_t unique, int error_number, const Structs&... parts) {
  return BuildFuseMessage(
      fuse_out_header{(sizeof(fuse_out_header) + ... + sizeof(parts)), -error_number, unique}, parts...);
}

}  // namespace

int64_t KernelTraits::ConvertToBits() const {
  return (advances_ring_offset ? 1 : 0) | (advances_direct_ring_offset ? 2 : 0) |
         (syncs_pages_for_direct_io ? 4 : 0) | (can_wait_for_inode_lock ? 8 : 0);
}

KernelTraits KernelTraits::ParseBits(int64_t bits) {
  if (bits < 0) return {};
  return {(bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0, (bits & 8) != 0};
}

// fuse_reverse_inval_entry locks the parent before it checks that it is a directory.
int WaitForInodeLock(int device, uint64_t node) {
  const std::array<char, 2> name = {'/', '\0'};  // No entry has it.
  const fuse_notify_inval_entry_out notification{node, name.size() - 1};
  const std::string message = BuildFuseMessage(
      fuse_out_header{sizeof(fuse_out_header) + sizeof(notification) + name.size(), FUSE_NOTIFY_INVAL_ENTRY},
      notification, name);
  return write(device, message.data(), message.size()) < 0 ? errno : 0;
}

KernelTraits TestKernel(int device, int directory, const std::string& path) {
  KernelTraits traits;
  const FileDescriptor file(openat(directory, path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return traits;
  const FileDescriptor direct_file(openat(directory, path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  traits.advances_ring_offset = TestRingOffset(file).value_or(traits.advances_ring_offset);
  traits.advances_direct_ring_offset =
      TestRingOffset(direct_file).value_or(traits.advances_direct_ring_offset);
  traits.syncs_pages_for_direct_io = TestSharedMapping(file);
  traits.can_wait_for_inode_lock = TestInodeLockWait(device, file);
  return traits;
}

std::optional<std::vector<std::string>> SelfTestFile::HandleRequest(std::string_view request) {
  const auto header = ReadFuseStruct<fuse_in_header>(request);
  const bool is_lookup = header.nodeid == kProbeDirectoryNode && header.opcode == FUSE_LOOKUP &&
                         request.substr(sizeof(header)).starts_with(kSelfTestName);
  if (!is_lookup && (header.nodeid != kSelfTestNode || header.opcode == FUSE_FORGET)) return std::nullopt;
  const fuse_attr attributes{.ino = kSelfTestNode,
                             .size = kFileSize,
                             .mode = S_IFREG | S_IRUSR,
                             .nlink = 1,
                             .uid = geteuid(),
                             .gid = getegid()};
  const auto reply = [&](int error_number, const auto&... parts) {
    return std::vector{BuildReply(header.unique, error_number, parts...)};
  };
  switch (header.opcode) {
    case FUSE_LOOKUP:
      return reply(0, fuse_entry_out{.nodeid = kSelfTestNode, .attr = attributes});
    case FUSE_GETATTR:
      return reply(0, fuse_attr_out{.attr = attributes});
    case FUSE_OPEN:
      return reply(0, fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
    case FUSE_POLL:
      return reply(0, fuse_poll_out{.revents = POLLIN});
    case FUSE_SETATTR:
      if (held_request_ != 0) return reply(EBUSY);
      held_request_ = header.unique;
      return std::vector<std::string>();
    case FUSE_READ: {
      const uint64_t offset = ReadFuseStruct<fuse_read_in>(request, sizeof(header)).offset;
      std::vector<std::string> replies =
          offset == kHoldQueryOffset && held_request_ == 0 ? reply(0) : reply(0, 'x');
      if (offset == kHoldEndOffset && held_request_ != 0)
        replies.push_back(BuildReply(std::exchange(held_request_, 0), EPERM));
      return replies;
    }
    case FUSE_FLUSH:
    case FUSE_RELEASE:
      return reply(0);
    case FUSE_GETXATTR:
      return reply(ENODATA);
    default:  // ENOSYS would disable the operation for all files.
      return reply(EPERM);
  }
}

}  // namespace fairfs
