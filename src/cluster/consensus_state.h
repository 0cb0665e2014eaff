// What the metadata servers report about themselves and about etcd, with or without a leader.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/admin_client.h"
#include "protocol/consensus_messages.h"

namespace fairfs {

// Each failure is a sentence, and is empty if the daemon has caught up and could replace a lost one.
struct ConsensusState {
  std::vector<std::string> metadata_failures;
  std::vector<std::string> etcd_failures;  // Has no elements if no metadata server answers.
  std::string membership_failure;          // Empty if etcd has as many members as the cluster file.
  bool is_log_full = false;
  // No leader can be elected until an absent daemon returns or RestartMetadataLog accepts a loss.
  bool is_in_doubt = false;
  bool may_have_metadata = false;  // A server that answers holds some state, or may replay it.
  bool has_waiting_log = false;    // An etcd member that waits has a log.
  // An etcd member that waits beside a quorum, with entries that no metadata server has applied.
  std::optional<uint32_t> member_ahead_of_quorum;
  std::map<uint32_t, uint64_t> offer_numbers;  // By etcd member; see EtcdMemberReport.
  uint64_t witnessed_index = 0;
  // Of each metadata server's directory: 0 if that is empty, and nothing if the server does not answer.
  std::vector<std::optional<uint64_t>> log_ids;
  std::set<size_t> superseded_servers;
  std::vector<uint32_t> map_holders;  // As in ConsensusStatus.
  std::vector<std::string> releases;  // Of each metadata server; empty if it does not answer.
  std::vector<std::string> user_verification_failures;  // Likewise.

  std::vector<std::string> ListProblems() const;
};

// Asks every metadata server, so the result is no older than the call.
ConsensusState ObserveConsensus(AdminClient& client);

// Continues from the best etcd log and the best metadata directory that are present. Afterwards the replica
// groups are detached, as after a restore. Refuses if nothing is in doubt.
Result<void> RestartMetadataLog(AdminClient& client);

}  // namespace fairfs
