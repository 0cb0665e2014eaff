#include "replication/defragmenter.h"

#include <algorithm>

#include "common/checksum.h"
#include "replication/copy_source.h"
#include "replication/plan_reader.h"
#include "replication/write_pipeline.h"

namespace fairfs {
namespace {

// With fewer extents in a range, a rewrite would cost more than 256 bytes for each extent that it removes.
constexpr size_t kMinExtentCount = 256;
constexpr uint64_t kMaxTinyWriteSize = kMinStripeUnit / kMinExtentCount;
constexpr size_t kMinRunExtentCount = 32;
constexpr uint64_t kWritesPerExamination = 64;
constexpr size_t kMaxQueueSize = 16384;

// Returns the long runs of adjacent data from `first_epoch` on. Gaps stay unwritten, because an append may
// still fill them.
std::vector<std::span<const PlannedExtent>> FindRuns(std::span<const PlannedExtent> extents,
                                                     Epoch first_epoch) {
  std::vector<std::span<const PlannedExtent>> runs;
  while (!extents.empty()) {
    size_t count = 0;
    while (count < extents.size() && extents[count].blocks.length != 0 &&
           extents[count].extent.version.epoch >= first_epoch &&
           (count == 0 || extents[count - 1].extent.end() == extents[count].extent.offset)) {
      ++count;
    }
    if (count >= kMinRunExtentCount) runs.push_back(extents.first(count));
    extents = extents.subspan(std::max<size_t>(count, 1));
  }
  return runs;
}

}  // namespace

void Defragmenter::RecordWrite(const ObjectId& object, const Extent& extent) {
  if (extent.length > kMaxTinyWriteSize || queue_.size() == kMaxQueueSize ||
      MixBits(extent.version.sequence) % kWritesPerExamination != 0) {
    return;
  }
  queue_.emplace(object, AlignDown(extent.offset, kMinStripeUnit));
  if (!std::exchange(is_running_, true)) RunQueue();
}

Coroutine Defragmenter::RunQueue() {
  const std::shared_ptr<WritePipeline> owner = pipeline_.shared_from_this();
  while (!queue_.empty() && !group_->is_retired) {
    const ObjectId object = queue_.begin()->first;
    ByteRange range{queue_.begin()->second, queue_.begin()->second + kMinStripeUnit};
    queue_.erase(queue_.begin());
    while (range.begin < range.end) {
      co_await YieldTo(group_->disk.executor);
      const Result<uint64_t> end = co_await AwaitCallback<uint64_t>(
          [&](auto resume) { RewriteRuns(object, range, std::move(resume)); });
      range.begin = end.value_or(range.end);
    }
  }
  is_running_ = false;
}

Coroutine Defragmenter::RewriteRuns(ObjectId object, ByteRange range, Callback<uint64_t> done) {
  Result<ReadPlan> loaded = co_await AwaitCallback<ReadPlan>([&](auto resume) {
    PlanRange(group_->disk, object, range.begin, range.end - range.begin, std::move(resume), kMinExtentCount);
  });
  if (!loaded || loaded->extents.size() < kMinExtentCount) co_return done(range.end);
  loaded->pin.reset();

  const Result<Version> version = co_await AwaitCallback<Version>(
      [&](auto resume) { pipeline_.ReserveVersion(object, range, std::move(resume)); });
  std::optional<ReadPlan> plan =
      group_->disk.GetStore().PlanRead(object, range.begin, range.end - range.begin, kMaxBatchExtentCount);
  if (!version || !plan) co_return done(range.end);
  // A merge with a past member can add a write of an earlier epoch, and acknowledge its retry. A new version
  // for older data would hide that write. It would also let an old copy hide a base; see MayPrecedeBase.
  const GroupInfo& info = group_->info;
  const Epoch first_epoch =
      info.is_merging || !info.past_memberships.empty() ? info.epoch : info.first_intact_epoch;
  std::vector<std::pair<uint64_t, Buffer>> rewrites;  // The offset and the data of each run.
  for (const std::span<const PlannedExtent> run : FindRuns(plan->extents, first_epoch)) {
    const Result<std::vector<ExtentData>> parts = co_await AwaitCallback<std::vector<ExtentData>>(
        [&](auto resume) { ReadExtents(group_->disk, kCleanJob, object, run, std::move(resume)); });
    if (!parts || std::ranges::any_of(*parts, &ExtentData::is_damaged)) continue;
    std::vector<Buffer> buffers;
    for (const ExtentData& part : *parts) buffers.push_back(part.data);
    rewrites.emplace_back(run.front().extent.offset, JoinBuffers(buffers));
  }
  plan->pin.reset();  // The writes may need the pinned zones.
  for (std::pair<uint64_t, Buffer>& rewrite : rewrites) {
    const Result<WriteReply> written = co_await AwaitCallback<WriteReply>([&](auto resume) {
      pipeline_.Rewrite(object, rewrite.first, *version, std::move(rewrite.second), std::move(resume));
    });
    if (!written) co_return done(ForwardError(written));
  }
  done(plan->offset + plan->length);
}

}  // namespace fairfs
