#include "cluster/pool_code.h"

#include <thread>

#include "protocol/pools.h"

namespace fairfs {

Result<CodeSetTable> SetPoolCode(AdminClient& client, const std::string& pool_name, ErasureCode code) {
  constexpr Duration kPollInterval = 100ms;
  constexpr Duration kTimeout = 60s;
  FAIRFS_RETURN_IF_ERROR(client.CallLeader(SetPoolCodeRequest{.pool = pool_name, .code = code}));
  for (Duration wait_time{}; wait_time < kTimeout; wait_time += kPollInterval) {
    Result<ClusterStatus> status = client.CallLeader(GetClusterStatusRequest{});
    FAIRFS_RETURN_IF_ERROR(status);
    const Result<PoolId> pool = FindPoolByName(status->map, pool_name);
    FAIRFS_RETURN_IF_ERROR(pool);
    for (CodeSetTable& table : status->map.code_tables) {
      if (table.code == code && table.pool == *pool && !table.sets.empty()) return std::move(table);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return MakeError(ErrorCode::kDeadlineExceeded, "pool '{}' has the code {}, but no code sets yet", pool_name,
                   FormatErasureCode(code));
}

}  // namespace fairfs
