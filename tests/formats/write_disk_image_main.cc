// Writes a disk image in this build's format, and prints its description. The image has a checkpoint, cleaned
// zones, and a log to replay with every kind of entry.
#include <fstream>
#include <random>
#include <set>

#include "formats/store_description.h"
#include "store/chunk_harness.h"
#include "store/format.h"

namespace fairfs {
namespace {

constexpr uint32_t kGroupCount = 2;
constexpr uint64_t kObjectSize = 512 * kKiB;

class ImageWriter {
 public:
  void WriteImage(const std::string& path) {
    FAIRFS_CHECK(harness_.Open().has_value());
    while (harness_.store->GetRecordSequence() < 3000 || !IsEveryEntryKindInLog()) AppendRandomRecord();
    harness_.Close();
    std::ofstream(path, std::ios::binary) << harness_.image->Read(0, kImageSize).view();
    FAIRFS_CHECK(harness_.Open().has_value());
    fmt::print("{}", DescribeStore(harness_));
  }

 private:
  void AppendWrite(const ObjectId& object, uint64_t length) {
    const Extent extent{random_() % kObjectSize, length, {Epoch{2}, ++sequence_}};
    const std::string data(length, static_cast<char>(sequence_));
    const RequestEntry request{{ClientId{1 + random_() % 2}, sequence_, sequence_ - 8}, extent.version};
    Append(WriteRecord{object, 1, {{extent, ComputeBlockChecksums(data)}}, {request}},
           Buffer::CopyFrom(data));
  }

  void AppendRandomRecord() {
    const GroupId group{static_cast<uint32_t>(random_() % kGroupCount)};
    const ObjectId object{group, FileId{2 + random_() % (kImageFileCount - 2)}, 1};
    AppendWrite(object, random_() % 4 == 0 ? 200 * kKiB : 1 + random_() % (20 * kKiB));
    if (random_() % 8 != 0) return;
    Append(
        WriteRecord{object, 2, {{{kObjectSize, kMaxFileSize - kObjectSize, {Epoch{2}, ++sequence_}, true}}}});
    Append(DiscardRecord{object, {harness_.PlanRead(object)->extents.front().extent}});
    AppendWrite({group, object.file, 2}, 100);
    Append(ReplaceExtentsRecord{{{group, object.file, 2}}, {{0, kMiB, {Epoch{1}, 1}}}});
    Append(DropObjectRecord{{group, object.file, 2}});
    AppendWrite({GroupId{kGroupCount}, object.file, 1}, 100);
    Append(DropGroupRecord{GroupId{kGroupCount}});
    AppendWrite({group, FileId{1}, 0}, 100);
    Append(DeleteFilesRecord{{FileId{1}}});
    Append(
        RequestsRecord{group, Epoch{1}, {{{ClientId{3}, sequence_, sequence_ - 1}, {Epoch{2}, sequence_}}}});
    Append(AcknowledgeLossRecord{});
    Append(CompleteEpochRecord{group, Epoch{2}});
    Append(JoinFileSystemRecord{.id = 77});
    Append(WitnessLogRecord{5, sequence_});
    Append(CommittedVersionsRecord{group, {{Epoch{2}, sequence_}}});
    Append(EmptyJoinRecord{group, Epoch{2}});
    Append(StaleObjectRecord{object});
    Append(LostEpochsRecord{group, Epoch{1}, 7});
    AppendWrite({group, object.file, 3}, 100);
    Append(EvictExtentsRecord{{group, object.file, 3},
                              {{0, kMiB}, {Epoch{2}, sequence_}, BaseId{sequence_}, 100}});
    if (random_() % 2 == 0) Append(ExpireEvictionsRecord{group, {{object.file, 3, BaseId{sequence_}}}});
    const BaseId base{1 + random_() % 4};
    Append(DeleteChunksRecord{{base}});
    FAIRFS_CHECK(harness_.WriteChunk(DescribeTestChunk(base.value, base.value * 10'000)).has_value());
  }

  void Append(Record record, const Buffer& payload = {}) {
    FAIRFS_CHECK(harness_.Append(std::move(record), payload).has_value());
  }

  bool IsEveryEntryKindInLog() const {
    const Buffer image = harness_.image->Read(0, kImageSize);
    const std::string_view bytes = image.view();
    const store::Superblock superblock = store::DecodeSuperblock(bytes, kImageSize).value();
    const std::string marker = Encode(superblock.frame_marker);
    std::set<std::pair<char, char>> kinds;
    for (size_t offset = store::kFirstZoneAddress; (offset = bytes.find(marker, offset)) != bytes.npos;
         ++offset) {
      std::string_view frame = bytes.substr(offset);
      store::FrameHeader header;
      if (ConsumeEncoded(frame, header) && header.sequence > superblock.replay_start.sequence)
        kinds.emplace(frame[0], frame[0] == 0 ? frame[1] : 0);
    }
    return kinds.size() == std::variant_size_v<store::LogEntry> - 1 + std::variant_size_v<Record>;
  }

  ChunkHarness harness_{kImageSize};
  std::mt19937_64 random_{1};
  uint64_t sequence_ = 100;
};

}  // namespace
}  // namespace fairfs

int main(int argument_count, char** arguments) {
  FAIRFS_CHECK(argument_count == 2);
  fairfs::ImageWriter().WriteImage(arguments[1]);
}
