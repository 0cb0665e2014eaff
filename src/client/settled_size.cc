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
    DrainWrites({access.handle->caller(), access.handle->file(), /*ticket=*/0, access.handle->capability()},
                snapshot->generation, snapshot->attributes.size);
  };
  access.file->sizes->Query(*access.handle, deadline, std::move(finish));
}

void SettledSize::DrainWrites(const DrainWritesRequest& request, uint64_t generation, uint64_t size) {
  context_.metadata.Call(
      request, {},
      [this, self = shared_from_this(), request, generation, size](Result<DrainWritesReply> reply) {
        if (reply && reply->ticket != 0)
          return DrainWrites({request.context, request.file, reply->ticket, request.capability}, generation,
                             size);
        if (!reply && reply.error().code == ErrorCode::kWouldBlock) {
          DrainWrites(request, generation, size);
          return RunWaiters({});
        }
        if (reply) Record(generation, size);
        is_running_ = false;
        RunWaiters(reply ? Result<void>() : ForwardError(reply));
      });
}

void SettledSize::RunWaiters(const Result<void>& result) {
  for (Callback<void>& waiter : std::exchange(waiters_, {})) waiter(result);
}

}  // namespace fairfs
