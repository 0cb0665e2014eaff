#include "rpc/event_loop.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/random/random.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <cstdlib>
#include <mutex>
#include <optional>
#include <span>
#include <thread>

#include "common/thread_pool.h"
#include "rpc/parallel_transport.h"
#include "rpc/poll_budget.h"
#include "rpc/reactor.h"
#include "rpc/tcp_transport.h"
#include "rpc/turn_lock.h"

namespace fairfs {
namespace {

// Lets this thread preempt others when it wakes, which shortens the tail of request latency on a busy machine
// (journal/cpu-scheduling.md). It needs no privilege and gives no more CPU time. Linux ignores it
// before 6.12.
void RequestShortTimeSlice() {
  thread_local bool is_requested = false;
  if (std::exchange(is_requested, true)) return;
  struct {  // The kernel's sched_attr, which glibc 2.36 does not declare.
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  attributes.runtime_ns = Duration(100us).count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// Abseil's default seeds come from a pool that fork duplicates, so sibling processes would draw the same
// client ids, and servers would take one's requests for retries of the other's.
std::seed_seq ReadKernelSeed() {
  std::array<uint32_t, 8> words{};
  FAIRFS_CHECK(getentropy(words.data(), sizeof(words)) == 0);
  return {words.begin(), words.end()};
}

constexpr size_t kBackgroundThreadCount = 4;
// Tasks that post further tasks get this many rounds in each FinishTurn, so the loop still polls.
constexpr int kMaxTaskRoundCount = 8;
// Timers and sends wait for at most this many ready descriptors.
constexpr int kMaxEventCount = 32;
// A new connection takes several round trips, so the socket delay is suspended for this long.
constexpr Duration kHandshakeTime = 3ms;
// On a larger machine, PollBudget gets no waits, so short yields never pause polling. With 32 cores such
// pauses lowered the rate of blocking writers (journal/full-size-cpu.md).
constexpr unsigned kMaxScarceCoreCount = 8;

int PollEvents(const FileDescriptor& epoll, std::span<epoll_event, kMaxEventCount> events, int timeout_ms) {
  return epoll_wait(epoll.get(), events.data(), kMaxEventCount, timeout_ms);
}

// Calls epoll directly: Asio's reactor needs twice the system calls per message (journal/transport.md).
class EpollEventLoop final : public Reactor {
 public:
  Result<void> OpenDescriptors() {
    constexpr std::string_view kContext = "cannot create an event loop";
    const auto assign = [](FileDescriptor& target, int descriptor) {
      target = FileDescriptor(descriptor);
      return descriptor >= 0;
    };
    if (!assign(epoll_, epoll_create1(EPOLL_CLOEXEC)) ||
        !assign(urgent_epoll_, epoll_create1(EPOLL_CLOEXEC)) ||
        !assign(wakeup_event_, eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) ||
        !assign(wakeup_timer_, timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC))) {
      return MakeSystemError(errno, kContext);
    }
    // Edge-triggered and never read: each write and each expiry ends one wait.
    for (const int descriptor : {wakeup_event_.get(), wakeup_timer_.get()}) {
      epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = 0}};
      for (const int epoll : {epoll_.get(), urgent_epoll_.get()}) {
        if (epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event) != 0) return MakeSystemError(errno, kContext);
      }
    }
    return {};
  }

  ~EpollEventLoop() override {
    background_pool_.reset();
    // Destructors of captured values may post tasks and cancel timers, so those containers must be valid.
    std::exchange(owned_watches_, {}).clear();
    std::exchange(timers_, {}).clear();
    for (std::vector<Task>* tasks : {&remote_tasks_, &turn_end_tasks_, &tasks_})
      std::exchange(*tasks, {}).clear();
  }

  TimePoint GetTime() const override {
    timespec now{};
    clock_gettime(CLOCK_BOOTTIME, &now);
    return TimePoint(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
  }
  WallTime GetWallTime() const override { return std::chrono::system_clock::now(); }
  uint64_t GenerateRandom() override { return random_(); }

  void Post(Task task) override { tasks_.push_back(std::move(task)); }
  void PostAtTurnEnd(Task task) override { turn_end_tasks_.push_back(std::move(task)); }

  TimerId ScheduleAt(TimePoint time, Task task) override {
    // A timer in the past is ordered after those already due, so a chain of them starves no other timer.
    time = std::max(time, turn_time_);
    timer_order_.emplace(time, ++last_timer_);
    timers_.try_emplace(last_timer_, time, std::move(task));
    return last_timer_;
  }

  void CancelTimer(TimerId timer) override {
    if (timer == 0) return;
    if (const auto node = timers_.extract(timer)) timer_order_.erase({node.mapped().first, timer});
  }

  void Run() override {
    RequestShortTimeSlice();
    EpollEventLoop* const outer_loop = std::exchange(current_loop, this);
    while (!is_stopping_.load(std::memory_order_acquire)) {
      std::array<epoll_event, kMaxEventCount> events;
      const int event_count = WaitForEvents(events);
      const TimePoint start_time = GetTime();
      TakeRemoteTasks();
      const bool is_busy = event_count > 0 || !tasks_.empty();
      HandleEvents(std::span(events).first(std::max(event_count, 0)));
      RunDueTimers();
      FinishTurn();
      // A disk in memory completes its operations at the end of a turn. Their replies must not wait for the
      // next turn's receives (journal/burst-profile.md).
      FinishTurn();
      if (!is_busy) continue;
      const Duration turn_duration = GetTime() - start_time - std::exchange(guest_wait_, 0s);
      busy_time_.store(GetBusyTime() + turn_duration, std::memory_order_relaxed);
    }
    is_stopping_ = false;
    current_loop = outer_loop;
  }

  bool TryRunGuestTurn(absl::FunctionRef<void()> task, Duration max_wait) override {
    if (!LockAsGuest(max_wait)) return false;
    EpollEventLoop* const own_loop = std::exchange(current_loop, this);
    task();
    FinishTurn();
    // The loop's thread has planned its wait without what this turn has added.
    if (!tasks_.empty() || !turn_end_tasks_.empty()) {
      eventfd_write(wakeup_event_.get(), 1);
    } else if (const TimePoint timer_time = GetNextTimerTime(); timer_time < planned_wakeup_time_) {
      planned_wakeup_time_ = timer_time;
      ArmWakeupTimer(timer_time, GetTime());
    }
    current_loop = own_loop;
    turn_lock_.UnlockAsGuest();
    return true;
  }

  void Stop() override {
    is_stopping_ = true;
    eventfd_write(wakeup_event_.get(), 1);
  }

  void PostFromAnyThread(Task task) override {
    if (current_loop == this) return Post(std::move(task));
    std::unique_lock lock(remote_mutex_);
    remote_tasks_.push_back(std::move(task));
    has_remote_tasks_ = true;
    lock.unlock();
    if (is_sleeping_ && is_sleeping_.exchange(false)) eventfd_write(wakeup_event_.get(), 1);
  }

  Duration GetBusyTime() const override { return busy_time_.load(std::memory_order_relaxed); }

  void RunInBackground(absl::AnyInvocable<Task()> work) override {
    if (!background_pool_) background_pool_.emplace(kBackgroundThreadCount);
    background_pool_->Post([this, work = std::move(work)]() mutable { PostFromAnyThread(work()); });
  }

  Result<std::unique_ptr<DescriptorWatch>> CreateWatch(FileDescriptor descriptor,
                                                       ReadinessHandler on_ready) override {
    epoll_event event{.events = EPOLLONESHOT, .data = {.u64 = ++last_watch_id_}};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) != 0) {
      return MakeSystemError(errno, "cannot watch a descriptor");
    }
    handshake_end_time_ = GetTime() + kHandshakeTime;
    return std::make_unique<Watch>(*this, last_watch_id_, std::move(descriptor), std::move(on_ready));
  }

  void WatchDescriptor(int descriptor, Task on_readable) override {
    owned_watches_.push_back(CreateUrgentWatch(descriptor, std::move(on_readable)));
  }

  std::unique_ptr<DescriptorWatch> CreateUrgentWatch(int descriptor, Task on_readable) override {
    auto watch = CreateWatch(FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, 0)),
                             [on_readable = std::move(on_readable)](Readiness) mutable { on_readable(); });
    FAIRFS_CHECK(watch.has_value());
    epoll_event event{.events = EPOLLIN};
    FAIRFS_CHECK(epoll_ctl(urgent_epoll_.get(), EPOLL_CTL_ADD, (*watch)->GetDescriptor(), &event) == 0);
    (*watch)->SetInterest(Readiness::kReadable, true);
    return std::move(*watch);
  }

  void SetIdlePolicy(absl::AnyInvocable<IdlePolicy()> choose_policy) override {
    choose_idle_policy_ = std::move(choose_policy);
  }
  void PollUntil(TimePoint time) override { poll_end_time_ = time; }

  std::unique_ptr<Transport> CreateTransport(const TransportOptions& options) override {
    return options.max_io_thread_count == 0 ? CreateTcpTransport(*this, options)
                                            : CreateParallelTransport(*this, options);
  }

 private:
  class Watch final : public DescriptorWatch {
   public:
    Watch(EpollEventLoop& loop, uint64_t id, FileDescriptor descriptor, ReadinessHandler on_ready)
        : loop_(loop),
          id_(id),
          descriptor_(std::move(descriptor)),
          on_ready_(std::make_shared<ReadinessHandler>(std::move(on_ready))) {
      loop_.watches_.emplace(id_, this);
    }
    ~Watch() override { ReleaseDescriptor(); }

    int GetDescriptor() const override { return descriptor_.get(); }

    FileDescriptor ReleaseDescriptor() override {
      // Closing alone would leave the registration if a forked child still has the descriptor.
      if (loop_.watches_.erase(id_) != 0)
        epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, descriptor_.get(), nullptr);
      return std::move(descriptor_);
    }

    void SetInterest(Readiness readiness, bool is_interested) override {
      const uint32_t events =
          is_interested ? events_ | GetEventMask(readiness) : events_ & ~GetEventMask(readiness);
      if (std::exchange(events_, events) == events) return;
      // epoll reports errors even without interest; EPOLLONESHOT keeps that from repeating.
      epoll_event event{.events = events == 0 ? EPOLLONESHOT : events, .data = {.u64 = id_}};
      FAIRFS_CHECK(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_MOD, descriptor_.get(), &event) == 0);
    }

    void Notify(Readiness readiness) {
      if ((events_ & GetEventMask(readiness)) == 0) return;
      const auto on_ready = on_ready_;  // The handler may destroy this watch.
      (*on_ready)(readiness);
    }

   private:
    EpollEventLoop& loop_;
    uint64_t id_;
    FileDescriptor descriptor_;
    std::shared_ptr<ReadinessHandler> on_ready_;
    uint32_t events_ = 0;
  };

  static uint32_t GetEventMask(Readiness readiness) {
    return readiness == Readiness::kReadable ? EPOLLIN : EPOLLOUT;
  }

  // A timerfd, unlike a timeout of epoll, has no timer slack and counts suspended time. Cancelling a timer
  // leaves it armed, which costs at most one empty turn.
  void ArmWakeupTimer(TimePoint time, TimePoint now) {
    if (wakeup_time_ > now && wakeup_time_ <= time) return;
    wakeup_time_ = time;
    const Duration value = time.time_since_epoch();
    const itimerspec setting{.it_value = {.tv_sec = value / 1s, .tv_nsec = (value % 1s).count()}};
    FAIRFS_CHECK(timerfd_settime(wakeup_timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  }

  bool LockAsGuest(Duration max_wait) {
    if (turn_lock_.TryLockAsGuest()) return true;
    const TimePoint start_time = GetTime();
    Duration wait{};
    bool is_locked = false;
    for (; !is_locked && wait < max_wait; wait = GetTime() - start_time) {
      PauseInSpinLoop();
      is_locked = turn_lock_.TryLockAsGuest();
    }
    if (current_loop != nullptr) current_loop->guest_wait_ += wait;
    return is_locked;
  }

  TimePoint GetNextTimerTime() const {
    return timer_order_.empty() ? TimePoint::max() : timer_order_.begin()->first;
  }

  // Blocks unless there is work already. Returns the result of epoll_wait.
  int WaitForEvents(std::span<epoll_event, kMaxEventCount> events) {
    if (has_more_events_ || has_remote_tasks_ || !tasks_.empty() || !turn_end_tasks_.empty())
      return PollEvents(epoll_, events, 0);
    const TimePoint timer_time = GetNextTimerTime();
    const TimePoint now = GetTime();
    if (timer_time <= now) return PollEvents(epoll_, events, 0);
    const IdlePolicy policy = choose_idle_policy_();
    const TimePoint poll_end_time = std::max(policy.poll_end_time, poll_end_time_);
    const bool delays_sockets = policy.socket_delay > 0s && now >= handshake_end_time_;
    const bool polls = !delays_sockets && poll_budget_.AllowsPolling(now) && now < poll_end_time;
    const TimePoint end_time = std::min(timer_time, delays_sockets ? now + policy.socket_delay
                                                    : polls        ? poll_end_time
                                                                   : TimePoint::max());
    planned_wakeup_time_ = end_time;
    if (!polls) ArmWakeupTimer(end_time, now);

    turn_lock_.UnlockAsOwner();
    int count = polls ? PollUntilEvent(events, end_time)
                      : SleepUntilEvent(delays_sockets ? urgent_epoll_ : epoll_, events);
    if (delays_sockets) count = PollEvents(epoll_, events, 0);
    turn_lock_.LockAsOwner();
    if (has_few_cores_) poll_budget_.RecordWait(GetTime() - now);
    return count;
  }

  int PollUntilEvent(std::span<epoll_event, kMaxEventCount> events, TimePoint end_time) {
    while (true) {
      const int count = PollEvents(epoll_, events, 0);
      if (count != 0 || has_remote_tasks_) return count;
      const TimePoint now = poll_budget_.YieldCore([this] { return GetTime(); });
      if (now >= end_time || !poll_budget_.AllowsPolling(now)) return 0;
    }
  }

  // This and PostFromAnyThread each set their flag before they read the other's, so no wake-up is lost.
  int SleepUntilEvent(const FileDescriptor& epoll, std::span<epoll_event, kMaxEventCount> events) {
    is_sleeping_ = true;
    const int count = PollEvents(epoll, events, has_remote_tasks_ ? 0 : -1);
    is_sleeping_ = false;
    return count;
  }

  void HandleEvents(std::span<const epoll_event> events) {
    has_more_events_ = events.size() == kMaxEventCount;
    for (const epoll_event& event : events) {
      const uint64_t id = event.data.u64;
      for (const Readiness readiness : {Readiness::kReadable, Readiness::kWritable}) {
        if ((event.events & (GetEventMask(readiness) | EPOLLERR | EPOLLHUP)) == 0) continue;
        if (const auto watch = watches_.find(id); watch != watches_.end()) watch->second->Notify(readiness);
      }
    }
  }

  void TakeRemoteTasks() {
    if (!has_remote_tasks_) return;
    const std::lock_guard lock(remote_mutex_);
    has_remote_tasks_ = false;
    std::ranges::move(remote_tasks_, std::back_inserter(tasks_));
    remote_tasks_.clear();
  }

  void RunTasks(std::vector<Task>& tasks) {
    running_tasks_.swap(tasks);
    for (Task& task : running_tasks_) std::exchange(task, nullptr)();
    running_tasks_.clear();
  }

  void FinishTurn() {
    for (int round = 0; round < kMaxTaskRoundCount && !tasks_.empty(); ++round) RunTasks(tasks_);
    RunTasks(turn_end_tasks_);
  }

  void RunDueTimers() {
    turn_time_ = GetTime();
    // A timer that a timer schedules waits for the next turn, so a chain of them cannot starve sockets.
    const TimerId last_timer = last_timer_;
    while (!timer_order_.empty()) {
      const auto [time, timer] = *timer_order_.begin();
      if (time > turn_time_ || timer > last_timer) return;
      timer_order_.erase(timer_order_.begin());
      timers_.extract(timer).mapped().second();
    }
  }

  static inline thread_local EpollEventLoop* current_loop = nullptr;

  FileDescriptor epoll_;
  FileDescriptor urgent_epoll_;  // The descriptors of `epoll_` except sockets.
  FileDescriptor wakeup_event_;
  FileDescriptor wakeup_timer_;
  absl::AnyInvocable<IdlePolicy()> choose_idle_policy_ = [] { return IdlePolicy{}; };
  TimePoint handshake_end_time_;
  TimePoint poll_end_time_;
  PollBudget poll_budget_;
  const bool has_few_cores_ = std::thread::hardware_concurrency() <= kMaxScarceCoreCount;
  bool has_more_events_ = false;
  TimePoint wakeup_time_;
  TimePoint planned_wakeup_time_;  // The loop's thread starts a turn by then.
  Duration guest_wait_{};          // Of this loop's current turn, for the locks of other loops.
  TimePoint turn_time_;
  absl::BitGen random_{ReadKernelSeed()};
  uint64_t last_watch_id_ = 0;
  absl::flat_hash_map<uint64_t, Watch*> watches_;  // Events name watches by id, which is never reused.
  std::vector<std::unique_ptr<DescriptorWatch>> owned_watches_;
  TimerId last_timer_ = 0;
  absl::btree_set<std::pair<TimePoint, TimerId>> timer_order_;  // Without the tasks, which are slow to move.
  absl::flat_hash_map<TimerId, std::pair<TimePoint, Task>> timers_;
  std::vector<Task> tasks_;
  std::vector<Task> turn_end_tasks_;
  std::vector<Task> running_tasks_;
  std::optional<ThreadPool> background_pool_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<Duration> busy_time_{};
  TurnLock turn_lock_;
  alignas(64) std::mutex remote_mutex_;  // Other threads write this cache line.
  std::atomic<bool> has_remote_tasks_ = false;
  std::atomic<bool> is_sleeping_ = false;
  std::vector<Task> remote_tasks_;  // Guarded by remote_mutex_.
};

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::TryCreate() {
  auto loop = std::make_unique<EpollEventLoop>();
  FAIRFS_RETURN_IF_ERROR(loop->OpenDescriptors());
  return loop;
}

std::unique_ptr<EventLoop> EventLoop::Create() {
  Result<std::unique_ptr<EventLoop>> loop = TryCreate();
  if (loop) return std::move(*loop);
  fmt::print(stderr, "fairfs: {}\n", loop.error().message);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace fairfs
