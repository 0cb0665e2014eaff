#include "cli/tree_scanner.h"

#include <iostream>

#include "cli/path_text.h"
#include "common/parallel_tasks.h"

namespace fairfs {
namespace {

// Enough to fill a batch of the log while the previous one commits.
constexpr uint32_t kRequestCount = 32;

struct PendingRange {
  DirectoryRange range;
  std::string path;
  uint64_t entry_count = 0;  // An estimate.
};

class TreeScanner {
 public:
  TreeScanner(ClientRuntime& runtime, const TreeScan& scan, FileId top)
      : runtime_(runtime), scan_(scan), top_(top) {}

  Result<TreeScanTotals> Run(uint64_t entry_count) {
    FAIRFS_RETURN_IF_ERROR(tasks_.Run([&]() -> Result<void> {
      AddRanges({{{top_}, scan_.path, entry_count}});
      return {};
    }));
    return totals_;
  }

 private:
  // Splits large directories and groups small ones, so that each task has about one page or more.
  void AddRanges(std::vector<PendingRange> ranges) {
    std::vector<PendingRange> group;
    uint64_t group_entry_count = 0;
    const auto add_group = [&] {
      if (!group.empty()) tasks_.Add([this, group = std::exchange(group, {})] { return ScanRanges(group); });
      group_entry_count = 0;
    };
    for (PendingRange& pending : ranges) {
      const DirectoryRange whole = pending.range;
      const uint64_t part_count = std::clamp<uint64_t>(pending.entry_count / kScanPageSize, 1, kRequestCount);
      const uint64_t part_width = (whole.end_cookie - whole.first_cookie) / part_count;
      pending.entry_count = std::min<uint64_t>(pending.entry_count, kScanPageSize);
      for (uint64_t index = 0; index < part_count; ++index) {
        pending.range.first_cookie = whole.first_cookie + index * part_width;
        pending.range.end_cookie =
            index + 1 == part_count ? whole.end_cookie : pending.range.first_cookie + part_width;
        if (group.size() == kMaxScanRangeCount || group_entry_count + pending.entry_count > kScanPageSize)
          add_group();
        group.push_back(pending);
        group_entry_count += pending.entry_count;
      }
    }
    add_group();
  }

  Result<void> ScanRanges(const std::vector<PendingRange>& ranges) {
    ScanParameters parameters{.top = top_, .filter = scan_.filter, .action = scan_.action};
    for (const PendingRange& pending : ranges) parameters.ranges.push_back(pending.range);
    const Result<ScanReply> reply =
        scan_.is_preview
            ? runtime_.CallMetadata(PreviewScanRequest{{}, std::move(parameters)})
            : runtime_.CallMetadata(ApplyScanRequest{
                  {}, std::move(parameters), scan_.action == ScanAction::kRemove ? scan_.path : ""});
    if (!reply) return ForwardError(reply);
    if (reply->ranges.size() != ranges.size()) {
      return MakeError(ErrorCode::kProtocolError, "the reply has {} ranges instead of {}",
                       reply->ranges.size(), ranges.size());
    }
    std::vector<PendingRange> next_ranges;
    for (size_t index = 0; index < ranges.size(); ++index) {
      const ScannedRange& result = reply->ranges[index];
      if (result.next_cookie >= ranges[index].range.end_cookie) continue;
      next_ranges.push_back(ranges[index]);
      next_ranges.back().range.first_cookie = result.next_cookie;
    }
    for (size_t index = 0; index < ranges.size(); ++index) {
      for (const ScannedDirectory& child : reply->ranges[index].subdirectories) {
        next_ranges.push_back({{child.id}, JoinPath(ranges[index].path, child.name), child.entry_count});
      }
    }
    AddRanges(std::move(next_ranges));
    return ReportResults(ranges, *reply);
  }

  Result<void> ReportResults(const std::vector<PendingRange>& ranges, const ScanReply& reply) {
    const std::lock_guard lock(mutex_);
    totals_.entry_count += reply.entry_count;
    totals_.unassigned_move_count = std::max(totals_.unassigned_move_count, reply.unassigned_move_count);
    totals_.skipped_count += reply.skipped_count;
    totals_.removed_bytes += reply.removed_bytes;
    for (size_t index = 0; index < ranges.size(); ++index) {
      const std::string& path = ranges[index].path;
      const ScannedRange& result = reply.ranges[index];
      totals_.match_count += result.matches.size();
      totals_.failure_count += result.failures.size();
      for (const auto& [name, error] : result.failures) {
        std::cerr << fmt::format("{}: {}\n", EscapeText(name.empty() ? path : JoinPath(path, name)),
                                 EscapeText(error.message));
      }
      if (!result.matches.empty()) FAIRFS_RETURN_IF_ERROR(scan_.handle_matches(path, result.matches));
    }
    return {};
  }

  ClientRuntime& runtime_;
  const TreeScan& scan_;
  const FileId top_;
  ParallelTasks tasks_{kRequestCount};
  std::mutex mutex_;
  TreeScanTotals totals_;  // Guarded by mutex_.
};

}  // namespace

Result<TreeScanTotals> ScanTree(ClientRuntime& runtime, const TreeScan& scan) {
  if (scan.path.empty()) return MakeError(ErrorCode::kInvalidArgument, "the path is empty");
  const Result<FileAttributes> top =
      AddPathToError(scan.path, runtime.CallMetadata(StatRequest{.path = {.path = scan.path}}));
  if (!top) return ForwardError(top);
  if (top->type != FileType::kDirectory)
    return MakeError(ErrorCode::kNotDirectory, "{} is not a directory", scan.path);
  return TreeScanner(runtime, scan, FileId{top->inode}).Run(top->size);
}

}  // namespace fairfs
