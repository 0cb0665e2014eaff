#include "fuse/open_file_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/codec.h"
#include "common/concurrent_loop.h"
#include "fuse/process_inspector.h"

namespace fairfs {
namespace {

// The caller may hold the inode's lock, which the agent needs.
constexpr Duration kPermissionTimeout = 1s;
constexpr size_t kMaxCheckedThreadCount = 65536;
constexpr uint64_t kPageCheckIntervalBytes = 16 * kMiB;
constexpr size_t kMaxUnreportedErrorCount = 65536;
// When the leases expire, the agent must drop all pages before the leader stops waiting. One core drops this
// much in about 0.25 s.
constexpr uint64_t kMaxPageBytes = kGiB;
constexpr uint64_t kFileOverheadBytes = 64 * kKiB;  // A file with pages takes as long as this many bytes.
constexpr uint64_t kMinEvictedBytes = 2 * kPageCheckIntervalBytes;

uint64_t ComputeDropCost(KernelFile& file) {
  return file.pages().IsEmpty() ? 0 : file.pages().GetByteCount() + kFileOverheadBytes;
}

uint64_t GetOriginalPageLimit() { return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize() / 8; }

}  // namespace

std::optional<Error> GetUnreportedError(const MountHandle& handle) {
  return handle.has_write_behind && !handle.is_error_reported ? handle.file->GetBufferedWriteError()
                                                              : std::nullopt;
}

OpenFileTable::OpenFileTable(Executor& executor, ClientCore& client, KernelAgent& agent,
                             KernelChannel& channel, MetadataCache& metadata, MountReadCache& read_cache)
    : agent_(agent),
      inode_locks_(channel.inode_locks()),
      control_(executor, agent, channel),
      context_{executor, client, control_, read_cache},
      metadata_(metadata) {
  read_cache.SetOpenPredicate([this](FileId file) { return files_.contains(file); });
  metadata.SetReleaseHandler([this](FileId file) { timeouts_.Revoke(file); });
  executor.SchedulePeriodically(1s, [this] {
    unbounded_files_[1] = std::exchange(unbounded_files_[0], {});
    absl::erase_if(closed_files_, [now = context_.executor.GetTime()](const auto& entry) {
      return now - entry.second.use_time > kPermissionTimeout;
    });
    absl::erase_if(context_.size_accesses,
                   [oldest_time = context_.executor.GetTime() - kMaxReplyDelay](const auto& entry) {
                     return entry.second->last_reply_time() < oldest_time &&
                            entry.second->ForgetAppliedReplies() && entry.second->IsEmpty() &&
                            entry.second.use_count() == 1;
                   });
  });
}

MountFile* OpenFileTable::Find(FileId file) {
  const auto entry = files_.find(file);
  return entry == files_.end() ? nullptr : &entry->second;
}

std::shared_ptr<KernelFile> OpenFileTable::FindKernelFile(FileId file) {
  const MountFile* state = Find(file);
  return state == nullptr ? nullptr : state->kernel;
}

void OpenFileTable::RecordSizeReply(FileId file, uint32_t thread_id) {
  context_.GetSizeAccesses(file)->RecordReply(
      thread_id, [this, file](Task done) { inode_locks_.WaitUntilApplied(file.value, std::move(done)); },
      [this, file] {
        const std::shared_ptr<KernelFile> kernel = FindKernelFile(file);
        return kernel && kernel->MayDelayLockHolder();
      });
}

void OpenFileTable::AddHandle(std::shared_ptr<MountHandle> handle, const FileAttributes& attributes,
                              uint64_t grant_number, ReportedSize reported_size, Task done) {
  const FileId file = handle->id;
  handles_[handle->number = ++last_handle_number_] = handle;
  agent_.RecordOpener(handle->opener.first);
  if (unbounded_files_[0].contains(file) || unbounded_files_[1].contains(file))
    reported_size = {kUnboundedSize};
  std::shared_ptr<KernelFile>& kernel = files_[file].kernel;
  if (!kernel) {
    closed_files_.erase(file);
    kernel = std::make_shared<KernelFile>(context_, attributes, reported_size);
    RecordPermissions(attributes);
    files_.at(file).permissions->is_applied = true;
    timeouts_.Revoke(file);  // So that lseek asks.
  }
  if (handle->is_writable) context_.read_cache.Erase(file);
  kernel->AddHandle(std::move(handle), grant_number, std::move(done));
  EvictUnlessLinked(file);
}

void OpenFileTable::RemoveHandle(const MountHandle& handle) {
  const auto owner = handles_.extract(handle.number);
  if (const std::optional<Error> error = GetUnreportedError(handle)) {
    spdlog::error("write-behind data of inode {} is lost: {}", handle.id, error->message);
    const uint64_t count = handle.zero_truncation_count.value_or(UINT64_MAX);
    if (const auto kept = unreported_errors_.find(handle.id); kept != unreported_errors_.end()) {
      kept->second.zero_truncation_count = std::max(kept->second.zero_truncation_count, count);
    } else if (unreported_errors_.size() < kMaxUnreportedErrorCount) {
      unreported_errors_.emplace(handle.id, UnreportedError{handle.id, *error, count});
    }
  }
  const auto entry = files_.find(handle.id);
  KernelFile& kernel = *entry->second.kernel;
  const std::optional<uint64_t> applied_size = kernel.FindAppliedSize();
  kernel.RemoveHandle(handle);
  if (!kernel.FindMappableHandle()) mappers_.RemoveFile(agent_.device(), entry->first);
  if (!kernel.handles().empty()) return;
  sizes_.RecordClose(entry->first.value, applied_size);
  if (kernel.IsUnbounded()) unbounded_files_[0].insert(entry->first);
  files_.erase(entry);
}

std::optional<Error> OpenFileTable::TakeUnreportedError(FileId file) {
  std::optional<Error> result;
  if (auto node = unreported_errors_.extract(file)) result = std::move(node.mapped().error);
  const std::shared_ptr<KernelFile> kernel = FindKernelFile(file);
  if (!kernel) return result;
  for (const std::shared_ptr<MountHandle>& handle : kernel->handles()) {
    if (std::optional<Error> error = GetUnreportedError(*handle)) {
      handle->is_error_reported = true;
      result = std::move(error);
    }
  }
  return result;
}

bool OpenFileTable::HasUnreportedError(FileId file) {
  const std::shared_ptr<KernelFile> kernel = FindKernelFile(file);
  return unreported_errors_.contains(file) ||
         (kernel && std::ranges::any_of(kernel->handles(), [](const auto& handle) {
            return GetUnreportedError(*handle).has_value();
          }));
}

void OpenFileTable::DiscardTruncatedErrors(FileId file, uint64_t zero_truncation_count) {
  if (const auto kept = unreported_errors_.find(file);
      kept != unreported_errors_.end() && kept->second.zero_truncation_count < zero_truncation_count) {
    unreported_errors_.erase(kept);
  }
  const std::shared_ptr<KernelFile> kernel = FindKernelFile(file);
  if (!kernel) return;
  for (const std::shared_ptr<MountHandle>& handle : kernel->handles()) {
    if (handle->is_released && handle->zero_truncation_count.value_or(UINT64_MAX) < zero_truncation_count)
      handle->is_error_reported = true;
  }
}

std::vector<std::shared_ptr<MountHandle>> OpenFileTable::ListHandles() const {
  std::vector<std::shared_ptr<MountHandle>> handles;
  handles.reserve(handles_.size());
  for (const auto& [number, handle] : handles_) handles.push_back(handle);
  return handles;
}

Duration OpenFileTable::GrantAttributeTimeout(const FileAttributes& attributes,
                                              std::span<const FileId> ancestors) {
  const FileId file{attributes.inode};
  const std::shared_ptr<CachedInode> inode = metadata_.Find(file);
  if (!inode || !inode->attributes.is_size_exact || files_.contains(file) ||
      Encode(inode->attributes) != Encode(attributes))
    return 0s;
  return timeouts_.GrantAttributes(file, ancestors, context_.client.GetLeaseClient().GetRemainingTime());
}

// The kernel can sleep while it applies the size of an open file, and the reply would then count as applied.
Duration OpenFileTable::GrantEntryTimeout(uint32_t thread_id, const PathReference& name,
                                          const FileAttributes& attributes) {
  const std::shared_ptr<CachedInode> directory = metadata_.Find(name.base);
  if (!directory || files_.contains(FileId{attributes.inode})) return 0s;
  const auto entry = directory->names.find(name.path);
  if (entry == directory->names.end() || entry->second.value != attributes.inode) return 0s;
  return timeouts_.GrantEntry(thread_id, name, attributes,
                              context_.executor.GetWallTime() - directory->attributes.change_time,
                              context_.client.GetLeaseClient().GetRemainingTime());
}

std::shared_ptr<KernelPermissions>* OpenFileTable::FindPermissions(FileId file) {
  if (MountFile* state = Find(file)) return &state->permissions;
  const auto closed = closed_files_.find(file);
  return closed == closed_files_.end() ? nullptr : &closed->second.permissions;
}

void OpenFileTable::RecordPermissions(const FileAttributes& attributes) {
  const FileId file{attributes.inode};
  std::shared_ptr<KernelPermissions>* permissions = FindPermissions(file);
  const PermissionValues values = GetPermissions(attributes);
  if (permissions == nullptr || (*permissions && (*permissions)->values == values)) return;
  *permissions = std::make_shared<KernelPermissions>(KernelPermissions{values});
  if (const MountFile* state = Find(file)) {
    for (const auto& handle : state->kernel->handles()) handle->reported_writers.clear();
  }
}

void OpenFileTable::TrackPermissions(const FileAttributes& attributes) {
  const FileId file{attributes.inode};
  if (attributes.type != FileType::kRegular || files_.contains(file) || sizes_.HasOnlyPermissions(attributes))
    return;
  ClosedFile& closed = closed_files_[file];
  closed.attributes = attributes;
  closed.use_time = context_.executor.GetTime();
}

std::optional<FileAttributes> OpenFileTable::FindKernelAttributes(FileId file) {
  const std::shared_ptr<KernelPermissions>* permissions = FindPermissions(file);
  if (permissions == nullptr) return std::nullopt;
  const MountFile* state = Find(file);
  FileAttributes attributes =
      state != nullptr ? state->kernel->attributes() : closed_files_.at(file).attributes;
  if (*permissions)
    std::tie(attributes.mode, attributes.uid, attributes.gid) = std::tuple_cat((*permissions)->values);
  return attributes;
}

bool OpenFileTable::HasKnownSetIdBits(const MountHandle& handle) {
  const std::optional<FileAttributes> latest = FindKernelAttributes(handle.id);
  return ((handle.file->GetAttributes().mode | (latest ? latest->mode : 0)) & (S_ISUID | S_ISGID)) != 0;
}

bool OpenFileTable::MayHaveSetIdBits(const MountHandle& handle) {
  return handle.open_time <= set_id_notice_time_ || HasKnownSetIdBits(handle);
}

void OpenFileTable::ApplyPermissions(FileId file, Task done) {
  const std::shared_ptr<KernelPermissions>* found = FindPermissions(file);
  const std::shared_ptr<KernelPermissions> permissions = found == nullptr ? nullptr : *found;
  if (!permissions || permissions->is_applied) return done();
  const auto finish = [pending = std::make_shared<Task>(std::move(done))] {
    if (*pending) std::exchange(*pending, nullptr)();
  };
  context_.executor.ScheduleAfter(kPermissionTimeout, finish);
  permissions->waiters.emplace_back(finish);
  if (std::exchange(permissions->is_applying, true)) return;
  ++permission_refresh_count_;
  agent_.Send({.kind = AgentCommand::Kind::kRefreshPermissions, .path = control_.CreateProbePath(file)},
              [this, permissions](int64_t) {
                --permission_refresh_count_;
                permissions->is_applied = true;  // Another attempt would fail too.
                for (const auto& waiter : std::exchange(permissions->waiters, {})) waiter();
              });
}

void OpenFileTable::RefreshLinkCount(FileId file, Task done) {
  const MountFile* state = Find(file);
  if (state == nullptr || state->kernel->CountWritableHandles() == 0) return done();
  const auto finish = [pending = std::make_shared<Task>(std::move(done))] {
    if (*pending) std::exchange(*pending, nullptr)();
  };
  context_.executor.ScheduleAfter(kPermissionTimeout, finish);
  agent_.Send({.kind = AgentCommand::Kind::kStat, .path = control_.CreateProbePath(file)},
              [finish](int64_t) { finish(); });
}

DirectoryChange OpenFileTable::BeginDirectoryChange(FileId directory) {
  DirectoryChange change = metadata_.BeginChange(directory);
  if (change.directory) InvalidateAttributes(agent_.device(), directory.value);
  return change;
}

void OpenFileTable::EvictUnlessLinked(FileId file) {
  if (context_.read_cache.GetGrantNumber(file) == 0) return;
  metadata_.LookUp(GetDaemonCaller(), file, "", [this, file](const Result<FileAttributes>& attributes) {
    // Without the lease, no notice would tell of a removal.
    if (!attributes || attributes->link_count == 0 || !metadata_.Find(file)) context_.read_cache.Evict(file);
  });
}

bool OpenFileTable::IsOnlyWriter(FileId file) {
  const std::shared_ptr<CachedInode> inode = metadata_.Find(file);
  const MountFile* state = Find(file);
  return inode && state != nullptr && inode->lease.writer_count == state->kernel->CountWritableHandles();
}

std::optional<TimePoint> OpenFileTable::CheckForDroppedBuffer(uint32_t thread_id) {
  const bool is_dropping = context_.mapped_invalidation_count != 0 ||
                           (context_.has_mapped_pages && !context_.client.GetLeaseClient().IsValid());
  if (!is_dropping && context_.mapped_invalidation_time == TimePoint::min()) return std::nullopt;
  if (buffer_check_times_.size() >= kMaxCheckedThreadCount) buffer_check_times_.clear();
  TimePoint& check_time = buffer_check_times_.try_emplace(thread_id, TimePoint::min()).first->second;
  const TimePoint previous_time = std::exchange(check_time, context_.executor.GetTime());
  if (!is_dropping && context_.mapped_invalidation_time < previous_time) return std::nullopt;
  return previous_time;
}

void OpenFileTable::RegisterMappers(FileId file, uint32_t thread_id) {
  const KernelFile& kernel = *files_.at(file).kernel;
  if (!kernel.FindMappableHandle()) return;
  if (thread_id != 0) mappers_.AddProcess(agent_.device(), file, ReadProcessId(thread_id));
  for (const std::shared_ptr<MountHandle>& handle : kernel.handles()) {
    if (handle->is_readable) mappers_.AddProcess(agent_.device(), file, handle->opener_process_id);
  }
}

bool OpenFileTable::HasMappedPages() const {
  return context_.has_mapped_pages && std::ranges::any_of(files_, [](const auto& entry) {
           KernelFile& kernel = *entry.second.kernel;
           return !kernel.pages().IsEmpty() && kernel.FindMappableHandle();
         });
}

void OpenFileTable::RecordPageRead(size_t byte_count) {
  unchecked_page_bytes_ += std::max<uint64_t>(byte_count, kFileOverheadBytes);
  if (unchecked_page_bytes_ < kPageCheckIntervalBytes || files_.empty()) return;
  unchecked_page_bytes_ = 0;
  LimitPages();
  LimitOriginalPages();
}

// The largest files go first, so that a stream through one file leaves the others their pages.
void OpenFileTable::LimitPages() {
  std::vector<std::pair<uint64_t, KernelFile*>> costs;
  uint64_t total_cost = 0;
  for (const auto& [id, file] : files_) {
    const uint64_t cost = ComputeDropCost(*file.kernel);
    total_cost += cost;
    if (cost != 0) costs.emplace_back(cost, file.kernel.get());
  }
  if (total_cost <= kMaxPageBytes + evicted_cost_) return;
  uint64_t excess = std::max(total_cost - kMaxPageBytes - evicted_cost_, kMinEvictedBytes);
  std::ranges::make_heap(costs, {}, &std::pair<uint64_t, KernelFile*>::first);
  for (; excess != 0 && !costs.empty(); costs.pop_back()) {
    std::ranges::pop_heap(costs, {}, &std::pair<uint64_t, KernelFile*>::first);
    const auto [file_cost, file] = costs.back();
    const uint64_t cost = std::min(file_cost, excess);
    const ByteRange range = cost == file_cost ? kWholeFile : file->pages().SelectEvictedRange(cost);
    if (file->pages().IsDropping(AlignToPages(range))) continue;
    excess -= cost;
    evicted_cost_ += cost;
    file->DropPages(range, [this, cost] { evicted_cost_ -= cost; });
  }
}

void OpenFileTable::LimitOriginalPages() {
  const auto get_bytes = [](const auto& entry) {
    return entry.second.kernel->pages().originals().GetByteCount();
  };
  uint64_t total_bytes = 0;
  for (const auto& entry : files_) total_bytes += get_bytes(entry);
  if (total_bytes <= GetOriginalPageLimit()) return;
  KernelFile& largest = *std::ranges::max_element(files_, {}, get_bytes)->second.kernel;
  if (!largest.pages().IsDropping()) largest.DropPages(kWholeFile, [] {});
}

void OpenFileTable::HandleNotice(const LeaseNotice& notice, NoticeCallback done) {
  if (notice.kind == NoticeKind::kContentsChanged || notice.kind == NoticeKind::kRecallAccess) {
    if (notice.kind == NoticeKind::kContentsChanged) context_.read_cache.Erase(notice.file);
    const std::shared_ptr<KernelFile> kernel = FindKernelFile(notice.file);
    return kernel ? kernel->HandleNotice(notice, std::move(done)) : done(false);
  }
  metadata_.Erase(notice.file);
  timeouts_.Revoke(notice.file);
  if (const std::optional<FilePermissions>& changed = notice.permissions) {
    if ((changed->mode & (S_ISUID | S_ISGID)) != 0) set_id_notice_time_ = context_.executor.GetTime();
    RecordPermissions(
        {.inode = notice.file.value, .mode = changed->mode, .uid = changed->uid, .gid = changed->gid});
    return ApplyPermissions(notice.file, [done = std::move(done)]() mutable { done(false); });
  }
  EvictUnlessLinked(notice.file);
  if (revocation_handler_) revocation_handler_(notice.file);
  done(false);
}

void OpenFileTable::HandleRenewal(TimePoint expiry_time) {
  const LeaseTicket ticket = context_.client.GetLeaseClient().CreateTicket();
  if (std::exchange(renewed_epoch_, ticket.epoch) != ticket.epoch) set_id_notice_time_ = ticket.time;
  agent_.Send({.kind = AgentCommand::Kind::kRenew, .expiry_time = expiry_time});
}

void OpenFileTable::HandleExpiry(Task done) {
  if (std::exchange(context_.has_mapped_pages, false))
    context_.mapped_invalidation_time = context_.executor.GetTime();
  ++context_.running_expiry_count;
  metadata_.Clear();
  timeouts_.RevokeAll();
  context_.read_cache.Clear();
  RunForEachFile(&KernelFile::HandleExpiry, [this, done = std::move(done)]() mutable {
    agent_.Send({.kind = AgentCommand::Kind::kExpire}, [this, done = std::move(done)](int64_t) mutable {
      --context_.running_expiry_count;
      RunForEachFile(&KernelFile::FinishExpiry, [this, done = std::move(done)]() mutable {
        context_.executor.ScheduleAt(timeouts_.inherited_end_time(), std::move(done));
      });
    });
  });
}

void OpenFileTable::RunForEachFile(void (KernelFile::*step)(Task), Task done) {
  std::vector<std::shared_ptr<KernelFile>> files;
  files.reserve(files_.size());
  for (const auto& [id, file] : files_) files.push_back(file.kernel);
  RunConcurrentLoop(
      files.size(), files.size(),
      [files, step](size_t index, Callback<void> ended) {
        (*files[index].*step)([ended = std::move(ended)]() mutable { ended({}); });
      },
      [done = std::move(done)](const Result<void>&) mutable { done(); });
}

}  // namespace fairfs
