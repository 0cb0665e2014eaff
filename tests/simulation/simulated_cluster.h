// A whole cluster of production components in virtual time, and the checks that apply to every run.
#pragma once

#include "protocol/admin_messages.h"
#include "protocol/leader_client.h"
#include "simulation/client_host.h"
#include "simulation/log_redirection.h"

namespace fairfs {

class FileMigrator;

struct ClusterOptions {
  uint32_t storage_host_count = 3;
  uint32_t disks_per_host = 1;
  uint32_t metadata_host_count = 3;
  uint32_t client_host_count = 3;
  Duration max_network_delay = 500us;
  double max_clock_drift = 0;
  SimulatedDiskOptions disk;
  StoreOptions store;
  // WaitUntilSettled acts as an administrator, for groups that wait only for disks that no host has any more.
  bool accepts_loss_of_destroyed_disks = false;
  bool checks_durability = true;           // That needs the data of all writes to come from the history.
  uint32_t flash_per_host = 0;             // In the slots after the other disks. They form the pool "flash".
  uint32_t flash_host_count = UINT32_MAX;  // Only the first hosts have flash.
  SimulatedDiskOptions flash{.max_latency = 100us};
  // The first WaitUntilSettled gives the capacity pool this code, and waits for its table.
  std::optional<ErasureCode> erasure_code;
  std::optional<MigrationOptions> migration;  // See SimulationContext. Each host adds its identity.
  std::optional<Duration> scrub_period;
  std::optional<Duration> expiry_interval;  // See MetadataOptions.
  CapabilityKey capability_key;             // Peers without the cluster key need one.
};

// The methods that wait advance virtual time, so they must not be called from a task.
class SimulatedCluster {
 public:
  // Starts every host.
  SimulatedCluster(uint64_t seed, const ClusterOptions& options);
  ~SimulatedCluster();

  EventScheduler& scheduler() { return scheduler_; }
  Random& random() { return scheduler_.random(); }
  SimulatedNetwork& network() { return network_; }
  const History& history() const { return history_; }
  std::deque<StorageHost>& storage_hosts() { return storage_hosts_; }
  std::deque<MetadataHost>& metadata_hosts() { return metadata_hosts_; }
  std::deque<ClientHost>& client_hosts() { return client_hosts_; }
  const std::vector<SimulatedHost*>& hosts() const { return hosts_; }
  const std::vector<Address>& metadata_addresses() const { return context_.metadata_addresses; }
  // Returns nullptr if no metadata server holds the lease.
  MetadataHost* FindLeader();
  uint64_t GetTrimmedLogIndex() const { return log_state_.trimmed_index; }

  template <typename T, typename Start>
  Result<T> WaitForCallback(Start start) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    start(Callback<T>([result](Result<T> value) { result->emplace(std::move(value)); }));
    if (scheduler_.RunUntil([&] { return result->has_value(); }, 60s)) return std::move(**result);
    return MakeError(ErrorCode::kDeadlineExceeded, "no result within 60 s");
  }

  // Sends a request from a host that no fault affects, and waits for the reply.
  template <typename Request>
  Result<typename Request::Reply> CallServer(const Address& address, const Request& request) {
    return WaitForCallback<typename Request::Reply>(
        [&](auto done) { SendRequest(*admin_transport_, address, request, 30s, std::move(done)); });
  }

  Result<ClusterStatus> GetStatus();
  Result<void> SetDiskMode(DiskId disk, DiskMode mode);
  Result<void> SetMaintenance(DiskId disk, Duration duration);
  Result<void> SetPoolCode(const std::string& pool, ErasureCode code);
  Result<void> AcceptChunkLoss(std::vector<DiskId> lost_disks);
  Result<void> MoveMember(const GroupInfo& group, DiskId member, DiskId replacement);
  // Gives up the disks that are down in `map`.
  Result<void> AcceptLoss(const ClusterMap& map, GroupId id);
  // Restarts every server with `backup`, an image of a metadata host, and attaches the groups.
  Result<void> RestoreMetadata(MemoryStoreImage backup);
  Result<void> CreateFile(uint32_t file, const std::optional<LayoutPolicy>& policy = std::nullopt);
  // These do what `fairfs migrate` does, from a host that no fault affects. They need
  // ClusterOptions::migration.
  void StartMigration(uint32_t file, Callback<void> done);
  Result<void> MigrateFile(uint32_t file);
  // Returns the operation once it has completed or `timeout` has passed.
  Operation WaitForOperation(OperationId id, Duration timeout = 60s);
  // Waits until every disk is up, every group has exactly two synced members, every member of a code set is
  // complete, and the map has stopped changing. Requires that no fault is in effect.
  Result<ClusterStatus> WaitUntilSettled();

  Result<std::vector<ObjectSummary>> ListObjects(const ClusterMap& map, const GroupInfo& group, DiskId disk);
  // Verifies and repairs every copy of every object. Fails if damage remains.
  Result<void> ScrubObjects(const ClusterMap& first_map);
  // Requires a settled cluster with no operation in progress.
  Result<void> CheckReplicasAreEqual(const ClusterMap& map);
  // Returns the violations of the history, and acknowledgements of writes that were not on two servers.
  std::vector<std::string> ListViolations(const std::function<bool(const Error&)>& is_expected = {}) const;

 private:
  template <typename Request>
  Result<typename Request::Reply> CallLeader(const Request& request);
  RequestContext MakeMutationContext();
  void AcceptLossOfDestroyedDisks(const ClusterStatus& status);
  Result<void> CheckSettled(const ClusterStatus& status);
  Result<void> ScrubGroup(const ClusterMap& map, const GroupInfo& group);
  Result<void> CheckGroupsAreActive(const ClusterMap& map);
  void ObserveHeartbeat(const InterceptedCall& call);
  void ObserveWrite(const InterceptedCall& call);
  void CheckDurability(uint64_t offset, std::string_view data);

  const bool accepts_loss_of_destroyed_disks_;
  std::optional<ErasureCode> pending_code_;
  EventScheduler scheduler_;
  LogRedirection log_redirection_{scheduler_};
  SimulatedNetwork network_;
  SimulationContext context_;
  History history_;
  MemoryLogState log_state_;
  ProcessExecutor admin_executor_;
  const std::unique_ptr<Transport> admin_transport_;
  LeaderClient leader_client_;
  uint64_t admin_sequence_ = 0;
  std::optional<ClientCore> admin_client_;  // Created on demand.
  std::unique_ptr<FileMigrator> migrator_;
  std::deque<StorageHost> storage_hosts_;
  std::deque<MetadataHost> metadata_hosts_;
  std::deque<ClientHost> client_hosts_;
  std::vector<SimulatedHost*> hosts_;
  std::optional<std::string> durability_violation_;
};

}  // namespace fairfs
