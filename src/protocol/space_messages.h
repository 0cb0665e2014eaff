// The requests with which the trash gives way on full disks. Types 1040 to 1059.
#pragma once

#include "protocol/cluster_map.h"
#include "protocol/metadata_context.h"

namespace fairfs {

inline constexpr size_t kMaxMeasuredFileCount = 8192;

struct StoredFile {
  FileId file;
  uint64_t byte_count = 0;
};

struct MeasureFilesReply {
  static constexpr size_t kRequiredFieldCount = 2;

  std::vector<StoredFile> files;  // Those that have data on the disk.
  // As in DiskReport. It is read after `files`, so a file that is being deleted counts in at least one.
  uint64_t free_bytes = 0;
};

// Returns the space that the deletion of each of `files` would free on `disk`.
struct MeasureFilesRequest {
  static constexpr size_t kRequiredFieldCount = 4;
  static constexpr MessageType kType = 1040;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = MeasureFilesReply;

  DiskId disk;
  FileSystemIdentity file_system;  // Of the sender's map. A shard with another refuses the request.
  std::vector<FileId> files;
  bool may_have_chunks = false;  // Otherwise only objects are counted, which is faster.
};

// Sent to the leader after `disk` has refused a chunk. Succeeds once the disk reports `byte_count` free
// bytes, and fails with kNoSpace if the trash cannot supply them.
struct ReclaimSpaceRequest {
  FAIRFS_METADATA_REQUEST(1041, EmptyReply, false, kOther);

  RequestContext context;
  DiskId disk;
  uint64_t byte_count = 0;
  FileId file;
  uint64_t upload_id = 0;  // See UploadTarget.
};

}  // namespace fairfs
