#include "metadata/restored_chunks.h"

#include <spdlog/spdlog.h>

#include "common/concurrent_loop.h"
#include "metadata/bases.h"
#include "protocol/storage_messages.h"
#include "replication/group_recovery.h"

namespace fairfs {
namespace {

constexpr size_t kConcurrency = 128;
constexpr Duration kTimeout = 10s;
constexpr Duration kRetryDelay = 200ms;

bool IsDescribed(const FoundBase& found) { return found.description.base.id != BaseId{}; }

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

auto RestoredChunks::AwaitRetryDelay() {
  return AwaitTask([this](Task resume) {
    state_.executor().ScheduleAfter(kRetryDelay, lifetime_.Guard(std::move(resume)));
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
  while (cluster_.is_awaiting_attachment()) co_await AwaitRetryDelay();
  const auto list_chunks = [this](size_t index, Callback<void> done) {
    const DiskInfo& disk = cluster_.map().disks[index];
    if (!disk.is_up || listed_disks_.contains(disk.id)) return done({});
    ListChunks(disk.id, std::move(done));
  };
  while (true) {
    std::ignore = co_await AwaitLoop(cluster_.map().disks.size(), list_chunks);
    if (HaveEnoughDisksAnswered()) break;
    co_await AwaitRetryDelay();
  }
  ignored_bases_ = {};

  std::vector<FoundBase*> undescribed;
  undescribed.reserve(bases_.size());
  for (auto& [id, found] : bases_) undescribed.push_back(&found);
  const auto describe = [&](size_t index, Callback<void> done) {
    DescribeBase(*undescribed[index], std::move(done));
  };
  while (true) {
    std::ignore = co_await AwaitLoop(undescribed.size(), describe);
    std::erase_if(undescribed,
                  [](const FoundBase* found) { return IsDescribed(*found) || found->locations.empty(); });
    if (undescribed.empty()) break;
    co_await AwaitRetryDelay();
  }
  std::vector<const FoundBase*> described;
  for (const auto& [id, found] : bases_) {
    if (!IsDescribed(found)) continue;
    described.push_back(&found);
    segments_[{found.description.file, found.description.segment}].bases.push_back(&found);
  }
  cluster_.AdoptChunks(PlanTableAdoption(cluster_.map(), described));
  has_bases_ = true;
  if (described.empty()) co_return;
  spdlog::info("the disks have {} bases that the restored metadata lacks", described.size());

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
    co_await AwaitRetryDelay();
  }
  has_objects_ = true;
}

// Every base has chunks in two failure domains, so one that may yet return hides none.
bool RestoredChunks::HaveEnoughDisksAnswered() const {
  const std::vector<DiskInfo>& disks = cluster_.map().disks;
  std::set<std::string_view> silent_domains;
  for (const DiskInfo& disk : disks) {
    if (listed_disks_.contains(disk.id)) continue;
    if (disk.is_up) return false;
    if (MayDiskReturn(disks, disk)) silent_domains.insert(disk.failure_domain);
  }
  return silent_domains.size() <= 1;
}

Coroutine RestoredChunks::ListChunks(DiskId disk, Callback<void> done) {
  for (ListChunksRequest request{disk};;) {
    const Result<ListChunksReply> page = co_await AwaitReply(disk, request);
    if (!page || !RecordChunks(disk, page->chunks)) co_return done({});
    if (page->chunks.empty()) break;
    request.first = page->chunks.back().id;
    ++request.first.member_index;
  }
  listed_disks_.insert(disk);
  done({});
}

bool RestoredChunks::RecordChunks(DiskId disk, const std::vector<ChunkSummary>& chunks) {
  Transaction transaction(state_);
  for (const ChunkSummary& chunk : chunks) {
    const BaseId id = chunk.id.base;
    if (chunk.is_unreadable || ignored_bases_.contains(id)) continue;
    if (!bases_.contains(id)) {
      const BaseState state = GetBaseState(transaction, id);
      const Result<Inode> inode = LoadInode(transaction, chunk.file);
      if (transaction.IsAborted()) return false;
      if (state == BaseState::kCommitted || state == BaseState::kDeleting || !inode || !inode->NeedsAudit()) {
        ignored_bases_.insert(id);
        continue;
      }
    }
    bases_[id].locations.push_back({chunk.id, disk});
  }
  return true;
}

// Clears the locations if none of them will give the description.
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
      co_return done({});
    }
    may_succeed_later |= !description && ClassifyError(description.error().code) != ErrorClass::kPermanent;
  }
  if (!may_succeed_later) found.locations.clear();
  done({});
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
