#include "replication/member_replacer.h"

#include "common/test_support.h"

namespace fairfs {
namespace {

constexpr MemberId kMember{{CodeTableId{0}, 0}, 0};
constexpr DiskId kSource{0};
constexpr DiskId kTarget{2};

// Returns the disk of a member whose move from kSource has filled kTarget. Disk 1 has the other member.
DiskId PlanAfterFullTarget(uint64_t source_free_bytes) {
  ClusterMap map;
  DiskMonitor monitor{TimePoint()};
  for (uint32_t index = 0; index < 3; ++index) {
    const DiskInfo& disk = map.disks.emplace_back(DiskInfo{.id = DiskId{index},
                                                           .uuid = index + 1,
                                                           .server = ServerId{index},
                                                           .failure_domain = std::to_string(index),
                                                           .capacity_bytes = 1000 * kMiB,
                                                           .is_up = true});
    DiskReport report{.uuid = disk.uuid};
    if (disk.id == kSource) {
      report.free_bytes = source_free_bytes;
      report.chunks.stored_members = {{kMember, 1, 500 * kMiB}};
    }
    if (disk.id == kTarget) report.chunks.repairs = {{kMember, 0, RepairState::kOutOfSpace}};
    monitor.RecordRegistration(report);
  }
  const CodeSet set{.members = {{kTarget, {kSource}, /*is_incomplete=*/true}, {DiskId{1}}}};
  map.code_tables.push_back({.code = {1, 1}, .version = 1, .sets = {set}, .is_used = true});
  ChunkDisks disks(map, monitor);
  disks.Update();
  CodeTableEditor editor(map);
  std::vector<DiskInfo> disk_changes;
  PlanMemberChanges(disks, editor, disk_changes);
  return editor.FindMember(kMember)->disk;
}

TEST(MemberReplacerTest, MoveToAFullDiskReturnsToASourceWithSpace) {
  EXPECT_EQ(PlanAfterFullTarget(/*source_free_bytes=*/200 * kMiB), kSource);
}

TEST(MemberReplacerTest, MemberDoesNotAlternateBetweenFullDisks) {
  EXPECT_EQ(PlanAfterFullTarget(/*source_free_bytes=*/10 * kMiB), kTarget);
}

}  // namespace
}  // namespace fairfs
