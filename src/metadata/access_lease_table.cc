#include "metadata/access_lease_table.h"

namespace fairfs {
namespace {

constexpr Duration kDelayedRequestInterval = 50ms;

bool AreInConflict(AccessRights first, AccessRights second) {
  return (first.may_cache_pages && second.may_write) || (first.may_write && second.may_cache_pages);
}

}  // namespace

AccessLeaseTable::AccessLeaseTable(Executor& executor, LeaseHolders& holders,
                                   std::function<bool(FileId)> has_silent_writer)
    : executor_(executor), holders_(holders), has_silent_writer_(std::move(has_silent_writer)) {}

void AccessLeaseTable::RequestRights(LeaseHolder& holder, FileId file, AccessRights rights,
                                     uint64_t request_number) {
  std::list<Request>& requests = files_[file].requests;
  const auto earlier = std::ranges::find(requests, &holder, &Request::holder);
  if (earlier == requests.end()) {
    requests.push_back({&holder, rights, request_number});
  } else if (earlier->number < request_number) {
    *earlier = {&holder, rights, request_number};
  }
  files_by_client_.emplace(holder.client, file);
  ScheduleRequests(file);
}

bool AccessLeaseTable::TryGrantWriting(LeaseHolder& holder, FileId file) {
  if (const auto entry = files_.find(file); entry != files_.end()) {
    const LeasedFile& leased = entry->second;
    const auto own = leased.leases.find(holder.client);
    const Lease lease = own == leased.leases.end() ? Lease() : own->second;
    if (lease.recall) return false;
    if (lease.rights.may_write) return true;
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
  if (lease.rights == AccessRights() && !lease.recall) EraseLease(file, holder.client);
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

void AccessLeaseTable::AddRights(FileId id, LeaseHolder& holder, AccessRights rights) {
  LeasedFile& file = files_[id];
  Lease& lease = file.leases[holder.client];
  lease.holder = &holder;
  SetRights(file, lease, lease.rights | rights);
  files_by_client_.emplace(holder.client, id);
}

void AccessLeaseTable::EraseLease(FileId id, ClientId client) {
  LeasedFile& file = files_.at(id);
  if (auto node = file.leases.extract(client)) SetRights(file, node.mapped(), {});
  if (std::ranges::none_of(file.requests,
                           [&](const Request& other) { return other.holder->client == client; }))
    files_by_client_.erase({client, id});
  if (file.leases.empty() && file.requests.empty()) files_.erase(id);
  ScheduleRequests(id);
}

bool AccessLeaseTable::RecallConflicts(FileId id, LeasedFile& file, const Request& request) {
  bool must_wait = false;
  if (!request.rights.may_cache_pages && file.page_lease_count == 0) {
    const auto own = file.leases.find(request.holder->client);
    return own != file.leases.end() && own->second.recall;
  }
  for (auto& [client, lease] : file.leases) {
    if (lease.holder == request.holder) {
      must_wait |= lease.recall != nullptr;
    } else if (AreInConflict(lease.rights, request.rights)) {
      must_wait = true;
      if (!lease.recall) Recall(id, lease);
    }
  }
  return must_wait;
}

// A holder that does not drop its pages in time loses its leases. Its writes may take any time.
void AccessLeaseTable::Recall(FileId id, Lease& lease) {
  LeaseHolder& holder = *lease.holder;
  lease.recall = std::make_shared<NoticeBarrier>();
  LeaseHolders::AddBarrier(
      holder, holders_.SendNotice(holder, {.file = id, .kind = NoticeKind::kRecallAccess}), lease.recall);
  if (lease.rights.may_write) {
    const LeaseNotice drain{
        .file = id, .kind = NoticeKind::kDrainWrites, .purpose = DrainPurpose::kBufferedWrites};
    LeaseHolders::AddBarrier(holder, holders_.SendNotice(holder, drain), lease.recall);
  }
  lease.recall->Wait(lifetime_.Guard([this, id, client = holder.client](const Result<void>& recalled) {
    if (recalled && files_by_client_.contains({client, id})) EraseLease(id, client);
  }));
}

void AccessLeaseTable::ServeRequests(FileId id) {
  const auto entry = files_.find(id);
  if (entry == files_.end()) return;
  LeasedFile& file = entry->second;
  for (auto request = file.requests.begin(); request != file.requests.end();) {
    // A holder of an earlier leader may have pages. A silent writer's data could land under a dirty page.
    if (holders_.previous_term_barrier()->IsPending() ||
        (request->rights == kExclusiveAccess && has_silent_writer_(id))) {
      if (delayed_files_.insert(id).second) {
        executor_.ScheduleAfter(kDelayedRequestInterval, lifetime_.Guard([this, id] {
          delayed_files_.erase(id);
          ServeRequests(id);
        }));
      }
      ++request;
      continue;
    }
    if (RecallConflicts(id, file, *request)) return;
    AddRights(id, *request->holder, request->rights);
    holders_.SendNotice(*request->holder,
                        {.file = id, .kind = NoticeKind::kGrantAccess, .request_number = request->number});
    request = file.requests.erase(request);
  }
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
