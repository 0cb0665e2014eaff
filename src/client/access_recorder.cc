#include "client/access_recorder.h"

#include <sys/stat.h>

namespace fairfs {

AccessRecorder::AccessRecorder(ClientContext& context, const OpenRequest& request,
                               const FileAttributes& attributes)
    : context_(context),
      must_clear_set_id_bits_(request.context.credentials.uid != 0 &&
                              (attributes.mode & (S_ISUID | S_ISGID)) != 0) {
  if (request.keeps_access_time) return;
  const WallTime now = context_.executor.GetWallTime();
  next_update_time_ = context_.executor.GetTime();
  if (!IsAccessTimeStale(attributes, now)) {
    next_update_time_ += std::min(attributes.access_time, now) + kAccessTimeResolution - now;
  }
}

void AccessRecorder::RecordAttributes(const FileAttributes& attributes) {
  if (next_update_time_ != TimePoint::max() && IsAccessTimeStale(attributes, context_.executor.GetWallTime()))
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

void AccessRecorder::ClearSetIdBits(const HandleState& handle, const Deadline& deadline,
                                    Callback<void> done) {
  context_.metadata.Call(RecordAccessRequest{handle.caller(), handle.file(), handle.id(), /*is_write=*/true},
                         deadline, [this, done = std::move(done)](const Result<EmptyReply>& reply) mutable {
                           if (!reply) return done(ForwardError(reply));
                           must_clear_set_id_bits_ = false;
                           done({});
                         });
}

}  // namespace fairfs
