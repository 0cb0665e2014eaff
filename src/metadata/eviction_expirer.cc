#include "metadata/eviction_expirer.h"

#include "common/concurrent_loop.h"

namespace fairfs {
namespace {

constexpr size_t kBasesPerPage = 256;
static_assert(kBasesPerPage <= kMaxExpiryCount);
constexpr size_t kRequestConcurrency = 32;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kStepPause = 10ms;
// A new epoch makes the writes in progress repeat, so few groups start one at a time.
constexpr size_t kGroupsPerStep = 16;

}  // namespace

void LogExpiry(Transaction& transaction, const AttemptRecord& attempt, const SegmentLayout& layout,
               uint64_t map_version) {
  ExpiryRecord record{attempt.file, attempt.segment, map_version, /*groups=*/{}, /*is_from_format_5=*/false};
  std::vector<ObjectSnapshot> objects = attempt.objects;
  std::ranges::stable_sort(objects, std::greater(), &ObjectSnapshot::data_end);
  // A backup may lack the groups that moves have added, so one of the others must keep its record too.
  const auto first_original = std::ranges::find_if(objects, [&](const ObjectSnapshot& object) {
    return std::ranges::count(layout.targets, object.group, &StripeTarget::group) != 0;
  });
  for (auto object = objects.begin(); object != objects.end(); ++object) {
    if (object != objects.begin() && object != first_original) record.groups.push_back(object->group);
  }
  if (!record.groups.empty()) transaction.Put(MakeKey(Table::kExpiry, attempt.base.id), record);
}

EvictionExpirer::EvictionExpirer(SpeculativeState& state, Transport& transport, ClusterState& cluster,
                                 Duration interval)
    : state_(state), transport_(transport), cluster_(cluster) {
  lifetime_.SchedulePeriodically(state_.executor(), interval, [this] {
    // The audit of a restore reads the records.
    if (is_running_ || cluster_.is_awaiting_attachment()) return;
    if (Transaction transaction(state_); LoadCounters(transaction).needs_audit) return;
    RunRound();
  });
}

auto EvictionExpirer::Sleep(Duration duration) {
  return AwaitTask([this, duration](Task resume) {
    state_.executor().ScheduleAfter(duration, lifetime_.Guard(std::move(resume)));
  });
}

Coroutine EvictionExpirer::RunRound() {
  is_running_ = true;
  std::set<GroupId> blocking_groups;
  std::set<GroupId> failed_groups;  // The next round tries them again.
  for (KeyRange keys = MakePrefixRange(MakeKey(Table::kExpiry)); keys.begin < keys.end;) {
    const Page page = LoadPage(keys, blocking_groups);
    auto next = page.requests.begin();
    const auto send = [&](size_t, Callback<void> sent) {
      const auto& [group, request] = *next++;
      if (failed_groups.contains(group)) return sent({});
      SendExpiries(
          group, request,
          [&failed_groups, id = group, sent = std::move(sent)](const Result<EmptyReply>& reply) mutable {
            if (!reply) failed_groups.insert(id);
            sent({});
          });
    };
    std::ignore = co_await AwaitCallback<void>([&](auto resume) {
      RunConcurrentLoop(page.requests.size(), kRequestConcurrency, send, std::move(resume));
    });
    {
      Transaction transaction(state_);
      const auto has_failed = [&](GroupId id) { return failed_groups.contains(id); };
      for (const Row<ExpiryRecord>& row : page.rows) {
        if (std::ranges::none_of(row.record.groups, has_failed)) transaction.Erase(row.key);
      }
      transaction.Submit();
    }
    co_await Sleep(kStepPause);
  }
  while (!blocking_groups.empty()) {
    std::set<GroupId> groups;
    while (!blocking_groups.empty() && groups.size() < kGroupsPerStep)
      groups.insert(blocking_groups.extract(blocking_groups.begin()));
    cluster_.RaiseExpiryFloors(groups);
    co_await Sleep(kStepPause);
  }
  is_running_ = false;
}

EvictionExpirer::Page EvictionExpirer::LoadPage(KeyRange& keys, std::set<GroupId>& blocking_groups) {
  Transaction transaction(state_);
  std::vector<Row<ExpiryRecord>> rows = transaction.Scan<ExpiryRecord>(keys, kBasesPerPage);
  keys.begin = rows.size() < kBasesPerPage ? keys.end : rows.back().key + '\0';
  Page page;
  for (Row<ExpiryRecord>& row : rows) {
    const BaseId base{GetKeyInteger(row.key, 0)};
    // A later base, a truncation or a deletion has taken over its objects.
    if (GetBaseState(transaction, base) != BaseState::kCommitted) row.record.groups.clear();
    bool is_complete = true;
    for (const GroupId id : row.record.groups) {
      // A committed floor also proves that this row has committed.
      const GroupInfo* group = cluster_.committed_map().FindGroup(id);
      if (group != nullptr && group->expiry_version > row.record.map_version) {
        ExpireEvictionsRequest& request = page.requests[id];
        (row.record.is_from_format_5 ? request.objects_if_empty : request.objects)
            .push_back({row.record.file, row.record.segment, base});
      } else {
        blocking_groups.insert(id);
        is_complete = false;
      }
    }
    if (is_complete) page.rows.push_back(std::move(row));
  }
  return transaction.IsAborted() ? Page() : page;
}

void EvictionExpirer::SendExpiries(GroupId id, ExpireEvictionsRequest request, Callback<EmptyReply> done) {
  const ClusterMap& map = cluster_.committed_map();
  const GroupInfo& group = map.groups[id.value];
  const DiskInfo& primary = map.disks[group.members.front().disk.value];
  request.group = id;
  request.disk = primary.id;
  request.epoch = group.epoch;
  request.file_system = map.GetIdentity();
  SendRequest(transport_, primary.address, request, kRequestTimeout,
              Callback<EmptyReply>(lifetime_.Guard(std::move(done))));
}

}  // namespace fairfs
