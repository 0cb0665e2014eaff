// The sizes and permissions that the kernel has got for each inode that it knows.
//
// The kernel discards some replies without a message. But if all have had the same size, it has that one, and
// an open needs no probe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <optional>
#include <span>

#include "fairfs/types.h"

namespace fairfs {

using PermissionValues = std::array<uint32_t, 3>;

inline PermissionValues GetPermissions(const FileAttributes& attributes) {
  return {attributes.mode, attributes.uid, attributes.gid};
}

struct ReportedSize {
  std::optional<uint64_t> last_exact_size;  // Of a getattr or a setattr, such as an open's permission check.
  std::optional<uint64_t> only_size;        // Absent unless the kernel is known to have it.
};

// Performs no I/O. Each `node` is a node id.
class ReportedSizeTable {
 public:
  // An earlier process has given the kernel inodes that this table lacks.
  void InheritInodes() { has_unknown_inodes_ = true; }

  // For each reply that gives the kernel a reference to the inode.
  void RecordEntryReply(uint64_t node, const FileAttributes& attributes) {
    const auto [entry, is_new] = inodes_.try_emplace(node);
    Inode& inode = entry->second;
    ++inode.reference_count;
    if (is_new && !has_unknown_inodes_) {
      inode.size.only_size = attributes.size;
      inode.permissions = {GetPermissions(attributes)};
    }
    if (inode.size.only_size != attributes.size) inode.size.only_size.reset();
    AddPermissions(inode, attributes);
  }

  // For each other reply with attributes.
  void RecordAttributes(uint64_t node, const FileAttributes& attributes) {
    if (attributes.type != FileType::kRegular && !inodes_.contains(node)) return;
    Inode& inode = inodes_[node];
    inode.last_size = attributes.size;
    ReportedSize& size = inode.size;
    if (size.only_size != attributes.size) size.only_size.reset();
    if (attributes.is_size_exact) size.last_exact_size = attributes.size;
    AddPermissions(inode, attributes);
  }

  // Whether all replies have had the permissions of `attributes`, so that the kernel has them.
  bool HasOnlyPermissions(const FileAttributes& attributes) const {
    const std::span<const PermissionValues> permissions = ListPossiblePermissions(attributes.inode);
    return permissions.size() == 1 && permissions.front() == GetPermissions(attributes);
  }

  // The kernel has one of these. Returns none if that is unknown.
  std::span<const PermissionValues> ListPossiblePermissions(uint64_t node) const {
    const auto entry = inodes_.find(node);
    if (entry == inodes_.end()) return {};
    return entry->second.permissions;
  }

  // For the reply to a setattr, after which the kernel discards the earlier replies other than a creation's.
  void ReplacePermissions(uint64_t node, const FileAttributes& attributes) {
    if (const auto entry = inodes_.find(node); entry != inodes_.end())
      entry->second.permissions = {GetPermissions(attributes)};
  }

  // `applied_size` is the kernel's size at the last close, if that is known.
  void RecordClose(uint64_t node, std::optional<uint64_t> applied_size) {
    if (const auto entry = inodes_.find(node); entry != inodes_.end())
      entry->second.size = {applied_size, applied_size};
  }

  void Forget(uint64_t node, uint64_t reference_count) {
    const auto entry = inodes_.find(node);
    if (entry == inodes_.end()) return;
    if (entry->second.reference_count <= reference_count) return inodes_.erase(entry);
    entry->second.reference_count -= reference_count;
  }

  // The file must not be open.
  ReportedSize Find(uint64_t node) const {
    const auto entry = inodes_.find(node);
    return entry == inodes_.end() ? ReportedSize() : entry->second.size;
  }

  // Returns the size of the last RecordAttributes, or zero if the kernel is known to have that.
  uint64_t GetPossiblyMissedSize(uint64_t node) const {
    const auto entry = inodes_.find(node);
    return entry == inodes_.end() || entry->second.size.only_size ? 0 : entry->second.last_size;
  }

 private:
  struct Inode {
    uint64_t reference_count = 0;
    uint64_t last_size = 0;
    ReportedSize size;
    absl::InlinedVector<PermissionValues, 1> permissions;  // Empty if they are unknown.
  };

  static void AddPermissions(Inode& inode, const FileAttributes& attributes) {
    constexpr size_t kMaxPermissionCount = 8;
    const PermissionValues values = GetPermissions(attributes);
    if (inode.permissions.empty() || std::ranges::count(inode.permissions, values) != 0) return;
    inode.permissions.push_back(values);
    if (inode.permissions.size() > kMaxPermissionCount) inode.permissions.clear();
  }

  absl::flat_hash_map<uint64_t, Inode> inodes_;
  bool has_unknown_inodes_ = false;
};

}  // namespace fairfs
