#include "protocol/map_fetcher.h"

#include <algorithm>
#include <utility>

namespace fairfs {
namespace {

constexpr Duration kMaxRefreshTime = 3 * kHeartbeatInterval;
constexpr Duration kSourceTimeout = 2 * kMaxRefreshTime;
constexpr Duration kMinFetchInterval = 2ms;
constexpr size_t kMaxWaitingTaskCount = 256;
// A connection on an overloaded link can be silent for several retransmission timeouts.
constexpr uint32_t kMaxTimeoutDoublingCount = 2;

}  // namespace

void MapFetcher::HandleAnnouncement(const Address& leader, const MapAnnouncement& announcement,
                                    Duration timeout) {
  if (DetectReplacedMetadata(announcement.map_version, announcement.file_system)) return;
  if (is_fetching_ && leader != leader_ && page_source_ == leader_) {
    ++request_count_;
    is_fetching_ = false;
  }
  if (leader != leader_) failure_count_ = 0;
  leader_ = leader;
  announcement_ = announcement;
  timeout_ = timeout;
  StartFetch();
}

bool MapFetcher::CanWaitForRefresh() const { return refresh_tasks_.size() < kMaxWaitingTaskCount; }

void MapFetcher::RunAfterRefresh(Task task) {
  if (leader_.empty() || is_metadata_replaced_) return executor_.Post(std::move(task));
  if (refresh_tasks_.empty())
    refresh_timer_ = executor_.ScheduleAfter(kMaxRefreshTime, [this] { RunRefreshTasks(); });
  refresh_tasks_.push_back(std::move(task));
  StartFetch();
}

void MapFetcher::ServeFetch(const FetchMapRequest& request, Callback<FetchMapReply> done) {
  auto send_reply = [this, request, done = std::move(done)]() mutable {
    FetchMapReply reply{SelectMapPage(map_, request.known_version, request.cursor)};
    if (job_table_.version > request.job_table_version) reply.job_table = job_table_;
    done(std::move(reply));
  };
  const bool is_behind =
      map_.version < request.expected.map_version || job_table_.version < request.expected.job_table_version;
  if (is_behind && request.cursor == MapCursor()) return RunAfterRefresh(std::move(send_reply));
  send_reply();
}

bool MapFetcher::IsBehind() const {
  return map_.version < announcement_.map_version || job_table_.version < announcement_.job_table_version;
}

void MapFetcher::StartFetch() {
  if (is_fetching_ || is_metadata_replaced_ || (!IsBehind() && refresh_tasks_.empty())) return;
  is_fetching_ = true;
  is_speculative_ = !refresh_tasks_.empty();
  RequestPage(source_.value_or(leader_));
}

void MapFetcher::RequestPage(const Address& address) {
  // Two sources can disagree on when a disk has changed, and so on the order of the entries.
  if (std::exchange(page_source_, address) != address) pages_ = {};
  FetchMapRequest request{map_.version, pages_.cursor(), job_table_.version, announcement_};
  if (is_speculative_) request.expected.map_version = UINT64_MAX;
  // Otherwise the shards of different servers could keep each other fetching.
  if (address != source_) request.expected = {};
  const Duration timeout = address == source_
                               ? kSourceTimeout
                               : timeout_ * (1 << std::min(failure_count_, kMaxTimeoutDoublingCount));
  // On the control lane, a page would delay the replies to heartbeats.
  SendRequest(transport_, address, Lane::kData, request, Buffer(), timeout,
              [this, address, number = ++request_count_](Result<WithPayload<FetchMapReply>> reply) {
                if (number == request_count_) HandlePage(address, std::move(reply));
              });
}

void MapFetcher::HandlePage(const Address& address, Result<WithPayload<FetchMapReply>> reply) {
  if (!reply && address == source_) return RequestPage(leader_);
  if (!reply && address == leader_) {
    ++failure_count_;
    // The leader's small replies arrive, so the path from it may drop only large packets.
    const DiskInfo* disk = IsBehind() && !map_.disks.empty()
                               ? &map_.disks[executor_.GenerateRandom() % map_.disks.size()]
                               : nullptr;
    if (disk != nullptr && disk->is_up && disk->address != source_) return RequestPage(disk->address);
  }
  if (!reply) return FinishFetch(/*has_progress=*/false);
  if (address == leader_ || reply->body.page.changes.version >= announcement_.map_version) failure_count_ = 0;
  auto& [page, job_table] = reply->body;
  if (DetectReplacedMetadata(page.changes.version, page.file_system))
    return FinishFetch(/*has_progress=*/false);
  if (job_table && job_table->version > job_table_.version) {
    job_table_ = std::move(*job_table);
    listener_.HandleJobTable(job_table_);
  }
  const std::optional<ClusterMapUpdate> update = pages_.AddPage(std::move(page));
  if (!update) return RequestPage(address);
  const bool is_newer = map_.ApplyUpdate(*update);
  if (is_newer) listener_.HandleMapChange();
  FinishFetch(is_newer);
}

void MapFetcher::FinishFetch(bool has_progress) {
  RunRefreshTasks();
  executor_.ScheduleAfter(kMinFetchInterval, [this, has_progress, number = request_count_] {
    if (number != request_count_) return;
    is_fetching_ = false;
    // Otherwise the next announcement starts the next attempt.
    if (has_progress || !refresh_tasks_.empty()) StartFetch();
  });
}

void MapFetcher::RunRefreshTasks() {
  if (refresh_tasks_.empty()) return;
  executor_.CancelTimer(refresh_timer_);
  // Posting lets the fences of new, idle groups complete first.
  for (Task& task : std::exchange(refresh_tasks_, {})) executor_.Post(std::move(task));
}

bool MapFetcher::DetectReplacedMetadata(uint64_t version, const FileSystemIdentity& file_system) {
  if (!is_metadata_replaced_ && !map_.disks.empty() && version > map_.version && file_system.id != 0 &&
      file_system != map_.GetIdentity()) {
    is_metadata_replaced_ = true;
    listener_.HandleReplacedMetadata();
  }
  return is_metadata_replaced_;
}

}  // namespace fairfs
