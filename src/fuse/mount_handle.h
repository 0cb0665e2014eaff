// One open file description of the kernel.
#pragma once

#include <set>

#include "client/client_core.h"
#include "fuse/read_cache.h"
#include "fuse/saved_mount.h"

namespace fairfs {

class KernelFile;

struct MountHandle : std::enable_shared_from_this<MountHandle> {
  uint64_t number = 0;  // The FUSE file handle.
  FileId id;
  std::pair<uint32_t, uint32_t> opener;    // Its thread id and uid.
  uint32_t opener_process_id = 0;          // If it is writable.
  TimePoint open_time = TimePoint::min();  // Precedes its OpenRequest.
  // The ancestors of `opener_process_id`, once another user has got a lock.
  std::optional<std::set<uint32_t>> opener_ancestor_ids;
  std::string opener_program;  // From IdentifyProgram, while the first write may change the settings.
  // Present during AdoptWriterSettings. The other writes, which wait for it.
  std::optional<std::vector<Task>> adoption_waiters;
  int open_flags = 0;
  bool has_lock_request = false;
  std::shared_ptr<FileHandle> file;
  std::weak_ptr<KernelFile> kernel;
  bool is_readable = false;
  bool is_writable = false;
  bool is_appending = false;
  bool is_executing = false;
  // It has O_DIRECT and lacks FOPEN_DIRECT_IO. If fcntl clears O_DIRECT, its calls use the kernel's pages.
  bool uses_generic_io = false;
  bool has_ring_poll = false;  // io_uring has used it.
  // The leader's handle ids and the uids of ClearSetIdBitsForWriter since the last change of the permissions.
  std::set<std::pair<HandleId, uint32_t>> reported_writers;
  bool may_lock_untraced =
      false;  // The mount cannot read l_whence from its opener, so the size must be current.
  bool has_write_behind = false;
  bool is_write_behind_adopted = false;  // A writer's variable has turned it on, so each writer needs that.
  // That of the file at some time after the failure of a buffered write. Absent if it is unknown.
  std::optional<uint64_t> zero_truncation_count;
  bool is_error_reported = false;           // An fsync of the file has reported its failed buffered write.
  std::set<std::string> inspected_writers;  // From IdentifyProgramRun. Their setting is applied.
  uint32_t writing_thread_id = 0;           // Of the last write, or zero.
  // It has written beside another client with flags that the mount cannot read. Only an unbounded size shows
  // which of such writes are appends.
  bool has_hidden_write_flags = false;
  std::optional<uint64_t> append_end;  // The kernel's end of the last append, where a large call continues.
  bool has_read_pages = false;
  bool may_share_pages = false;  // A mapping of it may contain pages that another process has read.
  ReadSequence read_sequence;
  std::vector<CopyLimit> copy_limits;
  bool has_tried_to_cache = false;  // An attempt to get the lease for read-ahead is running or has failed.
  bool is_dirty = false;            // Written since the last Sync began.
  uint32_t running_sync_count = 0;
  bool is_released = false;         // By the kernel.
  std::optional<Error> sync_error;  // From a Sync on behalf of another caller; kept for fsync or close.
};

}  // namespace fairfs
