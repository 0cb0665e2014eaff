#include "client/live_read.h"

#include "common/checksum.h"

namespace fairfs {
namespace {

constexpr Duration kFirstTimeout = 3s;
constexpr uint32_t kMaxTimeoutExponent = 4;  // A slow link needs longer.
// One server reads this much of a file, so that few servers need each layout.
constexpr uint64_t kBytesPerServer = 16 * kMiB;

// Returns nullptr if no disk is up.
const DiskInfo* ChooseDisk(ClientContext& context, const ReadLiveBytesRequest& request,
                           uint32_t failure_count) {
  const std::vector<DiskInfo>& disks = context.map_cache.map().disks;
  const uint64_t hash =
      MixBits(MixBits(MixBits(request.base.value) + request.range.begin / kBytesPerServer) + failure_count);
  for (size_t distance = 0; distance < disks.size(); ++distance) {
    const DiskInfo& disk = disks[(hash % disks.size() + distance) % disks.size()];
    if (disk.is_up) return &disk;
  }
  return nullptr;
}

bool IsFinal(ErrorCode code) {
  return code == ErrorCode::kCorrupt || code == ErrorCode::kCapabilityExpired ||
         code == ErrorCode::kPermissionDenied || code == ErrorCode::kProtocolError;
}

void SendLiveRead(ClientContext& context, const Address& address, const ReadLiveBytesRequest& request,
                  Duration timeout, absl::AnyInvocable<bool()> is_needed,
                  Callback<std::vector<BaseData>> done) {
  SendRequest(
      context.transport, address, Lane::kData, request, Buffer(), timeout,
      [&context, address, request, timeout, is_needed = std::move(is_needed),
       done = std::move(done)](Result<WithPayload<ReadLiveBytesReply>> reply) mutable {
        if (!reply) {
          if (!IsFinal(reply.error().code)) reply.error().code = ErrorCode::kUnavailable;
          context.map_cache.Refresh([](const Result<void>&) {});
          done(ForwardError(reply));
        } else if (reply->body.is_complete) {
          done(ParseLiveBytes(request.range, *reply));
        } else if (is_needed()) {
          SendLiveRead(context, address, request, timeout, std::move(is_needed), std::move(done));
        } else {
          done(MakeError(ErrorCode::kUnavailable, "{} is still reading base {}", address, request.base));
        }
      });
}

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

void ReadLiveBytes(ClientContext& context, const ReadLiveBytesRequest& request, uint32_t failure_count,
                   absl::AnyInvocable<bool()> is_needed, Callback<std::vector<BaseData>> done) {
  const DiskInfo* disk = ChooseDisk(context, request, failure_count);
  if (disk == nullptr) {
    return context.map_cache.Refresh([&context, done = std::move(done)](const Result<void>&) mutable {
      context.PostResult(std::move(done), MakeError(ErrorCode::kUnavailable, "no disk is up"));
    });
  }
  SendLiveRead(context, disk->address, request,
               kFirstTimeout * (1 << std::min(failure_count, kMaxTimeoutExponent)), std::move(is_needed),
               std::move(done));
}

}  // namespace fairfs
