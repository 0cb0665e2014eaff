// Finds a file size that includes every acknowledged write (docs/architecture.md).
#pragma once

#include <memory>
#include <vector>

#include "client/client_context.h"

namespace fairfs {

struct SizeSnapshot {
  FileAttributes attributes;
  uint64_t generation = 0;
  uint64_t settled_size = 0;  // See SettledSize.
};

class HandleState;

void QuerySize(ClientContext& context, GetLastSegmentsRequest request, const Deadline& deadline,
               Callback<SizeSnapshot> done);

// Runs one query at a time for one file. Callers that arrive during a query share the next one.
class SizeQueryBatcher : public std::enable_shared_from_this<SizeQueryBatcher> {
 public:
  SizeQueryBatcher(ClientContext& context, FileId file) : context_(context), request_{.file = file} {}

  void Query(const HandleState& handle, const Deadline& deadline, Callback<SizeSnapshot> done);
  void DiscardWaiters() { waiters_.clear(); }

 private:
  struct Waiter {
    Deadline deadline;
    Callback<SizeSnapshot> done;
  };

  void StartNextQuery();

  ClientContext& context_;
  GetLastSegmentsRequest request_;  // For the last caller.
  std::vector<Waiter> waiters_;
  bool is_running_ = false;
};

}  // namespace fairfs
