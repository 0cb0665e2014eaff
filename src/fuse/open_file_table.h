// The files that are open on one mount, and the kernel node ids through which they are open.
//
// The kernel serializes writes that extend a file. So each further process that opens a growing file for
// writing gets an alias: another node id, and so another kernel inode, with the same st_ino.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "client/client_core.h"

namespace fairfs {

using NodeId = uint64_t;

inline constexpr int kAliasShift = 48;

constexpr FileId GetFileId(NodeId node) { return FileId{node & ((uint64_t{1} << kAliasShift) - 1)}; }

// The FUSE file handle is the address of one of these.
struct MountHandle {
  NodeId node = 0;
  uint32_t process_id = 0;
  bool is_writable = false;
  bool has_write_behind = false;
  std::shared_ptr<FileHandle> file;  // Null until the open completes.
  bool is_dirty = false;             // Written since the last Sync began.
  uint32_t running_sync_count = 0;
  std::optional<Error> sync_error;  // From a Sync on behalf of another caller; kept for fsync or close.
};

struct MountFile {
  std::vector<std::shared_ptr<MountHandle>> handles;
  std::set<uint32_t> aliased_processes;
  // The owners that may hold locks, and the handle through which each last set one.
  std::map<std::pair<LockKind, uint64_t>, const MountHandle*> lock_owners;
  uint64_t write_end = 0;
  uint32_t extending_write_count = 0;
  std::optional<uint64_t> reported_size;  // The last exact size given to the kernel, raised by later writes.
  std::optional<NodeId> mapped_node;      // The node through which a writable handle has been mapped.

  // True if several local processes keep extending the file. Every lookup then gives an alias, which saves
  // the next writer a second lookup; the kernel runs the lookups of one name one at a time.
  bool IsGrowingInParallel() const {
    return !aliased_processes.empty() && extending_write_count > 1 && !mapped_node;
  }
};

class OpenFileTable {
 public:
  // Without aliases all mappings on a node are coherent, but a growing file takes one write at a time. That
  // is the mount option noalias, for programs that map a file while it grows; see journal/fuse.md.
  explicit OpenFileTable(bool has_aliases) : has_aliases_(has_aliases) {}

  // Returns null if the file is not open.
  MountFile* Find(FileId file);

  // Returns the node id that a lookup by the process gives.
  NodeId GetNodeId(FileId file, uint32_t process_id);
  // True if an open for writing by the process would share a kernel inode with another writer.
  bool IsContended(FileId file, uint32_t process_id);
  void AssignAlias(FileId file, uint32_t process_id) { files_[file].aliased_processes.insert(process_id); }

  std::shared_ptr<MountHandle> AddHandle(MountHandle handle);
  std::shared_ptr<MountHandle> ShareHandle(const MountHandle& handle);
  void RemoveHandle(const MountHandle& handle);

  void RecordSize(const FileAttributes& attributes);
  void RecordWrite(MountHandle& handle, uint64_t end);
  // Records a page fault. Returns false if the file is already mapped for writing through another node,
  // whose pages the kernel would not keep coherent with this one's.
  bool RecordMapping(const MountHandle& handle);

 private:
  const bool has_aliases_;
  std::map<FileId, MountFile> files_;
};

}  // namespace fairfs
