#include "metadata/restored_chunks.h"

#include <spdlog/spdlog.h>

#include "common/concurrent_loop.h"
#include "metadata/bases.h"
#include "protocol/storage_messages.h"
#include "replication/attachment.h"
#include "replication/group_recovery.h"

namespace fairfs {
namespace {

constexpr size_t kConcurrency = 128;
constexpr uint32_t kChunksPerPage = 256;  // Each costs the leader's thread up to three reads of its store.
constexpr Duration kTimeout = 10s;
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kPagePause = 1ms;  // Between any two pages, so that replies which arrive together yield.

}  // namespace

RestoredChunks::RestoredChunks(SpeculativeState& state, Transport& transport, ClusterState& cluster)
    : state_(state), transport_(transport), cluster_(cluster) {
  state_.executor().Post(lifetime_.Guard([this] { Run(); }));
}

template <typename Request>
auto RestoredChunks::AwaitReply(DiskId disk, const Request& request) {
  return AwaitCallback<typename Request::Reply>([this, disk, &request](auto resume) {
    SendRequest(transport_, cluster_.map().disks[disk.value].address, request, kTimeout,
                Callback<typename Request::Reply>(lifetime_.Guard(std::move(resume))));
  });
}

template <typename Step>
auto RestoredChunks::AwaitLoop(size_t count, const Step& step) {
  return AwaitCallback<void>([count, &step](auto resume) {
    const auto run_step = [&step](size_t index, Callback<void> done) {
      step(index, [done = std::move(done)](const Result<void>&) mutable { done({}); });
    };
    RunConcurrentLoop(count, kConcurrency, run_step, std::move(resume));
  });
}

auto RestoredChunks::AwaitDelay(Duration delay) {
  return AwaitTask([this, delay](Task resume) {
    state_.executor().ScheduleAfter(delay, lifetime_.Guard(std::move(resume)));
  });
}

std::vector<const FoundBase*> RestoredChunks::FindBases(FileId file, uint32_t segment) const {
  const auto entry = segments_.find(std::pair(file, segment));
  return entry == segments_.end() ? std::vector<const FoundBase*>() : entry->second.bases;
}

std::optional<std::vector<GroupId>> RestoredChunks::FindGroupsWithData(FileId file, uint32_t segment) const {
  const auto entry = segments_.find(std::pair(file, segment));
  if (entry == segments_.end()) return std::vector<GroupId>();
  if (!has_objects_) return std::nullopt;
  return std::vector(entry->second.groups_with_data.begin(), entry->second.groups_with_data.end());
}

Coroutine RestoredChunks::Run() {
  while (cluster_.is_awaiting_attachment()) co_await AwaitDelay(kRetryDelay);
  const auto list_chunks = [this](size_t index, Callback<void> done) {
    const DiskInfo& disk = cluster_.map().disks[index];
    if (!disk.is_up || inventory_.listed_disks.contains(disk.id)) return done({});
    ListChunks(disk.id, std::move(done));
  };
  while (true) {
    std::ignore = co_await AwaitLoop(cluster_.map().disks.size(), list_chunks);
    if (HaveEnoughDisksAnswered()) break;
    co_await AwaitDelay(kRetryDelay);
  }

  // A base that is not described queues itself again.
  const auto describe = [this](size_t, Callback<void> done) {
    FoundBase& found = *undescribed_bases_.front();
    undescribed_bases_.pop_front();
    DescribeBase(found, std::move(done));
  };
  while (true) {
    std::ignore = co_await AwaitLoop(undescribed_bases_.size(), describe);
    if (undescribed_bases_.empty()) break;
    co_await AwaitDelay(kRetryDelay);
  }
  cluster_.AttachCodeTables(PlanTableAdoption(cluster_.map(), std::exchange(inventory_, {}), table_bases_));
  has_bases_ = true;
  if (segments_.empty()) co_return;
  spdlog::info("the disks have {} bases that the restored metadata lacks", bases_.size());

  std::set<GroupId> unlisted_groups;
  for (const GroupInfo& group : cluster_.map().groups) {
    if (group.is_sealed) unlisted_groups.insert(group.id);
  }
  while (true) {
    const std::vector groups(unlisted_groups.begin(), unlisted_groups.end());
    const auto list_objects = [&](size_t index, Callback<void> done) {
      ListObjects(groups[index], [&, index, done = std::move(done)](const Result<void>& listed) mutable {
        if (listed) unlisted_groups.erase(groups[index]);
        done({});
      });
    };
    std::ignore = co_await AwaitLoop(groups.size(), list_objects);
    if (unlisted_groups.empty()) break;
    co_await AwaitDelay(kRetryDelay);
  }
  has_objects_ = true;
}

bool RestoredChunks::HaveEnoughDisksAnswered() const {
  const ClusterMap& map = cluster_.map();
  const auto is_pending = [&](const DiskInfo& disk) {
    return disk.is_up && !inventory_.listed_disks.contains(disk.id);
  };
  return std::ranges::none_of(map.disks, is_pending) &&
         ListDisksHidingBases(map, inventory_.listed_disks).empty();
}

Coroutine RestoredChunks::ListChunks(DiskId disk, Callback<void> done) {
  std::map<MemberId, HeldChunks> members;
  for (ListChunksRequest request{disk, {}, kChunksPerPage};;) {
    const Result<ListChunksReply> page = co_await AwaitReply(disk, request);
    if (!page) co_return done({});
    if (page->chunks.empty()) break;
    while (state_.executor().GetTime() < next_page_time_) co_await AwaitDelay(kPagePause);
    if (!RecordChunks(disk, page->chunks, members)) co_return done({});
    next_page_time_ = state_.executor().GetTime() + kPagePause;
    request.first = page->chunks.back().id;
    ++request.first.member_index;
  }
  inventory_.listed_disks.insert(disk);
  for (const auto& [id, held] : members) inventory_.members[id].push_back(held);
  done({});
}

bool RestoredChunks::RecordChunks(DiskId disk, const std::vector<ChunkSummary>& chunks,
                                  std::map<MemberId, HeldChunks>& members) {
  Transaction transaction(state_);
  for (const ChunkSummary& chunk : chunks) {
    if (chunk.is_unreadable) continue;
    const auto get_counts = [&]() -> HeldChunks& {
      return members.try_emplace({chunk.id.set, chunk.id.member_index}, HeldChunks{disk}).first->second;
    };
    const BaseId id = chunk.id.base;
    if (!bases_.contains(id)) {
      const BaseState state =
          committed_bases_.contains(id) ? BaseState::kCommitted : GetBaseState(transaction, id);
      if (transaction.IsAborted()) return false;
      if (state == BaseState::kCommitted) {
        committed_bases_.insert(id);
        ++get_counts().committed_count;
        continue;
      }
      const Result<Inode> inode = LoadInode(transaction, chunk.file);
      if (transaction.IsAborted()) return false;
      const bool is_orphan = state == BaseState::kDeleting || !inode || !inode->NeedsAudit();
      // A later backup may need these chunks, so no other code may get the id of their table.
      const CodeTableId table = chunk.id.set.table;
      if (is_orphan && (!inventory_.tables_with_orphans.insert(table).second ||
                        cluster_.map().FindCodeTable(table) != nullptr))
        continue;
      undescribed_bases_.emplace_back(&bases_[id])->is_orphan = is_orphan;
    }
    bases_[id].locations.push_back({chunk.id, disk});
    ++get_counts().found_count;
  }
  return true;
}

Coroutine RestoredChunks::DescribeBase(FoundBase& found, Callback<void> done) {
  bool may_succeed_later = false;
  for (const ChunkLocation& location : found.locations) {
    const DiskInfo& disk = cluster_.map().disks[location.disk.value];
    if (!disk.is_up) {
      may_succeed_later |= MayDiskReturn(cluster_.map().disks, disk) && found.locations.size() > 1;
      continue;
    }
    const InspectChunkRequest request{location.disk, location.chunk};
    Result<ChunkDescription> description = co_await AwaitReply(location.disk, request);
    if (description && ValidateChunkDescription(*description)) {
      found.description = std::move(*description);
      RecordDescription(found);
      co_return done({});
    }
    may_succeed_later |= !description && ClassifyError(description.error().code) != ErrorClass::kPermanent;
  }
  if (may_succeed_later) undescribed_bases_.push_back(&found);
  done({});
}

void RestoredChunks::RecordDescription(const FoundBase& found) {
  if (!found.is_orphan)
    segments_[{found.description.file, found.description.segment}].bases.push_back(&found);
  const BaseRecord& base = found.description.base;
  const auto known = std::ranges::find_if(table_bases_, [&](const FoundBase* other) {
    const BaseRecord& other_base = other->description.base;
    return other_base.sets.table == base.sets.table && other_base.code == base.code &&
           other->is_orphan == found.is_orphan;
  });
  if (known == table_bases_.end()) {
    table_bases_.push_back(&found);
  } else if ((*known)->description.base.sets.ring_size < base.sets.ring_size) {
    *known = &found;
  }
}

Coroutine RestoredChunks::ListObjects(GroupId group, Callback<void> done) {
  for (ObjectId first{group};;) {
    const GroupInfo& info = cluster_.map().groups[group.value];
    if (info.is_merging || !info.members.front().is_synced)
      co_return done(MakeError(ErrorCode::kUnavailable, "no member of group {} is complete", group));
    const ListObjectsRequest request{info.members.front().disk, info.epoch, first};
    const Result<ListObjectsReply> page = co_await AwaitReply(request.disk, request);
    if (!page) co_return done(ForwardError(page));
    if (page->objects.empty()) co_return done({});
    for (const ObjectSummary& summary : page->objects) {
      const auto segment = segments_.find(std::pair(summary.object.file, summary.object.segment));
      if (segment != segments_.end() && (summary.data_bytes != 0 || summary.damage != ObjectDamage::kNone))
        segment->second.groups_with_data.insert(group);
    }
    first = GetSuccessor(page->objects.back().object);
  }
}

}  // namespace fairfs
