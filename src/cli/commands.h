// The registration of subcommands. Each *_commands.cc file defines one CommandRegistrar:
//
//   void RegisterCommands(Command root) {
//     auto path = std::make_shared<std::string>();
//     root.AddSubcommand("mkdir", "Create a directory")
//         .AddRequiredOption("PATH", *path, "The new directory")
//         .SetAction([path](const GlobalOptions& options) -> Result<void> { ... });
//   }
//   const CommandRegistrar kRegistrar(RegisterCommands);
//
// Only command_line.cc includes CLI11, which is slow to compile.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/result.h"

namespace CLI {
class App;
}

namespace fairfs {

struct GlobalOptions {
  std::string config_path;  // --config or FAIRFS_CONFIG; may be empty.
  std::string job;          // --job or FAIRFS_JOB; may be empty.
};

// An error is printed, and makes the exit status 1.
using CommandAction = std::function<Result<void>(const GlobalOptions&)>;

// A handle to one node of the command tree. Option values must stay alive, so the action captures them.
class Command {
 public:
  // A name such as "-o,--output" is an option, and one such as "PATH" a positional argument.
  // A bool is a flag. A vector takes several values.
  using Target = std::variant<bool*, uint32_t*, uint64_t*, double*, std::string*, std::optional<uint32_t>*,
                              std::optional<double>*, std::optional<std::string>*, std::vector<std::string>*>;

  explicit Command(CLI::App& app) : app_(&app) {}

  // Returns the existing subcommand if another file has already added `name`.
  Command AddSubcommand(const std::string& name, const std::string& description) const;

  template <typename T>
  Command AddOption(const std::string& name, T& value, const std::string& description) const {
    return AddTarget(name, &value, description, /*is_required=*/false);
  }

  template <typename T>
  Command AddRequiredOption(const std::string& name, T& value, const std::string& description) const {
    return AddTarget(name, &value, description, /*is_required=*/true);
  }

  void SetAction(CommandAction action) const;

 private:
  Command AddTarget(const std::string& name, Target target, const std::string& description,
                    bool is_required) const;

  CLI::App* app_;
};

class CommandRegistrar {
 public:
  explicit CommandRegistrar(void (*register_commands)(Command root)) noexcept;
};

// Runs the command that the arguments select, and returns the exit status: 2 for a usage error.
int RunCommandLine(int argument_count, char** arguments);

}  // namespace fairfs
