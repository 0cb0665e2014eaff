#include "bench/file_opener.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/file_descriptor.h"
#include "common/thread_pool.h"

namespace fairfs {
namespace {

class LibraryFile final : public BenchmarkFile {
 public:
  explicit LibraryFile(std::unique_ptr<File> file) : file_(std::move(file)) {}

  uint64_t GetInode() const override { return file_->GetInode(); }
  FileStatistics GetStatistics() const override { return file_->GetStatistics(); }
  void ReadAsync(uint64_t offset, std::span<char> data, Completion<size_t> done) override {
    file_->ReadAsync(offset, data, std::move(done));
  }
  void WriteAsync(uint64_t offset, std::span<const char> data, Completion<void> done) override {
    file_->WriteAsync(offset, data, std::move(done));
  }
  void CloseAsync(Completion<void> done) override { file_->CloseAsync(std::move(done)); }

 private:
  std::unique_ptr<File> file_;
};

class LibraryOpener final : public FileOpener {
 public:
  explicit LibraryOpener(std::unique_ptr<Client> client) : client_(std::move(client)) {}

  void OpenAsync(const std::string& path, const OpenOptions& options,
                 Completion<std::unique_ptr<BenchmarkFile>> done) override {
    client_->OpenAsync(path, options, [done = std::move(done)](Result<std::unique_ptr<File>> file) {
      if (!file) return done(ForwardError(file));
      done(std::make_unique<LibraryFile>(std::move(*file)));
    });
  }

 private:
  std::unique_ptr<Client> client_;
};

class MountedFile final : public BenchmarkFile {
 public:
  MountedFile(ThreadPool& threads, FileDescriptor descriptor, uint64_t inode)
      : threads_(threads), descriptor_(std::move(descriptor)), inode_(inode) {}

  uint64_t GetInode() const override { return inode_; }
  FileStatistics GetStatistics() const override { return {}; }

  void ReadAsync(uint64_t offset, std::span<char> data, Completion<size_t> done) override {
    StartTransfer([this, offset, data, done = std::move(done)] {
      const ssize_t length = pread(descriptor_.get(), data.data(), data.size(), static_cast<off_t>(offset));
      done(length < 0 ? MakeSystemError(errno, "pread") : Result<size_t>(length));
    });
  }

  void WriteAsync(uint64_t offset, std::span<const char> data, Completion<void> done) override {
    StartTransfer([this, offset, data, done = std::move(done)] {
      const ssize_t length = pwrite(descriptor_.get(), data.data(), data.size(), static_cast<off_t>(offset));
      done(length == std::ssize(data) ? Result<void>() : MakeSystemError(length < 0 ? errno : EIO, "pwrite"));
    });
  }

  void CloseAsync(Completion<void> done) override {
    threads_.Post([this, done = std::move(done)] {
      done(close(descriptor_.Release()) == 0 ? Result<void>() : MakeSystemError(errno, "close"));
    });
  }

 private:
  // A transfer that a completion starts follows on that thread, as in a program that calls write in a loop.
  void StartTransfer(Task transfer) {
    if (current_threads == &threads_ && !next_transfer) {
      next_transfer = std::move(transfer);
      return;
    }
    threads_.Post([threads = &threads_, transfer = std::move(transfer)]() mutable {
      current_threads = threads;
      for (; transfer; transfer = std::exchange(next_transfer, nullptr)) transfer();
      current_threads = nullptr;
    });
  }

  static inline thread_local const ThreadPool* current_threads = nullptr;
  static inline thread_local Task next_transfer;

  ThreadPool& threads_;
  FileDescriptor descriptor_;
  const uint64_t inode_;
};

class MountOpener final : public FileOpener {
 public:
  MountOpener(std::string directory, size_t thread_count)
      : directory_(std::move(directory)), threads_(thread_count) {}

  void OpenAsync(const std::string& path, const OpenOptions& options,
                 Completion<std::unique_ptr<BenchmarkFile>> done) override {
    const int access_mode = !options.write ? O_RDONLY : options.read ? O_RDWR : O_WRONLY;
    const int flags = access_mode | O_CLOEXEC | (options.create ? O_CREAT : 0);
    threads_.Post([this, path = directory_ + path, flags, mode = options.mode, done = std::move(done)] {
      FileDescriptor descriptor(open(path.c_str(), flags, mode));
      struct statx status {};
      if (!descriptor ||
          statx(descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0)
        return done(MakeSystemError(errno, "cannot open " + path));
      done(std::make_unique<MountedFile>(threads_, std::move(descriptor), status.stx_ino));
    });
  }

 private:
  const std::string directory_;
  ThreadPool threads_;
};

}  // namespace

std::unique_ptr<FileOpener> CreateLibraryOpener(std::unique_ptr<Client> client) {
  return std::make_unique<LibraryOpener>(std::move(client));
}

std::unique_ptr<FileOpener> CreateMountOpener(std::string mount_directory, size_t thread_count) {
  return std::make_unique<MountOpener>(std::move(mount_directory), thread_count);
}

}  // namespace fairfs
