#include "admin/stripe_health.h"

#include "common/parse.h"
#include "erasure/set_health.h"
#include "erasure/set_placement.h"
#include "protocol/pools.h"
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

std::vector<std::string> ListPlacementProblems(const ClusterMap& map) {
  std::vector<std::string> problems;
  for (const CodeSetTable& table : map.code_tables) {
    if (!table.is_used) continue;
    const std::string code = FormatErasureCode(table.code);
    size_t misplaced_count = 0;
    size_t exposed_count = 0;
    for (const CodeSet& set : table.sets) {
      const uint32_t count = GetMaxMembersPerDomain(map, set, HolderFilter::kCurrentAndUp);
      misplaced_count += count > 1;
      exposed_count += count > table.code.parity_count;
    }
    if (misplaced_count != 0) {
      problems.push_back(fmt::format(
          "{} code sets with the code {} have several chunks in one failure domain, and {} of them "
          "would not survive its failure",
          misplaced_count, code, exposed_count));
    }
    const std::vector<PoolId> pools = ListTablePools(map, table, ListMemberDisks(table));
    if (const size_t count = CountActiveDomains(map, pools); count < table.code.GetWidth()) {
      problems.push_back(fmt::format(
          "data with the code {} needs {} failure domains, but pool {} has {}; add domains, or run `fairfs "
          "migrate /` with a narrower code, and `fairfs trash empty /` for removed files",
          code, table.code.GetWidth(), GetPoolName(map, pools.front()), count));
    }
  }
  return problems;
}

Json DescribeStripes(const ClusterStatus& status, std::vector<std::string>& problems) {
  const StripeHealth& health = status.stripes;
  if (status.are_code_tables_detached && std::ranges::none_of(status.map.groups, IsDetached))
    problems.push_back(DescribeChunkListing(status.map));
  if (status.may_have_vanished_bases && !status.are_code_tables_detached)
    problems.emplace_back(
        "restored files may have lost their chunks; the comparison with the disks has not ended");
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
  std::ranges::move(ListPlacementProblems(status.map), std::back_inserter(problems));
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
          {"has_pending_moves", health.has_pending_moves},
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
  if (stripes["has_pending_moves"] == true) text += "; a rebalancing is pending";
  return text;
}

}  // namespace fairfs
