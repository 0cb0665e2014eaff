#include "rpc/io_threads.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <atomic>
#include <cmath>

namespace fairfs {
namespace {

constexpr uint32_t kMaxDefaultThreadCount = 8;
constexpr Duration kLoadInterval = 20ms;
// A few busy threads cost less CPU time than many that sleep often, so a thread is added only when queues
// begin to form. The gap between the thresholds keeps the count stable.
constexpr double kHighLoad = 0.7;
constexpr double kLowLoad = 0.5;
// The same for I/O threads. Each polls while it is idle, so a further one costs a whole core.
constexpr double kHighThreadLoad = 0.85;
constexpr double kLowThreadLoad = 0.75;
// A caller that waits for each of its large operations never keeps a thread busy, yet gains from parallel
// sends. So above this load, the calls that start together use a thread for each kBurstBytesPerThread.
constexpr double kMinBurstLoad = 0.25;
constexpr size_t kBurstBytesPerThread = 2 * kMiB;
// A thread keeps the calls of its guest turn up to twice the bytes of the least loaded thread, and this many.
constexpr size_t kMaxGuestExcessBytes = 128 * kKiB;
// The outgoing connections of all I/O threads leave the other descriptors to the application.
constexpr uint64_t kDescriptorsPerConnection = 4;

std::atomic<uint64_t> process_connection_count = 0;

bool TryReserveConnection() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (++process_connection_count <= limit.rlim_cur / kDescriptorsPerConnection) return true;
  --process_connection_count;
  return false;
}

}  // namespace

uint32_t ChooseMaxIoThreadCount() {
  cpu_set_t cores;
  // The call fails on a machine with more cores than the set can hold.
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return kMaxDefaultThreadCount;
  return std::min<uint32_t>(CPU_COUNT(&cores) / 2, kMaxDefaultThreadCount);
}

uint32_t ChooseIoThreadCount(uint32_t thread_count, ThreadLoad load) {
  if (thread_count == 0) return load.home > kHighLoad ? 1 : 0;
  if (load.io_threads > kHighThreadLoad * thread_count) return thread_count + 1;
  if (load.home + load.io_threads < kLowLoad) return 0;
  return std::clamp(static_cast<uint32_t>(std::ceil(load.io_threads / kLowThreadLoad)), 1U, thread_count);
}

IoThread::IoThread(std::unique_ptr<EventLoop> event_loop, const TransportOptions& options)
    : loop(std::move(event_loop)), transport(loop->CreateTransport(options)), thread([this] {
        pthread_setname_np(pthread_self(), "fairfs-io");
        loop->Run();
      }) {}

IoThread::~IoThread() {
  loop->Stop();
  thread.join();
  process_connection_count -= addresses.size();
}

IoThreads::IoThreads(EventLoop& home, const TransportOptions& options, std::function<void()> on_thread_start)
    : home_(home),
      thread_options_(options),
      on_thread_start_(std::move(on_thread_start)),
      min_count_(options.min_io_thread_count),
      max_count_(options.max_io_thread_count) {
  thread_options_.max_io_thread_count = 0;
}

std::span<const std::unique_ptr<IoThread>> IoThreads::GetActiveThreads(size_t min_count) {
  UpdateLoad();
  const size_t count = std::max(min_count, active_count_);
  while (threads_.size() < std::min(count, max_count_)) StartThread();
  return threads().first(std::min(count, max_count_));
}

IoThread* IoThreads::SelectThread(const Address& address, size_t size) {
  if (load_.home + load_.io_threads > kMinBurstLoad) {
    if (burst_bytes_ == 0) home_.Post(lifetime_.Guard([this] { burst_bytes_ = 0; }));
    burst_bytes_ += size;
  }
  const auto threads = GetActiveThreads(burst_bytes_ / kBurstBytesPerThread);
  if (threads.empty()) return nullptr;
  IoThread* selected = std::ranges::min_element(threads, {}, &IoThread::pending_bytes)->get();
  // A guest has probably just written the payload, and is awake.
  if (const auto guest = std::ranges::find_if(threads, &IoThread::IsCurrent);
      guest != threads.end() && (*guest)->pending_bytes <= 2 * selected->pending_bytes + kMaxGuestExcessBytes)
    selected = guest->get();
  IoThread& thread = *selected;
  if (thread.addresses.contains(address)) return &thread;
  if (TryReserveConnection()) {
    thread.addresses.insert(address);
    return &thread;
  }
  const auto connected =
      std::ranges::find_if(threads, [&](const auto& other) { return other->addresses.contains(address); });
  return connected == threads.end() ? nullptr : connected->get();
}

void IoThreads::UpdateLoad() {
  const TimePoint now = home_.GetTime();
  if (now - load_time_ < kLoadInterval) return;
  const double seconds = ConvertToSeconds(now - std::exchange(load_time_, now));
  const auto measure_load = [seconds](const EventLoop& loop, Duration& busy_time) {
    const Duration previous_time = std::exchange(busy_time, loop.GetBusyTime());
    return ConvertToSeconds(busy_time - previous_time) / seconds;
  };
  load_ = {.home = measure_load(home_, busy_time_)};
  for (const std::unique_ptr<IoThread>& thread : threads_)
    load_.io_threads += measure_load(*thread->loop, thread->busy_time);
  active_count_ =
      std::min(std::max<size_t>(ChooseIoThreadCount(active_count_, load_), min_count_), max_count_);
}

// A failure lowers the limit to the threads that exist.
void IoThreads::StartThread() {
  Result<std::unique_ptr<EventLoop>> loop = EventLoop::TryCreate();
  try {
    if (loop) {
      threads_.push_back(std::make_unique<IoThread>(std::move(*loop), thread_options_));
      if (on_thread_start_) threads_.back()->loop->PostFromAnyThread(on_thread_start_);
      return;
    }
  } catch (const std::system_error& error) {
    loop = MakeSystemError(error.code().value(), "cannot start a thread");
  }
  max_count_ = threads_.size();
  spdlog::debug("the transport keeps {} I/O threads: {}", threads_.size(), loop.error().message);
}

}  // namespace fairfs
