#include "simulation/encoded_files.h"

#include "common/checksum.h"
#include "erasure/set_health.h"
#include "protocol/metadata_messages.h"
#include "protocol/pools.h"

namespace fairfs {
namespace {

constexpr ClientId kClient{2};
constexpr JobId kJob = MakeJobId("ocean");
constexpr uint32_t kSegment = 2;  // The first of full size.
constexpr Duration kDiskTimeout = 5s;
constexpr Duration kLeaderTimeout = 2min;

std::vector<Address> ListMetadataAddresses(SimulatedCluster& cluster) {
  std::vector<Address> addresses;
  for (const MetadataHost& host : cluster.metadata_hosts()) addresses.push_back(host.GetAddress());
  return addresses;
}

}  // namespace

// No fault affects the messages of the host "admin".
EncodedFiles::EncodedFiles(SimulatedCluster& cluster, EncodingOptions options)
    : cluster_(cluster),
      options_(options),
      executor_(cluster.scheduler(), "admin"),
      transport_(cluster.network().CreateTransport(executor_, "admin", {.is_server = true})),
      leader_(*transport_, ListMetadataAddresses(cluster)) {}

template <typename Request>
Result<typename Request::Reply> EncodedFiles::CallLeader(Request request) {
  ++sequence_;
  request.context.id = {kClient, sequence_, sequence_};
  const TimePoint deadline = executor_.GetTime() + kLeaderTimeout;
  while (true) {
    std::optional<Result<typename Request::Reply>> reply;
    leader_.Send(request, 1s, [&](auto result) { reply.emplace(std::move(result)); });
    FAIRFS_CHECK(cluster_.scheduler().RunUntil([&] { return reply.has_value(); }, 10s));
    if (*reply || ClassifyError(reply->error().code) == ErrorClass::kPermanent ||
        executor_.GetTime() > deadline)
      return std::move(*reply);
    cluster_.scheduler().RunFor(50ms);
  }
}

template <typename Request>
Result<WithPayload<typename Request::Reply>> EncodedFiles::CallDisk(const ClusterMap& map,
                                                                    const Request& request) {
  std::optional<Result<WithPayload<typename Request::Reply>>> reply;
  SendRequest(*transport_, map.FindDisk(request.disk)->address, Lane::kData, request, Buffer(), kDiskTimeout,
              [&](auto result) { reply.emplace(std::move(result)); });
  FAIRFS_CHECK(cluster_.scheduler().RunUntil([&] { return reply.has_value(); }, 2 * kDiskTimeout));
  return std::move(*reply);
}

Result<EncodedFile> EncodedFiles::BeginFile(uint64_t size) {
  EncodedFile file{fmt::format("encoded-{}", sequence_)};
  const Result<OpenReply> opened = CallLeader(OpenRequest{
      .path = {.path = file.name}, .is_writable = true, .create = true, .policy = options_.policy});
  FAIRFS_RETURN_IF_ERROR(opened);
  const FileId id{opened->file.attributes.inode};
  const Result<FileView> view = CallLeader(GetSegmentsRequest{
      .file = id, .handle = opened->handle, .first_index = kSegment, .allocate = true, .write_size = kMiB});
  const uint64_t begin = view ? GetSegmentRange(kSegment, view->segment_size).begin : 0;
  const ByteRange data{begin, begin + size};
  FAIRFS_RETURN_IF_ERROR(CallLeader(
      CloseRequest{.file = id, .handle = opened->handle, .report = {opened->file.generation, data.end}}));
  FAIRFS_RETURN_IF_ERROR(view);

  Result<ClusterStatus> status = cluster_.GetStatus();
  FAIRFS_RETURN_IF_ERROR(status);
  planning_map_ = std::move(status->map);
  const ClusterMap& map = planning_map_;
  const CodeSetTable& table = *map.FindCodeTable(map.FindPool(GetCapacityPool(map))->code_table.value());
  Result<BaseRecord> base = PlanBase(
      table, {BaseId{sequence_}, id, {data.begin, AlignUp(data.end, kMaxStripeUnit)}, {data}},
      [&](DiskId disk) { return map.FindDisk(disk)->IsPlaceable(); }, options_.geometry);
  FAIRFS_RETURN_IF_ERROR(base);
  if (options_.first_set) base->sets.first_set = *options_.first_set;
  file.attempt = {
      .file = id, .segment = kSegment, .generation = view->generation, .job = kJob, .base = *base};
  const Result<BaseRecord> logged = CallLeader(BeginAttemptRequest{.attempt = file.attempt});
  FAIRFS_RETURN_IF_ERROR(logged);
  file.attempt.base = *logged;
  return file;
}

CodedPiece EncodedFiles::MakeChunk(const BaseMap& base, const ChunkId& id) {
  const ErasureCode code = base.base().code;
  if (options_.is_zero_filled) {
    const uint64_t length = base.GetChunkLength(id);
    if (zeros_.size() < length) zeros_ = Buffer::CopyFrom(std::string(length, '\0'));
    return {id.member_index, zeros_.Slice(0, length)};
  }
  if (id.member_index >= code.data_count) {
    std::vector<CodedPiece> data;
    data.reserve(code.data_count);
    for (uint8_t index = 0; index < code.data_count; ++index)
      data.push_back(MakeChunk(base, {id.set, id.base, index}));
    return EncodeParity(code, data).value().at(id.member_index - code.data_count);
  }
  std::string bytes(base.GetChunkLength(id), '\0');
  const uint64_t seed = MixBits(MixBits(id.base.value) + id.set.index) + (uint64_t{id.member_index} << 32);
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = MixBits(seed + offset);
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), bytes.size() - offset));
  }
  return {id.member_index, Buffer::CopyFrom(bytes), ComputeBlockChecksums(bytes)};
}

Coroutine EncodedFiles::UploadChunk(Address address, CreateChunkRequest creation, CodedPiece chunk,
                                    Callback<uint64_t> done) {
  const auto created = co_await AwaitCallback<EmptyReply>(
      [&](auto resume) { SendRequest(*transport_, address, creation, kDiskTimeout, std::move(resume)); });
  if (!created) co_return done(ForwardError(created));
  for (uint64_t offset = 0; offset < chunk.data.size();) {
    const Buffer piece = chunk.data.Slice(offset, std::min(kMaxPieceLength, chunk.data.size() - offset));
    const auto receipt = co_await AwaitCallback<WithPayload<ServiceReceipt>>([&](auto resume) {
      SendRequest(*transport_, address, Lane::kData,
                  WriteChunkRequest{creation.target, {kJob}, offset, ComputeBlockChecksums(piece.view())},
                  piece, kDiskTimeout, std::move(resume));
    });
    if (!receipt) co_return done(ForwardError(receipt));
    if (receipt->body.is_admitted) offset += piece.size();
    co_await AwaitTask(
        [&](Task resume) { executor_.ScheduleAfter(receipt->body.retry_delay, std::move(resume)); });
  }
  const auto sealed = co_await AwaitCallback<SealChunkReply>([&](auto resume) {
    SendRequest(*transport_, address, SealChunkRequest{creation.target}, kDiskTimeout, std::move(resume));
  });
  done(sealed ? Result<uint64_t>(sealed->incarnation) : ForwardError(sealed));
}

Result<void> EncodedFiles::UploadChunks(EncodedFile& file) {
  const BaseMap base(file.attempt.base);
  const std::vector<ChunkSize> chunks = base.ListChunks();
  file.incarnations.resize(chunks.size());
  size_t pending_count = chunks.size();
  Result<void> result;
  for (size_t index = 0; index < chunks.size(); ++index) {
    const ChunkId& id = chunks[index].id;
    const DiskId disk = FindCodeSet(planning_map_, id.set)->members[id.member_index].disk;
    UploadChunk(planning_map_.FindDisk(disk)->address,
                {{disk, executor_.GenerateRandom()},
                 planning_map_.GetIdentity(),
                 DescribeChunk(file.attempt, id),
                 kJob},
                MakeChunk(base, id), [&, index](Result<uint64_t> incarnation) {
                  if (!incarnation) result = ForwardError(incarnation);
                  file.incarnations[index] = incarnation.value_or(0);
                  --pending_count;
                });
  }
  FAIRFS_CHECK(cluster_.scheduler().RunUntil([&] { return pending_count == 0; }, 10min));
  return result;
}

Result<void> EncodedFiles::CommitFile(const EncodedFile& file) {
  FAIRFS_RETURN_IF_ERROR(CallLeader(CommitAttemptRequest{.segment = {file.attempt.file, file.attempt.segment},
                                                         .attempt = file.attempt.base.id,
                                                         .incarnations = file.incarnations}));
  files_.push_back(file);
  return {};
}

Result<void> EncodedFiles::WriteFile(uint64_t size) {
  Result<EncodedFile> file = BeginFile(size);
  FAIRFS_RETURN_IF_ERROR(file);
  FAIRFS_RETURN_IF_ERROR(UploadChunks(*file));
  return CommitFile(*file);
}

Result<void> EncodedFiles::DeleteFile(const std::string& name) {
  FAIRFS_RETURN_IF_ERROR(CallLeader(RemoveRequest{.path = {.path = name}}));
  std::erase_if(files_, [name](const EncodedFile& file) { return file.name == name; });
  return {};
}

Result<CodedPiece> EncodedFiles::ReadChunk(const ClusterMap& map, DiskId disk, const EncodedFile& file,
                                           const ChunkId& id) {
  const uint64_t length = BaseMap(file.attempt.base).GetChunkLength(id);
  std::string bytes;
  while (bytes.size() < length) {
    const auto reply = CallDisk(
        map,
        ReadChunkRequest{.disk = disk,
                         .chunk = id,
                         .file = file.attempt.file,
                         .tag = {kJob},
                         .offset = bytes.size(),
                         .length = static_cast<uint32_t>(std::min(kMaxPieceLength, length - bytes.size()))});
    FAIRFS_RETURN_IF_ERROR(reply);
    bytes += reply->payload.view();
    cluster_.scheduler().RunFor(reply->body.receipt.retry_delay);
  }
  return CodedPiece{id.member_index, Buffer::CopyFrom(bytes)};
}

Result<void> EncodedFiles::CheckChunks(bool allows_missing_chunks) {
  const Result<ClusterStatus> status = cluster_.GetStatus();
  FAIRFS_RETURN_IF_ERROR(status);
  const ClusterMap& map = status->map;
  for (const EncodedFile& file : files_) {
    const BaseMap base(file.attempt.base);
    std::map<CodeSetId, uint32_t> missing_counts;
    for (const auto& [id, length] : base.ListChunks()) {
      const CodeSetMember& member = FindCodeSet(map, id.set)->members[id.member_index];
      Result<CodedPiece> chunk = MakeError(ErrorCode::kUnavailable, "disk {} is down", member.disk);
      for (const DiskId disk : allows_missing_chunks ? member.ListHolders() : std::vector{member.disk}) {
        if (!chunk && map.FindDisk(disk)->is_up) chunk = ReadChunk(map, disk, file, id);
      }
      if (chunk && chunk->data.view() != MakeChunk(base, id).data.view())
        return MakeError(ErrorCode::kCorrupt, "{} has wrong bytes", FormatChunkId(id));
      if (!chunk && (!allows_missing_chunks || ++missing_counts[id.set] > base.base().code.parity_count))
        return MakeError(ErrorCode::kNotFound, "{} is missing: {}", FormatChunkId(id), chunk.error().message);
    }
  }
  return {};
}

Result<void> EncodedFiles::CheckComplete() { return CheckChunks(/*allows_missing_chunks=*/false); }
Result<void> EncodedFiles::CheckDecodable() { return CheckChunks(/*allows_missing_chunks=*/true); }

Result<int64_t> EncodedFiles::CountSurplusChunks() {
  const Result<ClusterStatus> status = cluster_.GetStatus();
  FAIRFS_RETURN_IF_ERROR(status);
  int64_t count = 0;
  for (const DiskInfo& disk : status->map.disks) {
    if (!disk.is_up || disk.mode == DiskMode::kRemoved) continue;
    // One page holds more chunks than any simulation creates.
    const auto reply = CallDisk(status->map, ListChunksRequest{disk.id});
    FAIRFS_RETURN_IF_ERROR(reply);
    count += std::ssize(reply->body.chunks);
  }
  for (const EncodedFile& file : files_) count -= std::ssize(BaseMap(file.attempt.base).ListChunks());
  return count;
}

}  // namespace fairfs
