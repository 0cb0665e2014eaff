#include "client/cluster_map_cache.h"

#include <spdlog/spdlog.h>

#include <set>

#include "common/backoff.h"

namespace fairfs {
namespace {

constexpr Duration kPollTimeout = 1s;
constexpr Duration kLeaderPollInterval = 1s;
constexpr Duration kMinRefreshInterval = 100ms;
// A client that lacks this many groups asks a storage shard first, and the leader only for the rest.
constexpr uint64_t kMinBulkGroupCount = 256;
constexpr Duration kBulkFetchWaitTime = 200ms;
constexpr uint32_t kMaxReferralCount = 3;  // After that many, the leader sends the update itself.
constexpr uint32_t kMaxFetchFailureCount = 50;
constexpr uint32_t kMaxGroupCount = 1 << 22;  // Bounds the memory for the groups outside the selection.
// Both lanes together stay far below the usual limit of 1,024 descriptors.
constexpr size_t kMaxEagerShardCount = 128;

size_t CountRequestedPages(const GetClusterMapRequest& request) {
  return request.selection ? request.selection->pages.size() : 0;
}

// Returns the entry count after applying `changes`, or nothing if they would leave a gap.
template <typename Entry>
std::optional<size_t> CountEntries(size_t count, const std::vector<Entry>& changes) {
  for (const Entry& entry : changes) {
    if (entry.id.value > count) return std::nullopt;
    if (entry.id.value == count) ++count;
  }
  return count;
}

bool AreCodeTablesApplicable(const ClusterMap& map, const ClusterMapUpdate& update, size_t disk_count) {
  const auto is_known = [&](DiskId disk) { return disk.value < disk_count; };
  size_t table_count = map.code_tables.size();
  for (const auto& [table, set_indexes] : update.code_tables) {
    table_count += table.id.value == table_count;
    if (table.id.value >= table_count || set_indexes.size() != table.sets.size()) return false;
    const CodeSetTable* known = map.FindCodeTable(table.id);
    size_t set_count = known == nullptr ? 0 : known->sets.size();
    for (const uint32_t index : set_indexes) {
      set_count += index == set_count;
      if (index >= set_count) return false;
    }
    for (const CodeSet& set : table.sets) {
      if (set.members.size() != table.code.GetWidth()) return false;
      for (const CodeSetMember& member : set.members) {
        if (!is_known(member.disk) || !std::ranges::all_of(member.previous_disks, is_known)) return false;
      }
    }
  }
  return true;
}

bool IsApplicable(const ClusterMap& map, const ClusterMapUpdate& update) {
  const std::optional<size_t> disk_count = CountEntries(map.disks.size(), update.disks);
  if (!disk_count || !AreCodeTablesApplicable(map, update, *disk_count)) return false;
  const auto is_known = [&](const GroupMember& member) { return member.disk.value < *disk_count; };
  return std::ranges::all_of(update.groups, [&](const GroupInfo& group) {
    return group.id.value < kMaxGroupCount && !group.members.empty() &&
           std::ranges::all_of(group.members, is_known);
  });
}

}  // namespace

void ClusterMapCache::SelectPage(uint32_t page) {
  if (selection_ && selected_pages_.insert(page).second) selection_->pages.push_back(page);
}

void ClusterMapCache::FetchCodeSet(uint32_t index) {
  if (index < kAlwaysSelectedSetCount) return;
  SelectPage(kCodeSetPage);
  RequireEntries(/*group_count=*/0);
}

GetClusterMapRequest ClusterMapCache::BuildRequest() const {
  // The leader encodes the first reply once for all clients.
  return {map_.version, selection_ && map_.version == 0 ? MapSelection() : selection_};
}

bool ClusterMapCache::HandleUpdate(size_t page_count, const Result<ClusterMapUpdate>& update) {
  // Otherwise the version would pass the changes of a page that has arrived since the request.
  const bool is_covering = page_count >= CountKnownPages();
  if (update && is_covering) ApplyUpdate(*update, page_count);
  return is_covering;
}

void ClusterMapCache::AskShard(const Address& address, Duration wait_time, Task done) {
  const auto finish = [done = std::make_shared<Task>(std::move(done))] {
    if (*done) std::exchange(*done, nullptr)();
  };
  const TimerId timer = executor_.ScheduleAfter(wait_time, finish);
  const GetClusterMapRequest request = BuildRequest();
  silent_shards_.insert(address);
  SendRequest(transport_, address, request, kPollTimeout,
              [this, address, page_count = CountRequestedPages(request), timer,
               finish](const Result<ClusterMapUpdate>& update) {
                executor_.CancelTimer(timer);
                if (update) silent_shards_.erase(address);
                HandleUpdate(page_count, update);
                finish();
              });
}

void ClusterMapCache::AskLeader(UpdateCallback done) {
  leader_waiters_.push_back(std::move(done));
  if (!std::exchange(is_asking_leader_, true))
    SendLeaderRequest(std::exchange(leader_waiters_, {}), /*referral_count=*/0);
}

void ClusterMapCache::SendLeaderRequest(std::vector<UpdateCallback> waiters, uint32_t referral_count) {
  GetClusterMapRequest request = BuildRequest();
  request.accepts_referral = referral_count < kMaxReferralCount;
  auto handle_reply = [this, page_count = CountRequestedPages(request), waiters = std::move(waiters),
                       referral_count](const Result<ClusterMapUpdate>& update) mutable {
    if (update && update->version == 0 && !update->disks.empty() && referral_count < kMaxReferralCount) {
      if (silent_shards_.contains(update->disks.front().address))
        return SendLeaderRequest(std::move(waiters), referral_count + 1);
      return AskShard(update->disks.front().address, kBulkFetchWaitTime * (referral_count + 1),
                      [this, waiters = std::move(waiters), referral_count]() mutable {
                        SendLeaderRequest(std::move(waiters), referral_count + 1);
                      });
    }
    const bool is_covering = HandleUpdate(page_count, update);
    for (UpdateCallback& waiter : waiters)
      waiter(update ? Result<void>() : ForwardError(update), is_covering);
    is_asking_leader_ = !leader_waiters_.empty();
    if (is_asking_leader_) SendLeaderRequest(std::exchange(leader_waiters_, {}), /*referral_count=*/0);
  };
  metadata_.SendOnce(request, kPollTimeout, std::move(handle_reply));
}

void ClusterMapCache::ApplyUpdate(const ClusterMapUpdate& update, size_t page_count) {
  if (update.version < map_.version || (update.version == map_.version && page_count == CountKnownPages()))
    return;
  if (!IsApplicable(map_, update))
    return spdlog::warn("ignored cluster map version {}, which names unknown disks or groups",
                        update.version);
  for (const GroupInfo& group : update.groups)
    map_.groups.resize(std::max<size_t>(map_.groups.size(), group.id.value + 1));
  map_.ApplyEntries(update);
  if (selection_) selection_->known_page_count = page_count;
  for (Task& handler : change_handlers_) handler();
}

void ClusterMapCache::Poll(GroupId group, Duration min_interval) {
  const GroupInfo* info = map_.FindGroup(group);
  if (info == nullptr) return PollLeader(kLeaderPollInterval);
  if (executor_.GetTime() - member_poll_time_ < min_interval) return;
  member_poll_time_ = executor_.GetTime();
  for (const GroupMember& member : info->members) {
    const Address& address = map_.disks[member.disk.value].address;
    if (!polled_members_.insert(address).second) continue;
    AskShard(address, kPollTimeout, [this, address] {
      polled_members_.erase(address);
      PollLeader(kLeaderPollInterval);
    });
  }
}

void ClusterMapCache::PollShard(const Address& address) {
  if (std::exchange(is_polling_shard_, true)) return;
  AskShard(address, kPollTimeout, [this] { is_polling_shard_ = false; });
}

void ClusterMapCache::PollLeader(Duration min_interval) {
  if (is_polling_ || executor_.GetTime() - poll_time_ < min_interval) return;
  is_polling_ = true;
  poll_time_ = executor_.GetTime();
  AskLeader([this, had_no_map = map_.version == 0](const Result<void>& result, bool) {
    HandleFetchReply(had_no_map && result && map_.version != 0);
  });
}

void ClusterMapCache::FetchGroups(std::span<const GroupId> groups) {
  for (const GroupId group : groups) {
    if (group.value >= kAlwaysSelectedGroupCount) SelectPage(group.value / kGroupsPerPage);
  }
  RequireEntries(uint64_t{groups.back().value} + 1);
}

void ClusterMapCache::RequireEntries(uint64_t group_count) {
  if (group_count <= std::max<uint64_t>(map_.groups.size(), required_group_count_) &&
      CountPages() <= std::max(CountKnownPages(), required_page_count_)) {
    return;
  }
  required_group_count_ = std::max(required_group_count_, group_count);
  required_page_count_ = CountPages();
  failure_count_ = 0;
  StartFetch();
}

void ClusterMapCache::StartFetch() {
  const bool is_bulk = required_group_count_ >= map_.groups.size() + kMinBulkGroupCount ||
                       required_page_count_ > CountKnownPages();
  if (is_polling_ || map_.disks.empty() || !is_bulk) return PollLeader(0s);
  const DiskInfo& disk = map_.disks[executor_.GenerateRandom() % map_.disks.size()];
  if (!disk.IsPlaceable() || disk.is_slow) return PollLeader(0s);
  is_polling_ = true;
  AskShard(disk.address, kBulkFetchWaitTime, [this] { HandleFetchReply(/*is_first_map=*/false); });
}

void ClusterMapCache::HandleFetchReply(bool is_first_map) {
  is_polling_ = false;
  const bool lacks_pages = required_page_count_ > CountKnownPages();
  if (!lacks_pages && required_group_count_ <= map_.groups.size()) return;
  if (lacks_pages && is_first_map) return StartFetch();
  if (++failure_count_ > kMaxFetchFailureCount) {
    required_group_count_ = required_page_count_ = 0;
    return;
  }
  // Any shard has the older pages, also while there is no leader.
  executor_.ScheduleAfter(ComputeBackoff(executor_, failure_count_ - 1),
                          [this, asks_shard = lacks_pages && failure_count_ % 2 == 0] {
                            asks_shard ? StartFetch() : PollLeader(0s);
                          });
}

void ClusterMapCache::Refresh(Callback<void> done) {
  refresh_waiters_.push_back(std::move(done));
  SendRefreshRequest();
}

void ClusterMapCache::SendRefreshRequest() {
  if (refresh_waiters_.empty() || std::exchange(is_refreshing_, true)) return;
  AskLeader([this, waiters = std::exchange(refresh_waiters_, {})](const Result<void>& result,
                                                                  bool is_covering) mutable {
    for (Callback<void>& waiter : waiters)
      is_covering ? waiter(result) : refresh_waiters_.push_back(std::move(waiter));
    executor_.ScheduleAfter(kMinRefreshInterval, [this] {
      is_refreshing_ = false;
      SendRefreshRequest();
    });
  });
}

void ClusterMapCache::ConnectToShards(Lane lane) {
  if (std::exchange(is_lane_connected_[static_cast<size_t>(lane)], true)) return;
  AskLeader([this, lane](const Result<void>&, bool) {
    std::set<Address> addresses;
    for (const DiskInfo& disk : map_.disks) {
      if (disk.IsPlaceable()) addresses.insert(disk.address);
    }
    if (addresses.size() > kMaxEagerShardCount) return;
    for (const Address& address : addresses) transport_.Connect(address, lane);
  });
}

}  // namespace fairfs
