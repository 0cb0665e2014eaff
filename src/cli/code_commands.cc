// fairfs pool set.
#include "cli/commands.h"
#include "cluster/pool_code.h"
#include "common/escape_text.h"

namespace fairfs {
namespace {

struct PoolArguments {
  std::string name;
  std::string code;
};

Result<void> SetPool(const GlobalOptions& options, const PoolArguments& arguments) {
  const Result<ErasureCode> code = ParseErasureCode(arguments.code);
  FAIRFS_RETURN_IF_ERROR(code);
  const auto client = AdminClient::Connect(options.config_path);
  FAIRFS_RETURN_IF_ERROR(client);
  const Result<CodeSetTable> table = SetPoolCode(**client, arguments.name, *code);
  FAIRFS_RETURN_IF_ERROR(table);
  fmt::print("pool {} encodes data as {}, in {} code sets\n", EscapeText(arguments.name),
             FormatErasureCode(*code), table->sets.size());
  return {};
}

void RegisterCommands(Command root) {
  auto arguments = std::make_shared<PoolArguments>();
  root.AddSubcommand("pool", "Manage pools of disks")
      .AddSubcommand("set", "Choose the erasure code of the data that migrates to a pool")
      .AddRequiredOption("NAME", arguments->name, "The pool")
      .AddRequiredOption("--code", arguments->code, "DATA+PARITY, such as 8+2; 1+2 is three copies")
      .SetAction([arguments](const GlobalOptions& options) { return SetPool(options, *arguments); });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
