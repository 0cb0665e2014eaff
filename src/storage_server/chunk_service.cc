#include "storage_server/chunk_service.h"

#include "storage_server/chunk_space.h"

namespace fairfs {
namespace {

constexpr size_t kMaxUploadCount = 65536;
constexpr size_t kListPageSize = 4096;

ChunkStore& GetChunks(ServedDisk& disk) { return disk.engine()->GetStore().GetChunks(); }

uint64_t HashPiece(const WriteChunkRequest& request) {
  uint64_t hash = request.offset;
  for (const uint32_t checksum : request.checksums) hash = MixBits(hash + checksum + 1);
  return hash;
}

}  // namespace

ChunkService::ChunkService(Executor& executor, Dispatcher& dispatcher, RequestAdmitter& admitter,
                           DiskFinder find_disk)
    : executor_(executor), admitter_(admitter), find_disk_(std::move(find_disk)) {
  dispatcher.Register<CreateChunkRequest>(
      [this](const Peer&, const CreateChunkRequest& request, auto done) { done(CreateChunk(request)); });
  dispatcher.Register<UploadGrantRequest>([this](const Peer&, const UploadGrantRequest& request, auto done) {
    GrantUpload(request, std::move(done));
  });
  dispatcher.Register<RenewUploadRequest>([this](const Peer&, const RenewUploadRequest& request, auto done) {
    const auto found = FindUpload(request.target);
    done(found ? Result<EmptyReply>() : ForwardError(found));
  });
  dispatcher.RegisterWithPayload<WriteChunkRequest>(
      [this](const Peer&, auto request, Buffer payload, auto done) {
        WriteChunk(std::move(request), std::move(payload), std::move(done));
      });
  dispatcher.Register<SealChunkRequest>([this](const Peer&, const SealChunkRequest& request, auto done) {
    SealChunk(request, std::move(done));
  });
  dispatcher.Register<ListChunksRequest>([this](const Peer&, const ListChunksRequest& request, auto done) {
    const Result<ServedDisk*> disk = find_disk_(request.disk);
    if (!disk) return done(ForwardError(disk));
    done(ListChunksReply{
        GetChunks(**disk).ListChunks(request.first, std::min<size_t>(request.max_count, kListPageSize))});
  });
  dispatcher.Register<InspectChunkRequest>(
      [this](const Peer&, const InspectChunkRequest& request, auto done) {
        const Result<ServedDisk*> disk = find_disk_(request.disk);
        if (!disk) return done(ForwardError(disk));
        auto finish = [disk = *disk, id = request.chunk,
                       done = std::move(done)](Result<ChunkDescription> result) mutable {
          if (!result) disk->HandleChunkError(id, result.error());
          done(std::move(result));
        };
        if (request.is_scrub) return GetChunks(**disk).ScrubChunk(request.chunk, std::move(finish));
        GetChunks(**disk).ReadDescription(request.chunk, kRepairJob, std::move(finish));
      });
  dispatcher.Register<RepairMemberRequest>(
      [this](const Peer&, const RepairMemberRequest& request, auto done) {
        const Result<ServedDisk*> disk = find_disk_(request.disk);
        if (!disk) return done(ForwardError(disk));
        (*disk)->chunk_repairer().RepairMember(request.member, std::move(done));
      });
  dispatcher.Register<DeleteChunksRequest>([this](const Peer&, DeleteChunksRequest request, auto done) {
    DeleteChunks(std::move(request), std::move(done));
  });
  lifetime_.SchedulePeriodically(executor_, kUploadTimeout / 4, [this] {
    std::erase_if(uploads_, [now = executor_.GetTime()](const auto& entry) {
      return now - entry.second.request_time > kUploadTimeout;
    });
  });
}

void ChunkService::ForgetDisk(const ServedDisk& disk) {
  std::erase_if(uploads_, [&](const auto& entry) { return entry.second.disk == &disk; });
}

Result<ServedDisk*> ChunkService::FindDisk(DiskId id, const FileSystemIdentity& sender) const {
  Result<ServedDisk*> disk = find_disk_(id);
  FAIRFS_RETURN_IF_ERROR(disk);
  const FileSystemIdentity own = (*disk)->replicas()->context().map.GetIdentity();
  if (sender == own) return disk;
  return MakeError(ErrorCode::kUnavailable,
                   "the sender has file system {:x} with restore_stamp {}, and disk {} has {:x} with {}",
                   sender.id, sender.restore_stamp, id, own.id, own.restore_stamp);
}

Result<std::pair<ServedDisk*, ChunkService::Upload*>> ChunkService::FindUpload(const UploadTarget& target) {
  const Result<ServedDisk*> disk = find_disk_(target.disk);
  FAIRFS_RETURN_IF_ERROR(disk);
  const auto upload = uploads_.find(target);
  if (upload == uploads_.end())
    return MakeError(ErrorCode::kNotFound, "disk {} has no upload {:x}", target.disk, target.upload_id);
  upload->second.request_time = executor_.GetTime();
  return std::pair(*disk, &upload->second);
}

Result<EmptyReply> ChunkService::CreateChunk(const CreateChunkRequest& request) {
  const Result<ServedDisk*> disk = FindDisk(request.target.disk, request.file_system);
  FAIRFS_RETURN_IF_ERROR(disk);
  if (const auto upload = FindUpload(request.target)) {
    if (upload->second->chunk == request.description.id) return EmptyReply();
    return MakeError(ErrorCode::kAlreadyExists, "upload {:x} is of {}", request.target.upload_id,
                     FormatChunkId(upload->second->chunk));
  }
  if (uploads_.size() >= kMaxUploadCount)
    return MakeError(ErrorCode::kUnavailable, "the shard has the maximum of {} uploads", kMaxUploadCount);
  const Result<uint64_t> length = ValidateChunkDescription(request.description);
  FAIRFS_RETURN_IF_ERROR(length);
  FAIRFS_RETURN_IF_ERROR(CheckChunkSpace((*disk)->replicas()->context(), *length, request.job == kRepairJob));
  Result<std::unique_ptr<ChunkWriter>> writer =
      GetChunks(**disk).CreateChunk(request.description, request.job, request.stream);
  FAIRFS_RETURN_IF_ERROR(writer);
  uploads_[request.target] = {*disk,       request.description.id, request.description.file,
                              request.job, std::move(*writer),     executor_.GetTime()};
  return EmptyReply();
}

void ChunkService::GrantUpload(const UploadGrantRequest& request, Callback<UploadGrantReply> done) {
  const auto found = FindUpload(request.target);
  if (!found) return done(ForwardError(found));
  if (request.range.begin >= request.range.end || request.range.end > kMaxChunkLength) {
    return done(MakeError(ErrorCode::kInvalidArgument, "range [{}, {}) is empty or ends after {}",
                          request.range.begin, request.range.end, kMaxChunkLength));
  }
  upload_queue_.RequestGrant(found->second->job, found->second->chunk, request, std::move(done));
}

void ChunkService::WriteChunk(WriteChunkRequest request, Buffer payload,
                              ReplyCallback<WriteChunkRequest> done) {
  const auto found = FindUpload(request.target);
  if (!found) return done(ForwardError(found));
  const auto [disk, upload] = *found;
  const RequestTag tag = request.tag;
  if (tag.job != upload->job) {
    return done(MakeError(ErrorCode::kInvalidArgument, "job {:x} differs from the upload's job {:x}", tag.job,
                          upload->job));
  }
  // The store would refuse a repetition after the seal.
  const uint64_t hash = HashPiece(request);
  if (upload->written_pieces.contains(hash)) return done(WithPayload<ServiceReceipt>{});
  const uint64_t size = std::min(payload.size(), kMaxPieceLength);
  upload_queue_.RecordPiece(tag.job, request.target, request.offset, /*written_bytes=*/0);
  if (const auto deferral = disk->admission().Admit(tag, /*is_write=*/true, size))
    return done(WithPayload<ServiceReceipt>{*deferral});
  disk->queue().RecordArrival(tag, /*is_write=*/true, size);
  upload->writer->WritePiece(
      request.offset, std::move(payload), std::move(request.checksums),
      [this, disk = disk, target = request.target, offset = request.offset, file = upload->file, hash, tag,
       size, start_time = executor_.GetTime(), done = std::move(done)](Result<void> result) mutable {
        ServiceReceipt receipt{.cost = size, .queue_time = executor_.GetTime() - start_time};
        admitter_.FinishRequest(*disk, tag, file, /*is_write=*/true, size, start_time,
                                result ? &receipt : nullptr);
        upload_queue_.RecordPiece(tag.job, target, offset, size);
        if (!result) return done(ForwardError(result));
        if (const auto entry = uploads_.find(target); entry != uploads_.end())
          entry->second.written_pieces.insert(hash);
        done(WithPayload<ServiceReceipt>{receipt});
      });
}

void ChunkService::SealChunk(const SealChunkRequest& request, Callback<SealChunkReply> done) {
  const auto found = FindUpload(request.target);
  if (!found) return done(ForwardError(found));
  found->second->writer->Seal(
      [incarnation = found->first->incarnation(), done = std::move(done)](Result<void> result) mutable {
        if (!result) return done(ForwardError(result));
        done(SealChunkReply{incarnation});
      });
}

void ChunkService::DeleteChunks(DeleteChunksRequest request, Callback<EmptyReply> done) {
  const Result<ServedDisk*> disk = FindDisk(request.disk, request.file_system);
  if (!disk) return done(ForwardError(disk));
  if (const size_t count = request.bases.size() + request.chunks.size(); count > kMaxChunkDeletionCount) {
    return done(MakeError(ErrorCode::kLimitExceeded, "{} bases and chunks exceed the maximum {}", count,
                          kMaxChunkDeletionCount));
  }
  // The uploads of an aborted attempt would hold their zones until the timeout.
  const std::set<BaseId> bases(request.bases.begin(), request.bases.end());
  std::erase_if(uploads_, [&](const auto& entry) {
    return entry.first.disk == request.disk && bases.contains(entry.second.chunk.base);
  });
  (*disk)->engine()->SubmitWrite(
      {.job = kCleanJob, .ordering_key = executor_.GetWallTime()}, /*is_replica=*/false,
      DeleteChunksRecord{std::move(request.bases), std::move(request.chunks)}, Buffer(),
      [done = std::move(done)](const Result<ServiceReceipt>& receipt) mutable {
        done(receipt ? Result<EmptyReply>() : ForwardError(receipt));
      });
}

}  // namespace fairfs
