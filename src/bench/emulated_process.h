// One application process, driven by the callbacks of its client and its job's timers.
#pragma once

#include <deque>

#include "bench/file_contents.h"
#include "bench/file_opener.h"
#include "bench/file_series.h"
#include "bench/trace.h"
#include "common/buffer.h"

namespace fairfs {

// Has its own buffers and file handles, and therefore its own service notes. Thread-safe.
class EmulatedProcess {
 public:
  EmulatedProcess(JobContext& job, FileOpener& opener, FileSeries& series, uint32_t index);

  // Opens the file with `file_index`, unless it is open or being opened.
  void OpenFile(uint32_t file_index);
  // Issues requests, from the job's start time until its schedule ends.
  void Start();
  void CloseFiles();

  // Whether no request, open or close is in progress.
  bool IsIdle() const;
  // Whether a preparation process has written its whole part of the file.
  bool IsFinished() const;

  // These require that the process is idle and that its job has stopped.
  const std::deque<TraceRow>& rows() const { return rows_; }
  size_t CountUnissuedArrivals() const;

 private:
  // Holds one outstanding request. Only one thread at a time works on a slot.
  struct Slot {
    Buffer buffer;
    PlannedRequest request;
    ContentsId contents;
    OverwriteHistory::ReadSnapshot snapshot;
    Duration start_time{};
    bool has_arrival = false;  // An open-loop arrival has been claimed and not yet issued.
  };

  struct Handle {
    std::unique_ptr<BenchmarkFile> file;
    bool is_opening = false;
    std::vector<Slot*> waiters;
    uint64_t completed_count = 0;
  };

  // The stages of a request, in order.
  void PlanRequest(Slot& slot);
  void WaitForStartTime(Slot& slot);
  void BeginRequest(Slot& slot);
  void IssueRequest(Slot& slot, BenchmarkFile& file);
  void CompleteRequest(Slot& slot, Duration end_time, TraceStatus status);

  void HandleOpen(uint32_t file_index, Result<std::unique_ptr<BenchmarkFile>> file);
  void HandleRead(Slot& slot, const Result<size_t>& length);
  void HandleError(Slot& slot, const Error& error);
  void RecordWrite(const Slot& slot);
  void CloseFile(uint32_t file_index);
  void EndOperation();
  Duration GetRunTime() const { return GetMonotonicTime() - job_.start_time; }

  JobContext& job_;
  FileOpener& opener_;
  FileSeries& series_;
  const uint32_t index_;
  std::vector<Slot> slots_;

  mutable std::mutex mutex_;
  RequestGenerator generator_;
  SplitMixRandom random_;
  std::map<uint32_t, Handle> handles_;
  uint32_t opened_file_end_ = 0;  // An open has been attempted for every file below this index.
  uint32_t pending_count_ = 0;    // Requests, opens and closes.
  bool is_finished_ = false;
  std::deque<TraceRow> rows_;
};

}  // namespace fairfs
