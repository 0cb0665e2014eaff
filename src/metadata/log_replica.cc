#include "metadata/log_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/issued_numbers.h"
#include "metadata/schema.h"
#include "metadata/snapshot_transfer.h"
#include "protocol/timings.h"

namespace fairfs {
namespace {

constexpr Duration kPollInterval = 40ms;
constexpr Duration kStepDownDelay = 2s;  // After the expiry of the lease.
constexpr Duration kFlushInterval = 5s;
constexpr uint64_t kIdleFlushEntryCount = 256;
constexpr size_t kMaxUnappliedBytes = 64 * kMiB;
constexpr size_t kMaxPartSize = kMiB;
constexpr Duration kMaxPageAge = 2s;
constexpr Duration kAcceptanceDuration = 10s;

bool IsAheadOfHead(const LogMark& mark, const LogHead& head) {
  return mark.index > head.index && (head.index == 0 || mark.log_id == head.log_id);
}

bool HasRemovedDisk(std::string_view changes) {
  const Result<std::vector<Change>> parsed = ParseChanges(changes);
  return parsed && std::ranges::any_of(*parsed, [](const Change& change) {
           if (change.key.empty() || GetTable(change.key) != Table::kDisk || !change.value) return false;
           const Result<DiskInfo> disk = Decode<DiskInfo>(*change.value, UnknownFields::kSkip);
           return disk && disk->mode == DiskMode::kRemoved;
         });
}

}  // namespace

LogReplica::LogReplica(Executor& executor, Transport& transport, ConsensusLog& log, KeyValueStore& store,
                       Address address, std::vector<Address> peers, Observer& observer)
    : executor_(executor),
      transport_(transport),
      log_(log),
      store_(store),
      address_(std::move(address)),
      peers_(std::move(peers)),
      observer_(observer) {}

Result<void> LogReplica::Start() {
  const Result<std::optional<std::string>> value = store_.Get(kAppliedPositionKey);
  if (!value) return ForwardError(value);
  if (const std::optional<std::string>& encoded = *value; encoded) {
    const Result<AppliedPosition> position = DecodeAppliedPosition(*encoded);
    if (!position) return ForwardError(position);
    position_ = *position;
    read_index_ = durable_index_ = position_.index;
    read_term_ = position_.term;
    ReadLog();
  } else {
    store_.Clear(RequireSuccess([this] { ReadLog(); }));  // Removes an interrupted restore.
  }
  executor_.SchedulePeriodically(kFlushInterval, [this] { FlushIfDue(); });
  return {};
}

void LogReplica::Stop(const Error& error) {
  if (std::exchange(is_stopped_, true)) return;
  if (is_leader_) StepDown();
  observer_.HandleFailure(error);
}

Callback<void> LogReplica::RequireSuccess(Task next) {
  return [this, next = std::move(next)](Result<void> result) mutable {
    if (!result) Stop(result.error());
    if (!is_stopped_ && next) next();
  };
}

Address LogReplica::GetLeaderHint() const {
  const bool is_recent = executor_.GetTime() - head_time_ < kElectionTimeout;
  return is_recent && head_.leader != address_ ? head_.leader : Address();
}

void LogReplica::ScheduleRead(Duration delay) {
  executor_.ScheduleAfter(delay, [this] { ReadLog(); });
}

void LogReplica::ReadLog() {
  if (is_stopped_) return;
  if (unapplied_bytes_ > kMaxUnappliedBytes) return ScheduleRead(kPollInterval);
  PeerEvidence evidence = evidence_;
  evidence.marks.push_back(GetWitnessedMark());
  log_.Read(read_index_ + 1, [this, evidence = std::move(evidence)](Result<LogPage> page) {
    if (is_stopped_) return;
    if (page) return HandlePage(std::move(*page), evidence);
    if (page.error().code == ErrorCode::kCorrupt) return Stop(page.error());
    ScheduleRead(kPollInterval);
  });
}

LogMark LogReplica::GetWitnessedMark() const {
  const LogMark mark = log_.GetWitnessedMark();
  const bool is_mark_later =
      read_index_ == 0 || (mark.log_id == position_.log_id && mark.index > read_index_);
  return is_mark_later ? mark : LogMark{position_.log_id, read_index_};
}

void LogReplica::StoreWitnessedMark(LogMark mark, Callback<void> done) {
  if (mark.log_id == position_.log_id) return log_.StoreWitnessedMark(mark, std::move(done));
  done(MakeError(ErrorCode::kUnavailable, "log_id {:x} differs from {:x}", mark.log_id, position_.log_id));
}

ReplicaStatus LogReplica::GetStatus() const {
  ReplicaState state = HasLease() ? ReplicaState::kCurrent : state_;
  if (!HasLease() && !is_copying_ && executor_.GetTime() - page_time_ > kMaxPageAge)
    state = ReplicaState::kNoLog;
  const bool is_usable = state == ReplicaState::kCurrent || state == ReplicaState::kReplaying;
  if (state == ReplicaState::kCurrent && durable_index_ < snapshot_index_) state = ReplicaState::kReplaying;
  return {.state = state,
          .applied_index = position_.index,
          .durable_index = is_usable ? durable_index_ : 0,
          .witnessed = GetWitnessedMark()};
}

void LogReplica::SetPeerEvidence(PeerEvidence evidence) {
  evidence_ = std::move(evidence);
  LogHead pending_head = head_;
  ++pending_head.index;
  const auto is_ahead = [&](const LogMark& mark) { return IsAheadOfHead(mark, pending_head); };
  if (is_leader_ && std::ranges::any_of(evidence_.marks, is_ahead)) Resign();
}

void LogReplica::AcceptLoss(uint64_t restart_index) {
  restart_index_ = restart_index;
  acceptance_expiry_time_ = executor_.GetTime() + kAcceptanceDuration;
  if (is_leader_ && IsLossAccepted()) Resign();
}

bool LogReplica::IsLossAccepted() const {
  return head_.index + 1 < restart_index_ && executor_.GetTime() < acceptance_expiry_time_;
}

bool LogReplica::HasDiverged(const LogPage& page) const {
  uint64_t log_term = page.head.index == read_index_ ? page.head.term : 0;
  if (!page.entries.empty()) log_term = page.entries.front().previous_term;
  return read_term_ != 0 && log_term != 0 && read_term_ != log_term;
}

bool LogReplica::IsHeadAbandoned() const {
  return head_.leader.empty() || head_.leader == address_ ||
         executor_.GetTime() - head_time_ >= kElectionTimeout;
}

void LogReplica::HandlePage(LogPage page, const PeerEvidence& evidence) {
  if (position_.index != 0 && page.head.index != 0 && page.head.log_id != position_.log_id) {
    return Stop({ErrorCode::kCorrupt,
                 fmt::format("the metadata directory is at entry {} of log {:x}, but etcd is at entry {} of "
                             "log {:x}: one of them belongs to another file system or precedes a restore",
                             position_.index, position_.log_id, page.head.index, page.head.log_id)});
  }
  page_time_ = executor_.GetTime();
  if (page.head != head_) {
    head_ = page.head;
    head_time_ = page_time_;
  }
  if (head_.index != 0) position_.log_id = head_.log_id;
  const bool needs_snapshot = read_index_ < page.trimmed_index || HasDiverged(page);
  if (needs_snapshot) page.entries.clear();

  for (const auto& [entry, term, previous_term] : page.entries) {
    ++read_index_;
    read_term_ = term;
    const auto kind = static_cast<LogEntryKind>(entry.empty() ? '\0' : entry[0]);
    if (kind != LogEntryKind::kNewTerm && kind != LogEntryKind::kPartial && kind != LogEntryKind::kFinal) {
      return Stop({ErrorCode::kUnsupported, fmt::format("log entry {} has the unknown kind {}, so a later "
                                                        "release wrote it; upgrade this metadata server",
                                                        read_index_, static_cast<int>(kind))});
    }
    if (kind == LogEntryKind::kNewTerm) partial_changes_.clear();
    partial_changes_.append(entry, 1);
    if (kind != LogEntryKind::kPartial) Apply(std::exchange(partial_changes_, {}), nullptr);
  }

  const bool is_replaying = !needs_snapshot && read_index_ < head_.index;
  const auto lost_mark =
      std::ranges::find_if(evidence.marks, [&](const LogMark& mark) { return IsAheadOfHead(mark, head_); });
  if (lost_mark != evidence.marks.end()) {
    if (std::exchange(state_, ReplicaState::kLogRolledBack) != ReplicaState::kLogRolledBack) {
      spdlog::error("etcd is at log entry {}, but a metadata server has seen entry {}; see `fairfs status`",
                    head_.index, lost_mark->index);
    }
  } else if (needs_snapshot) {
    state_ = ReplicaState::kNeedsSnapshot;
  } else {
    // Under load, a server that keeps up is often more than one page behind.
    if (!is_replaying) current_until_ = page_time_ + kMaxPageAge;
    state_ = page_time_ < current_until_ ? ReplicaState::kCurrent : ReplicaState::kReplaying;
  }

  if (is_replaying) return ScheduleRead(page.entries.empty() ? kPollInterval : 0s);
  if (IsLossAccepted()) {
    const bool has_latest_state = position_.index != 0 && position_.index >= evidence.max_applied_index;
    if (!evidence.is_complete || !has_latest_state || !IsHeadAbandoned()) return ScheduleRead(kPollInterval);
    // The restart deletes every entry of the log, so the store must not lose those that it has applied.
    const LogHead next{
        .log_id = position_.log_id, .index = restart_index_, .term = executor_.GenerateRandom()};
    return store_.Flush(RequireSuccess([this, next] { RestartLog(next); }));
  }
  if (state_ == ReplicaState::kNeedsSnapshot) return InstallSnapshot(page.trimmed_index);
  // Servers with empty directories must not start a new file system while those with the old one are down.
  const bool has_evidence = evidence.is_complete && (head_.index != 0 || evidence.has_majority);
  if (state_ != ReplicaState::kCurrent || !has_evidence || !IsHeadAbandoned() ||
      page_time_ < earliest_candidacy_time_) {
    return ScheduleRead(kPollInterval);
  }
  RunForElection();
}

void LogReplica::RestartLog(const LogHead& next) {
  log_.Append(head_, next, "", [this, next](Result<bool> is_appended) {
    if (is_stopped_) return;
    if (!is_appended) {
      executor_.ScheduleAfter(kPollInterval, [this, next] { RestartLog(next); });
      return;
    }
    if (!*is_appended) return ScheduleRead(kPollInterval);
    spdlog::warn("the log restarts at entry {} from this server's state at entry {}", next.index,
                 position_.index);
    state_ = ReplicaState::kReplaying;
    is_copying_ = true;
    // No server can use the store before its position changes, so a crash in between is harmless.
    SkipIssuedNumbersInStore(store_, executor_.GetWallTime(), RequireSuccess([this, next] {
                               is_copying_ = false;
                               partial_changes_.clear();
                               snapshot_index_ = read_index_ = next.index;
                               read_term_ = next.term;
                               Apply({}, [this] { ReadLog(); });
                             }));
  });
}

void LogReplica::RunForElection() {
  const LogHead next{.log_id = head_.index == 0 ? executor_.GenerateRandom() | 1 : head_.log_id,
                     .index = head_.index + 1,
                     .term = executor_.GenerateRandom(),
                     .leader = address_};
  log_.Append(head_, next, std::string(1, static_cast<char>(LogEntryKind::kNewTerm)),
              [this, next, send_time = executor_.GetTime()](Result<bool> is_appended) {
                if (!is_appended || !*is_appended) return ScheduleRead(kPollInterval);
                head_ = next;
                position_.log_id = next.log_id;
                read_index_ = next.index;
                read_term_ = next.term;
                partial_changes_.clear();
                Apply({}, [this, send_time] {
                  spdlog::info("metadata server {} is the leader from log entry {}", address_, head_.index);
                  is_leader_ = true;
                  lease_expiry_time_ = send_time + kLeaderLeaseDuration;
                  observer_.HandleElection();
                });
              });
}

void LogReplica::Append(std::string changes, Task on_committed, Task on_applied) {
  FAIRFS_CHECK(is_leader_);
  SendPart({.changes = std::move(changes),
            .on_committed = std::move(on_committed),
            .on_applied = std::move(on_applied)});
}

void LogReplica::SendPart(PendingAppend append) {
  if (is_stopped_) return;
  const size_t end = std::min(append.changes.size(), append.offset + kMaxPartSize);
  const bool is_final = end == append.changes.size();
  std::string entry(1, static_cast<char>(is_final ? LogEntryKind::kFinal : LogEntryKind::kPartial));
  entry.append(append.changes, append.offset, end - append.offset);
  LogHead next = head_;
  ++next.index;
  // A repeated append may find that an earlier attempt succeeded, which followers may have seen long ago.
  const TimePoint send_time = executor_.GetTime();
  if (!append.first_send_time) append.first_send_time = send_time;
  const TimePoint lease_start_time = *append.first_send_time;
  log_.Append(
      head_, next, std::move(entry),
      [this, end, is_final, lease_start_time, append = std::move(append)](Result<bool> is_appended) mutable {
        if (is_stopped_) return;
        if (!is_appended && executor_.GetTime() < lease_expiry_time_ + kStepDownDelay) {
          executor_.ScheduleAfter(
              10ms, [this, append = std::move(append)]() mutable { SendPart(std::move(append)); });
          return;
        }
        if (!is_appended || !*is_appended || is_resigning_) return StepDown();
        ++head_.index;
        lease_expiry_time_ = lease_start_time + kLeaderLeaseDuration;
        append.offset = end;
        append.first_send_time.reset();
        if (!is_final) return SendPart(std::move(append));
        read_index_ = head_.index;
        Apply(std::move(append.changes), std::move(append.on_applied));
        append.on_committed();
      });
}

void LogReplica::StepDown() {
  spdlog::warn("metadata server {} is no longer the leader after log entry {}", address_, head_.index);
  is_leader_ = false;
  if (std::exchange(is_resigning_, false))
    earliest_candidacy_time_ = executor_.GetTime() + 2 * kElectionTimeout;
  observer_.HandleDeposition();
  ScheduleRead(0s);
}

void LogReplica::Apply(std::string changes, Task on_applied) {
  has_unflushed_removal_ |= HasRemovedDisk(changes);
  unflushed_bytes_ += changes.size();
  position_.index = read_index_;
  position_.term = read_term_;
  AppendChange(kAppliedPositionKey, Encode(position_), changes);
  const size_t size = changes.size();
  unapplied_bytes_ += size;
  store_.Write(std::move(changes), RequireSuccess([this, size, on_applied = std::move(on_applied)]() mutable {
                 unapplied_bytes_ -= size;
                 if (durable_index_ < snapshot_index_ || has_unflushed_removal_) FlushIfDue();
                 if (on_applied) on_applied();
               }));
}

void LogReplica::FlushIfDue() {
  const bool is_due = unflushed_bytes_ != 0 || position_.index >= durable_index_ + kIdleFlushEntryCount ||
                      (durable_index_ < snapshot_index_ && snapshot_index_ <= position_.index);
  if (is_flushing_ || !is_due) return;
  is_flushing_ = true;
  has_unflushed_removal_ = false;
  unflushed_bytes_ = 0;
  store_.Flush(RequireSuccess([this, index = position_.index, clear_count = clear_count_] {
    is_flushing_ = false;
    if (clear_count == clear_count_) durable_index_ = index;
    if (has_unflushed_removal_) FlushIfDue();
  }));
}

void LogReplica::InstallSnapshot(uint64_t min_index) {
  if (peers_.empty() && position_.index != 0)
    return ScheduleRead(kPollInterval);  // Until a loss is accepted.
  if (peers_.empty()) {
    return Stop({ErrorCode::kCorrupt,
                 fmt::format("the metadata directory is at log entry {}, the log is trimmed to entry {}, and "
                             "there is no other metadata server to copy from; restore a backup",
                             position_.index, min_index)});
  }
  const Address source = peers_[snapshot_attempt_count_++ % peers_.size()];
  auto check_position = [this, min_index](const AppliedPosition& position) -> Result<void> {
    if (position.log_id == head_.log_id && position.index >= min_index &&
        (position.index != position_.index || position.term != position_.term)) {
      return {};
    }
    return MakeError(ErrorCode::kUnavailable, "its state is at entry {} of log {:x}", position.index,
                     position.log_id);
  };
  is_copying_ = true;
  ImportStoreFiles(transport_, source, store_, check_position,
                   [this, source](Result<AppliedPosition> position) {
                     if (position) {
                       spdlog::info("copied the metadata at log entry {} from {}", position->index, source);
                       return CommitImport(*position);
                     }
                     spdlog::warn("cannot copy the metadata from {}: {}", source, position.error().message);
                     store_.DiscardImport(RequireSuccess([this] {
                       is_copying_ = false;
                       page_time_ = executor_.GetTime();
                       ScheduleRead(200ms);
                     }));
                   });
}

void LogReplica::CommitImport(const AppliedPosition& position) {
  position_.index = read_index_ = read_term_ = durable_index_ = 0;
  ++clear_count_;
  partial_changes_.clear();
  store_.CommitImport(RequireSuccess([this, position] {
    is_copying_ = false;
    page_time_ = executor_.GetTime();
    snapshot_index_ = read_index_ = position.index;
    read_term_ = position.term;
    Apply({}, [this] { ReadLog(); });
  }));
}

}  // namespace fairfs
