// Decides how an etcd member starts when the others have no quorum. Performs no I/O.
//
// Raft assumes that a member remembers its log. Two members cannot tell a power loss from a rollback of one
// of them, so the metadata servers, which record every log position that they see, serve as witnesses.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/consensus_messages.h"

namespace fairfs {

// A rollback of an etcd member and of all witnesses that are up is detected if the last member is this late.
inline constexpr Duration kLateEtcdMemberTimeout = 10s;
// An accepted loss restarts the log at a multiple of 2 to this power, above lost entries that no server has
// seen.
inline constexpr int kRestartIndexShift = 32;

struct EtcdMemberObservation {
  bool is_running = false;
  // What a running member has applied. It answers only if it has been in a quorum since it started.
  std::optional<LogMark> applied;
  std::optional<EtcdMemberReport> report;  // Of a member that has not started.
  LogMark reported_position;               // In its last report, however old that is.
};

struct EtcdObservation {
  std::vector<EtcdMemberObservation> members;
  size_t metadata_server_count = 0;
  std::vector<LogMark> witnessed_marks;  // Of the metadata servers that answer.
  bool is_loss_accepted = false;
  std::vector<LogMark> disk_marks;  // See DiskEvidence.
  // How many more storage servers must report their disks before `disk_marks` counts as complete.
  size_t missing_storage_server_count = 0;
  bool is_own_offer_accepted = false;  // See FoundingOffer.
  bool has_metadata = false;           // A metadata server has state, even if that precedes a restore.
};

enum class EtcdStartAction : uint8_t {
  kWait,
  kWaitInDoubt,   // As EtcdMemberReport::is_in_doubt.
  kWaitForLate,   // Becomes kStart after kLateEtcdMemberTimeout.
  kStart,         // Its log has every entry that is known to exist.
  kStartAsVoter,  // It votes for a running member, and does not run for election until it has caught up.
  kStartAlone,    // It forms a new cluster from its log, which the others join.
};

struct EtcdStartDecision {
  EtcdStartAction action = EtcdStartAction::kWait;
  std::string reason;
  bool is_log_foreign = false;  // A majority has another log, so the member must never start from its own.
};

// `observation.members[own_index]` must have a report.
EtcdStartDecision DecideEtcdStart(const EtcdObservation& observation, size_t own_index);

}  // namespace fairfs
