// The client's end of the lease protocol (docs/caching.md): registration, polls and notices.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>

#include "client/leader_witness.h"
#include "client/metadata_client.h"
#include "protocol/lease_messages.h"
#include "protocol/writer_stamp.h"

namespace fairfs {

// A client stops waiting for its registration once no leader has answered for this long.
inline constexpr Duration kLeaderUnreachableTime = 5s;

// The argument says whether the holder retains a kContents lease.
using NoticeCallback = absl::AnyInvocable<void(bool is_retained)>;
using NoticeHandler = absl::AnyInvocable<void(const LeaseNotice&, NoticeCallback)>;

// The owner of the kInode and kContents leases.
class LeaseCache {
 public:
  virtual void HandleNotice(const LeaseNotice& notice, NoticeCallback done) = 0;
  // Precedes each extension of the leases.
  virtual void HandleRenewal(TimePoint expiry_time) = 0;
  // All leases have ended. `done` must run once nothing is served from the cache.
  virtual void HandleExpiry(Task done) = 0;

 protected:
  ~LeaseCache() = default;
};

// Taken before a request that may grant a lease, because a notice can overtake the reply.
struct LeaseTicket {
  LeaseEpoch epoch = 0;
  uint64_t write_generation = 0;
  uint64_t received_sequence = 0;
  TimePoint time;
};

class LeaseClient {
 public:
  // `handle_write_notice` gets the notices that concern writes and AccessRights. `handle_registration` runs
  // at the start of each epoch.
  LeaseClient(Executor& executor, Transport& transport, MetadataClient& metadata, ClusterMapCache& map_cache,
              NoticeHandler handle_write_notice, Task handle_registration);

  // Registers as a caching holder. Must precede all other calls.
  // `last_incarnation` is that of the process whose session this continues. `cache` then expires first.
  void StartCaching(LeaseCache& cache, uint64_t last_incarnation = 0);
  // `handler` gets the kDrainWrites notices with another purpose than DrainPurpose::kWrites.
  void SetCloseHandler(NoticeHandler handler) { handle_close_notice_ = std::move(handler); }
  uint64_t incarnation() const { return incarnation_; }
  // A client without a cache polls only while it has users.
  void AddUser();
  void RemoveUser() { --user_count_; }
  // Stops polling. Returns whether the leader may know this holder.
  bool Stop();

  // Whether the kInode and kContents leases of the current epoch may be used now.
  bool IsValid() const { return epoch_ != 0 && !has_expired_ && executor_.GetTime() < expiry_time_; }
  Duration GetRemainingTime() const { return IsValid() ? expiry_time_ - executor_.GetTime() : 0s; }
  bool IsPollFailing() const { return failure_count_ != 0; }
  bool IsLeaderUnreachable() const;
  // Whether the cluster has had no leader for so long that no client has a lease. False at the first call.
  bool HaveAllLeasesExpired();
  // Whether the cluster has had no leader from before `time` until now. False at the first call.
  bool HasNoLeaderSince(TimePoint time);
  // Whether no leader can have ended the cache's last leases, and so let another client open their files.
  bool HasNoLeaderSinceExpiry() { return HasNoLeaderSince(cache_end_time_); }
  // Runs `done` once IsValid or IsLeaderUnreachable holds; at once if it does now.
  void WaitForRegistration(Task done);

  LeaseTicket CreateTicket() const;
  // Whether the grant `grant_number` in the reply to the request of `ticket` is still in force. `kind` is the
  // notice that would have ended it. The release of a later grant also ends it.
  bool IsGrantCurrent(const LeaseTicket& ticket, FileId file, NoticeKind kind, uint64_t grant_number) const;
  // The same for a right that ends with the release of the lease `released_kind`.
  bool IsGrantCurrent(const LeaseTicket& ticket, FileId file, NoticeKind kind, uint64_t grant_number,
                      LeaseKind released_kind) const;
  // Whether a notice of `kind` has arrived since `ticket` was created, as far as this epoch remembers.
  bool HasLaterNotice(const LeaseTicket& ticket, FileId file, NoticeKind kind) const;
  // Whether a kWrite lease that was granted in `generation` covers the writes that have succeeded so far.
  bool IsWriteLeaseValid(uint64_t generation) const;
  // Whether a right to write that was granted in `generation` is in force. A client without caches learns
  // of its suspension only from the stamps of its writes.
  bool MaySendWrites(uint64_t generation) const {
    return cache_ == nullptr ? generation == write_generation_ : IsWriteLeaseValid(generation);
  }
  uint64_t AllocateRequestNumber() { return ++last_request_number_; }
  // Whether no other client can have a kContents lease, because the cluster has no leader. Writes then
  // continue.
  bool MayWriteWithoutLeader(uint64_t generation);
  // Takes the stamp of each successful write request, which was sent at `send_time`.
  void RecordWriterStamp(TimePoint send_time, const WriterStamp& stamp);

  // Pages of `file` have been dropped or written back. If a notice waits for that, the leases are renewed.
  void RecordProgress(FileId file);

  // Sent with the next poll.
  void Release(const LeaseRelease& release);

 private:
  std::optional<LeaderWitness::Outage> FindOutage();
  void SendPoll();
  void SchedulePoll();
  void HandlePollReply(const PollLeasesRequest& request, TimePoint send_time, PollLeasesReply reply);
  void HandleNotice(const LeaseNotice& notice);
  void RecordConfirmation(TimePoint end_time);
  void ForgetOldEvents();
  void Renew(TimePoint expiry_time);
  void ExpireCache();
  void EmptyCache();
  void EndEpoch();
  void RunRegistrationWaiters();
  void ScheduleTick();

  Executor& executor_;
  MetadataClient& metadata_;
  LeaderWitness witness_;
  NoticeHandler handle_write_notice_;
  NoticeHandler handle_close_notice_;
  Task handle_registration_;
  LeaseCache* cache_ = nullptr;
  size_t user_count_ = 0;
  bool is_polling_ = false;
  bool is_stopped_ = false;

  LeaseEpoch epoch_ = 0;
  uint64_t incarnation_ = 0;
  uint64_t write_generation_ = 1;
  TimePoint expiry_time_;
  TimePoint cache_end_time_ = TimePoint::min();  // When the cache's leases last ended.
  TimePoint confirmed_until_;                    // The leader waits for this holder until then.
  uint64_t term_ = 0;
  TimePoint stamp_end_time_;
  bool has_unconfirmed_write_ = false;  // It had no current stamp, and ended after `confirmed_until_`.
  Duration wait_time_{};
  TimerId expiry_timer_{};
  bool has_expired_ = false;
  bool is_emptying_cache_ = false;
  std::vector<Task> registration_waiters_;

  uint64_t last_request_number_ = 0;
  uint64_t poll_number_ = 0;
  bool is_poll_scheduled_ = false;
  uint32_t failure_count_ = 0;
  TimePoint first_failure_time_;
  bool is_tick_scheduled_ = false;

  uint64_t received_sequence_ = 0;
  absl::flat_hash_map<FileId, uint32_t> page_notice_counts_;  // The running notices that wait for pages.
  bool has_progress_ = false;                                 // Since the last poll.
  std::vector<NoticeAcknowledgement> acknowledgements_;
  std::vector<LeaseRelease> releases_;
  // The sequence of the last notice of each file and kind, in this period and in the previous one.
  std::array<absl::flat_hash_map<std::pair<FileId, NoticeKind>, uint64_t>, 2> recent_notices_;
  // The highest released grant number of each file and kind, in the same periods.
  std::array<absl::flat_hash_map<std::pair<FileId, LeaseKind>, uint64_t>, 2> recent_releases_;
  TimePoint period_start_time_;
};

}  // namespace fairfs
