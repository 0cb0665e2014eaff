#include "cluster/etcd_start_policy.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace fairfs {
namespace {

using enum EtcdStartAction;

LogMark GetKnownMark(const EtcdMemberObservation& member) {
  if (member.is_running) return member.applied.value_or(LogMark());
  return member.report && member.report->has_log ? member.report->position : LogMark();
}

struct PrevailingLog {
  uint64_t id = 0;
  bool has_majority = false;  // Of the members, or of the metadata servers.
  bool has_rival = false;
};

// A directory from before a restore has another log id, and its index means nothing.
PrevailingLog FindPrevailingLog(const EtcdObservation& observation) {
  struct Counts {
    size_t member_count = 0;
    size_t witness_count = 0;
  };
  std::map<uint64_t, Counts> logs;
  for (const LogMark& mark : observation.witnessed_marks) {
    if (mark.index != 0) ++logs[mark.log_id].witness_count;
  }
  for (const EtcdMemberObservation& member : observation.members) {
    if (const LogMark mark = GetKnownMark(member); mark.index != 0) ++logs[mark.log_id].member_count;
  }
  if (logs.empty()) return {};
  // Witnesses break a tie, because one that the disks have shown to precede a restore reports no mark.
  const auto rank = [&](const auto& entry) {
    const Counts& counts = entry.second;
    return std::tuple(2 * counts.member_count > observation.members.size(),
                      2 * counts.witness_count > observation.metadata_server_count,
                      counts.member_count + counts.witness_count, counts.witness_count);
  };
  const auto best = std::ranges::max_element(logs, {}, rank);
  return {best->first, std::get<0>(rank(*best)) || std::get<1>(rank(*best)), logs.size() > 1};
}

class StartPolicy {
 public:
  StartPolicy(const EtcdObservation& observation, size_t own_index)
      : observation_(observation),
        members_(observation.members),
        own_index_(own_index),
        own_(members_.at(own_index).report.value_or(EtcdMemberReport())),
        log_(FindPrevailingLog(observation)) {
    for (const EtcdMemberObservation& member : members_) {
      required_index_ = std::max(required_index_, GetIndex(GetKnownMark(member)));
      // A member that is starting may have formed a new cluster at an accepted loss, so Raft does not protect
      // its log.
      const uint64_t reported_index = GetIndex(member.reported_position);
      if (member.is_running && !member.applied &&
          reported_index >> kRestartIndexShift > GetIndex(own_.position) >> kRestartIndexShift) {
        required_index_ = std::max(required_index_, reported_index);
      }
    }
    if (observation.is_loss_accepted) return;
    for (const std::vector<LogMark>* marks : {&observation.witnessed_marks, &observation.disk_marks}) {
      for (const LogMark& mark : *marks) required_index_ = std::max(required_index_, GetIndex(mark));
    }
  }

  EtcdStartDecision Decide() const {
    if (observation_.witnessed_marks.empty()) return {kWaitInDoubt, "no metadata server answers"};
    if (log_.has_rival && !log_.has_majority && !observation_.is_loss_accepted)
      return {kWaitInDoubt, "the servers that are up have different logs, one of which precedes a restore"};
    if (own_.has_log && IsForeign(own_))
      return {kWait, "its log precedes a restore, so it joins once the others have a quorum",
              log_.has_majority};
    const bool is_any_running = std::ranges::any_of(members_, &EtcdMemberObservation::is_running);
    if (!IsMajority([](const EtcdMemberReport& report) { return report.has_log; }) ||
        (!is_any_running && !CanBestMemberReachQuorum())) {
      // Without any metadata, an empty cluster would only exclude the log of a member that returns.
      if (observation_.is_loss_accepted && !is_any_running && FindBestMember() == own_index_ &&
          (own_.has_log || log_.id != 0 || observation_.has_metadata))
        return {kStartAlone};
      return {kWaitInDoubt, own_.has_log ? "no majority of the members is up with a log"
                                         : "its directory has no usable log"};
    }
    if (!own_.has_log)
      return {kWait, "its directory has no usable log, so it joins once the others have a quorum"};

    const bool are_all_present =
        std::ranges::all_of(members_, [](const auto& member) { return member.is_running || member.report; });
    const bool has_all_evidence = are_all_present || observation_.is_loss_accepted;
    if (!has_all_evidence) {
      if (std::string doubt = FindDoubt(); !doubt.empty()) return {kWaitInDoubt, std::move(doubt)};
    }
    // A member that does not answer has passed this policy, and its position is unknown.
    const auto is_silent = [](const auto& member) { return member.is_running && !member.applied; };
    if (GetIndex(own_.position) >= required_index_ &&
        (own_.is_original || std::ranges::none_of(members_, is_silent))) {
      if (has_all_evidence || is_any_running) return {kStart};
      if (observation_.missing_storage_server_count != 0) {
        return {kWaitInDoubt,
                fmt::format("another member or {} more storage servers must start to confirm that "
                            "its log is complete",
                            observation_.missing_storage_server_count)};
      }
      return {kWaitForLate, "it gives the other members a few seconds to start"};
    }
    // One append is in flight at a time, so a member that holds an entry has applied the one before it.
    const auto is_running_behind = [&](const EtcdMemberObservation& member) {
      return member.is_running && member.applied && GetIndex(*member.applied) + 1 < required_index_;
    };
    if (is_any_running && std::ranges::none_of(members_, is_running_behind))
      return {kStartAsVoter, "it is catching up"};
    const bool has_candidate = GetIndex(GetKnownMark(members_[FindBestMember()])) >= required_index_;
    return {has_candidate ? kWait : kWaitInDoubt, fmt::format("its log ends at entry {}, but entry {} exists",
                                                              GetIndex(own_.position), required_index_)};
  }

 private:
  uint64_t GetIndex(const LogMark& mark) const { return mark.log_id == log_.id ? mark.index : 0; }

  bool IsForeign(const EtcdMemberReport& report) const {
    return report.position.index != 0 && report.position.log_id != log_.id;
  }

  // Counts the running members and those whose report satisfies `predicate`.
  template <typename Predicate>
  bool IsMajority(Predicate predicate) const {
    const size_t count = std::ranges::count_if(members_, [&](const EtcdMemberObservation& member) {
      return member.is_running || (member.report && !IsForeign(*member.report) && predicate(*member.report));
    });
    return 2 * count > members_.size();
  }

  size_t FindBestMember() const {
    const auto rank = [&](const EtcdMemberObservation& member) {
      return std::tuple(GetIndex(GetKnownMark(member)), member.report && member.report->has_log,
                        member.report.has_value());
    };
    return std::ranges::max_element(members_, {}, rank) - members_.begin();
  }

  // A directory that has missed an accepted loss has the same log id, but its member has been removed, and is
  // added again only by a quorum. Requires that no member is running.
  bool CanBestMemberReachQuorum() const {
    const EtcdMemberReport best = members_[FindBestMember()].report.value_or(own_);
    const std::vector<uint64_t>& ids = best.cluster_member_ids;
    const size_t count = std::ranges::count_if(members_, [&](const EtcdMemberObservation& member) {
      if (!member.report) return false;
      return member.report->has_log ? std::ranges::count(ids, member.report->member_id) != 0
                                    : member.report->has_pending_addition;
    });
    return ids.empty() || 2 * count > ids.size();
  }

  // Returns why an absent member may hold the only copy of an acknowledged entry, or an empty string.
  std::string FindDoubt() const {
    if (!own_.is_original) return "its directory is a copy, which may be old";
    if (!IsMajority([](const EtcdMemberReport& report) { return report.has_log && report.is_original; }))
      return "no majority of the members is up with its original directory";
    const size_t witness_count = std::ranges::count_if(
        observation_.witnessed_marks, [&](const LogMark& mark) { return GetIndex(mark) != 0; });
    if (2 * witness_count <= observation_.metadata_server_count)
      return "no majority of the metadata servers is up to confirm that its log is complete";
    return {};
  }

  const EtcdObservation& observation_;
  const std::vector<EtcdMemberObservation>& members_;
  const size_t own_index_;
  const EtcdMemberReport own_;
  const PrevailingLog log_;
  uint64_t required_index_ = 0;
};

}  // namespace

EtcdStartDecision DecideEtcdStart(const EtcdObservation& observation, size_t own_index) {
  return StartPolicy(observation, own_index).Decide();
}

}  // namespace fairfs
