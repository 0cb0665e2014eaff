// Attributes, names, missing names, listings, symlinks and extended attributes, under kInode leases.
//
// It answers any caller, because the kernel has checked the permissions with these attributes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <list>
#include <map>

#include "client/client_core.h"

namespace fairfs {

struct ListedName {
  std::string name;
  uint64_t cookie = 0;
  FileId file;
  FileType type = FileType::kRegular;
};

// Valid as long as MetadataCache::Find returns it.
struct CachedInode {
  FileAttributes attributes;
  InodeLease lease;
  absl::flat_hash_map<std::string, FileId> names;  // Zero for a missing name.
  uint64_t entry_count = 0;                        // Of `names` that exist, without "." and "..".
  std::vector<ListedName> listing;                 // Its beginning, with "." and "..".
  bool is_listing_complete = false;
  std::vector<uint32_t> name_order;  // Indexes of `listing`, built on demand.
  bool is_prefetching = false;
  uint32_t miss_count = 0;  // Of lookups in this directory.
  std::optional<std::string> symlink_target;
  TimePoint symlink_read_time;  // Of the last ReadLinkRequest.
  std::map<std::string, std::optional<std::string>> extended_attributes;

  uint64_t grant_number = 0;
  size_t byte_count = 0;
  TimePoint use_time;
  std::list<FileId>::iterator position;
};

// A create or a removal by this mount, in progress.
struct DirectoryChange {
  DirectoryGrant grant;  // For the request.
  LeaseTicket ticket;
  std::shared_ptr<CachedInode> directory;  // As it was before. May be null.
};

// Who a request is for. The context is built only if a request must be sent.
struct MetadataCaller {
  std::function<RequestContext()> build_context;
  CallOptions options;
};

// Has the user and all groups of this process.
RequestContext BuildDaemonContext();
// For the mount's own requests, which give up once the leases have expired.
MetadataCaller GetDaemonCaller();

// Unlike ClientCore's, these callbacks may run before the call returns.
class MetadataCache {
 public:
  MetadataCache(Executor& executor, ClientCore& client);

  // Returns null without a valid lease.
  std::shared_ptr<CachedInode> Find(FileId file);
  // Drops the inode, for a notice or because a reply has shown that one is on its way.
  void Erase(FileId file);
  void Clear();
  // `handler` runs when the cache gives up the lease of an inode, before the leader hears of that.
  void SetReleaseHandler(std::function<void(FileId)> handler) { handle_release_ = std::move(handler); }

  // Takes `directory` out of the cache, so that no notice is needed for one change of an entry.
  DirectoryChange BeginChange(FileId directory);
  // Puts it back with `name` set to `file`, or missing if that is zero. `attributes` are from the reply.
  void FinishChange(const DirectoryChange& change, const std::string& name, FileId file,
                    const std::optional<FileAttributes>& attributes);

  // The size is a lower bound unless `is_size_exact` is set. An empty `name` means `base` itself.
  void LookUp(const MetadataCaller& caller, FileId base, const std::string& name,
              Callback<FileAttributes> done);
  // Returns names that follow `cookie`; none only at the end. `max_count` is how many the caller can use.
  void List(const MetadataCaller& caller, FileId directory, uint64_t cookie, size_t max_count,
            Callback<std::span<const ListedName>> done);
  void ReadLink(const MetadataCaller& caller, FileId symlink, Callback<std::string> done);
  void GetExtendedAttribute(const MetadataCaller& caller, FileId file, const std::string& name,
                            Callback<std::string> done);

 private:
  // Returns null unless `leases`, which are sorted, hold a lease on this inode that is still in force.
  std::shared_ptr<CachedInode> Insert(const LeaseTicket& ticket, const InodeLeases& leases,
                                      const FileAttributes& attributes);
  // Lists a directory in the background once its lookups have cost about as much as that.
  void RecordMiss(const MetadataCaller& caller, const std::shared_ptr<CachedInode>& directory);
  void PrefetchListing(const RequestContext& context, const std::shared_ptr<CachedInode>& directory);
  void InsertName(CachedInode& directory, const std::string& name, FileId file);
  void Charge(CachedInode& inode, size_t byte_count);
  void Evict();

  Executor& executor_;
  ClientCore& client_;
  LeaseClient& leases_;
  std::function<void(FileId)> handle_release_;
  absl::flat_hash_map<FileId, std::shared_ptr<CachedInode>> inodes_;
  std::list<FileId> use_order_;  // The least recently used is first.
  size_t byte_count_ = 0;
  // Of the last BeginChange. Replies to earlier requests are out of date. Directories share these.
  std::array<TimePoint, 1021> change_times_{};
};

}  // namespace fairfs
