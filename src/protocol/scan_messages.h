// Metadata requests that filter, remove or relabel many directory entries at once. Types 680 to 689.
//
// The client walks the tree: it sends ranges of directories, and gets their subdirectories back. So the
// leader keeps no state between requests, and a scan takes only its job's share of the leader.
#pragma once

#include <optional>

#include "protocol/metadata_context.h"

namespace fairfs {

inline constexpr size_t kScanPageSize = 256;  // The most entries that one request visits.
inline constexpr size_t kMaxScanRangeCount = 64;
inline constexpr uint64_t kEndCookie = uint64_t{1} << 63;

// An entry matches if it meets every condition. Ages are measured on the leader's clock.
// Not extensible: a leader that skipped a condition would remove too many files.
struct EntryFilter {
  std::optional<Duration> min_unused_age;  // Since any access, modification or change. An open file has none.
  std::optional<Duration> min_access_age;
  std::optional<Duration> min_modification_age;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<FileType> type;
  uint64_t min_size = 0;  // Only regular files match a condition on the size.
  uint64_t max_size = UINT64_MAX;

  bool HasSizeCondition() const { return min_size != 0 || max_size != UINT64_MAX; }
  bool MatchesSize(uint64_t size) const { return size >= min_size && size <= max_size; }
};

// The entries with cookies in [first_cookie, end_cookie). Cookies are uniformly distributed.
struct DirectoryRange {
  FileId directory;
  uint64_t first_cookie = 0;
  uint64_t end_cookie = kEndCookie;
};

enum class ScanAction : uint8_t {
  kList,           // A file of inexact size matches any condition on the size, which the client then checks.
  kRemove,         // Unlinks the symlinks and files that match, unless they are open or of undecided size.
  kAssignProject,  // Gives every entry the project of its directory. Needs the cluster key.
};

struct ScanParameters {
  FileId top;  // A directory that has been deleted or moved out of this one counts as empty.
  std::vector<DirectoryRange> ranges;  // At most kMaxScanRangeCount.
  EntryFilter filter;
  ScanAction action = ScanAction::kList;
};

struct ScanMatch {
  static constexpr size_t kRequiredFieldCount = 2;

  std::string name;
  std::optional<FileAttributes> attributes;  // Only for kList.
};

struct ScannedDirectory {
  static constexpr size_t kRequiredFieldCount = 3;

  std::string name;
  FileId id;
  uint64_t entry_count = 0;
};

struct ScanFailure {
  std::string name;  // Empty for the directory itself.
  Error error;
};

struct ScannedRange {
  static constexpr size_t kRequiredFieldCount = 4;

  uint64_t next_cookie = 0;  // The range is complete if this is its `end_cookie`.
  std::vector<ScanMatch> matches;
  std::vector<ScannedDirectory> subdirectories;
  std::vector<ScanFailure> failures;
};

struct ScanReply {
  static constexpr size_t kRequiredFieldCount = 4;

  std::vector<ScannedRange> ranges;  // Parallel to the request's.
  uint64_t entry_count = 0;          // That were visited.
  uint64_t skipped_count = 0;        // The files that kRemove has left as open or of undecided size.
  uint64_t removed_bytes = 0;        // The sizes of the removed files, for each name.
  // Grows whenever a directory is renamed that kAssignProject has yet to reach, and may therefore miss.
  uint64_t unassigned_move_count = 0;
};

// Returns the reply that ApplyScanRequest would, and changes nothing.
struct PreviewScanRequest {
  FAIRFS_METADATA_REQUEST(680, ScanReply, false, kNamespace);

  RequestContext context;
  ScanParameters parameters;
};

// Tests and changes each entry in one transaction, so a file that has just been used is never removed.
struct ApplyScanRequest {
  FAIRFS_METADATA_REQUEST(681, ScanReply, true, kNamespace);
  static constexpr size_t kRequiredFieldCount = 2;

  RequestContext context;
  ScanParameters parameters;
  std::string top_path;  // If not empty, the request fails unless this path still names `parameters.top`.
};

}  // namespace fairfs
