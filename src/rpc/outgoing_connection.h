// The calling side of a TCP connection.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "rpc/address_resolver.h"
#include "rpc/connection.h"
#include "rpc/socket.h"

namespace fairfs {

// Closes other connections of the transport. Returns the error to report if it has freed no descriptor.
using DescriptorReclaimer = absl::AnyInvocable<Result<void>(const Error& shortage)>;

// Multiplexes calls to one address. A connection on which a call times out with no byte received since
// its start is *retired*: it takes no new calls, and closes when its remaining calls have ended. If bytes
// arrive before that, its link was only slow, and its owner may use it again.
class OutgoingConnection final : public Connection {
 public:
  // `on_closed` runs before the pending calls fail. `try_reuse` returns whether a retired connection that has
  // received bytes takes calls again.
  OutgoingConnection(Reactor& reactor, const TransportOptions& options, AddressResolver& resolver,
                     Address address, DescriptorReclaimer reclaim_descriptors, Task on_closed,
                     absl::AnyInvocable<bool()> try_reuse);
  ~OutgoingConnection() override;

  void Start();
  bool AcceptsCalls() const { return !is_retired_ && !is_closed(); }
  bool IsReady() const { return AcceptsCalls() && is_established(); }
  bool IsIdle() const { return calls_.empty(); }
  // Whether no call has started and no byte has arrived after `time`.
  bool IsSilentSince(TimePoint time) const {
    return receive_time() <= time && (calls_.empty() || calls_.rbegin()->second.start_time <= time);
  }
  bool HasDescriptor() const { return connect_watch_ != nullptr || is_attached(); }
  // See Transport::Call.
  void Call(Message request, Duration timeout, Callback<Message> done);
  void Retire();
  // See Transport::ReconnectIfSilent.
  void RetireIfSilent(Duration duration);

 private:
  struct PendingCall {
    TimePoint start_time;
    Duration timeout;
    TimerId timer = 0;
    Callback<Message> done;
  };

  void HandleFrame(Frame frame) override;
  void HandleClose(const Error& reason) override;
  void HandleProgress() override;

  std::weak_ptr<OutgoingConnection> GetWeakPointer();
  void HandleResolution(Result<std::vector<SocketAddress>> addresses);
  void ConnectToNextAddress(Error last_error);
  void ReportFailedAddress();
  void HandleTimeout(uint64_t call_id);
  void ExpireCall(uint64_t call_id);
  void ReuseIfReceiving();
  void CloseIfDrained();

  AddressResolver& resolver_;
  Address address_;
  DescriptorReclaimer reclaim_descriptors_;
  Task on_closed_;
  absl::AnyInvocable<bool()> try_reuse_;
  std::vector<SocketAddress> untried_addresses_;
  std::optional<SocketAddress> unconfirmed_address_;  // Of this attempt, until the connection is established.
  std::unique_ptr<DescriptorWatch> connect_watch_;
  uint64_t last_call_id_ = 0;
  absl::btree_map<uint64_t, PendingCall> calls_;
  Duration reply_latency_ = Duration::max();    // Of the last reply.
  absl::btree_set<uint64_t> overdue_call_ids_;  // They wait for the end of a reply that is arriving.
  bool is_retired_ = false;
  TimePoint retirement_time_;
};

}  // namespace fairfs
