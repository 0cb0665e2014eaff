// Requests about jobs, accounts and disks.
#include "metadata/cluster_state.h"
#include "metadata/job_registry.h"
#include "metadata/operations.h"
#include "scheduler/job_weights.h"

namespace fairfs {
namespace {

constexpr double kMinWeight = 1e-3;
constexpr double kMaxWeight = 1e6;
constexpr uint64_t kMaxRate = 1024 * kTiB;

Result<void> ValidateWeight(double weight) {
  if (weight >= kMinWeight && weight <= kMaxWeight) return {};
  return MakeError(ErrorCode::kInvalidArgument, "weight {} is outside [{}, {}]", weight, kMinWeight,
                   kMaxWeight);
}

Result<void> ValidateSettings(const JobSettings& settings) {
  FAIRFS_RETURN_IF_ERROR(ValidateWeight(settings.weight));
  if (!settings.account.empty()) FAIRFS_RETURN_IF_ERROR(ValidateName("account", settings.account));
  if (settings.limit_bytes_per_s > kMaxRate) {
    return MakeError(ErrorCode::kInvalidArgument, "limit {} B/s exceeds {}", settings.limit_bytes_per_s,
                     kMaxRate);
  }
  const uint64_t limit = settings.limit_bytes_per_s == 0 ? kMaxRate : settings.limit_bytes_per_s;
  if (settings.reservation_bytes_per_s > limit) {
    return MakeError(ErrorCode::kInvalidArgument, "reservation {} B/s exceeds the limit of {} B/s",
                     settings.reservation_bytes_per_s, limit);
  }
  return {};
}

}  // namespace

Result<void> CheckAdministrator(const Operation& operation) {
  if (operation.peer.is_server) return {};
  return MakeError(ErrorCode::kNotPermitted, "uid {} needs the cluster key for this request",
                   operation.peer.uid);
}

Result<JobSettings> Execute(Operation& operation, const SetJobRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  FAIRFS_RETURN_IF_ERROR(ValidateName("job", request.name));
  Transaction& transaction = operation.transaction;
  std::string key = MakeKey(Table::kJob, request.name);
  const std::optional<JobRecord> existing = transaction.Get<JobRecord>(key);
  JobRecord job = existing.value_or(
      JobRecord{.settings = {.name = request.name, .weight = GetDefaultWeight(MakeJobId(request.name))}});
  JobSettings& settings = job.settings;
  settings.weight = request.weight.value_or(settings.weight);
  settings.reservation_bytes_per_s =
      request.reservation_bytes_per_s.value_or(settings.reservation_bytes_per_s);
  settings.limit_bytes_per_s = request.limit_bytes_per_s.value_or(settings.limit_bytes_per_s);
  settings.account = request.account.value_or(settings.account);
  FAIRFS_RETURN_IF_ERROR(ValidateSettings(settings));
  if (request.owner_uid) job.owner_uid = request.owner_uid;
  job.active_time = transaction.time();
  transaction.Put(std::move(key), job);
  FAIRFS_RETURN_IF_ERROR(AdvanceJobTable(transaction, existing ? 0 : 1));
  return settings;
}

Result<EmptyReply> Execute(Operation& operation, const RemoveJobRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  FAIRFS_RETURN_IF_ERROR(ValidateName("job", request.name));
  std::string key = MakeKey(Table::kJob, request.name);
  if (!operation.transaction.Get<JobRecord>(key)) {
    return MakeError(ErrorCode::kNotFound, "job '{}' has no settings", request.name);
  }
  operation.transaction.Erase(std::move(key));
  FAIRFS_RETURN_IF_ERROR(AdvanceJobTable(operation.transaction, -1));
  return EmptyReply();
}

Result<EmptyReply> Execute(Operation& operation, const SetAccountRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  FAIRFS_RETURN_IF_ERROR(ValidateName("account", request.name));
  Transaction& transaction = operation.transaction;
  std::string key = MakeKey(Table::kAccount, request.name);
  const bool exists = transaction.Get<AccountSettings>(key).has_value();
  if (request.weight) {
    FAIRFS_RETURN_IF_ERROR(ValidateWeight(*request.weight));
    transaction.Put(std::move(key), AccountSettings{request.name, *request.weight});
  } else if (exists) {
    transaction.Erase(std::move(key));
  } else {
    return MakeError(ErrorCode::kNotFound, "account '{}' does not exist", request.name);
  }
  FAIRFS_RETURN_IF_ERROR(AdvanceJobTable(transaction, (request.weight ? 1 : 0) - (exists ? 1 : 0)));
  return EmptyReply();
}

Result<FileSystemUsage> Execute(Operation& operation, const GetUsageRequest& /*request*/) {
  FileSystemUsage usage = operation.cluster.GetUsage();
  usage.file_count = LoadCounters(operation.transaction).file_count;
  return usage;
}

Result<EmptyReply> Execute(Operation& operation, const SetDiskModeRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  FAIRFS_RETURN_IF_ERROR(operation.cluster.SetDiskMode(request.disk, request.mode));
  return EmptyReply();
}

Result<EmptyReply> Execute(Operation& operation, const SetMaintenanceRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  FAIRFS_RETURN_IF_ERROR(operation.cluster.SetMaintenance(request));
  return EmptyReply();
}

Result<EmptyReply> Execute(Operation& operation, const SetPoolCodeRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  FAIRFS_RETURN_IF_ERROR(ValidateName("pool", request.pool));
  FAIRFS_RETURN_IF_ERROR(operation.cluster.SetPoolCode(request));
  return EmptyReply();
}

Result<EmptyReply> Execute(Operation& operation, const AcceptChunkLossRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  FAIRFS_RETURN_IF_ERROR(operation.cluster.AcceptChunkLoss(request.lost_disks));
  return EmptyReply();
}

Result<EmptyReply> Execute(Operation& operation, const ChangeGroupRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  FAIRFS_RETURN_IF_ERROR(operation.cluster.ChangeGroup(request));
  return EmptyReply();
}

Result<EmptyReply> Execute(Operation& operation, const AttachGroupsRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  FAIRFS_RETURN_IF_ERROR(operation.cluster.AttachGroups(request));
  return EmptyReply();
}

Result<EmptyReply> Execute(Operation& operation, const AdoptDiskRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  if (operation.cluster.is_awaiting_attachment()) operation.cluster.AdoptDisk(request.uuid);
  return EmptyReply();
}

}  // namespace fairfs
