#include "client/size_query.h"

#include "client/layout_cache.h"
#include "common/backoff.h"

namespace fairfs {
namespace {

// Walks backwards over the allocated segments until one holds data.
class SizeQuery : public std::enable_shared_from_this<SizeQuery> {
 public:
  SizeQuery(ClientContext& context, GetLastSegmentsRequest request, Deadline deadline,
            Callback<SizeSnapshot> done, const SettledPrefix& known_prefix)
      : context_(context),
        request_(std::move(request)),
        deadline_(std::move(deadline)),
        done_(std::move(done)),
        known_prefix_(known_prefix) {}

  void FetchSegments(uint32_t end_index) {
    request_.end_index = end_index;
    context_.metadata.Call(request_, deadline_, [self = shared_from_this()](Result<FileView> view) {
      self->HandleSegments(std::move(view));
    });
  }

 private:
  void HandleSegments(Result<FileView> view) {
    if (!view) return done_(ForwardError(view));
    if (const Result<void> checked = ValidateFileView(*view); !checked) return done_(ForwardError(checked));
    if (request_.end_index != UINT32_MAX && view->generation != view_.generation) return Restart();
    view_ = std::move(*view);
    position_ = 0;
    if (view_.attributes.is_size_exact) return Finish();
    QueryNextSegment();
  }

  void QueryNextSegment() {
    if (position_ == view_.segments.size()) {
      return position_ < request_.count ? Finish() : FetchSegments(view_.segments.back().index);
    }
    const SegmentLayout& layout = view_.segments[position_++];
    // The objects keep this end too, unless their group has been lost.
    for (const BaseRecord& base : layout.bases.bases) data_end_ = std::max(data_end_, GetBaseDataEnd(base));
    const std::vector<GroupId> groups = ListLayoutGroups(layout);
    pending_count_ = groups.size();
    for (const GroupId group : groups) {
      context_.storage.Submit({.kind = RequestKind::kDataEnd,
                               .target = {.object = {group, request_.file, layout.index},
                                          .generation = std::max(view_.generation, layout.generation),
                                          .capability = view_.capability},
                               .deadline = deadline_},
                              [self = shared_from_this()](const StorageRequest&, Result<StorageReply> reply) {
                                self->HandleDataEnd(std::move(reply));
                              });
    }
  }

  void HandleDataEnd(Result<StorageReply> reply) {
    if (reply) {
      data_end_ = std::max(data_end_, reply->data_end);
      pending_append_end_ = std::max(pending_append_end_, reply->pending_append_end);
      prefix_ = std::max(prefix_, reply->settled_prefix);
    }
    // The inode has outlived its objects: a restore has brought back the name of a deleted file.
    const bool is_empty = !reply && reply.error().code == ErrorCode::kStaleHandle && has_seen_deletion_;
    if (!reply && !is_empty && !error_) error_ = std::move(reply.error());
    if (--pending_count_ != 0) return;
    if (!error_) return data_end_ == 0 ? QueryNextSegment() : Finish();
    has_seen_deletion_ |= error_->code == ErrorCode::kStaleHandle;
    if (error_->code == ErrorCode::kStaleGeneration || error_->code == ErrorCode::kStaleHandle ||
        error_->code == ErrorCode::kCapabilityExpired) {
      return Restart();
    }
    done_(tl::unexpected(std::move(*error_)));
  }

  void Restart() {
    error_.reset();
    data_end_ = 0;
    context_.executor.ScheduleAfter(ComputeBackoff(context_.executor, restart_count_++),
                                    [self = shared_from_this()] { self->FetchSegments(UINT32_MAX); });
  }

  void Finish() {
    const uint64_t append_floor = view_.append_floor.value_or(UINT64_MAX);
    const uint64_t known_size = known_prefix_.generation == view_.generation ? known_prefix_.size : 0;
    const uint64_t settled_size = std::min(std::max(view_.attributes.size, known_size), append_floor);
    const uint64_t prefix_size =
        prefix_.generation == view_.generation ? std::min({prefix_.size, data_end_, append_floor}) : 0;
    view_.attributes.size = std::max(view_.attributes.size, data_end_);
    view_.attributes.is_size_exact = true;
    done_(SizeSnapshot{view_.attributes, view_.generation, settled_size, prefix_size,
                       pending_append_end_ > view_.attributes.size, view_.has_tentative_append});
  }

  ClientContext& context_;
  GetLastSegmentsRequest request_;
  const Deadline deadline_;
  Callback<SizeSnapshot> done_;
  const SettledPrefix known_prefix_;
  FileView view_;
  size_t position_ = 0;  // The next entry of `view_.segments`.
  size_t pending_count_ = 0;
  uint64_t data_end_ = 0;
  uint64_t pending_append_end_ = 0;
  SettledPrefix prefix_;
  std::optional<Error> error_;
  uint32_t restart_count_ = 0;
  bool has_seen_deletion_ = false;  // In an earlier attempt.
};

}  // namespace

void QuerySize(ClientContext& context, GetLastSegmentsRequest request, const Deadline& deadline,
               Callback<SizeSnapshot> done, const SettledPrefix& known_prefix) {
  std::make_shared<SizeQuery>(context, std::move(request), deadline, std::move(done), known_prefix)
      ->FetchSegments(UINT32_MAX);
}

void SizeQueryBatcher::Query(const HandleState& handle, const Deadline& deadline,
                             Callback<SizeSnapshot> done) {
  request_.context = handle.caller();
  request_.capability = handle.capability();
  waiters_.push_back(
      {deadline, context_.deadlines.Guard(deadline, false, "waiting for the file size", std::move(done))});
  StartNextQuery();
}

void SizeQueryBatcher::StartNextQuery() {
  if (is_running_) return;
  std::erase_if(waiters_, [now = context_.executor.GetTime()](const Waiter& waiter) {
    return waiter.deadline.HasPassed(now);
  });
  if (waiters_.empty()) return;
  is_running_ = true;
  QuerySize(
      context_, request_, context_.MakeSharedDeadline(),
      [this, self = shared_from_this(),
       batch = std::exchange(waiters_, {})](Result<SizeSnapshot> size) mutable {
        if (size) last_prefix_ = {size->generation, size->prefix_size};
        if (size || ClassifyError(size.error().code) == ErrorClass::kPermanent) {
          for (Waiter& waiter : batch) waiter.done(size);
        } else {
          std::ranges::move(batch, std::back_inserter(waiters_));
        }
        is_running_ = false;
        StartNextQuery();
      },
      last_prefix_);
}

}  // namespace fairfs
