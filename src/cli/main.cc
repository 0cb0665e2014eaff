#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdlib>

#include "cli/commands.h"
#include "rpc/socket.h"

// jemalloc's options. Huge pages save TLB misses and page faults (journal/data-path-cpu.md).
extern "C" {
const char* malloc_conf = "thp:always";
}

namespace {

// etcd and etcdctl inherit the environment, but only the cluster file may configure them.
void RemoveEtcdVariables() {
  std::vector<std::string> names{"http_proxy", "https_proxy", "all_proxy",
                                 "HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if ((text.starts_with("ETCD_") || text.starts_with("ETCDCTL_")) &&
        !text.starts_with("ETCD_UNSUPPORTED_ARCH="))
      names.emplace_back(text.substr(0, text.find('=')));
  }
  for (const std::string& name : names) unsetenv(name.c_str());
}

// Keeps pipes and sockets from getting the number of a closed standard stream, which still gives EBADF.
void ReserveStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

// With an arena and a cache for each thread, jemalloc can crash when the address space is exhausted
// (journal/bugs/hang84-address-space-limit.md).
void ConfigureAllocator() {
  constexpr rlim_t kLowLimitBytes = rlim_t{4} << 30;
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    rlimit limit{};
    if (getrlimit(resource, &limit) == 0 && limit.rlim_cur < kLowLimitBytes)
      malloc_conf = "narenas:1,retain:false,tcache:false";
  }
}

void Preinitialize() {
  ReserveStandardDescriptors();
  ConfigureAllocator();
}

// gRPC's initializer opens a descriptor before main, and the first allocation reads `malloc_conf`.
[[gnu::used, gnu::section(".preinit_array")]] constexpr auto kPreinitializer = &Preinitialize;

}  // namespace

int main(int argument_count, char** arguments) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("fairfs"));
  spdlog::cfg::load_env_levels();
  RemoveEtcdVariables();
  fairfs::RaiseDescriptorLimit();
  return fairfs::RunCommandLine(argument_count, arguments);
}
