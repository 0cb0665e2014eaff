// The versions that were given to recent writes, by which a retry is recognized.
#pragma once

#include "store/checkpointed_table.h"
#include "store/store.h"

namespace fairfs::store {

struct ClientKey {
  GroupId group;
  ClientId client;

  friend auto operator<=>(const ClientKey&, const ClientKey&) = default;
};

struct RequestVersion {
  uint64_t sequence = 0;
  Version version;
};

struct ClientRequests {
  uint64_t completed_below = 0;
  Duration update_time{};                // The store's uptime at the client's last record.
  std::vector<RequestVersion> requests;  // In order of sequence, none below `completed_below`.
};

class RequestTable {
 public:
  using Table = CheckpointedTable<ClientKey, ClientRequests>;

  void AddRequest(GroupId group, const RequestEntry& entry, Duration uptime);
  void DiscardRequests(GroupId group, Epoch discard_below);
  void DropGroup(GroupId group);

  RequestStatus FindRequest(GroupId group, const RequestId& id) const;
  std::vector<RequestEntry> ListRequests(GroupId group, const RequestId& after, size_t max_count) const;

  Table& table() { return table_; }
  const Table& table() const { return table_; }
  // As CheckpointedTable::AdvancePass. Drops the clients without a record since `expiry_time`.
  void AdvancePass(std::optional<ClientKey>& cursor, uint32_t step_count, bool is_last_step,
                   Duration expiry_time);
  // Validates the restored rows and recomputes the totals.
  Result<void> FinishRestore();
  uint64_t GetEncodedBytes() const;

 private:
  Table table_;
  uint64_t request_count_ = 0;
};

}  // namespace fairfs::store
