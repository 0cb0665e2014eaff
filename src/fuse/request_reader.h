// Reads the kernel's requests. The read of a write copies its data, so large ones are read on several
// threads.
#pragma once

#include <memory>
#include <vector>

#include "common/buffer.h"
#include "common/thread_pool.h"

namespace fairfs {

struct ReceivedRequests {
  std::vector<Buffer> requests;  // In the kernel's order. Each is at least half of the memory that it holds.
  bool has_ended = false;        // The file system has been unmounted.
};

class RequestReader {
 public:
  explicit RequestReader(size_t max_helper_count);
  ~RequestReader();

  // Returns some of the requests that are waiting, and none only if there are none. No other thread reads
  // `device` after this has returned, so its readiness shows whether requests remain.
  ReceivedRequests ReadRequests(int device);

 private:
  class ReceiveBuffer;
  struct Batch;

  static void ReadBatch(Batch& batch, ReceiveBuffer& buffer);

  std::vector<std::unique_ptr<ReceiveBuffer>> buffers_;  // The caller's, and then one for each helper.
  ThreadPool helpers_;
};

}  // namespace fairfs
