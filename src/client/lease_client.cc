#include "client/lease_client.h"

#include <spdlog/spdlog.h>

#include "common/backoff.h"
#include "protocol/cluster_messages.h"

namespace fairfs {
namespace {

constexpr Duration kTicketLifetime = 10s;
constexpr Duration kTickInterval = 500ms;
constexpr Duration kProgressReportDelay = 100ms;

bool WaitsForPages(const LeaseNotice& notice) {
  return notice.kind == NoticeKind::kContentsChanged || notice.kind == NoticeKind::kRecallAccess;
}

template <typename T>
std::vector<T> TakePollItems(std::vector<T>& items) {
  const auto first = items.end() - static_cast<ptrdiff_t>(std::min(items.size(), kMaxPollItemCount));
  std::vector<T> taken(first, items.end());
  items.erase(first, items.end());
  return taken;
}

}  // namespace

LeaseClient::LeaseClient(Executor& executor, Transport& transport, MetadataClient& metadata,
                         ClusterMapCache& map_cache, NoticeHandler handle_write_notice,
                         Task handle_registration)
    : executor_(executor),
      metadata_(metadata),
      witness_(executor, transport, map_cache),
      handle_write_notice_(std::move(handle_write_notice)),
      handle_registration_(std::move(handle_registration)) {}

void LeaseClient::StartCaching(LeaseCache& cache, uint64_t last_incarnation) {
  cache_ = &cache;
  incarnation_ = last_incarnation;
  is_emptying_cache_ = last_incarnation != 0;
  if (is_emptying_cache_) executor_.Post([this] { EmptyCache(); });
  AddUser();
}

void LeaseClient::AddUser() {
  ++user_count_;
  if (std::exchange(is_polling_, true)) return;
  failure_count_ = 0;
  ScheduleTick();
  SendPoll();
}

bool LeaseClient::Stop() {
  is_stopped_ = true;
  return std::exchange(epoch_, 0) != 0;
}

bool LeaseClient::IsLeaderUnreachable() const {
  return is_stopped_ ||
         (failure_count_ != 0 && executor_.GetTime() - first_failure_time_ >= kLeaderUnreachableTime);
}

std::optional<LeaderWitness::Outage> LeaseClient::FindOutage() {
  return witness_.FindOutage(metadata_.reply_time(), metadata_.loss_map_version());
}

bool LeaseClient::HaveAllLeasesExpired() {
  const std::optional<LeaderWitness::Outage> outage = FindOutage();
  return outage && outage->length >= kLeaseExpiryTime + kHeartbeatInterval;
}

bool LeaseClient::HasNoLeaderSince(TimePoint time) {
  const std::optional<LeaderWitness::Outage> outage = FindOutage();
  return outage && outage->start_time < time;
}

bool LeaseClient::MayWriteWithoutLeader(uint64_t generation) {
  const std::optional<LeaderWitness::Outage> outage = FindOutage();
  // A leader that stopped, or noticed its isolation, before it could give up on this writer has granted no
  // conflicting lease.
  return is_stopped_ || HaveAllLeasesExpired() ||
         (outage && outage->length >= kMaxIsolationDelay && generation == write_generation_ &&
          outage->start_time + kMaxIsolationDelay < confirmed_until_);
}

bool LeaseClient::IsWriteLeaseValid(uint64_t generation) const {
  return generation == write_generation_ &&
         (cache_ == nullptr ? !has_unconfirmed_write_ : executor_.GetTime() < confirmed_until_);
}

void LeaseClient::RecordWriterStamp(TimePoint send_time, const WriterStamp& stamp) {
  if (cache_ != nullptr || epoch_ == 0) return;
  const TimePoint now = executor_.GetTime();
  if (stamp.term == term_) {
    RecordConfirmation(std::min(send_time - stamp.age + kWriterStampDuration, stamp_end_time_));
    // This write was durable when it was stamped, however long it took.
    if (stamp.age < kWriterStampDuration && now < stamp_end_time_) return;
  }
  if (now >= confirmed_until_ && !std::exchange(has_unconfirmed_write_, true)) SchedulePoll();
}

void LeaseClient::RecordConfirmation(TimePoint end_time) {
  confirmed_until_ = std::max(confirmed_until_, end_time);
  if (executor_.GetTime() < confirmed_until_) has_unconfirmed_write_ = false;
}

void LeaseClient::WaitForRegistration(Task done) {
  if (IsValid() || IsLeaderUnreachable()) return done();
  registration_waiters_.push_back(std::move(done));
}

void LeaseClient::RunRegistrationWaiters() {
  for (Task& waiter : std::exchange(registration_waiters_, {})) WaitForRegistration(std::move(waiter));
}

LeaseTicket LeaseClient::CreateTicket() const {
  return {IsValid() ? epoch_ : 0, write_generation_, received_sequence_, executor_.GetTime()};
}

bool LeaseClient::IsGrantCurrent(const LeaseTicket& ticket, FileId file, NoticeKind kind,
                                 uint64_t grant_number) const {
  return IsGrantCurrent(ticket, file, kind, grant_number, static_cast<LeaseKind>(kind));
}

bool LeaseClient::IsGrantCurrent(const LeaseTicket& ticket, FileId file, NoticeKind kind,
                                 uint64_t grant_number, LeaseKind released_kind) const {
  const bool is_released = std::ranges::any_of(recent_releases_, [&](const auto& releases) {
    const auto release = releases.find(std::pair(file, released_kind));
    return release != releases.end() && release->second >= grant_number;
  });
  return IsValid() && ticket.epoch == epoch_ && executor_.GetTime() - ticket.time < kTicketLifetime &&
         !is_released && !HasLaterNotice(ticket, file, kind);
}

bool LeaseClient::HasLaterNotice(const LeaseTicket& ticket, FileId file, NoticeKind kind) const {
  return std::ranges::any_of(recent_notices_, [&](const auto& notices) {
    const auto notice = notices.find(std::pair(file, kind));
    return notice != notices.end() && notice->second > ticket.received_sequence;
  });
}

void LeaseClient::RecordProgress(FileId file) {
  if (!page_notice_counts_.contains(file) || std::exchange(has_progress_, true)) return;
  executor_.ScheduleAfter(kProgressReportDelay, [this] {
    if (has_progress_) SchedulePoll();
  });
}

void LeaseClient::Release(const LeaseRelease& release) {
  if (epoch_ == 0 || release.grant_number == 0) return;
  ForgetOldEvents();
  uint64_t& released_number = recent_releases_[0][{release.file, release.kind}];
  released_number = std::max(released_number, release.grant_number);
  releases_.push_back(release);
  if (releases_.size() >= kMaxPollItemCount) SchedulePoll();
}

void LeaseClient::ScheduleTick() {
  if (!is_polling_ || is_stopped_ || std::exchange(is_tick_scheduled_, true)) return;
  executor_.ScheduleAfter(kTickInterval, [this] {
    is_tick_scheduled_ = false;
    ScheduleTick();
    RunRegistrationWaiters();
  });
}

void LeaseClient::SchedulePoll() {
  if (std::exchange(is_poll_scheduled_, true)) return;
  executor_.Post([this] {
    is_poll_scheduled_ = false;
    SendPoll();
  });
}

void LeaseClient::SendPoll() {
  if (is_stopped_ || (epoch_ == 0 && is_emptying_cache_)) return;
  if (epoch_ == 0) ++incarnation_;
  PollLeasesRequest request{
      .context = {.id = {metadata_.client_id()}},
      .epoch = epoch_,
      .incarnation = incarnation_,
      .is_caching = cache_ != nullptr,
      .wait_time = epoch_ == 0 || has_unconfirmed_write_ || IsPollFailing() ? 0s : wait_time_,
      .received_sequence = received_sequence_,
      .acknowledgements = TakePollItems(acknowledgements_),
      .releases = TakePollItems(releases_),
      .has_progress = std::exchange(has_progress_, false)};
  if (!acknowledgements_.empty() || !releases_.empty()) SchedulePoll();
  auto handle_reply = [this, request, number = ++poll_number_,
                       send_time = executor_.GetTime()](Result<PollLeasesReply> reply) {
    if (is_stopped_ || request.incarnation != incarnation_ || request.epoch != epoch_) return;
    if (reply) {
      failure_count_ = 0;
      HandlePollReply(request, send_time, std::move(*reply));
    } else {
      if (failure_count_++ == 0) first_failure_time_ = executor_.GetTime();
      std::ranges::copy(request.acknowledgements, std::back_inserter(acknowledgements_));
      std::ranges::copy(request.releases, std::back_inserter(releases_));
    }
    if (number != poll_number_ && reply && epoch_ == request.epoch) return;
    if (user_count_ == 0 && acknowledgements_.empty() && (releases_.empty() || !reply)) {
      is_polling_ = false;
      return EndEpoch();
    }
    if (reply) return SchedulePoll();
    executor_.ScheduleAfter(ComputeBackoff(executor_, failure_count_), [this, latest = poll_number_] {
      if (latest == poll_number_ && is_polling_) SendPoll();
    });
  };
  metadata_.SendOnce(request, request.wait_time + kPollReplyTimeout, std::move(handle_reply));
}

void LeaseClient::HandlePollReply(const PollLeasesRequest& request, TimePoint send_time,
                                  PollLeasesReply reply) {
  if (request.epoch == 0) {
    epoch_ = reply.epoch;
    has_expired_ = false;
    expiry_time_ = TimePoint::max();
  }
  if (reply.epoch != 0 && cache_ != nullptr) Renew(send_time + reply.duration);
  if (reply.epoch == 0 || !IsValid()) return EndEpoch();
  term_ = reply.term;
  wait_time_ = reply.next_wait_time;
  if (request.epoch == 0) handle_registration_();
  for (const LeaseNotice& notice : reply.notices) {
    if (notice.sequence > received_sequence_) HandleNotice(notice);
  }
  // After the notices, which may end some of the leases.
  stamp_end_time_ = std::max(stamp_end_time_, send_time + reply.stamp_duration);
  RecordConfirmation(send_time + reply.duration);
  RunRegistrationWaiters();
}

void LeaseClient::Renew(TimePoint expiry_time) {
  if (!IsValid() || (expiry_time <= expiry_time_ && expiry_time_ != TimePoint::max())) return;
  cache_->HandleRenewal(expiry_time);
  if (!IsValid()) return;  // The cache may have heard of the renewal too late.
  expiry_time_ = expiry_time;
  executor_.CancelTimer(expiry_timer_);
  expiry_timer_ = executor_.ScheduleAt(expiry_time, [this] { ExpireCache(); });
}

void LeaseClient::ForgetOldEvents() {
  if (executor_.GetTime() - period_start_time_ < kTicketLifetime) return;
  period_start_time_ = executor_.GetTime();
  recent_notices_[1] = std::exchange(recent_notices_[0], {});
  recent_releases_[1] = std::exchange(recent_releases_[0], {});
}

void LeaseClient::HandleNotice(const LeaseNotice& notice) {
  received_sequence_ = notice.sequence;
  ForgetOldEvents();
  recent_notices_[0][{notice.file, notice.kind}] = notice.sequence;
  const bool waits_for_pages = WaitsForPages(notice);
  if (waits_for_pages) ++page_notice_counts_[notice.file];
  NoticeCallback done = [this, epoch = epoch_, sequence = notice.sequence, file = notice.file,
                         waits_for_pages](bool is_retained) {
    if (epoch != epoch_) return;
    if (waits_for_pages && --page_notice_counts_[file] == 0) page_notice_counts_.erase(file);
    acknowledgements_.push_back({sequence, is_retained});
    SchedulePoll();
  };
  if (notice.purpose == DrainPurpose::kWritableHandles && !handle_close_notice_)
    return handle_write_notice_(notice, std::move(done));
  if (notice.purpose != DrainPurpose::kWrites && notice.purpose != DrainPurpose::kBufferedWrites)
    return handle_close_notice_ ? handle_close_notice_(notice, std::move(done)) : done(false);
  if (notice.kind == NoticeKind::kRevokeWrite || notice.kind == NoticeKind::kDrainWrites ||
      notice.kind == NoticeKind::kRevokeBuffer || notice.kind == NoticeKind::kGrantAccess)
    return handle_write_notice_(notice, std::move(done));
  if (notice.kind == NoticeKind::kRecallAccess) handle_write_notice_(notice, [](bool) {});
  cache_ != nullptr ? cache_->HandleNotice(notice, std::move(done)) : done(false);
}

void LeaseClient::ExpireCache() {
  executor_.CancelTimer(expiry_timer_);
  if (cache_ == nullptr || epoch_ == 0 || std::exchange(has_expired_, true)) return;
  cache_end_time_ = std::min(expiry_time_, executor_.GetTime());
  spdlog::debug("the leases of epoch {} have ended", epoch_);
  EmptyCache();
}

void LeaseClient::EmptyCache() {
  is_emptying_cache_ = true;
  // After kLeaseExpiryTime nobody waits for this holder any more.
  const auto finish = [this, incarnation = incarnation_] {
    if (incarnation == incarnation_ && std::exchange(is_emptying_cache_, false) && epoch_ == 0)
      SchedulePoll();
  };
  executor_.ScheduleAfter(kLeaseExpiryTime, finish);
  cache_->HandleExpiry(finish);
}

void LeaseClient::EndEpoch() {
  ExpireCache();
  epoch_ = 0;
  ++write_generation_;
  stamp_end_time_ = confirmed_until_ = {};
  received_sequence_ = 0;
  page_notice_counts_.clear();
  has_progress_ = false;
  acknowledgements_.clear();
  releases_.clear();
  recent_notices_ = {};
  recent_releases_ = {};
}

}  // namespace fairfs
