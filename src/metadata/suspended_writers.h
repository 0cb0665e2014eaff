// The clients whose writes the storage servers must not stamp; see protocol/writer_stamp.h.
#pragma once

#include <map>

#include "common/executor.h"
#include "common/lifetime.h"
#include "protocol/writer_stamp.h"

namespace fairfs {

// Exists for one term.
class SuspendedWriters {
 public:
  explicit SuspendedWriters(Executor& executor);

  uint64_t term() const { return term_; }
  // Lists `client` until Resume, or until some time after `end_time`.
  void Suspend(ClientId client, TimePoint end_time);
  void Resume(ClientId client);
  SuspensionList GetList(uint64_t known_version);

 private:
  Executor& executor_;
  const uint64_t term_;
  std::map<ClientId, TimePoint> end_times_;
  uint64_t version_ = 0;  // Zero if `buckets_` is out of date.
  std::vector<uint16_t> buckets_;
  Lifetime lifetime_;
};

}  // namespace fairfs
