// What a client passes to the process that continues its session, with the same handles and locks.
//
// The reader may be of a later release, so these records are extensible.
#pragma once

#include "protocol/file_messages.h"

namespace fairfs {

struct SavedSession {
  static constexpr size_t kRequiredFieldCount = 3;

  ClientId client;
  uint64_t next_sequence = 0;  // Of metadata mutations.
  uint64_t lease_incarnation = 0;
  bool accepts_unlogged_handles = false;
};

struct SavedHandle {
  static constexpr size_t kRequiredFieldCount = 8;

  HandleId id = 0;
  RequestContext caller;
  bool is_readable = false;
  bool is_writable = false;
  bool is_for_execution = false;
  bool keeps_access_time = false;
  FileView view;  // Without segments, and with a size of zero.
  WriteReport report;
  uint64_t write_behind_bytes = 0;
  uint64_t buffer_grant_number = 0;
  std::vector<FileLock> locks;  // Set through this handle.
  bool has_lost_lock = false;
  Duration leader_clock_offset{};
  bool is_unlogged = false;
};

}  // namespace fairfs
