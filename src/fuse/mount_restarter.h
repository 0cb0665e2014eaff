// Replaces the mount's program while its files stay open. See docs/mount.md.
//
// The mount holds new requests back, finishes the running ones, and executes the program file from which it
// was started. That inherits the kernel's connection and a SavedMount, and continues the metadata session.
#pragma once

#include "fuse/kernel_request.h"
#include "fuse/mount.h"
#include "fuse/saved_mount.h"

namespace fairfs {

// Restarts the mount on `directory`, and returns once the new program serves it.
Result<void> RequestRestart(const std::string& directory);

// Reads the state that MountRestarter has written.
Result<SavedMount> LoadSavedMount(const std::string& path);

class MountRestarter {
 public:
  MountRestarter(MountState& mount, MountOptions options);

  // Returns false unless `request` is from RequestRestart.
  bool HandleRequest(std::string_view request);
  // Restores the open files. Must follow the start of the agent, and precede the first turn of the loop.
  void Resume(const SavedMount& saved);
  // The mount is ending, so a restart that has been requested must not happen.
  void Cancel() { is_cancelled_ = true; }

 private:
  void WaitUntilIdle(TimePoint deadline);
  // Returns what the mount still waits for, or an empty string.
  std::string DescribeRunningWork() const;
  SavedMount SaveMount() const;
  // Returns only on failure.
  Result<void> ExecuteSuccessor() const;
  void Reply(uint64_t unique, const Result<void>& result) const;
  void Finish(const Result<void>& result);

  MountState& mount_;
  const MountOptions options_;
  const std::string program_path_;
  std::vector<uint64_t> requests_;  // The unique ids of those that wait for the restart.
  bool is_cancelled_ = false;
};

}  // namespace fairfs
