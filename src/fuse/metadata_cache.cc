#include "fuse/metadata_cache.h"

#include <unistd.h>

#include <algorithm>

namespace fairfs {
namespace {

constexpr size_t kMaxByteCount = 256 * kMiB;
constexpr size_t kMaxInodeCount = kMaxLeaseCountPerHolder * 3 / 4;
constexpr size_t kInodeOverheadBytes = 512;
constexpr size_t kNameOverheadBytes = 64;
// Bounds the memory that idle mounts take at the leader.
constexpr Duration kMaxIdleTime = 10min;
constexpr uint32_t kMinPrefetchMissCount = 8;
constexpr uint64_t kPrefetchedEntriesPerMiss = 32;
constexpr uint64_t kMaxPrefetchedEntryCount = kMaxInodeCount / 4;

tl::unexpected<Error> MakeMissingNameError() { return MakeError(ErrorCode::kNotFound, "no such entry"); }
tl::unexpected<Error> MakeMissingAttributeError() {
  return MakeError(ErrorCode::kNoAttribute, "no such attribute");
}

// The cookies of "." and ".." are 1 and 2.
std::vector<ListedName> ConvertPage(const ListReply& page) {
  std::vector<ListedName> names = {{".", 1, page.directory, FileType::kDirectory},
                                   {"..", 2, page.parent, FileType::kDirectory}};
  for (const DirectoryEntry& entry : page.entries)
    names.push_back({entry.name, entry.cookie, FileId{entry.attributes.inode}, entry.attributes.type});
  return names;
}

std::span<const ListedName> SelectNames(std::span<const ListedName> names, uint64_t cookie) {
  return {std::ranges::upper_bound(names, cookie, {}, &ListedName::cookie), names.end()};
}

uint64_t GetLastCookie(const CachedInode& directory) {
  return directory.listing.empty() ? 0 : directory.listing.back().cookie;
}

}  // namespace

RequestContext BuildDaemonContext() {
  RequestContext context{{geteuid(), getegid()}};
  if (context.credentials.uid == 0) return context;
  std::vector<gid_t> groups(std::max(getgroups(0, nullptr), 0));
  groups.resize(std::max(getgroups(static_cast<int>(groups.size()), groups.data()), 0));
  groups.resize(std::min(groups.size(), kMaxSupplementaryGroupCount));
  context.credentials.groups.assign(groups.begin(), groups.end());
  return context;
}

MetadataCaller GetDaemonCaller() { return {BuildDaemonContext, {kFileLeaseDuration}}; }

MetadataCache::MetadataCache(Executor& executor, ClientCore& client)
    : executor_(executor), client_(client), leases_(client.GetLeaseClient()) {
  executor_.SchedulePeriodically(10s, [this] { Evict(); });
}

std::shared_ptr<CachedInode> MetadataCache::Find(FileId file) {
  const auto entry = inodes_.find(file);
  if (entry == inodes_.end() || !leases_.IsValid()) return nullptr;
  entry->second->use_time = executor_.GetTime();
  use_order_.splice(use_order_.end(), use_order_, entry->second->position);
  return entry->second;
}

void MetadataCache::Erase(FileId file) {
  const auto node = inodes_.extract(file);
  if (node.empty()) return;
  use_order_.erase(node.mapped()->position);
  byte_count_ -= node.mapped()->byte_count;
}

void MetadataCache::Clear() {
  while (!use_order_.empty()) Erase(use_order_.front());
}

void MetadataCache::Evict() {
  while (!use_order_.empty()) {
    const FileId file = use_order_.front();
    const CachedInode& inode = *inodes_.at(file);
    if (byte_count_ <= kMaxByteCount && inodes_.size() <= kMaxInodeCount &&
        executor_.GetTime() - inode.use_time < kMaxIdleTime) {
      return;
    }
    leases_.Release({file, LeaseKind::kInode, inode.grant_number});
    Erase(file);
    handle_release_(file);
  }
}

void MetadataCache::Charge(CachedInode& inode, size_t byte_count) {
  inode.byte_count += byte_count;
  byte_count_ += byte_count;
}

std::shared_ptr<CachedInode> MetadataCache::Insert(const LeaseTicket& ticket, const InodeLeases& leases,
                                                   const FileAttributes& attributes) {
  const FileId file{attributes.inode};
  const auto lease = std::ranges::lower_bound(leases.files, file, {}, &InodeLease::file);
  if (lease == leases.files.end() || lease->file != file ||
      ticket.time <= change_times_[file.value % change_times_.size()] ||
      !leases_.IsGrantCurrent(ticket, file, NoticeKind::kRevokeInode, leases.grant_number)) {
    return nullptr;
  }
  std::shared_ptr<CachedInode>& inode = inodes_[file];
  if (!inode) {
    inode = std::make_shared<CachedInode>();
    inode->position = use_order_.insert(use_order_.end(), file);
    Charge(*inode, kInodeOverheadBytes);
  }
  if (leases.grant_number > inode->grant_number) {
    inode->grant_number = leases.grant_number;
    inode->attributes = attributes;
    inode->lease = *lease;
  }
  return Find(file);
}

void MetadataCache::InsertName(CachedInode& directory, const std::string& name, FileId file) {
  if (name == "." || name == "..") return;
  const auto [entry, is_new] = directory.names.try_emplace(name);
  if (is_new) Charge(directory, name.size() + kNameOverheadBytes);
  if (std::exchange(entry->second, file) != FileId{}) --directory.entry_count;
  if (file != FileId{}) ++directory.entry_count;
}

DirectoryChange MetadataCache::BeginChange(FileId directory) {
  const std::shared_ptr<CachedInode> inode = Find(directory);
  Erase(directory);
  if (!inode) return {};
  change_times_[directory.value % change_times_.size()] = executor_.GetTime();
  const LeaseTicket ticket = leases_.CreateTicket();
  return {{ticket.epoch, inode->grant_number}, ticket, inode};
}

void MetadataCache::FinishChange(const DirectoryChange& change, const std::string& name, FileId file,
                                 const std::optional<FileAttributes>& attributes) {
  if (!change.directory || !attributes) return;
  CachedInode& old = *change.directory;
  const FileId id{attributes->inode};
  if (inodes_.contains(id) ||
      !leases_.IsGrantCurrent(change.ticket, id, NoticeKind::kRevokeInode, change.grant.number))
    return;
  // A new object, because replies that were requested for the old one must not extend this one.
  CachedInode& directory = *(inodes_[id] = std::make_shared<CachedInode>(
                                 CachedInode{.attributes = *attributes,
                                             .lease = old.lease,
                                             .names = std::move(old.names),
                                             .entry_count = old.entry_count,
                                             .miss_count = old.miss_count,
                                             .extended_attributes = std::move(old.extended_attributes),
                                             .grant_number = old.grant_number,
                                             .use_time = executor_.GetTime(),
                                             .position = use_order_.insert(use_order_.end(), id)}));
  Charge(directory, old.byte_count);
  InsertName(directory, name, file);
  size_t freed_byte_count = 0;
  for (const ListedName& listed : old.listing) freed_byte_count += listed.name.size() + kNameOverheadBytes;
  // Otherwise a directory of temporary files would collect all their names.
  if (file == FileId{} && directory.names.erase(name) != 0)
    freed_byte_count += name.size() + kNameOverheadBytes;
  directory.byte_count -= freed_byte_count;
  byte_count_ -= freed_byte_count;
  Evict();
}

void MetadataCache::RecordMiss(const MetadataCaller& caller, const std::shared_ptr<CachedInode>& directory) {
  const uint64_t entry_count = directory->attributes.size;
  if (++directory->miss_count <
          std::max<uint64_t>(kMinPrefetchMissCount, entry_count / kPrefetchedEntriesPerMiss) ||
      entry_count > kMaxPrefetchedEntryCount || std::exchange(directory->is_prefetching, true)) {
    return;
  }
  directory->miss_count = 0;
  PrefetchListing(caller.build_context(), directory);
}

// A failure, as for a caller who may not read the directory, ends the attempts under this lease.
void MetadataCache::PrefetchListing(const RequestContext& context,
                                    const std::shared_ptr<CachedInode>& directory) {
  const FileId id{directory->attributes.inode};
  if (directory->is_listing_complete || Find(id) != directory) return;
  List({[&] { return context; }, {kFileLeaseDuration}}, id, GetLastCookie(*directory), kMaxListPageSize,
       [this, context, directory](const Result<std::span<const ListedName>>& names) {
         if (names) PrefetchListing(context, directory);
       });
}

void MetadataCache::LookUp(const MetadataCaller& caller, FileId base, const std::string& name,
                           Callback<FileAttributes> done) {
  if (const std::shared_ptr<CachedInode> inode = Find(base); inode && name.size() <= kMaxNameLength) {
    if (name.empty()) return done(inode->attributes);
    const auto entry = inode->names.find(name);
    if (entry == inode->names.end()) {
      // The size of a directory is its number of entries.
      if (inode->attributes.type == FileType::kDirectory && inode->entry_count == inode->attributes.size)
        return done(MakeMissingNameError());
    } else if (entry->second == FileId{}) {
      return done(MakeMissingNameError());
    } else if (const std::shared_ptr<CachedInode> child = Find(entry->second)) {
      return done(child->attributes);
    }
    RecordMiss(caller, inode);
  }
  const LeaseTicket ticket = leases_.CreateTicket();
  client_.CallMetadata(LookUpRequest{caller.build_context(), ticket.epoch, base, name}, caller.options,
                       [this, ticket, name, done = std::move(done)](Result<LookUpReply> reply) mutable {
                         if (!reply) return done(ForwardError(reply));
                         std::ranges::sort(reply->leases.files, {}, &InodeLease::file);
                         const std::optional<FileAttributes>& entry = reply->entry;
                         const std::shared_ptr<CachedInode> inode =
                             Insert(ticket, reply->leases, reply->base);
                         if (inode && !name.empty())
                           InsertName(*inode, name, FileId{entry ? entry->inode : 0});
                         if (entry) Insert(ticket, reply->leases, *entry);
                         Evict();
                         if (name.empty()) return done(reply->base);
                         entry ? done(*entry) : done(MakeMissingNameError());
                       });
}

void MetadataCache::List(const MetadataCaller& caller, FileId directory, uint64_t cookie, size_t max_count,
                         Callback<std::span<const ListedName>> done) {
  std::shared_ptr<CachedInode> inode = Find(directory);
  if (inode && (inode->is_listing_complete || cookie < GetLastCookie(*inode)))
    return done(SelectNames(inode->listing, cookie));
  if (inode && cookie != GetLastCookie(*inode)) inode = nullptr;
  const LeaseTicket ticket = leases_.CreateTicket();
  const auto entry_count =
      static_cast<uint32_t>(inode ? kMaxListPageSize : std::min<size_t>(max_count, kMaxListPageSize));
  client_.CallMetadata(
      LeasedListRequest{caller.build_context(), ticket.epoch, directory, cookie, entry_count}, caller.options,
      [this, ticket, inode, directory, cookie,
       done = std::move(done)](Result<LeasedListReply> reply) mutable {
        if (!reply) return done(ForwardError(reply));
        std::ranges::sort(reply->leases.files, {}, &InodeLease::file);
        const std::vector<ListedName> page = ConvertPage(reply->page);
        const std::span<const ListedName> names = SelectNames(page, cookie);
        if (inode && Find(directory) == inode && cookie == GetLastCookie(*inode)) {
          for (const ListedName& name : names) {
            InsertName(*inode, name.name, name.file);
            inode->listing.push_back(name);
            Charge(*inode, name.name.size() + kNameOverheadBytes);
          }
          inode->is_listing_complete = reply->page.is_last_page;
        }
        for (const DirectoryEntry& entry : reply->page.entries)
          Insert(ticket, reply->leases, entry.attributes);
        Evict();
        done(names);
      });
}

void MetadataCache::ReadLink(const MetadataCaller& caller, FileId symlink, Callback<std::string> done) {
  const std::shared_ptr<CachedInode> inode = Find(symlink);
  // Only a request updates the access time. The monotonic limit applies if the wall clock is behind.
  constexpr Duration kMaxSymlinkTargetAge = 10min;
  if (inode && inode->symlink_target &&
      executor_.GetTime() - inode->symlink_read_time < kMaxSymlinkTargetAge &&
      inode->attributes.access_time > executor_.GetWallTime() - kAccessTimeResolution)
    return done(*inode->symlink_target);
  client_.CallMetadata(ReadLinkRequest{caller.build_context(), {symlink}}, caller.options,
                       [this, inode, symlink, done = std::move(done)](Result<ReadLinkReply> reply) mutable {
                         if (!reply) return done(ForwardError(reply));
                         if (inode) inode->symlink_read_time = executor_.GetTime();
                         if (inode && Find(symlink) == inode && !inode->symlink_target) {
                           inode->symlink_target = reply->target;
                           Charge(*inode, reply->target.size());
                         }
                         done(std::move(reply->target));
                       });
}

void MetadataCache::GetExtendedAttribute(const MetadataCaller& caller, FileId file, const std::string& name,
                                         Callback<std::string> done) {
  const std::shared_ptr<CachedInode> inode = Find(file);
  if (inode) {
    if (!inode->lease.has_extended_attributes) return done(MakeMissingAttributeError());
    if (const auto entry = inode->extended_attributes.find(name); entry != inode->extended_attributes.end()) {
      const std::optional<std::string>& value = entry->second;
      return value ? done(*value) : done(MakeMissingAttributeError());
    }
  }
  client_.CallMetadata(
      GetExtendedAttributeRequest{caller.build_context(), {file}, name}, caller.options,
      [this, inode, file, name, done = std::move(done)](Result<ExtendedAttributeReply> reply) mutable {
        if (inode && Find(file) == inode && (reply || reply.error().code == ErrorCode::kNoAttribute)) {
          inode->extended_attributes[name] = reply ? std::optional(reply->value) : std::nullopt;
          Charge(*inode, name.size() + (reply ? reply->value.size() : 0) + kNameOverheadBytes);
        }
        reply ? done(std::move(reply->value)) : done(ForwardError(reply));
      });
}

}  // namespace fairfs
