// Messages that every metadata server answers, with or without a leader. Types 660 to 669.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rpc/typed_rpc.h"

namespace fairfs {

// A position that the metadata log has reached. Index 0 is no position.
struct LogMark {
  uint64_t log_id = 0;
  uint64_t index = 0;

  friend bool operator==(const LogMark&, const LogMark&) = default;
};

enum class ReplicaState : uint8_t {
  kNoLog,  // No etcd quorum has answered recently.
  kCurrent,
  kReplaying,
  kNeedsSnapshot,  // Its state is older than the log's first entry, or is not a prefix of the log.
  kLogRolledBack,  // etcd lacks entries that a metadata server has seen.
};

struct ReplicaStatus {
  static constexpr size_t kRequiredFieldCount = 5;

  ReplicaState state = ReplicaState::kNoLog;
  uint64_t applied_index = 0;
  // The server would recover at least this index after a power loss. Zero if its state is unusable.
  uint64_t durable_index = 0;
  LogMark witnessed;                    // The latest entry that it has ever seen.
  uint32_t reporting_server_count = 0;  // As in MetadataServerStatus.
  std::optional<WallTime> report_time;  // Of the leader; see ReportClock.
};

// Identifies one offer of an etcd member to form a new cluster after an accepted loss.
struct FoundingOffer {
  uint32_t member_index = 0;
  uint64_t number = 0;

  friend bool operator==(const FoundingOffer&, const FoundingOffer&) = default;
};

// Describes an etcd member that is not serving yet.
struct EtcdMemberReport {
  static constexpr size_t kRequiredFieldCount = 6;

  uint32_t index = 0;
  bool has_log = false;      // The directory holds a Raft log that etcd can open.
  bool is_original = false;  // No file-level copy or restore has produced the directory.
  LogMark position;          // The latest entry in that log.
  bool is_in_doubt = false;  // It cannot start until another daemon returns or a loss is accepted.
  std::string reason;        // Why it waits.
  uint64_t member_id = 0;
  std::vector<uint64_t> cluster_member_ids;  // According to its log. Empty if unknown.
  bool has_pending_addition = false;         // It has asked a single member to add it, and has no log yet.
  // Odd while it makes the FoundingOffer with this number. Rises with each offer and each withdrawal.
  uint64_t offer_number = 0;
};

// What the disks of running storage servers know of the log; see WitnessLogRecord.
struct DiskEvidence {
  LogMark mark;                   // The latest that a disk has stored of the metadata server's log.
  std::vector<uint32_t> servers;  // Those that have reported a disk recently.
};

struct ConsensusStatus {
  static constexpr size_t kRequiredFieldCount = 7;

  ReplicaStatus replica;
  bool is_loss_accepted = false;
  std::vector<EtcdMemberReport> waiting_members;
  // For each etcd member, why it has failed a linearizable read, or an empty string.
  std::vector<std::string> member_failures;
  bool is_log_full = false;           // Changes are refused until the log is trimmed.
  std::vector<uint32_t> map_holders;  // The running storage servers that have received a cluster map.
  std::string release;
  uint32_t etcd_member_count = 0;  // In etcd's own list. Zero if unknown.
  // Its metadata precedes a restore or an accepted loss that a disk has seen, so it confirms no log.
  bool is_superseded = false;
  std::string user_verification_failure;  // See GetUserVerificationFailure.
  std::optional<DiskEvidence> disk_evidence;
  // Only for a ReportEtcdMemberRequest: the storage servers whose disks are all removed in its store.
  std::vector<uint32_t> removed_servers;
  std::optional<FoundingOffer> accepted_offer;  // Of the last AcceptMetadataLossRequest.
};

// The reply describes probes of the etcd members that began after the request arrived.
struct GetConsensusStatusRequest {
  static constexpr MessageType kType = 660;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = ConsensusStatus;
};

// The reply has no `member_failures`.
struct ReportEtcdMemberRequest {
  static constexpr MessageType kType = 661;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ConsensusStatus;

  EtcdMemberReport report;
};

// Lets the etcd members start with the best log that is present, and then restarts the metadata log at
// `restart_index` from the most advanced metadata server. Expires unless it is repeated.
struct AcceptMetadataLossRequest {
  static constexpr MessageType kType = 662;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  uint64_t restart_index = 0;  // Above the index of every entry that may have been lost.
  // Only this member may form a new cluster. The sender accepts no other offer until this one is withdrawn.
  std::optional<FoundingOffer> accepted_offer;
};

struct RelayReply {
  Address leader;
  std::string body;
};

// Asks any metadata server to pass a request to the leader. Errors are those of that request.
struct RelayRequest {
  static constexpr MessageType kType = 663;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = RelayReply;

  MessageType type = 0;
  std::string body;
  Duration timeout{};
};

// A relayed request on its way to the leader, which executes it as if `sender` had sent it directly.
struct ForwardRequest {
  static constexpr MessageType kType = 664;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = RelayReply;

  Peer sender;
  MessageType type = 0;
  std::string body;
};

struct PingMetadataServerRequest {
  static constexpr MessageType kType = 665;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = EmptyReply;
};

}  // namespace fairfs
