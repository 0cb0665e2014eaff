#include "client/threaded_file.h"

#include <unistd.h>

#include <bitset>

namespace fairfs {
namespace {

// Lives on the event-loop thread, and outlasts the File while its operations run.
struct FileState {
  std::shared_ptr<FileHandle> handle;
  uint64_t lock_owner = 0;
  std::bitset<static_cast<size_t>(LockKind::kAppend) + 1> used_lock_kinds;
};

void CloseFile(const std::shared_ptr<FileState>& state, const CallOptions& options, Callback<void> done) {
  std::vector<FileLock> unlocks;
  for (size_t kind = 0; kind < state->used_lock_kinds.size(); ++kind) {
    if (state->used_lock_kinds[kind])
      unlocks.push_back({.kind = static_cast<LockKind>(kind), .owner = state->lock_owner});
  }
  state->handle->CloseAndUnlock(std::move(unlocks), options, std::move(done));
}

class ThreadedFile final : public File {
 public:
  ThreadedFile(std::shared_ptr<ClientRuntime> runtime, ClientThread& thread,
               std::shared_ptr<FileHandle> handle)
      : runtime_(std::move(runtime)),
        thread_(thread),
        handle_(handle),
        state_(std::make_shared<FileState>(FileState{std::move(handle), thread.loop().GenerateRandom()})) {}

  ~ThreadedFile() override {
    if (is_close_requested_ || thread_.IsInChildProcess()) return;
    if (ClientThread::IsAnyCurrent()) {
      CloseAsync([](Result<void>) {}, {});
    } else {
      std::ignore = Close({});
    }
  }

  uint64_t GetInode() const override { return handle_->GetAttributes().inode; }

  Result<size_t> Read(uint64_t offset, std::span<char> data, const CallOptions& options) override {
    return thread_.Wait<size_t>([&](auto done) { handle_->Read(offset, data, options, std::move(done)); });
  }

  Result<void> Write(uint64_t offset, std::span<const char> data, const CallOptions& options) override {
    return thread_.Wait<void>([&](auto done) { handle_->Write(offset, data, options, std::move(done)); });
  }

  Result<std::vector<size_t>> ReadList(std::span<const ReadExtent> extents,
                                       const CallOptions& options) override {
    return thread_.Wait<std::vector<size_t>>(
        [&](auto done) { handle_->ReadList(extents, options, std::move(done)); });
  }

  Result<void> WriteList(std::span<const WriteExtent> extents, const CallOptions& options) override {
    return thread_.Wait<void>([&](auto done) { handle_->WriteList(extents, options, std::move(done)); });
  }

  Result<uint64_t> Append(std::span<const char> data, const CallOptions& options) override {
    return thread_.Wait<uint64_t>([&](auto done) { handle_->Append(data, options, std::move(done)); });
  }

  void ReadAsync(uint64_t offset, std::span<char> data, Completion<size_t> done,
                 const CallOptions& options) override {
    thread_.StartAsync<size_t>(runtime_, std::move(done), [=, handle = handle_](auto finish) {
      handle->Read(offset, data, options, std::move(finish));
    });
  }

  void WriteAsync(uint64_t offset, std::span<const char> data, Completion<void> done,
                  const CallOptions& options) override {
    thread_.StartAsync<void>(runtime_, std::move(done), [=, handle = handle_](auto finish) {
      handle->Write(offset, data, options, std::move(finish));
    });
  }

  void ReadListAsync(std::vector<ReadExtent> extents, Completion<std::vector<size_t>> done,
                     const CallOptions& options) override {
    thread_.StartAsync<std::vector<size_t>>(
        runtime_, std::move(done), [handle = handle_, extents = std::move(extents), options](auto finish) {
          handle->ReadList(extents, options, std::move(finish));
        });
  }

  void WriteListAsync(std::vector<WriteExtent> extents, Completion<void> done,
                      const CallOptions& options) override {
    thread_.StartAsync<void>(runtime_, std::move(done),
                             [handle = handle_, extents = std::move(extents), options](auto finish) {
                               handle->WriteList(extents, options, std::move(finish));
                             });
  }

  Result<FileAttributes> Stat(const CallOptions& options) override {
    return thread_.Wait<FileAttributes>([&](auto done) { handle_->Stat(options, std::move(done)); });
  }

  Result<void> Truncate(uint64_t size, const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(thread_.Wait<FileAttributes>(
        [&](auto done) { handle_->Truncate(size, /*grow_only=*/false, options, std::move(done)); }));
    return {};
  }

  Result<void> Sync(const CallOptions& options) override {
    return thread_.Wait<void>([&](auto done) { handle_->Sync(options, std::move(done)); });
  }

  Result<void> SetLock(FileLock lock, bool wait, const CallOptions& options) override {
    lock.owner = state_->lock_owner;
    if (lock.pid == 0) lock.pid = getpid();
    return thread_.Wait<void>([&](auto done) {
      if (lock.kind <= LockKind::kAppend) state_->used_lock_kinds.set(static_cast<size_t>(lock.kind));
      handle_->SetLock(lock, wait, options, std::move(done));
    });
  }

  Result<std::optional<FileLock>> TestLock(FileLock lock, const CallOptions& options) override {
    lock.owner = state_->lock_owner;
    return thread_.Wait<std::optional<FileLock>>(
        [&](auto done) { handle_->TestLock(lock, options, std::move(done)); });
  }

  FileStatistics GetStatistics() override {
    if (thread_.IsCurrent()) return handle_->GetStatistics();
    return thread_.Wait<FileStatistics>([&](auto done) { done(handle_->GetStatistics()); })
        .value_or(FileStatistics{});
  }

  Result<void> Close(const CallOptions& options) override {
    return thread_.Wait<void>([&](auto done) {
      is_close_requested_ = true;
      CloseFile(state_, options, std::move(done));
    });
  }

  void CloseAsync(Completion<void> done, const CallOptions& options) override {
    is_close_requested_ = true;
    thread_.StartAsync<void>(runtime_, std::move(done), [state = state_, options](auto finish) {
      CloseFile(state, options, std::move(finish));
    });
  }

  Result<std::vector<DataRange>> ListDataRanges(const CallOptions& options) override {
    std::vector<DataRange> ranges;
    while (true) {
      // The leader knows that the file is open only for the client of the file's own thread.
      const FindDataRangesRequest request{runtime_->caller(), FileId{GetInode()},
                                          ranges.empty() ? 0 : ranges.back().end};
      const Result<DataRangesReply> page = thread_.Wait<DataRangesReply>(
          [&](auto done) { thread_.core().CallMetadata(request, options, std::move(done)); });
      if (!page) return ForwardError(page);
      for (const ByteRange& range : page->ranges) {
        if (ranges.empty() || ranges.back().end != range.begin) ranges.push_back({range.begin});
        ranges.back().end = range.end;
      }
      if (page->ranges.size() < kMaxSegmentsPerRequest) return ranges;
    }
  }

 private:
  const std::shared_ptr<ClientRuntime> runtime_;
  ClientThread& thread_;
  const std::shared_ptr<FileHandle> handle_;
  const std::shared_ptr<FileState> state_;
  std::atomic<bool> is_close_requested_ = false;
};

}  // namespace

std::unique_ptr<File> CreateThreadedFile(std::shared_ptr<ClientRuntime> runtime, ClientThread& thread,
                                         std::shared_ptr<FileHandle> handle) {
  return std::make_unique<ThreadedFile>(std::move(runtime), thread, std::move(handle));
}

}  // namespace fairfs
