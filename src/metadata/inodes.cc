#include "metadata/inodes.h"

#include <sys/stat.h>

#include "metadata/dead_bytes.h"

namespace fairfs {
namespace {

void ScheduleObjectDeletion(Transaction& transaction, const Inode& inode) {
  const FileId file = inode.GetId();
  std::vector<GroupId> groups;
  if (inode.has_later_segments) {
    groups = transaction.Get<std::vector<GroupId>>(MakeKey(Table::kFileGroups, file)).value_or(groups);
    transaction.Erase(MakeKey(Table::kFileGroups, file));
  }
  const bool was_never_written = inode.attributes.size == 0 && inode.generation == 0 && inode.IsSizeExact();
  if (inode.first_segment && !was_never_written) {
    for (const StripeTarget& target : inode.first_segment->targets) groups.push_back(target.group);
  }
  if (!groups.empty())
    transaction.Put(MakeKey(Table::kDeletion, file), DeletionRecord{groups, inode.has_later_segments});
}

// Locks on the file remain until their holders release them or their sessions end.
void DeleteInode(Transaction& transaction, const Inode& inode) {
  const FileId file = inode.GetId();
  transaction.Erase(MakeKey(Table::kInode, file));
  if (inode.may_have_expired_locks) transaction.Erase(MakeKey(Table::kExpiredLocks, file));
  if (inode.has_truncation_history) transaction.Erase(MakeKey(Table::kTruncationHistory, file));
  if (inode.extended_attribute_count != 0) {
    for (KeyValue& entry :
         transaction.ScanValues(MakePrefixRange(MakeKey(Table::kExtendedAttribute, file)))) {
      transaction.Erase(std::move(entry.key));
    }
  }
  ScheduleObjectDeletion(transaction, inode);
}

// Returns false if Table::kOtherLinks has no name of `inode` in `directory`.
bool RemoveOtherLink(Transaction& transaction, Inode& inode, FileId directory) {
  if (inode.other_link_count == 0) return false;
  std::string key = MakeKey(Table::kOtherLinks, inode.GetId(), directory);
  const uint32_t count = transaction.Get<uint32_t>(key).value_or(0);
  if (count == 0) return false;
  --inode.other_link_count;
  if (count == 1) {
    transaction.Erase(std::move(key));
  } else {
    transaction.Put(std::move(key), count - 1);
  }
  return true;
}

bool MayHaveOtherLinkInProject(Transaction& transaction, const Inode& inode) {
  constexpr size_t kMaxDirectoryCount = 1024;
  const std::vector<FileId> directories = ListOtherLinkDirectories(transaction, inode, kMaxDirectoryCount);
  if (directories.size() == kMaxDirectoryCount) return true;
  RequireInodes(transaction, directories);
  return std::ranges::any_of(directories, [&](FileId id) {
    const Result<Inode> directory = LoadInode(transaction, id);
    return directory && directory->project == inode.project;
  });
}

}  // namespace

Counters LoadCounters(Transaction& transaction) {
  return transaction.Get<Counters>(MakeKey(Table::kCounters)).value_or(Counters{.recount_end = 0});
}

Result<Inode> LoadInode(Transaction& transaction, FileId file) {
  Result<Inode> inode(tl::in_place);
  if (transaction.Load(MakeKey(Table::kInode, file), *inode)) {
    inode->VerifyUnwrittenChecksum();
  } else {
    inode = MakeError(ErrorCode::kStaleHandle, "inode {} does not exist", file);
  }
  return inode;
}

Result<Inode> LoadVisibleInode(Transaction& transaction, FileId file) {
  Result<Inode> inode = LoadInode(transaction, file);
  if (inode && inode->IsDormant())
    inode = MakeError(ErrorCode::kStaleHandle, "inode {} has been removed", file);
  return inode;
}

void RequireInodes(Transaction& transaction, const std::vector<FileId>& files) {
  std::vector<std::string> keys;
  keys.reserve(files.size());
  for (const FileId file : files) keys.push_back(MakeKey(Table::kInode, file));
  transaction.Require(std::move(keys));
}

void StoreInode(Transaction& transaction, const Inode& inode) {
  transaction.Put(MakeKey(Table::kInode, inode.GetId()), inode);
}

void StoreOrDeleteInode(Transaction& transaction, const Inode& inode) {
  if (inode.attributes.link_count == 0 && inode.has_shared_handle)
    transaction.Put(MakeKey(Table::kSharedHandle, inode.GetId()),
                    SharedHandleRecord{.is_file_removed = true});
  if (inode.attributes.link_count != 0 || inode.handle_count != 0) return StoreInode(transaction, inode);
  Inode dormant = inode;
  std::ignore = SetDormant(transaction, dormant, true, [] {});
  if (inode.project == inode.GetId()) RemoveLimits(transaction, {QuotaKind::kProject, inode.project.value});
  if (inode.trash && inode.trash->name_count != 0) return StoreInode(transaction, dormant);
  DeleteInode(transaction, inode);
}

Result<void> SetDormant(Transaction& transaction, Inode& inode, bool is_dormant,
                        absl::FunctionRef<void()> change) {
  if (is_dormant != inode.IsDormant()) {
    Counters counters = LoadCounters(transaction);
    counters.file_count += is_dormant ? -1 : 1;
    transaction.Put(MakeKey(Table::kCounters), counters);
  }
  return ChangeChargedInode(transaction, inode, QuotaLimits::kEnforce, [&] {
    (inode.trash ? *inode.trash : inode.trash.emplace()).is_dormant = is_dormant;
    change();
  });
}

void AddOtherLink(Transaction& transaction, Inode& inode, FileId directory) {
  const std::string key = MakeKey(Table::kOtherLinks, inode.GetId(), directory);
  transaction.Put(key, transaction.Get<uint32_t>(key).value_or(0) + 1);
  ++inode.other_link_count;
}

void MoveLink(Transaction& transaction, Inode& inode, FileId source, FileId destination) {
  if (RemoveOtherLink(transaction, inode, source)) return AddOtherLink(transaction, inode, destination);
  inode.parent = destination;
}

std::vector<FileId> ListOtherLinkDirectories(Transaction& transaction, const Inode& inode, size_t max_count) {
  std::vector<FileId> directories;
  if (inode.other_link_count == 0) return directories;
  for (const KeyValue& entry :
       transaction.ScanValues(MakePrefixRange(MakeKey(Table::kOtherLinks, inode.GetId())), max_count)) {
    directories.push_back(FileId{GetKeyInteger(entry.key, 1)});
  }
  return directories;
}

void DropLink(Transaction& transaction, Inode& inode, FileId directory) {
  if (!RemoveOtherLink(transaction, inode, directory) && inode.parent == directory) {
    for (const FileId other : ListOtherLinkDirectories(transaction, inode, 1)) {
      RemoveOtherLink(transaction, inode, other);
      inode.parent = other;
    }
  }
  FileAttributes& attributes = inode.attributes;
  if (inode.IsDirectory() || attributes.link_count == 1) {
    attributes.link_count = 0;  // The inode itself stays charged until it is deleted.
  } else {
    // Links that are older than a project can lie on both sides of its boundary.
    const Result<Inode> former_parent = LoadInode(transaction, directory);
    const Result<Inode> parent = LoadInode(transaction, inode.parent);
    const bool leaves_project = former_parent && parent && former_parent->project == inode.project &&
                                parent->project != inode.project &&
                                !MayHaveOtherLinkInProject(transaction, inode);
    std::ignore = ChangeChargedInode(transaction, inode, QuotaLimits::kIgnore, [&] {
      --attributes.link_count;
      if (leaves_project) inode.project = parent->project;
    });
  }
  attributes.change_time = transaction.time();
  StoreOrDeleteInode(transaction, inode);
}

Result<void> AllocateInode(Transaction& transaction, Inode& inode) {
  Counters counters = LoadCounters(transaction);
  FileAttributes& attributes = inode.attributes;
  attributes.inode = counters.next_file_id++;
  attributes.link_count = inode.IsDirectory() ? 2 : 1;
  inode.creation_time = attributes.access_time = attributes.modification_time = attributes.change_time =
      transaction.time();
  ++counters.file_count;
  transaction.Put(MakeKey(Table::kCounters), counters);
  return ReplaceCharge(transaction, {}, ComputeCharge(transaction, inode), QuotaLimits::kEnforce);
}

void CreateRootIfMissing(Transaction& transaction) {
  if (transaction.Get<Counters>(MakeKey(Table::kCounters))) return;
  transaction.Put(MakeKey(Table::kCounters),
                  Counters{.recount_end = 0, .uses_default_codes = true, .lost_writer_cursor = UINT64_MAX});
  Inode root{.attributes = {.type = FileType::kDirectory, .mode = S_ISVTX | ACCESSPERMS},
             .parent = kRootDirectory};
  FAIRFS_CHECK(AllocateInode(transaction, root).has_value());
  StoreInode(transaction, root);
}

std::optional<std::string> LoadWriteBehindSetting(Transaction& transaction, const Inode& inode) {
  if (inode.extended_attribute_count == 0) return std::nullopt;
  return transaction.Get<std::string>(
      MakeKey(Table::kExtendedAttribute, inode.GetId(), kWriteBehindAttribute));
}

void ReleaseHandle(Transaction& transaction, std::string key, const HandleRecord& handle, Inode& inode) {
  if (handle.is_indexed)
    transaction.Erase(MakeKey(Table::kFileHandle, GetKeyInteger(key, 0), handle.file, GetKeyInteger(key, 1)));
  transaction.Erase(std::move(key));
  --inode.handle_count;
  if (handle.is_writable) --inode.writer_count;
  if (inode.writer_count == 0) {
    for (DetachedAppend& append : inode.detached_appends) append.is_expired = true;
    inode.appending_clients.clear();
    inode.has_unlocked_append = false;
    if (inode.detached_appends.empty()) inode.ClearAppendFloor();
    if (handle.is_writable) LogUnmigratedHeader(transaction, inode);
  }
  if (handle.is_buffering) inode.RemoveBufferingHandle();
  if (inode.IsSizeExact()) SetChargedBytes(transaction, inode, inode.attributes.size);
  StoreOrDeleteInode(transaction, inode);
}

std::vector<SegmentLayout> LoadSegments(Transaction& transaction, const Inode& inode, uint64_t first_index,
                                        uint64_t end_index, size_t max_count, ScanOrder order) {
  std::vector<SegmentLayout> segments;
  const uint64_t first_later_index =
      std::max<uint64_t>(first_index, inode.move_generation == 0 && !inode.has_bases ? 1 : 0);
  const auto make_key = [&](uint64_t index) { return MakeKey(Table::kSegment, inode.GetId(), index); };
  if (inode.has_later_segments && first_later_index < end_index) {
    if (end_index - first_index <= max_count && order == ScanOrder::kAscending) {
      // Unlike a scan, point reads are cached, and many clients ask for the same segments.
      for (uint64_t index = first_later_index; index < end_index; ++index) {
        if (auto layout = transaction.Get<SegmentLayout>(make_key(index)))
          segments.push_back(std::move(*layout));
      }
    } else {
      for (auto& row : transaction.Scan<SegmentLayout>({make_key(first_later_index), make_key(end_index)},
                                                       max_count, order)) {
        segments.push_back(std::move(row.record));
      }
    }
  }
  if (first_index == 0 && end_index > 0 && inode.first_segment &&
      std::ranges::find(segments, 0U, &SegmentLayout::index) == segments.end()) {
    const FirstSegmentLayout& first = *inode.first_segment;
    segments.insert(order == ScanOrder::kAscending ? segments.begin() : segments.end(),
                    {first.index, first.stripe_unit, first.seed, first.targets});
    if (segments.size() > max_count) segments.pop_back();
  }
  return segments;
}

std::optional<SegmentLayout> LoadSegment(Transaction& transaction, const Inode& inode, uint32_t index) {
  std::vector<SegmentLayout> segments =
      LoadSegments(transaction, inode, index, uint64_t{index} + 1, 1, ScanOrder::kAscending);
  if (segments.empty()) return std::nullopt;
  return std::move(segments.front());
}

void StoreSegment(Transaction& transaction, Inode& inode, const SegmentLayout& layout) {
  const bool has_bases = layout.bases != SegmentBases();
  inode.has_bases |= has_bases;
  if (layout.index == 0 && layout.generation == 0) {
    inode.first_segment = {layout.index, layout.stripe_unit, layout.seed, layout.targets};
    if (!has_bases) return;
  }
  const bool had_later_segments = std::exchange(inode.has_later_segments, true);
  transaction.Put(MakeKey(Table::kSegment, inode.GetId(), layout.index), layout);
  std::string key = MakeKey(Table::kFileGroups, inode.GetId());
  std::vector<GroupId> old_groups;
  if (had_later_segments) old_groups = transaction.Get<std::vector<GroupId>>(key).value_or(old_groups);
  std::vector<GroupId> groups;
  std::ranges::set_union(old_groups, ListLayoutGroups(layout), std::back_inserter(groups));
  if (groups.size() != old_groups.size()) transaction.Put(std::move(key), groups);
}

}  // namespace fairfs
