// Grants the kernel's entry and attribute timeouts under kInode leases, and ends them for a notice.
//
// Attributes can be invalidated at once. An entry cannot, because that needs the lock of its directory, whose
// holder may be waiting for the notice's acknowledgement. But the kernel checks a directory's permissions
// before it uses an entry. So the mount invalidates the directory's attributes, and holds each getattr of it
// until the entries have expired. See journal/kernel-timeouts.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <map>
#include <span>

#include "common/executor.h"
#include "common/lifetime.h"
#include "fairfs/types.h"
#include "protocol/metadata_context.h"

namespace fairfs {

class TimeoutControl {
 public:
  // Also makes the kernel discard the attributes in the replies to the requests that it has sent.
  virtual void DiscardAttributeReplies(FileId file) = 0;
  virtual bool CanExpireEntries() const = 0;
  // Ends the timeouts of these entries, under the lock of `directory`.
  virtual void ExpireEntries(FileId directory, std::vector<std::string> names, Task done) = 0;
  // As the function of that name in reply_tracker.h.
  virtual bool HasAppliedReply(uint32_t thread_id, std::optional<Duration>& first_cpu_time) = 0;

 protected:
  ~TimeoutControl() = default;
};

// Performs no I/O. `lease_time` is always the remaining time of a lease on the file or the parent directory.
class KernelTimeouts {
 public:
  static constexpr Duration kMaxTimeout = 250ms;

  KernelTimeouts(Executor& executor, TimeoutControl& control);

  // Returns the timeout for a getattr reply. A Revoke of one of `ancestors` also ends it.
  Duration GrantAttributes(FileId file, std::span<const FileId> ancestors, Duration lease_time);
  // Returns the timeout for a lookup reply, which must be sent in this task. `age` is the time since the last
  // change of the directory.
  Duration GrantEntry(uint32_t thread_id, const PathReference& name, const FileAttributes& attributes,
                      Duration age, Duration lease_time);
  // The thread has sent a lookup or a getattr, so it has applied its earlier replies.
  void RecordRequest(uint32_t thread_id);

  // No call that starts afterwards uses the kernel's present attributes or entries of `file`.
  void Revoke(FileId file);
  void RevokeAll();
  // An earlier process has granted timeouts, which end at inherited_end_time().
  void InheritTimeouts();
  TimePoint inherited_end_time() const { return inherited_end_time_; }
  // Runs `done` once a getattr of `file` may be answered, usually at once.
  void WaitUntilExpired(FileId file, Task done);
  // Precedes a reply after which the kernel moves the entry of `source` with its timeout.
  void RecordMove(const PathReference& source, const PathReference& destination);

  // These find an entry that a running call may have used without a lookup. They return zero or null.
  FileId FindEntry(const PathReference& name) const;
  const PathReference* FindName(FileId file) const;
  // Returns null unless the entry has also been revoked.
  const PathReference* FindRevokedName(FileId file) const;
  // Whether a request that arrives now may follow such an entry, even one that has expired since.
  bool MayFollowCachedEntry(FileId file) const;
  // Returns the attributes in the lookup that has made such an entry. They may be out of date.
  std::optional<FileAttributes> FindEntryAttributes(FileId file) const;
  // They go on finding the present entries while the result exists.
  std::shared_ptr<void> PinEntries() const { return period_; }

 private:
  struct Reply {
    uint32_t thread_id = 0;
    Duration timeout{};
    std::optional<TimePoint> apply_time;  // An upper bound.
    std::optional<Duration> first_cpu_time;
  };

  struct Directory {
    absl::flat_hash_map<std::string, FileId> entries;
    std::vector<std::shared_ptr<Reply>> replies;  // Their timeouts have not been added to `end_time`.
    TimePoint end_time;
    uint64_t revocation_number = 0;  // Zero unless the entries are revoked.
    bool is_expiring = false;        // ExpireEntries has been called for `revocation_number`.
    bool is_check_scheduled = false;
    std::vector<Task> waiters;
  };

  struct Period {
    absl::flat_hash_set<FileId> files;
    absl::flat_hash_map<FileId, FileAttributes> entry_attributes;          // Of the lookups with a timeout.
    absl::flat_hash_map<FileId, absl::flat_hash_set<FileId>> descendants;  // By ancestor.
  };

  // Moves the applied replies into `end_time`. Only `checks_threads` finds those that no request has
  // followed.
  void CollectReplies(Directory& directory, bool checks_threads);
  void RevokeEntries(FileId id);
  void ContinueRevocation(FileId id);
  void EraseDirectory(FileId id);
  void BeginPeriod();

  Executor& executor_;
  TimeoutControl& control_;
  std::array<Period, 2> periods_;  // This one and the previous one.
  std::map<FileId, Directory> directories_;
  absl::flat_hash_map<FileId, PathReference> names_;
  absl::flat_hash_map<uint32_t, std::shared_ptr<Reply>> unapplied_replies_;  // By thread.
  uint64_t revocation_count_ = 0;
  TimePoint inherited_end_time_;
  std::shared_ptr<TimePoint> period_;  // Its start.
  std::weak_ptr<TimePoint> previous_period_;
  Lifetime lifetime_;
};

}  // namespace fairfs
