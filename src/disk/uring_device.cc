#include "disk/uring_device.h"

#include <absl/container/btree_map.h>
#include <liburing.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <optional>

#include "common/lifetime.h"
#include "common/thread_pool.h"
#include "rpc/reactor.h"

namespace fairfs {
namespace {

constexpr unsigned kRingSize = 256;
// Threads start on demand. Without io_uring, they are the queue depth of the disk.
constexpr size_t kMaxBlockingThreadCount = 32;

enum class Kind : uint8_t { kRead, kWrite, kFlush };

// The part of an operation that another thread may use.
struct Transfer {
  Kind kind = Kind::kRead;
  uint64_t offset = 0;
  Buffer data;                // Aligned.
  std::vector<Buffer> parts;  // Of a gathered write, which has no `data` until they are concatenated.

  void Concatenate() {
    if (!parts.empty()) data = ConcatenateBuffers(std::exchange(parts, {}));
  }
  void Advance(size_t length) {
    offset += length;
    data = data.Slice(length, data.size() - length);
  }
};

// Returns 0 or an errno value.
int ExecuteWithSystemCalls(int descriptor, Transfer transfer) {
  if (transfer.kind == Kind::kFlush) return TEMP_FAILURE_RETRY(fdatasync(descriptor)) == 0 ? 0 : errno;
  transfer.Concatenate();
  while (!transfer.data.empty()) {
    const auto offset = static_cast<off_t>(transfer.offset);
    const ssize_t result = transfer.kind == Kind::kRead
                               ? pread(descriptor, transfer.data.data(), transfer.data.size(), offset)
                               : pwrite(descriptor, transfer.data.data(), transfer.data.size(), offset);
    if (result == 0) return ENXIO;
    if (result < 0 && errno != EINTR && errno != EAGAIN) return errno;
    if (result > 0) transfer.Advance(result);
  }
  return 0;
}

// `mapping` may be null. Returns 0 or an errno value.
int ExecuteTransfer(int descriptor, const MappedFile* mapping, Transfer transfer) {
  if (mapping == nullptr) return ExecuteWithSystemCalls(descriptor, std::move(transfer));
  if (transfer.kind == Kind::kRead) mapping->Read(transfer.offset, transfer.data);
  if (transfer.kind == Kind::kWrite)
    mapping->Write(transfer.offset, transfer.parts.empty() ? std::span(&transfer.data, 1) : transfer.parts);
  return 0;
}

class UringDevice final : public BlockDevice {
 public:
  UringDevice(EventLoop& loop, DiskPartition partition) : loop_(loop), partition_(std::move(partition)) {
    // io_uring hands every tmpfs request to a kernel thread, which costs more than the copy itself.
    if (file_.is_in_memory) return;
    if (const int result = io_uring_queue_init(kRingSize, &ring_.emplace(), 0); result < 0) {
      ring_.reset();
      spdlog::warn("{}; disk {} uses blocking I/O on up to {} threads",
                   MakeSystemError(-result, "io_uring_setup").value().message, file_.path,
                   kMaxBlockingThreadCount);
      return;
    }
    ring_watch_ =
        static_cast<Reactor&>(loop_).CreateUrgentWatch(ring_->ring_fd, [this] { ReapCompletions(); });
  }

  ~UringDevice() override {
    threads_.reset();
    if (!ring_) return;
    // The kernel uses the buffers of submitted operations until they complete.
    while (!ring_operations_.empty()) {
      io_uring_submit_and_wait(&*ring_, 1);
      for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&*ring_, &entry) == 0;) {
        ring_operations_.erase(entry->user_data);
        io_uring_cqe_seen(&*ring_, entry);
      }
    }
    io_uring_queue_exit(&*ring_);
  }

  uint64_t GetSize() const override { return partition_.size; }
  bool IsTailBlank() const override { return partition_.size != file_.size || file_.is_tail_blank; }

  void Read(uint64_t offset, uint64_t length, Callback<Buffer> done) override {
    Result<void> checked = CheckBlockRange(offset, length, GetSize());
    Buffer data = Buffer::Allocate(checked ? length : 0);
    Callback<void> on_read = [data, done = std::move(done)](Result<void> result) mutable {
      if (!result) return done(ForwardError(result));
      done(std::move(data));
    };
    if (!checked) return PostResult(std::move(on_read), std::move(checked));
    QueueOperation(
        {{Kind::kRead, partition_.offset + offset, data}, length, ++last_sequence_, std::move(on_read)});
  }

  void Write(uint64_t offset, Buffer data, Callback<void> done) override {
    if (Result<void> checked = CheckBufferAlignment(data); !checked)
      return PostResult(std::move(done), std::move(checked));
    QueueWrite({Kind::kWrite, offset, std::move(data)}, std::move(done));
  }

  void WriteGathered(uint64_t offset, std::vector<Buffer> parts, Callback<void> done) override {
    QueueWrite({Kind::kWrite, offset, Buffer(), std::move(parts)}, std::move(done));
  }

  void Flush(Callback<void> done) override {
    waiting_flushes_.push_back({{Kind::kFlush}, 0, ++last_sequence_, std::move(done)});
    ReleaseFlushes();
  }

 private:
  struct Operation {
    Transfer transfer;  // What remains.
    uint64_t length = 0;
    uint64_t sequence = 0;
    Callback<void> done;
    std::optional<Error> error;  // For a flush: the failure of a write that it waited for.
  };

  void PostResult(Callback<void> done, Result<void> result) {
    loop_.Post([done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); });
  }

  void QueueWrite(Transfer transfer, Callback<void> done) {
    const uint64_t length = transfer.data.size() + GetTotalSize(transfer.parts);
    if (Result<void> checked = CheckBlockRange(transfer.offset, length, GetSize()); !checked)
      return PostResult(std::move(done), std::move(checked));
    transfer.offset += partition_.offset;
    incomplete_writes_.push_back(++last_sequence_);
    QueueOperation({std::move(transfer), length, last_sequence_, std::move(done)});
  }

  // fdatasync covers only completed writes. IOSQE_IO_DRAIN would also order it, but stalls later reads.
  void ReleaseFlushes() {
    while (!waiting_flushes_.empty() &&
           (incomplete_writes_.empty() || incomplete_writes_.front() > waiting_flushes_.front().sequence)) {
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
    Task submit = lifetime_.Guard([this] {
      is_submission_scheduled_ = false;
      SubmitOperations();
    });
    // The copies of the data follow this turn's sends, for which other servers and clients wait.
    static_cast<Reactor&>(loop_).PostAtTurnEnd(std::move(submit));
  }

  void SubmitOperations() {
    // Operations that the callbacks queue wait for the next task.
    for (size_t count = queued_.size(); count > 0 && ring_operations_.size() < kRingSize; --count) {
      Operation operation = std::move(queued_.front());
      queued_.pop_front();
      if (ring_) {
        AddToRing(std::move(operation));
      } else if (!file_.is_in_memory) {
        // The loop's thread never waits for the disk, because it also sends heartbeats and serves other
        // disks.
        SubmitToThread(std::move(operation));
      } else {
        const int error_number =
            operation.transfer.kind == Kind::kFlush
                ? 0
                : ExecuteTransfer(file_.descriptor.get(), FindMapping(), std::move(operation.transfer));
        CompleteOperation(std::move(operation), error_number);
      }
    }
    if (!ring_) return;
    io_uring_submit(&*ring_);
    // Entries that the kernel could not take, for lack of memory, stay in the ring.
    if (io_uring_sq_ready(&*ring_) != 0) ScheduleSubmission();
  }

  // Unlike the mapping, system calls report a truncated file as an error.
  const MappedFile* FindMapping() const {
    const bool is_whole =
        file_.mapping && lseek(file_.descriptor.get(), 0, SEEK_END) >= static_cast<off_t>(file_.size);
    return is_whole ? file_.mapping.get() : nullptr;
  }

  void SubmitToThread(Operation operation) {
    if (!threads_) threads_.emplace(kMaxBlockingThreadCount);
    const uint64_t sequence = operation.sequence;
    auto complete = lifetime_.Guard([this, sequence](int error_number) {
      CompleteOperation(std::move(thread_operations_.extract(sequence).mapped()), error_number);
    });
    threads_->Post(
        [this, transfer = std::move(operation.transfer), complete = std::move(complete)]() mutable {
          const int error_number = ExecuteWithSystemCalls(file_.descriptor.get(), std::move(transfer));
          loop_.PostFromAnyThread(
              [error_number, complete = std::move(complete)]() mutable { complete(error_number); });
        });
    thread_operations_.emplace(sequence, std::move(operation));
  }

  void AddToRing(Operation operation) {
    Transfer& transfer = operation.transfer;
    io_uring_sqe* entry = io_uring_get_sqe(&*ring_);
    FAIRFS_CHECK(entry != nullptr);
    if (transfer.kind == Kind::kFlush) {
      io_uring_prep_fsync(entry, file_.descriptor.get(), IORING_FSYNC_DATASYNC);
    } else {
      transfer.Concatenate();
      io_uring_prep_rw(transfer.kind == Kind::kRead ? IORING_OP_READ : IORING_OP_WRITE, entry,
                       file_.descriptor.get(), transfer.data.data(), std::min(transfer.data.size(), kGiB),
                       transfer.offset);
    }
    entry->user_data = operation.sequence;
    ring_operations_.emplace(operation.sequence, std::move(operation));
  }

  void ReapCompletions() {
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&*ring_, &entry) == 0;) {
      auto node = ring_operations_.extract(entry->user_data);
      const int result = entry->res;
      io_uring_cqe_seen(&*ring_, entry);
      HandleRingResult(std::move(node.mapped()), result);
    }
    if (!queued_.empty()) ScheduleSubmission();
  }

  // `result` is a byte count or a negative errno value.
  void HandleRingResult(Operation operation, ssize_t result) {
    const auto size = static_cast<ssize_t>(operation.transfer.data.size());
    if (result == size) return CompleteOperation(std::move(operation), 0);
    if (result > 0) operation.transfer.Advance(result);
    if (result > 0 || result == -EINTR || result == -EAGAIN) return QueueOperation(std::move(operation));
    CompleteOperation(std::move(operation), result == 0 ? ENXIO : static_cast<int>(-result));
  }

  // `error_number` is 0 after a success.
  void CompleteOperation(Operation operation, int error_number) {
    const Kind kind = operation.transfer.kind;
    if (error_number != 0) RecordFailure(operation, error_number);
    if (kind == Kind::kFlush && !flush_error_ && *file_.has_failed_flush) RecordFailure(operation, EIO);
    if (kind == Kind::kFlush && flush_error_) operation.error = flush_error_;
    if (kind == Kind::kWrite) {
      incomplete_writes_.erase(std::ranges::lower_bound(incomplete_writes_, operation.sequence));
      ReleaseFlushes();
    }
    operation.transfer = {};
    operation.done(operation.error ? Result<void>(tl::unexpected(*operation.error)) : Result<void>());
  }

  void RecordFailure(Operation& operation, int error_number) {
    constexpr std::array kKindNames = {"read", "write", "flush"};
    const Kind kind = operation.transfer.kind;
    operation.error =
        MakeSystemError(error_number, fmt::format("{} of disk {} at offset {}, length {}",
                                                  kKindNames[static_cast<size_t>(kind)], file_.path,
                                                  operation.transfer.offset, operation.length))
            .value();
    if (error_number != ENOSPC) operation.error->code = ErrorCode::kIoError;
    if (kind == Kind::kFlush) {
      flush_error_ = operation.error;
      *file_.has_failed_flush = true;
    }
    if (kind != Kind::kWrite) return;
    for (Operation& flush : waiting_flushes_) {
      if (flush.sequence > operation.sequence) flush.error = operation.error;
    }
  }

  EventLoop& loop_;
  const DiskPartition partition_;
  const DiskFile& file_ = *partition_.file;
  std::optional<io_uring> ring_;  // Empty for a file in memory, and where io_uring is disabled.
  std::unique_ptr<DescriptorWatch> ring_watch_;
  std::optional<ThreadPool> threads_;
  uint64_t last_sequence_ = 0;
  std::deque<Operation> queued_;
  absl::btree_map<uint64_t, Operation> ring_operations_;
  absl::btree_map<uint64_t, Operation> thread_operations_;  // Their threads have the buffers.
  std::deque<Operation> waiting_flushes_;
  std::deque<uint64_t> incomplete_writes_;  // Sorted.
  std::optional<Error> flush_error_;
  bool is_submission_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<BlockDevice> CreateUringDevice(EventLoop& loop, DiskPartition partition) {
  return std::make_unique<UringDevice>(loop, std::move(partition));
}

Result<std::unique_ptr<BlockDevice>> OpenUringDevice(EventLoop& loop, const DiskFileOptions& options) {
  Result<DiskFile> file = PrepareDiskFile(options);
  if (!file) return ForwardError(file);
  return CreateUringDevice(loop, MakeSinglePartition(std::move(*file)));
}

}  // namespace fairfs
