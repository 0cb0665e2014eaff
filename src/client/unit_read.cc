#include "client/unit_read.h"

#include <cstring>

#include "client/live_read.h"
#include "common/backoff.h"
#include "protocol/migration.h"
#include "protocol/retirement.h"

namespace fairfs {
namespace {

// If the group has not answered by then, the leader may know that it has no data.
constexpr Duration kGroupWait = 300ms;
constexpr Duration kLayoutTimeout = 1s;
constexpr Duration kMaxRetryDelay = 1s;

// Returns the end of the last zero in [begin, end) of `payload`, or 0.
uint64_t FindLastZeroEnd(const Buffer& payload, uint64_t begin, uint64_t end) {
  if (begin >= end) return 0;
  const size_t position = payload.view().substr(begin, end - begin).rfind('\0');
  return position == std::string_view::npos ? 0 : begin + position + 1;
}

// Returns the parts of `base_data` inside the sorted `ranges`.
std::vector<BaseData> ClipBaseData(const std::vector<BaseData>& base_data,
                                   const std::vector<ByteRange>& ranges) {
  std::vector<BaseData> clipped;
  auto range = ranges.begin();
  for (auto part = base_data.begin(); part != base_data.end() && range != ranges.end();) {
    const uint64_t part_end = part->file_offset + part->data.size();
    const uint64_t begin = std::max(part->file_offset, range->begin);
    const uint64_t end = std::min(part_end, range->end);
    if (begin < end) clipped.push_back({begin, part->data.Slice(begin - part->file_offset, end - begin)});
    if (part_end <= range->end) {
      ++part;
    } else {
      ++range;
    }
  }
  return clipped;
}

class UnitRead : public std::enable_shared_from_this<UnitRead> {
 public:
  // `base` is null if the range is in none.
  UnitRead(HandleAccess access, StorageRequest request, std::shared_ptr<const BaseMap> base,
           StorageCallback done)
      : context_(access.file->context),
        layouts_(*access.file->layouts),
        access_(std::move(access)),
        request_(std::move(request)),
        range_{request_.offset, request_.offset + request_.length},
        base_(std::move(base)),
        base_grant_(base_ ? layouts_.FindBaseGrant(base_->base().id) : std::nullopt),
        is_base_read_by_server_(base_ && !base_grant_ && !base_->MapFileRange(range_).empty()),
        generation_(layouts_.generation()),
        layout_request_count_(layouts_.request_count()),
        done_(std::move(done)) {}

  void Start() {
    // The waits for a backoff, a map, a layout or another read's requests have no deadline of their own.
    end_deadline_guard_ = context_.deadlines.Guard<void>(
        request_.deadline, /*may_have_taken_effect=*/false, "waiting for migrated data",
        [this, weak_self = weak_from_this()](Result<void> result) {
          const std::shared_ptr<UnitRead> self = weak_self.lock();
          if (result || !self) return;
          Finish(last_failure_.empty()
                     ? ForwardError(result)
                     : request_.deadline.MakeExpiryError(/*may_have_taken_effect=*/false, last_failure_));
        });
    if (access_.file->base_lease.Covers(range_)) {
      group_reply_ = StorageReply{.unwritten_ranges = {range_}};
    } else {
      access_.file->base_lease.RecordMiss(access_.handle, range_);
      if (!is_base_read_by_server_) ReadGroup();
    }
    ReadBase();
  }

 private:
  void ReadGroup() {
    group_request_id_ = context_.storage.Submit(
        request_, [this, self = shared_from_this()](const StorageRequest&, Result<StorageReply> reply) {
          if (!done_) return;  // A paced reply arrives even after Cancel.
          if (!reply) return Finish(std::move(reply));
          group_reply_ = std::move(*reply);
          Advance();
        });
  }

  void ReadBase() {
    auto handle_data = [this, self = shared_from_this()](Result<std::vector<BaseData>> data) {
      if (!done_) return;
      if (!data && (data.error().code == ErrorCode::kCorrupt || data.error().code == ErrorCode::kUnavailable))
        return HandleMissingData(std::move(data.error()));
      base_data_ = std::move(data);
      Advance();
    };
    if (!base_) return context_.PostResult<std::vector<BaseData>>(std::move(handle_data), {});
    if (is_base_read_by_server_) return ReadBaseByServer(std::move(handle_data));
    StorageRequest request = request_;
    request.base_grant = base_grant_.value_or(BaseGrant());
    // The base may have lost bytes that a later write has replaced.
    is_base_read_exact_ = group_reply_.has_value();
    base_ticket_ = context_.bases.Read(
        base_,
        group_reply_ ? std::span<const ByteRange>(group_reply_->unwritten_ranges) : std::span(&range_, 1),
        request, std::move(handle_data));
  }

  // The server omits what the group has. The group is read afterwards, when it has at least as much.
  void ReadBaseByServer(Callback<std::vector<BaseData>> done) {
    is_base_read_exact_ = true;
    ReadLiveBytes(
        context_,
        {.capability = request_.target.capability,
         .read_id = context_.executor.GenerateRandom(),
         .segment = request_.target.object.segment,
         .base = base_->base().id,
         .range = {range_.begin, std::min(range_.end, base_->base().end)}},
        request_.target.object.group, failure_count_,
        [this] { return done_ && !request_.deadline.HasPassed(context_.executor.GetTime()); },
        std::move(done));
  }

  // True if the server has omitted bytes that the group lacks too, as after a truncation that it knows of.
  bool LacksBaseData() const {
    uint64_t byte_count = 0;
    for (const ByteRange range : group_reply_->unwritten_ranges) {
      for (const ChunkExtent& extent : base_->MapFileRange(range)) byte_count += extent.length;
    }
    for (const BaseData& part : ClipBaseData(**base_data_, group_reply_->unwritten_ranges))
      byte_count -= part.data.size();
    return byte_count != 0;
  }

  // Only a base that is still in the layout afterwards has lost data.
  void HandleMissingData(Error error) {
    last_failure_ = error.message;
    FetchLayout([this, error = std::move(error)](bool is_confirmed) {
      if (!is_confirmed || error.code != ErrorCode::kCorrupt) {
        return RunAfter(ComputeBackoff(context_.executor, failure_count_++, 10ms, kMaxRetryDelay),
                        &UnitRead::ReadBase);
      }
      base_data_ = tl::unexpected(error);
      Advance();
    });
  }

  // Ends this read if its layout has changed, and otherwise reports whether the leader has answered.
  void FetchLayout(absl::AnyInvocable<void(bool is_confirmed)> done) {
    layouts_.Resolve(
        {.handle = access_.handle, .index = request_.target.object.segment, .must_be_fresh = true},
        MakeLeaderDeadline(),
        [this, self = shared_from_this(), done = std::move(done)](const Result<bool>& resolved) mutable {
          if (!done_) return;
          if (!resolved && ClassifyError(resolved.error().code) == ErrorClass::kPermanent)
            return Finish(ForwardError(resolved));
          const StripeMap* map = layouts_.FindLayout(request_.target.object.segment);
          if ((resolved && !*resolved) || map == nullptr || layouts_.generation() != generation_ ||
              GetKnownBase(map->layout().bases, range_.begin) != request_.target.known_base)
            return Finish(MakeError(ErrorCode::kStaleGeneration, "the base has been replaced"));
          done(resolved.has_value());
        });
  }

  // Migrated data must stay readable when both disks of its former group are lost.
  void CheckWhetherGroupIsEmpty() {
    FetchLayout([this](bool is_confirmed) {
      if (is_confirmed && !base_) return CheckWhetherRangeIsPastEnd();
      EndGroupCheck(is_confirmed && layouts_.IsRangeRetired(range_, layout_request_count_));
    });
  }

  // No base covers the units past the end of the file.
  void CheckWhetherRangeIsPastEnd() {
    access_.file->sizes->Query(
        *access_.handle, MakeLeaderDeadline(),
        [this, self = shared_from_this()](const Result<SizeSnapshot>& size) {
          if (!done_) return;
          EndGroupCheck(size && size->generation == generation_ && size->attributes.size <= range_.begin);
        });
  }

  void EndGroupCheck(bool is_empty) {
    if (!is_empty) return RunAfter(kMaxRetryDelay, &UnitRead::CheckWhetherGroupIsEmpty);
    group_reply_ = StorageReply{.unwritten_ranges = {range_}};
    Advance();
  }

  Deadline MakeLeaderDeadline() const {
    return {std::min(request_.deadline.time, context_.executor.GetTime() + kLayoutTimeout),
            request_.deadline.cancellation};
  }

  void RunAfter(Duration delay, void (UnitRead::*step)()) {
    timer_ = context_.executor.ScheduleAfter(delay, [this, self = shared_from_this(), step] {
      timer_ = 0;
      (this->*step)();
    });
  }

  // The client has the group's map entry of the epoch that has answered, or a later one.
  bool MayLackWrites() const {
    if (!base_) return false;
    const GroupInfo* group = context_.map_cache.map().FindGroup(request_.target.object.group);
    uint64_t lost_version = group == nullptr ? 0 : group->lost_version;
    if (std::ranges::any_of(layouts_.lost_ranges(),
                            [this](ByteRange lost) { return AreOverlapping(lost, range_); }))
      lost_version = std::max(lost_version, kRestoreLossVersion);
    return MayHaveLostWrites(base_->base(), request_.target.object.group, range_.begin, lost_version);
  }

  void Advance() {
    if (!group_reply_) {
      if (group_request_id_ == 0) ReadGroup();
      const Duration wait = context_.executor.GetTime() - start_time_;
      return RunAfter(kGroupWait - std::min(wait, kGroupWait), &UnitRead::CheckWhetherGroupIsEmpty);
    }
    const auto is_in_base = [this](ByteRange range) { return base_ && !base_->MapFileRange(range).empty(); };
    if (MayLackWrites() &&
        (group_reply_->has_ignored_data || std::ranges::any_of(group_reply_->unwritten_ranges, is_in_base))) {
      Finish(MakeError(ErrorCode::kCorrupt,
                       "group {} may have lost a write to offset {} of file {} that followed its migration",
                       request_.target.object.group, range_.begin, request_.target.object.file));
    } else if (is_base_read_by_server_ && base_data_ && base_data_->has_value() && LacksBaseData()) {
      Finish(MakeError(ErrorCode::kStaleGeneration, "the base has been truncated"));
    } else if (base_data_ && base_data_->has_value()) {
      Finish(MergeBaseData(range_, std::move(*group_reply_), **base_data_,
                           !base_ || base_->base().has_exact_holes));
    } else if (std::ranges::none_of(group_reply_->unwritten_ranges, is_in_base)) {
      Finish(MergeBaseData(range_, std::move(*group_reply_), /*base_data=*/{}, /*has_exact_holes=*/true));
    } else if (base_data_ && base_data_->error().code == ErrorCode::kCorrupt && !is_base_read_exact_) {
      base_data_.reset();
      ReadBase();
    } else if (base_data_) {
      Finish(ForwardError(*base_data_));
    }
  }

  void Finish(Result<StorageReply> reply) {
    if (!done_) return;
    context_.storage.Cancel(group_request_id_);
    context_.bases.Cancel(base_ticket_);
    if (timer_ != 0) context_.executor.CancelTimer(timer_);
    end_deadline_guard_({});
    std::exchange(done_, nullptr)(request_, std::move(reply));
  }

  ClientContext& context_;
  LayoutCache& layouts_;
  const HandleAccess access_;
  const StorageRequest request_;
  const ByteRange range_;
  const TimePoint start_time_ = context_.executor.GetTime();
  const std::shared_ptr<const BaseMap> base_;
  const std::optional<BaseGrant> base_grant_;
  const bool is_base_read_by_server_;
  const uint64_t generation_;            // Of the file, at the start.
  const uint64_t layout_request_count_;  // At the start.
  StorageCallback done_;                 // Null once the read has ended.
  uint64_t group_request_id_ = 0;
  BaseReader::Ticket base_ticket_;
  bool is_base_read_exact_ = false;  // It asks only for the bytes that the group lacks.
  std::optional<StorageReply> group_reply_;
  std::optional<Result<std::vector<BaseData>>> base_data_;
  TimerId timer_ = 0;
  uint32_t failure_count_ = 0;
  std::string last_failure_;  // Of a read of the base.
  Callback<void> end_deadline_guard_;
};

}  // namespace

void SubmitUnitRead(const HandleAccess& access, StorageRequest request, StorageCallback done) {
  LayoutCache& layouts = *access.file->layouts;
  const SegmentBases& bases = layouts.FindLayout(request.target.object.segment)->layout().bases;
  if (bases.bases.empty()) {
    access.file->context.storage.Submit(std::move(request), std::move(done));
    return;
  }
  std::shared_ptr<const BaseMap> base = layouts.FindBaseMap(request.offset);
  std::make_shared<UnitRead>(access, std::move(request), std::move(base), std::move(done))->Start();
}

StorageReply MergeBaseData(ByteRange range, StorageReply reply, const std::vector<BaseData>& base_data,
                           bool has_exact_holes) {
  const std::vector<BaseData> parts = ClipBaseData(base_data, reply.unwritten_ranges);
  const uint32_t group_length = reply.valid_length;
  if (!parts.empty()) {
    const uint64_t length = range.end - range.begin;
    reply.valid_length = static_cast<uint32_t>(
        std::max<uint64_t>(group_length, parts.back().file_offset + parts.back().data.size() - range.begin));
    if (parts.front().data.size() == length) {
      reply.payload = parts.front().data;
    } else {
      const bool has_payload = !reply.payload.empty();
      reply.payload = has_payload ? Buffer::CopyFrom(reply.payload.view()) : Buffer::Allocate(length);
      if (!has_payload) std::memset(reply.payload.data(), 0, length);
      for (const auto& [offset, data, checksum] : parts)
        data.view().copy(reply.payload.data() + (offset - range.begin), data.size());
    }
  }

  // Where the base has no data, the unwritten ranges are holes, and so is all that follows the group's data.
  uint64_t hole_end = reply.hole_end;
  uint64_t position = 0;
  auto unwritten = reply.unwritten_ranges.begin();
  const auto scan_until = [&](uint64_t end) {
    if (std::max<uint64_t>(position, group_length) < end) hole_end = std::max(hole_end, end);
    for (; unwritten != reply.unwritten_ranges.end() && unwritten->begin - range.begin < end; ++unwritten) {
      const uint64_t unwritten_end = std::min(unwritten->end - range.begin, end);
      if (unwritten_end > position) hole_end = std::max(hole_end, unwritten_end);
      if (unwritten->end - range.begin > end) break;
    }
  };
  for (const auto& [offset, data, checksum] : parts) {
    const uint64_t begin = offset - range.begin;
    scan_until(begin);
    position = begin + data.size();
    if (!has_exact_holes) hole_end = std::max(hole_end, FindLastZeroEnd(reply.payload, begin, position));
  }
  scan_until(reply.valid_length);
  reply.hole_end = static_cast<uint32_t>(hole_end);
  return reply;
}

}  // namespace fairfs
