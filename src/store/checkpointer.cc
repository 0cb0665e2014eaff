#include "store/checkpointer.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/codec.h"
#include "store/page_parity.h"

namespace fairfs::store {
namespace {

constexpr uint64_t kMaxAppendSize = kMiB;  // For one turn of kUrgentJob.
constexpr size_t kMaxChunkRowCount = 8192;
// Unchanged rows are rewritten at about this fraction of the log's rate.
constexpr uint64_t kRewriteRateDivisor = 2048;

template <typename Row>
void EncodeChunks(std::vector<Row> TableChunk::*table, TableChunk& rows, std::vector<std::string>& chunks) {
  std::vector<Row>& source = rows.*table;
  for (size_t first = 0; first < source.size(); first += kMaxChunkRowCount) {
    const auto begin = std::make_move_iterator(source.begin() + first);
    TableChunk chunk;
    (chunk.*table).assign(begin, begin + std::min(kMaxChunkRowCount, source.size() - first));
    chunks.push_back(Encode(chunk));
  }
}

}  // namespace

Checkpointer::Checkpointer(Context& context, ZoneTable& zones, LogWriter& log, Index& index,
                           uint64_t interval_bytes, Superblock superblock, Task on_update)
    : context_(context),
      zones_(zones),
      log_(log),
      index_(index),
      interval_bytes_(interval_bytes),
      superblock_(std::move(superblock)),
      on_update_(std::move(on_update)) {}

void Checkpointer::RestoreManifest(Manifest manifest) {
  manifest_ = std::move(manifest);
  ReleaseZones(zones_.ListEmptyZones());
}

void Checkpointer::StartCheckpoint(bool is_full, Task done) {
  FAIRFS_CHECK(!is_running());
  PassState& pass = manifest_.pass;
  if (is_full || pass.completed_step_count >= pass.step_count) {
    const uint64_t max_count = GetMaxPassStepCount(context_.geometry);
    const uint64_t count = index_.GetTableBytes() * kRewriteRateDivisor / interval_bytes_ + 1;
    pass = {.step_count = is_full ? 1 : static_cast<uint32_t>(std::min(count, max_count)),
            .first_chunk_index = static_cast<uint32_t>(manifest_.chunks.size()),
            .object_cursor = ObjectId{},
            .client_cursor = ClientKey{},
            .tombstone_cursor = FileId{}};
    manifest_.eviction_cursor = ObjectId{};
  }
  Snapshot& snapshot =
      snapshot_.emplace(Snapshot{.replay_start = index_.applied_cursor(), .done = std::move(done)});
  EnqueuePages(snapshot);  // First, because it changes directory entries and frees old pages.
  snapshot.rows = index_.TakeChanges(manifest_);
  manifest_.checkpoint_frames.clear();
  snapshot.empty_zones = zones_.ListEmptyZones();
  EnqueueTask([this, &snapshot] { EnqueueTables(snapshot); });
  const uint64_t row_count = snapshot.rows.objects.size() + snapshot.rows.clients.size();
  ScheduleBlobs(queued_bytes_ + row_count * 2 * sizeof(DirectoryEntry) + 2 * kBlockSize);
}

void Checkpointer::EnqueuePages(Snapshot& snapshot) {
  std::vector<std::shared_ptr<std::string>> parities;
  for (EncodedPage& page : index_.objects().TakeDirtyPages()) {
    const size_t index = parities.size();
    parities.push_back(std::make_shared<std::string>(GetParitySize(page.bytes.size()), '\0'));
    snapshot.pages.push_back({page.object, page.is_delta});
    EnqueueBlob(
        std::make_shared<std::string>(std::move(page.bytes)),
        [&snapshot, index](BlobAddress address) { snapshot.pages[index].address = std::move(address); },
        parities.back());
  }
  if (!parities.empty()) EnqueuePadding();
  for (size_t index = 0; index < parities.size(); ++index) {
    EnqueueBlob(std::move(parities[index]), [&snapshot, index](const BlobAddress& parity) {
      WrittenPage& page = snapshot.pages[index];
      // An empty delta has no parity.
      if (!parity.ranges.empty()) page.address.AppendParityRanges(parity.ranges);
      auto& entry =
          std::ranges::lower_bound(snapshot.rows.objects, page.object, {}, &ObjectIndex::Directory::Row::key)
              ->value;
      FAIRFS_CHECK(entry.has_value());
      (page.is_delta ? entry->delta : entry->base) = page.address;
    });
  }
}

void Checkpointer::EnqueueTables(Snapshot& snapshot) {
  std::vector<std::string> contents;
  EncodeChunks(&TableChunk::objects, snapshot.rows, contents);
  EncodeChunks(&TableChunk::clients, snapshot.rows, contents);
  EncodeChunks(&TableChunk::tombstones, snapshot.rows, contents);
  EncodeChunks(&TableChunk::evictions, snapshot.rows, contents);
  snapshot.rows = {};

  std::vector<MirroredBlob>& chunks = manifest_.chunks;
  if (PassState& pass = manifest_.pass; pass.completed_step_count == pass.step_count) {
    chunks.erase(chunks.begin(), chunks.begin() + std::exchange(pass.first_chunk_index, 0));
  }
  const size_t retained_count = chunks.size();
  chunks.resize(retained_count + contents.size());
  EnqueueMirroredBlobs(std::move(contents), std::span(chunks).subspan(retained_count));
  EnqueueTask([this, &snapshot] {
    // At least these follow in the same task: two copies, their padding and the frame of AwaitDurability.
    snapshot.is_appending_manifest = true;
    RecordCheckpointFrames({log_.head_sequence() + 1, log_.head_sequence() + 4});
    EnqueueMirroredBlobs({Encode(manifest_)}, {&snapshot.manifest_address, 1});
    EnqueueTask([this, &snapshot] { AwaitDurability(snapshot); });
  });
}

void Checkpointer::AwaitDurability(Snapshot& snapshot) {
  Result<Frame> frame = log_.AppendFrame(BlobFragment{}, {}, 0);
  if (!frame) return log_.SetFailure(frame.error());
  index_.EnqueueFrame(std::move(*frame), [this, &snapshot](Result<void> result) {
    if (!result) return;
    for (const WrittenPage& page : snapshot.pages) {
      index_.objects().SetPageAddress(page.object, page.is_delta, page.address);
    }
    snapshot.is_durable = true;
    CommitSnapshotIfDurable();
  });
}

void Checkpointer::EnqueueBlob(std::shared_ptr<const std::string> bytes,
                               absl::AnyInvocable<void(BlobAddress)> on_appended,
                               std::shared_ptr<std::string> parity) {
  if (bytes) queued_bytes_ += bytes->size();
  queued_blobs_.push_back({std::move(bytes), std::move(on_appended), std::move(parity)});
}

void Checkpointer::EnqueuePadding() {
  EnqueueBlob(std::make_shared<std::string>(kBlockSize, '\0'), [](const BlobAddress&) {});
}

void Checkpointer::EnqueueTask(Task task) {
  EnqueueBlob(nullptr, [task = std::move(task)](const BlobAddress&) mutable { task(); });
}

void Checkpointer::EnqueueMirroredBlobs(std::vector<std::string> contents, std::span<MirroredBlob> blobs) {
  if (contents.empty()) return;
  std::vector<std::shared_ptr<const std::string>> shared_contents;
  shared_contents.reserve(contents.size());
  for (std::string& bytes : contents)
    shared_contents.push_back(std::make_shared<std::string>(std::move(bytes)));
  const auto enqueue_copies = [&](BlobAddress MirroredBlob::*copy) {
    for (size_t index = 0; index < blobs.size(); ++index) {
      EnqueueBlob(shared_contents[index], [destination = &(blobs[index].*copy)](BlobAddress address) {
        *destination = std::move(address);
      });
    }
  };
  enqueue_copies(&MirroredBlob::first);
  EnqueuePadding();
  enqueue_copies(&MirroredBlob::second);
}

void Checkpointer::ScheduleBlobs(uint64_t estimated_size) {
  context_.scheduler->ScheduleAppend(kUrgentJob, std::clamp(estimated_size, kBlockSize, kMaxAppendSize),
                                     context_.lifetime.Guard([this] { AppendBlobs(); }));
}

void Checkpointer::RecordCheckpointFrames(SequenceRange frames) {
  std::vector<SequenceRange>& ranges = manifest_.checkpoint_frames;
  if (ranges.empty() || ranges.back().last + 1 != frames.first) return ranges.push_back(frames);
  ranges.back().last = frames.last;
}

void Checkpointer::AppendBlobs() {
  const uint64_t end_position = log_.head_position() + kMaxAppendSize;
  while (!queued_blobs_.empty() &&
         (log_.head_position() < end_position || (snapshot_ && snapshot_->is_appending_manifest))) {
    QueuedBlob& blob = queued_blobs_.front();
    if (blob.bytes) {
      const std::string_view part =
          std::string_view(*blob.bytes).substr(blob.appended_length, kMaxStripeUnit);
      const Result<Frame> frame =
          log_.AppendFrame(BlobFragment{static_cast<uint32_t>(part.size())}, Buffer::CopyFrom(part), 0);
      if (!frame) return log_.SetFailure(frame.error());
      if (snapshot_ && !snapshot_->is_appending_manifest)
        RecordCheckpointFrames({frame->end.sequence, frame->end.sequence});
      blob.address.ranges.insert(blob.address.ranges.end(), frame->ranges.begin(), frame->ranges.end());
      blob.address.checksum = ComputeChecksum(part, blob.address.checksum);
      if (blob.parity) AddToParity(*blob.bytes, blob.appended_length, part.size(), *blob.parity);
      blob.appended_length += part.size();
      queued_bytes_ -= part.size();
      if (blob.appended_length < blob.bytes->size()) continue;
    }
    QueuedBlob appended = std::move(blob);
    queued_blobs_.pop_front();
    appended.on_appended(std::move(appended.address));
  }
  ExtendLogIfNeeded();
  if (queued_blobs_.empty()) return;
  context_.executor.Post(context_.lifetime.Guard([this] { ScheduleBlobs(queued_bytes_); }));
}

void Checkpointer::CommitSnapshotIfDurable() {
  if (!snapshot_ || !snapshot_->is_durable || is_writing_superblock_) return;
  Snapshot& snapshot = *snapshot_;
  superblock_.frame_marker = log_.frame_marker();
  superblock_.replay_start = snapshot.replay_start;
  superblock_.durable_sequence = log_.durable_sequence();
  superblock_.manifest = std::move(snapshot.manifest_address);
  // The write limit keeps the log out of the released zones until both superblock copies are durable.
  ReleaseZones(snapshot.empty_zones);
  WriteSuperblock([this, done = std::move(snapshot.done)]() mutable {
    snapshot_.reset();
    done();
  });
}

void Checkpointer::ReleaseZones(std::span<const uint32_t> empty_zones) {
  std::vector<MirroredBlob> blobs = manifest_.chunks;
  blobs.push_back(superblock_.manifest);
  zones_.CommitCheckpoint(superblock_.replay_start.position, blobs, empty_zones);
}

void Checkpointer::ExtendLogIfNeeded() {
  if (is_writing_superblock_ || log_.failure()) return;
  const bool can_extend = zones_.GetLogEnd() > log_.write_limit() || zones_.GetFreeBytes() != 0;
  if (can_extend && log_.head_position() > log_.write_limit()) {
    WriteSuperblock([this] { CommitSnapshotIfDurable(); });
  }
}

void Checkpointer::Retire() {
  if (superblock_.is_retired || is_writing_superblock_ || log_.failure()) return;
  superblock_.is_retired = is_retiring_ = true;
  WriteSuperblock([this] {
    is_retiring_ = false;
    CommitSnapshotIfDurable();
  });
}

uint64_t Checkpointer::GetLogTarget() const {
  // Enough zones to last until the next checkpoint, if they are free.
  uint64_t length = interval_bytes_ * 3 / 2 + context_.geometry.zone_size;
  const uint64_t quarter_bytes = log_.GetAvailableBytes() / 4;
  if (log_share_ == LogShare::kQuarter || has_shortened_log_) length = std::min(length, quarter_bytes);
  if (log_share_ == LogShare::kThreeQuarters) length = std::min(length, 3 * quarter_bytes);
  return log_.head_position() + length;
}

void Checkpointer::ShortenLog() {
  has_shortened_log_ = true;
  if (is_writing_superblock_ || log_.failure() || !zones_.ShortenLog(GetLogTarget())) return;
  WriteSuperblock([this] { CommitSnapshotIfDurable(); });
}

void Checkpointer::WriteSuperblock(Task done) {
  zones_.ExtendLog(GetLogTarget());
  superblock_.log_zones = zones_.ListLogZones();
  ++superblock_.update_count;
  is_writing_superblock_ = true;
  // Log writes between the two copies would cost two more seeks.
  log_.SetWriteLimit(0);
  const Buffer block = EncodeSuperblock(superblock_);
  Task finish = [this, log_end = zones_.GetLogEnd(), done = std::move(done)]() mutable {
    is_writing_superblock_ = false;
    log_.SetWriteLimit(log_end);
    done();
    ExtendLogIfNeeded();
    on_update_();
  };
  // One copy is always intact, because the second is written only when the first is durable.
  WriteSuperblockCopy(0, block, [this, block, finish = std::move(finish)]() mutable {
    WriteSuperblockCopy(1, block, std::move(finish));
  });
}

void Checkpointer::WriteSuperblockCopy(uint32_t copy_index, const Buffer& block, Task done) {
  if (log_.failure()) return;
  auto on_flushed = context_.lifetime.Guard([this, done = std::move(done)](Result<void> result) mutable {
    if (!result) return log_.SetFailure(result.error());
    done();
  });
  context_.device.Write(
      copy_index * kBlockSize, block,
      context_.lifetime.Guard([this, on_flushed = std::move(on_flushed)](Result<void> result) mutable {
        if (!result) return log_.SetFailure(result.error());
        context_.device.Flush(std::move(on_flushed));
      }));
}

}  // namespace fairfs::store
