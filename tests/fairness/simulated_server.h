// A storage server with the production scheduler in front of an idealized disk.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "rpc/memory_transport.h"
#include "scheduler/admission_controller.h"
#include "scheduler/counter_exchange.h"

namespace fairfs {

struct DiskRequest {
  RequestTag tag;
  bool is_write = false;
  bool is_random = false;
  uint64_t size = 0;
  // Receives the cost, or std::nullopt if the server restarted first.
  absl::AnyInvocable<void(std::optional<uint64_t>)> done;
};

struct DiskTotals {
  uint64_t bytes = 0;
  Duration busy_time{};
  Duration max_queue_time{};
};

// The disk has one head. Writes append to one log, and each job's streaming reads are contiguous.
class SimulatedServer {
 public:
  SimulatedServer(Executor& executor, MemoryNetwork& network, const ClusterMap& map, DiskId id,
                  DiskCosts costs, const SchedulerOptions& options);

  // Fails the queued requests and stops answering. The object stays alive for the executor's pending tasks.
  void Stop();
  bool IsStopped() const { return is_stopped_; }
  void Submit(DiskRequest request);

  FairQueue& queue() { return queue_; }
  AdmissionController& admission() { return admission_; }
  CounterExchange& exchange() { return exchange_; }
  DiskTotals& totals() { return totals_; }

 private:
  // Forwards to a transport that Stop destroys.
  class StoppableTransport final : public Transport {
   public:
    explicit StoppableTransport(std::unique_ptr<Transport> inner) : inner_(std::move(inner)) {}
    void Stop() { inner_.reset(); }
    void Call(const Address& address, Lane lane, Message request, Duration timeout,
              Callback<Message> done) override {
      if (inner_) inner_->Call(address, lane, std::move(request), timeout, std::move(done));
    }
    Result<Address> Listen(const Address& address, RequestHandler handler) override {
      return inner_->Listen(address, std::move(handler));
    }

   private:
    std::unique_ptr<Transport> inner_;
  };
  struct QueuedRequest {
    DiskRequest request;
    TimePoint arrival_time;
    uint64_t served_bytes = 0;
    uint64_t cost = 0;
  };

  void ReportBacklog(JobId job);
  void Dispatch();
  void ServeSlice(JobId job);

  Executor& executor_;
  const DiskCosts costs_;
  StoppableTransport transport_;
  Dispatcher dispatcher_;
  FairQueue queue_;
  AdmissionController admission_;
  CounterExchange exchange_;
  std::map<JobId, std::deque<QueuedRequest>> requests_;
  std::optional<JobId> head_position_;  // The reader whose data is under the head; absent for the log.
  bool is_busy_ = false;
  bool is_stopped_ = false;
  TimerId retry_timer_ = 0;
  DiskTotals totals_;
};

}  // namespace fairfs
