// Sends the requests of one file's read-ahead, and measures each disk's rate.
#pragma once

#include <map>

#include "client/extent_table.h"
#include "client/layout_cache.h"
#include "common/lifetime.h"

namespace fairfs {

// Each request has one attempt, apart from deferrals. After a failure the owner destroys this object, which
// discards the outstanding replies, and leaves the recovery to ordinary reads.
class ExtentFetcher {
 public:
  struct DiskState {
    uint64_t in_flight_bytes = 0;
    TimePoint transfer_time;     // Of the last data, or of the first read since then.
    uint32_t request_count = 0;  // Of both kinds.
    TimePoint reply_time;        // Of the last reply, or of the first request since then.
    ObjectTarget last_target;
    bool is_probing = false;
    double recent_bytes = 0;  // Decaying sums over the time in which reads were in flight.
    double recent_seconds = 0;
  };

  // `on_progress` runs after each change of `table`, and may destroy this object.
  ExtentFetcher(ClientContext& context, std::shared_ptr<LayoutCache> layouts, ExtentTable& table,
                std::function<void(Result<void>)> on_progress);

  const std::map<DiskId, DiskState>& disks() const { return disks_; }
  // A moving average over the reads, including their deferrals.
  Duration mean_latency() const { return mean_latency_; }
  double mean_batch_bytes() const { return mean_batch_bytes_; }
  // Returns false if a disk with a request has stopped answering. A read may queue for long, so this sends a
  // probe to each disk that is late. Must be called periodically.
  bool ProbeDisks();

  // Inserts the extents of `range`, which lies in one segment, and then calls `done` and `on_progress`.
  void LocateRange(const std::shared_ptr<HandleState>& handle, ByteRange range, Task done);
  // Fills in the data of `batch` from `disk`. An application's read has waited `read_wait` for it.
  void FetchBatch(const std::shared_ptr<HandleState>& handle, DiskId disk,
                  const std::vector<ExtentTable::Entry>& batch, Duration read_wait);

 private:
  // Sets the epoch of `target`, and counts the request. Returns the address of its disk.
  const Address& BeginRequest(ObjectTarget& target);
  void SendLocateRequests(const std::shared_ptr<HandleState>& handle, uint32_t segment, ByteRange range,
                          Task done);
  void SendRead(const std::shared_ptr<HandleState>& handle, ReadExtentsRequest request, TimePoint start_time);
  void StoreReply(HandleState& handle, const ReadExtentsRequest& request, WithPayload<ReadReply> reply);
  void ReportProgress(Result<void> result);

  ClientContext& context_;
  const std::shared_ptr<LayoutCache> layouts_;
  ExtentTable& table_;
  const std::function<void(Result<void>)> on_progress_;
  std::map<DiskId, DiskState> disks_;
  Duration mean_latency_{};
  double mean_batch_bytes_ = 0;
  int batch_count_ = 0;  // That `mean_batch_bytes_` covers.
  Lifetime lifetime_;
};

}  // namespace fairfs
