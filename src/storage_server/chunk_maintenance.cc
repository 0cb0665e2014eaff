#include "storage_server/chunk_maintenance.h"

namespace fairfs {
namespace {

constexpr Duration kUpdateInterval = 200ms;
constexpr size_t kCountPageSize = 2048;
constexpr Duration kCountPageDelay = 1ms;
// Between two counts, in addition to the time for each page.
constexpr Duration kMinCountInterval = 500ms;
constexpr Duration kCountIntervalPerPage = 400ms;

ChunkId GetSuccessor(ChunkId id) {
  ++id.member_index;
  return id;
}

}  // namespace

ChunkMaintenance::ChunkMaintenance(DiskContext& disk, LeaderClient& leader, Duration scrub_period,
                                   uint32_t min_cell_size, BackgroundRunner run_in_background)
    : disk_(disk),
      scrub_period_(scrub_period),
      run_in_background_(std::move(run_in_background)),
      peers_(disk, leader),
      repairer_(peers_, run_in_background_, min_cell_size) {
  disk_.executor.SchedulePeriodically(kUpdateInterval, [this] {
    if (is_stopped_) return;
    repairer_.Update();
    collector_.Update(stored_members_);
  });
  CountChunks();
  ScrubChunks();
}

uint64_t ChunkMaintenance::CountStoredBytes() const {
  uint64_t byte_count = 0;
  for (const StoredMember& member : stored_members_) byte_count += member.byte_count;
  return byte_count;
}

ChunkReport ChunkMaintenance::BuildReport() const {
  ChunkReport report{.stored_members = stored_members_, .counted_version = counted_version_};
  repairer_.FillReport(report);
  collector_.FillReport(report);
  return report;
}

Coroutine ChunkMaintenance::CountChunks() {
  std::set<ChunkId> damaged_chunks;
  while (!is_stopped_) {
    std::map<MemberId, StoredMember> members;
    const std::set<ChunkId> known_chunks = std::exchange(damaged_chunks, {});
    const uint64_t map_version = disk_.map.version;
    Duration interval = kMinCountInterval;
    for (ChunkId cursor; !is_stopped_; interval += kCountIntervalPerPage) {
      const std::vector<ChunkSummary> page = peers_.GetLocalChunks().ListChunks(cursor, kCountPageSize);
      for (const ChunkSummary& chunk : page) {
        const MemberId id{chunk.id.set, chunk.id.member_index};
        StoredMember& member = members.try_emplace(id, StoredMember{id}).first->second;
        ++member.chunk_count;
        member.byte_count += chunk.length;
        if (chunk.IsWhole()) continue;
        // The repairer retries by itself until the chunk is whole or its base is deleted.
        damaged_chunks.insert(chunk.id);
        if (!known_chunks.contains(chunk.id)) repairer_.RecordDamage(chunk.id);
      }
      if (page.size() < kCountPageSize) break;
      cursor = GetSuccessor(page.back().id);
      co_await AwaitDelay(disk_.executor, kCountPageDelay);
    }
    counted_version_ = map_version;
    stored_members_.clear();
    for (const auto& [id, member] : members) stored_members_.push_back(member);
    co_await AwaitDelay(disk_.executor, interval);
  }
}

ChunkId ChunkMaintenance::FindScrubStart() const {
  const double phase = ConvertToSeconds(disk_.executor.GetWallTime().time_since_epoch() % scrub_period_) /
                       ConvertToSeconds(scrub_period_);
  double remaining_bytes = phase * static_cast<double>(CountStoredBytes());
  for (const StoredMember& member : stored_members_) {
    const auto byte_count = static_cast<double>(member.byte_count);
    if (remaining_bytes < byte_count) {
      const std::vector<ChunkSummary> skipped = peers_.GetLocalChunks().ListChunks(
          {member.id.set}, static_cast<size_t>(member.chunk_count * remaining_bytes / byte_count));
      return skipped.empty() ? ChunkId{member.id.set} : skipped.back().id;
    }
    remaining_bytes -= byte_count;
  }
  return {};
}

Coroutine ChunkMaintenance::ScrubChunks() {
  Duration delay = GetFirstScrubDelay(scrub_period_);
  co_await AwaitDelay(disk_.executor, delay);
  ScrubPacer pacer;
  for (ChunkId cursor = FindScrubStart(); !is_stopped_;) {
    std::vector<ChunkSummary> next = peers_.GetLocalChunks().ListChunks(cursor, 1);
    if (next.empty()) next = peers_.GetLocalChunks().ListChunks({}, 1);
    if (next.empty()) {
      pacer.Reset();
      co_await AwaitDelay(disk_.executor, kIdleScrubDelay);
      continue;
    }
    const ChunkSummary chunk = next.front();
    cursor = GetSuccessor(chunk.id);
    const auto scrubbed = co_await AwaitCallback<ChunkDescription>(
        [&](auto resume) { peers_.GetLocalChunks().ScrubChunk(chunk.id, std::move(resume)); });
    if (!scrubbed && scrubbed.error().code == ErrorCode::kCorrupt && !is_stopped_)
      repairer_.RecordDamage(chunk.id);
    delay = pacer.Advance(chunk.length, CountStoredBytes(), scrub_period_, disk_.executor.GetTime());
    co_await AwaitDelay(disk_.executor, delay);
  }
}

}  // namespace fairfs
