#include "client/settled_size.h"

#include "client/shared_file.h"

namespace fairfs {

void SettledSize::Record(uint64_t generation, uint64_t size) {
  if (generation < generation_) return;
  size_ = std::max(Get(generation), size);
  generation_ = generation;
}

void SettledSize::Advance(const HandleAccess& access, const Deadline& deadline, Callback<void> done) {
  waiters_.push_back(
      context_.deadlines.Guard(deadline, false, "waiting for the writes in flight", std::move(done)));
  if (std::exchange(is_running_, true)) return;
  access.file->sizes->Query(access.handle->caller(), {}, [this, access](Result<SizeSnapshot> size) {
    if (!size) return FinishRound(ForwardError(size));
    access.file->layouts->ObserveGeneration(size->generation);
    DrainWrites({access.handle->caller(), access.handle->file()}, size->generation, size->attributes.size);
  });
}

void SettledSize::DrainWrites(const DrainWritesRequest& request, uint64_t generation, uint64_t size) {
  context_.metadata.Call(
      request, {},
      [this, self = shared_from_this(), request, generation, size](Result<DrainWritesReply> reply) {
        if (!reply && reply.error().code == ErrorCode::kWouldBlock)
          return DrainWrites(request, generation, size);
        if (!reply) return FinishRound(ForwardError(reply));
        if (reply->ticket != 0)
          return DrainWrites({request.context, request.file, reply->ticket}, generation, size);
        Record(generation, size);
        FinishRound({});
      });
}

void SettledSize::FinishRound(const Result<void>& result) {
  is_running_ = false;
  for (Callback<void>& waiter : std::exchange(waiters_, {})) waiter(result);
}

}  // namespace fairfs
