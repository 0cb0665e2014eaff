// What put and get share: threads, buffers, progress and interruption.
#pragma once

#include <fcntl.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "cli/client_connection.h"
#include "client/stall_monitor.h"
#include "common/parallel_tasks.h"
#include "common/units.h"
#include "protocol/metadata_context.h"

namespace fairfs {

struct CopyArguments {
  std::string source;
  std::string destination;
  bool is_recursive = false;
  bool is_archive = false;
  bool verifies = false;
  std::optional<std::string> part;  // "I/N"
};

// For calls that run after an interruption too, and so must not wait long.
inline const CallOptions kCleanupOptions{.timeout = 5s};

// Inside a tree, both sides name an entry by its directory and one component, and follow no symlink. So a
// user who changes the tree during the copy cannot direct it elsewhere. `text` is the whole path, for
// messages.
struct LocalPath {
  int directory = AT_FDCWD;
  std::string name;
  std::string text;
};

struct RemotePath {
  PathReference reference;
  std::string text;
};

// Copies `data.size()` bytes at `offset` through `data`, using `file` for the remote side.
using ChunkCopier = std::function<Result<void>(File& file, uint64_t offset, std::span<char> data)>;

// Thread-safe. While it exists, termination signals cancel the copy, so that it removes its temporary files.
class CopySession {
 public:
  static constexpr uint32_t kEventLoopCount = 4;
  static constexpr uint64_t kChunkSize = 4 * kMiB;
  static constexpr uint32_t kChunkThreadCount = 16;  // The chunks of one file that are in flight.

  explicit CopySession(Client& client, bool keeps_access_times = false);
  ~CopySession();

  Client& client() { return client_; }
  ParallelTasks& tasks() { return tasks_; }
  // For every call that an interruption should end.
  const CallOptions& options() const { return options_; }
  // Whether reads leave the access times of remote files unchanged.
  bool keeps_access_times() const { return keeps_access_times_; }
  Result<void> CheckInterruption() const;
  // Returns `transfer(options)`, which reads or writes a remote file. The copy has chosen the depth of its
  // queue, so the wait for its earlier transfers does not count towards the timeout.
  template <typename Transfer>
  auto RunTransfer(Transfer transfer) const {
    const StallMonitor::Transfer started = StartTransfer();
    auto result = transfer(CallOptions{kNoTimeout, started.cancellation});
    EndTransfer(started.id, result ? nullptr : &result.error());
    return result;
  }
  // For a copy that has no temporary file, and that may block in a system call.
  void RestoreSignalActions();

  // Blocks until the buffers for a file of `file_size` bytes fit the memory limit. Destroying the result
  // releases the reservation.
  std::shared_ptr<void> ReserveMemory(uint64_t file_size);
  // Calls `copy_chunk` for each chunk of a file of `size` bytes that overlaps `ranges`, which are in order of
  // `begin`. A large file uses several threads, and further handles from `open_handle`, which lie on other
  // event loops. Closes `file` and those handles.
  Result<void> CopyChunks(File& file, uint64_t size, const std::vector<DataRange>& ranges,
                          const std::function<Result<std::unique_ptr<File>>()>& open_handle,
                          const ChunkCopier& copy_chunk);
  // Ends the progress line, so that other output can follow.
  void StopProgress() { progress_thread_ = {}; }
  void CountFile() { ++file_count_; }
  void CountBytes(uint64_t byte_count) { byte_count_ += byte_count; }

  // Returns an unused name in the directory of `path`.
  std::string MakeTemporaryPath(const std::string& path);
  // Removes `temporary`, whose creation or rename has failed, and returns whether the rename has taken effect
  // all the same. `renamed_id` is its inode, if the rename to `destination` has been sent.
  Result<bool> RemoveTemporary(const PathReference& temporary, bool is_directory,
                               const PathReference& destination, std::optional<FileId> renamed_id);

 private:
  struct Transfers;

  StallMonitor::Transfer StartTransfer() const;
  void EndTransfer(uint64_t id, Error* error) const;
  template <typename Request>
  Result<typename Request::Reply> CallForCleanup(const Request& request, bool waits_for_leader);
  void ShowProgress(const std::stop_token& stop);

  Client& client_;
  const CallOptions options_;
  const bool keeps_access_times_;
  const std::shared_ptr<Transfers> transfers_;
  std::vector<int> handled_signals_;
  std::once_flag leader_wait_flag_;
  ParallelTasks tasks_;
  std::mutex memory_mutex_;
  std::condition_variable memory_released_;
  uint64_t reserved_bytes_ = 0;
  std::atomic<uint64_t> next_temporary_id_;
  std::atomic<uint64_t> file_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;
  std::jthread progress_thread_;
};

// Returns the result of a copy that has ended with `failure`, given that of CopySession::RemoveTemporary.
Result<void> ResolveFailure(Error failure, const Result<bool>& is_renamed, const std::string& temporary_path);

// Returns the path of the copy, as cp chooses it, or nothing if the destination of a file ends with a slash
// but is not a directory.
std::optional<std::string> ChooseDestination(const CopyArguments& arguments, bool is_destination_directory,
                                             bool is_source_directory);

// Returns the set-id bits of `source` that a copy with the owner and group of `copy` keeps.
uint32_t GetKeptSetIdBits(const FileAttributes& source, const FileAttributes& copy);

// Returns the descriptor of this process that a path such as /dev/stdout names. Opening such a path again
// would lose the position and the flags of the descriptor.
std::optional<int> FindNamedDescriptor(const std::string& path);

// Returns whether `local` resolves, through a mount, to the file `remote`. An invalid path names no file.
Result<bool> IsSameFile(Client& client, const LocalPath& local, const PathReference& remote,
                        bool follows_remote_symlink, const CallOptions& options);

Result<void> PutPath(Client& client, const CopyArguments& arguments);
Result<void> GetPath(Client& client, const CopyArguments& arguments);
Result<void> PutArchive(Client& client, const CopyArguments& arguments);
Result<void> GetArchive(Client& client, const CopyArguments& arguments);

}  // namespace fairfs
