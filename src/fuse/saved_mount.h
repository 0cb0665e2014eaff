// What a mount passes to the program that replaces it. See MountRestarter.
//
// The reader may be of a later release, so these records only grow at their ends.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/saved_session.h"
#include "fuse/kernel_traits.h"
#include "protocol/object.h"

namespace fairfs {

struct SavedLockOwner {
  LockKind kind = LockKind::kRange;
  uint64_t owner = 0;
};

// The kernel's own copy within a file, in that thread, reaches the old end of its source at `end_offset`.
struct CopyLimit {
  uint32_t thread_id = 0;
  uint64_t end_offset = 0;  // Of the destination.
};

// A MountHandle.
struct SavedDescriptor {
  static constexpr size_t kRequiredFieldCount = 8;

  uint64_t number = 0;
  HandleId handle = 0;  // Of a SavedHandle, which descriptors may share.
  bool is_readable = false;
  bool is_writable = false;
  bool is_appending = false;
  bool has_read_pages = false;
  std::optional<Error> sync_error;
  std::vector<SavedLockOwner> lock_owners;
  bool is_executing = false;
  bool may_lock_untraced = false;
  uint32_t opener_process_id = 0;
  bool has_saved_locks = false;  // Release 0.2.0 saves only their owners.
  bool may_share_pages = false;
  std::vector<CopyLimit> copy_limits;
  bool uses_generic_io = false;
  uint32_t opener_thread_id = 0;  // SavedHandle::caller has the uid.
  bool has_hidden_write_flags = false;
  std::optional<uint64_t> append_end;
  std::vector<uint32_t> dependent_uids;  // See FileHandle::AddDependentUid.
  bool is_write_behind_adopted = false;
};

struct SavedFile {
  static constexpr size_t kRequiredFieldCount = 4;

  FileAttributes attributes;  // With the kernel's last exact size.
  bool is_unbounded = false;
  uint64_t page_end = 0;
  std::vector<SavedDescriptor> descriptors;
  bool follows_capability_removal = false;
  std::vector<ByteRange> fragmented_ranges;  // See KernelFile::MayBeDefragmented.
};

// An entry of OriginalPages. These are not part of SavedFile, whose size has only 32 bits.
struct SavedPage {
  FileId file;
  uint64_t offset = 0;
  std::string bytes;
};

// The VersionLimit of the SavedPages in `range`.
struct SavedVersionLimit {
  static constexpr size_t kRequiredFieldCount = 5;

  FileId file;
  ByteRange range;
  uint64_t generation = 0;
  GroupId group;
  Version version;
  std::optional<uint64_t> zero_truncation_count;
};

struct SavedDirectoryName {
  FileId parent;
  std::string name;
  FileId directory;
};

// A failure of a closed handle's buffered writes that no fsync has reported.
struct UnreportedError {
  FileId file;
  Error error;
  uint64_t zero_truncation_count = 0;  // The error applies until the file's count exceeds this.
};

struct SavedMount {
  static constexpr size_t kRequiredFieldCount = 16;

  std::string config_path;
  std::vector<std::string> fuse_options;
  int32_t device = -1;  // An inherited descriptor, as is the next.
  int32_t agent_socket = -1;
  std::string init_request;
  std::vector<std::string> held_requests;
  std::vector<uint64_t> restart_requests;  // Their unique ids.
  SavedSession session;
  std::vector<SavedHandle> handles;
  std::vector<SavedFile> files;
  std::vector<SavedPage> pages;
  std::vector<SavedDirectoryName> directory_names;
  std::string probe_directory;
  uint64_t last_handle_number = 0;
  uint64_t kernel_request_count = 0;
  bool is_detached = false;
  uint64_t device_number = 0;  // Of the mount, or zero.
  std::vector<UnreportedError> unreported_errors;
  std::optional<KernelTraits> kernel_traits;
  std::vector<SavedVersionLimit> version_limits;
  std::vector<FileAttributes> tracked_attributes;  // See DirectoryTracker::ListAttributes.
};

}  // namespace fairfs
