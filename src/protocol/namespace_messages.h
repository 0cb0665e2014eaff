// Metadata requests about names and attributes. Types 500 to 549.
#pragma once

#include <optional>

#include "protocol/layout.h"
#include "protocol/metadata_context.h"

namespace fairfs {

inline constexpr int kMaxDirectoryDepth = 4096;
inline constexpr uint32_t kMaxListPageSize = 1024;
inline constexpr size_t kMaxExtendedAttributeSize = 64 * kKiB;
inline constexpr size_t kMaxExtendedAttributeCount = 128;

// Serves lookup, getattr, stat, lstat and access.
struct StatRequest {
  FAIRFS_METADATA_REQUEST(500, FileAttributes, false, kNamespace);

  RequestContext context;
  PathReference path;
  bool follow_symlink = false;
  uint32_t access_mask = 0;  // R_OK, W_OK and X_OK bits that the caller must have.
};

// Serves mkdir, symlink and mknod.
struct MakeNodeRequest {
  FAIRFS_METADATA_REQUEST(501, FileAttributes, true, kNamespace);

  RequestContext context;
  PathReference path;
  FileType type = FileType::kDirectory;
  uint32_t mode = 0;
  std::string symlink_target;
  uint64_t device_number = 0;
  uint32_t umask = 0;  // Ignored in a directory with a default ACL.
};

// Names the sender's lease on the directory that a request changes. If that lease is in force, the sender
// keeps it without a notice, and the reply has the directory's new attributes. Zeros name no lease.
struct DirectoryGrant {
  static constexpr size_t kRequiredFieldCount = 2;

  uint64_t epoch = 0;
  uint64_t number = 0;
};

struct RemoveReply {
  std::optional<FileAttributes> directory;  // See DirectoryGrant.
};

// Serves unlink and rmdir.
struct RemoveRequest {
  FAIRFS_METADATA_REQUEST(502, RemoveReply, true, kNamespace);
  static constexpr size_t kRequiredFieldCount = 4;

  RequestContext context;
  PathReference path;
  bool is_directory = false;
  DirectoryGrant directory_grant;
  // The entry is removed only while it is at most kMaxDirectoryDepth levels below this directory, and
  // otherwise counts as missing. A symlink in the last component is not followed.
  std::optional<PathReference> ancestor;
  // The request fails with kStaleHandle if this directory exists and `path` does not name it.
  FileId expected_directory;
};

struct RenameRequest {
  FAIRFS_METADATA_REQUEST(503, EmptyReply, true, kNamespace);
  static constexpr size_t kRequiredFieldCount = 4;

  RequestContext context;
  PathReference source;
  PathReference destination;
  RenameMode mode = RenameMode::kReplace;
  // The request fails with kStaleHandle if this directory exists and `destination` does not name it.
  FileId expected_directory;
};

// Creates a hard link. A symlink at `source` is not followed.
struct LinkRequest {
  FAIRFS_METADATA_REQUEST(504, FileAttributes, true, kNamespace);

  RequestContext context;
  PathReference source;
  PathReference destination;
};

struct ReadLinkReply {
  std::string target;
};

struct ReadLinkRequest {
  FAIRFS_METADATA_REQUEST(505, ReadLinkReply, false, kNamespace);

  RequestContext context;
  PathReference path;
};

struct TimeUpdate {
  bool is_now = false;  // Use the leader's clock, which needs only write permission.
  FileTime time;
};

// Serves chmod, chown and utimens. See TruncateRequest for the size.
struct SetAttributesRequest {
  FAIRFS_METADATA_REQUEST(506, FileAttributes, true, kNamespace);

  RequestContext context;
  PathReference path;
  bool follow_symlink = false;
  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<TimeUpdate> access_time;
  std::optional<TimeUpdate> modification_time;
};

struct ListReply {
  static constexpr size_t kRequiredFieldCount = 4;

  FileId directory;
  FileId parent;
  std::vector<DirectoryEntry> entries;  // In order of cookie, not of name; without "." and "..".
  bool is_last_page = false;
};

struct ListRequest {
  FAIRFS_METADATA_REQUEST(507, ListReply, false, kNamespace);

  RequestContext context;
  PathReference path;
  uint64_t cookie = 0;  // Returns entries with greater cookies, so 0, 1 and 2 start at the beginning.
  uint32_t max_entry_count = kMaxListPageSize;
};

struct ExtendedAttributeReply {
  std::string value;
};

// Holds a size, such as "64MiB". New files and directories inherit it.
inline constexpr std::string_view kWriteBehindAttribute = "user.fairfs.write_behind";
inline constexpr std::string_view kAccessAclAttribute = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclAttribute = "system.posix_acl_default";

constexpr bool IsAclAttribute(std::string_view name) {
  return name == kAccessAclAttribute || name == kDefaultAclAttribute;
}

// Names must begin with "user." or name an ACL; others give kUnsupported. These requests follow symlinks.
struct GetExtendedAttributeRequest {
  FAIRFS_METADATA_REQUEST(508, ExtendedAttributeReply, false, kNamespace);

  RequestContext context;
  PathReference path;
  std::string name;
};

struct SetExtendedAttributeRequest {
  FAIRFS_METADATA_REQUEST(509, EmptyReply, true, kNamespace);

  RequestContext context;
  PathReference path;
  std::string name;
  std::optional<std::string> value;  // Absent: remove the attribute.
  ExtendedAttributeMode mode = ExtendedAttributeMode::kCreateOrReplace;
};

struct ExtendedAttributeNames {
  std::vector<std::string> names;
};

struct ListExtendedAttributesRequest {
  FAIRFS_METADATA_REQUEST(510, ExtendedAttributeNames, false, kNamespace);

  RequestContext context;
  PathReference path;
};

struct GetLayoutPolicyRequest {
  FAIRFS_METADATA_REQUEST(511, LayoutPolicy, false, kNamespace);

  RequestContext context;
  PathReference path;
};

// Applies to a file's future segments, or to a directory's future entries.
struct SetLayoutPolicyRequest {
  FAIRFS_METADATA_REQUEST(512, EmptyReply, true, kNamespace);

  RequestContext context;
  PathReference path;
  LayoutPolicy policy;
  // Names of pools, or kDefaultPoolKeyword. An absent one stays as it is.
  std::optional<std::string> write_pool;
  std::optional<std::string> capacity_pool;
};

struct PoolChoice {
  std::string name;
  bool is_default = false;  // The policy names no pool, so the choice follows the cluster's disks.
};

struct PoolChoices {
  PoolChoice write_pool;
  PoolChoice capacity_pool;
};

struct GetPoolPolicyRequest {
  FAIRFS_METADATA_REQUEST(610, PoolChoices, false, kNamespace);

  RequestContext context;
  PathReference path;
};

}  // namespace fairfs
