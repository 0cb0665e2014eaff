#include "client/layout_cache.h"

#include "client/layout_recovery.h"
#include "protocol/migration.h"
#include "protocol/retirement.h"

namespace fairfs {
namespace {

constexpr size_t kMaxCachedLayoutCount = 1024;
constexpr size_t kMaxBaseGrantCount = 16384;
constexpr uint64_t kMaxTotalWeight = 1 << 22;
// A recovery asks many disks, so it begins only after this silence of the leader, and as long after the last.
constexpr Duration kRecoveryDelay = 1s;

bool HasValidWeights(const std::vector<StripeTarget>& targets) {
  uint64_t total_weight = 0;
  for (const StripeTarget& target : targets) total_weight += target.weight;
  return total_weight != 0 && total_weight <= kMaxTotalWeight;
}

bool IsValidLayout(const SegmentLayout& layout) {
  return ValidateStripeUnit(layout.stripe_unit) && HasValidWeights(layout.targets) &&
         std::ranges::all_of(layout.moves, HasValidWeights, &LayoutMove::targets) &&
         ValidateSegmentBases(layout.bases);
}

}  // namespace

Result<void> ValidateFileView(const FileView& view) {
  if (!view.segment_size.IsValid()) {
    return MakeError(ErrorCode::kProtocolError, "file {} has invalid segment_size {}", view.attributes.inode,
                     view.segment_size.bits);
  }
  const auto invalid = std::ranges::find_if_not(view.segments, IsValidLayout);
  if (invalid == view.segments.end()) return {};
  return MakeError(ErrorCode::kProtocolError,
                   "segment {} of file {} has stripe_unit {}, {} targets and {} bases", invalid->index,
                   view.attributes.inode, invalid->stripe_unit, invalid->targets.size(),
                   invalid->bases.bases.size());
}

const StripeMap* LayoutCache::FindLayout(uint32_t index) const {
  const auto entry = layouts_.find(index);
  return entry == layouts_.end() || entry->second.is_refused ? nullptr : &entry->second.map;
}

std::shared_ptr<const BaseMap> LayoutCache::FindBaseMap(uint64_t offset) {
  const auto entry = layouts_.find(GetSegmentIndex(offset, segment_size_));
  if (entry == layouts_.end() || entry->second.is_refused) return nullptr;
  const SegmentBases& bases = entry->second.map.layout().bases;
  const BaseRecord* base = FindBase(bases, offset);
  if (base == nullptr) return nullptr;
  entry->second.base_maps.resize(bases.bases.size());
  std::shared_ptr<const BaseMap>& map = entry->second.base_maps[base - bases.bases.data()];
  if (!map) map = std::make_shared<BaseMap>(*base);
  return map;
}

bool LayoutCache::IsRangeRetired(ByteRange range, std::optional<uint64_t> min_request_count) const {
  const auto entry = layouts_.find(GetSegmentIndex(range.begin, segment_size_));
  if (entry == layouts_.end() || entry->second.is_refused ||
      (min_request_count && entry->second.request_number <= *min_request_count))
    return false;
  const StripeMap& map = entry->second.map;
  const uint32_t unit = map.layout().stripe_unit;
  for (uint64_t offset = AlignDown(range.begin, unit); offset < range.end; offset += unit) {
    if (!IsRetired(map.layout().bases, map.GetGroup(offset), offset)) return false;
  }
  return true;
}

std::optional<BaseGrant> LayoutCache::FindBaseGrant(BaseId base) const {
  if (!needs_base_grants_) return BaseGrant();
  if (base_grants_.empty()) return std::nullopt;
  if (const BaseGrant& last = base_grants_.rbegin()->second; last.Covers(base)) return last;
  const auto entry = base_grants_.find(base);
  return entry == base_grants_.end() ? std::nullopt : std::optional(entry->second);
}

void LayoutCache::InstallBaseGrants(const std::vector<BaseGrant>& grants) {
  needs_base_grants_ = true;
  // The last one covers the future bases.
  if (base_grants_.size() > kMaxBaseGrantCount)
    base_grants_.erase(base_grants_.begin(), std::prev(base_grants_.end()));
  for (const BaseGrant& grant : grants) {
    BaseGrant& known = base_grants_.try_emplace(grant.last, grant).first->second;
    if (grant.first < known.first) known = grant;
  }
}

void LayoutCache::InstallView(FileView view, uint64_t request_number) {
  if (view.base_grants) InstallBaseGrants(*view.base_grants);
  ObserveGeneration(view.generation);
  if (view.generation < generation_) return;
  lost_ranges_ = std::move(view.lost_ranges);
  zero_truncation_count_ = std::max(zero_truncation_count_, view.zero_truncation_count);
  lost_generations_ = std::move(view.lost_generations);
  if (view.segments.empty()) return;
  const uint32_t recent_index = view.segments.front().index;
  for (SegmentLayout& layout : view.segments) {
    const StripeMap* cached = FindLayout(layout.index);
    // The bases change within a generation. A layout whose bases are out of date is refused and fetched
    // again.
    const uint64_t min_generation =
        cached == nullptr ? 0 : cached->layout().generation + (request_number == 0 ? 1 : 0);
    if (layout.generation >= min_generation) StoreLayout(std::move(layout), request_number);
  }
  EvictLayouts(recent_index);
}

void LayoutCache::StoreLayout(SegmentLayout layout, uint64_t request_number) {
  const uint32_t index = layout.index;
  context_.map_cache.FetchGroups(ListLayoutGroups(layout));
  layouts_.insert_or_assign(index, Entry{.map = StripeMap(std::move(layout)),
                                         .request_number = request_number,
                                         .sequence = ++entry_count_});
}

void LayoutCache::EvictLayouts(uint32_t recent_index) {
  while (layouts_.size() > kMaxCachedLayoutCount) {
    const int64_t distance_below = int64_t{recent_index} - layouts_.begin()->first;
    const int64_t distance_above = int64_t{layouts_.rbegin()->first} - recent_index;
    layouts_.erase(distance_below > distance_above ? layouts_.begin() : std::prev(layouts_.end()));
  }
}

uint32_t LayoutCache::GetStripeUnit(uint64_t offset) const {
  const StripeMap* map = FindLayout(GetSegmentIndex(offset, segment_size_));
  return map == nullptr ? kMinStripeUnit : map->layout().stripe_unit;
}

void LayoutCache::ObserveGeneration(uint64_t generation) {
  if (generation <= generation_) return;
  generation_ = generation;
  zero_truncation_count_.reset();
  layouts_.clear();
}

void LayoutCache::Invalidate(const ObjectTarget& target) {
  const StripeMap* map = FindLayout(target.object.segment);
  if (map != nullptr && GetTargetGeneration(*map) <= target.generation)
    layouts_.at(target.object.segment).is_refused = true;
}

void LayoutCache::RequestMove(HandleState& handle, uint64_t offset, uint64_t target_generation,
                              bool is_persistent, const Deadline& deadline, Callback<void> done) {
  const StripeMap* map = FindLayout(GetSegmentIndex(offset, segment_size_));
  if (map == nullptr || GetTargetGeneration(*map) > target_generation) return done({});
  handle.CallWithHandle(MoveSegmentRequest{.file = handle.file(),
                                           .offset = offset,
                                           .generation = target_generation,
                                           .is_persistent = is_persistent},
                        deadline,
                        [self = shared_from_this(), done = std::move(done)](Result<FileView> view) mutable {
                          const Result<void> checked = view ? ValidateFileView(*view) : ForwardError(view);
                          if (checked) self->InstallView(std::move(*view));
                          done(checked);
                        });
}

void LayoutCache::Resolve(LayoutDemand demand, const Deadline& deadline, Callback<bool> done) {
  const uint32_t index = demand.index;
  waiters_.push_back(
      {std::move(demand), deadline,
       context_.deadlines.Guard(deadline, false, "waiting for a layout from the metadata servers",
                                std::move(done))});
  SendNextRequest();
  ScheduleRecovery(index);
}

void LayoutCache::ScheduleRecovery(uint32_t index) {
  const auto entry = layouts_.find(index);
  if (entry == layouts_.end() || recovering_indexes_.contains(index)) return;
  const TimePoint now = context_.executor.GetTime();
  const auto reader = std::ranges::find_if(waiters_, [&](const Waiter& waiter) {
    return waiter.demand.index == index && waiter.demand.write_size == 0 && waiter.done &&
           !waiter.deadline.HasPassed(now);
  });
  if (reader == waiters_.end()) return;
  recovering_indexes_.insert(index);
  context_.executor.ScheduleAt(
      std::max({now, silence_start_time_.value_or(now) + kRecoveryDelay, entry->second.recovery_time}),
      [weak_self = weak_from_this(), index, capability = reader->demand.handle->capability()] {
        if (const std::shared_ptr<LayoutCache> self = weak_self.lock())
          self->StartRecovery(index, capability);
      });
}

void LayoutCache::StartRecovery(uint32_t index, const Capability& capability) {
  const auto entry = layouts_.find(index);
  if (entry == layouts_.end() || !silence_start_time_ ||
      context_.executor.GetTime() < *silence_start_time_ + kRecoveryDelay) {
    recovering_indexes_.erase(index);
    return ScheduleRecovery(index);
  }
  const StripeMap& map = entry->second.map;
  RecoverLayout(
      context_, capability, map.layout(), GetTargetGeneration(map),
      [weak_self = weak_from_this(), index, sequence = entry->second.sequence](Result<SegmentLayout> layout) {
        if (const std::shared_ptr<LayoutCache> self = weak_self.lock())
          self->FinishRecovery(index, sequence, std::move(layout));
      });
}

void LayoutCache::FinishRecovery(uint32_t index, uint64_t sequence, Result<SegmentLayout> layout) {
  if (const auto entry = layouts_.find(index);
      entry != layouts_.end() && entry->second.sequence == sequence) {
    if (layout) StoreLayout(std::move(*layout), /*request_number=*/0);
    entry->second.recovery_time = context_.executor.GetTime() + kRecoveryDelay;
  }
  std::vector<Callback<bool>> readers;
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const LayoutDemand& demand = waiter.demand;
    if (demand.index == index && demand.write_size == 0 && !demand.must_be_fresh && waiter.done &&
        FindLayout(index) != nullptr) {
      readers.push_back(std::move(waiter.done));
    } else {
      waiters_.push_back(std::move(waiter));
    }
  }
  recovering_indexes_.erase(index);
  for (Callback<bool>& done : readers) done(true);
  ScheduleRecovery(index);
}

void LayoutCache::Prefetch(LayoutDemand demand) {
  const auto has_same_index = [&](const Waiter& waiter) { return waiter.demand.index == demand.index; };
  if (FindLayout(demand.index) != nullptr || std::ranges::any_of(waiters_, has_same_index)) return;
  waiters_.push_back({std::move(demand), context_.MakeSharedDeadline()});
  SendNextRequest();
}

void LayoutCache::SendNextRequest() {
  if (is_request_in_flight_) return;
  // The deadline monitor reports the expiry to the callbacks of those that are dropped here.
  std::erase_if(waiters_, [now = context_.executor.GetTime()](const Waiter& waiter) {
    return waiter.deadline.HasPassed(now) || (!waiter.done && waiter.demand.handle->is_closed());
  });
  if (waiters_.empty()) return;
  is_request_in_flight_ = true;
  ++request_count_;
  if (!silence_start_time_) silence_start_time_ = context_.executor.GetTime();
  for (Waiter& waiter : waiters_) waiter.precedes_request = true;
  const auto blocked = std::ranges::find_if(waiters_, [](const Waiter& waiter) { return !!waiter.done; });
  const LayoutDemand& demand = (blocked == waiters_.end() ? waiters_.front() : *blocked).demand;
  const GetSegmentsRequest request = BuildRequest(demand);
  demand.handle->CallWithHandle(
      request, context_.MakeSharedDeadline(),
      [self = shared_from_this(), request, handle = demand.handle](Result<FileView> view) {
        self->HandleReply(request, *handle, std::move(view));
      });
}

GetSegmentsRequest LayoutCache::BuildRequest(const LayoutDemand& demand) const {
  GetSegmentsRequest request{.file = demand.handle->file(),
                             .first_index = demand.index,
                             .allocate = demand.write_size != 0,
                             .write_size = demand.write_size,
                             .write_offset = demand.write_offset};
  if (!request.allocate) {
    request.first_index = AlignDown(demand.index, kMaxSegmentsPerRequest);
    request.count = kMaxSegmentsPerRequest;
    return request;
  }
  const auto needs_next_index = [&](const Waiter& waiter) {
    return waiter.demand.write_size != 0 && waiter.demand.index == request.first_index + request.count;
  };
  while (request.count < kMaxSegmentsPerRequest && std::ranges::any_of(waiters_, needs_next_index)) {
    ++request.count;
  }
  return request;
}

void LayoutCache::HandleReply(const GetSegmentsRequest& request, const HandleState& handle,
                              Result<FileView> view) {
  if (view) {
    if (const Result<void> checked = ValidateFileView(*view); !checked) view = ForwardError(checked);
  }
  if (view && request.allocate &&
      (view->segments.empty() || view->segments[0].index != request.first_index)) {
    view = MakeError(ErrorCode::kProtocolError, "segment {} was not allocated", request.first_index);
  }
  const bool is_current = view && view->generation >= generation_;
  const bool has_failed = !view && ClassifyError(view.error().code) == ErrorClass::kPermanent;
  if (view || has_failed) silence_start_time_.reset();
  if (view) InstallView(std::move(*view), request_count_);

  std::vector<std::pair<Callback<bool>, Result<bool>>> completions;
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const LayoutDemand& demand = waiter.demand;
    const bool is_covered = waiter.precedes_request && demand.index >= request.first_index &&
                            demand.index - request.first_index < request.count;
    const bool needs_allocation = demand.write_size != 0;
    const bool is_fresh = is_current && is_covered && (!demand.write_offset || request.write_offset);
    if (FindLayout(demand.index) != nullptr && (!demand.must_be_fresh || is_fresh)) {
      completions.emplace_back(std::move(waiter.done), true);
    } else if (is_current && is_covered && !needs_allocation) {
      completions.emplace_back(std::move(waiter.done), false);
    } else if (has_failed && is_covered && demand.handle.get() == &handle &&
               needs_allocation == request.allocate) {
      completions.emplace_back(std::move(waiter.done), ForwardError(view));
    } else {
      waiters_.push_back(std::move(waiter));
    }
  }
  for (auto& [done, result] : completions) {
    if (done) done(std::move(result));
  }
  is_request_in_flight_ = false;
  SendNextRequest();
}

}  // namespace fairfs
