#include "migration/file_migrator.h"

#include "common/backoff.h"
#include "common/concurrent_loop.h"

namespace fairfs {
namespace {

constexpr size_t kSlotsPerServer = 4;
constexpr size_t kMaxSegmentsInProgress = 4096;  // Of one file.
constexpr uint32_t kMaxNoSpaceCount = 10;
// The earlier attempts look for code sets that have space without the deletion of trash.
constexpr uint32_t kMinReclaimFailureCount = 5;
constexpr Duration kRequestTimeout = 4s;
constexpr Duration kRefreshInterval = 2s;
constexpr Duration kAvoidanceTime = 10s;  // Of a server that has not answered.
constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 1s;

}  // namespace

void Semaphore::Acquire(uint64_t count, Task done) {
  waiters_.emplace_back(count, std::move(done));
  Release(0);
}

void Semaphore::Release(uint64_t count) {
  free_count_ += count;
  for (; !waiters_.empty() && waiters_.front().first <= free_count_; waiters_.pop_front()) {
    free_count_ -= waiters_.front().first;
    executor_.Post(std::move(waiters_.front().second));
  }
}

FileMigrator::FileMigrator(Executor& executor, Transport& transport, ClientCore& client,
                           RequestContext caller, Duration timeout)
    : executor_(executor),
      transport_(transport),
      client_(client),
      caller_(std::move(caller)),
      timeout_(timeout),
      slots_(executor, 1) {}

Coroutine FileMigrator::MigrateFile(FileId file, Callback<void> done) {
  ListMigratableSegmentsRequest request{caller_, file};
  const CallOptions options{timeout_};
  const TimePoint start_time = executor_.GetTime();
  MigratableSegments segments;
  for (uint32_t failure_count = 0;;) {
    Result<MigratableSegments> page = co_await AwaitCallback<MigratableSegments>(
        [&](auto resume) { client_.CallMetadata(request, options, std::move(resume)); });
    // The leader is about to choose the code of a new pool.
    if (!page && page.error().code == ErrorCode::kWouldBlock && executor_.GetTime() - start_time < timeout_) {
      const Duration delay = ComputeBackoff(executor_, failure_count++, kFirstRetryDelay, kMaxRetryDelay);
      co_await AwaitTask([&](Task resume) { executor_.ScheduleAfter(delay, std::move(resume)); });
      continue;
    }
    if (!page)
      co_return done(page.error().code == ErrorCode::kStaleHandle ? Result<void>() : ForwardError(page));
    segments.capability = page->capability;
    std::ranges::copy(page->indexes, std::back_inserter(segments.indexes));
    if (page->indexes.size() < kMaxSegmentsPerRequest) break;
    request.first_index = page->indexes.back() + 1;
  }
  const size_t count = segments.indexes.size();
  RunConcurrentLoop(
      count, kMaxSegmentsInProgress,
      [this, file, segments = std::move(segments)](size_t index, Callback<void> next) {
        MigrateSegment({.segment = {file, segments.indexes[index]}, .capability = segments.capability},
                       std::move(next));
      },
      std::move(done));
}

Coroutine FileMigrator::MigrateSegment(MigrateSegmentRequest request, Callback<void> done) {
  co_await AwaitTask([&](Task resume) { slots_.Acquire(1, std::move(resume)); });
  TimePoint progress_time = executor_.GetTime();
  Result<void> result;
  for (uint32_t failure_count = 0;; ++failure_count) {
    result = {};
    if ((servers_.empty() || failure_count != 0) && executor_.GetTime() >= refresh_time_)
      result = co_await AwaitCallback<void>([&](auto resume) { RefreshServers(std::move(resume)); });
    Server* server = ChooseServer();
    if (result && server == nullptr) result = MakeError(ErrorCode::kUnavailable, "no storage server is up");
    if (result) {
      request.command_id = executor_.GenerateRandom();
      request.may_reclaim_trash = failure_count >= kMinReclaimFailureCount;
      result = co_await AwaitCallback<void>(
          [&](auto resume) { RunCommand(*server, request, progress_time, std::move(resume)); });
    }
    if (result) break;
    // Other code sets may have space.
    const bool may_find_space =
        result.error().code == ErrorCode::kNoSpace && failure_count < kMaxNoSpaceCount;
    if (!may_find_space && ClassifyError(result.error().code) == ErrorClass::kPermanent) break;
    // Another server is migrating the segment, or a client has changed it.
    if (result.error().code == ErrorCode::kWouldBlock) progress_time = executor_.GetTime();
    if (executor_.GetTime() - progress_time >= timeout_) break;
    const Duration delay = ComputeBackoff(executor_, failure_count, kFirstRetryDelay, kMaxRetryDelay);
    co_await AwaitTask([&](Task resume) { executor_.ScheduleAfter(delay, std::move(resume)); });
  }
  slots_.Release(1);
  done(std::move(result));
}

Coroutine FileMigrator::RunCommand(Server& server, MigrateSegmentRequest request, TimePoint& progress_time,
                                   Callback<void> done) {
  ++server.request_count;
  uint64_t counted_bytes = 0;
  Result<MigrateSegmentReply> reply;
  while (reply && !reply->is_complete) {
    reply = co_await AwaitCallback<MigrateSegmentReply>([&](auto resume) {
      SendRequest(transport_, server.address, request, kRequestTimeout, std::move(resume));
    });
    if (reply) encoded_bytes_ += reply->encoded_bytes - std::exchange(counted_bytes, reply->encoded_bytes);
  }
  --server.request_count;
  if (reply) co_return done({});
  // A long segment whose attempt fails late gets another one.
  if (counted_bytes != 0) progress_time = std::max(progress_time, executor_.GetTime() - timeout_ / 2);
  encoded_bytes_ -= counted_bytes;
  // The server that has met a full disk avoids it.
  if (reply.error().code != ErrorCode::kWouldBlock && reply.error().code != ErrorCode::kNoSpace)
    server.failure_time = executor_.GetTime();
  done(ForwardError(reply));
}

Coroutine FileMigrator::RefreshServers(Callback<void> done) {
  refresh_time_ = executor_.GetTime() + kRefreshInterval;
  const GetClusterStatusRequest request{caller_};
  const CallOptions options{timeout_};
  const Result<ClusterStatus> status = co_await AwaitCallback<ClusterStatus>(
      [&](auto resume) { client_.CallMetadata(request, options, std::move(resume)); });
  if (!status) co_return done(ForwardError(status));
  for (const DiskInfo& disk : status->map.disks) {
    if (!disk.is_up) continue;
    if (!servers_.contains(disk.server)) slots_.Release(kSlotsPerServer);
    servers_[disk.server].address = disk.address;
  }
  done({});
}

FileMigrator::Server* FileMigrator::ChooseServer() {
  const auto get_cost = [now = executor_.GetTime()](const auto& entry) {
    return std::pair(std::max(entry.second.failure_time, now - kAvoidanceTime), entry.second.request_count);
  };
  const auto best = std::ranges::min_element(servers_, {}, get_cost);
  return best == servers_.end() ? nullptr : &best->second;
}

}  // namespace fairfs
