#include "admin/stripe_health.h"

#include <set>

#include "common/parse.h"
#include "erasure/set_health.h"

namespace fairfs {
namespace {

// Returns the disks that are down and hold chunks of a set that lacks more members than its code tolerates.
std::set<uint32_t> ListAwaitedDisks(const ClusterMap& map) {
  std::set<uint32_t> disks;
  for (const CodeSetTable& table : map.code_tables) {
    for (const CodeSet& set : table.sets) {
      if (!table.is_used || CountUnavailableMembers(map, set) <= table.code.parity_count) continue;
      for (const CodeSetMember& member : set.members) {
        for (const DiskId disk : member.ListHolders()) {
          if (!map.disks[disk.value].is_up) disks.insert(disk.value);
        }
      }
    }
  }
  return disks;
}

}  // namespace

Json DescribeStripes(const ClusterStatus& status, std::vector<std::string>& problems) {
  const StripeHealth& health = status.stripes;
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
  if (const std::set<uint32_t> disks = ListAwaitedDisks(status.map); !disks.empty()) {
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
