#include "disk/uring_device.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <fcntl.h>
#include <liburing.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <deque>
#include <filesystem>
#include <optional>

#include "common/lifetime.h"
#include "common/thread_pool.h"

namespace fairfs {
namespace {

constexpr unsigned kRingSize = 256;
// Without io_uring. Reads proceed beside a slow write and a slow flush.
constexpr size_t kBlockingThreadCount = 4;

Result<void> AllocateFile(int descriptor, const DiskFileOptions& options) {
  const auto size = static_cast<off_t>(options.create_size);
  const std::string context = fmt::format("cannot create disk {} with size {}", options.path, size);
  if (ftruncate(descriptor, size) != 0) return MakeSystemError(errno, context);
  if (!options.is_sparse && fallocate(descriptor, 0, 0, size) != 0 && errno != EOPNOTSUPP) {
    return MakeSystemError(errno, context);
  }
  const std::filesystem::path parent = std::filesystem::path(options.path).parent_path() / ".";
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory || fsync(descriptor) != 0 || fsync(directory.get()) != 0) {
    return MakeSystemError(errno, context);
  }
  return {};
}

bool IsMemoryBacked(int descriptor) {
  struct stat status {};
  struct statfs file_system {};
  // A block device node lies on devtmpfs, which has the same magic number.
  return fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) &&
         fstatfs(descriptor, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

// Returns true if the `length` bytes at the aligned `offset`, which end the file, are readable and all zeros.
bool IsPartialBlockBlank(int descriptor, uint64_t offset, uint64_t length) {
  if (length == 0) return true;
  // O_DIRECT needs an aligned length, and returns the bytes up to the end of the file.
  const Buffer block = Buffer::Allocate(BlockDevice::kBlockSize);
  return pread(descriptor, block.data(), block.size(), static_cast<off_t>(offset)) ==
             static_cast<ssize_t>(length) &&
         block.view().substr(0, length).find_first_not_of('\0') == std::string_view::npos;
}

class UringDevice final : public BlockDevice {
 public:
  UringDevice(EventLoop& loop, DiskFile file)
      : loop_(loop),
        path_(std::move(file.path)),
        file_(std::move(file.descriptor)),
        size_(file.size),
        is_tail_blank_(file.is_tail_blank),
        mapping_(std::move(file.mapping)) {
    // io_uring hands every tmpfs request to a kernel thread, which costs more than the copy itself.
    if (IsMemoryBacked(file_.get())) return;
    if (const int result = io_uring_queue_init(kRingSize, &ring_.emplace(), 0); result < 0) {
      ring_.reset();
      spdlog::warn("{}; disk {} uses blocking I/O on {} threads",
                   MakeSystemError(-result, "io_uring_setup").value().message, path_, kBlockingThreadCount);
      threads_.emplace(kBlockingThreadCount);
      return;
    }
    loop_.WatchDescriptor(ring_->ring_fd, lifetime_.Guard([this] { ReapCompletions(); }));
  }

  ~UringDevice() override {
    threads_.reset();
    if (!ring_) return;
    // The kernel uses the buffers of submitted operations until they complete.
    while (!submitted_.empty()) {
      io_uring_submit_and_wait(&*ring_, 1);
      for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&*ring_, &entry) == 0;) {
        submitted_.erase(entry->user_data);
        io_uring_cqe_seen(&*ring_, entry);
      }
    }
    io_uring_queue_exit(&*ring_);
  }

  uint64_t GetSize() const override { return size_; }
  bool IsTailBlank() const override { return is_tail_blank_; }

  void Read(uint64_t offset, uint64_t length, Callback<Buffer> done) override {
    Result<void> checked = CheckBlockRange(offset, length, size_);
    Buffer data = Buffer::Allocate(checked ? length : 0);
    Callback<void> on_read = [data, done = std::move(done)](Result<void> result) mutable {
      if (!result) return done(ForwardError(result));
      done(std::move(data));
    };
    if (!checked) return PostResult(std::move(on_read), std::move(checked));
    QueueOperation({Kind::kRead, ++last_sequence_, offset, data, std::move(on_read)});
  }

  void Write(uint64_t offset, Buffer data, Callback<void> done) override {
    if (Result<void> checked = CheckBufferAlignment(data); !checked)
      return PostResult(std::move(done), std::move(checked));
    QueueWrite(offset, std::move(data), {}, std::move(done));
  }

  void WriteGathered(uint64_t offset, std::vector<Buffer> parts, Callback<void> done) override {
    if (!mapping_) return BlockDevice::WriteGathered(offset, std::move(parts), std::move(done));
    QueueWrite(offset, {}, std::move(parts), std::move(done));
  }

  void Flush(Callback<void> done) override {
    waiting_flushes_.push_back({Kind::kFlush, ++last_sequence_, 0, Buffer(), std::move(done)});
    ReleaseFlushes();
  }

 private:
  enum class Kind : uint8_t { kRead, kWrite, kFlush };

  struct Operation {
    Kind kind = Kind::kRead;
    uint64_t sequence = 0;
    uint64_t offset = 0;
    Buffer data;  // The part that has not been transferred yet.
    Callback<void> done;
    std::optional<Error> error;  // For a flush: the failure of a write that it waited for.
    std::vector<Buffer> parts;
  };

  void QueueWrite(uint64_t offset, Buffer data, std::vector<Buffer> parts, Callback<void> done) {
    if (Result<void> checked = CheckBlockRange(offset, data.size() + GetTotalSize(parts), size_); !checked)
      return PostResult(std::move(done), std::move(checked));
    incomplete_writes_.insert(++last_sequence_);
    QueueOperation({Kind::kWrite, last_sequence_, offset, std::move(data), std::move(done), {}, std::move(parts)});
  }

  void PostResult(Callback<void> done, Result<void> result) {
    loop_.Post([done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); });
  }

  // fdatasync covers only completed writes. IOSQE_IO_DRAIN would also order it, but stalls later reads.
  void ReleaseFlushes() {
    while (!waiting_flushes_.empty() &&
           (incomplete_writes_.empty() || *incomplete_writes_.begin() > waiting_flushes_.front().sequence)) {
      QueueOperation(std::move(waiting_flushes_.front()));
      waiting_flushes_.pop_front();
    }
  }

  void QueueOperation(Operation operation) {
    queued_.push_back(std::move(operation));
    ScheduleSubmission();
  }

  void ScheduleSubmission() {
    if (std::exchange(is_submission_scheduled_, true)) return;
    loop_.Post(lifetime_.Guard([this] {
      is_submission_scheduled_ = false;
      if (ring_) return SubmitToRing();
      threads_ ? SubmitToThreads() : ExecuteInMemory();
    }));
  }

  // The loop's thread never waits for the disk, because it also sends heartbeats and serves other disks.
  void SubmitToThreads() {
    for (Operation& operation : std::exchange(queued_, {})) {
      const uint64_t sequence = operation.sequence;
      auto complete = lifetime_.Guard([this, sequence](ssize_t result) {
        HandleCompletion(std::move(submitted_.extract(sequence).mapped()), result);
      });
      threads_->Post([this, transfer = Operation{operation.kind, sequence, operation.offset, operation.data},
                      complete = std::move(complete)]() mutable {
        const ssize_t result = ExecuteOperation(std::exchange(transfer, {}));
        loop_.PostFromAnyThread([result, complete = std::move(complete)]() mutable { complete(result); });
      });
      submitted_.emplace(sequence, std::move(operation));
    }
  }

  void ExecuteInMemory() {
    // Unlike the mapping, system calls report a truncated file as an error.
    if (mapping_ && lseek(file_.get(), 0, SEEK_END) < static_cast<off_t>(size_)) mapping_.reset();
    // Operations that the callbacks queue wait for the next task.
    for (size_t count = queued_.size(); count > 0; --count) {
      Operation operation = std::move(queued_.front());
      queued_.pop_front();
      if (!mapping_ && !operation.parts.empty()) operation.data = ConcatenateBuffers(std::exchange(operation.parts, {}));
      const ssize_t result = operation.kind == Kind::kFlush ? 0 : ExecuteOperation(operation);
      HandleCompletion(std::move(operation), result);
    }
  }

  // Returns a byte count or a negative errno value.
  ssize_t ExecuteOperation(const Operation& operation) const {
    const Buffer& data = operation.data;
    if (mapping_) {
      if (operation.kind == Kind::kRead) mapping_->Read(operation.offset, data);
      if (operation.kind == Kind::kWrite) mapping_->Write(operation.offset, data.empty() ? std::span(operation.parts) : std::span(&data, 1));
      return static_cast<ssize_t>(data.size());
    }
    const auto offset = static_cast<off_t>(operation.offset);
    const ssize_t result = operation.kind == Kind::kFlush ? fdatasync(file_.get())
                           : operation.kind == Kind::kRead
                               ? pread(file_.get(), data.data(), data.size(), offset)
                               : pwrite(file_.get(), data.data(), data.size(), offset);
    return result < 0 ? -errno : result;
  }

  void SubmitToRing() {
    for (; !queued_.empty() && submitted_.size() < kRingSize; queued_.pop_front()) {
      Operation& operation = queued_.front();
      io_uring_sqe* entry = io_uring_get_sqe(&*ring_);
      FAIRFS_CHECK(entry != nullptr);
      if (operation.kind == Kind::kFlush) {
        io_uring_prep_fsync(entry, file_.get(), IORING_FSYNC_DATASYNC);
      } else {
        io_uring_prep_rw(operation.kind == Kind::kRead ? IORING_OP_READ : IORING_OP_WRITE, entry, file_.get(),
                         operation.data.data(), std::min(operation.data.size(), kGiB), operation.offset);
      }
      entry->user_data = operation.sequence;
      submitted_.emplace(operation.sequence, std::move(operation));
    }
    io_uring_submit(&*ring_);
    // Entries that the kernel could not take, for lack of memory, stay in the ring.
    if (io_uring_sq_ready(&*ring_) != 0) ScheduleSubmission();
  }

  void ReapCompletions() {
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&*ring_, &entry) == 0;) {
      auto node = submitted_.extract(entry->user_data);
      const int result = entry->res;
      io_uring_cqe_seen(&*ring_, entry);
      HandleCompletion(std::move(node.mapped()), result);
    }
    if (!queued_.empty()) ScheduleSubmission();
  }

  // `result` is a byte count or a negative errno value.
  void HandleCompletion(Operation operation, ssize_t result) {
    const auto size = static_cast<ssize_t>(operation.data.size());
    if (result == -EINTR || result == -EAGAIN) return QueueOperation(std::move(operation));
    if (result > 0 && result < size) {
      operation.offset += result;
      operation.data = operation.data.Slice(result, size - result);
      return QueueOperation(std::move(operation));
    }
    if (result != size) RecordFailure(operation, result == 0 ? ENXIO : static_cast<int>(-result));
    if (operation.kind == Kind::kFlush && flush_error_) operation.error = flush_error_;
    if (operation.kind == Kind::kWrite) {
      incomplete_writes_.erase(operation.sequence);
      ReleaseFlushes();
    }
    operation.data = {};
    operation.done(operation.error ? Result<void>(tl::unexpected(*operation.error)) : Result<void>());
  }

  void RecordFailure(Operation& operation, int error_number) {
    constexpr std::array kKindNames = {"read", "write", "flush"};
    operation.error =
        MakeSystemError(error_number, fmt::format("{} of disk {} at offset {}, length {}",
                                                  kKindNames[static_cast<size_t>(operation.kind)], path_,
                                                  operation.offset, operation.data.size()))
            .value();
    if (error_number != ENOSPC) operation.error->code = ErrorCode::kIoError;
    if (operation.kind == Kind::kFlush) flush_error_ = operation.error;
    if (operation.kind != Kind::kWrite) return;
    for (Operation& flush : waiting_flushes_) {
      if (flush.sequence > operation.sequence) flush.error = operation.error;
    }
  }

  EventLoop& loop_;
  std::string path_;
  FileDescriptor file_;
  uint64_t size_;
  bool is_tail_blank_;
  std::unique_ptr<MappedFile> mapping_;
  // Both are empty for a file in memory, whose operations run on the loop's thread.
  std::optional<io_uring> ring_;
  std::optional<ThreadPool> threads_;
  uint64_t last_sequence_ = 0;
  std::deque<Operation> queued_;
  absl::btree_map<uint64_t, Operation> submitted_;
  std::deque<Operation> waiting_flushes_;
  absl::btree_set<uint64_t> incomplete_writes_;
  std::optional<Error> flush_error_;
  bool is_submission_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace

Result<FileDescriptor> OpenDiskFile(const DiskFileOptions& options) {
  struct stat status {};
  const bool is_block_device = stat(options.path.c_str(), &status) == 0 && S_ISBLK(status.st_mode);
  // On a block device, O_EXCL fails if the device is mounted or otherwise claimed.
  const int flags = is_block_device ? O_EXCL : options.create_size != 0 ? O_CREAT : 0;
  FileDescriptor file(open(options.path.c_str(), O_RDWR | O_CLOEXEC | flags, 0600));
  if (!file || fstat(file.get(), &status) != 0)
    return MakeSystemError(errno, "cannot open disk " + options.path);
  if (!is_block_device && !S_ISREG(status.st_mode)) {
    return MakeError(ErrorCode::kInvalidArgument, "disk {} is neither a regular file nor a block device",
                     options.path);
  }
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeSystemError(errno, "cannot lock disk " + options.path);
    return MakeError(ErrorCode::kUnavailable, "disk {} is in use by another process", options.path);
  }
  if (!is_block_device && status.st_size == 0 && options.create_size != 0) {
    if (const Result<void> allocated = AllocateFile(file.get(), options); !allocated) {
      unlink(options.path.c_str());
      return ForwardError(allocated);
    }
  }
  // tmpfs has no page cache to bypass, and rejects O_DIRECT before Linux 6.6.
  if (!IsMemoryBacked(file.get()) && fcntl(file.get(), F_SETFL, O_DIRECT) != 0) {
    return MakeSystemError(errno, "cannot enable O_DIRECT on disk " + options.path);
  }
  return file;
}

Result<DiskFile> PrepareDiskFile(const DiskFileOptions& options) {
  Result<FileDescriptor> file = OpenDiskFile(options);
  if (!file) return ForwardError(file);
  const off_t file_size = lseek(file->get(), 0, SEEK_END);
  if (file_size < static_cast<off_t>(BlockDevice::kBlockSize)) {
    return MakeError(ErrorCode::kInvalidArgument, "disk {} has size {}, less than one block", options.path,
                     file_size);
  }
  const uint64_t size = AlignDown(file_size, BlockDevice::kBlockSize);
  auto mapping = IsMemoryBacked(file->get()) ? MappedFile::Open(file->get(), size) : nullptr;
  const bool is_tail_blank = IsPartialBlockBlank(file->get(), size, file_size - size);
  return DiskFile{options.path, std::move(*file), size, std::move(mapping), is_tail_blank};
}

std::unique_ptr<BlockDevice> CreateUringDevice(EventLoop& loop, DiskFile file) {
  return std::make_unique<UringDevice>(loop, std::move(file));
}

Result<std::unique_ptr<BlockDevice>> OpenUringDevice(EventLoop& loop, const DiskFileOptions& options) {
  Result<DiskFile> file = PrepareDiskFile(options);
  if (!file) return ForwardError(file);
  return CreateUringDevice(loop, std::move(*file));
}

}  // namespace fairfs
