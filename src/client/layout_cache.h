// The segment layouts of one file, which all of a client's handles of that file share.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "client/handle_state.h"

namespace fairfs {

// Returns kProtocolError unless the segment size and the layouts of `view` are well formed.
Result<void> ValidateFileView(const FileView& view);

struct LayoutDemand {
  std::shared_ptr<HandleState> handle;
  uint32_t index = 0;
  uint64_t write_size = 0;     // If not zero, a missing segment is allocated for writes of this size.
  bool must_be_fresh = false;  // Only a request that follows the demand satisfies it.
  std::optional<uint64_t> write_offset;  // See GetSegmentsRequest.
};

// Has at most one request in flight.
class LayoutCache : public std::enable_shared_from_this<LayoutCache> {
 public:
  LayoutCache(ClientContext& context, SegmentSize segment_size)
      : context_(context), segment_size_(segment_size) {}

  SegmentSize segment_size() const { return segment_size_; }
  // The generation that all cached layouts belong to.
  uint64_t generation() const { return generation_; }
  // The pointer is valid until the next change to the cache.
  const StripeMap* FindLayout(uint32_t index) const;
  // Returns the base whose range contains `offset`, or null if there is none or its layout is not cached.
  std::shared_ptr<const BaseMap> FindBaseMap(uint64_t offset);
  // Returns nothing if this client may not read the chunks of `base`.
  std::optional<BaseGrant> FindBaseGrant(BaseId base) const;
  // The number of layout requests so far.
  uint64_t request_count() const { return request_count_; }
  // True if a cached layout, which was requested after `min_request_count` others, says that the groups had
  // no data in `range`. That must lie in one segment.
  bool IsRangeRetired(ByteRange range, std::optional<uint64_t> min_request_count) const;
  // Returns kMinStripeUnit if the layout at `offset` is not cached.
  uint32_t GetStripeUnit(uint64_t offset) const;

  // Those of the view that supplied the cached layouts.
  const std::vector<GenerationRange>& lost_generations() const { return lost_generations_; }
  const std::vector<ByteRange>& lost_ranges() const { return lost_ranges_; }
  // Absent until a view of `generation` has supplied it.
  std::optional<uint64_t> zero_truncation_count() const { return zero_truncation_count_; }

  // `view` must be valid. A view of an older generation is ignored.
  void InstallView(FileView view, uint64_t request_number = 0);
  void ObserveGeneration(uint64_t generation);
  // Returns ObjectTarget::generation for a cached layout.
  uint64_t GetTargetGeneration(const StripeMap& map) const {
    return std::max(generation_, map.layout().generation);
  }
  // Call when a storage server has refused `target` with kStaleGeneration.
  void Invalidate(const ObjectTarget& target);
  // Call when a storage server has refused a write at `offset` with kNoSpace. Success means "try it again".
  // See MoveSegmentRequest.
  void RequestMove(HandleState& handle, uint64_t offset, uint64_t target_generation, bool is_persistent,
                   const Deadline& deadline, Callback<void> done);

  // Returns true once the layout has been cached, and false if the segment was a hole of `generation()` at
  // some time after this call. While the leader is silent, a reader may get a result of RecoverLayout.
  void Resolve(LayoutDemand demand, const Deadline& deadline, Callback<bool> done);
  // Starts to resolve `demand` unless its layout is cached or already requested.
  void Prefetch(LayoutDemand demand);
  void DiscardWaiters() { waiters_.clear(); }

 private:
  struct Entry {
    StripeMap map;
    uint64_t request_number = 0;  // Counted from 1; 0 if another kind of request has supplied it.
    std::vector<std::shared_ptr<const BaseMap>>
        base_maps;                               // Parallel to the layout's bases; built on demand.
    uint64_t sequence = 0;                       // Differs from that of every other entry so far.
    bool is_refused = false;                     // Only a recovery uses such an entry.
    TimePoint recovery_time = TimePoint::min();  // The earliest start of the next recovery.
  };

  struct Waiter {
    LayoutDemand demand;
    Deadline deadline;
    Callback<bool> done;  // Null for a prefetch.
    bool precedes_request = false;
  };

  void StoreLayout(SegmentLayout layout, uint64_t request_number);
  // Has no effect unless a reader waits for a later copy of a layout that has been cached.
  void ScheduleRecovery(uint32_t index);
  void StartRecovery(uint32_t index, const Capability& capability);
  void FinishRecovery(uint32_t index, uint64_t sequence, Result<SegmentLayout> layout);
  void SendNextRequest();
  GetSegmentsRequest BuildRequest(const LayoutDemand& demand) const;
  void HandleReply(const GetSegmentsRequest& request, const HandleState& handle, Result<FileView> view);
  void InstallBaseGrants(const std::vector<BaseGrant>& grants);
  void EvictLayouts(uint32_t recent_index);

  ClientContext& context_;
  const SegmentSize segment_size_;
  uint64_t generation_ = 0;
  std::optional<uint64_t> zero_truncation_count_;
  std::vector<GenerationRange> lost_generations_;
  std::vector<ByteRange> lost_ranges_;
  bool needs_base_grants_ = false;
  std::map<BaseId, BaseGrant> base_grants_;  // By their last base.
  std::map<uint32_t, Entry> layouts_;
  uint64_t request_count_ = 0;
  std::vector<Waiter> waiters_;
  bool is_request_in_flight_ = false;
  uint64_t entry_count_ = 0;
  std::optional<TimePoint> silence_start_time_;  // Of the first request since the leader's last answer.
  std::set<uint32_t> recovering_indexes_;        // Their recoveries are scheduled or in progress.
};

}  // namespace fairfs
