#include "cluster/consensus_state.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <thread>

#include "cluster/etcd_start_policy.h"

namespace fairfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kStatusTimeout = 2s;
constexpr Duration kPollInterval = 200ms;
constexpr Duration kDoubtConfirmationTime = 4s;  // A daemon that is starting resolves a doubt sooner.
constexpr Duration kRestartTimeout = 2min;       // Until the log has restarted.

constexpr std::array<std::string_view, 5> kStateFailures = {
    "reaches no etcd quorum", "", "is catching up", "needs a copy of another server's metadata",
    "has found that etcd lacks entries which a metadata server has seen"};

// A member that one metadata server cannot read from fails that server if another member is lost.
void DescribeEtcdMembers(const std::vector<Result<ConsensusStatus>>& statuses, size_t member_count,
                         ConsensusState& state) {
  for (const Result<ConsensusStatus>& status : statuses) {
    if (!status) continue;
    if (status->etcd_member_count != 0 && status->etcd_member_count != member_count) {
      state.membership_failure = fmt::format("etcd has {} members, but the cluster file lists {}",
                                             status->etcd_member_count, member_count);
    }
    state.etcd_failures.resize(member_count);
    for (size_t index = 0; index < member_count; ++index) {
      if (index >= status->member_failures.size()) {
        state.etcd_failures[index] =
            fmt::format("etcd member {} is missing from a metadata server's cluster file", index);
        continue;
      }
      if (status->member_failures[index].empty()) continue;
      const auto report = std::ranges::find(status->waiting_members, index, &EtcdMemberReport::index);
      if (report != status->waiting_members.end()) {
        state.etcd_failures[index] = fmt::format("etcd member {} waits: {}", index, report->reason);
        state.is_in_doubt |= report->is_in_doubt;
      } else if (state.etcd_failures[index].empty()) {
        state.etcd_failures[index] =
            fmt::format("etcd member {} accepts no connection or is not in the quorum: {}", index,
                        status->member_failures[index]);
      }
    }
  }
}

// Requires DescribeEtcdMembers.
void InspectWaitingLogs(const std::vector<Result<ConsensusStatus>>& statuses, ConsensusState& state) {
  LogMark applied;
  for (const Result<ConsensusStatus>& status : statuses) {
    if (status && status->replica.applied_index > applied.index)
      applied = {status->replica.witnessed.log_id, status->replica.applied_index};
  }
  const bool has_quorum = std::ranges::count(state.etcd_failures, "") != 0;
  for (const Result<ConsensusStatus>& status : statuses) {
    if (!status) continue;
    for (const EtcdMemberReport& report : status->waiting_members) {
      state.has_waiting_log |= report.has_log;
      uint64_t& offer_number = state.offer_numbers[report.index];
      offer_number = std::max(offer_number, report.offer_number);
      // Its last entry may be uncommitted.
      if (has_quorum && report.has_log && report.is_in_doubt && report.position.log_id == applied.log_id &&
          report.position.index > applied.index + 1) {
        state.member_ahead_of_quorum = report.index;
      }
    }
  }
}

// A member that no longer reports may be forming its cluster, so only its withdrawal ends `accepted`.
std::optional<FoundingOffer> ChooseOffer(const ConsensusState& state, std::optional<FoundingOffer> accepted) {
  if (accepted) {
    const auto latest = state.offer_numbers.find(accepted->member_index);
    if (latest == state.offer_numbers.end() || latest->second <= accepted->number) return accepted;
  }
  for (const auto& [index, number] : state.offer_numbers) {
    if (number % 2 == 1) return FoundingOffer{index, number};
  }
  return std::nullopt;
}

// With `log_id`, sends `request` only while a server with that log is up, and to none with another log.
Result<void> SendAcceptance(AdminClient& client, const ConsensusState& state,
                            const AcceptMetadataLossRequest& request, std::optional<uint64_t> log_id) {
  if (log_id && std::ranges::count(state.log_ids, log_id) == 0) return {};
  std::vector<std::pair<Address, AcceptMetadataLossRequest>> calls;
  for (size_t index = 0; index < state.log_ids.size(); ++index) {
    if (!log_id || state.log_ids[index] == log_id || state.log_ids[index] == 0U)
      calls.emplace_back(client.config().metadata_servers[index].address, request);
  }
  for (const Result<EmptyReply>& accepted : client.CallShards(calls, kStatusTimeout)) {
    if (!accepted && accepted.error().code == ErrorCode::kNotPermitted) return ForwardError(accepted);
  }
  return {};
}

}  // namespace

std::vector<std::string> ConsensusState::ListProblems() const {
  std::vector<std::string> problems = etcd_failures;
  problems.insert(problems.end(), metadata_failures.begin(), metadata_failures.end());
  problems.push_back(membership_failure);
  std::erase(problems, "");
  if (is_log_full)
    problems.emplace_back(
        "the metadata log is full; changes wait for a majority of the metadata servers to store it");
  if (is_in_doubt) {
    problems.emplace_back(may_have_metadata
                              ? "recent metadata changes may exist only on a server that is down; start it, "
                                "or give them up with `fairfs metadata accept-loss`"
                              : "no metadata server that answers has any metadata; start the others, restore "
                                "a backup, or bootstrap a new cluster");
  }
  return problems;
}

ConsensusState ObserveConsensus(AdminClient& client) {
  const std::vector<Result<ConsensusStatus>> statuses =
      client.CallMetadataServers(GetConsensusStatusRequest(), kStatusTimeout);
  ConsensusState state;
  DescribeEtcdMembers(statuses, client.config().etcd_members.size(), state);
  InspectWaitingLogs(statuses, state);
  std::set<ReplicaState> replica_states;
  std::set<uint32_t> map_holders;
  for (size_t index = 0; index < statuses.size(); ++index) {
    const Result<ConsensusStatus>& status = statuses[index];
    std::string failure = status ? "" : "does not answer: " + status.error().message;
    state.log_ids.emplace_back();
    if (status) {
      state.log_ids.back() = status->replica.applied_index == 0 ? 0 : status->replica.witnessed.log_id;
      if (status->is_superseded) state.superseded_servers.insert(index);
      failure =
          kStateFailures[std::min(static_cast<size_t>(status->replica.state), kStateFailures.size() - 1)];
      if (status->is_superseded)
        failure = "precedes a restore or an accepted loss; start the hosts that took part in it";
      replica_states.insert(status->replica.state);
      map_holders.insert(status->map_holders.begin(), status->map_holders.end());
      state.is_log_full |= status->is_log_full;
      // A server that has seen the log may find all of its state there once etcd starts.
      state.may_have_metadata |=
          status->replica.applied_index != 0 ||
          (status->replica.witnessed.index != 0 && status->replica.state != ReplicaState::kNeedsSnapshot &&
           status->replica.state != ReplicaState::kLogRolledBack);
      state.witnessed_index = std::max(state.witnessed_index, status->replica.witnessed.index);
      if (status->disk_evidence)
        state.witnessed_index = std::max(state.witnessed_index, status->disk_evidence->mark.index);
    }
    const Address& address = client.config().metadata_servers[index].address;
    state.user_verification_failures.push_back(status ? status->user_verification_failure : "");
    state.releases.push_back(status ? status->release : "");
    state.metadata_failures.push_back(
        failure.empty() ? "" : fmt::format("metadata server {} {}", address, failure));
  }
  state.map_holders.assign(map_holders.begin(), map_holders.end());
  const bool can_elect =
      replica_states.contains(ReplicaState::kCurrent) || replica_states.contains(ReplicaState::kReplaying);
  replica_states.erase(ReplicaState::kNoLog);
  state.is_in_doubt = !can_elect && (state.is_in_doubt || !replica_states.empty());
  return state;
}

Result<void> RestartMetadataLog(AdminClient& client) {
  ConsensusState state;
  std::map<size_t, uint64_t> log_ids_by_server;
  std::set<size_t> superseded_servers;
  for (const TimePoint end_time = Clock::now() + kDoubtConfirmationTime; Clock::now() < end_time;
       std::this_thread::sleep_for(kPollInterval)) {
    state = ObserveConsensus(client);
    for (size_t index = 0; index < state.log_ids.size(); ++index) {
      if (const uint64_t log_id = state.log_ids[index].value_or(0); log_id != 0)
        log_ids_by_server[index] = log_id;
    }
    superseded_servers.merge(state.superseded_servers);
    if (state.is_in_doubt) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "no metadata change is in doubt; if etcd has lost its quorum for good, first restart "
                     "the remaining member");
  }
  if (!state.map_holders.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "first restart storage servers {}, whose cluster map may be newer than the metadata",
                     fmt::join(state.map_holders, ", "));
  }
  if (state.member_ahead_of_quorum) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "etcd member {0} has changes that the running members lack; to keep them, stop those "
                     "members, move their directories away and start them again, or else stop member {0}; "
                     "then repeat this command",
                     *state.member_ahead_of_quorum);
  }
  // A restore starts a new log, and the indexes of two logs do not tell which is later.
  std::set<uint64_t> log_ids;
  std::set<uint64_t> current_log_ids;
  for (const auto& [index, log_id] : log_ids_by_server) {
    log_ids.insert(log_id);
    if (!superseded_servers.contains(index)) current_log_ids.insert(log_id);
  }
  std::optional<uint64_t> latest_log_id;
  if (current_log_ids.size() == 1) latest_log_id = *current_log_ids.begin();
  if (!latest_log_id && log_ids.size() > 1) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the metadata directories hold different logs; stop the metadata servers that missed "
                     "the last restore, and repeat this command");
  }
  auto no_metadata_error =
      MakeError(ErrorCode::kNotFound, "no metadata server that answers has any metadata; restore a backup");
  if (!state.may_have_metadata && !state.has_waiting_log) return no_metadata_error;
  AcceptMetadataLossRequest request{((state.witnessed_index >> kRestartIndexShift) + 1)
                                    << kRestartIndexShift};
  const TimePoint deadline = Clock::now() + kRestartTimeout;
  while (state.witnessed_index < request.restart_index || state.is_in_doubt ||
         !client.CallLeader(GetUsageRequest(), kStatusTimeout)) {
    request.accepted_offer = ChooseOffer(state, request.accepted_offer);
    FAIRFS_RETURN_IF_ERROR(SendAcceptance(client, state, request, latest_log_id));
    std::this_thread::sleep_for(kPollInterval);
    state = ObserveConsensus(client);
    const bool has_restarted = state.witnessed_index >= request.restart_index;
    if (!has_restarted && !state.may_have_metadata && std::ranges::count(state.etcd_failures, "") != 0 &&
        state.is_in_doubt)
      return no_metadata_error;
    if (Clock::now() > deadline && (!has_restarted || state.is_in_doubt)) {
      return MakeError(ErrorCode::kDeadlineExceeded, "the metadata log has not restarted in {} s: {}",
                       kRestartTimeout / 1s, fmt::join(state.ListProblems(), "; "));
    }
  }
  return {};
}

}  // namespace fairfs
