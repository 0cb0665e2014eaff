#include "store/paged_plan.h"

#include <algorithm>

namespace fairfs {
namespace {

std::optional<uint64_t> FindDigest(const Store& store, const ObjectId& object) {
  const std::optional<ObjectSummary> summary = store.FindObject(object);
  return summary ? std::optional(summary->digest) : std::nullopt;
}

tl::unexpected<Error> MakeChangeError(const ObjectId& object) {
  return MakeError(ErrorCode::kUnavailable,
                   "file {} segment {} changed or was evicted while a read was planned", object.file,
                   object.segment);
}

}  // namespace

Coroutine PlanReadInPages(Executor& executor, Store& store, ObjectId object, uint64_t offset, uint64_t length,
                          size_t page_extent_count, Callback<ReadPlan> done) {
  // The digest covers the version of each byte. It ignores the cleaner's moves, whose sources stay pinned.
  const std::optional<uint64_t> digest = FindDigest(store, object);
  std::vector<ReadPlan> pages;
  size_t extent_count = 0;
  for (uint64_t planned_length = 0; planned_length < length; planned_length += pages.back().length) {
    std::optional<ReadPlan> page =
        store.PlanRead(object, offset + planned_length, length - planned_length, page_extent_count);
    if (!page || FindDigest(store, object) != digest) co_return done(MakeChangeError(object));
    extent_count += page->extents.size();
    pages.push_back(std::move(*page));
    co_await YieldTo(executor);
  }
  const auto pins = std::make_shared<std::vector<std::shared_ptr<void>>>();
  ReadPlan plan{.object = object, .offset = offset, .length = length, .pin = pins};
  plan.extents.reserve(extent_count);
  for (ReadPlan& page : pages) {
    std::ranges::move(page.extents, std::back_inserter(plan.extents));
    pins->push_back(std::move(page.pin));
    page = ReadPlan();
    co_await YieldTo(executor);
  }
  if (FindDigest(store, object) != digest) co_return done(MakeChangeError(object));
  done(std::move(plan));
}

}  // namespace fairfs
