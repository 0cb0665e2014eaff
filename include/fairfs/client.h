// The C++ interface of fairfs. Every method is thread-safe. See docs/library.md.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "fairfs/result.h"
#include "fairfs/types.h"

namespace fairfs {

inline constexpr std::chrono::nanoseconds kNoTimeout = std::chrono::nanoseconds::max();

// Cancels the operations that were given this token. A cancelled operation still completes: with
// kCancelled if it had no effect, with kOutcomeUnknown if it may have had one, or with its result.
class CancellationToken {
 public:
  void Cancel() { is_cancelled_.store(true); }
  bool IsCancelled() const { return is_cancelled_.load(); }

 private:
  std::atomic<bool> is_cancelled_ = false;
};

struct CallOptions {
  std::optional<std::chrono::nanoseconds> timeout;  // Default: ClientOptions::timeout.
  std::shared_ptr<CancellationToken> cancellation;
};

struct ClientOptions {
  std::string config_path;  // The cluster file. Default: $FAIRFS_CONFIG.
  std::string job;          // Default: $FAIRFS_JOB, else the Slurm job, else the user's job.
  // The number of event-loop threads, each with its own connections and caches. Open files are assigned
  // to them in turn.
  uint32_t thread_count = 1;
  std::chrono::nanoseconds timeout = std::chrono::minutes(5);  // Operations are retried for this long.
};

// Constraints on the placement of a file's data. Zero or empty leaves the choice to the file system.
struct Layout {
  uint32_t stripe_unit = 0;
  uint32_t stripe_count = 0;
  std::vector<uint32_t> servers;
};

struct OpenOptions {
  bool read = true;
  bool write = false;
  bool create = false;
  bool exclusive = false;
  bool truncate = false;
  uint32_t mode = 0644;          // For a new file. No umask is applied.
  std::optional<Layout> layout;  // For a new file, in place of its directory's.
  std::string job;               // Default: ClientOptions::job.
  // If not zero, writes complete once they are copied, with at most this many bytes unacknowledged. Sync
  // or Close is then the acknowledgement, and reports any error.
  uint64_t write_behind_bytes = 0;
};

struct ReadExtent {
  uint64_t offset = 0;
  std::span<char> data;
};

struct WriteExtent {
  uint64_t offset = 0;
  std::span<const char> data;
};

struct DataRange {
  uint64_t begin = 0;
  uint64_t end = 0;  // Exclusive.
};

// Where the requests of one file handle have spent their time. All fields are running totals.
struct FileStatistics {
  uint64_t request_count = 0;  // Requests that storage servers completed.
  uint64_t retry_count = 0;
  std::chrono::nanoseconds client_wait{};  // Back-pressure, layout requests and failed attempts.
  std::chrono::nanoseconds queue_time{};
  std::chrono::nanoseconds disk_time{};
  // A striped operation is a successful read or write that took several requests. Its stretch is the time to
  // the last reply divided by the mean time to its replies: 1 if all servers finish it together.
  uint64_t striped_operation_count = 0;
  double stretch_sum = 0;
};

// Runs once, on an event-loop thread. It may start asynchronous operations, which is cheap, but a blocking
// call from it fails with kNotPermitted.
template <typename T>
using Completion = std::function<void(Result<T>)>;

// An open regular file. Buffers must stay valid and unchanged until the operation completes, and are not
// touched afterwards. The destructor closes the file without reporting errors.
class File {
 public:
  virtual ~File() = default;

  virtual uint64_t GetInode() const = 0;

  // Returns the number of bytes read, which is less than `data.size()` only at the end of the file.
  virtual Result<size_t> Read(uint64_t offset, std::span<char> data, const CallOptions& options = {}) = 0;
  // Returns once all of `data` is on stable storage on two servers.
  virtual Result<void> Write(uint64_t offset, std::span<const char> data,
                             const CallOptions& options = {}) = 0;
  // Returns the number of bytes read for each extent.
  virtual Result<std::vector<size_t>> ReadList(std::span<const ReadExtent> extents,
                                               const CallOptions& options = {}) = 0;
  // The order in which overlapping extents take effect is unspecified.
  virtual Result<void> WriteList(std::span<const WriteExtent> extents, const CallOptions& options = {}) = 0;
  // Writes at the end of the file, atomically with respect to other appends. Returns the offset.
  virtual Result<uint64_t> Append(std::span<const char> data, const CallOptions& options = {}) = 0;

  virtual void ReadAsync(uint64_t offset, std::span<char> data, Completion<size_t> done,
                         const CallOptions& options = {}) = 0;
  virtual void WriteAsync(uint64_t offset, std::span<const char> data, Completion<void> done,
                          const CallOptions& options = {}) = 0;
  virtual void ReadListAsync(std::vector<ReadExtent> extents, Completion<std::vector<size_t>> done,
                             const CallOptions& options = {}) = 0;
  virtual void WriteListAsync(std::vector<WriteExtent> extents, Completion<void> done,
                              const CallOptions& options = {}) = 0;

  // The size includes every acknowledged write of any client.
  virtual Result<FileAttributes> Stat(const CallOptions& options = {}) = 0;
  virtual Result<void> Truncate(uint64_t size, const CallOptions& options = {}) = 0;
  // Waits for this handle's earlier writes, and records the size and the modification time in the inode.
  virtual Result<void> Sync(const CallOptions& options = {}) = 0;

  // Acquires or releases an advisory lock, which this handle owns; `lock.owner` is ignored. A conflict
  // gives kWouldBlock unless `wait` is set.
  virtual Result<void> SetLock(FileLock lock, bool wait, const CallOptions& options = {}) = 0;
  // Returns a lock that conflicts with `lock`, if there is one.
  virtual Result<std::optional<FileLock>> TestLock(FileLock lock, const CallOptions& options = {}) = 0;

  virtual FileStatistics GetStatistics() = 0;

  // Waits for this handle's operations, and releases its locks. Later calls fail with kInvalidArgument.
  virtual Result<void> Close(const CallOptions& options = {}) = 0;
  virtual void CloseAsync(Completion<void> done, const CallOptions& options = {}) = 0;

  // Returns, in order, the ranges that may hold acknowledged data; all other bytes are holes. A range may
  // contain holes too, and may extend past the end of the file.
  virtual Result<std::vector<DataRange>> ListDataRanges(const CallOptions& options = {}) = 0;
};

// Absent fields are left unchanged.
struct AttributeChanges {
  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<FileTime> access_time;
  std::optional<FileTime> modification_time;
};

// Absent fields are left unchanged.
struct JobChanges {
  std::optional<double> weight;
  std::optional<uint64_t> reservation_bytes_per_s;
  std::optional<uint64_t> limit_bytes_per_s;  // 0 is unlimited.
  std::optional<std::string> account;
  std::optional<uint32_t> owner_uid;
};

struct JobDescription {
  std::string name;
  double weight = 1;
  uint64_t reservation_bytes_per_s = 0;
  uint64_t limit_bytes_per_s = 0;
  std::string account;
  std::optional<uint32_t> owner_uid;
  bool is_configured = false;  // False if the job is known only from its requests.
};

struct QuotaDescription {
  uint32_t uid = 0;
  uint64_t byte_limit = 0;  // 0 is unlimited.
  uint64_t file_limit = 0;  // 0 is unlimited.
  uint64_t used_bytes = 0;
  uint64_t file_count = 0;
};

// A connection to one cluster, with the credentials of the calling process. Paths start at the root of the
// file system, with or without a leading slash. The connection lasts until the client and all of its files
// have been destroyed.
class Client {
 public:
  // Reads the cluster file. Connections are made on demand.
  static Result<std::unique_ptr<Client>> Connect(const ClientOptions& options);
  virtual ~Client() = default;

  virtual Result<std::unique_ptr<File>> Open(const std::string& path, const OpenOptions& open_options,
                                             const CallOptions& options = {}) = 0;
  virtual void OpenAsync(const std::string& path, const OpenOptions& open_options,
                         Completion<std::unique_ptr<File>> done, const CallOptions& options = {}) = 0;

  // The size includes every acknowledged write of any client.
  virtual Result<FileAttributes> Stat(const std::string& path, bool follow_symlink = true,
                                      const CallOptions& options = {}) = 0;
  // Returns the entries in order of name. A size is a lower bound unless `is_size_exact` is set.
  virtual Result<std::vector<DirectoryEntry>> List(const std::string& path,
                                                   const CallOptions& options = {}) = 0;
  virtual Result<void> MakeDirectory(const std::string& path, uint32_t mode = 0755,
                                     const CallOptions& options = {}) = 0;
  virtual Result<void> MakeSymlink(const std::string& target, const std::string& path,
                                   const CallOptions& options = {}) = 0;
  virtual Result<std::string> ReadLink(const std::string& path, const CallOptions& options = {}) = 0;
  virtual Result<void> Link(const std::string& source, const std::string& destination,
                            const CallOptions& options = {}) = 0;
  virtual Result<void> Rename(const std::string& source, const std::string& destination,
                              RenameMode mode = RenameMode::kReplace, const CallOptions& options = {}) = 0;
  virtual Result<void> Unlink(const std::string& path, const CallOptions& options = {}) = 0;
  virtual Result<void> RemoveDirectory(const std::string& path, const CallOptions& options = {}) = 0;
  virtual Result<void> Truncate(const std::string& path, uint64_t size, const CallOptions& options = {}) = 0;
  virtual Result<void> SetAttributes(const std::string& path, const AttributeChanges& changes,
                                     const CallOptions& options = {}) = 0;

  virtual Result<std::string> GetExtendedAttribute(const std::string& path, const std::string& name,
                                                   const CallOptions& options = {}) = 0;
  // Removes the attribute if `value` is absent.
  virtual Result<void> SetExtendedAttribute(const std::string& path, const std::string& name,
                                            const std::optional<std::string>& value,
                                            const CallOptions& options = {}) = 0;
  virtual Result<std::vector<std::string>> ListExtendedAttributes(const std::string& path,
                                                                  const CallOptions& options = {}) = 0;

  virtual Result<Layout> GetLayout(const std::string& path, const CallOptions& options = {}) = 0;
  // Applies to a file's future segments, or to a directory's future entries.
  virtual Result<void> SetLayout(const std::string& path, const Layout& layout,
                                 const CallOptions& options = {}) = 0;
  virtual Result<FileSystemUsage> GetUsage(const CallOptions& options = {}) = 0;

  // Changing jobs, accounts and quotas needs the cluster key.
  virtual Result<void> SetJob(const std::string& name, const JobChanges& changes,
                              const CallOptions& options = {}) = 0;
  virtual Result<void> RemoveJob(const std::string& name, const CallOptions& options = {}) = 0;
  virtual Result<std::vector<JobDescription>> ListJobs(const CallOptions& options = {}) = 0;
  // Removes the account if `weight` is absent.
  virtual Result<void> SetAccount(const std::string& name, std::optional<double> weight,
                                  const CallOptions& options = {}) = 0;
  virtual Result<void> SetQuota(uint32_t uid, std::optional<uint64_t> byte_limit,
                                std::optional<uint64_t> file_limit, const CallOptions& options = {}) = 0;
  virtual Result<std::vector<QuotaDescription>> ListQuotas(const CallOptions& options = {}) = 0;
};

}  // namespace fairfs
