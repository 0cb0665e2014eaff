#include "fuse/kernel_timeouts.h"

#include "fuse/reply_tracker.h"

namespace fairfs {
namespace {

constexpr Duration kMinTimeout = 10ms;
constexpr Duration kRoundingTime = 20ms;  // The kernel counts in timer ticks of up to 10 ms.
// A timeout starts when its thread next runs, and a paused mount cannot invalidate it.
constexpr Duration kMinLeaseTime = 1s;
// A call that holds a directory's lock can have to wait for the timeouts of the revoked entries. So they are
// a fraction of the time for which the directory has not changed.
constexpr int kAgeDivisor = 4;
// Every call has to wait if the kernel cannot expire entries. Only subdirectories then get kMinTimeout.
constexpr Duration kMinAgeWithoutExpiry = 5s;
constexpr size_t kMaxEntryCount = 16384;  // Of one directory. This bounds the time of an expiry.
constexpr Duration kCheckInterval = 1ms;
constexpr Duration kPeriodLength = kMaxReplyDelay + KernelTimeouts::kMaxTimeout + kRoundingTime;

}  // namespace

KernelTimeouts::KernelTimeouts(Executor& executor, TimeoutControl& control)
    : executor_(executor), control_(control), period_(std::make_shared<TimePoint>(executor.GetTime())) {
  lifetime_.SchedulePeriodically(executor_, kPeriodLength, [this] { BeginPeriod(); });
}

void KernelTimeouts::BeginPeriod() {
  periods_[1] = std::exchange(periods_[0], {});
  if (!previous_period_.expired()) return;
  std::vector<FileId> ended_ids;
  for (auto& [id, directory] : directories_) {
    CollectReplies(directory, /*checks_threads=*/true);
    if (directory.revocation_number == 0 && directory.replies.empty() &&
        directory.end_time + kMaxReplyDelay < *period_)
      ended_ids.push_back(id);
  }
  for (const FileId id : ended_ids) EraseDirectory(id);
  previous_period_ = std::exchange(period_, std::make_shared<TimePoint>(executor_.GetTime()));
}

Duration KernelTimeouts::GrantAttributes(FileId file, std::span<const FileId> ancestors,
                                         Duration lease_time) {
  if (lease_time < kMinLeaseTime) return 0s;
  periods_[0].files.insert(file);
  for (const FileId ancestor : ancestors) periods_[0].descendants[ancestor].insert(file);
  return kMaxTimeout;
}

Duration KernelTimeouts::GrantEntry(uint32_t thread_id, const PathReference& name,
                                    const FileAttributes& attributes, Duration age, Duration lease_time) {
  const FileId file{attributes.inode};
  const bool is_directory = attributes.type == FileType::kDirectory;
  Duration timeout = std::min(age / kAgeDivisor, kMaxTimeout);
  if (!control_.CanExpireEntries()) timeout = is_directory && age >= kMinAgeWithoutExpiry ? kMinTimeout : 0s;
  const PathReference* other = FindName(file);
  // The state of a thread in another PID namespace is unreadable. A file can have only one recorded name.
  if (timeout < kMinTimeout || lease_time < kMinLeaseTime || thread_id == 0 ||
      (!is_directory && attributes.link_count != 1) ||
      (other != nullptr && (other->base != name.base || other->path != name.path)))
    return 0s;
  Directory& directory = directories_[name.base];
  if (directory.revocation_number != 0 || (other == nullptr && directory.entries.size() >= kMaxEntryCount) ||
      directory.entries.try_emplace(name.path, file).first->second != file)
    return 0s;
  if (other == nullptr) names_[file] = name;
  periods_[0].entry_attributes[file] = attributes;
  RecordRequest(thread_id);
  CollectReplies(directory, /*checks_threads=*/false);
  directory.replies.push_back(unapplied_replies_[thread_id] =
                                  std::make_shared<Reply>(Reply{thread_id, timeout}));
  return timeout;
}

void KernelTimeouts::RecordRequest(uint32_t thread_id) {
  if (const auto reply = unapplied_replies_.extract(thread_id))
    reply.mapped()->apply_time = executor_.GetTime();
}

void KernelTimeouts::CollectReplies(Directory& directory, bool checks_threads) {
  std::erase_if(directory.replies, [&](const std::shared_ptr<Reply>& reply) {
    if (!reply->apply_time && checks_threads &&
        control_.HasAppliedReply(reply->thread_id, reply->first_cpu_time))
      RecordRequest(reply->thread_id);
    if (!reply->apply_time) return false;
    directory.end_time = std::max(directory.end_time, *reply->apply_time + reply->timeout + kRoundingTime);
    return true;
  });
}

void KernelTimeouts::Revoke(FileId file) {
  control_.DiscardAttributeReplies(file);
  for (Period& period : periods_) {
    period.files.erase(file);
    // The next getattr of each verifies its ancestors.
    if (const auto descendants = period.descendants.extract(file)) {
      for (const FileId directory : descendants.mapped()) control_.DiscardAttributeReplies(directory);
    }
  }
  if (const auto directory = directories_.find(file);
      directory != directories_.end() && directory->second.revocation_number == 0)
    RevokeEntries(file);
}

void KernelTimeouts::RevokeAll() {
  std::vector<FileId> files;
  files.reserve(directories_.size() + periods_[0].files.size() + periods_[1].files.size());
  for (const auto& [id, directory] : directories_) files.push_back(id);
  for (const Period& period : periods_) std::ranges::copy(period.files, std::back_inserter(files));
  std::ranges::sort(files);
  files.erase(std::unique(files.begin(), files.end()), files.end());
  for (const FileId file : files) Revoke(file);
}

void KernelTimeouts::InheritTimeouts() {
  inherited_end_time_ = executor_.GetTime() + kMaxTimeout + kRoundingTime;
}

void KernelTimeouts::RecordMove(const PathReference& source, const PathReference& destination) {
  const FileId file = FindEntry(source);
  if (file == FileId{}) return;
  const Directory& old_parent = directories_.at(source.base);
  Directory& new_parent = directories_[destination.base];
  new_parent.entries.try_emplace(destination.path, file);
  if (&old_parent != &new_parent) {
    new_parent.end_time = std::max(new_parent.end_time, old_parent.end_time);
    std::ranges::copy(old_parent.replies, std::back_inserter(new_parent.replies));
  }
  control_.DiscardAttributeReplies(destination.base);
  RevokeEntries(destination.base);
}

void KernelTimeouts::RevokeEntries(FileId id) {
  Directory& directory = directories_.at(id);
  directory.revocation_number = ++revocation_count_;
  directory.is_expiring = false;
  ContinueRevocation(id);
}

// The record outlasts its timeouts until the expiry has had the lock, because the holder may have used it.
void KernelTimeouts::ContinueRevocation(FileId id) {
  const auto entry = directories_.find(id);
  if (entry == directories_.end() || entry->second.revocation_number == 0) return;
  Directory& directory = entry->second;
  CollectReplies(directory, /*checks_threads=*/true);
  const bool is_applied = directory.replies.empty();
  if (is_applied && control_.CanExpireEntries() && !std::exchange(directory.is_expiring, true)) {
    std::vector<std::string> names;
    names.reserve(directory.entries.size());
    for (const auto& [name, file] : directory.entries) names.push_back(name);
    control_.ExpireEntries(id, std::move(names),
                           lifetime_.Guard([this, id, number = directory.revocation_number] {
                             const auto current = directories_.find(id);
                             if (current != directories_.end() && current->second.revocation_number == number)
                               EraseDirectory(id);
                           }));
  }
  if (is_applied && executor_.GetTime() >= directory.end_time) {
    if (!directory.is_expiring) return EraseDirectory(id);
    for (Task& waiter : std::exchange(directory.waiters, {})) waiter();
  } else if (!std::exchange(directory.is_check_scheduled, true)) {
    executor_.ScheduleAfter(kCheckInterval, lifetime_.Guard([this, id] {
      if (const auto current = directories_.find(id); current != directories_.end())
        current->second.is_check_scheduled = false;
      ContinueRevocation(id);
    }));
  }
}

void KernelTimeouts::EraseDirectory(FileId id) {
  auto directory = directories_.extract(id);
  for (const auto& [name, file] : directory.mapped().entries) {
    if (const PathReference* recorded = FindName(file); recorded != nullptr && recorded->base == id)
      names_.erase(file);
  }
  for (Task& waiter : directory.mapped().waiters) waiter();
}

void KernelTimeouts::WaitUntilExpired(FileId file, Task done) {
  if (executor_.GetTime() < inherited_end_time_) {
    executor_.ScheduleAt(inherited_end_time_, lifetime_.Guard([this, file, done = std::move(done)]() mutable {
      WaitUntilExpired(file, std::move(done));
    }));
    return;
  }
  const auto directory = directories_.find(file);
  if (directory == directories_.end() || directory->second.revocation_number == 0) return done();
  directory->second.waiters.push_back(std::move(done));
  ContinueRevocation(file);
}

FileId KernelTimeouts::FindEntry(const PathReference& name) const {
  const auto directory = directories_.find(name.base);
  if (directory == directories_.end()) return {};
  const auto entry = directory->second.entries.find(name.path);
  return entry == directory->second.entries.end() ? FileId{} : entry->second;
}

const PathReference* KernelTimeouts::FindName(FileId file) const {
  const auto name = names_.find(file);
  return name == names_.end() ? nullptr : &name->second;
}

bool KernelTimeouts::MayFollowCachedEntry(FileId file) const {
  return names_.contains(file) || FindEntryAttributes(file);
}

std::optional<FileAttributes> KernelTimeouts::FindEntryAttributes(FileId file) const {
  for (const Period& period : periods_) {
    const auto entry = period.entry_attributes.find(file);
    if (entry != period.entry_attributes.end()) return entry->second;
  }
  return std::nullopt;
}

const PathReference* KernelTimeouts::FindRevokedName(FileId file) const {
  const PathReference* name = FindName(file);
  return name != nullptr && directories_.at(name->base).revocation_number != 0 ? name : nullptr;
}

}  // namespace fairfs
