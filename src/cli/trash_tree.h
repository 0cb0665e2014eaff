// The part of the trash that lies at or below one path.
#pragma once

#include <deque>

#include "client/client_runtime.h"
#include "protocol/trash_messages.h"

namespace fairfs {

// One path. Several files or directories may have had it, and one may have it now.
struct TrashNode {
  std::string path;
  TrashNode* parent = nullptr;
  std::optional<FileAttributes> existing;  // Looked up only for a directory, or the requested path.
  std::vector<TrashEntry> entries;         // The latest removal first.
  bool is_ancestor = false;                // It lies above the requested path.

  bool IsExistingDirectory() const { return existing && existing->type == FileType::kDirectory; }
};

// Each node follows its parent. The first is the root.
Result<std::deque<TrashNode>> ReadTrashTree(ClientRuntime& runtime, const std::string& path);

}  // namespace fairfs
