#include "metadata/access_lease_table.h"

namespace fairfs {
namespace {

constexpr Duration kDelayedRequestInterval = 50ms;
// From this age of a write in flight, FileLeaseTable::WatchWriters makes the mounts drop their pages
// periodically.
constexpr Duration kDrainTimeout = 1s;
constexpr uint32_t kMaxTimeoutExponent = 16;
constexpr Duration kMaxWriterHoldTime = 500ms;
constexpr Duration kMaxWriterIdleTime = 20ms;

bool AreInConflict(AccessRights first, AccessRights second) {
  return (first.may_cache_pages && second.may_write) || (first.may_write && second.may_cache_pages);
}

}  // namespace

AccessLeaseTable::AccessLeaseTable(Executor& executor, LeaseHolders& holders, WriterFences& fences,
                                   std::function<bool(FileId)> has_silent_writer)
    : executor_(executor),
      holders_(holders),
      fences_(fences),
      has_silent_writer_(std::move(has_silent_writer)) {}

void AccessLeaseTable::RequestRights(LeaseHolder& holder, FileId file, AccessRights rights,
                                     uint64_t request_number) {
  std::list<Request>& requests = files_[file].requests;
  const auto earlier = std::ranges::find(requests, &holder, &Request::holder);
  if (earlier == requests.end()) {
    requests.push_back({&holder, rights, request_number, executor_.GetTime()});
  } else if (earlier->number < request_number) {
    earlier->rights = rights;
    earlier->number = request_number;
    if (rights != kExclusiveAccess) earlier->overdue_drains.clear();
  }
  files_by_client_.emplace(holder.client, file);
  ScheduleRequests(file);
}

bool AccessLeaseTable::TryGrantWriting(LeaseHolder& holder, FileId file) {
  if (const auto entry = files_.find(file); entry != files_.end()) {
    LeasedFile& leased = entry->second;
    const auto own = leased.leases.find(holder.client);
    const Lease lease = own == leased.leases.end() ? Lease() : own->second;
    if (lease.is_recalled) return false;
    if (lease.rights.may_write) {
      own->second.use_time = executor_.GetTime();
      return true;
    }
    if (!leased.requests.empty() || leased.page_lease_count > (lease.rights.may_cache_pages ? 1 : 0))
      return false;
  }
  AddRights(file, holder, {.may_write = true});
  return true;
}

void AccessLeaseTable::RemoveRights(const LeaseHolder& holder, FileId file, AccessRights rights) {
  const auto entry = files_.find(file);
  if (entry == files_.end()) return;
  const auto own = entry->second.leases.find(holder.client);
  if (own == entry->second.leases.end()) return;
  Lease& lease = own->second;
  SetRights(entry->second, lease,
            {.may_cache_pages = lease.rights.may_cache_pages && !rights.may_cache_pages,
             .may_write = lease.rights.may_write && !rights.may_write});
  // A new grant must not overtake the acknowledgement of a recall.
  if (lease.rights == AccessRights() && !lease.is_recalled) EraseLease(file, holder.client);
  ScheduleRequests(file);
}

void AccessLeaseTable::RemoveHolder(const LeaseHolder& holder) {
  for (;;) {
    const auto entry = files_by_client_.lower_bound({holder.client, FileId{}});
    if (entry == files_by_client_.end() || entry->first != holder.client) return;
    const FileId file = entry->second;
    std::erase_if(files_.at(file).requests,
                  [&](const Request& request) { return request.holder == &holder; });
    EraseLease(file, holder.client);
  }
}

void AccessLeaseTable::SetRights(LeasedFile& file, Lease& lease, AccessRights rights) {
  file.page_lease_count += rights.may_cache_pages ? 1 : 0;
  file.page_lease_count -= lease.rights.may_cache_pages ? 1 : 0;
  lease.rights = rights;
}

AccessLeaseTable::Lease& AccessLeaseTable::AddRights(FileId id, LeaseHolder& holder, AccessRights rights) {
  LeasedFile& file = files_[id];
  Lease& lease = file.leases[holder.client];
  lease.holder = &holder;
  SetRights(file, lease, lease.rights | rights);
  if (rights.may_write) fences_.Remove({holder.client, id});
  files_by_client_.emplace(holder.client, id);
  return lease;
}

void AccessLeaseTable::EraseLease(FileId id, ClientId client) {
  LeasedFile& file = files_.at(id);
  if (auto node = file.leases.extract(client)) SetRights(file, node.mapped(), {});
  if (std::ranges::none_of(file.requests,
                           [&](const Request& other) { return other.holder->client == client; }))
    files_by_client_.erase({client, id});
  EraseIfUnused(id);
  ScheduleRequests(id);
}

void AccessLeaseTable::EraseIfUnused(FileId id) {
  const LeasedFile& file = files_.at(id);
  if (file.leases.empty() && file.requests.empty() && file.drains.empty()) files_.erase(id);
}

bool AccessLeaseTable::RecallConflicts(FileId id, LeasedFile& file, const Request& request) {
  bool must_wait = false;
  if (!request.rights.may_cache_pages && file.page_lease_count == 0) {
    const auto own = file.leases.find(request.holder->client);
    return own != file.leases.end() && own->second.is_recalled;
  }
  TimePoint hold_end_time;
  std::vector<Lease*> conflicts;
  for (auto& [client, lease] : file.leases) {
    if (lease.holder == request.holder) {
      must_wait |= lease.is_recalled;
    } else if (AreInConflict(lease.rights, request.rights)) {
      must_wait = true;
      hold_end_time =
          std::max(hold_end_time, std::min(lease.hold_end_time, lease.use_time + kMaxWriterIdleTime));
      if (!lease.is_recalled) conflicts.push_back(&lease);
    }
  }
  if (const TimePoint now = executor_.GetTime(); now < hold_end_time) {
    ScheduleDelayedRequests(id, hold_end_time - now);
    return true;
  }
  for (Lease* lease : conflicts) Recall(id, *lease);
  return must_wait;
}

// A holder that stops dropping its pages loses its leases. Its writes may take any time.
void AccessLeaseTable::Recall(FileId id, Lease& lease) {
  LeaseHolder& holder = *lease.holder;
  const auto send_notice = [&](const LeaseNotice& notice, Task done) {
    auto barrier = std::make_shared<NoticeBarrier>();
    LeaseHolders::AddBarrier(holder, holders_.SendNotice(holder, notice), barrier);
    barrier->Wait(lifetime_.Guard([done = std::move(done)](const Result<void>& acknowledged) mutable {
      if (acknowledged) done();
    }));
    return barrier;
  };
  lease.is_recalled = true;
  send_notice({.file = id, .kind = NoticeKind::kRecallAccess}, [this, id, client = holder.client] {
    if (files_by_client_.contains({client, id})) EraseLease(id, client);
  });
  if (!lease.rights.may_write) return;
  std::list<Drain>& drains = files_.at(id).drains;
  const auto drain = drains.insert(drains.end(), {holder.client, executor_.GetTime()});
  drain->barrier =
      send_notice({.file = id, .kind = NoticeKind::kDrainWrites, .purpose = DrainPurpose::kBufferedWrites},
                  [this, id, drain] {
                    files_.at(id).drains.erase(drain);
                    EraseIfUnused(id);
                    ScheduleRequests(id);
                  });
}

// A holder of an earlier leader may have pages. A silent or slow writer's data could land under a dirty page.
bool AccessLeaseTable::IsPostponed(FileId id, Request& request) {
  if (!request.overdue_drains.empty()) {
    std::erase_if(request.overdue_drains, [](const Drain& drain) { return !drain.barrier->IsPending(); });
    request.resume_time = executor_.GetTime();
  }
  return holders_.previous_term_barrier()->IsPending() || !request.overdue_drains.empty() ||
         (request.rights == kExclusiveAccess && has_silent_writer_(id));
}

bool AccessLeaseTable::CheckDrains(const LeasedFile& file, Request& request) {
  if (!request.rights.may_cache_pages) return false;
  const auto is_of_other_client = [&](const Drain& drain) { return drain.client != request.holder->client; };
  const auto oldest = std::ranges::find_if(file.drains, is_of_other_client);
  if (oldest == file.drains.end()) return false;
  const TimePoint now = executor_.GetTime();
  if (request.rights != kExclusiveAccess) {
    const auto newest = std::find_if(file.drains.rbegin(), file.drains.rend(), is_of_other_client);
    return now - newest->start_time < kDrainTimeout;
  }
  // The timeout doubles, or two slow writers could alternate forever.
  const TimePoint start_time = request.timeout_count == 0 ? oldest->start_time : request.resume_time;
  if (now - start_time >= kDrainTimeout * (1 << std::min(request.timeout_count, kMaxTimeoutExponent))) {
    ++request.timeout_count;
    std::ranges::copy_if(file.drains, std::back_inserter(request.overdue_drains), is_of_other_client);
  }
  return true;
}

void AccessLeaseTable::ServeRequests(FileId id) {
  const auto entry = files_.find(id);
  if (entry == files_.end()) return;
  LeasedFile& file = entry->second;
  for (auto request = file.requests.begin(); request != file.requests.end();) {
    const bool is_postponed = IsPostponed(id, *request);
    const bool is_recalling = !is_postponed && RecallConflicts(id, file, *request);
    if (is_postponed || CheckDrains(file, *request)) {
      ScheduleDelayedRequests(id, kDelayedRequestInterval);
      if (!is_postponed && request->overdue_drains.empty()) return;
      ++request;
      continue;
    }
    if (is_recalling) return;
    Grant(id, *request);
    request = file.requests.erase(request);
  }
}

// A busy writer keeps its right for as long as it has waited. Otherwise it gets one write in each turn.
void AccessLeaseTable::Grant(FileId id, const Request& request) {
  Lease& lease = AddRights(id, *request.holder, request.rights);
  holders_.SendNotice(*request.holder,
                      {.file = id, .kind = NoticeKind::kGrantAccess, .request_number = request.number});
  if (request.rights.may_cache_pages) return;
  const TimePoint now = executor_.GetTime();
  lease.hold_end_time = now + std::min(now - request.arrival_time, kMaxWriterHoldTime);
  lease.use_time = now;
}

void AccessLeaseTable::ScheduleDelayedRequests(FileId id, Duration delay) {
  if (!delayed_files_.insert(id).second) return;
  executor_.ScheduleAfter(delay, lifetime_.Guard([this, id] {
    delayed_files_.erase(id);
    ServeRequests(id);
  }));
}

void AccessLeaseTable::ScheduleRequests(FileId id) {
  const auto entry = files_.find(id);
  if (entry == files_.end() || entry->second.requests.empty() || !scheduled_files_.insert(id).second) return;
  executor_.Post(lifetime_.Guard([this, id] {
    scheduled_files_.erase(id);
    ServeRequests(id);
  }));
}

}  // namespace fairfs
