// Requests that set and report the quotas of users, groups and projects.
#include <sys/stat.h>

#include "metadata/operations.h"
#include "metadata/paths.h"

namespace fairfs {
namespace {

constexpr size_t kMaxListedQuotaCount = 100'000;  // Of each kind.

QuotaStatus BuildStatus(QuotaId id, const QuotaRecord& quota) {
  return {id, quota.byte_limit, quota.file_limit, quota.GetUsedBytes(), quota.file_count};
}

Result<void> ValidateQuotaId(QuotaId id) {
  if (id.kind == QuotaKind::kProject || (id.kind < QuotaKind::kProject && id.value <= UINT32_MAX)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "quota kind {} with id {} is invalid",
                   static_cast<int>(id.kind), id.value);
}

// Makes `directory` the top of a project, or returns it to the project of its parent.
Result<void> SetProjectTop(Transaction& transaction, FileId directory, bool is_top) {
  Result<Inode> inode = LoadVisibleInode(transaction, directory);
  if (!inode) return ForwardError(inode);
  if (!inode->IsDirectory()) {
    return MakeError(ErrorCode::kNotDirectory, "a project quota needs a directory, and inode {} is none",
                     directory);
  }
  FileId project = is_top ? directory : FileId{};
  if (!is_top && directory != kRootDirectory) {
    const Result<Inode> parent = LoadInode(transaction, inode->parent);
    if (!parent) return ForwardError(parent);
    project = parent->project;
  }
  FAIRFS_RETURN_IF_ERROR(
      ChangeChargedInode(transaction, *inode, QuotaLimits::kIgnore, [&] { inode->project = project; }));
  StoreInode(transaction, *inode);
  return {};
}

bool IsVisible(Operation& operation, QuotaId id) {
  if (operation.peer.IsTrusted()) return true;
  if (id.kind == QuotaKind::kGroup) return IsGroupMember(operation.credentials(), id.value);
  return LoadReachableInode(operation, FileId{id.value}).has_value();
}

// Reports each limit of `quota` that leaves less room than `result` does.
void ApplyLimits(const QuotaRecord& quota, PathUsage& result) {
  FileSystemUsage& usage = result.usage;
  const uint64_t free_bytes = quota.byte_limit - std::min(quota.byte_limit, quota.GetUsedBytes());
  if (quota.byte_limit != 0 && free_bytes <= usage.free_bytes) {
    usage.capacity_bytes = quota.byte_limit;
    usage.free_bytes = free_bytes;
  }
  const auto count_free_files = [](uint64_t limit, uint64_t used) {
    return limit == 0 ? UINT64_MAX : limit - std::min(limit, used);
  };
  if (count_free_files(quota.file_limit, quota.file_count) <
      count_free_files(result.file_limit, usage.file_count)) {
    result.file_limit = quota.file_limit;
    usage.file_count = quota.file_count;
  }
}

}  // namespace

Result<QuotaStatus> Execute(Operation& operation, const SetQuotaRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  FAIRFS_RETURN_IF_ERROR(ValidateQuotaId(request.id));
  if (request.id.kind == QuotaKind::kProject) {
    FAIRFS_RETURN_IF_ERROR(SetProjectTop(operation.transaction, FileId{request.id.value}, /*is_top=*/true));
  }
  QuotaRecord quota = LoadQuota(operation.transaction, request.id);
  quota.byte_limit = request.byte_limit.value_or(quota.byte_limit);
  quota.file_limit = request.file_limit.value_or(quota.file_limit);
  StoreQuota(operation.transaction, request.id, quota);
  return BuildStatus(request.id, quota);
}

Result<EmptyReply> Execute(Operation& operation, const RemoveQuotaRequest& request) {
  FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation));
  FAIRFS_RETURN_IF_ERROR(ValidateQuotaId(request.id));
  if (request.id.kind == QuotaKind::kProject) {
    FAIRFS_RETURN_IF_ERROR(SetProjectTop(operation.transaction, FileId{request.id.value}, /*is_top=*/false));
  }
  RemoveLimits(operation.transaction, request.id);
  return EmptyReply();
}

Result<ListQuotasReply> Execute(Operation& operation, const ListQuotasRequest& /*request*/) {
  Transaction& transaction = operation.transaction;
  transaction.AllowBlocking();
  const Counters counters = LoadCounters(transaction);
  ListQuotasReply reply{.is_recounting = counters.recount_begin < counters.recount_end};
  for (const QuotaKind kind : {QuotaKind::kUser, QuotaKind::kGroup, QuotaKind::kProject}) {
    if (kind == QuotaKind::kUser && !operation.peer.IsTrusted()) {
      const QuotaId id{kind, operation.peer.uid};
      reply.quotas.push_back(BuildStatus(id, LoadQuota(transaction, id)));
      continue;
    }
    for (const auto& [key, quota] :
         transaction.Scan<QuotaRecord>(MakePrefixRange(MakeKey(GetQuotaTable(kind))), kMaxListedQuotaCount)) {
      const QuotaId id{kind, GetKeyInteger(key, 0)};
      const CallerCredentials& credentials = operation.credentials();
      if (kind == QuotaKind::kGroup && std::ranges::count(credentials.unverified_groups, id.value) != 0)
        return MakeUnverifiedGroupError(credentials.uid);
      if (IsVisible(operation, id)) reply.quotas.push_back(BuildStatus(id, quota));
    }
  }
  return reply;
}

Result<PathUsage> Execute(Operation& operation, const GetPathUsageRequest& request) {
  const Result<FileSystemUsage> usage = Execute(operation, GetUsageRequest());
  if (!usage) return ForwardError(usage);
  PathUsage result{*usage};
  const Result<Inode> inode = ResolveInode(operation, request.path, /*follow_symlink=*/true);
  // A process may still be in a directory that has been removed.
  if (!inode && inode.error().code == ErrorCode::kStaleHandle) return result;
  if (!inode) return ForwardError(inode);
  if (inode->IsDirectory() && (inode->attributes.mode & S_ISGID) != 0) {
    ApplyLimits(LoadQuota(operation.transaction, {QuotaKind::kGroup, inode->attributes.gid}), result);
  }
  ApplyLimits(LoadQuota(operation.transaction, {QuotaKind::kProject, inode->project.value}), result);
  return result;
}

}  // namespace fairfs
