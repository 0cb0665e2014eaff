#include "replication/refused_writes.h"

#include "protocol/timings.h"

namespace fairfs {

void RefusedWrites::RecordRefusal(const WriteRequest& request, TimePoint now) {
  if (now >= next_sweep_time_) {
    absl::erase_if(refusals_,
                   [now](const auto& entry) { return now - entry.second.time > 2 * kMaxWriteAge; });
    next_sweep_time_ = now + kMaxWriteAge;
  }
  Refusal& refusal = refusals_[{request.id.client, request.target.object.file}];
  refusal = {std::max(refusal.sequence, request.id.sequence), now};
}

Result<void> RefusedWrites::CheckWrite(const WriteRequest& request) const {
  const auto refusal = refusals_.find({request.id.client, request.target.object.file});
  if (refusal == refusals_.end() || refusal->second.sequence < request.id.sequence) return {};
  return MakeError(ErrorCode::kStaleGeneration,
                   "request {} to file {} is not later than the refused request {}", request.id.sequence,
                   request.target.object.file, refusal->second.sequence);
}

}  // namespace fairfs
