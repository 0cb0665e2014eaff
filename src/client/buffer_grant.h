// The leader's permission for one handle of a mount to buffer writes. See metadata/buffer_grants.h.
#pragma once

#include <memory>
#include <vector>

#include "client/handle_state.h"

namespace fairfs {

// Another client's open waits for the release of the grant, or for the expiry of this client's session. So
// the grant certainly holds for some time after each confirmation by the leader.
class BufferGrant : public std::enable_shared_from_this<BufferGrant> {
 public:
  // `request_time` is when the request that brought the grant was first sent, if that is known.
  BufferGrant(ClientContext& context, std::shared_ptr<HandleState> handle, uint64_t number,
              std::optional<TimePoint> request_time)
      : context_(context), handle_(std::move(handle)), number_(number), confirmation_time_(request_time) {}

  uint64_t number() const { return number_; }
  bool is_revoked() const { return is_revoked_; }
  // Returns whether a new write may be buffered, and renews the confirmation in the background.
  bool AdmitWrite();
  // Whether no other client can have written the file since the grant.
  bool IsConfirmed() const;
  // Invokes `done` once IsConfirmed holds, or with an error if the grant is lost.
  void WaitUntilConfirmed(Callback<void> done);

  // Admits no further write. Returns false if an earlier call is still waiting for its Release.
  bool Revoke();
  // The buffered writes must have ended.
  void Release();
  void DiscardWaiters() { waiters_.clear(); }

 private:
  bool IsConfirmedWithin(Duration age) const;
  void RequestConfirmation();

  ClientContext& context_;
  const std::shared_ptr<HandleState> handle_;
  const uint64_t number_;
  std::optional<TimePoint> confirmation_time_;
  bool is_confirming_ = false;
  bool is_revoked_ = false;
  bool is_releasing_ = false;
  std::vector<Callback<void>> waiters_;
};

}  // namespace fairfs
