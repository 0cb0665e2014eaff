// Damages a disk image and recovers it. Recovery must not crash or hang, and unless the damage has valid
// checksums, every read must return the written data or an error.
#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "store/chunk_harness.h"
#include "store/index.h"

namespace fairfs {
namespace {

using store::kBlockSize;

constexpr uint64_t kDiskSize = 8 * kMiB;
constexpr uint32_t kObjectCount = 3;

struct Mutation {
  uint8_t kind = 0;
  uint8_t value = 0;
  uint8_t target = 0;
  uint32_t offset = 0;
};

// The parts of a disk that are not zeros. The chunks' data is in the suffix, which is not mutated.
struct DiskImage {
  std::string prefix;
  std::string suffix;
};

ChunkDescription DescribeChunk(uint64_t number) { return DescribeTestChunk(number, 5000); }

// A disk with a checkpoint, pages with deltas, and records of each kind to replay.
DiskImage BuildDiskImage() {
  spdlog::set_level(spdlog::level::off);
  ChunkHarness harness(kDiskSize, {.zone_size = 32 * kKiB});
  uint64_t sequence = 0;
  for (const int write_count : {30, 1, 4}) {
    FAIRFS_CHECK(harness.Open());
    for (int count = 0; count < write_count; ++count) {
      const Version version{Epoch{1}, ++sequence};
      const ObjectId object{GroupId{1}, FileId{1}, static_cast<uint32_t>(sequence % kObjectCount)};
      TestWrite write =
          MakeTestWrite(object, {{sequence * 400, 1 + MixBits(sequence) % 5000, version, count % 9 == 8}});
      write.record.requests = {{{ClientId{sequence % 2}, sequence, sequence / 2}, version}};
      FAIRFS_CHECK(harness.StartAppend(write.record, write.payload, [](const Result<void>&) {}));
    }
    FAIRFS_CHECK(harness.Append(DiscardRecord{{GroupId{1}, FileId{1}}, {{0, 2000, {Epoch{1}, 3}}}}));
    FAIRFS_CHECK(harness.Append(DeleteFilesRecord{{FileId{sequence + 1}}}));
    FAIRFS_CHECK(harness.WriteChunk(DescribeChunk(sequence)));
    FAIRFS_CHECK(harness.Append(DeleteChunksRecord{{BaseId{1}}, {DescribeChunk(2).id}}));
    FAIRFS_CHECK(harness.Append(
        EvictExtentsRecord{{GroupId{1}, FileId{1}, 1}, {{0, kMiB}, {Epoch{1}, 4}, BaseId{sequence}, 9}}));
  }
  const std::string bytes(harness.image->Read(0, kDiskSize).view());
  return {bytes.substr(0, AlignUp(bytes.find_last_not_of('\0', kDiskSize / 2) + 1, kBlockSize)),
          bytes.substr(AlignDown(bytes.find_first_not_of('\0', kDiskSize / 2), kBlockSize))};
}

void MutateByte(const Mutation& mutation, std::span<char> bytes) {
  if (!bytes.empty()) bytes[mutation.offset % bytes.size()] ^= static_cast<char>(mutation.value);
}

// Decodes the blob, lets `change` modify it, and stores it with a valid checksum.
template <typename Change>
void RewriteBlob(std::string& disk, store::BlobAddress& address, Change change) {
  std::string bytes;
  for (const DiskRange& range : address.ranges) {
    if (range.address > disk.size() || range.length > disk.size() - range.address) return;
    bytes += disk.substr(range.address, range.length);
  }
  change(bytes);
  address.checksum = ComputeChecksum(bytes);
  size_t offset = 0;
  for (const DiskRange& range : address.ranges)
    offset += bytes.copy(&disk[range.address], range.length, offset);
}

// Mutates the encoding of a T or, if `depth` is not 0, lets `descend` mutate a blob that it refers to.
template <typename T, typename Descend>
void MutateLevel(const Mutation& mutation, int depth, std::string& bytes, Descend descend) {
  Result<T> value = Decode<T>(bytes);
  if (depth == 0 || !value) return MutateByte(mutation, bytes);
  descend(*value);
  bytes = Encode(*value);
}

// Mutates the superblock (`depth` 0), the manifest, a table chunk or a page (`depth` 3).
void MutateCheckpoint(const Mutation& mutation, int depth, std::string& disk, store::Superblock superblock) {
  const auto mutate_chunk = [&](store::TableChunk& chunk) {
    if (chunk.objects.empty()) return;
    auto& entry = chunk.objects[mutation.value % chunk.objects.size()].value;
    if (!entry) return;
    RewriteBlob(disk, mutation.target < 128 ? entry->base : entry->delta,
                [&](std::string& page) { MutateByte(mutation, page); });
  };
  const auto mutate_manifest = [&](store::Manifest& manifest) {
    if (manifest.chunks.empty()) return;
    RewriteBlob(disk, manifest.chunks[mutation.target % manifest.chunks.size()].first,
                [&](std::string& bytes) {
                  MutateLevel<store::TableChunk>(mutation, depth - 2, bytes, mutate_chunk);
                });
  };
  std::string body = Encode(superblock);
  MutateLevel<store::Superblock>(mutation, depth, body, [&](store::Superblock& decoded) {
    RewriteBlob(disk, decoded.manifest.first, [&](std::string& bytes) {
      MutateLevel<store::Manifest>(mutation, depth - 1, bytes, mutate_manifest);
    });
  });
  const Buffer block =
      store::EncodeSuperblock(Decode<store::Superblock>(body).value_or(std::move(superblock)));
  for (const uint64_t address : {uint64_t{0}, kBlockSize}) block.view().copy(&disk[address], kBlockSize);
}

// Mutates a frame's header or entry, and makes its checksum valid. The log is contiguous in this image.
void MutateFrame(const Mutation& mutation, std::string& disk, const store::Superblock& superblock) {
  std::vector<size_t> addresses;
  const std::string marker = Encode(superblock.frame_marker);
  for (size_t address = store::kFirstZoneAddress;
       (address = disk.find(marker, address)) != std::string::npos;) {
    addresses.push_back(address++);
  }
  if (addresses.empty()) return;
  const std::span frame = std::span(disk).subspan(addresses[mutation.target % addresses.size()]);
  store::FrameHeader header;
  if (frame.size() < sizeof(header)) return;
  std::memcpy(&header, frame.data(), sizeof(header));
  if (header.entry_size > frame.size() - sizeof(header)) return;
  const std::string_view entry(frame.data() + sizeof(header), header.entry_size);
  MutateByte(mutation, frame.first(sizeof(header) + entry.size()));
  std::memcpy(&header, frame.data(), sizeof(header));
  header.checksum =
      store::ComputeFrameChecksum(frame.data() - disk.data() - store::kFirstZoneAddress, header, entry);
  std::memcpy(frame.data(), &header, sizeof(header));
}

// Returns true if the damage has valid checksums.
bool ApplyMutation(const Mutation& mutation, std::string& disk) {
  const int kind = mutation.kind % 7;
  const auto superblock = store::DecodeSuperblock(std::string_view(disk).substr(0, kBlockSize), kDiskSize);
  if (kind == 0 || !superblock) {
    MutateByte(mutation, disk);
  } else if (kind == 1) {
    const size_t address = AlignDown(mutation.offset % disk.size(), 512);
    std::fill_n(&disk[address], std::min<size_t>((mutation.value % 16 + 1) * 512, disk.size() - address), 0);
  } else if (kind == 2) {
    MutateFrame(mutation, disk, *superblock);
  } else {
    MutateCheckpoint(mutation, kind - 3, disk, *superblock);
  }
  return kind >= 2;
}

void RecoverAndRead(const std::string& prefix, const std::string& suffix, bool is_forged) {
  ChunkHarness harness(kDiskSize);
  harness.image->Write(0, Buffer::CopyFrom(prefix));
  harness.image->Write(kDiskSize - suffix.size(), Buffer::CopyFrom(suffix));
  const Result<void> opened = harness.Open();
  FAIRFS_CHECK(!IsError(opened, ErrorCode::kDeadlineExceeded));
  if (!opened) return;
  for (const ChunkSummary& chunk : harness.GetChunks().ListChunks({}, SIZE_MAX)) {
    const Result<ChunkDescription> scrubbed = harness.ScrubChunk(chunk.id);
    FAIRFS_CHECK(scrubbed || IsError(scrubbed, ErrorCode::kCorrupt) ||
                 (is_forged && IsError(scrubbed, ErrorCode::kNotFound)));
    FAIRFS_CHECK(is_forged || !scrubbed || harness.VerifyChunk(DescribeChunk(chunk.id.base.value)));
  }
  for (const GroupId group : harness.store->ListGroups()) {
    for (const ObjectSummary& summary : harness.store->ListObjects({group}, SIZE_MAX)) {
      const auto extents = harness.VerifyPlan(harness.PlanRead(summary.object));
      FAIRFS_CHECK(is_forged || extents || IsError(extents, ErrorCode::kCorrupt));
      FAIRFS_CHECK(
          !IsError(harness.Write(summary.object, {100, 5000, {Epoch{2}}}), ErrorCode::kDeadlineExceeded));
    }
    FAIRFS_CHECK(!IsError(harness.Append(DropGroupRecord{group}), ErrorCode::kDeadlineExceeded));
  }
}

}  // namespace
}  // namespace fairfs

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace fairfs;
  constexpr int kMaxMutationCount = 4;
  static const DiskImage kImage = BuildDiskImage();
  std::string disk = kImage.prefix;
  std::string_view input(reinterpret_cast<const char*>(data), size);
  bool is_forged = false;
  Mutation mutation;
  for (int count = 0; count < kMaxMutationCount && ConsumeEncoded(input, mutation); ++count) {
    if (mutation.value != 0) is_forged |= ApplyMutation(mutation, disk);
  }
  if (disk != kImage.prefix) RecoverAndRead(disk, kImage.suffix, is_forged);
  return 0;
}
