#include "client/settled_size.h"

#include "client/shared_file.h"

namespace fairfs {

void SettledSize::Record(uint64_t generation, uint64_t size) {
  if (generation < generation_) return;
  size_ = std::max(Get(generation), size);
  generation_ = generation;
}

void SettledSize::EndWrite(uint64_t offset) {
  const auto entry = write_counts_.find(offset);
  if (--entry->second == 0) write_counts_.erase(entry);
}

void SettledSize::Advance(const HandleAccess& access, uint64_t size, const Deadline& deadline,
                          Callback<void> done) {
  auto finish = [this, access, size, deadline,
                 done = std::move(done)](Result<SizeSnapshot> snapshot) mutable {
    if (!snapshot) return done(ForwardError(snapshot));
    access.file->layouts->ObserveGeneration(snapshot->generation);
    Record(snapshot->generation, snapshot->settled_size);
    // The query of the caller's next attempt confirms `prefix_size`.
    if (std::max(Get(snapshot->generation), snapshot->prefix_size) >=
        std::min(size, snapshot->attributes.size))
      return done({});
    waiters_.push_back(
        context_.deadlines.Guard(deadline, false, "waiting for the writes in flight", std::move(done)));
    if (std::exchange(is_running_, true)) return;
    DrainWrites({{access.handle->caller(), access.handle->file(), /*ticket=*/0, access.handle->capability()},
                 snapshot->generation,
                 snapshot->attributes.size});
  };
  access.file->sizes->Query(*access.handle, deadline, std::move(finish));
}

void SettledSize::DrainWrites(Attempt attempt) {
  context_.metadata.Call(attempt.request, {},
                         [this, self = shared_from_this(), attempt](Result<DrainWritesReply> reply) mutable {
                           if (reply) {
                             attempt.request.ticket = reply->ticket;
                             return reply->ticket != 0 ? DrainWrites(std::move(attempt))
                                                       : SettleAppends(std::move(attempt));
                           }
                           if (reply.error().code != ErrorCode::kWouldBlock)
                             return EndAttempt(ForwardError(reply));
                           DrainWrites(std::move(attempt));
                           RunWaiters({});
                         });
}

void SettledSize::SettleAppends(Attempt attempt) {
  const DrainWritesRequest& drain = attempt.request;
  context_.metadata.Call(
      SettleAppendsRequest{drain.context, drain.file, drain.capability}, {},
      [this, self = shared_from_this(), attempt](Result<SettleAppendsReply> reply) mutable {
        if (!reply) return EndAttempt(ForwardError(reply));
        const uint64_t digest = reply->resumption_digest;
        if (digest != 0 && std::exchange(attempt.resumption_digest, digest) != digest)
          return DrainWrites(std::move(attempt));
        Record(attempt.generation, attempt.size);
        EndAttempt({});
      });
}

void SettledSize::EndAttempt(const Result<void>& result) {
  is_running_ = false;
  RunWaiters(result);
}

void SettledSize::RunWaiters(const Result<void>& result) {
  for (Callback<void>& waiter : std::exchange(waiters_, {})) waiter(result);
}

}  // namespace fairfs
