#include "metadata/snapshot_transfer.h"

namespace fairfs {
namespace {

constexpr size_t kMaxSnapshotCount = 8;
constexpr size_t kPageSize = kMiB;
constexpr Duration kSnapshotIdleTimeout = 30s;
constexpr Duration kPageTimeout = 3s;
constexpr int kMaxPageAttemptCount = 4;
constexpr Duration kExportTimeout = 10s;  // The source flushes its store first.

// Repeats a request that fails, unless the transfer has no progress to lose.
template <typename Request>
void RequestWithRetries(Transport& transport, const Address& source, const Request& request,
                        ReplyCallback<Request> done, int attempt_count = 1) {
  SendRequest(transport, source, Lane::kData, request, Buffer(), kPageTimeout,
              [&transport, source, request, attempt_count,
               done = std::move(done)](Result<WithPayload<typename Request::Reply>> reply) mutable {
                if (reply || request.snapshot_id == 0 || attempt_count == kMaxPageAttemptCount)
                  return done(std::move(reply));
                RequestWithRetries(transport, source, request, std::move(done), attempt_count + 1);
              });
}

class SnapshotDownload : public std::enable_shared_from_this<SnapshotDownload> {
 public:
  SnapshotDownload(Transport& transport, Address source, SnapshotConsumer consumer,
                   Callback<AppliedPosition> done)
      : transport_(transport),
        source_(std::move(source)),
        consumer_(std::move(consumer)),
        done_(std::move(done)) {}

  void RequestPage() {
    RequestWithRetries(transport_, source_, request_,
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

class FileDownload : public std::enable_shared_from_this<FileDownload> {
 public:
  using PositionCheck = absl::AnyInvocable<Result<void>(const AppliedPosition&)>;

  FileDownload(Transport& transport, Address source, KeyValueStore& store, PositionCheck check_position,
               Callback<AppliedPosition> done)
      : transport_(transport),
        source_(std::move(source)),
        store_(store),
        check_position_(std::move(check_position)),
        done_(std::move(done)) {}

  void Start() {
    SendRequest(transport_, source_, ExportStoreRequest(), kExportTimeout,
                [self = shared_from_this()](Result<ExportStoreReply> reply) {
                  const Result<AppliedPosition> position =
                      reply ? self->CheckPosition(reply->position) : ForwardError(reply);
                  if (!position) return self->done_(position);
                  self->request_.snapshot_id = reply->snapshot_id;
                  self->files_ = std::move(reply->files);
                  self->store_.DiscardImport(self->ContinueOnSuccess());
                });
  }

 private:
  Result<AppliedPosition> CheckPosition(std::string_view value) {
    Result<AppliedPosition> position = DecodeAppliedPosition(value);
    if (position) FAIRFS_RETURN_IF_ERROR(check_position_(*position));
    return position;
  }

  Callback<void> ContinueOnSuccess() {
    return [self = shared_from_this()](const Result<void>& result) {
      result ? self->RequestPiece() : self->done_(ForwardError(result));
    };
  }

  void RequestPiece() {
    while (request_.file_index < files_.size() && request_.offset >= files_[request_.file_index].size) {
      ++request_.file_index;
      request_.offset = 0;
    }
    if (request_.file_index == files_.size()) {
      return store_.VerifyImport(std::string(kAppliedPositionKey),
                                 [self = shared_from_this()](const Result<std::string>& value) {
                                   self->done_(value ? self->CheckPosition(*value) : ForwardError(value));
                                 });
    }
    RequestWithRetries(transport_, source_, request_,
                       [self = shared_from_this()](Result<WithPayload<StoreFilePiece>> piece) {
                         piece ? self->StorePiece(std::move(piece->body.data))
                               : self->done_(ForwardError(piece));
                       });
  }

  void StorePiece(std::string data) {
    const StoreFile& file = files_[request_.file_index];
    if (data.empty()) {
      return done_(MakeError(ErrorCode::kCorrupt, "file {} ends at {} of {} bytes", file.name,
                             request_.offset, file.size));
    }
    request_.offset += data.size();
    store_.AppendToImport(file.name, std::move(data), ContinueOnSuccess());
  }

  Transport& transport_;
  const Address source_;
  KeyValueStore& store_;
  PositionCheck check_position_;
  Callback<AppliedPosition> done_;
  std::vector<StoreFile> files_;
  ReadStoreFileRequest request_;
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
    ReadPage(AddSnapshot({.snapshot = store_.CreateSnapshot()}), "", std::move(done));
  });
}

uint64_t SnapshotSource::AddSnapshot(OpenSnapshot snapshot) {
  if (snapshots_.size() >= kMaxSnapshotCount) {
    // An abandoned transfer must not block new ones until it times out.
    snapshots_.erase(std::ranges::min_element(snapshots_, {},
                                              [](const auto& entry) { return entry.second.last_read_time; }));
  }
  const uint64_t id = executor_.GenerateRandom() | 1;
  snapshot.last_read_time = executor_.GetTime();
  snapshots_[id] = std::move(snapshot);
  return id;
}

void SnapshotSource::HandleExport(Callback<ExportStoreReply> done) {
  Result<std::optional<std::string>> position = store_.Get(kAppliedPositionKey);
  if (!position) return done(ForwardError(position));
  ExportStoreReply reply{.position = position->value_or("")};
  if (reply.position.empty()) return done(MakeError(ErrorCode::kUnavailable, "the server has no state"));
  store_.Flush([this, reply = std::move(reply), done = std::move(done)](const Result<void>& flushed) mutable {
    if (!flushed) return done(ForwardError(flushed));
    store_.ExportFiles([this, reply = std::move(reply),
                        done = std::move(done)](Result<std::shared_ptr<StoreExport>> exported) mutable {
      if (!exported) return done(ForwardError(exported));
      reply.files = (*exported)->files();
      reply.snapshot_id = AddSnapshot({.exported = std::move(*exported)});
      done(std::move(reply));
    });
  });
}

void SnapshotSource::HandleFileRead(const ReadStoreFileRequest& request, Callback<StoreFilePiece> done) {
  const auto entry = snapshots_.find(request.snapshot_id);
  if (entry == snapshots_.end() || !entry->second.exported)
    return done(MakeError(ErrorCode::kUnavailable, "snapshot {} has expired", request.snapshot_id));
  entry->second.last_read_time = executor_.GetTime();
  const std::vector<StoreFile>& files = entry->second.exported->files();
  if (request.file_index >= files.size() || request.offset >= files[request.file_index].size) {
    return done(MakeError(ErrorCode::kInvalidArgument, "snapshot {} has no offset {} in file_index {}",
                          request.snapshot_id, request.offset, request.file_index));
  }
  const uint64_t remaining_bytes = files[request.file_index].size - request.offset;
  const bool is_last_file = request.file_index + 1 == files.size();
  entry->second.exported->ReadFile(request.file_index, request.offset,
                                   std::min<uint64_t>(remaining_bytes, kPageSize),
                                   [this, id = request.snapshot_id, remaining_bytes, is_last_file,
                                    done = std::move(done)](Result<std::string> data) mutable {
                                     if (!data || (is_last_file && data->size() == remaining_bytes))
                                       snapshots_.erase(id);
                                     if (!data) return done(ForwardError(data));
                                     done(StoreFilePiece{std::move(*data)});
                                   });
}

void SnapshotSource::ReadPage(uint64_t id, const std::string& first_key, Callback<SnapshotPage> done) {
  const auto entry = snapshots_.find(id);
  if (entry == snapshots_.end() || !entry->second.snapshot)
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

void ImportStoreFiles(Transport& transport, const Address& source, KeyValueStore& store,
                      absl::AnyInvocable<Result<void>(const AppliedPosition&)> check_position,
                      Callback<AppliedPosition> done) {
  std::make_shared<FileDownload>(transport, source, store, std::move(check_position), std::move(done))
      ->Start();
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
