#include "metadata/snapshot_transfer.h"

namespace fairfs {
namespace {

constexpr size_t kMaxSnapshotCount = 8;
constexpr size_t kPageSize = kMiB;
constexpr Duration kSnapshotIdleTimeout = 30s;
constexpr Duration kPageTimeout = 3s;

class SnapshotDownload : public std::enable_shared_from_this<SnapshotDownload> {
 public:
  SnapshotDownload(Transport& transport, Address source, SnapshotConsumer consumer,
                   Callback<AppliedPosition> done)
      : transport_(transport),
        source_(std::move(source)),
        consumer_(std::move(consumer)),
        done_(std::move(done)) {}

  void RequestPage() {
    SendRequest(transport_, source_, Lane::kData, request_, Buffer(), kPageTimeout,
                [self = shared_from_this()](Result<WithPayload<SnapshotPage>> page) {
                  if (!page) return self->done_(ForwardError(page));
                  self->HandlePage(page->body);
                });
  }

 private:
  void HandlePage(const SnapshotPage& page) {
    if (request_.snapshot_id == 0) {
      if (page.entries.empty() || page.entries[0].key != kAppliedPositionKey) {
        return done_(MakeError(ErrorCode::kUnavailable, "metadata server {} has no state", source_));
      }
      const Result<AppliedPosition> position = DecodeAppliedPosition(page.entries[0].value);
      if (!position) return done_(position);
      position_ = *position;
    }
    if (page.entries.empty()) return done_(position_);
    request_ = {.snapshot_id = page.snapshot_id, .first_key = page.entries.back().key + '\0'};
    std::string changes;
    for (const auto& [key, value] : page.entries) {
      if (key != kAppliedPositionKey) AppendChange(key, value, changes);
    }
    consumer_(position_, std::move(changes), [self = shared_from_this()](Result<void> result) {
      if (!result) return self->done_(ForwardError(result));
      self->RequestPage();
    });
  }

  Transport& transport_;
  const Address source_;
  SnapshotConsumer consumer_;
  Callback<AppliedPosition> done_;
  ReadSnapshotRequest request_;
  AppliedPosition position_;
};

}  // namespace

SnapshotSource::SnapshotSource(Executor& executor, KeyValueStore& store)
    : executor_(executor), store_(store) {
  executor_.SchedulePeriodically(1s, [this] {
    std::erase_if(snapshots_, [&](const auto& entry) {
      return executor_.GetTime() - entry.second.last_read_time > kSnapshotIdleTimeout;
    });
  });
}

void SnapshotSource::HandleRead(const ReadSnapshotRequest& request, Callback<SnapshotPage> done) {
  if (request.snapshot_id != 0) return ReadPage(request.snapshot_id, request.first_key, std::move(done));
  // The empty write waits for earlier ones, so the leader's snapshot has every acknowledged change.
  store_.Write({}, [this, done = std::move(done)](Result<void> written) mutable {
    if (!written) return done(ForwardError(written));
    if (snapshots_.size() >= kMaxSnapshotCount) {
      // An abandoned transfer must not block new ones until it times out.
      snapshots_.erase(std::ranges::min_element(
          snapshots_, {}, [](const auto& entry) { return entry.second.last_read_time; }));
    }
    const uint64_t id = executor_.GenerateRandom() | 1;
    snapshots_[id].snapshot = store_.CreateSnapshot();
    ReadPage(id, "", std::move(done));
  });
}

void SnapshotSource::ReadPage(uint64_t id, const std::string& first_key, Callback<SnapshotPage> done) {
  const auto entry = snapshots_.find(id);
  if (entry == snapshots_.end())
    return done(MakeError(ErrorCode::kUnavailable, "snapshot {} has expired", id));
  entry->second.last_read_time = executor_.GetTime();
  entry->second.snapshot->ReadPage(
      first_key, kPageSize,
      [this, id, done = std::move(done)](Result<std::vector<KeyValue>> entries) mutable {
        if (!entries || entries->empty()) snapshots_.erase(id);
        if (!entries) return done(ForwardError(entries));
        done(SnapshotPage{.snapshot_id = id, .entries = std::move(*entries)});
      });
}

void DownloadSnapshot(Transport& transport, const Address& source, SnapshotConsumer consumer,
                      Callback<AppliedPosition> done) {
  std::make_shared<SnapshotDownload>(transport, source, std::move(consumer), std::move(done))->RequestPage();
}

Result<AppliedPosition> DecodeAppliedPosition(std::string_view value) {
  AppliedPosition position;
  if (!ConsumeKnownFields(value, position)) {
    return MakeError(ErrorCode::kCorrupt, "the metadata store's log position is malformed");
  }
  if (position.format_version < kOldestMetadataFormatVersion ||
      position.format_version > kMetadataFormatVersion) {
    return MakeError(ErrorCode::kUnsupported, "metadata format version {} is outside the supported [{}, {}]",
                     position.format_version, kOldestMetadataFormatVersion, kMetadataFormatVersion);
  }
  position.format_version =
      kMetadataFormatVersion;  // Stored with the next entry, so older programs refuse it.
  return position;
}

}  // namespace fairfs
