#include "store/log_writer.h"

#include <algorithm>

#include "common/codec.h"

namespace fairfs::store {
namespace {

// No slice crosses a log position that is a multiple of this, or of the zone size.
constexpr uint64_t kMaxSliceLength = 2 * kMiB;

}  // namespace

LogWriter::LogWriter(Context& context, ZoneTable& zones, Task on_commit)
    : context_(context),
      zones_(zones),
      on_commit_(std::move(on_commit)),
      zeros_(Buffer::CopyFrom(std::string(kBlockSize, '\0'))) {}

void LogWriter::Start(LogCursor start, uint64_t frame_marker) {
  head_ = start;
  written_position_ = flushed_position_ = start.position;
  durable_sequence_ = start.sequence;
  frame_marker_ = frame_marker;
}

Result<Frame> LogWriter::AppendFrame(LogEntry entry, const Buffer& payload, uint64_t reserve_bytes) {
  if (failure_) return tl::unexpected(*failure_);
  const Result<uint64_t> payload_size = ValidateEntry(entry);
  FAIRFS_RETURN_IF_ERROR(payload_size);
  if (*payload_size != payload.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "payload has {} bytes, expected {}", payload.size(),
                     *payload_size);
  }
  encoded_entry_.clear();
  AppendEncoded(entry, encoded_entry_);
  if (encoded_entry_.size() > kMaxEntrySize) {
    return MakeError(ErrorCode::kLimitExceeded, "record size {} exceeds the maximum {}",
                     encoded_entry_.size(), kMaxEntrySize);
  }
  PayloadRanges parts;  // With log positions until they are staged.
  const uint64_t end = LayOutPayload(entry, head_.position + sizeof(FrameHeader) + encoded_entry_.size(),
                                     context_.geometry.zone_size, [&](uint64_t position, uint64_t length) {
                                       parts.push_back({position, length});
                                     });
  if (end - head_.position + reserve_bytes > GetAvailableBytes() || !zones_.ExtendLog(end)) {
    return MakeError(ErrorCode::kNoSpace, "a record of {} bytes does not fit in the log",
                     end - head_.position);
  }

  FrameHeader header{frame_marker_, ++head_.sequence, durable_sequence_,
                     static_cast<uint32_t>(encoded_entry_.size())};
  header.checksum = ComputeFrameChecksum(head_.position, header, encoded_entry_);
  encoded_entry_.insert(0, reinterpret_cast<const char*>(&header), sizeof(header));
  StageBytes(Buffer::CopyFrom(encoded_entry_));
  uint64_t payload_offset = 0;
  for (DiskRange& part : parts) {
    StagePadding(part.address - head_.position);
    StageBytes(payload.Slice(payload_offset, part.length));
    payload_offset += part.length;
    part.address = zones_.GetAddress(part.address);
  }
  unwritten_frame_ends_.push_back(end);
  return Frame{std::move(entry), std::move(parts), head_};
}

void LogWriter::StageBytes(Buffer bytes) {
  head_.position += bytes.size();
  unwritten_parts_.push_back(std::move(bytes));
}

void LogWriter::StagePadding(uint64_t length) {
  if (length != 0) StageBytes(zeros_.Slice(0, length));
}

std::vector<Buffer> LogWriter::TakeUnwrittenParts(uint64_t length) {
  std::vector<Buffer> parts;
  parts.reserve(unwritten_parts_.size());
  while (length != 0) {
    Buffer& part = unwritten_parts_.front();
    if (part.size() > length) {
      parts.push_back(part.Slice(0, length));
      part = part.Slice(length, part.size() - length);
      break;
    }
    length -= part.size();
    parts.push_back(std::move(part));
    unwritten_parts_.pop_front();
  }
  return parts;
}

uint64_t LogWriter::GetWritableEnd() const {
  return failure_ ? written_position_ : std::clamp(write_limit_, written_position_, head_.position);
}

DiskRange LogWriter::WriteSlice(uint64_t max_length, bool is_last, Task done) {
  const uint64_t zone_size = context_.geometry.zone_size;
  const uint64_t begin = written_position_;
  uint64_t end =
      std::min({begin + std::min(max_length, kMaxSliceLength), GetWritableEnd(),
                AlignUp(begin + 1, zone_size), AlignUp(begin + 1, std::min(kMaxSliceLength, zone_size))});
  if (is_last && end == head_.position) {
    StagePadding(AlignUp(end, kBlockSize) - end);
    end = head_.position;
  }
  end = AlignDown(end, kBlockSize);
  if (end == begin) return {};

  const DiskRange range{zones_.GetAddress(begin), end - begin};
  written_position_ = end;
  while (!unwritten_frame_ends_.empty() && unwritten_frame_ends_.front() <= end)
    unwritten_frame_ends_.pop_front();
  if (begin % zone_size == 0) context_.scheduler->InvalidateRange({range.address, zone_size});

  const uint64_t operation_id = first_operation_id_ + operations_.size();
  operations_.emplace_back();
  context_.device.WriteGathered(
      range.address, TakeUnwrittenParts(range.length),
      context_.lifetime.Guard([this, operation_id, done = std::move(done)](Result<void> result) mutable {
        CompleteOperation(operation_id, result);
        done();
      }));
  return range;
}

void LogWriter::Flush(Task done) {
  flushed_position_ = written_position_;
  const uint64_t operation_id = first_operation_id_ + operations_.size();
  operations_.push_back({false, head_.sequence - unwritten_frame_ends_.size(), std::move(done)});
  auto complete = context_.lifetime.Guard(
      [this, operation_id](Result<void> result) { CompleteOperation(operation_id, result); });
  if (failure_) {
    context_.executor.Post([complete = std::move(complete)]() mutable { complete(Result<void>()); });
  } else {
    context_.device.Flush(std::move(complete));
  }
}

void LogWriter::CompleteOperation(uint64_t operation_id, const Result<void>& result) {
  operations_[operation_id - first_operation_id_].is_complete = true;
  if (!result) SetFailure(result.error());
  while (!operations_.empty() && operations_.front().is_complete) {
    Operation operation = std::move(operations_.front());
    operations_.pop_front();
    ++first_operation_id_;
    if (!failure_ && operation.committed_sequence > durable_sequence_) {
      durable_sequence_ = operation.committed_sequence;
      on_commit_();
    }
    if (operation.on_retire) operation.on_retire();
  }
}

void LogWriter::SetFailure(const Error& error) {
  if (failure_) return;
  failure_ = error;
  flushed_position_ = written_position_;
  on_commit_();
}

}  // namespace fairfs::store
