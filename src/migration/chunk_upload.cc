#include "migration/chunk_upload.h"

#include "common/backoff.h"
#include "common/concurrent_loop.h"
#include "protocol/space_messages.h"
#include "protocol/timings.h"

namespace fairfs {
namespace {

constexpr Duration kRequestTimeout = 4s;
static_assert(kRequestTimeout >= 2 * kMaxUploadGrantWait);
constexpr uint32_t kMaxTryCount = 4;
constexpr uint32_t kMaxReclaimCount = 16;  // Others may take the space each time.
constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 2s;

}  // namespace

ChunkUpload::ChunkUpload(WorkerContext& context, RequestSource& source, DiskId disk,
                         ChunkDescription description, uint64_t length, uint64_t stream,
                         bool may_reclaim_trash)
    : context_(context),
      source_(source),
      creation_{.target = {disk, context.executor().GenerateRandom()},
                .file_system = context.map().GetIdentity(),
                .description = description,
                .job = description.job,
                .stream = stream},
      may_reclaim_trash_(may_reclaim_trash),
      missing_bytes_(length) {}

template <typename Request>
Coroutine ChunkUpload::Call(const Request& request, Buffer payload, ReplyCallback<Request> done) {
  const DiskId disk = creation_.target.disk;
  for (uint32_t try_count = 1;; ++try_count) {
    auto reply = co_await AwaitCallback<WithPayload<typename Request::Reply>>([&](auto resume) {
      SendRequest(context_.client().transport, context_.map().FindDisk(disk)->address,
                  payload.empty() ? Lane::kControl : Lane::kData, request, payload, kRequestTimeout,
                  std::move(resume));
    });
    if (reply) co_return done(std::move(reply));
    context_.RefreshMap();
    const Error& error = reply.error();
    if (try_count == kMaxTryCount || ClassifyError(error.code) == ErrorClass::kPermanent ||
        !context_.map().FindDisk(disk)->is_up) {
      context_.AvoidDisk(disk);
      // Another attempt may find other disks.
      co_return done(MakeError(error.code == ErrorCode::kNoSpace ? error.code : ErrorCode::kUnavailable,
                               "cannot write {} to disk {}: {}", FormatChunkId(creation_.description.id),
                               disk, error.message));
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
    if (reply) co_return done({});
    if (reply.error().code != ErrorCode::kNoSpace || !may_reclaim_trash_) co_return done(ForwardError(reply));
    // The leader must first hear of the space that the other chunks have taken.
    co_await context_.Sleep(kHeartbeatInterval);
    const Result<EmptyReply> reclaimed = co_await context_.AwaitLeader(reclaim);
    if (!reclaimed && reclaimed.error().code == ErrorCode::kNoSpace) co_return done(ForwardError(reply));
    if (!reclaimed || reclaim_count == kMaxReclaimCount)
      co_return done(MakeError(ErrorCode::kUnavailable, "{}", reply.error().message));
  }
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
  Executor& executor = context_.executor();
  const TimePoint start_time = executor.GetTime();
  const PoolId pool = GetDiskPool(context_.map(), creation_.target.disk);
  WriteChunkRequest request{
      creation_.target, {creation_.job, ordering_key}, offset, std::move(piece.checksums)};
  while (true) {
    request.tag.client_wait = executor.GetTime() - start_time;
    request.tag.note = source_.notes.BuildNote(pool, executor.GetTime());
    const auto reply = co_await AwaitCallback<WithPayload<ServiceReceipt>>(
        [&](auto resume) { Call(request, piece.data, std::move(resume)); });
    if (!reply) co_return done(ForwardError(reply));
    if (reply->body.is_admitted) {
      source_.notes.RecordReceipt(pool, reply->body);
      missing_bytes_ -= piece.data.size();
      if (missing_bytes_ == 0) Seal();
      co_return done({});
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
