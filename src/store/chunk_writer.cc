#include "store/chunk_writer.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/codec.h"
#include "common/concurrent_loop.h"
#include "store/chunk_index.h"

namespace fairfs::store {
namespace {

static_assert(kChecksumBlockSize == kBlockSize);

constexpr Duration kSpacePollInterval = 5ms;

Buffer AlignForDevice(Buffer data) {
  if (data.size() % kBlockSize == 0 && CheckBufferAlignment(data)) return data;
  Buffer aligned = Buffer::Allocate(AlignUp(data.size(), kBlockSize));
  std::fill(std::copy_n(data.data(), data.size(), aligned.data()), aligned.data() + aligned.size(), '\0');
  return aligned;
}

// A chunk that has not been sealed. It exists only in memory, as long as its writer or one of its operations.
//
// Its image is the data and then the description, each padded to whole blocks. They are written without
// a flush. The seal flushes, and only then appends the log entry that refers to the
// image.
class OpenChunk : public std::enable_shared_from_this<OpenChunk> {
 public:
  OpenChunk(ChunkContext context, const ChunkDescription& description, uint64_t length, JobId job,
            uint64_t stream)
      : context_(context),
        id_(description.id),
        file_(description.file),
        description_(Encode(description)),
        length_(length),
        job_(job),
        stream_(stream),
        checksums_(DivideRoundingUp(length, kBlockSize)),
        is_block_received_(checksums_.size()),
        is_block_lost_(checksums_.size()) {}

  Result<void> ReserveSpace() {
    // The seal must still fit afterwards.
    FAIRFS_RETURN_IF_ERROR(context_.space.CheckCapacity(GetImageLength() + GetSealSize()));
    reservation_ = context_.zones.ReserveBytes(GetImageLength());
    return {};
  }

  void WritePiece(uint64_t offset, Buffer data, const std::vector<uint32_t>& checksums, Callback<void> done) {
    // The copy comes first, so that the verification covers it.
    const uint64_t length = data.size();
    data = AlignForDevice(std::move(data));
    if (Result<void> accepted = AcceptPiece(offset, data.view().substr(0, length), checksums); !accepted)
      return PostResult(std::move(done), std::move(accepted));
    WritePart(offset, std::move(data), std::move(done));
    if (offset + length == length_) WriteDescription();
  }

  void MarkLost(ByteRange range) {
    FAIRFS_CHECK(ValidatePieceRange(range.begin, range.end - range.begin, length_) && seal_waiters_.empty());
    for (size_t index = range.begin / kBlockSize; index * kBlockSize < range.end; ++index) {
      if (!is_block_received_[index]) is_block_lost_[index] = true;
      is_block_received_[index] = true;
    }
    if (range.end == length_) WriteDescription();
  }

  void Seal(Callback<void> done) {
    if (result_ && seal_waiters_.empty()) return PostResult(std::move(done), *result_);
    if (const auto block = std::find(is_block_received_.begin(), is_block_received_.end(), false);
        block != is_block_received_.end()) {
      return PostResult(std::move(done),
                        MakeError(ErrorCode::kInvalidArgument, "{} has no piece at offset {}",
                                  FormatChunkId(id_), (block - is_block_received_.begin()) * kBlockSize));
    }
    seal_waiters_.push_back(std::move(done));
    if (seal_waiters_.size() == 1 && pending_piece_count_ == 0) WriteSeal(shared_from_this());
  }

 private:
  // Keeps the chunk alive during a coroutine.
  using Owner = std::shared_ptr<OpenChunk>;

  uint64_t GetDescriptionOffset() const { return AlignUp(length_, kBlockSize); }
  uint64_t GetImageLength() const {
    return GetDescriptionOffset() + AlignUp(description_.size(), kBlockSize);
  }
  // Ignores the headers of the extents, for which every frame has an allowance.
  uint64_t GetSealSize() const { return checksums_.size() * sizeof(uint32_t); }

  void PostResult(Callback<void> done, Result<void> result) {
    context_.store.executor.Post(context_.store.lifetime.Guard(
        [done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); }));
  }

  void WritePart(uint64_t image_offset, Buffer data, Callback<void> done) {
    ++pending_piece_count_;
    WriteImage(shared_from_this(), image_offset, std::move(data),
               [this, done = std::move(done)](Result<void> result) mutable {
                 if (!result && !result_) result_ = result;
                 if (--pending_piece_count_ == 0 && !seal_waiters_.empty()) WriteSeal(shared_from_this());
                 PostResult(std::move(done), std::move(result));
               });
  }

  // It follows the last piece on the disk, so it needs no seek after that one.
  void WriteDescription() {
    WritePart(GetDescriptionOffset(), AlignForDevice(Buffer::CopyFrom(description_)),
              [](const Result<void>&) {});
  }

  auto WaitForSpace() {
    return AwaitTask([this](Task resume) {
      context_.store.executor.ScheduleAfter(kSpacePollInterval,
                                            context_.store.lifetime.Guard(std::move(resume)));
    });
  }

  Result<void> AcceptPiece(uint64_t offset, std::string_view data, const std::vector<uint32_t>& checksums) {
    if (result_ && !*result_) return *result_;
    // A power loss could tear a write that follows the flush.
    if (result_ || !seal_waiters_.empty())
      return MakeError(ErrorCode::kAlreadyExists, "{} is sealed", FormatChunkId(id_));
    FAIRFS_RETURN_IF_ERROR(ValidatePieceRange(offset, data.size(), length_));
    if (ComputeBlockChecksums(data) != checksums) {
      return MakeError(ErrorCode::kCorrupt, "the piece at offset {} of {} does not match its checksums",
                       offset, FormatChunkId(id_));
    }
    const size_t first_block = offset / kBlockSize;
    for (size_t index = 0; index < checksums.size(); ++index) {
      if (is_block_received_[first_block + index] && checksums_[first_block + index] != checksums[index]) {
        return MakeError(ErrorCode::kAlreadyExists, "{} has other data at offset {}", FormatChunkId(id_),
                         offset + index * kBlockSize);
      }
    }
    std::ranges::copy(checksums, checksums_.begin() + first_block);
    std::fill_n(is_block_received_.begin() + first_block, checksums.size(), true);
    return {};
  }

  // Returns false if the caller must wait for a free zone. Takes all that fits in each zone, so that chunks
  // that are written at the same time do not interleave.
  Result<bool> AllocateImage(uint64_t end) {
    if (const std::optional<Error>& failure = context_.log.failure()) return tl::unexpected(*failure);
    while (allocated_length_ < end) {
      if (auto allocation = context_.zones.Allocate(stream_, GetImageLength() - allocated_length_)) {
        allocated_length_ += allocation->range.length;
        allocations_.emplace(allocated_length_, std::move(*allocation));
      } else if (Result<bool> is_opened = context_.space.OpenChunkZone(stream_); !is_opened || !*is_opened) {
        return is_opened;
      }
    }
    return true;
  }

  // Returns the disk range from the allocated `image_offset` to the end of its allocation.
  DiskRange LocateImage(uint64_t image_offset) const {
    const auto& [end, allocation] = *allocations_.upper_bound(image_offset);
    return {allocation.range.address + allocation.range.length - (end - image_offset), end - image_offset};
  }

  Coroutine WriteImage([[maybe_unused]] Owner owner, uint64_t offset, Buffer data, Callback<void> done) {
    Result<bool> is_allocated = AllocateImage(offset + data.size());
    for (; is_allocated && !*is_allocated; is_allocated = AllocateImage(offset + data.size()))
      co_await WaitForSpace();
    if (!is_allocated) co_return done(ForwardError(is_allocated));
    // The parts in two zones are submitted together, or the disk would have to return for the second.
    std::vector<std::pair<uint64_t, Buffer>> parts;
    for (uint64_t position = 0; position < data.size(); position += parts.back().second.size()) {
      const DiskRange range = LocateImage(offset + position);
      parts.emplace_back(range.address, data.Slice(position, std::min(range.length, data.size() - position)));
    }
    const auto write_part = [&](size_t index, Callback<void> next) {
      context_.store.scheduler->ScheduleWrite(job_, parts[index].first, parts[index].second,
                                              Durability::kVolatile,
                                              context_.store.lifetime.Guard(std::move(next)));
    };
    const Result<void> written = co_await AwaitCallback<void>(
        [&](auto resume) { RunConcurrentLoop(parts.size(), parts.size(), write_part, std::move(resume)); });
    if (!written) context_.log.SetFailure(written.error());
    done(written);
  }

  // Adds the extents of `length` bytes of the image to `seal`.
  void AppendExtents(uint64_t image_offset, uint64_t object_offset, uint64_t length,
                     std::span<const uint32_t> checksums, ChunkSeal& seal) const {
    for (uint64_t position = 0; position < length;) {
      const DiskRange range = LocateImage(image_offset + position);
      const uint64_t part_length =
          std::min({range.length, length - position, kMaxPieceLength - position % kMaxPieceLength});
      const auto part = checksums.subspan(position / kBlockSize, DivideRoundingUp(part_length, kBlockSize));
      seal.write.pieces.push_back({{object_offset + position, part_length}, {part.begin(), part.end()}});
      seal.addresses.push_back(range.address);
      position += part_length;
    }
  }

  ChunkSeal BuildSeal() const {
    ChunkSeal seal{{GetChunkObject(id_), file_.value}};
    AppendExtents(GetDescriptionOffset(), 0, description_.size(), ComputeBlockChecksums(description_), seal);
    const auto append_lost_piece = [&](uint64_t offset, uint64_t length) {
      seal.write.pieces.push_back({{offset, length}});
      seal.addresses.push_back(0);
    };
    for (uint64_t begin = 0, end = 0; begin < length_; begin = end) {
      const auto first = is_block_lost_.begin() + begin / kBlockSize;
      end = std::min(length_, begin + (std::find(first, is_block_lost_.end(), !*first) - first) * kBlockSize);
      if (*first) {
        end = std::min(end, begin + kMaxPieceLength);
        append_lost_piece(kChunkDataOffset + begin, end - begin);
      } else {
        AppendExtents(begin, kChunkDataOffset + begin, end - begin,
                      std::span(checksums_).subspan(begin / kBlockSize), seal);
      }
    }
    if (HasLostPieces(seal)) append_lost_piece(kChunkLossMarkDistance + kChunkDataOffset + length_ - 1, 1);
    uint64_t hash = 0;
    for (const Piece& piece : seal.write.pieces) {
      for (const uint32_t checksum : piece.checksums) hash = MixBits(hash + checksum + 1);
    }
    for (Piece& piece : seal.write.pieces) piece.extent.version.sequence = hash;
    return seal;
  }

  void AppendSeal(Callback<void> done) {
    const uint64_t start_position = context_.log.head_position();
    Result<Frame> frame = context_.log.AppendFrame(BuildSeal(), {}, context_.space.GetCleanerReserve());
    if (!frame) return done(ForwardError(frame));
    // A read of a neighbour may have cached these blocks before they were written.
    for (const auto& [end, allocation] : allocations_)
      context_.store.scheduler->InvalidateRange(allocation.range);
    context_.index.EnqueueFrame(std::move(*frame), std::move(done));
    context_.space.NotifyRecordAppended(0, context_.log.head_position() - start_position);
  }

  Coroutine WriteSeal([[maybe_unused]] Owner owner) {
    Result<void> result = result_.value_or(Result<void>());
    if (result) {
      result = co_await AwaitCallback<void>([&](auto resume) {
        context_.store.scheduler->ScheduleWrite(job_, 0, Buffer(), Durability::kFlushed,
                                                context_.store.lifetime.Guard(std::move(resume)));
      });
      if (!result) context_.log.SetFailure(result.error());
    }
    while (result) {
      co_await AwaitTask([&](Task resume) {
        context_.store.scheduler->ScheduleAppend(job_, GetSealSize(),
                                                 context_.store.lifetime.Guard(std::move(resume)));
      });
      const Result<bool> can_append = context_.space.CanAppendReserved(GetSealSize());
      if (!can_append) {
        result = ForwardError(can_append);
      } else if (*can_append) {
        result = co_await AwaitCallback<void>([&](auto resume) { AppendSeal(std::move(resume)); });
        break;
      } else {
        co_await WaitForSpace();
      }
    }
    // The index now has the chunk's live bytes, or never will.
    allocations_.clear();
    reservation_.reset();
    checksums_ = std::vector<uint32_t>();
    result_ = result;
    for (Callback<void>& done : std::exchange(seal_waiters_, {})) PostResult(std::move(done), result);
  }

  const ChunkContext context_;
  const ChunkId id_;
  const FileId file_;
  const std::string description_;  // Encoded.
  const uint64_t length_;
  const JobId job_;
  const uint64_t stream_;

  std::shared_ptr<void> reservation_;
  std::map<uint64_t, ChunkZones::Allocation> allocations_;  // By the end in the image.
  uint64_t allocated_length_ = 0;
  std::vector<uint32_t> checksums_;
  std::vector<bool> is_block_received_;
  std::vector<bool> is_block_lost_;
  size_t pending_piece_count_ = 0;
  std::vector<Callback<void>> seal_waiters_;  // Not empty while the seal is in progress.
  std::optional<Result<void>> result_;        // That of the seal, or the first failure to write a piece.
};

class OpenChunkWriter final : public ChunkWriter {
 public:
  explicit OpenChunkWriter(std::shared_ptr<OpenChunk> chunk) : chunk_(std::move(chunk)) {}

  void WritePiece(uint64_t offset, Buffer data, std::vector<uint32_t> checksums,
                  Callback<void> done) override {
    chunk_->WritePiece(offset, std::move(data), checksums, std::move(done));
  }
  void MarkLost(ByteRange range) override { chunk_->MarkLost(range); }
  void Seal(Callback<void> done) override { chunk_->Seal(std::move(done)); }

 private:
  const std::shared_ptr<OpenChunk> chunk_;
};

}  // namespace

Result<std::unique_ptr<ChunkWriter>> CreateChunkWriter(ChunkContext context,
                                                       const ChunkDescription& description, JobId job,
                                                       uint64_t stream) {
  const Result<uint64_t> length = ValidateChunkDescription(description);
  FAIRFS_RETURN_IF_ERROR(length);
  auto chunk = std::make_shared<OpenChunk>(context, description, *length, job, stream);
  FAIRFS_RETURN_IF_ERROR(chunk->ReserveSpace());
  return std::make_unique<OpenChunkWriter>(std::move(chunk));
}

}  // namespace fairfs::store
