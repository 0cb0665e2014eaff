#include "admin/stripe_health.h"

#include "common/parse.h"
#include "erasure/set_health.h"
#include "replication/attachment.h"

namespace fairfs {

std::string DescribeChunkListing(const ClusterMap& map) {
  const std::vector<DiskId> disks = ListDisksHidingBases(map);
  if (disks.empty()) return "encoded data is unavailable while the restored metadata lists the disks' chunks";
  return fmt::format(
      "encoded data is unavailable until the restored metadata has listed the chunks of disks {}; start "
      "them, "
      "or run `fairfs metadata attach --force` if they are permanently lost",
      fmt::join(disks, ", "));
}

Json DescribeStripes(const ClusterStatus& status, std::vector<std::string>& problems) {
  const StripeHealth& health = status.stripes;
  if (status.are_code_tables_detached && std::ranges::none_of(status.map.groups, IsDetached))
    problems.push_back(DescribeChunkListing(status.map));
  if (health.degraded_count != 0) {
    problems.push_back(
        fmt::format("{} stripes of encoded data lack a chunk, and {} of them cannot lose another",
                    health.degraded_count, health.critical_count));
  }
  if (health.lost_count != 0) {
    problems.push_back(fmt::format(
        "{} stripes of encoded data cannot be decoded; `fairfs find / --damaged` names their files",
        health.lost_count));
  }
  if (health.unaudited_disk_count != 0) {
    problems.push_back(fmt::format("{} disks have yet to check, since their start, that they lack no chunk",
                                   health.unaudited_disk_count));
  }
  if (const std::set<DiskId> disks = ListAwaitedDisks(status.map); !disks.empty()) {
    problems.push_back(
        fmt::format("code sets wait for disks {}; if they are permanently lost, `fairfs disk "
                    "accept-loss DISK` gives up their chunks",
                    fmt::join(disks, ", ")));
  }
  return {{"total", health.stripe_count},
          {"degraded", health.degraded_count},
          {"critical", health.critical_count},
          {"lost", health.lost_count},
          {"incomplete_member_count", health.incomplete_member_count},
          {"remaining_bytes", health.remaining_bytes},
          {"repaired_bytes", health.repaired_bytes}};
}

std::string FormatStripes(const Json& stripes) {
  std::string text = stripes["total"].dump();
  for (const char* state : {"degraded", "lost"}) {
    if (stripes[state] != 0) text += fmt::format(", {} {}", stripes[state].dump(), state);
  }
  if (stripes["remaining_bytes"] != 0)
    text += fmt::format("; {} to rebuild or move", FormatSize(stripes["remaining_bytes"]));
  return text;
}

}  // namespace fairfs
