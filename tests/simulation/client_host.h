// A simulated client that records its operations in a history.
#pragma once

#include <map>

#include "client/client_core.h"
#include "history/operation_generator.h"
#include "simulation/simulated_host.h"

namespace fairfs {

// Longer than any sequence of faults, so an operation with this timeout must not time out.
inline constexpr Duration kLongTimeout = 10min;

PathReference MakeFilePath(uint32_t file);

struct ClientLoad {
  uint32_t concurrency = 2;
  Duration max_think_time = 100ms;
  double short_timeout_probability = 0;
  Duration max_short_timeout = 3s;
};

class ClientHost final : public SimulatedHost {
 public:
  ClientHost(SimulationContext& context, uint32_t index, History& history);
  ~ClientHost() override;

  // Opens the file first if this client has no handle for it. A kOpen always replaces the handle.
  OperationId Submit(
      Operation operation, Duration timeout = kLongTimeout, Task done = [] {});
  void CreateFile(uint32_t file, const std::optional<LayoutPolicy>& policy, Callback<void> done);
  void CloseFile(uint32_t file);
  // Returns the attributes from when `file` was last opened.
  const FileAttributes& GetAttributes(uint32_t file) const { return handles_.at(file)->GetAttributes(); }

  // Submits operations from `generator`, also after restarts, until StopLoad.
  void StartLoad(OperationGenerator& generator, const ClientLoad& load);
  void StopLoad() { generator_ = nullptr; }
  // Whether a process has ended while it may have had `file` open for writing.
  bool HasLostHandle(uint32_t file) const { return lost_files_.contains(file); }
  // Returns the operations of the running process that have not completed.
  const std::set<OperationId>& pending_operations() const { return pending_operations_; }

 private:
  struct Outcome {
    uint64_t size = 0;
    std::string_view data;
  };

  void StartComponents() override;
  void DestroyComponents() override;

  RequestContext MakeRequestContext() const;
  void OpenFile(OpenRequest request, uint32_t file, const CallOptions& options,
                Callback<std::shared_ptr<FileHandle>> done);
  void RunOperation(const Operation& operation, const CallOptions& options, Callback<Outcome> done);
  static void RunOnHandle(const Operation& operation, FileHandle& handle, const CallOptions& options,
                          Callback<Outcome> done);
  void ScheduleLoadOperation();

  const uint32_t index_;
  History& history_;
  OperationGenerator* generator_ = nullptr;
  ClientLoad load_;
  std::optional<ClientCore> core_;
  std::map<uint32_t, std::shared_ptr<FileHandle>> handles_;
  std::set<OperationId> pending_operations_;
  std::set<uint32_t> opened_files_;  // By the running process. A close or an open may be in flight.
  std::set<uint32_t> lost_files_;
};

}  // namespace fairfs
