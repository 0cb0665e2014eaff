#include "storage_server/member_repairer.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "erasure/set_health.h"

namespace fairfs {
namespace {

// Two chunks at once were slower, because they share their source disks (journal/chunk-repair.md).
constexpr uint32_t kMaxStepCount = 1;
constexpr Duration kAuditInterval = 24h;
constexpr Duration kMinRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 10s;
// After a pass that has done all that it could.
constexpr Duration kMinRecheckDelay = 5s;
constexpr Duration kMaxRecheckDelay = 10min;
constexpr Duration kRetryDelayPerChunk = 100ms;  // A pass that fails for many chunks is expensive.
// A repair that yields waits this many times as long as it has worked, so a stuck one cannot stop it.
constexpr int kYieldFactor = 9;
constexpr Duration kFirstYieldTime = 1s;
constexpr Duration kLoadLifetime = 2s;
constexpr size_t kMaxWaiterCount = 16;

uint32_t CountOfflineHolders(const ClusterMap& map, const CodeSet& set) {
  uint32_t count = 0;
  for (const CodeSetMember& member : set.members)
    count += std::ranges::count_if(member.ListHolders(),
                                   [&](DiskId disk) { return !map.disks[disk.value].is_up; });
  return count;
}

void FailWaiters(std::vector<Callback<RepairMemberReply>>& waiters, const Error& error) {
  for (Callback<RepairMemberReply>& done : std::exchange(waiters, {}))
    done(MakeError(ErrorCode::kUnavailable, "{}", error.message));
}

}  // namespace

void MemberRepairer::Update() {
  for (const CodeSetTable& table : peers_.disk().map.code_tables) {
    if (!table.is_used) continue;
    const uint64_t known_version = std::exchange(table_versions_[table.id], table.version);
    for (uint32_t index = 0; known_version != table.version && index < table.sets.size(); ++index) {
      if (table.sets[index].modified_version > known_version) FollowSet({table.id, index}, table.sets[index]);
    }
  }
  has_read_map_ = true;
  for (auto& [id, member] : members_) {
    if (member.retry_delay == 0s) continue;
    const uint32_t count = CountOfflineHolders(peers_.disk().map, *FindCodeSet(peers_.disk().map, id.set));
    if (count < std::exchange(member.offline_holder_count, count))
      member.audit_time = peers_.disk().executor.GetTime();
  }
  StartSteps();
}

void MemberRepairer::FollowSet(CodeSetId id, const CodeSet& set) {
  const TimePoint now = peers_.disk().executor.GetTime();
  const Error change{ErrorCode::kUnavailable, "the members of the code set have changed"};
  for (size_t index = 0; index < set.members.size(); ++index) {
    const MemberId member_id{id, static_cast<uint8_t>(index)};
    if (set.members[index].disk != peers_.disk().disk) {
      auto former = members_.extract(member_id);
      if (!former.empty()) FailWaiters(former.mapped().waiters, change);
      continue;
    }
    const auto [entry, is_new] = members_.try_emplace(member_id);
    Member& member = entry->second;
    if (is_new) member.audit_time = now + kAuditInterval;
    if (!set.members[index].is_incomplete) member.verified_bases.clear();
    if (!has_read_map_) {
      member.audit_time = now;
      member.has_started_audit = member.has_finished_audit = member.has_listed_all = false;
    }
    const bool is_invalidated =
        std::exchange(member.membership_version, set.membership_version) != set.membership_version;
    if (is_invalidated && member.pass) {
      member.damaged_bases.merge(member.pass->damaged_bases);
      member.audit_time = now;
      member.pass.reset();
    }
    // Another member may now have what this one could not get.
    if ((is_invalidated && set.members[index].is_incomplete) || member.retry_delay != 0s) {
      member.audit_time = now;
      member.retry_delay = 0s;
    }
  }
}

void MemberRepairer::RecordDamage(const ChunkId& chunk) {
  Update();
  const auto entry = members_.find({chunk.set, chunk.member_index});
  if (entry == members_.end()) return;
  Member& member = entry->second;
  // The repair's own reads of the chunk report it again.
  if ((member.pass && member.pass->damaged_bases.contains(chunk.base)) ||
      !member.damaged_bases.insert(chunk.base).second)
    return;
  spdlog::warn("{} on disk {} is damaged", FormatChunkId(chunk), peers_.disk().disk);
  member.audit_time = peers_.disk().executor.GetTime();
}

void MemberRepairer::RepairMember(MemberId id, Callback<RepairMemberReply> done) {
  Update();
  const auto entry = members_.find(id);
  if (entry == members_.end() || entry->second.waiters.size() >= kMaxWaiterCount) {
    return done(MakeError(ErrorCode::kUnavailable, "disk {} cannot repair member {} of code set {}.{} now",
                          peers_.disk().disk, id.index, id.set.table, id.set.index));
  }
  entry->second.waiters.push_back(std::move(done));
  entry->second.audit_time = peers_.disk().executor.GetTime();
  StartSteps();
}

std::shared_ptr<void> MemberRepairer::PauseAudits() {
  std::shared_ptr<void> pause = audit_pause_.expired() ? std::make_shared<bool>() : audit_pause_.lock();
  audit_pause_ = pause;
  return pause;
}

std::pair<uint32_t, bool> MemberRepairer::GetUrgency(MemberId id, const Member& member) const {
  const ClusterMap& map = peers_.disk().map;
  const CodeSet& set = *FindCodeSet(map, id.set);
  const bool is_damaged =
      !member.damaged_bases.empty() || (member.pass && !member.pass->damaged_bases.empty());
  if (!is_damaged && !member.pass && !set.members[id.index].is_incomplete) return {0, false};
  return {CountUnavailableMembers(map, set) + is_damaged, true};
}

void MemberRepairer::StartSteps() {
  const TimePoint now = peers_.disk().executor.GetTime();
  while (step_count_ < kMaxStepCount) {
    auto next = members_.end();
    for (auto entry = members_.begin(); entry != members_.end(); ++entry) {
      const auto& [id, member] = *entry;
      const Pass* pass = member.pass.get();
      const bool is_ready = pass == nullptr
                                ? now >= member.audit_time && audit_pause_.expired()
                                : pass->HasStep() && (now >= member.resume_time || !ShouldYield(pass->set));
      // Among equals an audit goes first, because it is short and may complete its member. The cluster's
      // health is unknown until the first ones have run.
      const auto get_priority = [&](const auto& other) {
        return std::tuple(!other.second.has_started_audit, GetUrgency(other.first, other.second),
                          other.second.pass == nullptr);
      };
      if (is_ready && (next == members_.end() || get_priority(*entry) > get_priority(*next))) next = entry;
    }
    if (next == members_.end()) return;
    auto& [id, member] = *next;
    ++step_count_;
    if (member.pass) {
      member.pass->HasMissingChunk() ? RunRebuild(id, member.pass) : RunVerification(id, member.pass);
      continue;
    }
    const CodeSet& set = *FindCodeSet(peers_.disk().map, id.set);
    member.pass = std::make_shared<Pass>(Pass{.set = set,
                                              .damaged_bases = std::exchange(member.damaged_bases, {}),
                                              .waiters = std::exchange(member.waiters, {}),
                                              .progress = {id, set.membership_version}});
    member.audit_time = now + kAuditInterval;
    member.has_started_audit = true;
    RunAudit(id, member.pass);
  }
}

Coroutine MemberRepairer::RunAudit(MemberId id, std::shared_ptr<Pass> pass) {
  ++pass->running_count;
  Result<MemberAudit> audit = co_await AwaitCallback<MemberAudit>([&](auto resume) {
    AuditMember(peers_, id, pass->set, pass->damaged_bases, min_cell_size_, std::move(resume));
  });
  if (!audit) pass->failure = audit.error();
  pass->audit = std::move(audit).value_or(MemberAudit());
  if (!pass->audit->is_conclusive && !pass->failure)
    pass->failure = {ErrorCode::kUnavailable, "too few members of the code set can be listed"};
  for (const MissingChunk& missing : pass->audit->missing_chunks) {
    ++pass->progress.missing_count;
    pass->progress.missing_bytes += missing.witnessed.length;
  }
  if (const auto entry = members_.find(id); entry != members_.end() && entry->second.pass == pass) {
    Member& member = entry->second;
    member.has_finished_audit = true;
    // In descending order, because the steps take them from the end.
    std::ranges::copy_if(pass->audit->duplicated_bases | std::views::reverse,
                         std::back_inserter(pass->unverified_bases),
                         [&](BaseId base) { return !member.verified_bases.contains(base); });
    member.has_listed_all |= pass->audit->are_all_listed;
    if (pass->progress.missing_count != 0 && ShouldYield(pass->set))
      member.resume_time = peers_.disk().executor.GetTime() + kFirstYieldTime;
  }
  co_await YieldTo(peers_.disk().executor);
  FinishStep(id, pass, step_count_);
}

Coroutine MemberRepairer::RunRebuild(MemberId id, std::shared_ptr<Pass> pass) {
  Executor& executor = peers_.disk().executor;
  const TimePoint start_time = executor.GetTime();
  const MissingChunk missing = pass->audit->missing_chunks[pass->next_index++];
  const BaseId base = missing.witnessed.id.base;
  ++pass->running_count;
  uint32_t* counter = &step_count_;
  // The sources read the next chunk while the end of this one is written.
  const auto start_next_step = [&] {
    if (sealing_count_ != 0 || ShouldYield(pass->set)) return;
    --step_count_;
    ++*(counter = &sealing_count_);
    StartSteps();
  };
  UpdateDiskLoads();
  const Result<uint64_t> length = co_await AwaitCallback<uint64_t>([&](auto resume) {
    RebuildChunk({peers_, run_in_background_, repair_counts_}, id, pass->set, missing, start_next_step,
                 std::move(resume));
  });
  if (length) {
    repaired_bytes_ += *length;
    pass->result.repaired_count += *length != 0;
    pass->damaged_bases.erase(base);
    --pass->progress.missing_count;
    pass->progress.missing_bytes -= missing.witnessed.length;
  } else if (length.error().code == ErrorCode::kNoSpace) {
    pass->progress.state = RepairState::kOutOfSpace;
    pass->next_index = pass->audit->missing_chunks.size();
  } else if (length.error().code == ErrorCode::kCorrupt || length.error().code == ErrorCode::kUnavailable) {
    pass->result.lost_chunks.push_back({base, missing.witnessed.file});
  }
  if (!length && length.error().code != ErrorCode::kCorrupt) pass->failure = length.error();
  if (length) RecordIntactChunk(id, *pass, base, start_time);
  co_await YieldTo(executor);
  FinishStep(id, pass, *counter);
}

Coroutine MemberRepairer::RunVerification(MemberId id, std::shared_ptr<Pass> pass) {
  const TimePoint start_time = peers_.disk().executor.GetTime();
  const ChunkId chunk{id.set, pass->unverified_bases.back(), id.index};
  pass->unverified_bases.pop_back();
  ++pass->running_count;
  const auto verified = co_await AwaitCallback<ChunkDescription>(
      [&](auto resume) { peers_.GetLocalChunks().VerifyChunk(chunk, kRepairJob, std::move(resume)); });
  if (verified) {
    RecordIntactChunk(id, *pass, chunk.base, start_time);
  } else if (verified.error().code != ErrorCode::kNotFound) {
    // The member stays incomplete, and the next pass rebuilds the chunk.
    spdlog::warn("disk {}: {}", peers_.disk().disk, verified.error().message);
    pass->damaged_bases.insert(chunk.base);
    pass->failure = verified.error();
  }
  co_await YieldTo(peers_.disk().executor);
  FinishStep(id, pass, step_count_);
}

void MemberRepairer::RecordIntactChunk(MemberId id, const Pass& pass, BaseId base, TimePoint start_time) {
  const auto entry = members_.find(id);
  if (entry == members_.end()) return;
  if (pass.set.members[id.index].is_incomplete) entry->second.verified_bases.insert(base);
  const TimePoint now = peers_.disk().executor.GetTime();
  if (ShouldYield(pass.set))
    entry->second.resume_time = now + kYieldFactor * kMaxStepCount * (now - start_time);
}

void MemberRepairer::FinishStep(MemberId id, const std::shared_ptr<Pass>& pass, uint32_t& counter) {
  --counter;
  --pass->running_count;
  const auto entry = members_.find(id);
  if (entry == members_.end() || entry->second.pass != pass) {
    FailWaiters(pass->waiters, {ErrorCode::kUnavailable, "the members of the code set have changed"});
  } else if (pass->running_count == 0 && !pass->HasStep()) {
    FinishPass(entry->second, *pass);
  }
  Update();
}

void MemberRepairer::FinishPass(Member& member, Pass& pass) {
  // A base may have been deleted since the audit, so a chunk counts as lost only when a second pass agrees.
  std::set<BaseId> undecodable_bases;
  for (const LostChunk& chunk : pass.result.lost_chunks) {
    undecodable_bases.insert(chunk.base);
    pass.progress.lost_count += member.undecodable_bases.contains(chunk.base);
  }
  const bool is_confirmed = pass.progress.lost_count == undecodable_bases.size();
  member.undecodable_bases = std::move(undecodable_bases);
  if (pass.progress.state != RepairState::kOutOfSpace)
    pass.progress.state = !is_confirmed  ? RepairState::kRunning
                          : pass.failure ? RepairState::kBlocked
                                         : RepairState::kComplete;
  member.last_result = pass.progress;
  if (pass.progress.state == RepairState::kComplete && pass.progress.lost_count == 0 &&
      pass.audit->are_all_listed) {
    member.retry_delay = 0s;
  } else {
    member.damaged_bases.merge(pass.damaged_bases);
    const Duration max_delay =
        (pass.progress.state == RepairState::kComplete ? kMaxRecheckDelay : kMaxRetryDelay) +
        pass.progress.missing_count * kRetryDelayPerChunk;
    const Duration min_delay =
        pass.progress.state == RepairState::kComplete ? kMinRecheckDelay : kMinRetryDelay;
    member.retry_delay = std::clamp<Duration>(2 * member.retry_delay, min_delay, max_delay);
    member.audit_time = std::min(member.audit_time, peers_.disk().executor.GetTime() + member.retry_delay);
  }
  if (!is_confirmed) {
    std::ranges::move(std::exchange(pass.waiters, {}), std::back_inserter(member.waiters));
  } else if (pass.failure && pass.result.lost_chunks.empty()) {
    FailWaiters(pass.waiters, *pass.failure);
  }
  for (Callback<RepairMemberReply>& done : std::exchange(pass.waiters, {})) done(pass.result);
  member.pass.reset();
}

void MemberRepairer::UpdateDiskLoads() {
  const ClusterMap& map = peers_.disk().map;
  const TimePoint now = peers_.disk().executor.GetTime();
  if (now < load_expiry_time_) return;
  load_expiry_time_ = now + kLoadLifetime;
  disk_urgencies_.clear();
  repair_counts_.clear();
  const auto is_being_repaired = [&](const CodeSetMember& member) {
    return member.is_incomplete && map.disks[member.disk.value].is_up;
  };
  for (const CodeSetTable& table : map.code_tables) {
    for (const CodeSet& set : table.sets) {
      if (std::ranges::none_of(set.members, is_being_repaired)) continue;
      const uint32_t count = CountUnavailableMembers(map, set);
      if (count > table.code.parity_count) continue;
      for (const CodeSetMember& member : set.members) {
        disk_urgencies_[member.disk] = std::max(disk_urgencies_[member.disk], count);
        repair_counts_[member.disk] += count != 0;
      }
    }
  }
}

bool MemberRepairer::ShouldYield(const CodeSet& set) {
  const ClusterMap& map = peers_.disk().map;
  UpdateDiskLoads();
  const uint32_t own_count = CountUnavailableMembers(map, set);
  return std::ranges::any_of(set.members, [&](const CodeSetMember& member) {
    const auto urgency = disk_urgencies_.find(member.disk);
    return urgency != disk_urgencies_.end() && urgency->second > own_count;
  });
}

void MemberRepairer::FillReport(ChunkReport& report) const {
  report.repaired_bytes = repaired_bytes_;
  report.is_audited = has_read_map_;
  for (const auto& [id, member] : members_) {
    const CodeSet& set = *FindCodeSet(peers_.disk().map, id.set);
    report.is_audited &= member.has_listed_all ||
                         (member.has_finished_audit && CountOfflineHolders(peers_.disk().map, set) != 0);
    std::optional<MemberRepair> repair = member.last_result;
    if (member.pass && member.pass->audit) {
      repair = member.pass->progress;
      repair->lost_count = member.last_result ? member.last_result->lost_count : 0;
    }
    const bool is_incomplete = set.members[id.index].is_incomplete;
    if (repair && (is_incomplete ? repair->membership_version == member.membership_version
                                 : repair->missing_count != 0))
      report.repairs.push_back(*repair);
  }
}

}  // namespace fairfs
