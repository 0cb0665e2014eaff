#include "client/access_lease.h"

#include "client/handle_state.h"

namespace fairfs {
namespace {

constexpr Duration kCheckInterval = 10ms;
// A grant normally arrives within this time, and the storage servers need not be asked about an outage.
constexpr Duration kUsualGrantTime = 100ms;

}  // namespace

bool AccessLease::MayWrite() const { return context_.leases.MaySendWrites(write_generation_); }

void AccessLease::WaitUntilWritable(std::shared_ptr<HandleState> handle, const Deadline& deadline,
                                    Callback<void> done) {
  waiters_.push_back({std::move(handle), {.may_write = true}, deadline, /*epoch=*/0, std::move(done)});
  context_.executor.Post([self = shared_from_this()] { self->Advance(); });
}

void AccessLease::RequestWriting(std::shared_ptr<HandleState> handle) {
  if (MayWrite() ||
      std::ranges::any_of(waiters_, [](const Waiter& waiter) { return waiter.rights.may_write; }))
    return;
  WaitUntilWritable(std::move(handle), context_.MakeSharedDeadline(), [](const Result<void>&) {});
}

void AccessLease::AcquirePages(std::shared_ptr<HandleState> handle, bool is_exclusive, Callback<void> done) {
  waiters_.push_back({std::move(handle),
                      {.may_cache_pages = true, .may_write = is_exclusive},
                      Deadline(),
                      context_.leases.CreateTicket().epoch,
                      std::move(done)});
  // The leader may have granted the running request under a kContents lease that has ended since.
  request_ = {};
  context_.executor.Post([self = shared_from_this()] { self->Advance(); });
}

void AccessLease::RecordGrant(const LeaseTicket& ticket, const LeaseGrant& grant) {
  if (!grant.may_write || !context_.leases.IsGrantCurrent(ticket, file_, NoticeKind::kRecallAccess,
                                                          grant.number, LeaseKind::kWrite)) {
    return;
  }
  write_generation_ = ticket.write_generation;
  if (!waiters_.empty()) context_.executor.Post([self = shared_from_this()] { self->Advance(); });
}

void AccessLease::HandleGrantNotice(uint64_t request_number) {
  if (request_number != request_.number) return;
  const auto self = shared_from_this();
  const Request request = std::exchange(request_, {});
  if (request.rights.may_write) write_generation_ = context_.leases.CreateTicket().write_generation;
  // The recall may be the next notice, so these waiters cannot be posted.
  FinishWaiters([&](const Waiter& waiter) -> std::optional<Result<void>> {
    if ((request.rights | waiter.rights) != request.rights) return std::nullopt;
    if (waiter.rights.may_cache_pages && waiter.epoch != request.epoch) return std::nullopt;
    return Result<void>();
  });
  Advance();
}

void AccessLease::Advance() {
  if (waiters_.empty()) return;
  LeaseClient& leases = context_.leases;
  const TimePoint now = context_.executor.GetTime();
  const LeaseEpoch epoch = leases.CreateTicket().epoch;
  const bool is_overdue = epoch == 0 || leases.IsPollFailing() ||
                          (request_.number != 0 && now - request_.time >= kUsualGrantTime);
  const bool may_write = MayWrite() || (is_overdue && leases.MayWriteWithoutLeader(write_generation_));
  FinishWaiters([&](const Waiter& waiter) -> std::optional<Result<void>> {
    if (waiter.rights.may_cache_pages) {
      if (epoch != 0 && waiter.epoch == epoch) return std::nullopt;
      return MakeError(ErrorCode::kUnavailable, "the lease epoch has ended");
    }
    if (may_write) return Result<void>();
    if (!waiter.deadline.HasPassed(now)) return std::nullopt;
    return waiter.deadline.MakeExpiryError(false, "waiting for other clients to drop their pages");
  });
  if (waiters_.empty()) return;
  AccessRights rights;
  std::shared_ptr<HandleState> handle = waiters_.back().handle;
  for (const Waiter& waiter : waiters_) {
    rights = rights | waiter.rights;
    if (waiter.rights.may_write) handle = waiter.handle;
  }
  if (epoch != 0 && (request_.epoch != epoch || (request_.rights | rights) != request_.rights))
    SendRequest(handle, epoch, rights);
  if (std::exchange(is_check_scheduled_, true)) return;
  context_.executor.ScheduleAfter(kCheckInterval, [self = shared_from_this()] {
    self->is_check_scheduled_ = false;
    self->Advance();
  });
}

void AccessLease::SendRequest(const std::shared_ptr<HandleState>& handle, LeaseEpoch epoch,
                              AccessRights rights) {
  request_ = {context_.leases.AllocateRequestNumber(), epoch, rights, context_.executor.GetTime()};
  handle->CallWithHandle(
      AcquireAccessRequest{.file = file_, .epoch = epoch, .rights = rights, .number = request_.number}, {},
      [this, self = shared_from_this(), handle, number = request_.number](const Result<EmptyReply>& reply) {
        if (reply || number != request_.number) return;
        // The file is gone, or this handle may no longer be opened.
        request_ = {};
        FinishWaiters([&](const Waiter& waiter) -> std::optional<Result<void>> {
          if (waiter.handle != handle) return std::nullopt;
          return ForwardError(reply);
        });
      });
}

void AccessLease::FinishWaiters(absl::FunctionRef<std::optional<Result<void>>(const Waiter&)> get_result) {
  std::vector<std::pair<Callback<void>, Result<void>>> finished;
  std::erase_if(waiters_, [&](Waiter& waiter) {
    std::optional<Result<void>> result = get_result(waiter);
    if (result) finished.emplace_back(std::move(waiter.done), std::move(*result));
    return result.has_value();
  });
  for (auto& [done, result] : finished) done(std::move(result));
}

}  // namespace fairfs
