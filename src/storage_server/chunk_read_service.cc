#include "storage_server/chunk_read_service.h"

#include "common/checksum.h"
#include "protocol/extent_messages.h"
#include "store/chunk_index.h"

namespace fairfs {
namespace {

constexpr Duration kRelayTimeout = 30s;
// A reader of a disk that hangs decodes its data from the others.
constexpr Duration kMaxStallTime = 1s;

ChunkStore& GetChunks(ServedDisk& disk) { return disk.engine()->GetStore().GetChunks(); }

// Takes up to two lookups for each code set of the disk.
std::optional<ChunkSummary> FindChunkOfBase(const ChunkStore& chunks, BaseId base) {
  for (ChunkId first{.base = base};;) {
    const std::vector<ChunkSummary> next = chunks.ListChunks(first, /*max_count=*/1);
    if (next.empty()) return std::nullopt;
    const ChunkId id = next.front().id;
    if (id.base == base) return next.front();
    first.set = {id.set.table, id.set.index + (id.base > base ? 1 : 0)};
  }
}

// Returns a callback that answers a read of a damaged piece with its intact blocks.
ReplyCallback<ReadChunkRequest> AddSalvageOnDamage(ServedDisk& disk, const ReadChunkRequest& request,
                                                   ReplyCallback<ReadChunkRequest> done) {
  return [&disk, id = request.chunk, range = ByteRange{request.offset, request.offset + request.length},
          job = request.tag.job, done = std::move(done)](Result<WithPayload<ReadChunkReply>> reply) mutable {
    if (reply || reply.error().code != ErrorCode::kCorrupt || disk.replicas() == nullptr)
      return done(std::move(reply));
    disk.HandleChunkError(id, reply.error());
    GetChunks(disk).SalvagePiece(
        id, range, job, [done = std::move(done)](Result<SalvagedPiece> piece) mutable {
          if (!piece) return done(ForwardError(piece));
          done(WithPayload<ReadChunkReply>{
              {{}, std::move(piece->checksums), std::move(piece->damaged_ranges)}, std::move(piece->data)});
        });
  };
}

}  // namespace

ChunkReadService::ChunkReadService(Executor& executor, Transport& transport, Dispatcher& dispatcher,
                                   const ClusterMap& map, const CapabilityKey& capability_key,
                                   RequestAdmitter& admitter, ChunkService::DiskFinder find_disk)
    : executor_(executor),
      transport_(transport),
      map_(map),
      capability_key_(capability_key),
      admitter_(admitter),
      find_disk_(std::move(find_disk)) {
  dispatcher.RegisterWithPayload<ReadChunkRequest>(
      [this](const Peer& peer, ReadChunkRequest request, const Buffer&, auto done) {
        request.tag.is_local = peer.is_local;
        Result<void> allowed = CheckAccess(peer, request.capability, request.file, request.tag.job);
        if (allowed)
          allowed = capability_key_.CheckGrant(peer, request.grant, request.file, request.chunk.base);
        if (!allowed) return done(ForwardError(allowed));
        if (!peer.is_server) request.repaired_disk.reset();
        request.is_relayed ? RelayRead(request, std::move(done)) : ReadChunk(request, std::move(done));
      });
  dispatcher.Register<PrefetchChunkRequest>(
      [this](const Peer& peer, const auto& request, auto done) { done(PrefetchChunk(peer, request)); });
  dispatcher.Register<DescribeBaseRequest>([this](const Peer& peer, const auto& request, auto done) {
    DescribeBase(peer, request, std::move(done));
  });
}

Result<void> ChunkReadService::CheckAccess(const Peer& peer, const Capability& capability, FileId file,
                                           JobId job) const {
  return capability_key_.CheckAccess(peer, capability, {file, FileAccess::kRead, job},
                                     executor_.GetWallTime());
}

Result<std::pair<ServedDisk*, ChunkSummary>> ChunkReadService::FindChunk(DiskId disk_id, const ChunkId& chunk,
                                                                         FileId file) const {
  const Result<ServedDisk*> disk = find_disk_(disk_id);
  FAIRFS_RETURN_IF_ERROR(disk);
  const std::optional<ChunkSummary> summary = GetChunks(**disk).FindChunk(chunk);
  if (summary && summary->file == file) return std::pair(*disk, *summary);
  return MakeError(ErrorCode::kNotFound, "disk {} does not have {} of file {}", disk_id, FormatChunkId(chunk),
                   file);
}

void ChunkReadService::RelayRead(ReadChunkRequest request, ReplyCallback<ReadChunkRequest> done) {
  const DiskInfo* disk = map_.FindDisk(request.disk);
  if (disk == nullptr)
    return done(MakeError(ErrorCode::kUnavailable, "disk {} is not in the cluster map", request.disk));
  request.is_relayed = false;
  SendRequest(transport_, disk->address, Lane::kData, request, Buffer(), kRelayTimeout,
              ReturnCreditOfReply(transport_, disk->address, std::move(done)));
}

void ChunkReadService::ReadChunk(const ReadChunkRequest& request, ReplyCallback<ReadChunkRequest> done) {
  const auto found = FindChunk(request.disk, request.chunk, request.file);
  if (!found) return done(ForwardError(found));
  ServedDisk& disk = *found->first;
  if (const Duration stall_time = disk.engine()->GetStallTime(); stall_time > kMaxStallTime) {
    return done(MakeError(ErrorCode::kUnavailable,
                          "an operation of disk {} has been in progress for {:.1f} s", request.disk,
                          ConvertToSeconds(stall_time)));
  }
  const RequestTag& tag = request.tag;
  const uint64_t size = std::min<uint64_t>(request.length, kMaxPieceLength);
  if (const auto deferral = admitter_.link().DeferRead(tag, size))
    return done(WithPayload<ReadChunkReply>{{*deferral}});
  // A run stalls if the reads of its data, which need no more disk time, are deferred.
  const bool is_fetched = disk.engine()->chunk_read_ahead().IsFetched(
      tag.job, store::GetChunkObject(request.chunk), store::kChunkDataOffset + request.offset);
  if (!is_fetched || !disk.admission().AdmitCacheHit(size)) {
    if (const auto deferral = disk.admission().Admit(tag, /*is_write=*/false, size))
      return done(WithPayload<ReadChunkReply>{{*deferral}});
  }
  done = request.repaired_disk
             ? admitter_.link().PaceRepairReply(disk, *request.repaired_disk, tag, std::move(done))
             : admitter_.link().PaceReply(disk, tag, std::move(done));
  ReplyCallback<ReadChunkRequest> finish =
      [this, &disk, id = request.chunk, file = request.file, tag, size, start_time = executor_.GetTime(),
       done = std::move(done)](Result<WithPayload<ReadChunkReply>> reply) mutable {
        if (!reply) disk.HandleChunkError(id, reply.error());
        admitter_.FinishRequest(disk, tag, file, /*is_write=*/false, size, start_time,
                                reply ? &reply->body.receipt : nullptr);
        done(std::move(reply));
      };
  if (request.accepts_damage) finish = AddSalvageOnDamage(disk, request, std::move(finish));
  GetChunks(disk).PlanChunkRead(
      request.chunk, request.offset, request.length,
      [&disk, tag, finish = std::move(finish)](Result<ReadPlan> plan) mutable {
        if (!plan) return finish(ForwardError(plan));
        std::vector<uint32_t> checksums = ListPieceChecksums(*plan);
        disk.engine()->SubmitRead(
            tag, std::move(*plan), kNoReadAhead,
            [checksums = std::move(checksums), finish = std::move(finish)](Result<ServedRead> read) mutable {
              if (!read) return finish(ForwardError(read));
              finish(
                  WithPayload<ReadChunkReply>{{read->receipt, std::move(checksums)}, std::move(read->data)});
            });
      });
}

Result<EmptyReply> ChunkReadService::PrefetchChunk(const Peer& peer, const PrefetchChunkRequest& request) {
  const Capability& capability = request.capability;
  FAIRFS_RETURN_IF_ERROR(CheckAccess(peer, capability, capability.file, capability.job));
  const auto found = FindChunk(request.disk, request.chunk, capability.file);
  FAIRFS_RETURN_IF_ERROR(found);
  const auto [disk, summary] = *found;
  const ByteRange range = request.range;
  if (range.begin >= range.end || range.end > summary.length || range.end - range.begin > kMaxCellSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "range [{}, {}) is empty, longer than {} or past the chunk's {} bytes", range.begin,
                     range.end, kMaxCellSize, summary.length);
  }
  const TimePoint need_time =
      executor_.GetTime() + std::clamp<Duration>(request.lead_time, 0s, kMaxHintLeadTime);
  // This loads the index page, and gives the object and the offset of the chunk's data.
  GetChunks(*disk).PlanChunkRead(
      request.chunk, 0, std::min<uint64_t>(summary.length, kChecksumBlockSize),
      [disk = disk, job = capability.job, range, need_time,
       is_withdrawn = request.is_withdrawn](const Result<ReadPlan>& plan) {
        if (!plan) return;
        disk->engine()->AddChunkHint(
            job,
            {plan->object, {plan->offset + range.begin, plan->offset + range.end}, need_time, is_withdrawn});
      });
  return EmptyReply();
}

void ChunkReadService::DescribeBase(const Peer& peer, const DescribeBaseRequest& request,
                                    Callback<ChunkDescription> done) {
  const Capability& capability = request.capability;
  const Result<void> allowed = CheckAccess(peer, capability, capability.file, capability.job);
  const Result<ServedDisk*> disk = allowed ? find_disk_(request.disk) : ForwardError(allowed);
  if (!disk) return done(ForwardError(disk));
  const std::optional<ChunkSummary> summary = FindChunkOfBase(GetChunks(**disk), request.base);
  if (!summary || summary->file != capability.file) {
    return done(MakeError(ErrorCode::kNotFound, "disk {} has no chunk of base {} of file {}", request.disk,
                          request.base, capability.file));
  }
  const RequestTag tag{.job = capability.job};
  if ((*disk)->admission().Admit(tag, /*is_write=*/false, kChecksumBlockSize))
    return done(
        MakeError(ErrorCode::kUnavailable, "disk {} defers the reads of job {:x}", request.disk, tag.job));
  GetChunks(**disk).ReadDescription(
      summary->id, tag.job,
      [this, disk = *disk, summary = *summary, tag, start_time = executor_.GetTime(),
       done = std::move(done)](Result<ChunkDescription> description) mutable {
        if (!description) disk->HandleChunkError(summary.id, description.error());
        admitter_.FinishRequest(*disk, tag, summary.file, /*is_write=*/false, kChecksumBlockSize, start_time,
                                /*receipt=*/nullptr);
        done(std::move(description));
      });
}

}  // namespace fairfs
