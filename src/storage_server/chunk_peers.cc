#include "storage_server/chunk_peers.h"

#include "protocol/server_time.h"

namespace fairfs {
namespace {

constexpr Duration kPeerTimeout = 20s;
constexpr Duration kLeaderTimeout = 3s;

}  // namespace

template <typename Request>
void ChunkPeers::Send(const Request& request, ReplyCallback<Request> done) {
  const DiskInfo& info = disk_.map.disks.at(request.disk.value);
  if (!info.is_up) return done(MakeError(ErrorCode::kUnavailable, "disk {} is down", request.disk));
  SendRequest(disk_.transport, info.address, Lane::kData, request, Buffer(), kPeerTimeout, std::move(done));
}

Coroutine ChunkPeers::SendRead(const ReadChunkRequest& request, ReplyCallback<ReadChunkRequest> done) {
  TransferWindow& window = disk_.repair_window;
  uint64_t& timeout_count = timeout_counts_[request.disk];
  const uint64_t earlier_timeout_count = timeout_count;
  const auto transfer = co_await AwaitCallback<TransferWindow::Transfer>(
      [&](auto resume) { window.Acquire(request.disk.value, request.length, std::move(resume)); });
  auto reply = co_await AwaitCallback<WithPayload<ReadChunkReply>>([&](auto resume) {
    if (timeout_count == earlier_timeout_count) return Send(request, std::move(resume));
    resume(MakeError(ErrorCode::kUnavailable, "disk {} does not answer reads", request.disk));
  });
  const Duration latency = disk_.executor.GetTime() - transfer->start_time;
  if (reply) {
    const ServiceReceipt& receipt = reply->body.receipt;
    window.Release(*transfer,
                   receipt.is_admitted ? std::optional(latency - GetServerTime(receipt)) : std::nullopt);
  } else {
    if (latency >= kPeerTimeout) ++timeout_count;
    window.Abort(*transfer);
  }
  done(std::move(reply));
}

Coroutine ChunkPeers::ListChunks(DiskId holder, MemberId member, Callback<std::vector<ChunkSummary>> done) {
  std::vector<ChunkSummary> chunks;
  ListChunksRequest request{holder, {member.set, BaseId(), member.index}};
  while (true) {
    const auto reply = co_await AwaitCallback<WithPayload<ListChunksReply>>(
        [&](auto resume) { Send(request, std::move(resume)); });
    if (!reply) co_return done(ForwardError(reply));
    const std::vector<ChunkSummary>& page = reply->body.chunks;
    std::ranges::copy_if(page, std::back_inserter(chunks), [&](const ChunkSummary& chunk) {
      return chunk.id.set == member.set && chunk.id.member_index == member.index;
    });
    if (page.empty() || page.back().id.set != member.set) co_return done(std::move(chunks));
    request.first = page.back().id;
    ++request.first.member_index;
  }
}

Coroutine ChunkPeers::ReadDescription(CodeSet set, DiskId first_holder, ChunkId first_chunk,
                                      Callback<ChunkDescription> done) {
  std::vector<InspectChunkRequest> requests(1, InspectChunkRequest{first_holder, first_chunk});
  for (size_t index = 0; index < set.members.size(); ++index) {
    for (const DiskId holder : set.members[index].ListHolders())
      requests.push_back({holder, {first_chunk.set, first_chunk.base, static_cast<uint8_t>(index)}});
  }
  Error failure{ErrorCode::kCorrupt, fmt::format("no disk can describe {}", FormatChunkId(first_chunk))};
  for (const InspectChunkRequest& request : requests) {
    auto reply = co_await AwaitCallback<WithPayload<ChunkDescription>>(
        [&](auto resume) { Send(request, std::move(resume)); });
    if (reply && reply->body.id == request.chunk && ValidateChunkDescription(reply->body))
      co_return done(std::move(reply->body));
    if (!reply && reply.error().code != ErrorCode::kNotFound && reply.error().code != ErrorCode::kCorrupt)
      failure = reply.error();
  }
  done(tl::unexpected(std::move(failure)));
}

Coroutine ChunkPeers::ReadPiece(DiskId holder, ChunkId chunk, FileId file, ByteRange range,
                                Callback<PartialPiece> done) {
  const TimePoint start_time = disk_.executor.GetTime();
  ReadChunkRequest request{.disk = holder,
                           .chunk = chunk,
                           .file = file,
                           .tag = {kRepairJob, disk_.executor.GetWallTime()},
                           .offset = range.begin,
                           .length = static_cast<uint32_t>(range.end - range.begin),
                           .accepts_damage = true,
                           .repaired_disk = disk_.disk};
  while (true) {
    auto reply = co_await AwaitCallback<WithPayload<ReadChunkReply>>(
        [&](auto resume) { SendRead(request, std::move(resume)); });
    if (!reply) co_return done(ForwardError(reply));
    disk_.ReturnRepairCredit(holder, reply->body.repair_credit);
    if (reply->body.receipt.is_admitted) {
      PartialPiece piece{{chunk.member_index, std::move(reply->payload), std::move(reply->body.checksums)}};
      for (const ByteRange damaged : reply->body.damaged_ranges) {
        for (uint64_t offset = std::max(damaged.begin, range.begin);
             offset < std::min(damaged.end, range.end); offset += kChecksumBlockSize)
          piece.missing_blocks.set((offset - range.begin) / kChecksumBlockSize);
      }
      // The codec would take the rest of a short piece for zeros.
      if (const BlockSet blocks = ListBlocks(request.length);
          piece.missing_blocks != blocks &&
          (piece.coded.data.size() != request.length || piece.coded.checksums.size() != blocks.count())) {
        co_return done(MakeError(ErrorCode::kProtocolError, "disk {} sent {} bytes of {}, expected {}",
                                 holder, piece.coded.data.size(), FormatChunkId(chunk), request.length));
      }
      co_return done(std::move(piece));
    }
    co_await AwaitDelay(disk_.executor, reply->body.receipt.retry_delay);
    request.tag.client_wait = disk_.executor.GetTime() - start_time;
  }
}

void ChunkPeers::AnnounceRead(DiskId holder, const ChunkId& chunk, FileId file, ByteRange range) {
  PrefetchChunkRequest request{.disk = holder, .chunk = chunk, .range = range};
  request.capability.file = file;
  request.capability.job = kRepairJob;
  Send(request, [](const Result<WithPayload<EmptyReply>>&) {});
}

Coroutine ChunkPeers::GetLiveness(std::vector<BaseId> bases, Callback<std::vector<BaseLiveness>> done) {
  std::vector<BaseLiveness> states;
  GetBaseLivenessRequest request{disk_.map.GetIdentity()};
  while (states.size() < bases.size()) {
    const auto page = std::span(bases).subspan(states.size());
    request.bases.assign(page.begin(), page.begin() + std::min(page.size(), kMaxBaseQueryCount));
    const auto reply = co_await AwaitCallback<GetBaseLivenessReply>(
        [&](auto resume) { leader_.Send(request, kLeaderTimeout, lifetime_.Guard(std::move(resume))); });
    if (!reply) co_return done(ForwardError(reply));
    if (reply->states.size() != request.bases.size()) {
      co_return done(MakeError(ErrorCode::kProtocolError, "the leader sent {} states for {} bases",
                               reply->states.size(), request.bases.size()));
    }
    states.insert(states.end(), reply->states.begin(), reply->states.end());
  }
  done(std::move(states));
}

Coroutine ChunkPeers::ListBases(CodeSetId set, Callback<std::vector<ChunkDescription>> done) {
  std::vector<ChunkDescription> bases;
  ListBasesRequest request{disk_.map.GetIdentity(), BaseId(), set};
  while (true) {
    auto reply = co_await AwaitCallback<ListBasesReply>(
        [&](auto resume) { leader_.Send(request, kLeaderTimeout, lifetime_.Guard(std::move(resume))); });
    if (!reply) co_return done(ForwardError(reply));
    for (ChunkDescription& description : reply->bases) {
      if (const Result<uint64_t> length = ValidateChunkDescription(description); !length)
        co_return done(ForwardError(length));
      bases.push_back(std::move(description));
    }
    if (!reply->next_base) co_return done(std::move(bases));
    request.first_base = *reply->next_base;
  }
}

}  // namespace fairfs
