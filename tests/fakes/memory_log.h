// A ConsensusLog in memory, for tests and the simulator.
#pragma once

#include <deque>

#include "common/executor.h"
#include "metadata/consensus_log.h"

namespace fairfs {

// The contents, which all servers share and which survive their crashes.
struct MemoryLogState {
  LogHead head;
  uint64_t trimmed_index = 0;
  std::deque<LogEntry> entries;
  size_t byte_count = 0;  // Of `entries`.
  size_t quota_bytes = SIZE_MAX;
  bool is_out_of_space = false;
};

// One server's connection. The fields may be changed at any time to inject faults.
struct MemoryLogOptions {
  Duration delay = 500us;       // In each direction.
  double loss_probability = 0;  // For each request and each reply; 1 disconnects the server.
  Duration timeout = 500ms;
};

class MemoryLog final : public ConsensusLog {
 public:
  MemoryLog(Executor& executor, MemoryLogState& state) : executor_(executor), state_(state) {}

  MemoryLogOptions& options() { return options_; }

  void Append(const LogHead& expected, const LogHead& next, std::string entry, Callback<bool> done) override;
  void Read(uint64_t first_index, Callback<LogPage> done) override;
  void Trim(uint64_t index, Callback<void> done) override;
  void Inspect(Callback<LogHealth> done) override;
  void ReclaimSpace(Callback<void> done) override;
  // Unlike a real server, forgets the mark when it restarts.
  LogMark GetWitnessedMark() const override { return witnessed_; }
  void StoreWitnessedMark(LogMark mark, Callback<void> done) override {
    if (mark.index > witnessed_.index) witnessed_ = mark;
    executor_.Post([done = std::move(done)]() mutable { done({}); });
  }

 private:
  template <typename T>
  void Call(absl::AnyInvocable<Result<T>()> operation, Callback<T> done);
  bool IsLost();
  void RecordHead();

  Executor& executor_;
  MemoryLogState& state_;
  MemoryLogOptions options_;
  LogMark witnessed_;
};

}  // namespace fairfs
