// Which clients may cache pages of each file, and which may send writes to it. Exists for one term.
//
// The two rights exclude each other between clients. Requests are served in order: the first one recalls the
// conflicting rights and then gets its grant. Grants and recalls are both notices, so they arrive in order.
//
// A request for pages also waits for the recalled writers' writes in flight, which may never end. After a
// timeout, a shared request is granted, as beside a silent writer, and an exclusive one lets others pass.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <list>
#include <map>

#include "metadata/writer_fences.h"

namespace fairfs {

class AccessLeaseTable {
 public:
  // `has_silent_writer` returns whether a client without a registration may still write to the file.
  AccessLeaseTable(Executor& executor, LeaseHolders& holders, WriterFences& fences,
                   std::function<bool(FileId)> has_silent_writer);

  // The grant repeats `request_number`. A later request of the holder replaces its waiting one.
  void RequestRights(LeaseHolder& holder, FileId file, AccessRights rights, uint64_t request_number);
  // Grants the right to write without a notice, unless that needs a recall or overtakes a request.
  bool TryGrantWriting(LeaseHolder& holder, FileId file);
  // The holder no longer uses `rights`.
  void RemoveRights(const LeaseHolder& holder, FileId file, AccessRights rights);
  void RemoveHolder(const LeaseHolder& holder);

 private:
  struct Lease {
    LeaseHolder* holder = nullptr;
    AccessRights rights;
    bool is_recalled = false;
    TimePoint hold_end_time;  // It is not recalled before this time, unless it is idle.
    TimePoint use_time;       // Of the grant or the last announcement.
  };

  // The writes that a client had in flight when its lease was recalled.
  struct Drain {
    ClientId client;
    TimePoint start_time;
    std::shared_ptr<NoticeBarrier> barrier;
  };

  struct Request {
    LeaseHolder* holder = nullptr;
    AccessRights rights;
    uint64_t number = 0;
    TimePoint arrival_time;
    // The rest applies to an exclusive request whose wait for drains has timed out.
    std::vector<Drain> overdue_drains;  // Later requests pass it until these have ended.
    uint32_t timeout_count = 0;
    TimePoint resume_time;  // When it last began to block later requests.
  };

  struct LeasedFile {
    absl::btree_map<ClientId, Lease> leases;
    size_t page_lease_count = 0;  // Spares each write of a file with thousands of writers a scan.
    std::list<Request> requests;
    std::list<Drain> drains;  // The running ones, oldest first.
  };

  void SetRights(LeasedFile& file, Lease& lease, AccessRights rights);
  Lease& AddRights(FileId id, LeaseHolder& holder, AccessRights rights);
  void EraseLease(FileId id, ClientId client);
  // Returns whether `request` has to wait for a recall.
  bool RecallConflicts(FileId id, LeasedFile& file, const Request& request);
  void Recall(FileId id, Lease& lease);
  void EraseIfUnused(FileId id);
  // Returns whether later requests may pass `request`, which cannot be granted now.
  bool IsPostponed(FileId id, Request& request);
  // Returns whether `request` has to wait for a drain. Postpones an exclusive one at the timeout.
  bool CheckDrains(const LeasedFile& file, Request& request);
  void ServeRequests(FileId id);
  void Grant(FileId id, const Request& request);
  void ScheduleDelayedRequests(FileId id, Duration delay);
  // The callers of the other methods may be iterating over notices or holders.
  void ScheduleRequests(FileId id);

  Executor& executor_;
  LeaseHolders& holders_;
  WriterFences& fences_;
  const std::function<bool(FileId)> has_silent_writer_;
  std::map<FileId, LeasedFile> files_;
  absl::btree_set<std::pair<ClientId, FileId>> files_by_client_;  // With a lease or a request.
  absl::btree_set<FileId> scheduled_files_;
  absl::btree_set<FileId> delayed_files_;  // Their requests wait for something that sends no event.
  Lifetime lifetime_;
};

}  // namespace fairfs
