#include "metadata/attempt_driver.h"

namespace fairfs {
namespace {

constexpr Duration kStepInterval = 10ms;
constexpr Duration kExpiryInterval = 1s;
constexpr size_t kAttemptsPerStep = 256;

}  // namespace

AttemptDriver::AttemptDriver(SpeculativeState& state, Transport& transport, const ClusterState& cluster)
    : state_(state),
      cluster_(cluster),
      evictions_(state, transport, cluster),
      deletions_(state, transport, cluster.committed_map()) {
  lifetime_.SchedulePeriodically(state_.executor(), kStepInterval, [this] { RunStep(); });
  lifetime_.SchedulePeriodically(state_.executor(), kExpiryInterval, [this] {
    AbortSilentAttempts();
    std::ranges::copy(std::exchange(postponed_attempts_, {}), std::back_inserter(unreviewed_attempts_));
  });
}

void AttemptDriver::HandleCommit(const WriteSet& writes) {
  for (const auto& [key, value] : writes) {
    if (GetTable(key) != Table::kAttempt) continue;
    const AttemptId id = ParseAttemptKey(key);
    renewal_times_.erase(id);
    ResumeDeletions(id);
    if (value) unreviewed_attempts_.push_back(id);
  }
}

void AttemptDriver::RenewAttempt(const AttemptId& id) {
  const auto entry = renewal_times_.find(id);
  if (entry != renewal_times_.end()) entry->second = state_.executor().GetTime();
}

size_t AttemptDriver::CountAttempts() const {
  return unreviewed_attempts_.size() + postponed_attempts_.size() + delayed_deletions_.size() +
         renewal_times_.size() + evictions_.CountEvictions() + deletions_.CountDeletions();
}

void AttemptDriver::RunStep() {
  // Until then, the administrator may still restore a later backup.
  if (cluster_.is_awaiting_attachment()) return;
  for (auto entry = delayed_deletions_.begin(); entry != delayed_deletions_.end();) {
    const AttemptId successor = entry->first;
    entry = delayed_deletions_.upper_bound(successor);
    if (evictions_.IsPartlyDelivered(successor)) ResumeDeletions(successor);
  }
  if (unreviewed_attempts_.size() < kAttemptsPerStep) ScanEarlierAttempts();
  for (size_t count = std::min(unreviewed_attempts_.size(), kAttemptsPerStep); count != 0; --count) {
    ReviewAttempt(unreviewed_attempts_.front());
    unreviewed_attempts_.pop_front();
  }
  evictions_.SendBatches();
  deletions_.SendBatches();
}

void AttemptDriver::ScanEarlierAttempts() {
  if (!unscanned_attempts_) return;
  const std::vector<KeyValue> page = Transaction(state_).ScanValues(*unscanned_attempts_, kAttemptsPerStep);
  for (const KeyValue& entry : page) unreviewed_attempts_.push_back(ParseAttemptKey(entry.key));
  if (page.size() == kAttemptsPerStep) {
    unscanned_attempts_->begin = page.back().key + '\0';
  } else {
    unscanned_attempts_.reset();
  }
}

void AttemptDriver::ReviewAttempt(const AttemptId& id) {
  Transaction transaction(state_);
  const std::optional<AttemptRecord> attempt = transaction.Get<AttemptRecord>(MakeAttemptKey(id));
  if (!attempt) return;
  if (!MayEndAttempts(transaction, id.segment.file)) {
    postponed_attempts_.insert(id);
  } else if (attempt->state == AttemptState::kWriting) {
    renewal_times_.try_emplace(id, state_.executor().GetTime());
  } else if (const std::optional<AttemptId> successor = FindUndeliveredSuccessor(transaction, *attempt)) {
    delayed_deletions_.emplace(*successor, id);
  } else {
    // Data must not be destroyed for a decision that a change of leader could still undo.
    state_.WaitUntilConfirmed(transaction.required_batch(),
                              lifetime_.Guard([this, id, attempt = *attempt](const Result<void>& confirmed) {
                                if (!confirmed) return;
                                if (attempt.state == AttemptState::kEvicting)
                                  return evictions_.StartEviction(attempt);
                                evictions_.CancelEviction(id);
                                deletions_.StartDeletion(id, attempt.base);
                              }));
  }
}

std::optional<AttemptId> AttemptDriver::FindUndeliveredSuccessor(Transaction& transaction,
                                                                 const AttemptRecord& attempt) const {
  if (attempt.state != AttemptState::kDeleting) return std::nullopt;
  const Result<Inode> inode = LoadInode(transaction, attempt.file);
  const std::optional<SegmentLayout> layout =
      inode ? LoadSegment(transaction, *inode, attempt.segment) : std::nullopt;
  const BaseRecord* base = layout ? FindBase(layout->bases, attempt.base.range.begin) : nullptr;
  if (base == nullptr || base->id < attempt.base.id) return std::nullopt;
  // A committed base has an attempt until its evictions end.
  const AttemptId id{{attempt.file, attempt.segment}, base->id};
  if (evictions_.IsPartlyDelivered(id) || !transaction.Get<AttemptRecord>(MakeAttemptKey(id)))
    return std::nullopt;
  return id;
}

void AttemptDriver::ResumeDeletions(const AttemptId& successor) {
  while (const auto node = delayed_deletions_.extract(successor))
    unreviewed_attempts_.push_back(node.mapped());
}

void AttemptDriver::AbortSilentAttempts() {
  Transaction transaction(state_);
  std::erase_if(renewal_times_, [&](const auto& entry) {
    if (state_.executor().GetTime() - entry.second < kClaimTimeout) return false;
    AbortAttempt(transaction, entry.first);
    return true;
  });
  transaction.Submit();
}

}  // namespace fairfs
