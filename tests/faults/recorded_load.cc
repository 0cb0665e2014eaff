#include "faults/recorded_load.h"

#include <algorithm>

#include "history/checker.h"

namespace fairfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint32_t kClientCount = 4;
constexpr uint32_t kWorkerCount = 10;
constexpr uint32_t kBulkWorkerCount = 2;
constexpr uint32_t kSmallFileCount = 64;
constexpr uint32_t kBulkFile = kSmallFileCount;
constexpr uint64_t kBulkFileSize = 24 * kMiB;
constexpr Duration kOperationTimeout = 2min;

OperationMix BuildMix() {
  // A truncation erases the evidence of a lost write, so they are rare.
  return {.weights = {200, 20'000, 20'000, 1000, 20, 4},
          .live_file_count = 3,
          .file_count = kSmallFileCount,
          .hot_offsets = {0, kAtomicUnitSize, kMiB, kMiB + kAtomicUnitSize, kMiB + 2 * kAtomicUnitSize, kGiB},
          .hot_range = 32 * kKiB,
          .max_length = 32 * kKiB};
}

Operation DrawBulkOperation(Random& random) {
  const uint64_t length = AlignUp(random.DrawLogarithmic(kAtomicUnitSize, kMiB), kWordSize);
  return {.kind = random.DrawChance(0.5) ? OperationKind::kWrite : OperationKind::kRead,
          .file = kBulkFile,
          .offset = AlignDown(random.DrawBelow(kBulkFileSize - length), kWordSize),
          .length = length};
}

std::string GetPath(uint32_t file) { return fmt::format("/file{}", file); }

}  // namespace

RecordedLoad::RecordedLoad(std::string config_path, uint64_t seed)
    : config_path_(std::move(config_path)), seed_(seed), generator_(BuildMix(), seed) {}

Result<Client*> RecordedLoad::ConnectClient() {
  Result<std::unique_ptr<Client>> client = Client::Connect({.config_path = config_path_,
                                                            .job = fmt::format("job{}", clients_.size()),
                                                            .timeout = kOperationTimeout});
  FAIRFS_RETURN_IF_ERROR(client);
  return clients_.emplace_back(std::move(*client)).get();
}

Result<void> RecordedLoad::Start() {
  while (clients_.size() < kClientCount) FAIRFS_RETURN_IF_ERROR(ConnectClient());
  for (uint32_t file = 0; file <= kBulkFile; ++file) {
    FAIRFS_RETURN_IF_ERROR(
        clients_.front()->Open(GetPath(file), {.write = true, .create = true, .exclusive = true}));
  }
  for (uint32_t index = 0; index < kWorkerCount; ++index) {
    threads_.emplace_back([this, index, &client = *clients_[index % kClientCount]] {
      RunWorker({client, index});
    });
  }
  return {};
}

void RecordedLoad::Stop() {
  is_stopping_ = true;
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
}

Result<void> RecordedLoad::ReadBack() {
  const Result<Client*> client = ConnectClient();
  FAIRFS_RETURN_IF_ERROR(client);
  Worker worker{**client, kWorkerCount};
  for (const Operation& read : generator_.ListFinalReads()) RecordOperation(worker, read);
  RecordOperation(worker, {.kind = OperationKind::kRead, .file = kBulkFile, .length = kBulkFileSize});
  return {};
}

void RecordedLoad::WaitForStartedOperations() {
  std::unique_lock lock(mutex_);
  const OperationId last_id = history_.operations().size();
  while (!pending_operations_.empty() && *pending_operations_.begin() <= last_id) {
    lock.unlock();
    std::this_thread::sleep_for(10ms);
    lock.lock();
  }
}

Operation RecordedLoad::FindSlowestOperation(TimePoint begin, TimePoint end) const {
  Operation slowest{.end_time = TimePoint()};
  for (const Operation& operation : history_.operations()) {
    if (operation.start_time > end) break;
    if (operation.end_time >= begin && operation.GetLatency() > slowest.GetLatency()) slowest = operation;
  }
  return slowest;
}

void RecordedLoad::RunWorker(Worker worker) {
  Random random(seed_ * kWorkerCount + worker.index);
  const bool is_bulk = worker.index < kBulkWorkerCount;
  while (!is_stopping_) {
    std::unique_lock lock(mutex_);
    const Operation operation = is_bulk ? DrawBulkOperation(random) : generator_.DrawOperation(worker.index);
    lock.unlock();
    RecordOperation(worker, operation);
    std::this_thread::sleep_for(random.DrawDuration(10us, is_bulk ? 50ms : 20ms));
  }
}

void RecordedLoad::RecordOperation(Worker& worker, Operation operation) {
  operation.client = worker.index;
  operation.is_timeout_long = true;
  std::unique_lock lock(mutex_);
  operation.id = history_.Begin(operation, Clock::now());
  pending_operations_.insert(operation.id);
  lock.unlock();

  // Not zeros, which would hide a read that leaves part of its buffer unchanged.
  std::string data(operation.length, '\x55');
  if (operation.kind == OperationKind::kWrite) FillWriteData(operation.id, operation.offset, data);
  const Result<uint64_t> result = RunOperation(worker, operation, data);

  lock.lock();
  pending_operations_.erase(operation.id);
  if (!result) {
    history_.Fail(operation.id, Clock::now(), result.error());
  } else if (operation.kind == OperationKind::kRead) {
    FAIRFS_CHECK(*result <= data.size());
    history_.CompleteRead(operation.id, Clock::now(), std::string_view(data).substr(0, *result));
  } else {
    history_.Complete(operation.id, Clock::now(), *result);
  }
}

Result<uint64_t> RecordedLoad::RunOperation(Worker& worker, const Operation& operation,
                                            std::span<char> data) {
  if (operation.kind == OperationKind::kUnlink) {
    FAIRFS_RETURN_IF_ERROR(worker.client.Unlink(GetPath(operation.file)));
    return 0;
  }
  std::unique_ptr<File>& file = worker.files[operation.file];
  if (operation.kind == OperationKind::kOpen) file.reset();
  if (!file) {
    Result<std::unique_ptr<File>> opened = worker.client.Open(GetPath(operation.file), {.write = true});
    FAIRFS_RETURN_IF_ERROR(opened);
    file = std::move(*opened);
  }
  if (operation.kind == OperationKind::kRead) return file->Read(operation.offset, data);
  if (operation.kind == OperationKind::kWrite) FAIRFS_RETURN_IF_ERROR(file->Write(operation.offset, data));
  if (operation.kind == OperationKind::kTruncate) FAIRFS_RETURN_IF_ERROR(file->Truncate(operation.offset));
  if (operation.kind != OperationKind::kGetSize) return 0;
  const Result<FileAttributes> attributes = file->Stat();
  FAIRFS_RETURN_IF_ERROR(attributes);
  return attributes->size;
}

}  // namespace fairfs
