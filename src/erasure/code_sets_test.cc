#include <map>
#include <random>
#include <set>

#include "common/test_support.h"
#include "erasure/test_pools.h"

namespace fairfs {
namespace {

// Counts the first `member_count` members of each set.
std::map<DiskId, uint32_t> CountSets(std::span<const CodeSet> sets, size_t member_count = kMaxCodeWidth) {
  std::map<DiskId, uint32_t> counts;
  for (const CodeSet& set : sets) {
    for (size_t index = 0; index < std::min(member_count, set.members.size()); ++index)
      ++counts[set.members[index].disk];
  }
  return counts;
}

void ExpectDifferentDomains(const CodeSetTable& table, std::span<const PoolDisk> disks) {
  ASSERT_OK(ValidateCodeSetTable(table));
  std::map<DiskId, std::string_view> domains;
  for (const PoolDisk& disk : disks) domains[disk.id] = disk.failure_domain;
  for (const CodeSet& set : table.sets) {
    std::set<std::string_view> set_domains;
    for (const CodeSetMember& member : set.members) {
      ASSERT_TRUE(domains.contains(member.disk));
      ASSERT_TRUE(set_domains.insert(domains[member.disk]).second);
    }
  }
}

// Expects each disk within `tolerance` of its share of the sets, and one set.
void ExpectBalanced(const CodeSetTable& table, std::span<const PoolDisk> disks, double tolerance) {
  const PoolShares shares = PoolShares::Compute(table.code, disks).value();
  std::map<DiskId, uint32_t> counts = CountSets(table.sets);
  for (size_t index = 0; index < disks.size(); ++index) {
    const double expected = shares.GetShare(index) * static_cast<double>(table.sets.size());
    ASSERT_NEAR(counts[disks[index].id], expected, 1 + tolerance * expected) << "disk " << index;
  }
}

// Returns the number of replacements.
size_t AdaptTable(CodeSetTable& table, std::span<const PoolDisk> disks) {
  const std::vector<MemberReplacement> replacements = PlanMemberReplacements(table, disks).value();
  for (const MemberReplacement& replacement : replacements) {
    table.sets[replacement.set_index].members[replacement.member_index] = {replacement.disk};
  }
  EXPECT_OK(ExtendCodeSetTable(table, disks));
  return replacements.size();
}

void AddRandomServers(std::vector<PoolDisk>& disks, uint32_t count, std::mt19937_64& random) {
  while (count-- != 0) AddTestServers(disks, 1, 1 + random() % 4, (10 + random() % 15) * kTiB);
}

TEST(CodeSetsTest, DefaultCodeLeavesASpareDomain) {
  for (const auto& [server_count, expected] : std::map<uint32_t, std::string>{{2, "1+1"},
                                                                              {3, "1+1"},
                                                                              {4, "1+2"},
                                                                              {6, "1+2"},
                                                                              {7, "4+2"},
                                                                              {10, "4+2"},
                                                                              {11, "8+2"},
                                                                              {64, "8+2"}}) {
    EXPECT_EQ(FormatErasureCode(ChooseDefaultCode(MakeTestPool(server_count, 24))), expected);
  }
}

TEST(CodeSetsTest, RefusesCodeThatTheDomainsCannotHold) {
  CodeSetTable table{.code = {8, 2}};
  EXPECT_EQ(ExtendCodeSetTable(table, MakeTestPool(9, 24)).error().message,
            "erasure code 8+2 needs 10 failure domains, but the pool's 216 disks are in 9");
  std::vector<PoolDisk> disks = MakeTestPool(10, 1);
  disks.push_back(disks[0]);
  EXPECT_ERROR(ExtendCodeSetTable(table, disks), ErrorCode::kInvalidArgument);
  EXPECT_EQ(table, (CodeSetTable{.code = {8, 2}}));
  table = BuildTestTable({8, 2}, MakeTestPool(10, 2));
  EXPECT_ERROR(PlanMemberReplacements(table, MakeTestPool(9, 2)), ErrorCode::kInvalidArgument);
}

TEST(CodeSetsTest, OversizedDomainIsInEverySetAndTinyDiskInFew) {
  std::vector<PoolDisk> disks = MakeTestPool(6, 1);
  AddTestServers(disks, 1, 2, 100 * kTiB);
  AddTestServers(disks, 1, 1, kGiB);
  const CodeSetTable table = BuildTestTable({2, 2}, disks);
  ExpectDifferentDomains(table, disks);
  std::map<DiskId, uint32_t> counts = CountSets(table.sets);
  EXPECT_EQ(counts[DiskId{6}] + counts[DiskId{7}], table.sets.size());
  EXPECT_NEAR(counts[DiskId{0}], table.sets.size() / 2.0, 1);
  EXPECT_EQ(counts[DiskId{8}], 0);
}

TEST(CodeSetsTest, LargePoolHasEvenLoadManyPartnersAndDisjointNeighbours) {
  const std::vector<PoolDisk> disks = MakeTestPool(64, 24);
  const CodeSetTable table = BuildTestTable({8, 2}, disks);
  ExpectDifferentDomains(table, disks);
  for (const auto& [disk, count] : CountSets(table.sets)) ASSERT_TRUE(count == 32 || count == 33);
  for (const auto& [disk, count] : CountSets(table.sets, 8)) ASSERT_NEAR(count, 25.6, 2);
  for (size_t first = 0; first + 100 <= table.sets.size(); first += 10)
    ASSERT_EQ(CountSets(std::span(table.sets).subspan(first, 100)).size(), 1000);
  std::map<DiskId, std::set<DiskId>> partners;
  for (const CodeSet& set : table.sets) {
    for (const CodeSetMember& member : set.members) {
      for (const CodeSetMember& partner : set.members) partners[member.disk].insert(partner.disk);
    }
  }
  for (const auto& [disk, disk_partners] : partners) ASSERT_GE(disk_partners.size(), 220);
}

TEST(CodeSetsTest, AddedServersTakeOnlyTheirShareOfMembers) {
  for (const uint32_t added_count : {1, 8, 32}) {
    std::vector<PoolDisk> disks = MakeTestPool(32, 12);
    CodeSetTable table = BuildTestTable({8, 2}, disks);
    const CodeSetTable old_table = table;
    AddTestServers(disks, added_count, 12);
    const double expected =
        static_cast<double>(old_table.sets.size()) * 10 * added_count / (32 + added_count);
    EXPECT_NEAR(AdaptTable(table, disks), expected, 12 * added_count);
    for (size_t index = 0; index < old_table.sets.size(); ++index) {
      for (size_t member = 0; member < 10; ++member) {
        const DiskId disk = table.sets[index].members[member].disk;
        ASSERT_TRUE(disk == old_table.sets[index].members[member].disk || disk.value >= 32 * 12);
      }
    }
    ExpectDifferentDomains(table, disks);
    for (const PoolDisk& disk : {disks.front(), disks.back()})
      EXPECT_GE(CountSets(table.sets)[disk.id], kMinSetsPerDisk);
    ExpectBalanced(table, disks, 0);
    EXPECT_EQ(AdaptTable(table, disks), 0);
  }
}

TEST(CodeSetsTest, LostDiskIsRebuiltOnManyDisks) {
  std::vector<PoolDisk> disks = MakeTestPool(64, 24);
  CodeSetTable table = BuildTestTable({8, 2}, disks);
  const DiskId lost_disk = disks[100].id;
  disks.erase(disks.begin() + 100);
  const std::vector<MemberReplacement> replacements = PlanMemberReplacements(table, disks).value();
  std::set<DiskId> receivers;
  for (const MemberReplacement& replacement : replacements) {
    receivers.insert(replacement.disk);
    CodeSetMember& member = table.sets[replacement.set_index].members[replacement.member_index];
    BeginMemberReplacement(member, replacement.disk);
    EXPECT_EQ(member, (CodeSetMember{replacement.disk, {lost_disk}, /*is_incomplete=*/true}));
  }
  EXPECT_EQ(receivers.size(), kMinSetsPerDisk);
  ExpectDifferentDomains(table, disks);
}

TEST(CodeSetsTest, MergedFailureDomainsAreSeparatedAgain) {
  std::vector<PoolDisk> disks = MakeTestPool(16, 2);
  CodeSetTable table = BuildTestTable({4, 2}, disks);
  for (PoolDisk& disk : disks) disk.failure_domain = fmt::format("rack-{}", disk.id.value / 4);
  AdaptTable(table, disks);
  ExpectDifferentDomains(table, disks);
  ExpectBalanced(table, disks, 0.03);
}

TEST(CodeSetsTest, RandomPoolsStayValidAndBalancedAsTheyChange) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const ErasureCode code{static_cast<uint8_t>(1 + random() % 8), static_cast<uint8_t>(1 + random() % 3)};
    std::vector<PoolDisk> disks;
    AddRandomServers(disks, code.GetWidth() + random() % 6, random);
    CodeSetTable table = BuildTestTable(code, disks);
    ASSERT_NO_FATAL_FAILURE(ExpectDifferentDomains(table, disks));
    ASSERT_NO_FATAL_FAILURE(ExpectBalanced(table, disks, 0.03));
    std::map<DiskId, uint32_t> counts = CountSets(table.sets);
    for (const PoolDisk& disk : disks) ASSERT_GE(counts[disk.id], kMinSetsPerDisk);
    for (int step = 0; step < 3; ++step) {
      AddRandomServers(disks, 1 + random() % 2, random);
      if (random() % 2 == 0) disks.erase(disks.begin() + random() % (disks.size() - 1));
      AdaptTable(table, disks);
      ASSERT_NO_FATAL_FAILURE(ExpectDifferentDomains(table, disks));
      ASSERT_NO_FATAL_FAILURE(ExpectBalanced(table, disks, 0.1));
    }
  }
}

}  // namespace
}  // namespace fairfs
