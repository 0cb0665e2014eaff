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
  // The writers' settled prefix, up to FileView::append_floor. The storage servers answer after the leader,
  // so it is settled only once the next query has found that no append began below it meanwhile.
  uint64_t prefix_size = 0;
  bool has_pending_append = false;    // A storage server has accepted one that ends past the size.
  bool has_tentative_append = false;  // See LocateAppendRequest.
};

class HandleState;

// `known_prefix` is SizeSnapshot::prefix_size of a query that has ended.
void QuerySize(ClientContext& context, GetLastSegmentsRequest request, const Deadline& deadline,
               Callback<SizeSnapshot> done, const SettledPrefix& known_prefix = {});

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
  SettledPrefix last_prefix_;  // From the previous query.
};

}  // namespace fairfs
