#include "disk/foreign_signature.h"

#include <array>

namespace fairfs {
namespace {

struct Signature {
  uint64_t offset = 0;
  std::string_view bytes;
  std::string_view description;
};

constexpr std::string_view kRaidMagic = "\xfc\x4e\x2b\xa9";

constexpr auto kSignatures = std::to_array<Signature>({
    {510, "\x55\xaa", "a DOS or GPT partition table"},
    {0, kRaidMagic, "an md RAID header"},
    {4096, kRaidMagic, "an md RAID header"},
    {4086, "SWAPSPACE2", "a swap header"},
    {65526, "SWAPSPACE2", "a swap header"},
    {0, "LABELONE", "an LVM label"},
    {512, "LABELONE", "an LVM label"},
    {1024, "LABELONE", "an LVM label"},
    {1536, "LABELONE", "an LVM label"},
    {0, "LUKS\xba\xbe", "a LUKS header"},
    {0, "bluestore block device", "a Ceph label"},
    {4120, "\xc6\x85\x73\xf6", "a bcache or bcachefs superblock"},
    {0, "XFSB", "an XFS superblock"},
    {1080, "\x53\xef", "an ext superblock"},
    {1024, "\x10\x20\xf5\xf2", "an F2FS superblock"},
    {65600, "_BHRfS_M", "a Btrfs superblock"},
});

}  // namespace

std::optional<std::string_view> FindForeignSignature(std::string_view block, uint64_t block_offset) {
  for (const Signature& signature : kSignatures) {
    if (signature.offset >= block_offset && signature.offset - block_offset < block.size() &&
        block.substr(signature.offset - block_offset).starts_with(signature.bytes))
      return signature.description;
  }
  return std::nullopt;
}

}  // namespace fairfs
