#include "storage_server/chunk_collector.h"

#include "erasure/set_health.h"

namespace fairfs {
namespace {

// Each scan costs the leader kMaxBaseQueryCount lookups, so a larger cluster scans less often.
constexpr Duration kMinOrphanScanInterval = 30s;
constexpr Duration kOrphanScanTimePerDisk = 250ms;
// Lets the leader give a returning disk its members back, and readers learn of a move.
constexpr Duration kFormerMemberDelay = 10s;
constexpr Duration kMaxRetryDelay = 10min;

std::vector<BaseId> ListBases(const std::vector<ChunkSummary>& chunks) {
  std::vector<BaseId> bases;
  bases.reserve(chunks.size());
  for (const ChunkSummary& chunk : chunks) bases.push_back(chunk.id.base);
  return bases;
}

}  // namespace

bool ChunkCollector::IsFormerMember(MemberId id) const {
  const CodeSet* set = FindCodeSet(peers_.disk().map, id.set);
  return set != nullptr && id.index < set->members.size() &&
         !set->members[id.index].IsHeldBy(peers_.disk().disk);
}

void ChunkCollector::Update(const std::vector<StoredMember>& stored_members) {
  const DiskContext& disk = peers_.disk();
  const TimePoint now = disk.executor.GetTime();
  std::erase_if(former_members_, [&](const auto& entry) {
    const bool is_former = IsFormerMember(entry.first);
    if (!is_former && entry.second.needed_version) offered_members_.insert(entry.first);
    return !is_former || !std::ranges::binary_search(stored_members, entry.first, {}, &StoredMember::id);
  });
  for (const StoredMember& stored : stored_members) {
    if (!IsFormerMember(stored.id)) continue;
    const uint64_t version = FindCodeSet(disk.map, stored.id.set)->modified_version;
    FormerMember& member = former_members_[stored.id];
    if (member.set_version != version) member = {version, now + kFormerMemberDelay, kFormerMemberDelay};
  }
  if (is_running_ || stored_members.empty()) return;
  for (auto& [id, member] : former_members_) {
    if (now < member.check_time) continue;
    member.check_time = now + member.retry_delay;
    member.retry_delay = std::min(2 * member.retry_delay, kMaxRetryDelay);
    CollectFormerMember(id);
    return;
  }
  const Duration interval =
      std::max<Duration>(kMinOrphanScanInterval, disk.map.disks.size() * kOrphanScanTimePerDisk);
  if (!orphan_scan_time_) {
    // Disks that start together take turns, and one that restarts often still covers all of its members.
    orphan_scan_time_ = now + interval * (disk.disk.value + 1) / disk.map.disks.size();
    orphan_cursor_.set = stored_members[disk.executor.GenerateRandom() % stored_members.size()].id.set;
  }
  if (now < *orphan_scan_time_) return;
  orphan_scan_time_ = now + interval;
  CollectOrphans();
}

Coroutine ChunkCollector::CollectOrphans() {
  is_running_ = true;
  std::vector<ChunkSummary> chunks = peers_.GetLocalChunks().ListChunks(orphan_cursor_, kMaxBaseQueryCount);
  for (const ChunkSummary& chunk :
       peers_.GetLocalChunks().ListChunks({}, kMaxBaseQueryCount - chunks.size())) {
    if (chunk.id < orphan_cursor_) chunks.push_back(chunk);
  }
  const auto states = co_await AwaitCallback<std::vector<BaseLiveness>>(
      [&](auto resume) { peers_.GetLiveness(ListBases(chunks), std::move(resume)); });
  std::vector<ChunkId> orphans;
  for (size_t index = 0; states && index < chunks.size(); ++index) {
    if ((*states)[index] == BaseLiveness::kDeleted) orphans.push_back(chunks[index].id);
    orphan_cursor_ = chunks[index].id;
  }
  std::ignore = co_await AwaitCallback<void>([&](auto resume) { DeleteChunks(orphans, std::move(resume)); });
  // A disk that missed many deletions does not wait for the next turn.
  if (orphans.size() > kMaxBaseQueryCount / 2) orphan_scan_time_ = peers_.disk().executor.GetTime();
  is_running_ = false;
}

Coroutine ChunkCollector::CollectFormerMember(MemberId id) {
  is_running_ = true;
  const CodeSet set = *FindCodeSet(peers_.disk().map, id.set);
  const CodeSetMember& member = set.members[id.index];
  const auto own_chunks = co_await AwaitCallback<std::vector<ChunkSummary>>(
      [&](auto resume) { peers_.ListChunks(peers_.disk().disk, id, std::move(resume)); });
  // The states come before the listing, so a committed base has already been written to the member.
  const auto states = co_await AwaitCallback<std::vector<BaseLiveness>>([&](auto resume) {
    if (!own_chunks) return resume(ForwardError(own_chunks));
    peers_.GetLiveness(ListBases(*own_chunks), std::move(resume));
  });
  const auto member_chunks = co_await AwaitCallback<std::vector<ChunkSummary>>(
      [&](auto resume) { peers_.ListChunks(member.disk, id, std::move(resume)); });
  std::vector<ChunkId> unneeded;
  bool is_needed = false;
  for (size_t index = 0; states && index < own_chunks->size(); ++index) {
    const ChunkSummary& own = (*own_chunks)[index];
    if ((*states)[index] == BaseLiveness::kDeleted) unneeded.push_back(own.id);
    if ((*states)[index] != BaseLiveness::kCommitted) continue;
    const ChunkSummary* copy = nullptr;
    if (member_chunks) {
      const auto found = std::ranges::lower_bound(*member_chunks, own.id, {}, &ChunkSummary::id);
      if (found != member_chunks->end() && found->id == own.id && found->IsWhole()) copy = &*found;
    }
    if (copy != nullptr && (copy->digest == own.digest || own.has_lost_blocks) && !member.is_incomplete)
      unneeded.push_back(own.id);
    is_needed |= copy == nullptr && (member_chunks || !peers_.disk().map.disks[member.disk.value].is_up);
  }
  const auto former = former_members_.find(id);
  if (former != former_members_.end() &&
      FindCodeSet(peers_.disk().map, id.set)->modified_version == set.modified_version) {
    former->second.needed_version =
        is_needed && !offered_members_.contains(id) ? std::optional(set.membership_version) : std::nullopt;
    const std::shared_ptr<void> pause = repairer_.PauseAudits();
    std::ignore =
        co_await AwaitCallback<void>([&](auto resume) { DeleteChunks(unneeded, std::move(resume)); });
  }
  is_running_ = false;
}

Coroutine ChunkCollector::DeleteChunks(std::vector<ChunkId> chunks, Callback<void> done) {
  DiskContext& disk = peers_.disk();
  for (std::span<const ChunkId> rest = chunks; !rest.empty();) {
    const auto page = rest.first(std::min(rest.size(), kMaxChunkDeletionCount));
    const auto receipt = co_await AwaitCallback<ServiceReceipt>([&](auto resume) {
      disk.storage.SubmitWrite({.job = kCleanJob, .ordering_key = disk.executor.GetWallTime()},
                               /*is_replica=*/false, DeleteChunksRecord{{}, {page.begin(), page.end()}},
                               Buffer(), std::move(resume));
    });
    if (!receipt) co_return done(ForwardError(receipt));
    rest = rest.subspan(page.size());
  }
  done({});
}

void ChunkCollector::FillReport(ChunkReport& report) const {
  for (const auto& [id, member] : former_members_) {
    if (member.needed_version) report.stray_members.push_back({id, *member.needed_version});
  }
}

}  // namespace fairfs
