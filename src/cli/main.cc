#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("fairfs"));
  spdlog::cfg::load_env_levels();
  return fairfs::RunCommandLine(argument_count, arguments);
}
