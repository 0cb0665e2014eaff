#include "metadata/log_replica.h"

#include <spdlog/spdlog.h>

#include "metadata/snapshot_transfer.h"

namespace fairfs {
namespace {

constexpr Duration kPollInterval = 40ms;
constexpr Duration kElectionTimeout = kLeaderLeaseDuration * 5 / 4;  // Allows for different clock rates.
constexpr Duration kStepDownDelay = 2s;                              // After the expiry of the lease.
constexpr Duration kFlushInterval = 5s;
constexpr uint64_t kIdleFlushEntryCount = 256;
constexpr size_t kMaxUnappliedBytes = 64 * kMiB;
constexpr size_t kMaxPartSize = kMiB;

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
    ReadLog();
  } else {
    store_.Clear(RequireSuccess([this] { ReadLog(); }));  // Removes an interrupted snapshot transfer.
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
  log_.Read(read_index_ + 1, [this](Result<LogPage> page) {
    if (is_stopped_) return;
    if (page) return HandlePage(std::move(*page));
    if (page.error().code == ErrorCode::kCorrupt) return Stop(page.error());
    ScheduleRead(kPollInterval);
  });
}

void LogReplica::HandlePage(LogPage page) {
  if (position_.index != 0 && (page.head.log_id != position_.log_id || page.head.index < read_index_)) {
    return Stop({ErrorCode::kCorrupt,
                 fmt::format("the metadata directory is at entry {} of log {:x}, but etcd is at entry {} of "
                             "log {:x}: one of them was replaced or has lost data",
                             position_.index, position_.log_id, page.head.index, page.head.log_id)});
  }
  if (page.head != head_) {
    head_ = std::move(page.head);
    head_time_ = executor_.GetTime();
  }
  position_.log_id = head_.log_id;
  if (read_index_ < page.trimmed_index) return InstallSnapshot(page.trimmed_index);

  for (const std::string& entry : page.entries) {
    ++read_index_;
    const auto kind = static_cast<LogEntryKind>(entry.empty() ? '\0' : entry[0]);
    if (kind != LogEntryKind::kNewTerm && kind != LogEntryKind::kPartial && kind != LogEntryKind::kFinal) {
      return Stop({ErrorCode::kCorrupt, fmt::format("log entry {} has an unknown kind", read_index_)});
    }
    if (kind == LogEntryKind::kNewTerm) partial_changes_.clear();
    partial_changes_.append(entry, 1);
    if (kind != LogEntryKind::kPartial) Apply(std::exchange(partial_changes_, {}), read_index_, nullptr);
  }
  if (read_index_ < head_.index) return ScheduleRead(page.entries.empty() ? kPollInterval : 0s);
  const bool has_other_leader = !head_.leader.empty() && head_.leader != address_;
  const TimePoint now = executor_.GetTime();
  if ((has_other_leader && now - head_time_ < kElectionTimeout) || now < earliest_candidacy_time_) {
    return ScheduleRead(kPollInterval);
  }
  RunForElection();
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
                partial_changes_.clear();
                Apply({}, next.index, [this, send_time] {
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
        Apply(std::move(append.changes), head_.index, std::move(append.on_applied));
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

void LogReplica::Apply(std::string changes, uint64_t index, Task on_applied) {
  unflushed_bytes_ += changes.size();
  position_.index = index;
  AppendChange(kAppliedPositionKey, Encode(position_), changes);
  const size_t size = changes.size();
  unapplied_bytes_ += size;
  store_.Write(std::move(changes), RequireSuccess([this, size, on_applied = std::move(on_applied)]() mutable {
                 unapplied_bytes_ -= size;
                 if (on_applied) on_applied();
               }));
}

void LogReplica::FlushIfDue() {
  if (is_flushing_ || (unflushed_bytes_ == 0 && position_.index < durable_index_ + kIdleFlushEntryCount))
    return;
  is_flushing_ = true;
  unflushed_bytes_ = 0;
  store_.Flush(RequireSuccess([this, index = position_.index] {
    is_flushing_ = false;
    durable_index_ = std::min(index, position_.index);  // A snapshot transfer may have reset the position.
  }));
}

void LogReplica::InstallSnapshot(uint64_t min_index) {
  if (peers_.empty()) {
    return Stop({ErrorCode::kCorrupt,
                 fmt::format("the metadata directory is at log entry {}, the log is trimmed to entry {}, and "
                             "there is no other metadata server to copy from; restore a backup",
                             position_.index, min_index)});
  }
  const Address source = peers_[snapshot_attempt_count_++ % peers_.size()];
  auto consume = [this, min_index, is_first_page = true](const AppliedPosition& position, std::string changes,
                                                         Callback<void> done) mutable {
    if (position.log_id != head_.log_id || position.index < min_index) {
      return done(MakeError(ErrorCode::kUnavailable, "its state is at entry {} of log {:x}", position.index,
                            position.log_id));
    }
    // The old state is kept until a usable source exists.
    if (std::exchange(is_first_page, false)) {
      position_.index = read_index_ = durable_index_ = 0;
      partial_changes_.clear();
      store_.Clear(RequireSuccess(nullptr));
    }
    store_.Write(std::move(changes), RequireSuccess([done = std::move(done)]() mutable { done({}); }));
  };
  DownloadSnapshot(transport_, source, std::move(consume), [this, source](Result<AppliedPosition> position) {
    if (!position) {
      spdlog::warn("cannot copy the metadata from {}: {}", source, position.error().message);
      return ScheduleRead(200ms);
    }
    spdlog::info("copied the metadata at log entry {} from {}", position->index, source);
    read_index_ = position->index;
    ++unflushed_bytes_;
    Apply({}, read_index_, [this] {
      FlushIfDue();
      ReadLog();
    });
  });
}

}  // namespace fairfs
