// The calling side of a TCP connection.
#pragma once

#include <absl/container/btree_map.h>

#include "rpc/address_resolver.h"
#include "rpc/connection.h"
#include "rpc/socket.h"

namespace fairfs {

// Closes other connections of the transport. Returns the error to report if it has freed no descriptor.
using DescriptorReclaimer = absl::AnyInvocable<Result<void>(const Error& shortage)>;

// Multiplexes calls to one address. A connection on which a call times out with no byte received since
// its start is *retired*: it takes no new calls, and closes when its remaining calls have ended.
class OutgoingConnection final : public Connection {
 public:
  // `on_closed` runs before the pending calls fail.
  OutgoingConnection(Reactor& reactor, const TransportOptions& options, AddressResolver& resolver,
                     Address address, DescriptorReclaimer reclaim_descriptors, Task on_closed);
  ~OutgoingConnection() override;

  void Start();
  bool AcceptsCalls() const { return !is_retired_ && !is_closed(); }
  bool IsIdle() const { return calls_.empty(); }
  // Whether no call has started and no byte has arrived after `time`.
  bool IsSilentSince(TimePoint time) const {
    return receive_time() <= time && (calls_.empty() || calls_.rbegin()->second.start_time <= time);
  }
  bool HasDescriptor() const { return connect_watch_ != nullptr || is_attached(); }
  // See Transport::Call.
  void Call(Message request, Duration timeout, Callback<Message> done);

 private:
  struct PendingCall {
    TimePoint start_time;
    TimerId timer = 0;
    Callback<Message> done;
  };

  void HandleFrame(Frame frame) override;
  void HandleClose(const Error& reason) override;

  std::weak_ptr<OutgoingConnection> GetWeakPointer();
  void HandleResolution(Result<std::vector<SocketAddress>> addresses);
  void ConnectToNextAddress(Error last_error);
  void ReportFailedAddress();
  void HandleTimeout(uint64_t call_id);
  void CloseIfDrained();

  AddressResolver& resolver_;
  Address address_;
  DescriptorReclaimer reclaim_descriptors_;
  Task on_closed_;
  std::vector<SocketAddress> untried_addresses_;
  std::optional<SocketAddress> unconfirmed_address_;  // Of this attempt, until the connection is established.
  std::unique_ptr<DescriptorWatch> connect_watch_;
  uint64_t last_call_id_ = 0;
  absl::btree_map<uint64_t, PendingCall> calls_;
  Duration reply_latency_ = Duration::max();  // Of the last reply.
  bool is_retired_ = false;
};

}  // namespace fairfs
