#include "fuse/process_inspector.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <sstream>

#include "client/job_identity.h"
#include "common/parse.h"

namespace fairfs {
namespace {

constexpr Duration kEnvironmentTimeout = 500ms;
constexpr Duration kJobCacheTime = 5s;

std::istringstream GetField(std::string_view status, std::string_view label) {
  const size_t begin = status.find(label);
  if (begin == std::string_view::npos) return {};
  status.remove_prefix(begin + label.size());
  return std::istringstream(std::string(status.substr(0, status.find('\n'))));
}

ProcessSettings BuildSettings(uint32_t thread_id, std::string_view environment) {
  ProcessSettings settings{IdentifyJob(ReadProcessFile(std::to_string(thread_id), "cgroup"), environment)};
  const std::string_view write_behind = FindEnvironmentValue(environment, "FAIRFS_WRITE_BEHIND");
  if (!write_behind.empty()) settings.write_behind_bytes = ParseSize(write_behind);
  return settings;
}

struct SystemCall {
  int64_t number = 0;
  std::array<uint64_t, 6> arguments{};
};

char ReadThreadState(uint32_t thread_id) {
  char state = 0;
  GetField(ReadProcessFile(std::to_string(thread_id), "status"), "\nState:") >> state;
  return state;
}

// Returns the field `number` of /proc/PID/stat as proc(5) counts them, from 4 on, or zero.
uint64_t ReadStatField(uint32_t thread_id, int number) {
  const std::string text = ReadProcessFile(fmt::format("{0}/task/{0}", thread_id), "stat");
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string skipped;
  for (int index = 3; index < number; ++index) fields >> skipped;
  uint64_t value = 0;
  fields >> value;
  return value;
}

Result<SystemCall> ReadSystemCall(uint32_t thread_id) {
  // The thread may not yet have gone to sleep after it has queued its request.
  constexpr int kMaxAttemptCount = 1000;
  std::string text = "running";
  for (int count = 0; count < kMaxAttemptCount && text.starts_with("running"); ++count) {
    if (count != 0) std::this_thread::yield();
    text = ReadProcessFile(std::to_string(thread_id), "syscall");
  }
  if (text.starts_with("running"))
    return MakeError(ErrorCode::kWouldBlock, "thread {} is running", thread_id);
  std::istringstream fields(text);
  SystemCall call;
  fields >> call.number >> std::hex;
  for (uint64_t& argument : call.arguments) fields >> argument;
  // A worker of io_uring has no stack pointer, and shows the call during which it was started.
  uint64_t stack_pointer = 0;
  if (!(fields >> stack_pointer) || stack_pointer == 0)
    return MakeError(ErrorCode::kUnsupported, "the system call of thread {} is unreadable", thread_id);
  return call;
}

}  // namespace

ProcessStatus ReadProcessStatus(uint32_t thread_id) {
  const std::string text = ReadProcessFile(std::to_string(thread_id), "status");
  ProcessStatus status;
  GetField(text, "\nTgid:") >> status.process_id;
  std::istringstream groups = GetField(text, "\nGroups:");
  for (uint32_t group = 0; groups >> group;) status.groups.push_back(group);
  // The kernel marks every thread with SIGKILL when any signal is about to terminate the process.
  uint64_t pending_signals = 0;
  GetField(text, "\nSigPnd:") >> std::hex >> pending_signals;
  uint64_t shared_signals = 0;
  GetField(text, "\nShdPnd:") >> std::hex >> shared_signals;
  status.is_being_killed = ((pending_signals | shared_signals) >> (SIGKILL - 1) & 1) != 0;
  status.is_exiting = text.find("\nVmSize:") == std::string::npos;
  return status;
}

bool HasDiedOfSignal(uint32_t thread_id) {
  constexpr int kExitCodeField = 52;
  return WIFSIGNALED(static_cast<int>(ReadStatField(thread_id, kExitCodeField)));
}

std::optional<Duration> ReadCpuTimeIfRunnable(uint32_t thread_id) {
  if (ReadThreadState(thread_id) != 'R') return std::nullopt;
  Duration::rep nanoseconds = 0;
  std::istringstream(ReadProcessFile(std::to_string(thread_id), "schedstat")) >> nanoseconds;
  return Duration(nanoseconds);
}

bool IsWaitingUninterruptibly(uint32_t thread_id) { return ReadThreadState(thread_id) == 'D'; }

Result<WriteCall> ReadWriteCall(uint32_t thread_id) {
  constexpr std::array<int64_t, 7> kCallsWithoutFlags = {
      SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_sendfile, SYS_splice, SYS_copy_file_range};
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  if (!call) return ForwardError(call);
  if (call->number == SYS_pwritev2) {
    const auto flags = static_cast<int>(call->arguments.back());
    const uint64_t offset = call->arguments[3];
    return WriteCall{flags, (flags & RWF_APPEND) != 0 && offset == UINT64_MAX};
  }
  if (std::ranges::count(kCallsWithoutFlags, call->number) != 0) return WriteCall();
  return MakeError(ErrorCode::kUnsupported, "the flags of system call {} are unreadable", call->number);
}

bool IsInTruncateCall(uint32_t thread_id) {
  const Result<SystemCall> call = ReadSystemCall(thread_id);
  return call && call->number == SYS_ftruncate;
}

bool MayBeRenaming(uint32_t thread_id) {
  const Result<SystemCall> call = ReadSystemCall(thread_id);
#ifdef SYS_rename
  if (call && call->number == SYS_rename) return true;
#endif
  return !call || call->number == SYS_renameat || call->number == SYS_renameat2;
}

ProcessInspector::ProcessInspector(EventLoop& loop)
    : loop_(loop), reader_thread_([this] { reader_loop_->Run(); }) {
  loop_.SchedulePeriodically(kJobCacheTime, [this] { older_jobs_ = std::exchange(recent_jobs_, {}); });
}

ProcessInspector::~ProcessInspector() {
  reader_loop_->PostFromAnyThread([this] { reader_loop_->Stop(); });
  reader_thread_.join();
}

void ProcessInspector::Inspect(uint32_t thread_id, absl::AnyInvocable<void(ProcessSettings)> done) {
  const auto finish = [this, thread_id, callback = std::make_shared<decltype(done)>(std::move(done))](
                          ProcessSettings settings) {
    if (!*callback) return;
    recent_jobs_[thread_id] = settings.job;
    std::exchange(*callback, nullptr)(std::move(settings));
  };
  const TimerId timer =
      loop_.ScheduleAfter(kEnvironmentTimeout, [finish, thread_id] { finish(BuildSettings(thread_id, "")); });
  reader_loop_->PostFromAnyThread([this, thread_id, finish, timer] {
    ProcessSettings settings = BuildSettings(thread_id, ReadJobEnvironment(std::to_string(thread_id)));
    loop_.PostFromAnyThread([this, finish, timer, settings = std::move(settings)] {
      loop_.CancelTimer(timer);
      finish(settings);
    });
  });
}

std::string ProcessInspector::GetRecentJob(uint32_t thread_id) {
  const auto [entry, is_new] = recent_jobs_.try_emplace(thread_id);
  if (!is_new || thread_id == 0) return entry->second;
  if (const auto older = older_jobs_.find(thread_id); older != older_jobs_.end())
    entry->second = older->second;
  Inspect(thread_id, [](const ProcessSettings&) {});
  return entry->second;
}

}  // namespace fairfs
