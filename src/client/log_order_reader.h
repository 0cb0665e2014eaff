// Reads ahead for the sequential readers of one file, in order of disk address.
#pragma once

#include <list>
#include <map>
#include <set>

#include "client/extent_fetcher.h"

namespace fairfs {

struct HandleAccess;

// Ranks that write small interleaved pieces drift apart, so each region of their file is scattered over the
// logs. Fetching a region in file order costs a seek for each piece, and a server's cache is too small to
// reorder many regions. This class asks the disks where the next extents of all of the client's streams lie.
// If they are dense, it fetches each required extent together with its neighbours in the log, and keeps those
// under a kContents lease until they are read. Ordinary reads serve whatever it cannot, so it returns no
// error of its own. See journal/restart-reads.md.
class LogOrderReader {
 public:
  using ReadCallback = Callback<std::vector<size_t>>;

  LogOrderReader(ClientContext& context, std::shared_ptr<LayoutCache> layouts, FileId file);
  ~LogOrderReader();

  // Records a read of `extent`, from a file that had `file_size` bytes when the handle was opened. Returns
  // true if it has taken `done` and will complete the read.
  bool TryRead(const HandleAccess& access, const ReadExtent& extent, uint64_t file_size,
               const Deadline& deadline, ReadCallback& done);
  void RemoveHandle(const HandleState& handle);
  // Discards all state without invoking any callback.
  void DiscardWaiters();

 private:
  struct PendingRead;

  // The current run of consecutive reads of one handle.
  struct Stream {
    std::shared_ptr<HandleState> handle;
    uint64_t begin = 0;
    uint64_t position = 0;                    // The end of the last read.
    uint64_t confirmed_bytes = 0;             // The length of the run without its last read.
    std::optional<uint64_t> previous_length;  // Of the previous run; zero if that was one read.
    bool is_active = false;                   // The run is likely to continue.
    uint64_t located_end = 0;
    uint64_t limit = 0;  // Where the run is expected to end.
    bool is_locating = false;
    uint64_t run_number = 0;
    std::multiset<uint64_t> cursors;  // Of its pending reads.
    double recent_bytes = 0;          // A decaying sum of the lengths of its reads, as of `access_time`.
    TimePoint access_time;

    // Returns the first offset that has not been delivered.
    uint64_t GetCursor() const { return cursors.empty() ? position : *cursors.begin(); }
  };

  enum class State : uint8_t { kOff, kLocating, kAcquiring, kFetching };

  void RecordRead(Stream& stream, const ReadExtent& extent);
  bool HasSmallUnits(uint64_t offset) const;
  void UpdateLimits();
  void Start();
  // Drops all data, passes the pending reads on, and delays the next start.
  void Stop();
  void HandleProgress(const Result<void>& result);
  void AcquireLease();
  void LocateAhead(Stream& stream);
  bool IsCongested() const;
  void FetchBatches();
  bool FetchBatch(DiskId disk, const ExtentFetcher::DiskState& state);
  // Copies the data that has arrived. Returns true if the read needs no more of it.
  bool AdvanceRead(PendingRead& read);
  void CompleteRead(PendingRead read);
  void ScheduleCheck();
  void CheckProgress();
  void DiscardUnusedExtents();

  ClientContext& context_;
  const std::shared_ptr<LayoutCache> layouts_;
  const FileId file_;
  uint64_t file_size_ = 0;
  std::map<uint64_t, Stream>
      streams_;  // By a key that `stream_keys_` assigns, so the order is deterministic.
  absl::flat_hash_map<const HandleState*, uint64_t> stream_keys_;
  uint64_t last_key_ = 0;
  uint64_t last_run_number_ = 0;
  size_t active_count_ = 0;
  State state_ = State::kOff;
  uint64_t start_count_ = 0;
  TimePoint start_time_;
  TimePoint progress_time_;  // When a read last had no reason to wait for the metadata servers.
  TimePoint retry_time_;
  Duration retry_delay_;
  TimePoint discard_time_;
  bool is_check_scheduled_ = false;
  ExtentTable table_;
  std::unique_ptr<ExtentFetcher> fetcher_;  // Null in kOff.
  std::unique_ptr<ContentsLeases::Lease> lease_;
  std::list<PendingRead> reads_;  // In order of arrival.
  Lifetime lifetime_;
};

}  // namespace fairfs
