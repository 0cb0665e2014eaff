// Serves ReadLiveBytesRequest on the worker of a storage server.
#pragma once

#include "migration/segment_reader.h"
#include "protocol/live_read_messages.h"

namespace fairfs {

// It may be destroyed only after the executor has stopped.
class LiveReadService {
 public:
  explicit LiveReadService(WorkerContext& context);

  // The caller has checked the capability.
  void HandleRequest(const ReadLiveBytesRequest& request, ReplyCallback<ReadLiveBytesRequest> done);

 private:
  // A layout serves only a uid that had shown a capability before the layout was requested. So whatever is
  // live in it was live at a time when that uid could read the file.
  using LayoutKey = std::pair<uint32_t, SegmentId>;
  using ReadKey = std::tuple<uint32_t, FileId, uint64_t>;  // The uid, the file and the read's id.
  using Reply = WithPayload<ReadLiveBytesReply>;

  struct CachedLayout {
    ClaimedSegment segment;
    TimePoint use_time;
  };

  struct Read {
    JobId job;
    uint64_t memory_bytes = 0;
    std::optional<Result<Reply>> result;
    ReplyCallback<ReadLiveBytesRequest> waiter;
    TimerId timer = 0;  // Answers `waiter`, or drops `result`.
  };

  Coroutine ReadBytes(ReadLiveBytesRequest request, Callback<std::vector<BaseData>> done);
  void StoreLayout(const LayoutKey& key, const ClaimedSegment& segment);
  void FinishRead(const ReadKey& key, const Result<std::vector<BaseData>>& parts);
  // Answers the waiter, if there is one. That ends a read that has a result.
  void SendReply(const ReadKey& key);
  void EraseRead(const ReadKey& key);

  WorkerContext& context_;
  Executor& executor_;
  JobAllocator memory_;
  std::map<LayoutKey, CachedLayout> layouts_;
  std::map<ReadKey, Read> reads_;
};

}  // namespace fairfs
