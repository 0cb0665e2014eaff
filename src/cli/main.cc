#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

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

}  // namespace

int main(int argument_count, char** arguments) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("fairfs"));
  spdlog::cfg::load_env_levels();
  RemoveEtcdVariables();
  fairfs::RaiseDescriptorLimit();
  return fairfs::RunCommandLine(argument_count, arguments);
}
