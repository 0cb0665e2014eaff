// The leader's view of the state: the store, overlaid with the batches that have not reached it yet.
#pragma once

#include <deque>
#include <map>

#include "common/lifetime.h"
#include "metadata/log_replica.h"
#include "metadata/pending_writes.h"
#include "metadata/schema.h"
#include "metadata/value_cache.h"

namespace fairfs {

// Keys with their new values, or with none for deletions. A later element overrides an earlier one.
using WriteSet = std::vector<std::pair<std::string, std::optional<std::string>>>;
inline constexpr size_t kUsualWriteCount = 12;  // Of one transaction.

// Writes collect in the open batch while the previous batch is being appended to the log, so batches grow
// with the load. Batches are numbered from 1. Exists for one term.
class SpeculativeState {
 public:
  // Receives each batch's committed writes to tables with IsObserved, before the callbacks that wait for it.
  using CommitObserver = absl::AnyInvocable<void(const WriteSet&)>;

  SpeculativeState(Executor& executor, LogReplica& replica, KeyValueStore& store, size_t cache_bytes,
                   CommitObserver observer);

  // `observer` receives the writes of each transaction when they become visible, before they commit.
  void SetMergeObserver(CommitObserver observer) { merge_observer_ = std::move(observer); }
  // `observer` receives the key of each Get.
  void SetReadObserver(absl::AnyInvocable<void(std::string_view)> observer) {
    read_observer_ = std::move(observer);
  }

  Executor& executor() { return executor_; }
  uint64_t GetOpenBatch() const { return batches_.back().number; }
  uint64_t committed_batch() const { return committed_batch_; }
  // The bytes of the batches that have not reached the store.
  size_t GetPendingBytes() const { return pending_bytes_; }

  // Returns nullopt if the value is only in the store and `may_block` is false. The view is valid until
  // the next call. It omits the batches after `max_batch`, which must not be below committed_batch().
  Result<std::optional<ValueView>> Get(std::string_view key, bool may_block, uint64_t max_batch = UINT64_MAX);
  // Reads `key` in the background, so that a later Get is unlikely to block, and then runs `done`.
  void Prefetch(std::string key, Task done);
  // `writes` overrides all batches. Raises `required_batch` to the last batch that changed the range.
  Result<std::vector<KeyValue>> Scan(KeyRange range, size_t max_count, ScanOrder order,
                                     const WriteSet& writes, uint64_t& required_batch);

  // Moves `writes` to the open batch, which stays open until the current task ends. Returns their size.
  size_t Merge(WriteSet& writes);

  // While set, Merge and WaitUntilConfirmed start an append only after kMaxDeferralTime. Only one append is
  // in flight at a time, so starting it at once would delay the client's next request.
  void SetDeferring(bool is_deferring) { is_deferring_ = is_deferring; }

  // Returns whether a result that was just computed from `required_batch` and earlier ones is linearizable.
  bool IsConfirmed(uint64_t required_batch) const {
    return required_batch <= committed_batch_ && replica_.HasLease();
  }
  // Invokes `done` when that holds, or with kOutcomeUnknown from FailWaiters.
  void WaitUntilConfirmed(uint64_t required_batch, Callback<void> done);
  void FailWaiters();

  // Stops this server: the state is damaged.
  void ReportDamage(const Error& error);

 private:
  struct Batch {
    uint64_t number = 0;
    WriteSet observed_writes;
    size_t byte_count = 0;
    bool is_due = false;
    bool has_deferral_timer = false;
    std::vector<Callback<void>> waiters;
  };

  struct PrefetchBatch {
    std::vector<std::string> keys;
    std::vector<Task> callbacks;
  };

  Batch& GetBatch(uint64_t number) { return batches_[number - batches_.front().number]; }
  void StartPrefetch();
  void RequestAppend();
  void ScheduleAppend();
  void AppendOpenBatch();
  void HandleCommit();
  void RetireBatch();

  Executor& executor_;
  LogReplica& replica_;
  KeyValueStore& store_;
  CommitObserver observer_;
  CommitObserver merge_observer_;
  absl::AnyInvocable<void(std::string_view)> read_observer_;
  PendingWrites pending_writes_;                // Has the same batches as `batches_`.
  ValueCache cache_;                            // May lack the writes in `pending_writes_`.
  std::optional<std::string> last_read_value_;  // Backs the result of a blocking Get.
  PrefetchBatch next_prefetch_;

  std::deque<Batch> batches_;  // Never empty; the last one is open.
  size_t pending_bytes_ = 0;
  uint64_t committed_batch_ = 0;
  bool is_appending_ = false;  // Also while the append is scheduled.
  bool is_deferring_ = false;
  bool is_damaged_ = false;
  Lifetime lifetime_;
};

}  // namespace fairfs
