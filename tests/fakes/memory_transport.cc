#include "fakes/memory_transport.h"

#include <absl/container/btree_map.h>

#include <map>

namespace fairfs {

struct MemoryNetwork::State {
  struct Listener {
    Endpoint* endpoint = nullptr;
    std::shared_ptr<RequestHandler> handler;
  };

  Endpoint* FindEndpoint(uint64_t id) const {
    const auto entry = endpoints.find(id);
    return entry == endpoints.end() ? nullptr : entry->second;
  }

  // Returns an entry for each copy of the message that arrives.
  std::vector<Delivery> ChooseDeliveries(const Envelope& envelope) {
    const Delivery delivery = policy ? policy(envelope) : Delivery{};
    if (delivery.is_dropped) return {};
    if (delivery.duplicate_delay) return {delivery, {.delay = *delivery.duplicate_delay}};
    return {delivery};
  }

  DeliveryPolicy policy;
  absl::btree_map<uint64_t, Endpoint*> endpoints;  // Tasks refer to endpoints by id, which is never reused.
  std::map<Address, Listener> listeners;
  uint64_t last_endpoint_id = 0;
  uint32_t last_port = 30000;
};

class MemoryNetwork::Endpoint final : public Transport {
 public:
  Endpoint(std::shared_ptr<State> state, Executor& executor, std::string host, Peer identity)
      : state_(std::move(state)),
        executor_(executor),
        host_(std::move(host)),
        identity_(std::move(identity)),
        id_(++state_->last_endpoint_id) {
    state_->endpoints.emplace(id_, this);
  }

  ~Endpoint() override {
    state_->endpoints.erase(id_);
    std::erase_if(state_->listeners, [this](const auto& entry) { return entry.second.endpoint == this; });
    for (const auto& [id, caller] : state_->endpoints) {
      if (caller->calls_.empty()) continue;
      caller->ScheduleTask(0ns, [server_id = id_](Endpoint& self) { self.ResetCallsTo(server_id); });
    }
  }

  void Call(const Address& address, Lane lane, Message request, Duration timeout,
            Callback<Message> done) override {
    const auto listener = state_->listeners.find(address);
    Endpoint* server = listener == state_->listeners.end() ? nullptr : listener->second.endpoint;
    const uint64_t call_id = ++last_call_id_;
    PendingCall& call = calls_[call_id];
    call = {.server_id = server ? server->id_ : 0,
            .server_host = server ? server->host_ : address.substr(0, address.rfind(':')),
            .lane = lane,
            .type = request.type,
            .done = std::move(done)};
    call.timer = ScheduleTask(timeout, [call_id, address](Endpoint& self) {
      self.CompleteCall(call_id, MakeError(ErrorCode::kOutcomeUnknown, "call to {} timed out", address));
    });
    if (const Result<void> checked = CheckMessageSize(request); !checked) {
      return SendReply(call_id, ForwardError(checked));
    }

    const size_t size = request.body.size() + request.payload.size();
    for (const Delivery& delivery :
         state_->ChooseDeliveries({host_, call.server_host, lane, false, request.type, size})) {
      if (server == nullptr) {
        ScheduleDelivery(delivery, [call_id, address](Endpoint& self) {
          self.SendReply(call_id, MakeError(ErrorCode::kUnavailable, "connection to {} refused", address));
        });
        continue;
      }
      Peer peer = identity_;
      peer.is_local = server->host_ == host_;
      server->ScheduleDelivery(delivery, [handler = listener->second.handler, request, peer = std::move(peer),
                                          caller_id = id_, call_id](Endpoint& self) mutable {
        (*handler)(peer, std::move(request), self.MakeReplyCallback(caller_id, call_id));
      });
    }
  }

  Result<Address> Listen(const Address& address, RequestHandler handler) override {
    Address bound_address =
        address.ends_with(":0")
            ? fmt::format("{}:{}", address.substr(0, address.size() - 2), ++state_->last_port)
            : address;
    const State::Listener listener{this, std::make_shared<RequestHandler>(std::move(handler))};
    if (!state_->listeners.emplace(bound_address, listener).second) {
      return MakeError(ErrorCode::kAlreadyExists, "address {} is already in use", bound_address);
    }
    return bound_address;
  }

 private:
  struct PendingCall {
    uint64_t server_id = 0;
    std::string server_host;
    Lane lane = Lane::kControl;
    uint16_t type = 0;
    TimerId timer = 0;
    Callback<Message> done;
  };

  // Runs `task(*this)` after `delay`, unless this endpoint has been destroyed by then.
  TimerId ScheduleTask(Duration delay, absl::AnyInvocable<void(Endpoint&)> task) {
    return executor_.ScheduleAfter(delay, [state = state_, id = id_, task = std::move(task)]() mutable {
      if (Endpoint* self = state->FindEndpoint(id)) task(*self);
    });
  }

  void ScheduleDelivery(const Delivery& delivery, absl::AnyInvocable<void(Endpoint&)> task) {
    if (delivery.enter_link) {
      task = [enter_link = delivery.enter_link, task = std::move(task)](Endpoint& self) mutable {
        self.ScheduleTask(enter_link(), std::move(task));
      };
    }
    ScheduleTask(delivery.delay, std::move(task));
  }

  Callback<Message> MakeReplyCallback(uint64_t caller_id, uint64_t call_id) {
    return [state = state_, server_id = id_, caller_id, call_id](Result<Message> reply) {
      Endpoint* caller = state->FindEndpoint(caller_id);
      if (caller == nullptr || state->FindEndpoint(server_id) == nullptr) return;
      const Result<void> checked = reply ? CheckMessageSize(*reply) : Result<void>();
      if (!checked) reply = ForwardError(checked);
      caller->SendReply(call_id, reply);
    };
  }

  // Sends `reply` across the network to this endpoint, which made the call.
  void SendReply(uint64_t call_id, const Result<Message>& reply) {
    const auto entry = calls_.find(call_id);
    if (entry == calls_.end()) return;
    const PendingCall& call = entry->second;
    const size_t size = reply ? reply->body.size() + reply->payload.size() : 0;
    for (const Delivery& delivery :
         state_->ChooseDeliveries({call.server_host, host_, call.lane, true, call.type, size})) {
      ScheduleDelivery(delivery, [call_id, reply = reply](Endpoint& self) mutable {
        self.CompleteCall(call_id, std::move(reply));
      });
    }
  }

  void ResetCallsTo(uint64_t server_id) {
    for (const auto& [call_id, call] : calls_) {
      if (call.server_id != server_id) continue;
      SendReply(call_id,
                MakeError(ErrorCode::kOutcomeUnknown, "connection to {} was reset", call.server_host));
    }
  }

  void CompleteCall(uint64_t call_id, Result<Message> reply) {
    auto node = calls_.extract(call_id);
    if (!node) return;
    executor_.CancelTimer(node.mapped().timer);
    node.mapped().done(std::move(reply));
  }

  std::shared_ptr<State> state_;
  Executor& executor_;
  std::string host_;
  Peer identity_;
  uint64_t id_;
  uint64_t last_call_id_ = 0;
  std::map<uint64_t, PendingCall> calls_;
};

MemoryNetwork::MemoryNetwork() : state_(std::make_shared<State>()) {}

void MemoryNetwork::SetDeliveryPolicy(DeliveryPolicy policy) { state_->policy = std::move(policy); }

std::unique_ptr<Transport> MemoryNetwork::CreateTransport(Executor& executor, std::string host,
                                                          Peer identity) {
  return std::make_unique<Endpoint>(state_, executor, std::move(host), std::move(identity));
}

}  // namespace fairfs
