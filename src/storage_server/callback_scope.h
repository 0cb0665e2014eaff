// Lets components that expect to live until shutdown be destroyed while their executor keeps running.
#pragma once

#include "common/lifetime.h"
#include "rpc/transport.h"

namespace fairfs {

// Forwards to an executor and a transport. Once it is destroyed, the pending tasks and the callbacks of the
// pending calls are destroyed without running, as at shutdown.
class CallbackScope final : public Executor, public Transport {
 public:
  // The arguments must outlive this object.
  CallbackScope(Executor& executor, Transport& transport) : executor_(executor), transport_(transport) {}

  // For a callback that reaches the executor by another path.
  template <typename Function>
  auto Guard(Function function) const {
    return lifetime_.Guard(std::move(function));
  }

  TimePoint GetTime() const override { return executor_.GetTime(); }
  WallTime GetWallTime() const override { return executor_.GetWallTime(); }
  uint64_t GenerateRandom() override { return executor_.GenerateRandom(); }
  void Post(Task task) override { executor_.Post(Guard(std::move(task))); }
  TimerId ScheduleAt(TimePoint time, Task task) override {
    return executor_.ScheduleAt(time, Guard(std::move(task)));
  }
  void CancelTimer(TimerId timer) override { executor_.CancelTimer(timer); }

  void Call(const Address& address, Lane lane, Message request, Duration timeout,
            Callback<Message> done) override {
    transport_.Call(address, lane, std::move(request), timeout, Guard(std::move(done)));
  }
  void Connect(const Address& address, Lane lane) override { transport_.Connect(address, lane); }
  void ReconnectIfSilent(const Address& address, Lane lane, Duration duration) override {
    transport_.ReconnectIfSilent(address, lane, duration);
  }
  Result<Address> Listen(const Address& address, RequestHandler handler) override {
    return transport_.Listen(address, Guard(std::move(handler)));
  }

 private:
  Executor& executor_;
  Transport& transport_;
  Lifetime lifetime_;
};

}  // namespace fairfs
