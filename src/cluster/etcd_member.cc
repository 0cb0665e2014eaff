#include "cluster/etcd_member.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <functional>
#include <set>
#include <thread>

#include "cluster/admin_client.h"
#include "cluster/etcd_directory.h"
#include "cluster/etcd_programs.h"
#include "cluster/etcd_start_policy.h"
#include "cluster/ports.h"
#include "cluster/process.h"
#include "common/file_io.h"
#include "metadata/etcd_log.h"
#include "metadata/etcd_wal.h"
#include "security/process_identity.h"

namespace fairfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kDoubtPollInterval = 250ms;
constexpr Duration kReportTimeout = 500ms;
constexpr Duration kPortReleaseTimeout = 1s;  // The trial of a killed launcher may still be exiting.
constexpr Duration kElectionWait = 3s;        // For running members to elect a leader among themselves.
constexpr Duration kPeerStartTime = 1s;
// After an accepted loss, a member starts only once that has been its decision for this long.
constexpr Duration kForcedStartDelay = 4s;
constexpr Duration kMinLeaderlessTrialTime = 3s;
constexpr Duration kMaxLeaderlessTrialTime = 24s;  // Below the election timeout of a voter.
constexpr Duration kMaxAdditionDelayPerMember = 10s;
constexpr Duration kCatchUpTimeout = 30s;
constexpr int kMaxMismatchCount = 3;

// The other members that have answered a linearizable read.
struct Quorum {
  std::vector<Address> endpoints;
  LogHead head;  // Of the last of `endpoints`.
};

bool IsMemberListening(const ListedEtcdMember& member) {
  return IsListening(member.peer_url.substr(member.peer_url.rfind('/') + 1));
}

class EtcdLauncher {
 public:
  EtcdLauncher(const ClusterConfig& config, uint32_t index, const ServerIdentity& identity,
               EtcdPrograms programs)
      : config_(config),
        member_(config.etcd_members[index]),
        key_(identity.key),
        programs_(std::move(programs)),
        client_(config, identity.transport_options),
        report_{.index = index} {
    // Exceeds the numbers of an earlier launcher.
    report_.offer_number = 2 * (std::chrono::system_clock::now().time_since_epoch() / 1ms);
  }

  Result<void> Run(bool is_bootstrap) {
    FAIRFS_RETURN_IF_ERROR(InspectDirectory());
    LoadAddition();
    const TimePoint start_time = Clock::now();
    for (;; std::this_thread::sleep_for(report_.is_in_doubt ? kDoubtPollInterval : kPollInterval)) {
      // The file stands for --bootstrap under a service manager, whose command line must not keep that
      // option.
      is_bootstrap |= ConsumeBootstrapFile();
      const std::vector<Address> running_peers = ListRunningPeers();
      // A peer without a quorum delays the next decision by seconds, and may have resolved the doubt.
      if (std::exchange(running_peer_count_, running_peers.size()) < running_peers.size()) {
        WithdrawDoubt("it is checking a member that has started");
        forced_start_time_ = TimePoint::max();
      }
      if (running_peers.empty()) peer_start_deadline_ = Clock::now() + kPeerStartTime;
      FAIRFS_RETURN_IF_ERROR(CompleteAddition());
      if (const std::optional<Quorum> quorum =
              ArePeersStarting() ? std::nullopt : FindQuorum(running_peers)) {
        Result<void> joined = JoinQuorum(*quorum);
        if (!joined && joined.error().code != ErrorCode::kUnavailable) return joined;
        if (!joined) Report(joined.error().message);
      } else if (2 * running_peers.size() > config_.etcd_members.size() && !ArePeersStarting() &&
                 Clock::now() < start_time + kElectionWait) {
        continue;
      } else if (is_bootstrap || (config_.etcd_members.size() == 1 && report_.has_log)) {
        return Bootstrap();
      } else {
        FAIRFS_RETURN_IF_ERROR(StartWithoutQuorum());
      }
    }
  }

 private:
  bool ConsumeBootstrapFile() {
    const std::string path = member_.directory + ".bootstrap";
    const Result<std::string> contents = ReadSmallFile(path, kKiB);
    if (!contents && access(path.c_str(), R_OK) == 0) return false;  // It has appeared since, or is too long.
    if (unlink(path.c_str()) != 0) return false;
    if (contents) token_suffix_ = contents->substr(0, contents->find('\n'));
    return true;
  }

  Result<void> InspectDirectory() {
    const Result<EtcdWalSummary> wal = ReadEtcdWal(member_.directory, config_.name);
    if (!wal && wal.error().code != ErrorCode::kNotFound) spdlog::warn("{}", wal.error().message);
    report_.has_log = wal.has_value();
    report_.is_original = wal && IsEtcdDirectoryOriginal(member_.directory);
    report_.position = wal ? wal->position : LogMark();
    report_.member_id = wal ? wal->member_id : 0;
    report_.cluster_member_ids = ReadEtcdMemberIds(member_.directory).value_or(std::vector<uint64_t>());
    if (!wal) {
      spdlog::warn(
          "{0} has no log. At the first start of a new cluster, pass --bootstrap or create {0}.bootstrap.",
          member_.directory);
    }
    // The writes of a trial would make a copy look original.
    return report_.is_original ? Result<void>() : MarkEtcdDirectoryCopied(member_.directory);
  }

  std::string GetAdditionPath() const { return member_.directory + "/addition"; }

  // An earlier launcher may have been killed after its addition, before etcd had created a log.
  void LoadAddition() {
    if (report_.has_log) unlink(GetAdditionPath().c_str());
    addition_endpoint_ = ReadSmallFile(GetAdditionPath(), kKiB).value_or("");
  }

  Result<LogHead> ReadHead(const Address& endpoint, EtcdRead read = EtcdRead::kLinearizable) const {
    return ReadEtcdHead(endpoint, config_.name, key_, read);
  }

  std::vector<Address> ListRunningPeers() const {
    std::vector<Address> peers = config_.ListEtcdAddresses();
    std::erase_if(peers,
                  [&](const Address& peer) { return peer == member_.client_address || !IsListening(peer); });
    return peers;
  }

  // No peer was running a moment ago. etcd listens at once but answers only after its first quorum, which may
  // need this member, so such peers count as silent without a read that would time out.
  bool ArePeersStarting() const { return Clock::now() < peer_start_deadline_; }

  std::optional<Quorum> FindQuorum(const std::vector<Address>& peers) const {
    Quorum quorum;
    int64_t highest_revision = 0;
    for (const Address& peer : peers) {
      int64_t revision = 0;
      Result<LogHead> head = ReadEtcdHead(peer, config_.name, key_, EtcdRead::kLinearizable, &revision);
      if (!head) continue;
      // A member with a damaged head has skipped appends.
      if (revision < highest_revision) {
        quorum.endpoints.insert(quorum.endpoints.begin(), peer);
        continue;
      }
      highest_revision = revision;
      quorum.endpoints.push_back(peer);
      quorum.head = std::move(*head);
    }
    return quorum.endpoints.empty() ? std::nullopt : std::optional(std::move(quorum));
  }

  // Tells the metadata servers why this member waits, and returns what they know.
  EtcdObservation Report(const std::string& reason, bool is_in_doubt = false) {
    if (std::exchange(report_.reason, reason) != reason)
      spdlog::warn("etcd member {} waits: {}", report_.index, reason);
    report_.is_in_doubt = is_in_doubt;
    report_.has_pending_addition = !addition_endpoint_.empty();
    EtcdObservation observation{.members = std::vector<EtcdMemberObservation>(config_.etcd_members.size()),
                                .metadata_server_count = config_.metadata_servers.size()};
    std::set<uint32_t> storage_servers;
    std::set<uint32_t> removed_servers;
    for (const Result<ConsensusStatus>& status :
         client_.CallMetadataServers(ReportEtcdMemberRequest{report_}, kReportTimeout)) {
      if (!status) continue;
      observation.witnessed_marks.push_back(status->is_superseded ? LogMark() : status->replica.witnessed);
      observation.has_metadata |= status->replica.applied_index != 0;
      observation.is_loss_accepted |= status->is_loss_accepted;
      observation.is_own_offer_accepted |=
          status->accepted_offer == FoundingOffer{report_.index, report_.offer_number};
      removed_servers.insert(status->removed_servers.begin(), status->removed_servers.end());
      if (const std::optional<DiskEvidence>& evidence = status->disk_evidence) {
        observation.disk_marks.push_back(evidence->mark);
        storage_servers.insert(evidence->servers.begin(), evidence->servers.end());
      }
      for (const EtcdMemberReport& report : status->waiting_members) {
        if (report.index >= observation.members.size()) continue;
        observation.members[report.index].report = report;
        reported_positions_[report.index] = report.has_log ? report.position : LogMark();
      }
    }
    // A drained server keeps its entry in the cluster file after it has been switched off.
    size_t server_count = 0;
    for (uint32_t server = 0; server < config_.storage_servers.size(); ++server) {
      if (storage_servers.contains(server) || !removed_servers.contains(server)) ++server_count;
    }
    // Any half includes a server of every majority, such as the one that has seen an accepted loss.
    const size_t required_count = (server_count + 1) / 2;
    if (storage_servers.size() < required_count)
      observation.missing_storage_server_count = required_count - storage_servers.size();
    observation.members[report_.index].report = report_;
    return observation;
  }

  void WithdrawDoubt(const std::string& reason) {
    if (report_.is_in_doubt) Report(reason);
  }

  // Like the other methods that start etcd, returns success if the launcher must observe the cluster again.
  Result<void> JoinQuorum(const Quorum& quorum) {
    const LogMark position = report_.position;
    // Its last entry may be uncommitted.
    if (position.index > quorum.head.index + 1 &&
        (quorum.head.index == 0 || quorum.head.log_id == position.log_id)) {
      Report(fmt::format("its log has entry {}, but the other members were rolled back", position.index),
             /*is_in_doubt=*/true);
      return {};
    }
    const Result<std::vector<ListedEtcdMember>> members = programs_.ListMembers(quorum.endpoints.front());
    if (!members) return ForwardError(members);
    const auto listed = std::ranges::find(*members, report_.member_id, &ListedEtcdMember::id);
    // A second bootstrap yields the same member ids, so a log from before a restore could win an election.
    const bool is_foreign =
        position.index != 0 && quorum.head.index != 0 && position.log_id != quorum.head.log_id;
    if (!report_.has_log || is_foreign || listed == members->end() ||
        listed->peer_url != programs_.DescribeMember(report_.index).peer_url) {
      if (ShouldDeferAddition(quorum, *members)) return {};
      return ReplaceMember(quorum, *members);
    }
    return 2 * quorum.endpoints.size() > members->size() ? RunTrial(/*may_campaign=*/true)
                                                         : StartWithoutQuorum();
  }

  // Two members that are added at once wait for each other's peer port for ever, so the one with the lower
  // index goes first. With three members in all, that can happen only beside a single one.
  bool ShouldDeferAddition(const Quorum& quorum, const std::vector<ListedEtcdMember>& members) {
    if (members.size() > 1 && config_.etcd_members.size() <= 3) return false;
    deferral_start_time_ = std::min(deferral_start_time_, Clock::now());
    const Duration elapsed = Clock::now() - deferral_start_time_;
    if (elapsed >= (report_.index + 1) * kMaxAdditionDelayPerMember) return false;
    const EtcdObservation observation = Report("it is about to join the running members");
    if (elapsed < kReportTimeout) return true;  // Another member's first report may be on its way.
    for (uint32_t index = 0; index < report_.index; ++index) {
      if (observation.members[index].report &&
          std::ranges::count(quorum.endpoints, config_.etcd_members[index].client_address) == 0)
        return true;
    }
    return std::ranges::any_of(members, [](const ListedEtcdMember& member) {
      return member.name.empty() && IsMemberListening(member);
    });
  }

  bool IsOffering() const { return report_.offer_number % 2 == 1; }

  Result<void> StartWithoutQuorum() {
    EtcdObservation observation = Report(std::string(report_.reason), report_.is_in_doubt);
    for (size_t index = 0; index < observation.members.size(); ++index) {
      const Address& endpoint = config_.etcd_members[index].client_address;
      EtcdMemberObservation& member = observation.members[index];
      member.is_running = index != report_.index && IsListening(endpoint);
      member.reported_position = reported_positions_[index];
      if (!member.is_running || ArePeersStarting()) continue;
      if (const Result<LogHead> head = ReadHead(endpoint, EtcdRead::kLocal)) member.applied = head->GetMark();
    }
    const auto [action, reason, is_log_foreign] = DecideEtcdStart(observation, report_.index);
    if (is_log_foreign) report_.has_log = false;  // Members that are starting reveal no log id.
    if (action != EtcdStartAction::kWaitForLate)
      late_member_deadline_ = Clock::now() + kLateEtcdMemberTimeout;
    if (action != EtcdStartAction::kStartAlone && IsOffering()) ++report_.offer_number;
    // A metadata server that has just started knows of an accepted loss before it has every member's report.
    if (!observation.is_loss_accepted ||
        (action != EtcdStartAction::kStart && action != EtcdStartAction::kStartAlone)) {
      forced_start_time_ = TimePoint::max();
    } else {
      forced_start_time_ = std::min(forced_start_time_, Clock::now() + kForcedStartDelay);
      if (Clock::now() < forced_start_time_) return {};
    }
    if (action == EtcdStartAction::kStart || Clock::now() > late_member_deadline_)
      return ExecuteEtcd(programs_.BuildCommand(member_.client_address));
    if (action == EtcdStartAction::kStartAlone) {
      if (IsOffering()) return observation.is_own_offer_accepted ? StartAlone() : Result<void>();
      ++report_.offer_number;
      return {};
    }
    Report(reason, action == EtcdStartAction::kWaitInDoubt);
    return action == EtcdStartAction::kStartAsVoter ? RunTrial(/*may_campaign=*/false) : Result<void>();
  }

  // A repeated token yields the id of an earlier cluster, of which a member may still run.
  Result<void> RecordToken() const {
    const std::string path = member_.directory + ".tokens";
    const Result<std::string> tokens =
        access(path.c_str(), F_OK) == 0 ? ReadSmallFile(path, kMiB) : Result<std::string>();
    if (!tokens) return ForwardError(tokens);
    if (("\n" + *tokens).find("\n" + token_suffix_ + "\n") != std::string::npos) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "token '{}' has been used before (see {}); write one new token to the bootstrap file "
                       "of every member",
                       token_suffix_, path);
    }
    return ReplaceFile(path, *tokens + token_suffix_ + "\n");
  }

  Result<void> Bootstrap() {
    if (!token_suffix_.empty() && !report_.has_log) FAIRFS_RETURN_IF_ERROR(RecordToken());
    std::vector<ListedEtcdMember> members(config_.etcd_members.size());
    for (size_t index = 0; index < members.size(); ++index) members[index] = programs_.DescribeMember(index);
    // etcd ignores these options if it finds a log.
    std::vector<std::string> command = programs_.BuildInitialCommand("new", members);
    // The token determines the cluster id, and etcd refuses every message from another cluster.
    if (!token_suffix_.empty())
      command.push_back(fmt::format("--initial-cluster-token={}-{}", config_.name, token_suffix_));
    if (!token_suffix_.empty() && !report_.has_log) FAIRFS_RETURN_IF_ERROR(CreateLogWithCurrentTerm(command));
    return ExecuteEtcd(command);
  }

  // Runs etcd with `command` only until it has created its log.
  Result<void> CreateLog(const std::vector<std::string>& command, bool needs_committed_entry) const {
    const Result<Process> process = Process::StartChild(command);
    if (!process) return ForwardError(process);
    bool has_log = false;
    for (bool has_exited = false; !has_log && !has_exited;) {
      has_exited = process->WaitForExit(kPollInterval);
      const Result<EtcdWalSummary> wal = ReadEtcdWal(member_.directory, config_.name);
      has_log = wal && (wal->has_committed_entry || !needs_committed_entry);
    }
    process->SendSignal(SIGKILL);
    while (!process->WaitForExit(1s)) continue;
    if (has_log) return {};
    return MakeError(ErrorCode::kIoError, "etcd has exited without a log in {}", member_.directory);
  }

  // A reinstalled host accepts a repeated token. A Raft term from the clock exceeds those of the earlier
  // cluster, so a member of that cluster can neither lead this one nor win its election.
  Result<void> CreateLogWithCurrentTerm(const std::vector<std::string>& command) const {
    FAIRFS_RETURN_IF_ERROR(CreateLog(command, /*needs_committed_entry=*/true));
    return RaiseEtcdTerm(member_.directory, config_.name,
                         std::chrono::system_clock::now().time_since_epoch() / 1ms);
  }

  Result<void> StartAlone() {
    spdlog::warn("etcd member {} forms a new cluster, because a loss was accepted", report_.index);
    std::vector<std::string> command =
        programs_.BuildInitialCommand("new", {programs_.DescribeMember(report_.index)});
    if (report_.has_log) {
      FAIRFS_RETURN_IF_ERROR(CommitEtcdWal(member_.directory, config_.name));
      command.emplace_back("--force-new-cluster");
    } else {
      FAIRFS_RETURN_IF_ERROR(RetireEtcdLog(member_.directory));
    }
    return ExecuteEtcd(command);
  }

  Result<void> RunTrial(bool may_campaign) {
    const Result<Address> endpoint = FindFreeAddress(member_.client_address);
    if (!endpoint) return ForwardError(endpoint);
    const Result<Process> process = Process::StartChild(programs_.BuildCommand(*endpoint, may_campaign));
    if (!process) return ForwardError(process);
    const Result<void> outcome = WaitUntilCaughtUp(*process, *endpoint);
    process->SendSignal(SIGKILL);
    while (!process->WaitForExit(1s)) continue;
    if (outcome) {
      spdlog::info("etcd member {} has caught up from its own log", report_.index);
      return ExecuteEtcd(programs_.BuildCommand(member_.client_address));
    }
    spdlog::warn("the trial of etcd member {} has ended: {}", report_.index, outcome.error().message);
    FAIRFS_RETURN_IF_ERROR(InspectDirectory());
    if (outcome.error().code == ErrorCode::kCorrupt) report_.has_log = false;
    leaderless_trial_time_ = std::min(2 * leaderless_trial_time_, kMaxLeaderlessTrialTime);
    return {};
  }

  // Returns kCorrupt if the directory is unusable, and kUnavailable if there is no quorum to catch up with.
  Result<void> WaitUntilCaughtUp(const Process& process, const Address& endpoint) {
    const TimePoint start_time = Clock::now();
    TimePoint quorum_time = start_time;
    int mismatch_count = 0;
    // etcd exits if it cannot open the directory, or if the leader remembers entries that it has forgotten.
    while (!process.WaitForExit(kPollInterval)) {
      Report("it is catching up");
      const std::optional<Quorum> quorum = FindQuorum(ListRunningPeers());
      if (!quorum && Clock::now() - quorum_time > leaderless_trial_time_)
        return MakeError(ErrorCode::kUnavailable, "no other member has a leader");
      if (!quorum) continue;
      quorum_time = Clock::now();
      if (quorum_time - start_time > kCatchUpTimeout)
        return MakeError(ErrorCode::kCorrupt, "it has not caught up in {} s", kCatchUpTimeout / 1s);
      if (!IsListening(endpoint)) continue;
      const Result<LogHead> own_head = ReadHead(endpoint);
      const Result<LogHead> later_head = own_head ? ReadHead(quorum->endpoints.back()) : own_head;
      if (!later_head) continue;
      // Appends compare the head, so a member with a forked log keeps its old one.
      if (quorum->head.index <= own_head->index && own_head->index <= later_head->index &&
          (own_head->term == quorum->head.term || own_head->term == later_head->term)) {
        return {};
      }
      if (++mismatch_count == kMaxMismatchCount)
        return MakeError(ErrorCode::kCorrupt, "its log has diverged");
    }
    return MakeError(ErrorCode::kCorrupt, "etcd has exited");
  }

  // Gives this member a new id and no log. May be repeated after a failure.
  Result<void> ReplaceMember(const Quorum& quorum, std::vector<ListedEtcdMember> members) {
    const ListedEtcdMember own = programs_.DescribeMember(report_.index);
    for (const ListedEtcdMember& member : members) {
      if (member.name != own.name || member.peer_url == own.peer_url || !IsMemberListening(member)) continue;
      Report(fmt::format("a member with its name runs at {}; stop the one that has been replaced",
                         member.peer_url));
      std::this_thread::sleep_for(kDoubtPollInterval);
      return {};
    }
    report_.has_log = false;
    FAIRFS_RETURN_IF_ERROR(
        RetireEtcdLog(member_.directory));  // First, so that a removed id is never started.
    // A member that never started, at an address which the cluster file no longer has, would keep its vote.
    std::set<uint64_t> abandoned_ids;
    for (const ListedEtcdMember& member : members) {
      bool is_expected = !member.name.empty();
      for (size_t index = 0; index < config_.etcd_members.size(); ++index)
        is_expected |= member.peer_url == programs_.DescribeMember(index).peer_url;
      if (!is_expected && !IsMemberListening(member)) abandoned_ids.insert(member.id);
    }
    // The name identifies a member that has moved to another address, and the URL one that never started.
    const auto is_predecessor = [&](const ListedEtcdMember& member) {
      return member.name == own.name || member.peer_url == own.peer_url || abandoned_ids.contains(member.id);
    };
    for (const ListedEtcdMember& member : members) {
      if (is_predecessor(member))
        FAIRFS_RETURN_IF_ERROR(programs_.RemoveMember(quorum.endpoints.front(), member.id));
    }
    // A single peer loses its quorum through the addition, so this function could not be repeated.
    if (std::ranges::count_if(members, std::not_fn(is_predecessor)) == 1) {
      addition_endpoint_ = quorum.endpoints.front();
      FAIRFS_RETURN_IF_ERROR(ReplaceFile(GetAdditionPath(), addition_endpoint_));
    }
    FAIRFS_RETURN_IF_ERROR(programs_.AddOwnMember(quorum.endpoints.front()));
    // etcd refuses to join if the peer that it asks has another list of members. After a linearizable read a
    // peer has applied the addition. A single peer cannot serve one, but has applied it before replying.
    if (members.size() > 1) std::ignore = FindQuorum(quorum.endpoints);
    const Result<std::vector<ListedEtcdMember>> listed = programs_.ListMembers(quorum.endpoints.front());
    if (listed) members = *listed;
    std::erase_if(members, is_predecessor);
    members.push_back(own);
    spdlog::info("etcd member {} rejoins with a new id and an empty directory", report_.index);
    return ExecuteEtcd(programs_.BuildInitialCommand("existing", members));
  }

  // Starts this member if an addition has taken effect whose reply was an error, or whose launcher was
  // killed.
  Result<void> CompleteAddition() {
    if (addition_endpoint_.empty() || !IsListening(addition_endpoint_)) return {};
    Result<std::vector<ListedEtcdMember>> members = programs_.ListMembers(addition_endpoint_);
    if (!members) return JoinSilentPeer();
    if (members->size() != 2) return {};
    const ListedEtcdMember own = programs_.DescribeMember(report_.index);
    const auto added = std::ranges::find(*members, own.peer_url, &ListedEtcdMember::peer_url);
    if (added == members->end() || !added->name.empty()) return {};
    *added = own;
    FAIRFS_RETURN_IF_ERROR(
        RetireEtcdLog(member_.directory));  // A killed etcd may have left an incomplete one.
    spdlog::info("etcd member {} rejoins with a new id and an empty directory", report_.index);
    return ExecuteEtcd(programs_.BuildInitialCommand("existing", *members));
  }

  // A peer that has restarted since the addition answers no client until this member has started. Its peer
  // port still lists the members, and etcd creates no log unless they are exactly these two.
  Result<void> JoinSilentPeer() {
    const auto peer =
        std::ranges::find(config_.etcd_members, addition_endpoint_, &EtcdMemberConfig::client_address);
    if (peer == config_.etcd_members.end()) return {};
    const std::vector<std::string> command = programs_.BuildInitialCommand(
        "existing", {programs_.DescribeMember(peer - config_.etcd_members.begin()),
                     programs_.DescribeMember(report_.index)});
    FAIRFS_RETURN_IF_ERROR(RetireEtcdLog(member_.directory));
    if (CreateLog(command, /*needs_committed_entry=*/false)) {
      spdlog::info("etcd member {} rejoins with a new id and an empty directory", report_.index);
      return ExecuteEtcd(command);
    }
    std::error_code error;
    std::filesystem::remove_all(member_.directory + "/member",
                                error);  // It must not replace the retired log.
    return {};
  }

  Result<void> ExecuteEtcd(const std::vector<std::string>& command) {
    WithdrawDoubt("it is starting");  // The metadata servers repeat the last report for seconds.
    FAIRFS_RETURN_IF_ERROR(MarkEtcdDirectoryOriginal(member_.directory));
    return ExecuteProgram(command);
  }

  const ClusterConfig& config_;
  const EtcdMemberConfig& member_;
  const std::optional<ClusterKey> key_;
  const EtcdPrograms programs_;
  AdminClient client_;
  EtcdMemberReport report_;
  std::vector<LogMark> reported_positions_ = std::vector<LogMark>(config_.etcd_members.size());
  std::string token_suffix_;   // The first line of the bootstrap file.
  Address addition_endpoint_;  // Of the single peer that has been asked to add this member.
  size_t running_peer_count_ = 0;
  TimePoint peer_start_deadline_;
  TimePoint deferral_start_time_ = TimePoint::max();
  TimePoint forced_start_time_ = TimePoint::max();
  TimePoint late_member_deadline_ = Clock::now() + kLateEtcdMemberTimeout;
  Duration leaderless_trial_time_ = kMinLeaderlessTrialTime;
};

}  // namespace

Result<void> RunEtcdMember(const ClusterConfig& config, uint32_t index, bool is_bootstrap) {
  const EtcdMemberConfig& member = config.etcd_members.at(index);
  const TimePoint deadline = Clock::now() + kPortReleaseTimeout;
  for (; IsListening(member.client_address) || IsListening(member.peer_address);
       std::this_thread::sleep_for(kPollInterval)) {
    if (Clock::now() < deadline) continue;
    return MakeError(ErrorCode::kAlreadyExists, "{} or {} is in use; is etcd member {} already running?",
                     member.client_address, member.peer_address, index);
  }
  // Otherwise the launcher would add a voting member that cannot start.
  FAIRFS_RETURN_IF_ERROR(FindFreeAddress(member.client_address));
  FAIRFS_RETURN_IF_ERROR(FindFreeAddress(member.peer_address));
  FAIRFS_RETURN_IF_ERROR(CreateDirectories(member.directory));
  chmod(member.directory.c_str(), 0700);  // etcd expects this mode.
  const Result<ServerIdentity> identity = LoadServerIdentity(config.security, ServerKind::kMetadata);
  if (!identity) return ForwardError(identity);
  Result<EtcdPrograms> programs = EtcdPrograms::Create(config, index, identity->key);
  if (!programs) return ForwardError(programs);
  return EtcdLauncher(config, index, *identity, std::move(*programs)).Run(is_bootstrap);
}

}  // namespace fairfs
