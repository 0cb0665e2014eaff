// Requests that filter, remove or relabel a page of directory entries.
#include <unistd.h>

#include "metadata/operations.h"
#include "metadata/paths.h"
#include "metadata/trash.h"

namespace fairfs {
namespace {

bool IsOldEnough(std::optional<Duration> min_age, FileTime time, WallTime now) {
  return !min_age || time <= now - std::max(*min_age, Duration::zero());
}

// A kernel opens a FIFO, a socket or a device without any request to the file system.
bool MayBeOpen(const Inode& inode) {
  return inode.handle_count != 0 || inode.attributes.type >= FileType::kFifo;
}

// Treats an inexact size as matching.
bool Matches(const EntryFilter& filter, const Inode& inode, WallTime now) {
  const FileAttributes& attributes = inode.attributes;
  const FileTime use_time =
      MayBeOpen(inode)
          ? now
          : std::max({attributes.access_time, attributes.modification_time, attributes.change_time});
  // Only the audit of a restored file reveals the writes after the backup.
  if (filter.min_modification_age && inode.NeedsAudit()) return false;
  if (filter.HasSizeCondition() && (attributes.type != FileType::kRegular ||
                                    (inode.IsSizeExact() && !filter.MatchesSize(attributes.size)))) {
    return false;
  }
  return filter.uid.value_or(attributes.uid) == attributes.uid &&
         filter.gid.value_or(attributes.gid) == attributes.gid &&
         filter.type.value_or(attributes.type) == attributes.type &&
         IsOldEnough(filter.min_unused_age, use_time, now) &&
         IsOldEnough(filter.min_access_age, attributes.access_time, now) &&
         IsOldEnough(filter.min_modification_age, attributes.modification_time, now);
}

// An inexact size is a lower bound.
bool IsSizeUndecided(const EntryFilter& filter, const Inode& inode) {
  return !inode.IsSizeExact() && (inode.attributes.size < filter.min_size || filter.max_size != UINT64_MAX);
}

class PageScanner {
 public:
  PageScanner(Operation& operation, const ScanParameters& parameters, bool is_preview)
      : operation_(operation),
        transaction_(operation.transaction),
        parameters_(parameters),
        is_preview_(is_preview) {}

  Result<ScanReply> Run() {
    if (parameters_.ranges.size() > kMaxScanRangeCount || parameters_.action > ScanAction::kAssignProject) {
      return MakeError(ErrorCode::kInvalidArgument, "range count {} exceeds {}, or scan action {} is unknown",
                       parameters_.ranges.size(), kMaxScanRangeCount, static_cast<int>(parameters_.action));
    }
    if (parameters_.action == ScanAction::kAssignProject)
      FAIRFS_RETURN_IF_ERROR(CheckAdministrator(operation_));
    std::vector<FileId> files;
    files.reserve(parameters_.ranges.size());
    for (const DirectoryRange& range : parameters_.ranges) files.push_back(range.directory);
    RequireInodes(transaction_, files);

    files.clear();
    std::vector<std::vector<Row<FileId>>> pages;
    for (const DirectoryRange& range : parameters_.ranges) {
      const size_t max_count =
          transaction_.IsLarge() ? 0 : kScanPageSize - std::min(files.size(), kScanPageSize);
      pages.push_back(ReadEntries(range, max_count, reply_.ranges.emplace_back()));
      for (const Row<FileId>& row : pages.back()) files.push_back(row.record);
    }
    RequireInodes(transaction_, files);

    for (size_t index = 0; index < pages.size(); ++index) {
      if (pages[index].empty()) continue;
      FAIRFS_RETURN_IF_ERROR(
          VisitEntries(parameters_.ranges[index].directory, pages[index], reply_.ranges[index]));
    }
    // The client repeats the request once the leader has looked up the caller's groups.
    for (const ScannedRange& range : reply_.ranges) {
      for (const auto& failure : range.failures) {
        if (failure.error.code == ErrorCode::kUnavailable) return tl::unexpected(failure.error);
      }
    }
    reply_.unassigned_move_count = LoadCounters(transaction_).unassigned_move_count;
    return std::move(reply_);
  }

 private:
  Result<bool> CheckListable(FileId id) {
    const Result<Inode> directory = LoadReachableInode(operation_, id);
    if (!directory) return ForwardError(directory);
    if (!directory->IsDirectory())
      return MakeError(ErrorCode::kNotDirectory, "inode {} is not a directory", id);
    if (parameters_.action != ScanAction::kAssignProject)
      FAIRFS_RETURN_IF_ERROR(CheckAccess(operation_.credentials(), *directory, R_OK | X_OK));
    return IsInTree(transaction_, *directory, parameters_.top);
  }

  std::vector<Row<FileId>> ReadEntries(const DirectoryRange& range, size_t max_count, ScannedRange& result) {
    result.next_cookie = max_count == 0 ? range.first_cookie : range.end_cookie;
    if (max_count == 0) return {};
    const Result<bool> is_listable = CheckListable(range.directory);
    if (!is_listable && is_listable.error().code != ErrorCode::kStaleHandle)
      result.failures.push_back({.error = is_listable.error()});
    if (!is_listable.value_or(false)) return {};
    EntryPage page =
        ReadEntryPage(transaction_, range.directory, range.first_cookie, range.end_cookie, max_count);
    result.next_cookie = page.next_cookie;
    return std::move(page.rows);
  }

  Result<void> VisitEntries(FileId directory_id, const std::vector<Row<FileId>>& rows, ScannedRange& result) {
    Result<Inode> directory = LoadInode(transaction_, directory_id);
    if (!directory) return ForwardError(directory);
    std::optional<uint64_t> previous_cookie;
    for (const auto& [key, file] : rows) {
      const uint64_t cookie = GetKeyInteger(key, 1);
      if (std::exchange(previous_cookie, cookie) != cookie && reply_.entry_count != 0 &&
          transaction_.IsLarge()) {
        result.next_cookie = cookie;
        break;
      }
      Result<Inode> inode = LoadInode(transaction_, file);
      if (!inode) return ForwardError(inode);
      ++reply_.entry_count;
      if (inode->IsDirectory())
        result.subdirectories.push_back({GetKeyText(key, 2), file, inode->attributes.size});
      if (parameters_.action == ScanAction::kAssignProject) {
        AssignProject(*inode, *directory);
      } else if (!Matches(parameters_.filter, *inode, transaction_.time())) {
        continue;
      } else if (parameters_.action == ScanAction::kList) {
        result.matches.push_back({GetKeyText(key, 2), inode->GetAttributes()});
      } else if (!inode->IsDirectory()) {
        RemoveMatch(*directory, GetKeyText(key, 2), *inode, result);
      }
    }
    return {};
  }

  void AssignProject(Inode& inode, const Inode& directory) {
    if (is_preview_ || inode.project == directory.project || inode.project == inode.GetId()) return;
    std::ignore = ChangeChargedInode(transaction_, inode, QuotaLimits::kIgnore,
                                     [&] { inode.project = directory.project; });
    StoreInode(transaction_, inode);
  }

  void RemoveMatch(Inode& directory, std::string name, Inode& inode, ScannedRange& result) {
    if (MayBeOpen(inode) || IsSizeUndecided(parameters_.filter, inode)) {
      ++reply_.skipped_count;
      return;
    }
    if (Result<void> permitted = CheckEntryWritable(operation_.credentials(), directory, &inode);
        !permitted) {
      return result.failures.push_back({std::move(name), std::move(permitted.error())});
    }
    if (inode.attributes.type == FileType::kRegular) reply_.removed_bytes += inode.attributes.size;
    if (!is_preview_) {
      KeepInTrash(operation_, directory, name, inode);
      RemoveEntry(transaction_, directory, name, inode);
      const FileTime change_time = inode.attributes.change_time;
      DropLink(transaction_, inode, directory.GetId());
      if (parameters_.filter.min_unused_age && inode.attributes.link_count != 0) {
        inode.attributes.change_time = change_time;  // The other names of the file must still match.
        StoreInode(transaction_, inode);
      }
    }
    result.matches.push_back({std::move(name)});
  }

  Operation& operation_;
  Transaction& transaction_;
  const ScanParameters& parameters_;
  const bool is_preview_;
  ScanReply reply_;
};

}  // namespace

Result<ScanReply> Execute(Operation& operation, const PreviewScanRequest& request) {
  return PageScanner(operation, request.parameters, /*is_preview=*/true).Run();
}

Result<ScanReply> Execute(Operation& operation, const ApplyScanRequest& request) {
  if (!request.top_path.empty()) {
    const Result<Inode> top = ResolveInode(operation, {.path = request.top_path}, /*follow_symlink=*/false);
    if (!top) return ForwardError(top);
    if (top->GetId() != request.parameters.top)
      return MakeError(ErrorCode::kNotFound, "'{}' has been replaced during the scan", request.top_path);
  }
  return PageScanner(operation, request.parameters, /*is_preview=*/false).Run();
}

}  // namespace fairfs
