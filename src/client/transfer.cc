#include "client/transfer.h"

#include <absl/container/inlined_vector.h>

#include <cstring>
#include <map>

#include "client/unit_read.h"
#include "common/backoff.h"
#include "protocol/migration.h"
#include "protocol/retirement.h"
#include "protocol/urgent_requests.h"

namespace fairfs {
namespace {

// Limits on the part of one operation that is in progress at a time.
constexpr uint64_t kWindowBytes = 256 * kMiB;
constexpr uint32_t kWindowPieceCount = 4096;
// The attempts take about 3 s, in which the leader normally hears that the disk is full and moves the unit.
constexpr uint32_t kPersistentRefusalCount = 40;
// From then on, the leader delays or fails the write whenever a disk is short of space. So this ends only
// refusals that no report explains.
constexpr uint32_t kMaxRefusalCount = 160;
// An outdated layout and an outdated WriteCondition::version_limit both give kStaleGeneration.
constexpr uint32_t kMaxVersionLimitRetryCount = 4;

// A part of an extent.
struct Piece {
  uint64_t offset = 0;
  uint64_t length = 0;
  char* data = nullptr;
  uint32_t extent_index = 0;
  uint32_t retry_count = 0;
  uint32_t refusal_count = 0;       // With kNoSpace.
  uint64_t refused_generation = 0;  // The target's, at the last refusal.
  uint64_t extent_length = 0;
  uint64_t generation = 0;  // Of the file, at the last attempt.
  // The file had at least this size in this generation before the next attempt.
  uint64_t known_size = 0;
  uint64_t known_size_generation = 0;
  uint64_t settled_size = 0;  // In `generation`, before the last attempt.
  // Writes: the identity and the group of an earlier attempt that may have taken effect.
  WriteIdentity write;
  GroupId written_group;
  uint64_t written_generation = 0;
  BaseId written_base;  // What that attempt named. A later base may have the write, or may not be reopened.
  uint64_t written_layout_version = 0;
  bool is_stored = false;      // In `written_group`, whose reply had WriteReply::may_have_moved.
  Version version_limit;       // In `written_group`, for a write with a condition.
  bool replaces_tail = false;  // It has met data, and HeadFirstWrite::may_replace_tail applies.
  bool is_in_order = false;    // All pieces at lower offsets have ended.

  uint64_t GetEnd() const { return offset + length; }
  bool IsRetryIn(GroupId group) const { return write.sequence != 0 && group == written_group; }
};

class Transfer : public std::enable_shared_from_this<Transfer> {
 public:
  Transfer(HandleAccess access, bool is_write, Deadline deadline, bool ignores_lost_locks = false)
      : context_(access.file->context),
        layouts_(*access.file->layouts),
        access_(std::move(access)),
        is_write_(is_write),
        ignores_lost_locks_(ignores_lost_locks),
        deadline_(std::move(deadline)),
        start_time_(context_.executor.GetTime()),
        lock_loss_count_(access_.handle->lock_loss_count()),
        user_loss_count_(access_.handle->user_locks().loss_count()),
        tag_{.job = access_.handle->capability().job, .ordering_key = context_.executor.GetWallTime()} {}
  virtual ~Transfer() = default;

  template <typename Extent>
  void Start(std::span<const Extent> extents) {
    uint64_t fragment_count = 0;
    uint64_t length = 0;
    for (size_t index = extents.size(); index-- > 0;) {
      const Extent& extent = extents[index];
      if (extent.data.empty()) continue;
      waiting_.push_back({.offset = extent.offset,
                          .length = extent.data.size(),
                          .data = const_cast<char*>(extent.data.data()),
                          .extent_index = static_cast<uint32_t>(index),
                          .extent_length = extent.data.size()});
      fragment_count += EstimateFragmentCount(waiting_.back());
      length += extent.data.size();
    }
    if (is_write_) tag_.written_bytes = access_.handle->AddWrittenBytes(length);
    tag_.fragment_count = std::min<uint64_t>(fragment_count, UINT32_MAX);
    StartFirstPieces();
  }

  // For pieces without data.
  void StartRanges(std::span<const ByteRange> ranges) {
    for (const ByteRange& range : ranges)
      waiting_.push_back({.offset = range.begin, .length = range.end - range.begin});
    StartFirstPieces();
  }

 protected:
  // Each of these must lead to one call of EndPiece, RetryPiece or FailPiece, from a later task.
  virtual void SendPiece(Piece piece, StorageRequest request) = 0;
  virtual void HandleHole(Piece piece) = 0;
  // Returns true if `piece` is no longer needed.
  virtual bool SkipPiece(const Piece& piece) = 0;
  virtual void Finish() = 0;
  virtual uint32_t GetMaxActiveCount() const { return kWindowPieceCount; }
  // Whether one piece may cover several stripe units of a retired range.
  virtual bool MayJoinUnits() const { return !is_write_; }

  static StorageRequest MakeDataEndQuery(const StorageRequest& request) {
    return {.kind = RequestKind::kDataEnd,
            .target = request.target,
            .operation_start_time = request.operation_start_time,
            .deadline = request.deadline};
  }

  void EndPiece(const Piece& piece) {
    --active_count_;
    active_bytes_ -= piece.length;
    StartPieces();
  }

  void RetryPiece(const Piece& piece) {
    waiting_.push_back(piece);
    EndPiece(piece);
  }

  // Repeats `piece` by itself, once all pieces at lower offsets have ended.
  void RetryInOrder(Piece piece) {
    piece.is_in_order = true;
    ordered_pieces_.emplace(piece.offset, piece);
    EndPiece(piece);
  }

  // Repeats only the bytes before `end`.
  void ShortenPiece(const Piece& piece, uint64_t end) {
    if (end > piece.offset) waiting_.emplace_back(piece).length = end - piece.offset;
    EndPiece(piece);
  }

  void FailPiece(const Piece& piece, Error error) {
    if (!error_ || error.code == ErrorCode::kOutcomeUnknown) error_ = std::move(error);
    failure_offset_ = std::min(failure_offset_, piece.offset);
    RetryPiece(piece);  // SkipPiece releases it.
  }

  void HandleStorageError(Piece piece, const ObjectTarget& target, Error error) {
    const ErrorCode code = error.code;
    // A new generation shows that the leader is still trying to move the segment.
    if (code == ErrorCode::kNoSpace &&
        std::exchange(piece.refused_generation, target.generation) != target.generation)
      piece.refusal_count = std::min(piece.refusal_count, kPersistentRefusalCount);
    if (code == ErrorCode::kStaleGeneration) {
      layouts_.Invalidate(target);
    } else if (code == ErrorCode::kNoSpace ? ++piece.refusal_count > kMaxRefusalCount
                                           : code != ErrorCode::kCapabilityExpired) {
      return FailPiece(piece, std::move(error));
    }
    const Duration delay = piece.retry_count == 0 ? 0s : ComputeBackoff(context_.executor, piece.retry_count);
    ++piece.retry_count;
    context_.executor.ScheduleAfter(
        delay, [this, self = shared_from_this(), piece, code, generation = target.generation] {
          if (code == ErrorCode::kStaleGeneration) return RetryPiece(piece);
          if (code == ErrorCode::kCapabilityExpired && !MayUseHandle()) return RetryPiece(piece);
          auto resume = [this, self, piece](Result<void> result) {
            if (!result && result.error().code == ErrorCode::kWouldBlock) {
              Piece waiting_piece = piece;
              waiting_piece.refusal_count = 0;
              return RetryPiece(waiting_piece);
            }
            if (result || ClassifyError(result.error().code) != ErrorClass::kPermanent)
              return RetryPiece(piece);
            FailPiece(piece, std::move(result.error()));
          };
          if (code == ErrorCode::kCapabilityExpired)
            return access_.handle->RenewCapability(GetDeadline(piece), std::move(resume));
          layouts_.RequestMove(*access_.handle, piece.offset, generation,
                               piece.refusal_count > kPersistentRefusalCount, GetDeadline(piece),
                               std::move(resume));
        });
  }

  bool MayUseHandle() const {
    const HandleState& handle = *access_.handle;
    if (!is_write_) return !handle.MayBeLost();
    return handle.MayWrite(ignores_lost_locks_) && handle.IsConfirmedIn(layouts_.generation()) &&
           (ignores_lost_locks_ || (handle.lock_loss_count() == lock_loss_count_ &&
                                    handle.user_locks().loss_count() == user_loss_count_));
  }

  // Repeats `piece` once the leader has confirmed the handle.
  void RetryWhenConfirmed(const Piece& piece) {
    context_.executor.Post([this, self = shared_from_this(), piece] {
      access_.handle->Confirm(is_write_ ? layouts_.generation() : 0, GetDeadline(piece),
                              [this, self, piece](Result<void> checked) {
                                const auto resume = [this, self, piece](Result<void> result) {
                                  result ? RetryPiece(piece) : FailPiece(piece, std::move(result.error()));
                                };
                                if (!checked || !is_write_ || ignores_lost_locks_) return resume(checked);
                                checked = access_.handle->CheckLocks(lock_loss_count_);
                                if (!checked) return resume(checked);
                                access_.handle->user_locks().Verify(user_loss_count_, GetDeadline(piece),
                                                                    resume);
                              });
    });
  }

  // Called for each successful reply of a storage server.
  void RecordReply() {
    last_reply_time_ = context_.executor.GetTime() - start_time_;
    reply_time_sum_ += ConvertToSeconds(last_reply_time_);
    ++reply_count_;
  }

  ClientContext& context() { return context_; }
  const HandleAccess& access() const { return access_; }
  const Deadline& deadline() const { return deadline_; }
  // A write that may have taken effect is not repeated after kMaxRetryAge, so it waits no longer.
  Deadline GetDeadline(const Piece& piece) const {
    if (!piece.write.may_have_taken_effect) return deadline_;
    return {std::min(deadline_.time, piece.write.start_time + kMaxRetryAge), deadline_.cancellation};
  }
  std::optional<Error>& error() { return error_; }
  uint64_t failure_offset() const { return failure_offset_; }

 private:
  uint64_t EstimateFragmentCount(const Piece& piece) const {
    const StripeMap* map = layouts_.FindLayout(GetSegmentIndex(piece.GetEnd() - 1, layouts_.segment_size()));
    const uint64_t unit = map == nullptr ? kMaxStripeUnit : map->layout().stripe_unit;
    return DivideRoundingUp(piece.GetEnd(), unit) - piece.offset / unit;
  }

  // Removes the bytes before `end` from the next waiting piece, and counts them as active.
  Piece TakePiece(uint64_t end) {
    Piece& next = waiting_.back();
    Piece piece = next;
    // An earlier attempt can only be repeated whole.
    if (next.GetEnd() <= end || next.write.sequence != 0) {
      waiting_.pop_back();
    } else {
      piece.length = end - piece.offset;
      next.offset = end;
      if (next.data != nullptr) next.data += piece.length;
      next.length -= piece.length;
    }
    piece.generation = layouts_.generation();
    piece.settled_size = access_.file->settled_size->Get(piece.generation);
    ++active_count_;
    active_bytes_ += piece.length;
    return piece;
  }

  void StartFirstPieces() {
    if (waiting_.empty()) return context_.executor.Post([self = shared_from_this()] { self->Finish(); });
    StartPieces();
  }

  void StartPieces() {
    while (active_bytes_ < kWindowBytes && active_count_ < GetMaxActiveCount()) {
      if (waiting_.empty()) {
        if (active_count_ != 0 || ordered_pieces_.empty()) break;
        waiting_.push_back(ordered_pieces_.extract(ordered_pieces_.begin()).mapped());
      }
      if (SkipPiece(waiting_.back())) {
        waiting_.pop_back();
      } else {
        StartNextPiece();
      }
    }
    if (active_count_ != 0) return;
    RecordStretch();
    Finish();
  }

  void RecordStretch() const {
    if (error_ || reply_count_ < 2) return;
    FileStatistics& statistics = access_.handle->source().statistics;
    ++statistics.striped_operation_count;
    statistics.stretch_sum +=
        reply_time_sum_ > 0 ? ConvertToSeconds(last_reply_time_) * reply_count_ / reply_time_sum_ : 1;
  }

  void StartNextPiece() {
    const uint64_t offset = waiting_.back().offset;
    const auto index = static_cast<uint32_t>(GetSegmentIndex(offset, layouts_.segment_size()));
    const StripeMap* map = layouts_.FindLayout(index);
    if (map == nullptr)
      return ResolveLayout(TakePiece(GetSegmentRange(index, layouts_.segment_size()).end), index);

    const GroupId group = map->GetGroup(offset);
    const uint32_t unit = map->layout().stripe_unit;
    // No write can tear the units of a retired range, so they need no requests of their own.
    const uint64_t window_end =
        std::min(AlignDown(offset, kMaxStripeUnit) + kMaxStripeUnit, waiting_.back().GetEnd());
    const bool is_retired = MayJoinUnits() && access_.file->base_lease.Covers({offset, window_end});
    const uint64_t end = is_retired ? window_end : AlignDown(offset, unit) + unit;
    const Piece piece = TakePiece(end);
    if (is_write_ && !piece.IsRetryIn(group) && !IsWritable(map->layout().bases, group, offset))
      return ReopenBase(piece, index);
    if (!MayUseHandle()) return RetryWhenConfirmed(piece);
    HandleState& handle = *access_.handle;
    tag_.job = handle.capability().job;
    SendPiece(piece, {.target = {.object = {group, handle.file(), index},
                                 .generation = layouts_.GetTargetGeneration(*map),
                                 .capability = handle.capability(),
                                 .stripe_unit = unit,
                                 .known_base = GetKnownBase(map->layout().bases, offset),
                                 .layout_version = map->layout().map_version,
                                 .has_base_data = is_write_ && IsBelowBaseDataEnd(map->layout().bases,
                                                                                  AlignDown(offset, unit)),
                                 .is_in_base = FindBase(map->layout().bases, offset) != nullptr},
                      .tag = tag_,
                      .offset = offset,
                      .length = static_cast<uint32_t>(std::min(piece.length, end - offset)),
                      .operation_start_time = start_time_,
                      .deadline = GetDeadline(piece),
                      .source = &handle.source()});
  }

  // The leader leaves the unit closed while its group is unavailable.
  void ReopenBase(Piece piece, uint32_t index) {
    if (piece.retry_count++ == 0) return ResolveLayout(piece, index, /*must_be_fresh=*/true);
    Callback<void> resume = context_.deadlines.Guard<void>(
        GetDeadline(piece), /*may_have_taken_effect=*/false, "waiting for the group of migrated data",
        [this, self = shared_from_this(), piece, index](Result<void> waited) {
          waited ? ResolveLayout(piece, index, /*must_be_fresh=*/true)
                 : FailPiece(piece, std::move(waited.error()));
        });
    context_.executor.ScheduleAfter(ComputeBackoff(context_.executor, piece.retry_count, 250us, 1s),
                                    [resume = std::move(resume)]() mutable { resume({}); });
  }

  void ResolveLayout(const Piece& piece, uint32_t index, bool must_be_fresh = false) {
    const std::optional<uint64_t> write_offset = is_write_ ? std::optional(piece.offset) : std::nullopt;
    layouts_.Resolve(
        {access_.handle, index, is_write_ ? piece.extent_length : 0, must_be_fresh, write_offset},
        GetDeadline(piece), [this, self = shared_from_this(), piece](Result<bool> is_allocated) {
          if (!is_allocated) return FailPiece(piece, std::move(is_allocated.error()));
          *is_allocated ? RetryPiece(piece) : HandleHole(piece);
        });
  }

  ClientContext& context_;
  LayoutCache& layouts_;
  const HandleAccess access_;
  const bool is_write_;
  const bool ignores_lost_locks_;
  const Deadline deadline_;
  const TimePoint start_time_;
  const uint64_t lock_loss_count_;
  const uint64_t user_loss_count_;
  RequestTag tag_;
  absl::InlinedVector<Piece, 1> waiting_;     // The last is the next to start.
  std::map<uint64_t, Piece> ordered_pieces_;  // By offset. See RetryInOrder.
  uint64_t failure_offset_ = UINT64_MAX;      // The lowest of a failed piece.
  uint32_t active_count_ = 0;
  uint64_t active_bytes_ = 0;
  uint32_t reply_count_ = 0;
  Duration last_reply_time_{};  // Since `start_time_`.
  double reply_time_sum_ = 0;   // In seconds since `start_time_`.
  std::optional<Error> error_;
};

class ReadTransfer final : public Transfer {
 public:
  ReadTransfer(HandleAccess access, std::span<const ReadExtent> extents, bool is_streaming, Deadline deadline,
               Callback<std::vector<size_t>> done)
      : Transfer(std::move(access), /*is_write=*/false, std::move(deadline)),
        is_streaming_(is_streaming),
        done_(std::move(done)) {
    for (const ReadExtent& extent : extents) results_.push_back({extent, extent.offset + extent.data.size()});
  }

 private:
  struct ExtentResult {
    ReadExtent extent;
    uint64_t end = 0;  // The end of the extent, or the first end of file that was seen in it.
    // The piece at `end` saw a size below its own offset, although the piece before it was complete.
    bool is_end_contradictory = false;
  };

  void SendPiece(Piece piece, StorageRequest request) override {
    request.destination = piece.data;
    if (is_streaming_) {
      request.streaming_unit =
          access().file->layouts->FindLayout(request.target.object.segment)->layout().stripe_unit;
    }
    SubmitUnitRead(
        access(), std::move(request),
        [this, self = shared_from_this(), piece](const StorageRequest& sent, Result<StorageReply> reply) {
          if (!reply) return HandleStorageError(piece, sent.target, std::move(reply.error()));
          RecordReply();
          const GroupInfo* group = context().map_cache.map().FindGroup(sent.target.object.group);
          HandleData(piece, std::move(*reply), group != nullptr && group->lost_version != 0);
        });
  }

  void HandleHole(Piece piece) override {
    const uint64_t generation = access().file->layouts->generation();
    if (std::exchange(piece.generation, generation) != generation) piece.settled_size = 0;
    HandleData(piece, {}, /*has_accepted_loss=*/false);
  }

  // The data is valid up to any size that the file is known to have had when it was read. Within one
  // generation the size never falls, so if a later query finds no larger size, the file ended there.
  // Otherwise the bytes may have been written meanwhile, and are read again.
  // After an accepted loss, the group may have data from before a truncation, which proves no size. The
  // generation rises before the file can grow over such data.
  void HandleData(Piece piece, StorageReply reply, bool has_accepted_loss) {
    uint64_t known_size = piece.settled_size;
    if (piece.known_size_generation == piece.generation) known_size = std::max(known_size, piece.known_size);
    const uint64_t valid_end = reply.valid_length == 0 ? 0 : piece.offset + reply.valid_length;
    if (!has_accepted_loss) known_size = std::max(known_size, valid_end);
    if (known_size >= piece.GetEnd()) return DeliverData(piece, known_size, reply);
    access().file->sizes->Query(
        *access().handle, deadline(),
        [=, this, self = shared_from_this(),
         reply = std::move(reply)](Result<SizeSnapshot> snapshot) mutable {
          if (!snapshot) return FailPiece(piece, std::move(snapshot.error()));
          access().file->layouts->ObserveGeneration(snapshot->generation);
          access().file->settled_size->Record(snapshot->generation, snapshot->settled_size);
          const uint64_t size = snapshot->attributes.size;
          if (size <= piece.offset) return DeliverData(piece, size, reply);
          known_size = std::max(known_size, std::min(size, valid_end));
          if (snapshot->generation == piece.generation && std::min(size, piece.GetEnd()) <= known_size)
            return DeliverData(piece, known_size, reply);
          piece.known_size = size;
          piece.known_size_generation = snapshot->generation;
          RetryPiece(piece);
        });
  }

  // A write in flight may be about to fill a hole in `piece`.
  void RetryWhenSettled(const Piece& piece, uint64_t hole_end) {
    SettledSize& settled_size = *access().file->settled_size;
    if (settled_size.Get(piece.generation) >= hole_end) return RetryPiece(piece);
    settled_size.Advance(access(), hole_end, deadline(),
                         [this, self = shared_from_this(), piece](Result<void> settled) {
                           settled ? RetryPiece(piece) : FailPiece(piece, std::move(settled.error()));
                         });
  }

  // An empty `reply.payload` is a hole.
  void DeliverData(const Piece& piece, uint64_t file_size, const StorageReply& reply) {
    const uint64_t end = std::clamp(file_size, piece.offset, piece.GetEnd());
    const uint64_t hole_end =
        end > piece.offset + reply.valid_length ? end : std::min(end, piece.offset + reply.hole_end);
    if (hole_end > std::max(piece.offset, piece.settled_size)) return RetryWhenSettled(piece, hole_end);
    // A file that was deleted after the session had expired also reads as holes.
    if (hole_end > piece.offset && !access().handle->IsConfirmed()) return RetryWhenConfirmed(piece);
    if (const LayoutCache& layouts = *access().file->layouts;
        hole_end > piece.offset && !layouts.lost_generations().empty()) {
      if (piece.generation != layouts.generation())
        return RetryPiece(piece);  // A truncation clips the ranges.
      const auto overlaps_hole = [&](const ByteRange& range) {
        return range.begin < hole_end && piece.offset < range.end;
      };
      if (std::ranges::any_of(layouts.lost_ranges(), overlaps_hole)) {
        return FailPiece(piece, {ErrorCode::kCorrupt,
                                 fmt::format("the data before offset {} of file {} was moved, truncated or "
                                             "deleted after the restored backup was made",
                                             hole_end, access().handle->file())});
      }
    }
    if (reply.is_copied) {
      std::memset(piece.data + (end - piece.offset), 0, piece.GetEnd() - end);
    } else if (reply.payload.empty()) {
      std::memset(piece.data, 0, end - piece.offset);
    } else {
      std::memcpy(piece.data, reply.payload.data(), end - piece.offset);
    }
    ExtentResult& result = results_[piece.extent_index];
    if (end < piece.GetEnd() && end < result.end) {
      result.end = end;
      result.is_end_contradictory = file_size < end && end != result.extent.offset;
    }
    EndPiece(piece);
  }

  bool SkipPiece(const Piece& piece) override {
    return error().has_value() || piece.offset >= results_[piece.extent_index].end;
  }

  void Finish() override {
    if (error()) return done_(tl::unexpected(std::move(*error())));
    if (std::ranges::any_of(results_, &ExtentResult::is_end_contradictory)) return ReadAgain();
    std::vector<size_t> lengths;
    lengths.reserve(results_.size());
    for (const ExtentResult& result : results_) lengths.push_back(result.end - result.extent.offset);
    done_(std::move(lengths));
  }

  // The size changed between two pieces, so the length would imply a size that the file never had.
  void ReadAgain() {
    std::vector<ReadExtent> extents;
    extents.reserve(results_.size());
    for (const ExtentResult& result : results_) extents.push_back(result.extent);
    StartRead(access(), extents, is_streaming_, deadline(), std::move(done_));
  }

  const bool is_streaming_;
  Callback<std::vector<size_t>> done_;
  absl::InlinedVector<ExtentResult, 1> results_;
};

class EmptinessCheck final : public Transfer {
 public:
  EmptinessCheck(HandleAccess access, Deadline deadline, Callback<void> done)
      : Transfer(std::move(access), /*is_write=*/false, std::move(deadline)), done_(std::move(done)) {}

 private:
  void SendPiece(Piece piece, StorageRequest request) override {
    request.may_be_paced = false;  // It precedes a write, under the append lock.
    SubmitUnitRead(
        access(), std::move(request),
        [this, self = shared_from_this(), piece](const StorageRequest& sent, Result<StorageReply> reply) {
          if (!reply) return HandleStorageError(piece, sent.target, std::move(reply.error()));
          if (reply->hole_end >= reply->valid_length &&
              reply->payload.view().substr(0, reply->valid_length).find_first_not_of('\0') ==
                  std::string_view::npos)
            return EndPiece(piece);
          FailPiece(piece, {ErrorCode::kAlreadyExists,
                            fmt::format("the range at offset {} has data", piece.offset)});
        });
  }

  void HandleHole(Piece piece) override { EndPiece(piece); }
  bool SkipPiece(const Piece&) override { return error().has_value(); }
  void Finish() override {
    done_(error() ? Result<void>(tl::unexpected(std::move(*error()))) : Result<void>());
  }

  Callback<void> done_;
};

class VersionQuery final : public Transfer {
 public:
  VersionQuery(HandleAccess access, Deadline deadline, Callback<std::vector<VersionLimit>> done)
      : Transfer(std::move(access), /*is_write=*/false, std::move(deadline)), done_(std::move(done)) {}

 private:
  bool MayJoinUnits() const override { return false; }

  void SendPiece(Piece piece, StorageRequest request) override {
    context().storage.Submit(MakeDataEndQuery(request), [this, self = shared_from_this(), piece](
                                                            const StorageRequest& sent,
                                                            Result<StorageReply> reply) {
      if (!reply) return HandleStorageError(piece, sent.target, std::move(reply.error()));
      limits_.push_back(
          {{piece.offset, piece.GetEnd()}, piece.generation, sent.target.object.group, reply->next_version});
      EndPiece(piece);
    });
  }

  void HandleHole(Piece piece) override {
    limits_.push_back({{piece.offset, piece.GetEnd()}, access().file->layouts->generation()});
    EndPiece(piece);
  }

  bool SkipPiece(const Piece&) override { return error().has_value(); }

  void Finish() override {
    if (error()) return done_(tl::unexpected(std::move(*error())));
    done_(std::move(limits_));
  }

  std::vector<VersionLimit> limits_;
  Callback<std::vector<VersionLimit>> done_;
};

// A primary that knows a write never refuses it with these errors. kNoSpace does not fence a delayed attempt,
// but the end of that attempt's epoch does.
bool RefutesAllAttempts(ErrorCode code, const WriteIdentity& write) {
  return code == ErrorCode::kStaleGeneration || code == ErrorCode::kAlreadyExists ||
         (code == ErrorCode::kNoSpace && write.open_attempt_count == 0);
}

class WriteTransfer final : public Transfer {
 public:
  WriteTransfer(HandleAccess access, uint64_t lowest_offset, Deadline deadline,
                std::optional<WriteCondition> condition, Callback<void> done,
                std::optional<AppendPart> part = std::nullopt,
                std::shared_ptr<HeadFirstWrite> head_first = nullptr)
      : Transfer(std::move(access), /*is_write=*/true, std::move(deadline), part && part->is_reserved),
        lowest_offset_(lowest_offset),
        condition_(std::move(condition)),
        append_part_(part),
        head_first_(std::move(head_first)),
        fencing_holders_(ListFencingHolders()),
        is_under_lock_((!condition_ || condition_->may_replace_any_data) &&
                       (!this->access().handle->user_locks().IsEmpty() || !fencing_holders_.empty())),
        done_(std::move(done)) {
    this->access().file->settled_size->BeginWrite(lowest_offset_);
  }

  void set_may_be_paced(bool may_be_paced) { may_be_paced_ = may_be_paced; }
  void set_prefix(std::shared_ptr<ByteRange> prefix) { prefix_ = std::move(prefix); }

 private:
  struct FencingHolder {
    std::shared_ptr<HandleState> handle;
    uint64_t lock_loss_count = 0;  // At the start of the write.
  };

  uint32_t GetMaxActiveCount() const override {
    return head_first_ && !head_first_->is_head_written ? 1 : kWindowPieceCount;
  }

  std::vector<FencingHolder> ListFencingHolders() const {
    std::vector<FencingHolder> holders;
    if (!condition_ || !condition_->is_fencing_lock) return holders;
    for (const std::shared_ptr<HandleState>& holder : access().file->lock_holders) {
      if (holder != access().handle && std::ranges::any_of(holder->locks(), condition_->is_fencing_lock))
        holders.push_back({holder, holder->lock_loss_count()});
    }
    return holders;
  }

  // Returns false, having failed `piece` or scheduled its retry, unless the fencing locks are still held.
  bool CheckFencingLocks(const Piece& piece) {
    for (const FencingHolder& holder : fencing_holders_) {
      if (Result<void> held = holder.handle->CheckLocks(holder.lock_loss_count); !held) {
        context().executor.Post([this, self = shared_from_this(), piece, error = std::move(held.error())] {
          FailPiece(piece, error);
        });
        return false;
      }
      if (holder.handle->is_closed() || holder.handle->IsConfirmed()) continue;
      holder.handle->Confirm(
          /*generation=*/0, GetDeadline(piece),
          [this, self = shared_from_this(), piece, handle = holder.handle](Result<void> confirmed) {
            confirmed || handle->is_closed() ? RetryPiece(piece)
                                             : FailPiece(piece, std::move(confirmed.error()));
          });
      return false;
    }
    return true;
  }

  bool IsSealedInLayout(uint32_t segment, GroupId group) const {
    const StripeMap* map = access().file->layouts->FindLayout(segment);
    return map == nullptr || std::ranges::any_of(map->layout().moves, [&](const LayoutMove& move) {
             return std::ranges::binary_search(move.sealed_groups, group);
           });
  }

  void SendPiece(Piece piece, StorageRequest request) override {
    // A truncation followed the stored write, and its unit has not moved or its segment was removed.
    if (piece.is_stored && piece.generation != piece.written_generation &&
        !IsSealedInLayout(request.target.object.segment, piece.written_group)) {
      context().storage.EndWrite(std::exchange(piece.write, {}));
      has_taken_effect_ = true;
      if (head_first_) head_first_->is_head_written = true;
      return context().executor.Post([this, self = shared_from_this(), piece] { EndPiece(piece); });
    }
    if (append_part_ && piece.generation != append_part_->generation) {
      if (append_part_->may_be_stored != nullptr && piece.write.sequence != 0)
        *append_part_->may_be_stored = true;
      return context().executor.Post([this, self = shared_from_this(), piece] {
        FailPiece(piece, {ErrorCode::kStaleGeneration, "the file was truncated during an append"});
      });
    }
    // A piece whose earlier attempt may have taken effect can only be repeated whole.
    if (condition_ && condition_->keeps_size && piece.write.sequence == 0 &&
        piece.GetEnd() > piece.settled_size &&
        (piece.known_size_generation != piece.generation || piece.GetEnd() > piece.known_size)) {
      return ClipToSize(piece);
    }
    if (condition_ && condition_->version_limit && !piece.IsRetryIn(request.target.object.group) &&
        !ApplyVersionLimit(piece, request.target.object.group)) {
      return;
    }
    if (piece.IsRetryIn(request.target.object.group)) {
      request.target.known_base = piece.written_base;
      request.target.layout_version = piece.written_layout_version;
    } else if (ReplacesCachedData() || (is_under_lock_ && !ExpectsEmptyRange(piece)) || piece.replaces_tail) {
      return QueryVersionLimit(piece, std::move(request));
    } else if (condition_ && !condition_->may_replace_any_data && piece.version_limit == Version() &&
               HasBaseData(piece) &&
               (piece.write.sequence == 0 || piece.generation == piece.written_generation)) {
      return ConfirmBaseConflict(piece, request);
    }
    SendWrite(piece, std::move(request));
  }

  // Returns false, having failed `piece` or scheduled its retry, unless it may be sent to `group`.
  bool ApplyVersionLimit(Piece& piece, GroupId group) {
    const VersionLimit& limit = *condition_->version_limit;
    piece.version_limit = limit.version;
    if (limit.generation == piece.generation && (limit.version == Version() || limit.group == group) &&
        piece.retry_count - piece.refusal_count <= kMaxVersionLimitRetryCount) {
      return CheckFencingLocks(piece);
    }
    context().executor.Post([this, self = shared_from_this(), piece] {
      FailPiece(piece, {ErrorCode::kStaleGeneration,
                        fmt::format("the version limit of offset {} is outdated", piece.offset)});
    });
    return false;
  }

  // Such a write keeps the lowest version limit, which needs no query and is refused only if its range has
  // data.
  bool ExpectsEmptyRange(const Piece& piece) const {
    return !condition_ && piece.retry_count == 0 && piece.write.sequence == 0 &&
           piece.offset >= std::max(piece.settled_size, access().file->expected_data_end);
  }

  // An object does not know which bytes of an evicted range have data.
  bool HasBaseData(const Piece& piece) const {
    const std::shared_ptr<const BaseMap> base = access().file->layouts->FindBaseMap(piece.offset);
    return base && !base->MapFileRange({piece.offset, piece.GetEnd()}).empty();
  }

  // The data is still there unless a truncation has followed the layout, which the object knows.
  void ConfirmBaseConflict(const Piece& piece, const StorageRequest& request) {
    context().storage.Submit(MakeDataEndQuery(request), [this, self = shared_from_this(), piece = piece](
                                                            const StorageRequest& sent,
                                                            Result<StorageReply> reply) mutable {
      if (!reply) return HandleStorageError(piece, sent.target, std::move(reply.error()));
      if (piece.write.sequence != 0) context().storage.EndWrite(std::exchange(piece.write, {}));
      HandleConflict(piece, {ErrorCode::kAlreadyExists, fmt::format("offset {} of file {} has migrated data",
                                                                    piece.offset, sent.target.object.file)});
    });
  }

  // The size never falls within a generation, and the storage servers refuse a piece of an earlier one.
  void ClipToSize(Piece piece) {
    access().file->sizes->Query(
        *access().handle, deadline(),
        [this, self = shared_from_this(), piece](Result<SizeSnapshot> snapshot) mutable {
          if (!snapshot) return FailPiece(piece, std::move(snapshot.error()));
          access().file->layouts->ObserveGeneration(snapshot->generation);
          access().file->settled_size->Record(snapshot->generation, snapshot->settled_size);
          piece.known_size = snapshot->attributes.size;
          piece.known_size_generation = snapshot->generation;
          ShortenPiece(piece, std::min(piece.GetEnd(), piece.known_size));
        });
  }

  bool ReplacesCachedData() const { return condition_ && condition_->is_cache_current; }

  // If the cache is current after the reply, every write that it lacks has at least the reply's version.
  void QueryVersionLimit(Piece piece, StorageRequest request) {
    StorageRequest query = MakeDataEndQuery(request);
    context().storage.Submit(
        std::move(query), [this, self = shared_from_this(), piece, request = std::move(request)](
                              const StorageRequest& sent, Result<StorageReply> reply) mutable {
          if (!reply) return HandleStorageError(piece, sent.target, std::move(reply.error()));
          if (!MayUseHandle()) return RetryWhenConfirmed(piece);
          if (!CheckFencingLocks(piece)) return;
          if (piece.replaces_tail && !head_first_->may_replace_tail())
            return FailPiece(piece, {ErrorCode::kAlreadyExists, "the file was truncated during the write"});
          if (!is_under_lock_ && !piece.replaces_tail && !condition_->is_cache_current())
            return FailPiece(piece, {ErrorCode::kAlreadyExists, "the cached data is out of date"});
          piece.version_limit = reply->next_version;
          SendWrite(piece, std::move(request));
        });
  }

  void SendWrite(Piece piece, StorageRequest request) {
    if (piece.write.sequence == 0) {
      piece.write = context().storage.BeginWrite();
    } else if (piece.generation != piece.written_generation &&
               (request.target.object.group != piece.written_group || request.length != piece.length)) {
      // Only the first group can recognize the retry, so it might take effect twice. In contrast, a unit that
      // has moved within one generation of the file was never written in its old group.
      return context().executor.Post([this, self = shared_from_this(), piece] {
        FailPiece(piece,
                  {ErrorCode::kOutcomeUnknown, "the file was truncated while a write was being retried"});
      });
    }
    if (append_part_ && append_part_->loss_count && !piece.is_stored) {
      request.get_max_age = [&executor = context().executor, handle = access().handle,
                             part = *append_part_]() -> std::optional<Duration> {
        const Duration lease_time =
            part.get_lease_end_time ? part.get_lease_end_time() - executor.GetTime() : kMaxWriteAge;
        if (handle->loss_count() != part.loss_count || lease_time <= 0s) return std::nullopt;
        return std::min(handle->GetRemainingSessionTime(), lease_time);
      };
    }
    piece.is_stored &= request.target.object.group == piece.written_group;
    piece.written_group = request.target.object.group;
    piece.written_generation = piece.generation;
    piece.written_base = request.target.known_base;
    piece.written_layout_version = request.target.layout_version;
    SharedFile& file = *access().file;
    file.written_end = std::max(file.written_end, piece.GetEnd());
    if (!is_under_lock_) file.expected_data_end = file.written_end;
    request.kind = RequestKind::kWrite;
    request.write = piece.write;
    request.ignores_lost_locks = append_part_ && append_part_->is_reserved;
    if (append_part_ && request.length <= kMinStripeUnit) request.tag.ordering_key = kUrgentOrderingKey;
    // The units of an append and the kernel's dirty pages are written in turn, so their delays would add up
    // while other clients wait for the append lock or for access to the file.
    request.may_be_paced = may_be_paced_ && !append_part_ && !(condition_ && condition_->is_dirty_page);
    request.settled_prefix = {piece.generation, access().file->settled_size->GetLowestWriteOffset()};
    if (prefix_ && !piece.is_in_order && piece.GetEnd() > piece.settled_size)
      request.preceding_bytes = piece.offset - lowest_offset_;
    if ((condition_ && !condition_->may_replace_any_data) || is_under_lock_)
      request.version_limit = piece.version_limit;
    request.payload = context().options.is_zero_copy
                          ? Buffer(std::shared_ptr<char>(std::shared_ptr<char>(), piece.data), piece.length)
                          : Buffer::CopyFrom({piece.data, piece.length});
    context().storage.Submit(std::move(request), [this, self = shared_from_this(), piece](
                                                     const StorageRequest& sent, Result<StorageReply> reply) {
      HandleReply(piece, sent, std::move(reply));
    });
  }

  void HandleReply(Piece piece, const StorageRequest& sent, Result<StorageReply> reply) {
    piece.write = sent.write;
    // Readers take a reported size as settled, and the object's end may be that of another write in flight.
    if (reply) reply->data_end = std::min(reply->data_end, piece.GetEnd());
    if (reply) stored_end_ = std::max(stored_end_, piece.GetEnd());
    if (reply && reply->may_have_moved) {
      // The write keeps its identity, so it takes effect only once if its unit has stayed.
      piece.write.may_have_taken_effect = piece.is_stored = true;
      access().handle->RecordWrite(piece.generation, reply->data_end);
      return HandleStorageError(piece, sent.target, {ErrorCode::kStaleGeneration, "the unit may have moved"});
    }
    // If no attempt has taken effect or ever will, the next one is a new write.
    if (reply || !piece.write.may_have_taken_effect || RefutesAllAttempts(reply.error().code, piece.write))
      context().storage.EndWrite(std::exchange(piece.write, {}));
    if (!reply && reply.error().code == ErrorCode::kAlreadyExists)
      return HandleConflict(piece, std::move(reply.error()));
    if (!reply && reply.error().code == ErrorCode::kLimitExceeded && sent.preceding_bytes != 0)
      return RetryInOrder(piece);
    if (!reply) return HandleStorageError(piece, sent.target, std::move(reply.error()));
    access().handle->RecordWrite(piece.generation, reply->data_end);
    has_taken_effect_ = true;
    if (head_first_) head_first_->is_head_written = true;
    RecordReply();
    EndPiece(piece);
  }

  // No attempt of `piece` has taken effect, because its range has other data.
  void HandleConflict(Piece piece, Error error) {
    if (append_part_ && append_part_->is_repeated) return EndPiece(piece);
    piece.replaces_tail = head_first_ && head_first_->is_head_written && head_first_->may_replace_tail;
    if (!is_under_lock_ && !piece.replaces_tail) return FailPiece(piece, std::move(error));
    access().file->expected_data_end = access().file->written_end;
    const Duration delay = ComputeBackoff(context().executor, piece.retry_count++);
    context().executor.ScheduleAfter(delay, [this, self = shared_from_this(), piece] { RetryPiece(piece); });
  }

  // A demand with a write size is never answered with a hole.
  void HandleHole(Piece piece) override { RetryPiece(piece); }

  // Whether the write has failed in a way after which it completes the pieces below failure_offset().
  bool IsEndingWithPrefix() {
    return prefix_ && (error()->code == ErrorCode::kNoSpace || error()->code == ErrorCode::kQuotaExceeded);
  }

  bool SkipPiece(const Piece& piece) override {
    if (!error() || (IsEndingWithPrefix() && piece.offset < failure_offset())) return false;
    if (piece.write.sequence != 0) {
      context().storage.EndWrite(piece.write);
      has_unknown_outcome_ = true;
      if (error()->code != ErrorCode::kStaleHandle) error()->code = ErrorCode::kOutcomeUnknown;
    }
    return true;
  }

  void Finish() override {
    access().file->settled_size->EndWrite(lowest_offset_);
    if (!error()) return done_({});
    if (IsEndingWithPrefix() && stored_end_ == failure_offset()) *prefix_ = {lowest_offset_, stored_end_};
    if (has_unknown_outcome_) access().handle->ReportUnknownOutcome();
    const bool implies_no_effect = ClassifyError(error()->code) == ErrorClass::kRetryable ||
                                   (error()->code == ErrorCode::kAlreadyExists && !ReplacesCachedData());
    if (has_taken_effect_ && implies_no_effect && error()->code != ErrorCode::kStaleGeneration) {
      *error() = {ErrorCode::kOutcomeUnknown, "partly written: " + error()->message};
    }
    done_(tl::unexpected(std::move(*error())));
  }

  const uint64_t lowest_offset_;
  const std::optional<WriteCondition> condition_;
  const std::optional<AppendPart> append_part_;
  const std::shared_ptr<HeadFirstWrite> head_first_;  // May be null.
  const std::vector<FencingHolder> fencing_holders_;
  // However long such a write is delayed, it must not replace the data of the lock's next holder.
  const bool is_under_lock_;
  Callback<void> done_;
  std::shared_ptr<ByteRange> prefix_;  // May be null.
  uint64_t stored_end_ = 0;            // The highest of an acknowledged piece.
  bool may_be_paced_ = true;
  bool has_taken_effect_ = false;
  bool has_unknown_outcome_ = false;
};

}  // namespace

void StartRead(HandleAccess access, std::span<const ReadExtent> extents, bool is_streaming, Deadline deadline,
               Callback<std::vector<size_t>> done) {
  std::make_shared<ReadTransfer>(std::move(access), extents, is_streaming, std::move(deadline),
                                 std::move(done))
      ->Start(extents);
}

void StartWrite(HandleAccess access, std::span<const WriteExtent> extents, Deadline deadline,
                Callback<void> done, std::optional<WriteCondition> condition, bool may_be_paced,
                std::shared_ptr<ByteRange> prefix) {
  const uint64_t lowest_offset =
      extents.empty() ? kMaxFileSize : std::ranges::min(extents, {}, &WriteExtent::offset).offset;
  done = VerifyUserLocksAfter(*access.handle, deadline, std::move(done));
  const auto transfer = std::make_shared<WriteTransfer>(std::move(access), lowest_offset, std::move(deadline),
                                                        std::move(condition), std::move(done));
  transfer->set_may_be_paced(may_be_paced);
  transfer->set_prefix(std::move(prefix));
  transfer->Start(extents);
}

void StartAppendingWrite(HandleAccess access, const WriteExtent& extent, const AppendPart& part,
                         Callback<void> done) {
  std::make_shared<WriteTransfer>(std::move(access), extent.offset, Deadline{}, WriteCondition(),
                                  std::move(done), part)
      ->Start(std::span(&extent, 1));
}

void StartEmptinessCheck(HandleAccess access, const WriteExtent& extent, Deadline deadline,
                         Callback<void> done) {
  std::make_shared<EmptinessCheck>(std::move(access), std::move(deadline), std::move(done))
      ->Start(std::span(&extent, 1));
}

void StartVersionQuery(HandleAccess access, std::span<const ByteRange> ranges, Deadline deadline,
                       Callback<std::vector<VersionLimit>> done) {
  std::make_shared<VersionQuery>(std::move(access), std::move(deadline), std::move(done))
      ->StartRanges(ranges);
}

void StartHeadFirstWrite(HandleAccess access, const WriteExtent& extent,
                         std::shared_ptr<HeadFirstWrite> write, Deadline deadline, Callback<void> done) {
  const std::optional<AppendPart> part = write->part;
  std::shared_ptr<ByteRange> prefix = write->prefix;
  const auto transfer =
      std::make_shared<WriteTransfer>(std::move(access), extent.offset, std::move(deadline), WriteCondition(),
                                      std::move(done), part, std::move(write));
  transfer->set_prefix(std::move(prefix));
  transfer->Start(std::span(&extent, 1));
}

}  // namespace fairfs
