// What the mount learns about a calling process from /proc.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/thread_pool.h"
#include "rpc/event_loop.h"

namespace fairfs {

struct ProcessStatus {
  uint32_t process_id = 0;  // The thread group; 0 if the thread is gone or in another pid namespace.
  uint32_t parent_id = 0;
  std::vector<uint32_t> groups;
  uint32_t real_uid = 0;
  uint32_t file_system_uid = 0;
  uint64_t effective_capabilities = 0;
  bool is_being_killed = false;
  bool is_exiting = false;  // It has released its memory, or is gone.
};

// Does not block on the process.
ProcessStatus ReadProcessStatus(uint32_t thread_id);
// Returns ProcessStatus::process_id, which for a main thread is much faster.
uint32_t ReadProcessId(uint32_t thread_id);
// Returns a key that differs for a later thread with that id, and after the exec of a program with another
// name. Does not block on the process, as the files that identify an exec exactly would. Empty if it is gone.
std::string IdentifyProgram(uint32_t thread_id);
// Adds a key for the exec to that of IdentifyProgram, if the thread is traceable and has random addresses.
// The thread must be waiting for a reply outside an exec.
std::string IdentifyProgramRun(uint32_t thread_id);
// Returns whether an exiting thread is known to have been terminated by a signal.
bool HasDiedOfSignal(uint32_t thread_id);

// Returns the thread's CPU time, unless it is blocked, stopped or gone.
std::optional<Duration> ReadCpuTimeIfRunnable(uint32_t thread_id);
// Returns whether the thread waits for a lock of the kernel or for a disk, among other things.
bool IsWaitingUninterruptibly(uint32_t thread_id);

struct WriteCall {
  int flags = 0;                         // RWF_APPEND and others.
  bool is_append_with_position = false;  // It has RWF_APPEND, and sets the file position.
  uint64_t offset = 0;                   // Where it starts, unless it appends.
};

// Returns whether a write with the RWF_ `call_flags` appends, through a descriptor with `open_flags`.
bool IsAppend(int open_flags, int call_flags);
// Returns the write of `inode` in which the thread waits; a splice counts as starting at `offset`. Fails with
// kWouldBlock while it runs, and with kUnsupported for any other call, as with AIO and io_uring, or without
// permission to trace it. io_uring can also send a request from the return path of the write.
Result<WriteCall> ReadWriteCall(uint32_t thread_id, uint64_t inode, uint64_t offset);

// A write request of the kernel.
struct WriteSample {
  uint64_t inode = 0;
  int open_flags = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  std::string prefix;  // Of its data.
};

// The kinds of the thread's writes that can have sent a request.
struct WriteMatches {
  bool has_ring = false;       // The process uses io_uring, whose writes may no longer be visible.
  bool has_overwrite = false;  // A write at an explicit offset, also past the end.
  bool has_append = false;
  bool has_longer_append = false;  // Its data is not compared.
  // Only appends match, although the queues cannot show that one of them is the request's own entry.
  bool is_probably_append = false;
};

// Compares `sample` with the thread's system call, and with its process's io_uring submission queues if those
// are unambiguous. Waits for the memory map of the process.
WriteMatches FindWriteMatches(uint32_t thread_id, const WriteSample& sample);

// Returns false if the thread is known to wait in a call that does not write `inode`, and not for a page.
bool MayBeWriting(uint32_t thread_id, uint64_t inode);
// Returns whether this process may read the thread's system call and memory.
bool MayTraceThread(uint32_t thread_id);
// Returns whether the thread is known to wait in ftruncate.
bool IsInTruncateCall(uint32_t thread_id);
// Returns whether the thread is known to wait in io_submit or io_uring_enter.
bool IsInSubmitCall(uint32_t thread_id);
// Returns whether the thread waits outside a system call, as in a page fault. Fails with kWouldBlock while it
// runs.
Result<bool> IsInPageFault(uint32_t thread_id);
// Returns whether the thread is known to wait in sendfile, splice or copy_file_range. Fails likewise.
Result<bool> IsInSpliceCall(uint32_t thread_id);
// Returns false if the thread is known to wait in a call other than copy_file_range.
bool MayBeCopying(uint32_t thread_id);
// Returns false if the thread is known to wait in a call that does not rename.
bool MayBeRenaming(uint32_t thread_id);

struct NameOccurrences {
  bool is_last = false;      // It is the last component of a path.
  bool is_ancestor = false;  // It is an earlier component.
};

// Searches both paths of the rename in which the thread waits. Waits for the memory map of the process.
NameOccurrences FindNameInRenameCall(uint32_t thread_id, std::string_view name);
// Returns whether the thread is known to wait in a call that looks up a new name under its directory's lock.
bool IsInEntryCreatingCall(uint32_t thread_id);
// Returns whether the thread waits in mkdir, mknod, symlink or link, and `name` is the last component of the
// new path. Waits for the memory map of the process.
bool IsCreatingName(uint32_t thread_id, std::string_view name);
// Returns whether the thread waits in a call that checks a file's permissions, if at all, under the lock of
// its inode. Fails as ReadWriteCall does.
Result<bool> IsInInodeLockingCall(uint32_t thread_id);
// Returns whether the thread waits in link or linkat. Fails as ReadWriteCall does.
Result<bool> IsInLinkCall(uint32_t thread_id);
// Returns whether the thread is known to wait in inotify_add_watch or fanotify_mark.
bool IsInWatchCall(uint32_t thread_id);
// Needs no file descriptor. The caller must be permitted to signal `process_id`.
bool IsThreadOfProcess(uint32_t thread_id, uint32_t process_id);

// Returns the l_start of a struct flock with SEEK_END, plus its l_len if that is negative, for the fcntl in
// which the thread waits. Fails as ReadWriteCall does. Waits for the memory map of the process.
Result<std::optional<int64_t>> ReadLockOffsetFromEnd(uint32_t thread_id);

// Returns whether the thread belongs to io_uring or waits in io_uring_enter. Fails as ReadWriteCall does.
Result<bool> IsInRingCall(uint32_t thread_id);

// A part of a read's data whose destination is a shared mapping.
struct MappedRange {
  uint64_t inode = 0;
  uint64_t file_offset = 0;
  uint64_t data_offset = 0;
  uint64_t length = 0;
  uint64_t address = 0;  // In the process.
};

struct MappedBuffer {
  std::vector<MappedRange> ranges;
  bool is_exact = true;  // False for io_uring, whose buffer may be in any of `ranges` or in none.
};

// For the read of `source_inode` in which the thread waits, returns the parts of the `length` bytes at
// `offset` that go to writable shared mappings of files on `device_number`. Returns none without permission
// to trace the thread, unless it is a worker of io_uring. Fails if several reads of one io_submit match and
// one has such parts. Waits for the memory map of the process.
Result<MappedBuffer> FindMappedReadBuffer(uint32_t thread_id, dev_t device_number, uint64_t source_inode,
                                          uint64_t offset, uint64_t length);

// For the read of `source_inode` in which the thread waits, stores those parts of `data` that go to writable
// shared mappings of file systems without a block device, other than `device_number`. Returns false if one
// cannot be stored. Does nothing unless the system call shows the read. Waits for the page faults.
bool FillForeignReadBuffer(uint32_t thread_id, dev_t device_number, uint64_t source_inode, uint64_t offset,
                           std::string_view data);

// Returns false if the process is known to have no shared mapping of `inode` on `device_number`. Waits for
// the memory map of the process.
bool MayHaveSharedMapping(uint32_t process_id, dev_t device_number, uint64_t inode);

// Makes the pages of `length` bytes at `address` of the thread's memory dirty, and changes no byte. Returns
// false if one is unreadable. Waits for the page faults, so the mount's main process must not call it.
bool DirtyProcessPages(uint32_t thread_id, uint64_t address, uint64_t length);

struct ProcessSettings {
  std::string job;
  // From FAIRFS_WRITE_BEHIND. Zero if the environment is unreadable, because that may turn it off.
  std::optional<Result<uint64_t>> write_behind_bytes;
};

// Reading a process's environment waits for its memory map, which the process may hold while it waits for
// this mount. So other threads read it, at most one for each process.
class ProcessInspector {
 public:
  using SettingsCallback = absl::AnyInvocable<void(ProcessSettings)>;

  explicit ProcessInspector(EventLoop& loop);

  // Invokes `done` on the loop, once. If `should_give_up` returns true during a long wait, the environment
  // counts as unreadable. `read_memory` is optional, and runs first on the thread that reads the environment.
  void Inspect(uint32_t thread_id, std::function<bool()> should_give_up, SettingsCallback done,
               std::function<void()> read_memory = nullptr);
  // As Inspect, but invokes `done` at once if the settings of this execution of a program are known. The
  // thread must be waiting for a reply.
  void InspectProgram(uint32_t thread_id, std::function<bool()> should_give_up, SettingsCallback done);
  // Returns the job that a recent Inspect found for the thread, or "". Starts one if none is recent, so that
  // a process that opens no file is charged for its later requests.
  std::string GetRecentJob(uint32_t thread_id);

 private:
  struct Inspection {
    uint32_t thread_id = 0;
    std::function<bool()> should_give_up;
    SettingsCallback done;  // Null once it has run.
    std::function<void()> read_memory;
  };

  // The thread id, and a number that differs for a later thread with that id.
  using ThreadKey = std::pair<uint32_t, uint64_t>;

  static ThreadKey IdentifyThread(uint32_t thread_id);
  void ReadNextEnvironment(uint32_t process_id);
  void PollInspection(const std::weak_ptr<Inspection>& weak_inspection);

  EventLoop& loop_;
  // By process id. The first of each is running.
  absl::flat_hash_map<uint32_t, std::deque<std::shared_ptr<Inspection>>> inspections_;
  // The second generation is discarded periodically, which bounds memory.
  absl::flat_hash_map<ThreadKey, std::string> recent_jobs_;
  absl::flat_hash_map<ThreadKey, std::string> older_jobs_;
  absl::flat_hash_map<std::string, ProcessSettings> programs_;  // By IdentifyExecution.
  ThreadPool readers_;
};

}  // namespace fairfs
