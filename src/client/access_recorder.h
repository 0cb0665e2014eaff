// The side effects of a handle's reads and writes on the inode: the access time and the set-id bits.
#pragma once

#include "client/handle_state.h"

namespace fairfs {

// Must outlive its pending ClearSetIdBits calls.
class AccessRecorder {
 public:
  // `attributes` are those of the open.
  AccessRecorder(ClientContext& context, const OpenRequest& request, const FileAttributes& attributes);

  // Makes the next read update the access time if it is stale in `attributes`, which are newer.
  void RecordAttributes(const FileAttributes& attributes);
  bool KeepsAccessTime() const { return next_update_time_ == TimePoint::max(); }
  // Updates a stale access time in the background. The read does not wait.
  void RecordRead(const HandleState& handle);

  // While this holds, a write must call ClearSetIdBits first, so that no changed program runs with them.
  bool MustClearSetIdBits() const { return must_clear_set_id_bits_; }
  void ClearSetIdBits(const HandleState& handle, const Deadline& deadline, Callback<void> done);

 private:
  ClientContext& context_;
  TimePoint next_update_time_ = TimePoint::max();
  bool must_clear_set_id_bits_;
};

}  // namespace fairfs
