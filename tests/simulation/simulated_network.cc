#include "simulation/simulated_network.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/checksum.h"
#include "protocol/cluster_messages.h"
#include "protocol/storage_messages.h"
#include "replication/peer_messages.h"

namespace fairfs {
namespace {

constexpr Duration kMinDelay = 20us;

// Returns false if an interceptor has taken the call.
bool RunInterceptors(const std::vector<Interceptor>& interceptors, const InterceptedCall& call) {
  return std::ranges::all_of(interceptors, [&](const Interceptor& interceptor) {
    interceptor(call);
    return call.done != nullptr;
  });
}

bool IsRefusal(const Result<Message>& reply) {
  if (!reply) return ClassifyError(reply.error().code) == ErrorClass::kRetryable;
  return reply->type == WriteRequest::kType &&
         !DecodeMessage<WriteReply>(reply->body).value().receipt.is_admitted;
}

void TraceCall(const Address& address, const Message& request, uint64_t call_id, Callback<Message>& done) {
  spdlog::trace("call {} to {}: type {}, {} payload bytes", call_id, address, request.type,
                request.payload.size());
  done = [call_id, address, type = request.type, done = std::move(done)](Result<Message> reply) mutable {
    spdlog::trace("reply {} from {}: type {}, {}", call_id, address, type,
                  reply ? "ok" : reply.error().message);
    done(std::move(reply));
  };
}

}  // namespace

class SimulatedNetwork::InterceptedTransport final : public Transport {
 public:
  InterceptedTransport(SimulatedNetwork& network, Executor& executor, const std::string& host,
                       const Peer& identity)
      : network_(network),
        executor_(executor),
        host_(host),
        transport_(network.network_.CreateTransport(executor, host, identity)) {}

  void Call(const Address& address, Lane lane, Message request, Duration timeout,
            Callback<Message> done) override {
    network_.scheduler_.AddToDigest(ComputeChecksum(request.body, request.type));
    if (spdlog::should_log(spdlog::level::trace)) TraceCall(address, request, ++call_count_, done);
    if (!RunInterceptors(network_.outgoing_interceptors_, {host_, address, executor_, request, done})) return;
    const auto is_duplicated = std::make_shared<bool>();
    // Nothing waits for these, because the next one follows at a fixed interval.
    const bool is_periodic = request.type == HeartbeatRequest::kType || request.type == LeaseRequest::kType;
    transport_->Call(address, lane, std::move(request), timeout,
                     [this, is_duplicated, is_periodic, start_time = network_.scheduler_.GetTime(),
                      done = std::move(done)](Result<Message> reply) mutable {
                       if (!is_periodic && !reply && reply.error().code == ErrorCode::kOutcomeUnknown) {
                         network_.unanswered_calls_.emplace_back(start_time, network_.scheduler_.GetTime());
                       }
                       // The refusal of one copy says nothing about the other.
                       if (*is_duplicated && IsRefusal(reply))
                         reply = MakeError(ErrorCode::kOutcomeUnknown, "a duplicate was refused");
                       done(std::move(reply));
                     });
    *is_duplicated = network_.is_last_message_duplicated_;
  }

  Result<Address> Listen(const Address& address, RequestHandler handler) override {
    return transport_->Listen(
        address, [this, address, handler = std::move(handler)](const Peer& peer, Message request,
                                                               Callback<Message> done) mutable {
          if (RunInterceptors(network_.incoming_interceptors_, {host_, address, executor_, request, done})) {
            handler(peer, std::move(request), std::move(done));
          }
        });
  }

 private:
  SimulatedNetwork& network_;
  Executor& executor_;
  const std::string host_;
  const std::unique_ptr<Transport> transport_;
  uint64_t call_count_ = 0;
};

SimulatedNetwork::SimulatedNetwork(EventScheduler& scheduler, Duration max_delay)
    : scheduler_(scheduler), max_delay_(max_delay) {
  network_.SetDeliveryPolicy([this](const Envelope& envelope) { return ChooseDelivery(envelope); });
}

std::unique_ptr<Transport> SimulatedNetwork::CreateTransport(Executor& executor, const std::string& host,
                                                             const Peer& identity) {
  return std::make_unique<InterceptedTransport>(*this, executor, host, identity);
}

void SimulatedNetwork::BlockLink(const std::string& source, const std::string& destination) {
  blocked_links_.emplace_back(source, destination);
}

void SimulatedNetwork::UnblockLink(const std::string& source, const std::string& destination) {
  const auto link = std::ranges::find(blocked_links_, std::pair(source, destination));
  FAIRFS_CHECK(link != blocked_links_.end());
  blocked_links_.erase(link);
}

void SimulatedNetwork::SetPowered(const std::string& host, bool is_powered) {
  if (is_powered) {
    unpowered_hosts_.erase(host);
  } else {
    unpowered_hosts_.insert(host);
  }
}

TimePoint SimulatedNetwork::GetLastTimeoutOfCallsBefore(TimePoint time) const {
  TimePoint last_timeout;
  for (const auto& [start_time, end_time] : unanswered_calls_) {
    if (start_time < time) last_timeout = end_time;
  }
  return last_timeout;
}

Delivery SimulatedNetwork::ChooseDelivery(const Envelope& envelope) {
  Random& random = scheduler_.random();
  Delivery delivery;
  delivery.delay = random.DrawDuration(
      kMinDelay, random.DrawChance(noise_.long_delay_probability) ? noise_.max_long_delay : max_delay_);
  if (random.DrawChance(noise_.duplicate_probability)) {
    delivery.duplicate_delay = random.DrawDuration(max_delay_, noise_.max_long_delay);
  }
  delivery.is_dropped = random.DrawChance(noise_.loss_probability) ||
                        unpowered_hosts_.contains(envelope.source) ||
                        std::ranges::any_of(blocked_links_, [&](const auto& link) {
                          return link.first == envelope.source && link.second == envelope.destination;
                        });
  for (const DeliveryFilter& filter : filters_) filter(envelope, delivery);
  is_last_message_duplicated_ = delivery.duplicate_delay.has_value();
  return delivery;
}

}  // namespace fairfs
