#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <map>

#include "cli/allocation_failure.h"
#include "cli/commands.h"
#include "common/log_formatter.h"
#include "common/release.h"

namespace fairfs {
namespace {

constexpr int kUsageExitStatus = 2;

struct Registry {
  std::vector<void (*)(Command)> functions;
  std::map<const CLI::App*, CommandAction> actions;
};

Registry& GetRegistry() {
  static Registry registry;
  return registry;
}

// CLI11 by itself reads "010" as octal and "-1" as the largest 64-bit value.
std::string NormalizeDecimal(std::string& text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) {
    return fmt::format("'{}' is not a non-negative integer", text);
  }
  text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
  return {};
}

// CLI11 gives an option that lacks its value the next argument, even after "--name=" and even if that is an
// option. An empty shell variable could so consume --dry-run.
void CheckOptionValues(const CLI::App& app, const std::vector<std::string_view>& arguments) {
  for (const CLI::Option* option : app.parse_order()) {
    if (option->get_positional() || option->get_items_expected_max() == 0) continue;
    for (size_t index = 0; index + 1 < arguments.size(); ++index) {
      std::string name(arguments[index]);
      const bool is_empty = name.ends_with('=');
      if (is_empty) name.pop_back();
      const std::string_view value = arguments[index + 1];
      const bool is_option = value.size() > 1 && value[0] == '-' && !absl::ascii_isdigit(value[1]);
      if (name.starts_with('-') && option->check_name(name) && (is_empty || is_option))
        throw CLI::ArgumentMismatch(fmt::format("{} lacks its value before '{}'", name, value));
    }
  }
  for (const CLI::App* subcommand : app.get_subcommands()) CheckOptionValues(*subcommand, arguments);
}

}  // namespace

Command Command::AddSubcommand(const std::string& name, const std::string& description) const {
  const std::vector<CLI::App*> existing =
      app_->get_subcommands([&](const CLI::App* subcommand) { return subcommand->get_name() == name; });
  if (!existing.empty()) return Command(*existing.front());
  app_->require_subcommand(0, 1);
  return Command(*app_->add_subcommand(name, description));
}

Command Command::AddTarget(const std::string& name, Target target, const std::string& description,
                           bool is_required) const {
  const auto add_option = [&]<typename T>(T* value) {
    if constexpr (std::is_same_v<T, bool>) {
      return app_->add_flag(name, *value, description);
    } else {
      CLI::Option* option = app_->add_option(name, *value, description);
      if constexpr (std::is_integral_v<T> || std::is_same_v<T, std::optional<uint32_t>>) {
        option->transform(CLI::Validator(NormalizeDecimal, ""));
      } else if constexpr (std::is_same_v<T, std::vector<std::string>>) {
        option->allow_extra_args(option->get_positional());
      }
      return option;
    }
  };
  std::visit(add_option, target)->required(is_required);
  return *this;
}

void Command::SetAction(CommandAction action) const { GetRegistry().actions[app_] = std::move(action); }

CommandRegistrar::CommandRegistrar(void (*register_commands)(Command)) noexcept {
  GetRegistry().functions.push_back(register_commands);
}

int RunCommandLine(int argument_count, char** arguments) {
  CLI::App app("A parallel file system that shares its bandwidth fairly among jobs", "fairfs");
  spdlog::set_formatter(std::make_unique<EscapingLogFormatter>());
  app.failure_message([](const CLI::App*, const CLI::Error& error) {
    return EscapeText(error.what()) + "\nRun with --help for more information.\n";
  });
  GlobalOptions options;
  app.fallthrough();
  app.set_version_flag("--version", "fairfs " + GetRelease());
  app.add_option("--config", options.config_path, "The cluster file")->envname("FAIRFS_CONFIG");
  app.add_option("--job", options.job, "The job that requests are charged to")->envname("FAIRFS_JOB");
  for (const auto register_commands : GetRegistry().functions) register_commands(Command(app));
  try {
    app.parse(argument_count, arguments);
    CheckOptionValues(app, {arguments, arguments + argument_count});
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitStatus;
  }
  const CLI::App* selected = &app;
  while (!selected->get_subcommands().empty()) selected = selected->get_subcommands().front();
  const auto action = GetRegistry().actions.find(selected);
  if (action == GetRegistry().actions.end()) {
    std::cerr << fmt::format("{}", app.help());
    return kUsageExitStatus;
  }
  Result<void> result;
  try {
    result = action->second(options);
  } catch (const std::system_error& error) {  // As from fmt::print, if standard output is full.
    result = MakeError(ErrorCode::kIoError, "{}", error.what());
  }
  if (result && (fflush(stdout) != 0 || ferror(stdout) != 0))
    result = MakeSystemError(errno, "cannot write standard output");
  if (!result && GetAllocationFailure() != nullptr)
    result = MakeError(result.error().code, "{} ({})", GetAllocationFailure(), result.error().message);
  if (!result) std::cerr << fmt::format("fairfs: {}\n", EscapeText(result.error().message));
  return result ? 0 : 1;
}

}  // namespace fairfs
