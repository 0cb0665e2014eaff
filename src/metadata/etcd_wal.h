// Reads and commits the write-ahead log of a stopped etcd member, which etcd has no command for.
#pragma once

#include <istream>
#include <string>
#include <string_view>

#include "protocol/consensus_messages.h"

namespace fairfs {

struct EtcdWalSummary {
  uint64_t member_id = 0;
  LogMark position;  // The latest head that an entry appends, whether or not it is committed.
  bool has_committed_entry = false;
};

// Summarizes one file of the log. Like etcd, ignores a torn tail. Returns kCorrupt for other damage.
Result<EtcdWalSummary> ParseEtcdWalFile(std::istream& input, std::string_view cluster_name);

// Returns the files of the log in the member's `directory`, oldest first.
std::vector<std::string> ListEtcdWalFiles(const std::string& directory);

// Summarizes the whole log in `directory`. Returns kNotFound if there is none.
Result<EtcdWalSummary> ReadEtcdWal(const std::string& directory, std::string_view cluster_name);

// Returns the sorted ids of the members of the cluster, as of the last entry of the log in `directory`.
Result<std::vector<uint64_t>> ReadEtcdMemberIds(const std::string& directory);

// Marks every entry of the log in `directory` as committed, which must precede --force-new-cluster. That
// option drops the entries above the recorded commit index, although the member's database may hold their
// effects. Members that join later replay the log, so their databases would differ from it forever.
Result<void> CommitEtcdWal(const std::string& directory, std::string_view cluster_name);

// Raises the Raft term of the stopped member in `directory` to at least `term`.
Result<void> RaiseEtcdTerm(const std::string& directory, std::string_view cluster_name, uint64_t term);

}  // namespace fairfs
