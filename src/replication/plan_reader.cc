#include "replication/plan_reader.h"

#include <algorithm>

#include "common/checksum.h"
#include "store/paged_plan.h"

namespace fairfs {
namespace {

// A device read also fails for a transient error, or for a bad sector in a read that was merged with it.
constexpr int kBlockReadAttemptCount = 2;
constexpr Duration kLargePlanPollInterval = 10ms;

Coroutine PlanLargeRead(DiskContext& disk, JobId job, ObjectId object, ByteRange range,
                        Callback<ReadPlan> done) {
  const uint64_t length = range.end - range.begin;
  Result<ReadPlan> plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
    PlanRange(disk, object, range.begin, length, std::move(resume), kMaxPageExtentCount);
  });
  if (!plan || plan->length == length) co_return done(std::move(plan));
  *plan = ReadPlan();
  while (!disk.large_plans[job].expired()) {
    co_await AwaitTask(
        [&](Task resume) { disk.executor.ScheduleAfter(kLargePlanPollInterval, std::move(resume)); });
  }
  std::erase_if(disk.large_plans, [](const auto& entry) { return entry.second.expired(); });
  auto pin = std::make_shared<std::shared_ptr<void>>();
  disk.large_plans[job] = pin;
  plan = co_await AwaitCallback<ReadPlan>([&](auto resume) {
    PlanReadInPages(disk.executor, disk.GetStore(), object, range.begin, length, kMaxPageExtentCount,
                    std::move(resume));
  });
  // A writer could defeat any number of attempts, so the second one takes a single task.
  if (!plan) {
    plan = co_await AwaitCallback<ReadPlan>(
        [&](auto resume) { PlanRange(disk, object, range.begin, length, std::move(resume)); });
  }
  if (plan) {
    *pin = std::move(plan->pin);
    plan->pin = std::move(pin);
  }
  done(std::move(plan));
}

Coroutine ReadLargePlan(ReplicaStorage& storage, RequestTag tag, ReadPlan plan, Callback<ServedRead> done) {
  ServedRead whole{Buffer::Allocate(plan.length)};
  uint64_t offset = plan.offset;
  for (auto first = plan.extents.begin(); first != plan.extents.end();) {
    const auto last = first + std::min<ptrdiff_t>(kMaxBatchExtentCount, plan.extents.end() - first);
    const uint64_t end = last == plan.extents.end() ? plan.offset + plan.length : last->extent.offset;
    const Result<ServedRead> part = co_await AwaitCallback<ServedRead>([&](auto resume) {
      storage.SubmitRead(tag, {plan.object, offset, end - offset, {first, last}}, /*streaming_unit=*/0,
                         std::move(resume));
    });
    if (!part) co_return done(ForwardError(part));
    std::ranges::copy(part->data.view(), whole.data.data() + (offset - plan.offset));
    whole.receipt.cost += part->receipt.cost;
    whole.receipt.queue_time += part->receipt.queue_time;
    whole.receipt.disk_time += part->receipt.disk_time;
    first = last;
    offset = end;
  }
  done(std::move(whole));
}

std::vector<PlannedExtent> SplitIntoBlocks(const PlannedExtent& planned) {
  std::vector<PlannedExtent> blocks;
  const uint64_t origin = planned.extent.offset - planned.skip_length;
  for (size_t index = 0; index < planned.checksums.size(); ++index) {
    const uint64_t position = index * kChecksumBlockSize;
    const uint64_t length = std::min<uint64_t>(kChecksumBlockSize, planned.blocks.length - position);
    const uint64_t begin = std::max(origin + position, planned.extent.offset);
    const uint64_t end = std::min(origin + position + length, planned.extent.end());
    blocks.push_back({{begin, end - begin, planned.extent.version},
                      {planned.blocks.address + position, length},
                      index == 0 ? planned.skip_length : 0,
                      {planned.checksums[index]}});
  }
  return blocks;
}

}  // namespace

ReadPlan PackExtents(const ObjectId& object, std::span<const PlannedExtent> extents) {
  ReadPlan plan{object};
  for (const PlannedExtent& planned : extents) {
    if (planned.blocks.length == 0) continue;
    plan.extents.push_back(planned);
    plan.extents.back().extent.offset = plan.length;
    plan.length += planned.extent.length;
  }
  return plan;
}

std::vector<Extent> GetExtents(const ReadPlan& plan) {
  std::vector<Extent> extents;
  extents.reserve(plan.extents.size());
  for (const PlannedExtent& planned : plan.extents) extents.push_back(planned.extent);
  return extents;
}

std::vector<Extent> GetLostExtents(const ReadPlan& plan) {
  std::vector<Extent> extents;
  for (const PlannedExtent& planned : plan.extents) {
    if (planned.is_lost()) extents.push_back(planned.extent);
  }
  return extents;
}

void PlanClientRead(DiskContext& disk, JobId job, const ObjectId& object, ByteRange range,
                    Callback<ReadPlan> done) {
  const uint64_t length = range.end - range.begin;
  std::optional<ReadPlan> plan = disk.GetStore().PlanRead(object, range.begin, length, kMaxPageExtentCount);
  if (plan && plan->length == length) return done(std::move(*plan));
  PlanLargeRead(disk, job, object, range, std::move(done));
}

void ReadInBatches(ReplicaStorage& storage, const RequestTag& tag, ReadPlan plan, uint32_t streaming_unit,
                   Callback<ServedRead> done) {
  if (plan.extents.size() <= kMaxBatchExtentCount) {
    return storage.SubmitRead(tag, std::move(plan), streaming_unit, std::move(done));
  }
  ReadLargePlan(storage, tag, std::move(plan), std::move(done));
}

Coroutine ReadExtents(DiskContext& disk, JobId job, ObjectId object, std::span<const PlannedExtent> extents,
                      Callback<std::vector<ExtentData>> done) {
  const bool is_one_block = extents.size() == 1 && extents.front().checksums.size() == 1;
  Result<ServedRead> read;
  for (int attempt = 0; attempt < (is_one_block ? kBlockReadAttemptCount : 1); ++attempt) {
    read = co_await AwaitCallback<ServedRead>([&](auto resume) {
      disk.storage.SubmitRead({.job = job, .ordering_key = disk.executor.GetWallTime()},
                              PackExtents(object, extents), /*streaming_unit=*/0, std::move(resume));
    });
    if (read) break;
    if (read.error().code != ErrorCode::kCorrupt) co_return done(ForwardError(read));
  }
  std::vector<ExtentData> results;
  if (read || is_one_block) {
    uint64_t position = 0;
    for (const PlannedExtent& planned : extents) {
      results.push_back({planned.extent});
      if (!read || planned.blocks.length == 0) continue;
      results.back().data = read->data.Slice(position, planned.extent.length);
      position += planned.extent.length;
    }
    co_return done(std::move(results));
  }
  // Bisection finds one damaged block in about twice the bytes of the first read.
  std::vector<PlannedExtent> blocks;
  if (extents.size() == 1) extents = blocks = SplitIntoBlocks(extents.front());
  const size_t middle = extents.size() / 2;
  for (int half = 0; half < 2; ++half) {
    Result<std::vector<ExtentData>> part = co_await AwaitCallback<std::vector<ExtentData>>([&](auto resume) {
      ReadExtents(disk, job, object, half == 0 ? extents.first(middle) : extents.subspan(middle),
                  std::move(resume));
    });
    if (!part) co_return done(ForwardError(part));
    std::ranges::move(*part, std::back_inserter(results));
  }
  done(std::move(results));
}

}  // namespace fairfs
