#include "rpc/event_loop.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/random/random.h>
#include <fcntl.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <optional>

#include "rpc/reactor.h"
#include "rpc/tcp_transport.h"

namespace fairfs {
namespace {

namespace asio = boost::asio;

constexpr size_t kBackgroundThreadCount = 2;
// Tasks that post further tasks get this many rounds in a turn, and then the loop polls again.
constexpr int kMaxTaskRoundCount = 8;

class AsioWatch final : public DescriptorWatch {
 public:
  struct State {
    asio::posix::stream_descriptor descriptor;
    absl::AnyInvocable<void(Readiness)> on_ready;
    std::array<bool, 2> is_interested{};
    std::array<bool, 2> is_waiting{};
  };

  explicit AsioWatch(std::shared_ptr<State> state) : state_(std::move(state)) {}
  ~AsioWatch() override {
    state_->is_interested = {};
    boost::system::error_code ignored;
    state_->descriptor.close(ignored);
  }

  int GetDescriptor() const override { return state_->descriptor.native_handle(); }
  FileDescriptor ReleaseDescriptor() override {
    state_->is_interested = {};
    return FileDescriptor(state_->descriptor.release());
  }

  void SetInterest(Readiness readiness, bool is_interested) override {
    state_->is_interested[static_cast<size_t>(readiness)] = is_interested;
    StartWait(state_, readiness);
  }

 private:
  static void StartWait(const std::shared_ptr<State>& state, Readiness readiness) {
    const auto index = static_cast<size_t>(readiness);
    if (!state->is_interested[index] || std::exchange(state->is_waiting[index], true)) return;
    using Descriptor = asio::posix::stream_descriptor;
    state->descriptor.async_wait(
        readiness == Readiness::kReadable ? Descriptor::wait_read : Descriptor::wait_write,
        [state, readiness, index](boost::system::error_code) {
          if (state->is_interested[index]) state->on_ready(readiness);
          state->is_waiting[index] = false;
          StartWait(state, readiness);
        });
  }

  std::shared_ptr<State> state_;
};

class AsioEventLoop final : public Reactor {
 public:
  ~AsioEventLoop() override { background_pool_.reset(); }

  TimePoint GetTime() const override {
    timespec now{};
    clock_gettime(CLOCK_BOOTTIME, &now);
    return TimePoint(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
  }
  WallTime GetWallTime() const override { return std::chrono::system_clock::now(); }
  uint64_t GenerateRandom() override { return random_(); }

  void Post(Task task) override {
    tasks_.push_back(std::move(task));
    ScheduleTurn();
  }

  void PostAtTurnEnd(Task task) override {
    turn_end_tasks_.push_back(std::move(task));
    ScheduleTurn();
  }

  TimerId ScheduleAt(TimePoint time, Task task) override {
    // A timer in the past is ordered after those already due, so a chain of them starves no other timer.
    time = std::max(time, turn_time_);
    timers_.emplace(std::pair(time, ++last_timer_), std::move(task));
    timer_times_.emplace(last_timer_, time);
    if (time < wakeup_time_) ScheduleTurn();
    return last_timer_;
  }

  void CancelTimer(TimerId timer) override {
    if (const auto node = timer_times_.extract(timer)) timers_.extract(std::pair(node.mapped(), timer));
  }

  void Run() override {
    const auto work_guard = asio::make_work_guard(context_);
    context_.run();
    context_.restart();
  }

  void Stop() override { context_.stop(); }
  void PostFromAnyThread(Task task) override {
    if (context_.get_executor().running_in_this_thread()) return Post(std::move(task));
    asio::post(context_, std::move(task));
  }

  void RunInBackground(absl::AnyInvocable<Task()> work) override {
    if (!background_pool_) background_pool_.emplace(kBackgroundThreadCount);
    asio::post(*background_pool_, [this, work = std::move(work)]() mutable { PostFromAnyThread(work()); });
  }

  Result<std::unique_ptr<DescriptorWatch>> CreateWatch(
      FileDescriptor descriptor, absl::AnyInvocable<void(Readiness)> on_ready) override {
    auto state =
        std::make_shared<AsioWatch::State>(asio::posix::stream_descriptor(context_), std::move(on_ready));
    boost::system::error_code error;
    state->descriptor.assign(descriptor.get(), error);
    if (error) return MakeSystemError(error.value(), "cannot watch a descriptor");
    descriptor.Release();
    return std::make_unique<AsioWatch>(std::move(state));
  }

  void WatchDescriptor(int descriptor, Task on_readable) override {
    auto watch = CreateWatch(FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, 0)),
                             [on_readable = std::move(on_readable)](Readiness) mutable { on_readable(); });
    FAIRFS_CHECK(watch.has_value());
    watches_.emplace_back(std::move(*watch))->SetInterest(Readiness::kReadable, true);
  }

  std::unique_ptr<Transport> CreateTransport(const TransportOptions& options) override {
    return CreateTcpTransport(*this, options);
  }

 private:
  void ScheduleTurn() {
    if (!std::exchange(is_turn_scheduled_, true)) asio::post(context_, [this] { RunTurn(); });
  }

  void RunTurn() {
    is_turn_scheduled_ = true;
    RunDueTimers();
    for (int round = 0; round < kMaxTaskRoundCount && !tasks_.empty(); ++round) RunTasks(tasks_);
    RunTasks(turn_end_tasks_);
    ArmWakeupTimer();
    is_turn_scheduled_ = false;
    if (!tasks_.empty() || !turn_end_tasks_.empty()) ScheduleTurn();
  }

  void RunTasks(std::vector<Task>& tasks) {
    running_tasks_.swap(tasks);
    for (Task& task : running_tasks_) std::exchange(task, nullptr)();
    running_tasks_.clear();
  }

  void RunDueTimers() {
    turn_time_ = GetTime();
    // A timer that a timer schedules waits for the next turn, so a chain of them cannot starve sockets.
    const TimerId last_timer = last_timer_;
    while (!timers_.empty()) {
      const auto [time, timer] = timers_.begin()->first;
      if (time > turn_time_ || timer > last_timer) return;
      timer_times_.erase(timer);
      timers_.extract(timers_.begin()).mapped()();
    }
  }

  // Asio waits on a timerfd, which has no timer slack. Cancelling a timer leaves it armed.
  void ArmWakeupTimer() {
    if (timers_.empty() || timers_.begin()->first.first >= wakeup_time_) return;
    const TimePoint now = GetTime();
    wakeup_time_ = std::clamp(timers_.begin()->first.first, now, now + 1h);
    wakeup_timer_.expires_after(wakeup_time_ - now);
    wakeup_timer_.async_wait([this](boost::system::error_code error) {
      if (error) return;
      wakeup_time_ = TimePoint::max();
      if (!is_turn_scheduled_) RunTurn();
    });
  }

  asio::io_context context_{1};
  asio::steady_timer wakeup_timer_{context_};
  TimePoint wakeup_time_ = TimePoint::max();
  std::optional<asio::thread_pool> background_pool_;
  absl::BitGen random_;
  std::vector<std::unique_ptr<DescriptorWatch>> watches_;
  TimePoint turn_time_;
  TimerId last_timer_ = 0;
  absl::btree_map<std::pair<TimePoint, TimerId>, Task> timers_;
  absl::flat_hash_map<TimerId, TimePoint> timer_times_;
  std::vector<Task> tasks_;
  std::vector<Task> turn_end_tasks_;
  std::vector<Task> running_tasks_;
  bool is_turn_scheduled_ = false;
};

}  // namespace

std::unique_ptr<EventLoop> EventLoop::Create() { return std::make_unique<AsioEventLoop>(); }

}  // namespace fairfs
