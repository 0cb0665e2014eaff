// Threads that use a cluster through the public library and record a history.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "fairfs/client.h"
#include "history/operation_generator.h"

namespace fairfs {

// Most threads make small conflicting accesses to a few files. The others keep the disks busy with large
// accesses to one more file.
class RecordedLoad {
 public:
  RecordedLoad(std::string config_path, uint64_t seed);
  ~RecordedLoad() { Stop(); }

  // Creates the files and starts the threads.
  Result<void> Start();
  // Waits for the operations in progress.
  void Stop();
  // After Stop, reads everything that can have been written, through a new client.
  Result<void> ReadBack();

  // Returns once every operation that began before this call has ended.
  void WaitForStartedOperations();
  // The following need the load to be stopped.
  const History& history() const { return history_; }
  // Returns the slowest of the operations that were in progress during [begin, end].
  Operation FindSlowestOperation(TimePoint begin, TimePoint end) const;

 private:
  struct Worker {
    Client& client;
    uint32_t index = 0;
    std::map<uint32_t, std::unique_ptr<File>> files;
  };

  Result<Client*> ConnectClient();
  void RunWorker(Worker worker);
  void RecordOperation(Worker& worker, Operation operation);
  // Returns the length of a read or the size of the file.
  static Result<uint64_t> RunOperation(Worker& worker, const Operation& operation, std::span<char> data);

  const std::string config_path_;
  const uint64_t seed_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<std::thread> threads_;
  std::atomic<bool> is_stopping_ = false;

  std::mutex mutex_;  // Guards the following while the threads run.
  OperationGenerator generator_;
  History history_;
  std::set<OperationId> pending_operations_;
};

}  // namespace fairfs
