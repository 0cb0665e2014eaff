#include "metadata/metadata_server.h"

#include "metadata/etcd_log.h"
#include "metadata/log_witness.h"
#include "metadata/metadata_service.h"
#include "metadata/rocksdb_store.h"
#include "metadata/threaded_transport.h"
#include "metadata/worker_pool.h"
#include "rpc/stop_signals.h"
#include "security/group_database.h"
#include "security/process_identity.h"

namespace fairfs {
namespace {

constexpr size_t kCacheBytes = 128 * kMiB;
constexpr uint32_t kMaxConnectionCount = 500'000;
constexpr size_t kGroupLookupThreadCount = 4;

}  // namespace

Result<void> ValidateMetadataServerIndex(const ClusterConfig& config, uint32_t index) {
  if (index >= config.metadata_servers.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "metadata server index {} is not below the count of {}",
                     index, config.metadata_servers.size());
  }
  if (config.etcd_members.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "the cluster file lists no etcd member");
  }
  return {};
}

Result<void> RunMetadataServer(const ClusterConfig& config, uint32_t index) {
  FAIRFS_RETURN_IF_ERROR(ValidateMetadataServerIndex(config, index));
  Result<ServerIdentity> identity = LoadServerIdentity(config.security, ServerKind::kMetadata);
  if (!identity) return ForwardError(identity);
  identity->transport_options.max_connection_count = kMaxConnectionCount;
  const std::unique_ptr<EventLoop> loop = EventLoop::Create();
  FAIRFS_RETURN_IF_ERROR(StopOnTerminationSignal(*loop));
  const auto store = OpenRocksDbStore(*loop, config.metadata_servers[index].directory);
  if (!store) return ForwardError(store);
  const auto witness = LogWitness::Open(*loop, config.metadata_servers[index].directory + "/witness");
  if (!witness) return ForwardError(witness);
  const std::unique_ptr<ConsensusLog> log =
      CreateEtcdLog(*loop, config.ListEtcdAddresses(), config.name, identity->key, witness->get());
  const std::unique_ptr<Transport> transport = CreateThreadedTransport(*loop, identity->transport_options);

  WorkerPool group_workers(*loop, kGroupLookupThreadCount);
  Result<void> outcome;
  MetadataService service(
      *loop, *transport, *log, **store,
      {.addresses = config.ListMetadataAddresses(),
       .index = index,
       .cache_bytes = kCacheBytes,
       .is_placement_load_aware = config.scheduler.use_load_aware_placement,
       .has_planner_thread = true,
       .sign_capability = [&](Capability& capability) { identity->capability_key.Sign(capability); },
       .sign_grant = std::bind_front(&CapabilityKey::SignGrant, &identity->capability_key),
       .are_peers_authenticated = config.security.is_enabled(),
       .on_failure =
           [&](const Error& error) {
             outcome = tl::unexpected(error);
             loop->Stop();
           },
       .look_up_groups =
           [&](uint32_t uid, const std::vector<uint32_t>& claimed_groups,
               Callback<std::vector<uint32_t>> done) {
             group_workers.Run<std::vector<uint32_t>>(
                 [uid, claimed_groups] { return VerifyGroups(uid, claimed_groups); }, std::move(done));
           }});
  FAIRFS_RETURN_IF_ERROR(service.Start());
  loop->Run();
  return outcome;
}

}  // namespace fairfs
