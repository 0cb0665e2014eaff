// Counts a shard's requests by client and by file, but only while an administrator asks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "common/executor.h"
#include "protocol/load_messages.h"
#include "protocol/scheduling_messages.h"

namespace fairfs {

class LoadMeter {
 public:
  // A measurement ignores the sources that appear after this many.
  static constexpr size_t kMaxSourceCount = 32768;

  explicit LoadMeter(Executor& executor) : executor_(executor) {}

  void MeasureLoad(const MeasureLoadRequest& request, Callback<MeasureLoadReply> done);
  void RecordRequest(const RequestTag& tag, FileId file, uint64_t size) {
    for (Measurement& measurement : measurements_) {
      AddRequest(measurement.clients, tag.note.client.value & kClientPrefixMask, tag.job, size);
      AddRequest(measurement.files, file.value, tag.job, size);
    }
  }

 private:
  using LoadMap = absl::flat_hash_map<std::pair<uint64_t, JobId>, SourceLoad>;

  struct Measurement {
    LoadMap clients;
    LoadMap files;
  };

  static void AddRequest(LoadMap& loads, uint64_t id, JobId job, uint64_t size);
  static std::vector<SourceLoad> ListLargestSources(const LoadMap& loads);

  Executor& executor_;
  std::list<Measurement> measurements_;
};

}  // namespace fairfs
