#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/commands.h"
#include "rpc/socket.h"

// jemalloc's options. Huge pages save TLB misses and page faults (journal/data-path-cpu.md).
extern "C" {
const char* malloc_conf = "thp:always";
}

int main(int argument_count, char** arguments) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("fairfs"));
  spdlog::cfg::load_env_levels();
  fairfs::RaiseDescriptorLimit();
  return fairfs::RunCommandLine(argument_count, arguments);
}
