// Metadata requests about removed names that can still be restored. Types 870 to 879.
#pragma once

#include "protocol/namespace_messages.h"

namespace fairfs {

inline constexpr Duration kDefaultTrashRetention = 24h;
inline constexpr Duration kDefaultTrashMinAge = 24h;
// Trash counts in no quota, so only root may keep it for longer.
inline constexpr Duration kMaxUserTrashRetention = 30 * 24h;
inline constexpr Duration kMaxTrashDuration = 100 * 365 * 24h;
inline constexpr size_t kTrashPageSize = 256;

// An absent field is that of the nearest directory above that has it.
struct TrashPolicy {
  static constexpr size_t kRequiredFieldCount = 2;

  std::optional<Duration> retention;  // Zero keeps nothing.
  std::optional<Duration> min_age;    // A younger file is deleted at once.
};

// Changes the fields that are present. Only the directory's owner may.
struct SetTrashPolicyRequest {
  FAIRFS_METADATA_REQUEST(870, EmptyReply, true, kNamespace);

  RequestContext context;
  PathReference path;
  TrashPolicy policy;
};

struct GetTrashPolicyRequest {
  static constexpr size_t kRequiredFieldCount = 2;
  FAIRFS_METADATA_REQUEST(871, TrashPolicy, false, kNamespace);

  RequestContext context;
  PathReference path;
  bool omits_inherited = false;  // Otherwise the reply has both fields.
};

// Names one removal.
struct TrashKey {
  static constexpr size_t kRequiredFieldCount = 3;

  FileId directory;  // It may be in the trash itself.
  std::string name;
  uint64_t sequence = 0;  // Later removals have higher ones.
};

struct TrashEntry {
  static constexpr size_t kRequiredFieldCount = 6;

  TrashKey key;
  FileAttributes attributes;
  FileTime removal_time;
  FileTime expiry_time;
  bool may_restore = false;  // False only for a directory, which is listed so that the caller can search it.
  bool is_restored = false;  // A directory's entry stays for the entries below it.
};

struct ListTrashReply {
  static constexpr size_t kRequiredFieldCount = 2;

  std::vector<TrashEntry> entries;
  std::optional<TrashKey> next;  // Absent after the last page.
};

// Lists the removals from `first.directory`, from `first` on. Those of one name are adjacent, the oldest
// first.
struct ListTrashRequest {
  FAIRFS_METADATA_REQUEST(872, ListTrashReply, false, kNamespace);

  RequestContext context;
  TrashKey first;
  bool is_one_name = false;  // Only those of `first.name`, which needs no read permission.
};

struct FindTrashDirectoriesReply {
  static constexpr size_t kRequiredFieldCount = 2;

  std::vector<FileId> directories;
  std::optional<FileId> next;  // Absent after the last page.
};

// Returns the existing directories at or below `top` that have removals and that the caller may list.
struct FindTrashDirectoriesRequest {
  FAIRFS_METADATA_REQUEST(873, FindTrashDirectoriesReply, false, kNamespace);

  RequestContext context;
  FileId top;
  FileId first;
};

// Gives the inode its name again, in the directory `destination`. A directory comes back as a new, empty
// inode with the same attributes, because kernels treat a removed one as gone for good.
struct RestoreTrashRequest {
  FAIRFS_METADATA_REQUEST(874, FileAttributes, true, kNamespace);

  RequestContext context;
  TrashKey key;
  FileId destination;
};

// Ends the retention of one removal. A directory must have none below it.
struct DiscardTrashRequest {
  FAIRFS_METADATA_REQUEST(875, EmptyReply, true, kNamespace);

  RequestContext context;
  TrashKey key;
};

}  // namespace fairfs
