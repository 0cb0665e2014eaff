// The work on the bytes of storage requests, which runs on the thread of their socket.
#pragma once

#include <mutex>

#include "protocol/storage_messages.h"

namespace fairfs {

// The block checksums of a write. Its first attempt computes them, so that a retry of bytes that have changed
// meanwhile is refused. Thread-safe.
class WriteChecksums {
 public:
  const std::vector<uint32_t>& GetOrCompute(const Buffer& payload);

 private:
  std::mutex mutex_;
  std::vector<uint32_t> checksums_;
};

// Memory for the bytes of a read, which at most one of its attempts fills. Thread-safe.
class ReadDestination {
 public:
  explicit ReadDestination(char* data) : data_(data) {}

  // Returns false if the memory has been filled or revoked.
  bool TryFill(const Buffer& payload);
  // The memory is not accessed after this returns.
  void Revoke();

 private:
  std::mutex mutex_;
  char* data_;
};

// What the hook of a read attempt has found. Valid once its call has completed.
struct ReadInspection {
  bool is_intact = false;  // The payload has the expected length and matches its checksums.
  bool is_copied = false;  // To the destination.
};

// The hook encodes `request` with the checksums of the message's payload.
CallHooks CreateWriteHooks(WriteRequest request, std::shared_ptr<WriteChecksums> checksums);

// The hook fills `destination`, which may be null, only from a reply whose bytes are all stored in the
// object.
CallHooks CreateReadHooks(ByteRange range, std::shared_ptr<ReadDestination> destination,
                          std::shared_ptr<ReadInspection> inspection);

CallHooks CreateChunkReadHooks(uint32_t length, std::shared_ptr<ReadInspection> inspection);

}  // namespace fairfs
