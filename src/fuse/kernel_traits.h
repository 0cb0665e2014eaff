// Tests, when a mount starts, the kernel's behaviour that its version does not show.
//
// The agent makes system calls on a file that exists only for this, and the daemon answers their requests.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace fairfs {

// A node id is a file id, which has 48 bits, unless it is one of these or an alias.
inline constexpr uint64_t kProbeDirectoryNode = uint64_t{1} << 62;
inline constexpr uint64_t kUnreachableDirectoryNode = kProbeDirectoryNode + 1;
inline constexpr uint64_t kSelfTestNode = kProbeDirectoryNode + 2;
inline constexpr std::string_view kSelfTestName = "self-test";  // In the probe directory.

// The defaults apply until the test has ended, and to each part that cannot run.
struct KernelTraits {
  static constexpr size_t kRequiredFieldCount = 4;

  // Whether io_uring advances its offset in a FOPEN_DIRECT_IO file, without and with O_DIRECT. Otherwise it
  // leaves the file position unchanged, and continues a short read at its first offset.
  bool advances_ring_offset = true;
  bool advances_direct_ring_offset = false;
  // A read or write of such a file writes its pages back, and a write drops them. Since Linux 6.6.
  bool syncs_pages_for_direct_io = false;
  bool can_wait_for_inode_lock = true;  // See WaitForInodeLock. No mount starts without it.

  int64_t ConvertToBits() const;
  static KernelTraits ParseBits(int64_t bits);
};

// Returns once each call that holds the kernel's lock of `node` has released it. Returns the notification's
// errno: ENOTDIR, or ENOENT for a directory or if the kernel does not have the inode.
int WaitForInodeLock(int device, uint64_t node);

// The agent's part. `path` leads from `directory` to kSelfTestName.
KernelTraits TestKernel(int device, int directory, const std::string& path);

// The daemon's part. It sees the bytes of the FUSE protocol, and performs no I/O.
class SelfTestFile {
 public:
  // Returns the replies to send, or nothing if `request` is for another file.
  std::optional<std::vector<std::string>> HandleRequest(std::string_view request);
  bool HasHeldRequest() const { return held_request_ != 0; }

 private:
  uint64_t held_request_ = 0;  // The unique id of a setattr, or zero.
};

}  // namespace fairfs
