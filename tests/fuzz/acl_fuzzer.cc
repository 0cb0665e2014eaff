// Parses the input as an ACL. One that is accepted must survive formatting, and agree with the mode.
#include <sys/stat.h>

#include "metadata/acl.h"

namespace fairfs {
namespace {

void CheckAcl(std::string_view value) {
  const Result<Acl> acl = ParseAcl(value);
  if (!acl || acl->empty()) return;
  FAIRFS_CHECK(FormatAcl(ParseAcl(FormatAcl(*acl)).value()) == FormatAcl(*acl));
  Inode inode;
  SetAccessAcl(inode, *acl);
  FAIRFS_CHECK(inode.attributes.mode <= ACCESSPERMS);
  const std::string stored = FormatAcl(inode.access_acl);
  SetMode(inode, inode.attributes.mode);
  FAIRFS_CHECK(FormatAcl(inode.access_acl) == stored);
}

}  // namespace
}  // namespace fairfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fairfs::CheckAcl({reinterpret_cast<const char*>(data), size});
  // Random bytes seldom have valid tags, so the input also selects a set of them.
  fairfs::Acl acl;
  for (size_t index = 0; index < std::min<size_t>(size, 6); ++index) {
    const fairfs::AclEntry entry{static_cast<uint16_t>(1 << index), static_cast<uint16_t>(data[index] % 9),
                                 data[0]};
    acl.insert(acl.end(), data[index] >= 224 ? data[index] % 3 : 1, entry);
  }
  fairfs::CheckAcl(fairfs::FormatAcl(acl));
  return 0;
}
