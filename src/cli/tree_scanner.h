// Walks a directory tree with the leader's scan requests, several at a time.
#pragma once

#include <functional>

#include "client/client_runtime.h"

namespace fairfs {

struct TreeScan {
  std::string path;
  EntryFilter filter;
  ScanAction action = ScanAction::kList;
  bool is_preview = true;
  // Called for the matches of one directory. Calls are not concurrent, and an error ends the scan.
  std::function<Result<void>(const std::string& directory, const std::vector<ScanMatch>&)> handle_matches;
};

struct TreeScanTotals {
  uint64_t entry_count = 0;
  uint64_t match_count = 0;
  uint64_t skipped_count = 0;
  uint64_t removed_bytes = 0;
  uint64_t unassigned_move_count = 0;  // The highest of ScanReply.
  uint64_t failure_count = 0;          // Each has been printed to standard error.
};

// Visits the entries below `scan.path`, and follows no symlink among them.
Result<TreeScanTotals> ScanTree(ClientRuntime& runtime, const TreeScan& scan);

}  // namespace fairfs
