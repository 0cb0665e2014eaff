// Store::Open: formats a blank disk, restores the checkpoint, replays the log and writes a new checkpoint.
#include <algorithm>

#include "common/codec.h"
#include "disk/foreign_signature.h"
#include "store/blob_reader.h"
#include "store/direct_scheduler.h"
#include "store/log_reader.h"
#include "store/log_store.h"

namespace fairfs::store {
namespace {

// Partition tables, RAID labels and file systems mark the start or the end of a disk.
constexpr uint64_t kBlankCheckLength = kMiB;

bool IsAllZeros(std::string_view bytes) {
  return bytes.empty() || (bytes.front() == 0 && bytes.substr(1) == bytes.substr(0, bytes.size() - 1));
}

Result<Manifest> DecodeManifest(std::string_view bytes, const Geometry& geometry) {
  Result<Manifest> manifest = Decode<Manifest>(bytes);
  if (!manifest || manifest->pass.first_chunk_index > manifest->chunks.size() ||
      !std::ranges::all_of(manifest->chunks, [&](const MirroredBlob& chunk) {
        return chunk.first.IsValid(geometry) && chunk.second.IsValid(geometry) && !chunk.first.ranges.empty();
      })) {
    return MakeError(ErrorCode::kCorrupt, "invalid checkpoint manifest of {} bytes", bytes.size());
  }
  return manifest;
}

// Searches the bytes of `block` that `superblock`, its decoded contents, does not cover. A partitioning tool
// keeps the first 440 bytes, so a valid superblock can precede a partition table.
std::optional<std::string_view> FindSignatureOutsideSuperblock(std::string_view block, uint64_t address,
                                                               const Result<Superblock>& superblock) {
  const size_t length = superblock ? EncodeSuperblock(*superblock).view().find_last_not_of('\0') + 1 : 0;
  return FindForeignSignature(block.substr(length), address + length);
}

}  // namespace

class Recovery {
 public:
  Recovery(Executor& executor, BlockDevice& device, const StoreOptions& options,
           Callback<std::unique_ptr<Store>> done)
      : executor_(executor), device_(device), options_(options), done_(std::move(done)) {}

  // A timer owns the recovery, so that an executor that shuts down meanwhile destroys it.
  static void RetainUntilFinished(std::unique_ptr<Recovery> recovery) {
    if (recovery->is_finished_) return;
    Executor& executor = recovery->executor_;
    executor.ScheduleAfter(
        100ms, [recovery = std::move(recovery)]() mutable { RetainUntilFinished(std::move(recovery)); });
  }

  void Run() {
    if (device_.GetSize() < kMinDiskSize) {
      return Finish(MakeError(ErrorCode::kInvalidArgument, "disk size {} is below the minimum {}",
                              device_.GetSize(), kMinDiskSize));
    }
    // After a process crash, writes may be visible without being durable.
    device_.Flush(MakeContinuation<void>([this] {
      // Separate reads, so that a bad sector costs only one copy.
      device_.Read(0, kBlockSize, lifetime_.Guard([this](const Result<Buffer>& first) {
        device_.Read(kBlockSize, kBlockSize, lifetime_.Guard([this, first](const Result<Buffer>& second) {
          SelectSuperblock({first, second});
        }));
      }));
    }));
  }

 private:
  // Returns a callback that passes a value to `next` and ends the recovery on an error.
  template <typename T, typename Next>
  Callback<T> MakeContinuation(Next next) {
    return lifetime_.Guard([this, next = std::move(next)](Result<T> result) mutable {
      if (!result) return Finish(ForwardError(result));
      if constexpr (std::is_void_v<T>) {
        next();
      } else {
        next(std::move(*result));
      }
    });
  }

  void Finish(std::optional<tl::unexpected<Error>> error) {
    executor_.Post(lifetime_.Guard([this, error = std::move(error)] {
      if (std::exchange(is_finished_, true)) return;
      reader_.reset();
      scheduler_.reset();
      if (error) {
        store_.reset();
        return done_(*error);
      }
      store_->context_.scheduler = nullptr;
      store_->on_failure_ = nullptr;
      done_(std::move(store_));
    }));
  }

  void SelectSuperblock(const std::array<Result<Buffer>, kSuperblockCount>& blocks) {
    const auto decode_block = [this](const Result<Buffer>& block) -> Result<Superblock> {
      return block ? DecodeSuperblock(block->view(), device_.GetSize()) : ForwardError(block);
    };
    const std::array<Result<Superblock>, kSuperblockCount> copies = {decode_block(blocks[0]),
                                                                     decode_block(blocks[1])};
    for (const Result<Superblock>& copy : copies) {
      if (!copy && copy.error().code == ErrorCode::kUnsupported) return Finish(ForwardError(copy));
    }
    if (copies[0] || copies[1]) {
      const uint32_t newest =
          !copies[1] || (copies[0] && copies[0]->update_count > copies[1]->update_count) ? 0 : 1;
      // One copy can survive a partition table or another program's header, which no torn write resembles.
      const bool is_other_foreign = blocks[1 - newest] && !copies[1 - newest] &&
                                    copies[1 - newest].error().code == ErrorCode::kNotFound;
      for (uint32_t index = 0; index < kSuperblockCount; ++index) {
        if (!blocks.at(index)) continue;
        if (const auto header = FindSignatureOutsideSuperblock(blocks.at(index)->view(), index * kBlockSize,
                                                               copies.at(index)))
          return Finish(MakeError(ErrorCode::kInvalidArgument, "the disk has {}", *header));
      }
      if (is_other_foreign && copies[newest]->is_retired) {
        return Finish(
            MakeError(ErrorCode::kInvalidArgument,
                      "the disk has been removed from the cluster, and has foreign data at address {}",
                      (1 - newest) * kBlockSize));
      }
      // A copy that stays unreadable has been overwritten, so it cannot return with older contents.
      const Result<Buffer>& other = blocks[1 - newest];
      if (other ? other->view() == blocks[newest]->view() : rewrite_count_ != 0) {
        return RestoreCheckpoint(*copies[newest]);
      }
      return WriteAndReopen((1 - newest) * kBlockSize, *blocks[newest]);
    }
    for (const Result<Buffer>& block : blocks) {
      if (!block) return Finish(ForwardError(block));
    }
    if (copies[0].error().code == ErrorCode::kNotFound && copies[1].error().code == ErrorCode::kNotFound) {
      return FormatIfBlank();
    }
    Finish(MakeError(ErrorCode::kCorrupt, "both superblock copies are damaged: {}; {}",
                     copies[0].error().message, copies[1].error().message));
  }

  void WriteAndReopen(uint64_t address, const Buffer& block) {
    if (++rewrite_count_ > kSuperblockCount) {
      return Finish(
          MakeError(ErrorCode::kIoError, "the superblock at address {} does not keep writes", address));
    }
    device_.Write(address, block, MakeContinuation<void>([this] { Run(); }));
  }

  void FormatIfBlank() {
    if (!device_.IsTailBlank()) {
      return Finish(MakeError(ErrorCode::kInvalidArgument,
                              "the disk has no fairfs superblock and is not blank after address {}",
                              device_.GetSize()));
    }
    const uint64_t last_address = AlignDown(device_.GetSize(), kBlockSize) - kBlankCheckLength;
    CheckBlank(0, [this, last_address] {
      CheckBlank(last_address, [this] {
        const Result<Geometry> geometry = ComputeGeometry(device_.GetSize(), options_.zone_size);
        if (!geometry) return Finish(ForwardError(geometry));
        // This superblock fits in one sector, so a crash leaves the disk either blank or formatted.
        WriteAndReopen(0, EncodeSuperblock({.uuid = executor_.GenerateRandom() | 1, .geometry = *geometry}));
      });
    });
  }

  void CheckBlank(uint64_t address, Task next) {
    device_.Read(
        address, kBlankCheckLength,
        MakeContinuation<Buffer>([this, address, next = std::move(next)](const Buffer& bytes) mutable {
          if (IsAllZeros(bytes.view())) return next();
          Finish(MakeError(ErrorCode::kInvalidArgument,
                           "the disk has no fairfs superblock and is not blank at address {}",
                           address + bytes.view().find_first_not_of('\0')));
        }));
  }

  void RestoreCheckpoint(const Superblock& superblock) {
    store_ = std::make_unique<LogStore>(executor_, device_, options_, superblock);
    scheduler_ = std::make_unique<DirectScheduler>(executor_, device_, *store_);
    store_->context_.scheduler = scheduler_.get();
    store_->on_failure_ = [this](const Error& error) { Finish(tl::unexpected(error)); };
    reader_ = std::make_unique<LogReader>(store_->context_, store_->zones_, superblock);
    store_->log_.SetWriteLimit(store_->zones_.GetLogEnd());
    if (superblock.manifest.first.ranges.empty()) return RestoreChunks(0);
    ReadMirroredBlob(store_->context_, superblock.manifest,
                     MakeContinuation<std::string>([this](const std::string& bytes) {
                       Result<Manifest> manifest = DecodeManifest(bytes, store_->context_.geometry);
                       if (!manifest) return Finish(ForwardError(manifest));
                       manifest_ = std::move(*manifest);
                       RestoreChunks(0);
                     }));
  }

  void RestoreChunks(size_t chunk_index) {
    if (chunk_index == manifest_.chunks.size()) {
      if (const auto result = store_->index_.FinishRestore(manifest_); !result)
        return Finish(ForwardError(result));
      reader_->SetCheckpointFrames(manifest_.checkpoint_frames);
      store_->checkpointer_.RestoreManifest(std::move(manifest_));
      return ReplayLog();
    }
    ReadMirroredBlob(store_->context_, manifest_.chunks[chunk_index],
                     MakeContinuation<std::string>([this, chunk_index](const std::string& bytes) {
                       Result<TableChunk> chunk = Decode<TableChunk>(bytes);
                       if (!chunk) {
                         return Finish(MakeError(ErrorCode::kCorrupt, "table chunk {}: {}", chunk_index,
                                                 chunk.error().message));
                       }
                       store_->index_.RestoreChunk(std::move(*chunk));
                       RestoreChunks(chunk_index + 1);
                     }));
  }

  void ReplayLog() {
    reader_->ReadFrames(MakeContinuation<std::vector<Frame>>([this](std::vector<Frame> frames) {
      if (frames.empty()) return WriteCheckpoint();
      Index& index = store_->index_;
      const uint64_t last_sequence = frames.back().end.sequence;
      for (Frame& frame : frames) {
        Callback<void> done;
        // The result is kCorrupt for a damaged object, which its readers learn too.
        if (frame.end.sequence == last_sequence) {
          done = [this](const Result<void>&) { executor_.Post(lifetime_.Guard([this] { ReplayLog(); })); };
        }
        index.EnqueueFrame(std::move(frame), std::move(done));
      }
      index.ApplyFrames(last_sequence);
    }));
  }

  // The checkpoint's superblock has a new frame marker, which invalidates everything past the torn tail.
  void WriteCheckpoint() {
    if (reader_->HasLostRecords()) store_->index_.MarkRecordsLost();
    const LogCursor cursor = reader_->GetResumeCursor();
    store_->index_.SkipTo(cursor);
    store_->log_.Start(cursor, executor_.GenerateRandom() | 1);
    store_->checkpointer_.StartCheckpoint(/*is_full=*/false, [this] { Finish(std::nullopt); });
  }

  Executor& executor_;
  BlockDevice& device_;
  const StoreOptions options_;
  Callback<std::unique_ptr<Store>> done_;
  bool is_finished_ = false;
  uint32_t rewrite_count_ = 0;
  Manifest manifest_;
  std::unique_ptr<LogStore> store_;
  std::unique_ptr<DirectScheduler> scheduler_;
  std::unique_ptr<LogReader> reader_;
  Lifetime lifetime_;
};

}  // namespace fairfs::store

namespace fairfs {

void Store::Open(Executor& executor, BlockDevice& device, const StoreOptions& options,
                 Callback<std::unique_ptr<Store>> done) {
  auto recovery = std::make_unique<store::Recovery>(executor, device, options, std::move(done));
  recovery->Run();
  store::Recovery::RetainUntilFinished(std::move(recovery));
}

}  // namespace fairfs
