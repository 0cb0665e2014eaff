// Tells the other mounts of a node which processes may have writable mappings of this mount's files.
//
// Those mounts see no drop of this mount's pages, so they must protect each read into such a mapping. A
// process is registered by a lock of the byte of /dev/fuse whose offset is its id, which ends with the mount.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "common/ids.h"

namespace fairfs {

// Each `device` is the mount's descriptor.
class MapperRegistry {
 public:
  // The process stays registered until RemoveFile.
  void AddProcess(int device, FileId file, uint32_t process_id);
  void RemoveFile(int device, FileId file);

 private:
  absl::flat_hash_map<FileId, absl::flat_hash_set<uint32_t>> process_ids_;
  absl::flat_hash_map<uint32_t, size_t> file_counts_;  // By process id.
};

// For the registrations of the program that this process ran before.
void UnregisterAllMappers(int device);
// Returns whether another mount has registered the thread's process.
bool IsMapperOfOtherMount(int device, uint32_t thread_id);

}  // namespace fairfs
