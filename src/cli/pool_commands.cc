// fairfs pool list and set.
#include "admin/pool_health.h"
#include "cli/commands.h"
#include "cluster/pool_code.h"
#include "common/escape_text.h"
#include "common/parse.h"

namespace fairfs {
namespace {

struct PoolArguments {
  std::string name;
  std::string code;
  bool is_json = false;
};

std::string FormatRoles(const Json& pool) {
  std::vector<std::string_view> roles;
  if (pool["is_default_write_pool"]) roles.emplace_back("write");
  if (pool["is_default_capacity_pool"]) roles.emplace_back("capacity");
  return roles.empty() ? "-" : fmt::to_string(fmt::join(roles, ","));
}

Result<void> ListPools(const GlobalOptions& options, const PoolArguments& arguments) {
  const auto client = AdminClient::Connect(options.config_path);
  FAIRFS_RETURN_IF_ERROR(client);
  const Result<ClusterStatus> status = (*client)->CallLeader(GetClusterStatusRequest());
  FAIRFS_RETURN_IF_ERROR(status);
  const Json pools = DescribePools(*status);
  if (arguments.is_json) {
    fmt::print("{}\n", FormatJson(pools, 2));
    return {};
  }
  constexpr std::string_view kRow = "{:<16} {:<5} {:>5} {:>5} {:>10} {:>10} {:>5}  {}\n";
  fmt::print(kRow, "POOL", "FLASH", "DISKS", "UP", "SIZE", "FREE", "CODE", "DEFAULT_FOR");
  for (const Json& pool : pools) {
    fmt::print(kRow, pool["name"].get<std::string>(), pool["is_flash"] ? "yes" : "no",
               pool["disk_count"].dump(), pool["up_disk_count"].dump(), FormatSize(pool["capacity_bytes"]),
               FormatSize(pool["free_bytes"]), pool["code"].is_null() ? "-" : pool["code"].get<std::string>(),
               FormatRoles(pool));
  }
  return {};
}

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
  const Command pool = root.AddSubcommand("pool", "Manage pools of disks");
  pool.AddSubcommand("list", "Show each pool's disks, space and code")
      .AddOption("--json", arguments->is_json, "Print JSON")
      .SetAction([arguments](const GlobalOptions& options) { return ListPools(options, *arguments); });
  pool.AddSubcommand("set", "Choose the erasure code of the data that migrates to a pool")
      .AddRequiredOption("NAME", arguments->name, "The pool")
      .AddRequiredOption("--code", arguments->code, "DATA+PARITY, such as 8+2; 1+2 is three copies")
      .SetAction([arguments](const GlobalOptions& options) { return SetPool(options, *arguments); });
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
