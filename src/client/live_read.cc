#include "client/live_read.h"

#include "common/checksum.h"
#include "protocol/cluster_messages.h"

namespace fairfs {
namespace {

constexpr Duration kFirstTimeout = 3s;
constexpr uint32_t kMaxTimeoutExponent = 4;  // A slow link needs longer.
// One server reads this much of a file, so that few servers need each layout.
constexpr uint64_t kBytesPerServer = 16 * kMiB;
constexpr Duration kCheckInterval = 250ms;
constexpr Duration kProbeTimeout = 500ms;
constexpr size_t kMaxAttemptCount = 3;  // If the client's own link is the cause, more would only load it.

bool IsFinal(ErrorCode code) {
  return code == ErrorCode::kCorrupt || code == ErrorCode::kCapabilityExpired ||
         code == ErrorCode::kPermissionDenied || code == ErrorCode::kProtocolError;
}

// Adds an attempt on another server if the current one is down or misses a probe. A server that is only slow
// causes no second attempt, because the job is charged for each.
class LiveRead : public std::enable_shared_from_this<LiveRead> {
 public:
  LiveRead(ClientContext& context, const ReadLiveBytesRequest& request, GroupId group, uint32_t failure_count,
           absl::AnyInvocable<bool()> is_needed, Callback<std::vector<BaseData>> done)
      : context_(context),
        request_(request),
        group_(group),
        failure_count_(failure_count),
        is_needed_(std::move(is_needed)),
        done_(std::move(done)) {}

  void Start() {
    if (StartAttempt()) return ScheduleCheck();
    context_.map_cache.Refresh([this, self = shared_from_this()](const Result<void>&) {
      context_.PostResult(std::move(done_), MakeError(ErrorCode::kUnavailable, "no disk is up"));
    });
  }

 private:
  const DiskInfo& GetDisk(DiskId id) const { return context_.map_cache.map().disks[id.value]; }

  Duration ScaleTimeout(Duration timeout) const {
    return timeout * (1 << std::min(failure_count_, kMaxTimeoutExponent));
  }

  // Prefers a disk that is not suspect. Returns nullptr if each is down or on a server that has been tried.
  const DiskInfo* ChooseDisk() const {
    const std::vector<DiskInfo>& disks = context_.map_cache.map().disks;
    const uint64_t hash = MixBits(
        MixBits(MixBits(request_.base.value) + request_.range.begin / kBytesPerServer) + failure_count_);
    const DiskInfo* suspect_disk = nullptr;
    for (size_t distance = 0; distance < disks.size(); ++distance) {
      const DiskInfo& disk = disks[(hash % disks.size() + distance) % disks.size()];
      const auto has_same_server = [&](DiskId tried) { return GetDisk(tried).server == disk.server; };
      if (!disk.is_up || std::ranges::any_of(tried_disks_, has_same_server)) continue;
      if (!context_.storage.IsSuspect(disk.id)) return &disk;
      if (suspect_disk == nullptr) suspect_disk = &disk;
    }
    return suspect_disk;
  }

  // Returns false if no server is left.
  bool StartAttempt() {
    const DiskInfo* disk = ChooseDisk();
    if (disk == nullptr) return false;
    tried_disks_.push_back(disk->id);
    SendRead(disk->id);
    return true;
  }

  void SendRead(DiskId disk) {
    SendRequest(context_.transport, GetDisk(disk).address, Lane::kData, request_, Buffer(),
                ScaleTimeout(kFirstTimeout),
                [this, self = shared_from_this(), disk](Result<WithPayload<ReadLiveBytesReply>> reply) {
                  if (done_) HandleReply(disk, std::move(reply));
                });
  }

  void HandleReply(DiskId disk, Result<WithPayload<ReadLiveBytesReply>> reply) {
    if (reply && reply->body.is_complete) return Finish(ParseLiveBytes(request_.range, *reply));
    if (disk != tried_disks_.back()) return;
    if (!reply) {
      if (!IsFinal(reply.error().code)) reply.error().code = ErrorCode::kUnavailable;
      context_.map_cache.Refresh([](const Result<void>&) {});
      Finish(ForwardError(reply));
    } else if (is_needed_()) {
      SendRead(disk);
    } else {
      Finish(MakeError(ErrorCode::kUnavailable, "{} is still reading base {}", GetDisk(disk).address,
                       request_.base));
    }
  }

  void ScheduleCheck() {
    timer_ = context_.executor.ScheduleAfter(kCheckInterval, [this, self = shared_from_this()] {
      timer_ = 0;
      CheckServer();
    });
  }

  void CheckServer() {
    if (!is_needed_()) return;
    context_.map_cache.Poll(group_, kCheckInterval);
    const DiskInfo& disk = GetDisk(tried_disks_.back());
    if (!disk.is_up) {
      StartAttempt();
      return ScheduleCheck();
    }
    SendRequest(context_.transport, disk.address, GetClusterMapRequest{UINT64_MAX},
                ScaleTimeout(kProbeTimeout),
                [this, self = shared_from_this()](const Result<ClusterMapUpdate>& reply) {
                  if (!done_) return;
                  if (!reply && tried_disks_.size() < kMaxAttemptCount) StartAttempt();
                  ScheduleCheck();
                });
  }

  void Finish(Result<std::vector<BaseData>> result) {
    if (timer_ != 0) context_.executor.CancelTimer(timer_);
    std::exchange(done_, nullptr)(std::move(result));
  }

  ClientContext& context_;
  const ReadLiveBytesRequest request_;
  const GroupId group_;
  const uint32_t failure_count_;
  absl::AnyInvocable<bool()> is_needed_;
  Callback<std::vector<BaseData>> done_;  // Null once the read has ended.
  std::vector<DiskId> tried_disks_;       // Only the last one's request is repeated.
  TimerId timer_ = 0;
};

}  // namespace

Result<std::vector<BaseData>> ParseLiveBytes(ByteRange range, const WithPayload<ReadLiveBytesReply>& reply) {
  std::vector<BaseData> parts;
  uint64_t position = 0;
  for (const auto& [begin, end] : reply.body.ranges) {
    if (begin < range.begin || end <= begin || end > range.end ||
        end - begin > reply.payload.size() - position) {
      return MakeError(ErrorCode::kProtocolError,
                       "live range [{}, {}) is empty, outside [{}, {}) or past the payload of {} bytes",
                       begin, end, range.begin, range.end, reply.payload.size());
    }
    parts.push_back({begin, reply.payload.Slice(position, end - begin)});
    position += end - begin;
    range.begin = end;
  }
  if (position != reply.payload.size()) {
    return MakeError(ErrorCode::kProtocolError, "the live ranges have {} bytes, but the payload has {}",
                     position, reply.payload.size());
  }
  if (ComputeChecksum(reply.payload.view()) != reply.body.checksum)
    return MakeError(ErrorCode::kUnavailable, "the data of a base was damaged in transit");
  return parts;
}

void ReadLiveBytes(ClientContext& context, const ReadLiveBytesRequest& request, GroupId group,
                   uint32_t failure_count, absl::AnyInvocable<bool()> is_needed,
                   Callback<std::vector<BaseData>> done) {
  std::make_shared<LiveRead>(context, request, group, failure_count, std::move(is_needed), std::move(done))
      ->Start();
}

}  // namespace fairfs
