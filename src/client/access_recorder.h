// The side effects of a handle's reads and writes on the inode: the access time, the set-id bits and quotas.
#pragma once

#include "client/handle_state.h"

namespace fairfs {

// Must outlive its pending PrepareWrite calls.
class AccessRecorder {
 public:
  AccessRecorder(ClientContext& context, const OpenRequest& request, const OpenReply& reply);

  // Makes the next read update the access time if it is stale in `attributes`, which are newer.
  void RecordAttributes(const FileAttributes& attributes);
  bool KeepsAccessTime() const { return next_update_time_ == TimePoint::max(); }
  // Updates a stale access time in the background. The read does not wait.
  void RecordRead(const HandleState& handle);

  // While this holds, a write up to `end` must call PrepareWrite first. So no changed program runs with its
  // set-id bits, and a file that was opened over its quota does not grow.
  bool MustPrepareWrite(uint64_t end) const { return must_clear_set_id_bits_ || end > unchecked_end_; }
  // `size` is the real size, of which the open had only a lower bound.
  void RecordSize(uint64_t size) { unchecked_end_ = std::max(unchecked_end_, size); }
  void PrepareWrite(HandleState& handle, uint64_t end, const Deadline& deadline, Callback<void> done);

 private:
  ClientContext& context_;
  LeaderClock leader_clock_{context_.executor};
  TimePoint next_update_time_ = TimePoint::max();
  bool must_clear_set_id_bits_;
  uint64_t unchecked_end_;
};

}  // namespace fairfs
