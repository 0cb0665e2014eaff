#include "client/access_recorder.h"

#include <sys/stat.h>

namespace fairfs {

AccessRecorder::AccessRecorder(ClientContext& context, const OpenRequest& request, const OpenReply& reply)
    : context_(context),
      must_clear_set_id_bits_(request.context.credentials.uid != 0 &&
                              (reply.file.attributes.mode & (S_ISUID | S_ISGID)) != 0),
      unchecked_end_(reply.is_over_quota ? reply.file.attributes.size : UINT64_MAX) {
  const FileAttributes& attributes = reply.file.attributes;
  if (request.keeps_access_time) return;
  if (reply.leader_time) leader_clock_.RecordReply(*reply.leader_time, /*round_trip=*/0s);
  const WallTime now = leader_clock_.GetTime();
  next_update_time_ = context_.executor.GetTime();
  if (!IsAccessTimeStale(attributes, now)) {
    next_update_time_ += std::min(attributes.access_time, now) + kAccessTimeResolution - now;
  }
}

void AccessRecorder::RecordAttributes(const FileAttributes& attributes) {
  if (next_update_time_ != TimePoint::max() && IsAccessTimeStale(attributes, leader_clock_.GetTime()))
    next_update_time_ = context_.executor.GetTime();
}

void AccessRecorder::RecordRead(const HandleState& handle) {
  const TimePoint now = context_.executor.GetTime();
  if (now < next_update_time_) return;
  next_update_time_ = now + kAccessTimeResolution;
  RecordAccessRequest request{handle.caller(), handle.file(), handle.id()};
  request.context.is_background = true;
  context_.metadata.Call(std::move(request), {}, [](const Result<EmptyReply>&) {});
}

void AccessRecorder::PrepareWrite(HandleState& handle, uint64_t end, const Deadline& deadline,
                                  Callback<void> done) {
  // A reopen in flight leaves the set-id bits, so it must precede the request that clears them.
  if (!handle.IsConfirmed()) {
    return handle.Confirm(
        /*generation=*/0, deadline,
        [this, &handle, end, deadline, done = std::move(done)](Result<void> confirmed) mutable {
          if (!confirmed) return done(std::move(confirmed));
          PrepareWrite(handle, end, deadline, std::move(done));
        });
  }
  handle.SetWillPrepareWrite(false);
  const bool extends_file = end > unchecked_end_;
  context_.metadata.Call(
      RecordAccessRequest{handle.caller(), handle.file(), handle.id(), /*is_write=*/true, extends_file},
      deadline, [this, extends_file, done = std::move(done)](const Result<EmptyReply>& reply) mutable {
        if (!reply) return done(ForwardError(reply));
        must_clear_set_id_bits_ = false;
        if (extends_file) unchecked_end_ = UINT64_MAX;
        done({});
      });
}

}  // namespace fairfs
