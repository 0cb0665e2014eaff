// Keeps the client's metadata session alive while it has open handles.
#pragma once

#include <map>
#include <memory>

#include "client/metadata_client.h"
#include "protocol/file_messages.h"

namespace fairfs {

class HandleState;

// How long after sending a request that is answered a client may rely on its session.
constexpr Duration ComputeSessionLease(Duration interval) {
  return SubtractClockDrift(ComputeSessionTimeout(interval));
}

class Session {
 public:
  Session(Executor& executor, MetadataClient& metadata) : executor_(executor), metadata_(metadata) {}

  // Until it is removed, `handle` is reopened if the session expires, and its capability is renewed.
  // Returns the key for RemoveHandle.
  uint64_t AddHandle(std::shared_ptr<HandleState> handle);
  void RemoveHandle(uint64_t key) { handles_.erase(key); }
  void DiscardWaiters();
  size_t GetHandleCount() const { return handles_.size(); }
  // For a new lease epoch: checks the handles that write or have locks, if the session may have expired.
  void CheckHandles();
  // With `has_leases`, tells the leader also if no session has started.
  void Close(bool has_leases, const Deadline& deadline, Callback<void> done);

 private:
  void ScheduleKeepAlive();
  void SendKeepAlive();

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
};

}  // namespace fairfs
