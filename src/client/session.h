// Keeps the client's metadata session alive while it has open handles, or may get unlogged ones.
#pragma once

#include <map>
#include <memory>

#include "client/leader_clock.h"
#include "client/metadata_client.h"
#include "protocol/file_messages.h"

namespace fairfs {

class HandleState;
struct ClientContext;

// How long after sending a request that is answered a client may rely on its session.
constexpr Duration ComputeSessionLease(Duration interval) {
  return SubtractClockDrift(ComputeSessionTimeout(interval));
}

class Session {
 public:
  explicit Session(ClientContext& context);

  // Until it is removed, `handle` is reopened if the session expires, and its capability is renewed.
  // Returns the key for RemoveHandle.
  uint64_t AddHandle(std::shared_ptr<HandleState> handle);
  void RemoveHandle(uint64_t key) { handles_.erase(key); }
  void DiscardWaiters();
  size_t GetHandleCount() const { return handles_.size(); }
  // See OpenRequest::accepts_unlogged_handle. From now on the session is kept alive also without handles.
  void AcceptUnloggedHandles();
  bool accepts_unlogged_handles() const { return accepts_unlogged_handles_; }
  // The number of distinct HandleRecalls that have arrived.
  uint64_t recall_count() const { return recall_count_; }
  // For a new lease epoch: checks the handles that write or have locks, if the session may have expired.
  void CheckHandles();
  // With `has_leases`, tells the leader also if no session has started.
  void Close(bool has_leases, const Deadline& deadline, Callback<void> done);

 private:
  void ScheduleKeepAlive();
  bool NeedsKeepAlives() const { return !handles_.empty() || accepts_unlogged_handles_; }
  void SendKeepAlive();
  // Starts to replace the unlogged handles that `recall_` names. Returns true if there are none.
  bool ReplaceRecalledHandles();
  void CorrectClock(HandleState& handle);
  void RecordLeaderState(TimePoint send_time, const KeepAliveReply& reply);

  ClientContext& context_;
  Executor& executor_;
  MetadataClient& metadata_;
  uint64_t last_key_ = 0;
  std::map<uint64_t, std::shared_ptr<HandleState>> handles_;
  uint32_t expiry_count_ = 0;
  // The leader may have forgotten the session while it had no handle, so an equal count proves nothing.
  bool may_count_have_restarted_ = false;
  TimePoint contact_time_;  // When the last answered keep-alive was sent, or the first handle was added.
  Duration interval_ = kKeepAliveInterval;
  bool is_keep_alive_pending_ = false;
  ReportClockSample clock_sample_;
  bool is_sampling_clock_ = false;
  bool accepts_unlogged_handles_ = false;
  HandleRecall recall_;  // From the last keep-alive reply.
  uint64_t recall_count_ = 0;
};

}  // namespace fairfs
