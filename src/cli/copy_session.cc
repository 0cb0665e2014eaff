#include "cli/copy_session.h"

#include <absl/strings/numbers.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <iostream>
#include <map>
#include <random>

#include "cli/allocation_failure.h"
#include "client/threaded_client.h"
#include "common/buffer.h"
#include "common/parse.h"

namespace fairfs {
namespace {

// A small file takes a few round trips, so many must be in progress.
constexpr uint32_t kFileThreadCount = 256;
constexpr uint64_t kMaxReservedBytes = 512 * kMiB;
// Suffices for files of up to kMaxSmallFileSize. A larger one has several buffers in flight.
constexpr size_t kCleanupReserveBytesPerThread = 8 * kMiB;
constexpr uint64_t kMaxSmallFileSize = kMiB;
constexpr Duration kProgressInterval = 200ms;

std::atomic<CancellationToken*> interruption_token = nullptr;

// The stacks must leave most of RLIMIT_AS and RLIMIT_DATA to the heap. They count towards both.
uint32_t ChooseFileThreadCount() {
  constexpr uint64_t kAddressSpaceDivisor = 8;
  rlimit address_space{};
  rlimit data{};
  pthread_attr_t attributes;
  if (getrlimit(RLIMIT_AS, &address_space) != 0 || getrlimit(RLIMIT_DATA, &data) != 0 ||
      pthread_getattr_default_np(&attributes) != 0)
    return kFileThreadCount;
  size_t stack_size = 0;
  pthread_attr_getstacksize(&attributes, &stack_size);
  pthread_attr_destroy(&attributes);
  const uint64_t limit_bytes = std::min(address_space.rlim_cur, data.rlim_cur);
  return std::clamp<uint64_t>(limit_bytes / kAddressSpaceDivisor / stack_size, 1, kFileThreadCount);
}

TimePoint GetSteadyTime() { return std::chrono::steady_clock::now(); }

void HandleInterruption(int) {
  if (CancellationToken* token = interruption_token) token->Cancel();
}

}  // namespace

Result<void> ResolveFailure(Error failure, const Result<bool>& is_renamed,
                            const std::string& temporary_path) {
  if (is_renamed && *is_renamed) return {};
  if (!is_renamed && ClassifyError(is_renamed.error().code) != ErrorClass::kPermanent)
    failure.message += fmt::format("; {} may remain", GetBaseName(temporary_path));
  return tl::unexpected(std::move(failure));
}

std::optional<std::string> ChooseDestination(const CopyArguments& arguments, bool is_destination_directory,
                                             bool is_source_directory) {
  const std::string name = GetBaseName(arguments.source);
  if (is_destination_directory)
    return JoinPath(arguments.destination, name == ".." || name.empty() ? "." : name);
  if (!is_source_directory && arguments.destination.ends_with('/')) return std::nullopt;
  return arguments.destination;
}

uint32_t GetKeptSetIdBits(const FileAttributes& source, const FileAttributes& copy) {
  return source.mode & ((source.uid == copy.uid ? S_ISUID : 0) | (source.gid == copy.gid ? S_ISGID : 0));
}

Result<bool> IsSameFile(Client& client, const LocalPath& local, const PathReference& remote,
                        bool follows_remote_symlink, const CallOptions& options) {
  const StatRequest request{.path = remote, .follow_symlink = follows_remote_symlink};
  const auto ignore_path_error = [](const auto& failure) -> Result<bool> {
    if (ClassifyError(failure.error().code) == ErrorClass::kPermanent) return false;
    return ForwardError(failure);
  };
  const Result<FileAttributes> before = GetRuntime(client).CallMetadata(request, options);
  if (!before) return ignore_path_error(before);
  struct stat status {};
  if (fstatat(local.directory, local.name.c_str(), &status, AT_EMPTY_PATH) != 0 ||
      status.st_ino != before->inode)
    return false;
  // Another file system may have that inode number. The change time may advance between the calls.
  const Result<FileAttributes> after = GetRuntime(client).CallMetadata(request, options);
  if (!after) return ignore_path_error(after);
  const FileTime change_time(std::chrono::seconds(status.st_ctim.tv_sec) +
                             std::chrono::nanoseconds(status.st_ctim.tv_nsec));
  return before->change_time <= change_time && change_time <= after->change_time;
}

std::optional<int> FindNamedDescriptor(const std::string& path) {
  namespace fs = std::filesystem;
  constexpr int kMaxSymlinkCount = 40;
  std::error_code error;
  fs::path current = fs::absolute(path, error);
  for (int count = 0; count < kMaxSymlinkCount && fs::is_symlink(current, error); ++count) {
    int descriptor = 0;
    const fs::path directory = fs::canonical(current.parent_path(), error);
    const fs::path process = fs::canonical("/proc/self", error);
    if (directory.filename() == "fd" &&
        (directory.parent_path() == process || directory.parent_path().parent_path() == process / "task") &&
        absl::SimpleAtoi(current.filename().native(), &descriptor)) {
      return descriptor;
    }
    current = current.parent_path() / fs::read_symlink(current, error);
  }
  return std::nullopt;
}

struct CopySession::Transfers {
  // Runs on `loop` for as long as the session exists.
  static void CheckPeriodically(EventLoop& loop, const std::weak_ptr<Transfers>& weak_transfers,
                                const std::shared_ptr<CancellationToken>& interruption) {
    const std::shared_ptr<Transfers> transfers = weak_transfers.lock();
    if (!transfers) return;
    const std::lock_guard lock(transfers->mutex);
    if (interruption->IsCancelled()) transfers->monitor.CancelAllTransfers();
    transfers->monitor.CancelStalledTransfers(GetSteadyTime());
    loop.ScheduleAfter(kDeadlineCheckInterval, [&loop, weak_transfers, interruption] {
      CheckPeriodically(loop, weak_transfers, interruption);
    });
  }

  std::mutex mutex;
  StallMonitor monitor{ClientOptions().timeout};
};

CopySession::CopySession(Client& client, bool keeps_access_times)
    : client_(client),
      options_{.cancellation = std::make_shared<CancellationToken>()},
      keeps_access_times_(keeps_access_times),
      transfers_(std::make_shared<Transfers>()),
      tasks_(ChooseFileThreadCount()),
      next_temporary_id_(uint64_t{std::random_device()()} << 32) {
  ClientThread& thread = GetRuntime(client).GetThread(0);
  thread.Run(
      [&loop = thread.loop(), transfers = std::weak_ptr(transfers_), interruption = options_.cancellation] {
        Transfers::CheckPeriodically(loop, transfers, interruption);
      });
  interruption_token = options_.cancellation.get();
  SetAllocationFailureCleanup(interruption_token);
  GrowCleanupReserve(ChooseFileThreadCount() * kCleanupReserveBytesPerThread);
  for (const int signal_number :
       {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGALRM, SIGUSR1, SIGUSR2, SIGXCPU, SIGXFSZ}) {
    struct sigaction action {};
    sigaction(signal_number, nullptr, &action);
    if (action.sa_handler == SIG_IGN && signal_number != SIGINT && signal_number != SIGTERM)
      continue;  // nohup
    std::signal(signal_number, HandleInterruption);
    handled_signals_.push_back(signal_number);
  }
  if (isatty(STDERR_FILENO) != 0) {
    progress_thread_ = std::jthread([this](const std::stop_token& stop) { ShowProgress(stop); });
  }
}

// The handlers stay: a signal must not change the exit status of a copy that is complete.
CopySession::~CopySession() {
  interruption_token = nullptr;
  SetAllocationFailureCleanup(nullptr);
}

void CopySession::RestoreSignalActions() {
  for (const int signal_number : handled_signals_) std::signal(signal_number, SIG_DFL);
}

Result<void> CopySession::CheckInterruption() const {
  if (options_.cancellation->IsCancelled())
    return MakeError(ErrorCode::kCancelled, "interrupted{}", GetAllocationFailure() ? "" : " by a signal");
  return {};
}

StallMonitor::Transfer CopySession::StartTransfer() const {
  const std::lock_guard lock(transfers_->mutex);
  StallMonitor::Transfer transfer = transfers_->monitor.StartTransfer(GetSteadyTime());
  if (options_.cancellation->IsCancelled()) transfer.cancellation->Cancel();
  return transfer;
}

void CopySession::EndTransfer(uint64_t id, Error* error) const {
  const std::lock_guard lock(transfers_->mutex);
  transfers_->monitor.EndTransfer(id, error, GetSteadyTime());
}

std::shared_ptr<void> CopySession::ReserveMemory(uint64_t file_size) {
  const uint64_t byte_count = std::min(file_size, kChunkThreadCount * kChunkSize);
  std::unique_lock lock(memory_mutex_);
  memory_released_.wait(lock, [&] { return reserved_bytes_ + byte_count <= kMaxReservedBytes; });
  reserved_bytes_ += byte_count;
  return {nullptr, [this, byte_count](void*) {
            const std::lock_guard release_lock(memory_mutex_);
            reserved_bytes_ -= byte_count;
            memory_released_.notify_all();
          }};
}

Result<void> CopySession::CopyChunks(File& file, uint64_t size, const std::vector<DataRange>& ranges,
                                     const std::function<Result<std::unique_ptr<File>>()>& open_handle,
                                     const ChunkCopier& copy_chunk) {
  // Numbers the chunks consecutively: each entry maps the first number of a run to its index in the file.
  std::map<uint64_t, uint64_t> first_chunks;
  uint64_t chunk_count = 0;
  uint64_t end_chunk = 0;
  for (const DataRange& range : ranges) {
    if (range.begin >= size) break;
    const uint64_t first_chunk = std::max(end_chunk, range.begin / kChunkSize);
    end_chunk = std::max(first_chunk, DivideRoundingUp(std::min(range.end, size), kChunkSize));
    first_chunks[chunk_count] = first_chunk;
    chunk_count += end_chunk - first_chunk;
  }
  if (size > kMaxSmallFileSize) GrowCleanupReserve(kMaxCleanupReserveBytes);
  std::atomic<uint64_t> next_number = 0;
  const auto copy_chunks = [&](File& handle) -> Result<void> {
    FAIRFS_RETURN_IF_ERROR(CheckInterruption());
    const Buffer buffer = Buffer::Allocate(std::min(size, kChunkSize));
    for (uint64_t number = next_number++; number < chunk_count; number = next_number++) {
      const auto& [first_number, first_chunk] = *std::prev(first_chunks.upper_bound(number));
      const uint64_t chunk = first_chunk + (number - first_number);
      const uint64_t length = std::min(kChunkSize, size - chunk * kChunkSize);
      Result<void> copied = CheckInterruption();
      if (copied) copied = copy_chunk(handle, chunk * kChunkSize, {buffer.data(), length});
      if (!copied) next_number = chunk_count;
      FAIRFS_RETURN_IF_ERROR(copied);
      byte_count_ += length;
    }
    return {};
  };
  if (chunk_count <= 1) {
    FAIRFS_RETURN_IF_ERROR(copy_chunks(file));
    return file.Close(options_);
  }

  std::vector<std::unique_ptr<File>> extra_handles;
  std::vector<File*> handles{&file};
  while (handles.size() < std::min<uint64_t>(kEventLoopCount, chunk_count / kChunkThreadCount)) {
    Result<std::unique_ptr<File>> handle = open_handle();
    if (!handle)
      break;  // The first handle suffices, and stays valid whatever happens to the names of the file.
    handles.push_back(extra_handles.emplace_back(std::move(*handle)).get());
  }
  ParallelTasks chunk_tasks(std::min(kChunkThreadCount, ChooseFileThreadCount()));
  const Result<void> copied = chunk_tasks.Run([&] {
    for (uint64_t index = 1; index < std::min<uint64_t>(kChunkThreadCount, chunk_count); ++index) {
      chunk_tasks.Add([&, index] { return copy_chunks(*handles[index % handles.size()]); });
    }
    return copy_chunks(file);
  });
  FAIRFS_RETURN_IF_ERROR(copied);
  for (File* handle : handles) FAIRFS_RETURN_IF_ERROR(handle->Close(options_));
  return {};
}

std::string CopySession::MakeTemporaryPath(const std::string& path) {
  return fmt::format("{}.fairfs-{:016x}.part", path.substr(0, path.rfind('/') + 1), next_temporary_id_++);
}

// Only a leader knows the outcome of an interrupted rename, and the exit status must tell it.
template <typename Request>
Result<typename Request::Reply> CopySession::CallForCleanup(const Request& request, bool waits_for_leader) {
  ClientRuntime& runtime = GetRuntime(client_);
  Result<typename Request::Reply> reply = runtime.CallMetadata(request, kCleanupOptions);
  if (reply || !waits_for_leader || ClassifyError(reply.error().code) == ErrorClass::kPermanent) return reply;
  std::call_once(leader_wait_flag_, [&] {
    RestoreSignalActions();
    std::cerr << "waiting for a metadata leader to tell whether the destination was replaced; another "
                 "signal ends the command\n";
  });
  return runtime.CallMetadata(request);
}

Result<bool> CopySession::RemoveTemporary(const PathReference& temporary, bool is_directory,
                                          const PathReference& destination,
                                          std::optional<FileId> renamed_id) {
  const bool waits_for_leader = renamed_id && !CheckInterruption();
  // Once `temporary` is gone, an abandoned rename has either taken effect or never will.
  const auto removed =
      CallForCleanup(RemoveRequest{.path = temporary, .is_directory = is_directory}, waits_for_leader);
  if (!removed && removed.error().code != ErrorCode::kNotFound) return ForwardError(removed);
  if (removed || !renamed_id) return false;
  const auto current = CallForCleanup(StatRequest{.path = destination}, waits_for_leader);
  return current && FileId{current->inode} == *renamed_id;
}

void CopySession::ShowProgress(const std::stop_token& stop) {
  const auto start_time = std::chrono::steady_clock::now();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  for (bool is_last = false; !is_last;) {
    is_last = stopped.wait_for(lock, stop, kProgressInterval, [&] { return stop.stop_requested(); });
    const double seconds = ConvertToSeconds(std::chrono::steady_clock::now() - start_time);
    std::cerr << fmt::format("\r{} files, {}, {}/s\033[K{}", file_count_.load(), FormatSize(byte_count_),
                             FormatSize(static_cast<uint64_t>(byte_count_ / seconds)), is_last ? "\n" : "");
  }
}

}  // namespace fairfs
