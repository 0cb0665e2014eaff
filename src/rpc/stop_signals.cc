#include "rpc/stop_signals.h"

#include <sys/signalfd.h>

#include <csignal>

#include "common/file_descriptor.h"

namespace fairfs {

Result<void> StopOnTerminationSignal(EventLoop& loop) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  if (descriptor.get() < 0) return MakeSystemError(errno, "signalfd");
  const int number = descriptor.get();
  loop.WatchDescriptor(number, [&loop, descriptor = std::move(descriptor)] {
    signalfd_siginfo signal{};
    if (read(descriptor.get(), &signal, sizeof(signal)) > 0) loop.Stop();
  });
  return {};
}

}  // namespace fairfs
