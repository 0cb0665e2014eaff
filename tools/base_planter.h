// Creates migrated files of zeros in a ModelCluster, without writing their data to the groups first.
#pragma once

#include "client/client_context.h"
#include "common/checksum.h"
#include "common/concurrent_loop.h"
#include "erasure/base_planner.h"
#include "fakes/manual_executor.h"
#include "model_cluster.h"
#include "protocol/eviction_messages.h"
#include "protocol/migration_messages.h"

namespace fairfs {

// Runs `start(callback)` and advances the time until the result. An error ends the process.
template <typename T, typename Start>
T WaitForValue(ManualExecutor& executor, Start start) {
  std::optional<Result<T>> result;
  start(Callback<T>([&](Result<T> value) { result.emplace(std::move(value)); }));
  FAIRFS_CHECK(executor.RunUntil([&] { return result.has_value(); }, 1h));
  if (!*result) fmt::print(stderr, "{}\n", result->error().message);
  FAIRFS_CHECK(result->has_value());
  if constexpr (!std::is_void_v<T>) return std::move(**result);
}

// The bases are those that a migration would choose. Any failure ends the process.
class BasePlanter {
 public:
  // `transport` must have the identity of a server.
  BasePlanter(ManualExecutor& executor, Transport& transport, ClientCore& client)
      : executor_(executor), transport_(transport), client_(client) {}

  void PlantFile(const std::string& job, const std::string& path, uint64_t size) {
    OpenRequest open{.context = {.job = job}, .path = {.path = path}, .is_writable = true, .create = true};
    const auto handle = WaitForValue<std::shared_ptr<FileHandle>>(
        executor_, [&](auto done) { client_.Open(open, 0, {}, std::move(done)); });
    const FileId file{handle->GetAttributes().inode};
    const auto write_byte = [&](uint64_t offset) {
      WaitForValue<void>(executor_, [&](auto done) {
        handle->Write(offset, zeros_.view().substr(0, 1), {}, std::move(done));
      });
    };
    write_byte(0);
    const SegmentSize segment_size = Call(GetLastSegmentsRequest{.file = file}).segment_size;
    const auto last_index = static_cast<uint32_t>(GetSegmentIndex(size - 1, segment_size));
    for (uint32_t index = 0; index <= last_index; ++index)
      write_byte(std::min(GetSegmentRange(index, segment_size).end, size) - 1);
    WaitForValue<void>(executor_, [&](auto done) { handle->Close({}, std::move(done)); });
    executor_.RunFor(1s);  // New groups become active.
    map_ = Call(GetClusterStatusRequest()).map;
    for (uint32_t index = 0; index <= last_index; ++index) PlantSegment({file, index}, size);
  }

 private:
  template <typename Request>
  typename Request::Reply Call(Request request) {
    return WaitForValue<typename Request::Reply>(
        executor_, [&](auto done) { client_.CallMetadata(std::move(request), {}, std::move(done)); });
  }

  // Runs `step(index, callback)` for all indexes below `count` at once.
  void RunSteps(size_t count, LoopStep step) {
    WaitForValue<void>(executor_,
                       [&](auto done) { RunConcurrentLoop(count, count, std::move(step), std::move(done)); });
  }

  template <typename Request>
  void Send(DiskId disk, const Request& request, Callback<typename Request::Reply> done) {
    SendRequest(transport_, map_.disks[disk.value].address, request, 1h, std::move(done));
  }

  void WritePiece(const UploadTarget& target, JobId job, ByteRange range, Callback<void> done) {
    const Buffer piece = zeros_.Slice(0, range.end - range.begin);
    const WriteChunkRequest request{
        target,
        {job},
        range.begin,
        piece.size() == zeros_.size() ? checksums_ : ComputeBlockChecksums(piece.view())};
    SendRequest(transport_, map_.disks[target.disk.value].address, Lane::kData, request, piece, 1h,
                [=, this, done = std::move(done)](Result<WithPayload<ServiceReceipt>> reply) mutable {
                  if (!reply || reply->body.is_admitted)
                    return done(reply ? Result<void>() : ForwardError(reply));
                  executor_.ScheduleAfter(reply->body.retry_delay,
                                          [=, this, done = std::move(done)]() mutable {
                                            WritePiece(target, job, range, std::move(done));
                                          });
                });
  }

  void PlantSegment(SegmentId id, uint64_t file_size) {
    const SegmentClaim claim{id, executor_.GenerateRandom()};
    const ClaimedSegment segment = Call(ClaimSegmentRequest{.claim = claim});
    ByteRange range = GetSegmentRange(id.index, segment.segment_size);
    range.end = std::min(range.end, AlignUp(file_size, kMaxStripeUnit));
    const CodeSetTable& table = *map_.FindCodeTable(segment.code_table);
    const BaseRequest request{BaseId{1}, id.file, range, {{range.begin, std::min(range.end, file_size)}}};
    AttemptRecord attempt{.file = id.file,
                          .segment = id.index,
                          .generation = segment.generation,
                          .job = segment.job,
                          .base = PlanBase(table, request, [](DiskId) { return true; }).value()};
    for (const GroupId group : ListRangeGroups(segment.layout, range)) {
      const GroupInfo& info = map_.groups[group.value];
      const SnapshotObjectRequest snapshot{{{group, id.file, id.index},
                                            info.members.front().disk,
                                            info.epoch,
                                            std::max(segment.generation, segment.layout.generation)},
                                           range};
      attempt.objects.push_back(WaitForValue<SnapshotObjectReply>(executor_, [&](auto done) {
                                  Send(snapshot.target.disk, snapshot, std::move(done));
                                }).snapshot);
    }
    attempt.base =
        Call(BeginAttemptRequest{.attempt = attempt, .layout_generation = segment.layout.generation});

    const std::vector<ChunkSize> chunks = BaseMap(attempt.base).ListChunks();
    std::vector<UploadTarget> targets;
    targets.reserve(chunks.size());
    for (const ChunkSize& chunk : chunks)
      targets.push_back({FindChunkMember(table, chunk.id)->disk, executor_.GenerateRandom()});
    RunSteps(chunks.size(), [&](size_t index, Callback<void> done) {
      const CreateChunkRequest creation{targets[index], map_.GetIdentity(),
                                        DescribeChunk(attempt, chunks[index].id), attempt.job};
      Send(creation.target.disk, creation, DiscardValue<EmptyReply>(std::move(done)));
    });
    RunSteps(chunks.size(), [&](size_t index, Callback<void> done) {
      const auto write_piece = [&, index](size_t row, Callback<void> next) {
        const uint64_t offset = row * kMaxPieceLength;
        WritePiece(targets[index], attempt.job,
                   {offset, std::min(offset + kMaxPieceLength, chunks[index].length)}, std::move(next));
      };
      RunConcurrentLoop(DivideRoundingUp(chunks[index].length, kMaxPieceLength), 16, write_piece,
                        std::move(done));
    });
    CommitAttemptRequest commit{.segment = id, .attempt = attempt.base.id};
    RunSteps(chunks.size(), [&](size_t index, Callback<void> done) {
      commit.incarnations.push_back(map_.disks[targets[index].disk.value].incarnation);
      Send(targets[index].disk, SealChunkRequest{targets[index]},
           DiscardValue<SealChunkReply>(std::move(done)));
    });
    Call(std::move(commit));
    Call(ReleaseClaimRequest{.claim = claim});
  }

  ManualExecutor& executor_;
  Transport& transport_;
  ClientCore& client_;
  ClusterMap map_;
  const Buffer zeros_ = Buffer::CopyFrom(std::string(kMaxPieceLength, '\0'));
  const std::vector<uint32_t> checksums_ = ComputeBlockChecksums(zeros_.view());
};

}  // namespace fairfs
