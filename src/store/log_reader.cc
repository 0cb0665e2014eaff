#include "store/log_reader.h"

#include <algorithm>
#include <cstring>

#include "common/checksum.h"
#include "common/codec.h"
#include "store/blob_reader.h"

namespace fairfs::store {
namespace {

constexpr uint64_t kReadSize = 2 * kMiB;
// After the last valid frame, the search covers a contiguous range and then the starts of further zones.
constexpr uint64_t kMinSearchLength = 2 * kMiB;
constexpr uint64_t kMaxSearchLength = 8 * kMiB;
constexpr uint64_t kProbeLength = kMaxStripeUnit + 64 * kKiB;
constexpr uint32_t kMaxProbeCount = 2;
// In one read. A few count as damaged. Many could hide the end of the log, so the disk is not opened.
constexpr size_t kMaxUnreadableBlockCount = 8;
constexpr uint64_t kMaxSequence = uint64_t{1} << 62;

bool VerifyPayload(const LogEntry& entry, std::span<const std::string_view> parts) {
  if (const auto* relocation = std::get_if<Relocation>(&entry)) {
    uint32_t checksum = 0;
    for (const std::string_view part : parts) checksum = ComputeChecksum(part, checksum);
    return checksum == relocation->payload_checksum;
  }
  const auto* write = std::get_if<WriteRecord>(std::get_if<Record>(&entry));
  if (write == nullptr) return true;
  auto next_part = parts.begin();
  std::string_view remaining;
  for (const Piece& piece : write->pieces) {
    for (const uint32_t checksum : piece.checksums) {
      if (remaining.empty()) remaining = *next_part++;
      const std::string_view block = remaining.substr(0, kChecksumBlockSize);
      if (ComputeChecksum(block) != checksum) return false;
      remaining.remove_prefix(block.size());
    }
  }
  return true;
}

}  // namespace

LogReader::LogReader(Context& context, const ZoneTable& zones, const Superblock& superblock)
    : context_(context),
      zones_(zones),
      frame_marker_(superblock.frame_marker),
      log_end_(zones.GetLogEnd()),
      search_length_(std::clamp(context.geometry.GetTotalBytes() / 64, kMinSearchLength, kMaxSearchLength)),
      buffer_position_(AlignDown(superblock.replay_start.position, kBlockSize)),
      scan_position_(superblock.replay_start.position),
      search_end_(scan_position_ + search_length_),
      parsed_(superblock.replay_start),
      accepted_(superblock.replay_start),
      proven_sequence_(superblock.durable_sequence) {}

void LogReader::ReadFrames(Callback<std::vector<Frame>> done) {
  const bool needs_bytes = ScanBuffer();
  std::vector<Frame> frames = AcceptCandidates();
  if (!needs_bytes || !frames.empty()) return done(std::move(frames));

  const uint64_t first_needed = AlignDown(scan_position_, kBlockSize);
  buffer_.erase(0, first_needed - buffer_position_);
  buffer_position_ = first_needed;
  const uint64_t begin = GetBufferEnd();
  const uint64_t length = std::min(kReadSize, AlignUp(begin + 1, context_.geometry.zone_size) - begin);
  const DiskRange range{zones_.GetAddress(begin), length};
  auto append_data = [this, done = std::move(done)](Result<Buffer> data) mutable {
    if (!data) return done(ForwardError(data));
    buffer_.append(data->view());
    ReadFrames(std::move(done));
  };
  context_.device.Read(range.address, length,
                       context_.lifetime.Guard(
                           [this, range, append_data = std::move(append_data)](Result<Buffer> data) mutable {
                             if (data) return append_data(std::move(data));
                             SalvageRange(context_, kUrgentJob, range,
                                          {.should_retry = true, .max_lost_count = kMaxUnreadableBlockCount},
                                          std::move(append_data));
                           }));
}

bool LogReader::ScanBuffer() {
  while (scan_position_ + sizeof(FrameHeader) <= log_end_) {
    if (scan_position_ >= search_end_) {
      if (probe_count_ == kMaxProbeCount) return false;
      ++probe_count_;
      scan_position_ = AlignUp(scan_position_, context_.geometry.zone_size);
      search_end_ = scan_position_ + kProbeLength;
      continue;
    }
    if (scan_position_ + sizeof(FrameHeader) > GetBufferEnd()) return true;
    const std::string_view bytes =
        ViewLog(scan_position_, search_end_ - scan_position_ + sizeof(frame_marker_));
    const void* marker = memmem(bytes.data(), bytes.size(), &frame_marker_, sizeof(frame_marker_));
    if (marker == nullptr) {
      scan_position_ += bytes.size() - sizeof(frame_marker_) + 1;
      continue;
    }
    scan_position_ += static_cast<const char*>(marker) - bytes.data();
    const ParseOutcome outcome = ParseFrame();
    if (outcome == ParseOutcome::kIncomplete && GetBufferEnd() < log_end_) return true;
    if (outcome == ParseOutcome::kParsed) {
      scan_position_ = parsed_.position;
      search_end_ = scan_position_ + search_length_;
      probe_count_ = 0;
    } else {
      ++scan_position_;
    }
  }
  return false;
}

LogReader::ParseOutcome LogReader::ParseFrame() {
  FrameHeader header;
  std::string_view header_bytes = ViewLog(scan_position_, sizeof(header));
  if (!ConsumeEncoded(header_bytes, header)) return ParseOutcome::kIncomplete;
  // Frames that remain from a zone's earlier use have lower sequences.
  if (header.sequence <= parsed_.sequence || header.sequence > kMaxSequence ||
      header.durable_sequence >= header.sequence || header.entry_size > kMaxEntrySize) {
    return ParseOutcome::kInvalid;
  }
  const uint64_t payload_position = scan_position_ + sizeof(header) + header.entry_size;
  if (payload_position > GetBufferEnd()) return ParseOutcome::kIncomplete;
  const std::string_view encoded_entry = ViewLog(scan_position_ + sizeof(header), header.entry_size);
  if (ComputeFrameChecksum(scan_position_, header, encoded_entry) != header.checksum)
    return ParseOutcome::kInvalid;
  Result<LogEntry> entry = Decode<LogEntry>(encoded_entry);
  if (!entry || !ValidateEntry(*entry)) return ParseOutcome::kInvalid;
  proven_sequence_ = std::max(proven_sequence_, header.durable_sequence);

  PayloadRanges ranges;
  std::vector<std::string_view> parts;
  const uint64_t end = LayOutPayload(*entry, payload_position, context_.geometry.zone_size,
                                     [&](uint64_t position, uint64_t length) {
                                       if (position + length > GetBufferEnd()) return;
                                       ranges.push_back({zones_.GetAddress(position), length});
                                       parts.push_back(ViewLog(position, length));
                                     });
  if (end > GetBufferEnd()) return ParseOutcome::kIncomplete;
  parsed_ = {end, header.sequence};
  const bool has_valid_payload = VerifyPayload(*entry, parts);
  candidates_.push_back({{std::move(*entry), std::move(ranges), parsed_}, has_valid_payload});
  return ParseOutcome::kParsed;
}

std::vector<Frame> LogReader::AcceptCandidates() {
  std::vector<Frame> frames;
  for (; !candidates_.empty(); candidates_.pop_front()) {
    Candidate& candidate = candidates_.front();
    const uint64_t sequence = candidate.frame.end.sequence;
    const bool follows_gap = sequence != accepted_.sequence + 1;
    // A damaged payload stays in the index, where its checksums make reads fail until it is repaired.
    if ((follows_gap && proven_sequence_ < sequence - 1) ||
        (!candidate.has_valid_payload && proven_sequence_ < sequence)) {
      break;
    }
    has_skipped_frames_ |= follows_gap;
    has_skipped_records_ |= MayHaveRecords(sequence - 1);
    accepted_ = candidate.frame.end;
    frames.push_back(std::move(candidate.frame));
  }
  return frames;
}

bool LogReader::MayHaveRecords(uint64_t last_sequence) const {
  return last_sequence > accepted_.sequence &&
         std::ranges::none_of(checkpoint_frames_, [&](const SequenceRange& frames) {
           return frames.first <= accepted_.sequence + 1 && last_sequence <= frames.last;
         });
}

LogCursor LogReader::GetResumeCursor() const {
  // The frames that prove a loss must survive a crash before the next superblock records it.
  const uint64_t position = HasLostFrames() ? parsed_.position : accepted_.position;
  return {AlignUp(position, kBlockSize), std::max(accepted_.sequence, proven_sequence_)};
}

}  // namespace fairfs::store
