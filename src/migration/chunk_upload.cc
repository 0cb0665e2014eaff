#include "migration/chunk_upload.h"

#include "common/backoff.h"
#include "common/concurrent_loop.h"
#include "protocol/server_time.h"
#include "protocol/space_messages.h"
#include "protocol/timings.h"

namespace fairfs {
namespace {

constexpr Duration kRequestTimeout = 4s;
static_assert(kRequestTimeout >= 2 * kMaxUploadGrantWait);
constexpr uint32_t kMaxTimeoutExponent = 3;
constexpr uint32_t kMaxTryCount = 4;
constexpr uint32_t kMaxReclaimCount = 16;  // Others may take the space each time.
constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 2s;

}  // namespace

ChunkUpload::ChunkUpload(WorkerContext& context, JobResources& resources, DiskId disk,
                         ChunkDescription description, uint64_t length, uint64_t stream,
                         bool may_reclaim_trash)
    : context_(context),
      source_(resources.source),
      pacer_(resources.pacer),
      creation_{.target = {disk, context.executor().GenerateRandom()},
                .file_system = context.map().GetIdentity(),
                .description = description,
                .job = description.job,
                .stream = stream},
      may_reclaim_trash_(may_reclaim_trash),
      missing_bytes_(length) {}

tl::unexpected<Error> ChunkUpload::GiveUpDisk(const Error& error) {
  context_.AvoidDisk(creation_.target.disk);
  // Another attempt may find other disks.
  return MakeError(error.code == ErrorCode::kNoSpace ? error.code : ErrorCode::kUnavailable,
                   "cannot write {} to disk {}: {}", FormatChunkId(creation_.description.id),
                   creation_.target.disk, error.message);
}

template <typename Request>
Coroutine ChunkUpload::Call(const Request& request, Buffer payload, ReplyCallback<Request> done) {
  const DiskId disk = creation_.target.disk;
  const Duration timeout = payload.empty() ? kRequestTimeout
                                           : kRequestTimeout * (1 << timeout_exponent_) +
                                                 4 * context_.upload_window().mean_transit_time();
  for (uint32_t try_count = 1;; ++try_count) {
    const TimePoint send_time = context_.executor().GetTime();
    auto reply = co_await AwaitCallback<WithPayload<typename Request::Reply>>([&](auto resume) {
      SendRequest(context_.client().transport, context_.map().FindDisk(disk)->address,
                  payload.empty() ? Lane::kControl : Lane::kData, request, payload, timeout,
                  std::move(resume));
    });
    if (reply) co_return done(std::move(reply));
    context_.RefreshMap();
    const Error& error = reply.error();
    if (!payload.empty() && context_.executor().GetTime() - send_time >= timeout)
      co_return done(MakeError(ErrorCode::kOutcomeUnknown, "{}", error.message));
    if (try_count == kMaxTryCount || ClassifyError(error.code) == ErrorClass::kPermanent ||
        !context_.map().FindDisk(disk)->is_up) {
      co_return done(GiveUpDisk(error));
    }
    co_await context_.Sleep(ComputeBackoff(context_.executor(), try_count, kFirstRetryDelay, kMaxRetryDelay));
  }
}

Coroutine ChunkUpload::Create(Callback<void> done) {
  const ReclaimSpaceRequest reclaim{.disk = creation_.target.disk,
                                    .byte_count = missing_bytes_,
                                    .file = creation_.description.file,
                                    .upload_id = creation_.target.upload_id};
  for (uint32_t reclaim_count = 0;; ++reclaim_count) {
    const auto reply = co_await AwaitCallback<WithPayload<EmptyReply>>(
        [&](auto resume) { Call(creation_, Buffer(), std::move(resume)); });
    if (reply) {
      lifetime_.SchedulePeriodically(context_.executor(), kUploadTimeout / 4, [this] { RenewUpload(); });
      co_return done({});
    }
    if (reply.error().code != ErrorCode::kNoSpace || !may_reclaim_trash_) co_return done(ForwardError(reply));
    // The leader must first hear of the space that the other chunks have taken.
    co_await context_.Sleep(kHeartbeatInterval);
    const Result<EmptyReply> reclaimed = co_await context_.AwaitLeader(reclaim);
    if (!reclaimed && reclaimed.error().code == ErrorCode::kNoSpace) co_return done(ForwardError(reply));
    if (!reclaimed || reclaim_count == kMaxReclaimCount)
      co_return done(MakeError(ErrorCode::kUnavailable, "{}", reply.error().message));
  }
}

void ChunkUpload::RenewUpload() {
  if (seal_result_) return;
  SendRequest(context_.client().transport, context_.map().FindDisk(creation_.target.disk)->address,
              RenewUploadRequest{creation_.target}, kRequestTimeout, [](const Result<EmptyReply>&) {});
}

Coroutine ChunkUpload::WritePieces(uint64_t offset, std::vector<CodedPiece> pieces, Callback<void> done) {
  UploadGrantRequest request{creation_.target, {offset, offset}};
  for (const CodedPiece& piece : pieces) request.range.end += piece.data.size();
  for (bool is_granted = pieces.empty(); !is_granted;) {
    const auto reply = co_await AwaitCallback<WithPayload<UploadGrantReply>>(
        [&](auto resume) { Call(request, Buffer(), std::move(resume)); });
    if (!reply) co_return done(ForwardError(reply));
    is_granted = reply->body.is_granted;
  }
  const size_t count = pieces.size();
  RunConcurrentLoop(
      count, count,
      [this, offset, pieces = std::move(pieces), key = context_.executor().GetWallTime()](
          size_t index, Callback<void> next) mutable {
        const uint64_t length = pieces[index].data.size();
        WritePiece(std::exchange(offset, offset + length), std::move(pieces[index]), key, std::move(next));
      },
      std::move(done));
}

Coroutine ChunkUpload::WritePiece(uint64_t offset, CodedPiece piece, WallTime ordering_key,
                                  Callback<void> done) {
  const WriteChunkRequest request{
      creation_.target, {creation_.job, ordering_key}, offset, std::move(piece.checksums)};
  TransferWindow& window = context_.upload_window();
  // A piece for this server uses no link, so it says nothing about one.
  const bool is_local = context_.map().FindDisk(creation_.target.disk)->server == context_.options().server;
  // A disk counts half of each write, as for the two copies of a client's.
  const uint64_t limited_bytes = piece.data.size() / 2;
  while (piece_failure_) {
    const Result<TimePoint> start_time = co_await AwaitCallback<TimePoint>(
        [&](auto resume) { pacer_.Acquire(limited_bytes, std::move(resume)); });
    const auto transfer = co_await AwaitCallback<TransferWindow::Transfer>([&](auto resume) {
      if (is_local) return resume(TransferWindow::Transfer());
      window.Acquire(MixBits(creation_.job.value) + creation_.target.disk.value, piece.data.size(),
                     std::move(resume));
    });
    const uint32_t timeout_exponent = timeout_exponent_;
    const Result<Duration> transit_time = co_await AwaitCallback<Duration>([&](auto resume) {
      if (!piece_failure_) return resume(ForwardError(piece_failure_));
      SendPiece(request, piece.data, std::move(resume));
    });
    pacer_.Release(limited_bytes, *start_time);
    if (transit_time) {
      if (!is_local) window.Release(*transfer, *transit_time);
      timeout_exponent_ = 0;
      missing_bytes_ -= piece.data.size();
      if (missing_bytes_ == 0) Seal();
      co_return done({});
    }
    if (!is_local) window.Abort(*transfer);
    const Result<void> result = co_await AwaitCallback<void>(
        [&](auto resume) { HandlePieceError(transit_time.error(), timeout_exponent, std::move(resume)); });
    if (piece_failure_) piece_failure_ = result;
  }
  done(piece_failure_);
}

Coroutine ChunkUpload::HandlePieceError(Error error, uint32_t timeout_exponent, Callback<void> done) {
  if (error.code != ErrorCode::kOutcomeUnknown) co_return done(tl::unexpected(std::move(error)));
  if (timeout_exponent == kMaxTimeoutExponent || !context_.map().FindDisk(creation_.target.disk)->is_up)
    co_return done(GiveUpDisk(error));
  timeout_exponent_ = std::max(timeout_exponent_, timeout_exponent + 1);
  const RenewUploadRequest request{creation_.target};
  const auto reply = co_await AwaitCallback<WithPayload<EmptyReply>>(
      [&](auto resume) { Call(request, Buffer(), std::move(resume)); });
  done(reply ? Result<void>() : ForwardError(reply));
}

Coroutine ChunkUpload::SendPiece(WriteChunkRequest request, Buffer data, Callback<Duration> done) {
  Executor& executor = context_.executor();
  const TimePoint start_time = executor.GetTime();
  const PoolId pool = GetDiskPool(context_.map(), creation_.target.disk);
  while (true) {
    const TimePoint send_time = executor.GetTime();
    request.tag.client_wait = send_time - start_time;
    request.tag.note = source_.notes.BuildNote(pool, send_time);
    const auto reply = co_await AwaitCallback<WithPayload<ServiceReceipt>>(
        [&](auto resume) { Call(request, data, std::move(resume)); });
    if (!reply) co_return done(ForwardError(reply));
    if (reply->body.is_admitted) {
      source_.notes.RecordReceipt(pool, reply->body);
      co_return done(executor.GetTime() - send_time - GetServerTime(reply->body));
    }
    co_await context_.Sleep(std::clamp<Duration>(reply->body.retry_delay, 1ms, kMaxRetryDelay));
  }
}

Coroutine ChunkUpload::Seal() {
  const SealChunkRequest request{creation_.target};
  Callback<void> waiter;
  seal_waiter_ = &waiter;
  const auto reply = co_await AwaitCallback<WithPayload<SealChunkReply>>(
      [&](auto resume) { Call(request, Buffer(), std::move(resume)); });
  if (reply) incarnation_ = reply->body.incarnation;
  const Result<void> result = seal_result_.emplace(reply ? Result<void>() : ForwardError(reply));
  seal_waiter_ = nullptr;
  if (waiter) waiter(result);
}

void ChunkUpload::WaitForSeal(Callback<void> done) {
  if (missing_bytes_ != 0) {
    return done(MakeError(ErrorCode::kUnavailable, "{} lacks {} bytes",
                          FormatChunkId(creation_.description.id), missing_bytes_));
  }
  if (seal_result_) return done(*seal_result_);
  *seal_waiter_ = std::move(done);
}

}  // namespace fairfs
