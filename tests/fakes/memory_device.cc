#include "fakes/memory_device.h"

#include <algorithm>
#include <cstring>
#include <random>

namespace fairfs {
namespace {

constexpr uint64_t kBlockSize = BlockDevice::kBlockSize;
constexpr uint64_t kSectorSize = 512;

}  // namespace

Buffer MemoryImage::ReadBlocks(const BlockMap& blocks, uint64_t offset, uint64_t length) {
  Buffer data = Buffer::Allocate(length);
  std::fill_n(data.data(), length, 0);
  for (auto block = blocks.lower_bound(offset); block != blocks.end() && block->first < offset + length;
       ++block) {
    std::memcpy(data.data() + (block->first - offset), block->second.data(), kBlockSize);
  }
  return data;
}

void MemoryImage::WriteBlocks(BlockMap& blocks, uint64_t offset, const Buffer& data) {
  static const std::string kZeroBlock(kBlockSize, '\0');
  for (uint64_t position = 0; position < data.size(); position += kBlockSize) {
    Buffer block = data.Slice(position, kBlockSize);
    if (block.view() == kZeroBlock) {
      blocks.erase(offset + position);
    } else {
      blocks.insert_or_assign(offset + position, std::move(block));
    }
  }
}

Buffer MemoryImage::Read(uint64_t offset, uint64_t length) const {
  FAIRFS_CHECK(IsValidBlockRange(offset, length, size_));
  return ReadBlocks(visible_blocks_, offset, length);
}

void MemoryImage::Write(uint64_t offset, const Buffer& data) {
  FAIRFS_CHECK(IsValidBlockRange(offset, data.size(), size_));
  Buffer copy = Buffer::CopyFrom(data.view());
  WriteBlocks(visible_blocks_, offset, copy);
  unflushed_writes_.push_back({++last_write_sequence_, offset, std::move(copy)});
}

void MemoryImage::FlushThrough(uint64_t write_sequence) {
  while (!unflushed_writes_.empty() && unflushed_writes_.front().sequence <= write_sequence) {
    WriteBlocks(durable_blocks_, unflushed_writes_.front().offset, unflushed_writes_.front().data);
    unflushed_writes_.pop_front();
  }
}

void MemoryImage::SimulatePowerLoss(uint64_t seed, PowerLossMode mode) {
  enum Outcome : uint8_t { kLost, kKept, kPrefixKept, kSomeBlocksKept, kSomeSectorsKept, kOutcomeCount };
  std::mt19937_64 random(seed);
  for (const UnflushedWrite& write : unflushed_writes_) {
    const uint64_t outcome = mode == PowerLossMode::kDropAll ? uint64_t{kLost} : random() % kOutcomeCount;
    const uint64_t size = write.data.size();
    if (outcome == kLost || size == 0) continue;
    const uint64_t unit = outcome == kSomeBlocksKept ? kBlockSize : kSectorSize;
    const uint64_t prefix_size = outcome == kKept ? size : random() % size;
    const Buffer merged = ReadBlocks(durable_blocks_, write.offset, size);
    for (uint64_t position = 0; position < size; position += unit) {
      if (outcome <= kPrefixKept ? position < prefix_size : random() % 4 != 0) {
        std::memcpy(merged.data() + position, write.data.data() + position, unit);
      }
    }
    WriteBlocks(durable_blocks_, write.offset, merged);
  }
  unflushed_writes_.clear();
  visible_blocks_ = durable_blocks_;
}

void MemoryImage::Wipe() {
  visible_blocks_.clear();
  durable_blocks_.clear();
  unflushed_writes_.clear();
}

void MemoryImage::Corrupt(uint64_t offset, uint64_t length) {
  FAIRFS_CHECK(offset <= size_ && length <= size_ - offset);
  const auto copy_inverted = [&](uint64_t data_offset, const Buffer& data) {
    Buffer copy = Buffer::CopyFrom(data.view());
    const uint64_t end = std::min(offset + length, data_offset + data.size());
    for (uint64_t position = std::max(offset, data_offset); position < end; ++position) {
      copy.data()[position - data_offset] ^= '\xff';
    }
    return copy;
  };
  const uint64_t begin = AlignDown(offset, kBlockSize);
  const uint64_t aligned_length = AlignUp(offset + length, kBlockSize) - begin;
  for (BlockMap* blocks : {&visible_blocks_, &durable_blocks_}) {
    WriteBlocks(*blocks, begin, copy_inverted(begin, ReadBlocks(*blocks, begin, aligned_length)));
  }
  for (UnflushedWrite& write : unflushed_writes_) write.data = copy_inverted(write.offset, write.data);
}

Result<void> MemoryDevice::CheckOperation(DiskOperation operation, uint64_t offset, uint64_t length) {
  FAIRFS_RETURN_IF_ERROR(CheckBlockRange(offset, length, GetSize()));
  if (fault_injector_ && fault_injector_(operation, offset, length)) {
    return MakeError(ErrorCode::kIoError, "injected I/O error at offset {}, length {}", offset, length);
  }
  return {};
}

void MemoryDevice::ScheduleCompletion(Task completion) {
  const Duration latency =
      max_latency_ == 0ns ? 0ns : Duration(executor_.GenerateRandom() % max_latency_.count());
  executor_.ScheduleAfter(latency, lifetime_.Guard(std::move(completion)));
}

void MemoryDevice::Read(uint64_t offset, uint64_t length, Callback<Buffer> done) {
  ++counters_.read_count;
  counters_.read_bytes += length;
  ScheduleCompletion([this, offset, length, result = CheckOperation(DiskOperation::kRead, offset, length),
                      done = std::move(done)]() mutable {
    if (!result) return done(ForwardError(result));
    done(image_->Read(offset, length));
  });
}

void MemoryDevice::Write(uint64_t offset, Buffer data, Callback<void> done) {
  ++counters_.write_count;
  counters_.write_bytes += data.size();
  Result<void> result = CheckBufferAlignment(data);
  if (result) result = CheckOperation(DiskOperation::kWrite, offset, data.size());
  if (result) image_->Write(offset, data);
  ScheduleCompletion([result, done = std::move(done)]() mutable { done(result); });
}

void MemoryDevice::Flush(Callback<void> done) {
  ++counters_.flush_count;
  ScheduleCompletion([this, sequence = image_->GetLastWriteSequence(),
                      result = CheckOperation(DiskOperation::kFlush, 0, 0),
                      done = std::move(done)]() mutable {
    if (result) image_->FlushThrough(sequence);
    done(result);
  });
}

}  // namespace fairfs
