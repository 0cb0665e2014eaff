// Lets many clients open one file for reading without log entries. Exists for one term.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "metadata/session_table.h"

namespace fairfs {

// A file that many clients read gets one logged *shared handle*, which counts in Inode::handle_count and
// stands for all of its *unlogged handles*. The leader keeps nothing about those, so an election loses
// nothing. Only a session with SessionRecord::has_unlogged_handles gets any. A *recall* closes shared
// handles:
// 1. From its start, opens of its files are logged.
// 2. Keep-alive replies list the files. A client replaces its unlogged handles of them by logged ones,
// discards
//    the unlogged replies to its opens in flight, and then acknowledges.
// 3. Once each of those sessions has acknowledged or ended, the shared handles are closed.
// A new leader starts the recall again. See journal/unlogged-opens.md.
class SharedHandleTable {
 public:
  SharedHandleTable(SpeculativeState& state, SessionTable& sessions);

  // For an open of an existing file for reading only. Returns whether an unlogged handle would be covered by
  // a shared handle. May add that to `inode`, which the caller must then store.
  bool ShareHandle(Transaction& transaction, ClientId client, Inode& inode);
  SessionTable& sessions() { return sessions_; }
  // Returns false if `client` has no unlogged handle of `inode`. Otherwise a recall will soon tell.
  bool RecallIfPossiblyOpen(ClientId client, const Inode& inode);

  // Records the acknowledgement in `request`, and returns the recall that `client` has yet to acknowledge.
  std::optional<HandleRecall> HandleKeepAlive(ClientId client, const KeepAliveRequest& request);
  void HandleCommit(const WriteSet& writes);

 private:
  bool IsRecalled(FileId file) const { return std::ranges::binary_search(recall_.files, file); }
  bool IsWidelyRead(ClientId client, FileId file);
  void RecordSharedHandle(FileId file, const SharedHandleRecord& record);
  void LoadPage();
  void RecallIdleFiles();
  void AdvanceRecall();
  void StartRecall();
  void CloseSharedHandles();

  SpeculativeState& state_;
  Executor& executor_;
  SessionTable& sessions_;
  // The files without a shared handle that were opened in this period. Each client sets one bit.
  absl::flat_hash_map<FileId, uint64_t> reader_masks_;
  absl::flat_hash_map<FileId, TimePoint> open_times_;  // The last one of each file with a shared handle.
  std::optional<KeyRange> unloaded_range_ = MakePrefixRange(MakeKey(Table::kSharedHandle));
  absl::btree_set<FileId> queued_files_;  // For the next recalls.
  HandleRecall recall_;                   // Without files if none is in progress.
  TimePoint recall_time_;
  absl::btree_set<ClientId> awaited_clients_;
  Lifetime lifetime_;
};

}  // namespace fairfs
