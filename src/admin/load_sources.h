// The clients and files that cause the load on the storage servers.
#pragma once

#include "admin/interval.h"
#include "cluster/admin_client.h"
#include "protocol/client_messages.h"
#include "protocol/load_messages.h"

namespace fairfs {

class LoadSources {
 public:
  explicit LoadSources(AdminClient& client) : client_(client) {}

  // Blocks for `duration`. Fails only if a server refuses the request.
  Result<void> MeasureLoad(Duration duration);
  // Returns the last measurement's "clients" and "files", as docs/monitoring.md lists them. `interval`
  // supplies the names of jobs.
  Json DescribeSources(const Interval& interval);

 private:
  struct Name {
    FileId parent;
    std::string text;
  };

  // Returns std::nullopt unless exactly one session has `prefix`. See kClientPrefixMask.
  std::optional<ClientStatus> FindClient(uint64_t prefix);
  // Returns an empty string if the file has no name, or a directory on its path is too large to search.
  std::string FindPath(FileId file);
  std::optional<Name> FindName(FileId file);

  AdminClient& client_;
  Duration duration_{};
  MeasureLoadReply totals_;
  size_t silent_shard_count_ = 0;
  bool is_leader_silent_ = false;                // In this measurement.
  std::map<FileId, std::optional<Name>> names_;  // Kept for a while, because finding one lists its directory.
  TimePoint names_expiry_time_;
};

}  // namespace fairfs
