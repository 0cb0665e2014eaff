// Keeps complete the members of code sets that one disk holds. See journal/chunk-repair.md.
#pragma once

#include "storage_server/chunk_rebuilder.h"

namespace fairfs {

// Audits a member while the map has it as incomplete, after damage, at the start and daily, and
// rebuilds what it lacks. It also reads each old chunk that is about to displace a previous disk's copy. The
// sets that lack the most members go first.
class MemberRepairer {
 public:
  // The references must outlive this object. See AuditMember for `min_cell_size`.
  MemberRepairer(ChunkPeers& peers, const BackgroundRunner& run_in_background, uint32_t min_cell_size)
      : peers_(peers), run_in_background_(run_in_background), min_cell_size_(min_cell_size) {}

  // Follows the map, and starts the work that is due. Called several times a second.
  void Update();
  void RecordDamage(const ChunkId& chunk);
  void RepairMember(MemberId id, Callback<RepairMemberReply> done);
  // No audit starts while the result exists, so none counts a chunk that is about to be deleted.
  std::shared_ptr<void> PauseAudits();
  void FillReport(ChunkReport& report) const;

 private:
  // One audit, and the rebuilding of what it finds.
  struct Pass {
    CodeSet set;
    std::set<BaseId> damaged_bases;
    std::vector<Callback<RepairMemberReply>> waiters;
    std::optional<MemberAudit> audit;
    size_t next_index = 0;                 // In `audit->missing_chunks`.
    std::vector<BaseId> unverified_bases;  // They follow the missing chunks.
    uint32_t running_count = 0;
    MemberRepair progress;
    RepairMemberReply result;      // Its lost chunks may also be on disks that are down.
    std::optional<Error> failure;  // The last one that a later pass may not have.

    bool HasMissingChunk() const { return audit && next_index < audit->missing_chunks.size(); }
    bool HasStep() const { return HasMissingChunk() || !unverified_bases.empty(); }
  };

  struct Member {
    uint64_t membership_version = 0;
    TimePoint audit_time;
    TimePoint resume_time;  // Until then, it leaves the disks to more urgent repairs.
    Duration retry_delay{};
    uint32_t offline_holder_count = 0;  // In its set. A disk that returns ends the wait for a retry.
    std::shared_ptr<Pass> pass;
    std::optional<MemberRepair> last_result;
    std::set<BaseId> undecodable_bases;  // In the last pass.
    std::set<BaseId> verified_bases;     // Read or rebuilt since the member became incomplete.
    // Since the start of the disk, which may be an old image that the leader has not recognized.
    bool has_started_audit = true;
    bool has_finished_audit = true;
    bool has_listed_all = true;
    // For the next pass.
    std::set<BaseId> damaged_bases;
    std::vector<Callback<RepairMemberReply>> waiters;
  };

  void FollowSet(CodeSetId id, const CodeSet& set);
  // Returns the number of unavailable members of the set, and whether this member is known to lack chunks.
  std::pair<uint32_t, bool> GetUrgency(MemberId id, const Member& member) const;
  void StartSteps();
  Coroutine RunAudit(MemberId id, std::shared_ptr<Pass> pass);
  Coroutine RunRebuild(MemberId id, std::shared_ptr<Pass> pass);
  Coroutine RunVerification(MemberId id, std::shared_ptr<Pass> pass);
  // For a step that began at `start_time`, and has rebuilt or verified the chunk of `base`.
  void RecordIntactChunk(MemberId id, const Pass& pass, BaseId base, TimePoint start_time);
  // Decrements `counter`, which is one of the two counts of steps.
  void FinishStep(MemberId id, const std::shared_ptr<Pass>& pass, uint32_t& counter);
  void FinishPass(Member& member, Pass& pass);
  void UpdateDiskLoads();
  // True if a disk of the set also serves the repair of a set that lacks more members.
  bool ShouldYield(const CodeSet& set);

  ChunkPeers& peers_;
  const BackgroundRunner& run_in_background_;
  const uint32_t min_cell_size_;
  std::map<MemberId, Member> members_;
  std::map<CodeTableId, uint64_t> table_versions_;  // That `members_` reflects.
  bool has_read_map_ = false;
  uint32_t step_count_ = 0;     // Audits, and rebuilds that still read their sources.
  uint32_t sealing_count_ = 0;  // Rebuilds that only write.
  uint64_t repaired_bytes_ = 0;
  std::weak_ptr<void> audit_pause_;
  std::map<DiskId, uint32_t> disk_urgencies_;  // The most members that a repairable set of each disk lacks.
  RepairCounts repair_counts_;
  TimePoint load_expiry_time_;  // Of the last two.
};

}  // namespace fairfs
