#include "store/log_writer.h"

#include <algorithm>
#include <cstring>

#include "common/codec.h"

namespace fairfs::store {
namespace {

constexpr uint64_t kMaxBufferSize = 2 * kMiB;
constexpr size_t kMaxSpareBufferCount = 4;

}  // namespace

LogWriter::LogWriter(Context& context, ZoneTable& zones, Task on_commit)
    : context_(context),
      zones_(zones),
      on_commit_(std::move(on_commit)),
      buffer_size_(std::min(kMaxBufferSize, context.geometry.zone_size)) {}

void LogWriter::Start(LogCursor start, uint64_t frame_marker) {
  head_ = start;
  written_position_ = flushed_position_ = start.position;
  durable_sequence_ = start.sequence;
  frame_marker_ = frame_marker;
}

Result<Frame> LogWriter::AppendFrame(LogEntry entry, std::string_view payload, uint64_t reserve_bytes) {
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
  StageBytes(reinterpret_cast<const char*>(&header), sizeof(header));
  StageBytes(encoded_entry_.data(), encoded_entry_.size());
  for (DiskRange& part : parts) {
    StageBytes(nullptr, part.address - head_.position);
    StageBytes(payload.data(), part.length);
    payload.remove_prefix(part.length);
    part.address = zones_.GetAddress(part.address);
  }
  unwritten_frame_ends_.push_back(end);
  return Frame{std::move(entry), std::move(parts), head_};
}

void LogWriter::StageBytes(const char* bytes, uint64_t length) {
  for (uint64_t copied = 0; copied < length;) {
    const uint64_t offset = head_.position % buffer_size_;
    if (offset == 0 || buffers_.empty()) buffers_.push_back(AllocateBuffer());
    const uint64_t count = std::min(length - copied, buffer_size_ - offset);
    if (bytes == nullptr) {
      std::memset(buffers_.back().get() + offset, 0, count);
    } else {
      std::memcpy(buffers_.back().get() + offset, bytes + copied, count);
    }
    copied += count;
    head_.position += count;
  }
}

std::shared_ptr<char> LogWriter::AllocateBuffer() {
  const auto spare =
      std::ranges::find_if(spare_buffers_, [](const auto& buffer) { return buffer.use_count() == 1; });
  if (spare == spare_buffers_.end()) {
    const auto owner = std::make_shared<Buffer>(Buffer::Allocate(buffer_size_));
    return {owner, owner->data()};
  }
  std::shared_ptr<char> buffer = std::move(*spare);
  spare_buffers_.erase(spare);
  return buffer;
}

uint64_t LogWriter::GetWritableEnd() const {
  return failure_ ? written_position_ : std::clamp(write_limit_, written_position_, head_.position);
}

DiskRange LogWriter::WriteSlice(uint64_t max_length, bool is_last, Task done) {
  const uint64_t zone_size = context_.geometry.zone_size;
  const uint64_t begin = written_position_;
  uint64_t end = std::min({begin + std::min(max_length, buffer_size_), GetWritableEnd(),
                           AlignUp(begin + 1, zone_size), AlignUp(begin + 1, buffer_size_)});
  if (is_last && end == head_.position) {
    StageBytes(nullptr, AlignUp(end, kBlockSize) - end);
    end = head_.position;
  }
  end = AlignDown(end, kBlockSize);
  if (end == begin) return {};

  const DiskRange range{zones_.GetAddress(begin), end - begin};
  Buffer data(std::shared_ptr<char>(buffers_.front(), buffers_.front().get() + begin % buffer_size_),
              range.length);
  if (end % buffer_size_ == 0) {
    if (spare_buffers_.size() == kMaxSpareBufferCount) spare_buffers_.erase(spare_buffers_.begin());
    spare_buffers_.push_back(std::move(buffers_.front()));
    buffers_.pop_front();
  }
  written_position_ = end;
  while (!unwritten_frame_ends_.empty() && unwritten_frame_ends_.front() <= end)
    unwritten_frame_ends_.pop_front();
  if (begin % zone_size == 0) context_.scheduler->InvalidateRange({range.address, zone_size});

  const uint64_t operation_id = first_operation_id_ + operations_.size();
  operations_.emplace_back();
  context_.device.Write(
      range.address, std::move(data),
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
