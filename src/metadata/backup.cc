// A backup file is kMagic and a sequence of frames. Each frame is a BackupFrameHeader and a change set. An
// empty frame ends the file.
#include "metadata/backup.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cstdio>
#include <fstream>
#include <thread>

#include "common/checksum.h"
#include "common/file_io.h"
#include "metadata/data_digests.h"
#include "metadata/etcd_log.h"
#include "metadata/issued_numbers.h"
#include "metadata/log_format.h"
#include "metadata/metadata_server.h"
#include "metadata/rocksdb_store.h"
#include "metadata/schema.h"
#include "metadata/snapshot_transfer.h"
#include "protocol/leader_client.h"
#include "replication/attachment.h"
#include "rpc/blocking_call.h"
#include "security/process_identity.h"

namespace fairfs {
namespace {

constexpr std::string_view kMagicPrefix = "fairfs metadata backup ";
constexpr size_t kMaxFrameSize = 2 * kMaxMessageBodySize;
constexpr Duration kRetryTimeout = 15s;  // From the first failure.
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kGroupRetryTimeout = 5s;  // Longer than a failover.

using File = std::unique_ptr<FILE, decltype(&fclose)>;
using ObjectRecords = std::vector<std::pair<ObjectId, BackupObjectRecord>>;

std::string FormatMagic(uint32_t version) { return fmt::format("{}{}\n", kMagicPrefix, version); }

// Replaces the XXXXXX at the end of `path`.
File CreateTemporaryFile(std::string& path) {
  const int descriptor = mkostemp(path.data(), O_CLOEXEC);
  return {descriptor < 0 ? nullptr : fdopen(descriptor, "w+b"), fclose};
}

// A mistyped path must not destroy another file.
Result<void> CheckReplaceable(const std::string& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) return {};
  std::string prefix(kMagicPrefix.size(), '\0');
  if (S_ISREG(status.st_mode)) std::ifstream(path).read(prefix.data(), std::ssize(prefix));
  if (prefix == kMagicPrefix || (S_ISREG(status.st_mode) && status.st_size == 0)) return {};
  return MakeError(ErrorCode::kAlreadyExists, "{} exists and is not a metadata backup", path);
}

template <typename T, typename Start>
Result<T> RunWithRetries(EventLoop& loop, Start start) {
  Result<T> result = RunUntilComplete<T>(loop, start);
  const TimePoint deadline = std::chrono::steady_clock::now() + kRetryTimeout;
  while (!result && ClassifyError(result.error().code) != ErrorClass::kPermanent &&
         std::chrono::steady_clock::now() < deadline) {
    result = RunUntilComplete<T>(loop, [&](Callback<T> done) {
      loop.ScheduleAfter(kRetryDelay, [&, done = std::move(done)]() mutable { start(std::move(done)); });
    });
  }
  return result;
}

Result<void> WriteBytes(FILE* file, std::string_view bytes, const std::string& path) {
  if (fwrite(bytes.data(), 1, bytes.size(), file) == bytes.size()) return {};
  return MakeSystemError(errno, "cannot write " + path);
}

Result<void> WriteFrame(FILE* file, std::string_view changes, const std::string& path) {
  const BackupFrameHeader header{static_cast<uint32_t>(changes.size()), ComputeChecksum(changes)};
  FAIRFS_RETURN_IF_ERROR(WriteBytes(file, Encode(header), path));
  return WriteBytes(file, changes, path);
}

Result<std::string> ReadFrame(FILE* file, const std::string& path) {
  const long offset = ftell(file);
  BackupFrameHeader header;
  if (fread(&header, sizeof(header), 1, file) == 1 && header.size <= kMaxFrameSize) {
    std::string changes(header.size, '\0');
    if (fread(changes.data(), 1, header.size, file) == header.size &&
        ComputeChecksum(changes) == header.checksum) {
      return changes;
    }
  }
  return MakeError(ErrorCode::kCorrupt, "backup {} is truncated or damaged after byte {}", path, offset);
}

// Returns the id of the file system in the backup `path`, or zero if it has no disk or is damaged before it.
uint64_t ReadFileSystemId(const std::string& path) {
  const File file(fopen(path.c_str(), "rbe"), fclose);
  std::array<char, 64> magic{};
  if (!file || fgets(magic.data(), magic.size(), file.get()) == nullptr) return 0;
  const std::string key = MakeKey(Table::kDisk, DiskId{0});
  for (Result<std::string> frame; (frame = ReadFrame(file.get(), path)) && !frame->empty();) {
    for (const Change& change : ParseChanges(*frame).value_or(std::vector<Change>())) {
      if (change.key != key) continue;
      std::string_view value = change.value.value_or("");
      DiskInfo disk;
      return ConsumeKnownFields(value, disk) ? disk.uuid : 0;
    }
  }
  return 0;
}

// After a loss of the metadata, a scheduled backup must not destroy the one that the operator needs.
Result<void> CheckSuccessor(const ClusterMap& map, uint64_t replaced_id, const std::string& path) {
  if (replaced_id == 0) return {};
  if (replaced_id != map.GetIdentity().id) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "{} is a backup of another file system; restore it, move it or choose another path",
                     path);
  }
  if (std::ranges::none_of(map.groups, IsDetached)) return {};
  return MakeError(ErrorCode::kAlreadyExists,
                   "{} is not replaced while the restored cluster awaits `fairfs metadata attach`", path);
}

class BackupWriter {
 public:
  BackupWriter(const ClusterConfig& config, const TransportOptions& options, std::string path)
      : path_(std::move(path)),
        transport_(loop_->CreateTransport(options)),
        leader_(*transport_, config.ListMetadataAddresses()) {}

  Result<void> WriteBackup(FILE* file) {
    const Result<ClusterStatus> status = FetchStatus();
    if (!status) return ForwardError(status);
    FAIRFS_RETURN_IF_ERROR(CheckSuccessor(status->map, ReadFileSystemId(path_), path_));
    std::string snapshot_path = path_ + ".XXXXXX";
    const File snapshot = CreateTemporaryFile(snapshot_path);
    if (!snapshot) return MakeSystemError(errno, "cannot create " + snapshot_path);
    unlink(snapshot_path.c_str());

    object_recorder_.emplace(status->map);
    // A write that the snapshot lacks changes an earlier digest. Data that it has appears in a later one.
    earlier_digests_ = CollectDigests(/*object_file=*/nullptr);
    FAIRFS_RETURN_IF_ERROR(WriteSnapshot(snapshot.get()));
    later_digests_ = earlier_digests_ ? CollectDigests(snapshot.get()) : ForwardError(earlier_digests_);
    if (!later_digests_)
      spdlog::warn("the backup has no digests of the files' data: {}", later_digests_.error().message);
    FAIRFS_RETURN_IF_ERROR(WriteFrame(snapshot.get(), "", path_));

    if (fseek(snapshot.get(), 0, SEEK_SET) != 0) return MakeSystemError(errno, "cannot write " + path_);
    FAIRFS_RETURN_IF_ERROR(WriteBytes(file, FormatMagic(kMetadataFormatVersion), path_));
    for (bool is_last = false; !is_last;) {
      Result<std::string> frame = ReadFrame(snapshot.get(), path_);
      if (frame && later_digests_) frame = AnnotateInodes(*frame);
      if (!frame) return ForwardError(frame);
      FAIRFS_RETURN_IF_ERROR(WriteFrame(file, *frame, path_));
      is_last = frame->empty();
    }
    if (fflush(file) != 0 || fsync(fileno(file)) != 0) return MakeSystemError(errno, "cannot write " + path_);
    return {};
  }

 private:
  template <typename Request>
  Result<typename Request::Reply> CallLeader(const Request& request) {
    using Reply = typename Request::Reply;
    Result<Reply> reply = RunWithRetries<Reply>(
        *loop_, [&](Callback<Reply> done) { leader_.Send(request, 2s, std::move(done)); });
    if (reply) return reply;
    return MakeError(reply.error().code, "cannot reach the metadata leader: {}", reply.error().message);
  }

  Result<ClusterStatus> FetchStatus() {
    return CallLeader(GetClusterStatusRequest{{.credentials = {.uid = geteuid(), .gid = getegid()}}});
  }

  Result<void> WriteSnapshot(FILE* file) {
    // Only the leader's store is known to be current. The snapshot waits for its writes.
    const Result<ClusterStatus> status = FetchStatus();
    if (!status) return ForwardError(status);
    const auto source = std::ranges::find(status->metadata_servers, true, &MetadataServerStatus::is_leader);
    if (source == status->metadata_servers.end())
      return MakeError(ErrorCode::kProtocolError, "the status names no leader");
    FAIRFS_RETURN_IF_ERROR(RunUntilComplete<AppliedPosition>(*loop_, [&](Callback<AppliedPosition> done) {
      const auto consume = [&](const AppliedPosition&, const std::string& changes, Callback<void> next) {
        const Result<std::vector<Change>> entries = ParseChanges(changes);
        if (!entries) return next(ForwardError(entries));
        for (const Change& entry : *entries)
          object_recorder_->AddSnapshotEntry(entry.key, entry.value.value_or(""));
        next(changes.empty() ? Result<void>() : WriteFrame(file, changes, path_));
      };
      DownloadSnapshot(*transport_, source->address, consume, std::move(done));
    }));
    return {};
  }

  Result<ObjectRecords> BuildObjectRecords(const ClusterMap& map, const std::vector<ObjectSummary>& objects) {
    ObjectRecords records;
    for (const ObjectSummary& summary : objects) {
      const Result<BackupObjectRecord> record = object_recorder_->BuildRecord(summary, [&](uint64_t offset) {
        return ListObjectExtents(*loop_, *transport_, map, summary.object, offset);
      });
      if (!record) return ForwardError(record);
      records.emplace_back(summary.object, *record);
    }
    return records;
  }

  Result<void> WriteObjectRecords(FILE* file, const ObjectRecords& records) {
    std::string changes;
    for (const auto& [object, record] : records) {
      AppendChange(MakeKey(Table::kBackupObject, object.file, backup_id_, object.segment, object.group),
                   Encode(record), changes);
      if (changes.size() >= kMiB) FAIRFS_RETURN_IF_ERROR(WriteFrame(file, std::exchange(changes, {}), path_));
    }
    return changes.empty() ? Result<void>() : WriteFrame(file, changes, path_);
  }

  // Unless `object_file` is null, also appends a BackupObjectRecord for each object to it.
  Result<DataDigests> CollectDigests(FILE* object_file) {
    DataDigests digests;
    Result<ClusterStatus> status = FetchStatus();
    TimePoint progress_time = loop_->GetTime();
    for (size_t index = 0; status && index < status->map.groups.size();) {
      const GroupInfo& group = status->map.groups[index];
      const auto objects = ListObjectsWithData(*loop_, *transport_, status->map, group);
      Result<ObjectRecords> records = objects ? Result<ObjectRecords>() : ForwardError(objects);
      if (objects && object_file != nullptr) records = BuildObjectRecords(status->map, *objects);
      if (records) {
        for (const ObjectSummary& summary : *objects) digests[summary.object.file.value].AddObject(summary);
        if (object_file != nullptr) FAIRFS_RETURN_IF_ERROR(WriteObjectRecords(object_file, *records));
        ++index;
        progress_time = loop_->GetTime();
      } else if (IsDetached(group) || loop_->GetTime() - progress_time > kGroupRetryTimeout) {
        return ForwardError(records);
      } else {
        std::this_thread::sleep_for(kRetryDelay);
        status = FetchStatus();
      }
    }
    if (!status) return ForwardError(status);
    return digests;
  }

  // Returns the file's present attributes, if it is known to have the change time of `inode`.
  std::optional<FileAttributes> StatIfUnchanged(const Inode& inode) {
    if (has_stat_timed_out_) return std::nullopt;
    const auto current = CallLeader(StatRequest{.path = {.base = inode.GetId()}});
    has_stat_timed_out_ = !current && ClassifyError(current.error().code) != ErrorClass::kPermanent;
    if (!current || current->change_time != inode.attributes.change_time) return std::nullopt;
    return *current;
  }

  // Returns `frame` with Inode::backup_digest, Inode::backup_id and Inode::has_no_data_in_backup set.
  Result<std::string> AnnotateInodes(const std::string& frame) {
    const Result<std::vector<Change>> changes = ParseChanges(frame);
    if (!changes) return ForwardError(changes);
    std::string annotated;
    for (const Change& change : *changes) {
      std::string_view later_fields = change.value.value_or("");
      Inode inode;
      if (GetTable(change.key) != Table::kInode || !ConsumeKnownFields(later_fields, inode) ||
          !inode.segment_size.IsValid() || inode.NeedsAudit()) {
        AppendChange(change.key, change.value, annotated);
        continue;
      }
      const auto earlier = earlier_digests_->find(inode.GetId().value);
      const auto later = later_digests_->find(inode.GetId().value);
      inode.backup_digest = 0;
      inode.backup_id = backup_id_;
      if (later == later_digests_->end()) {
        // A deletion or a truncation since the snapshot may have removed the data.
        inode.has_no_data_in_backup = inode.attributes.size != 0 && StatIfUnchanged(inode);
      } else if (inode.writer_count == 0) {
        // The modification time lacks the unreported writes of an open handle, and may lack those between the
        // two lists, so any data then counts as new. A migration changes the lists too, but not the inode.
        const auto has_had_no_writer = [&] {
          const std::optional<FileAttributes> current = StatIfUnchanged(inode);
          return current && current->is_size_exact;
        };
        if ((earlier != earlier_digests_->end() && earlier->second.HasSameData(later->second)) ||
            (inode.IsSizeExact() && has_had_no_writer()))
          inode.backup_digest = later->second.digest;
      }
      AppendChange(change.key, Encode(inode).append(later_fields), annotated);
    }
    return annotated;
  }

  const std::string path_;
  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  const std::unique_ptr<Transport> transport_;
  const uint64_t backup_id_ = loop_->GenerateRandom();
  LeaderClient leader_;
  std::optional<BackupObjectRecorder> object_recorder_;
  Result<DataDigests> earlier_digests_;  // From before the snapshot.
  Result<DataDigests> later_digests_;
  bool has_stat_timed_out_ = false;
};

// Only a detached group makes the cluster wait for `fairfs metadata attach`.
Result<void> AddDetachedGroup(EventLoop& loop, KeyValueStore& store, WallTime now) {
  const std::string key = MakeKey(Table::kGroup, GroupId{0});
  const Result<std::string> value = SkipIssuedNumbers(key, Encode(GroupInfo{.members = {{DiskId{0}}}}), now);
  if (!value) return ForwardError(value);
  std::string changes;
  AppendChange(key, *value, changes);
  return RunUntilComplete<void>(loop, [&](auto done) { store.Write(changes, std::move(done)); });
}

Result<void> LoadBackup(EventLoop& loop, KeyValueStore& store, const std::string& path) {
  const File file(fopen(path.c_str(), "rbe"), fclose);
  if (!file) return MakeSystemError(errno, "cannot open " + path);
  std::array<char, 64> magic{};
  uint32_t version = kOldestMetadataFormatVersion;
  const std::string_view first_line =
      fgets(magic.data(), magic.size(), file.get()) != nullptr ? magic.data() : "";
  while (version <= kMetadataFormatVersion && first_line != FormatMagic(version)) ++version;
  if (version > kMetadataFormatVersion) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not a metadata backup of format version {} to {}",
                     path, kOldestMetadataFormatVersion, kMetadataFormatVersion);
  }
  FAIRFS_RETURN_IF_ERROR(RunUntilComplete<void>(loop, [&](auto done) { store.Clear(std::move(done)); }));
  const WallTime now = loop.GetWallTime();
  bool has_disk = false;
  bool has_group = false;
  while (true) {
    const Result<std::string> frame = ReadFrame(file.get(), path);
    if (!frame) return ForwardError(frame);
    if (frame->empty()) {
      if (fgetc(file.get()) == EOF)
        return has_disk && !has_group ? AddDetachedGroup(loop, store, now) : Result<void>();
      // Zeros are a valid last frame.
      return MakeError(ErrorCode::kCorrupt, "backup {} is damaged before byte {}", path, ftell(file.get()));
    }
    const Result<std::vector<Change>> parsed = ParseChanges(*frame);
    if (!parsed) return ForwardError(parsed);
    std::string changes;
    for (const Change& change : *parsed) {
      const Result<std::string> value = SkipIssuedNumbers(change.key, change.value.value_or(""), now);
      if (!value) return ForwardError(value);
      AppendChange(change.key, *value, changes);
      has_disk |= change.key.starts_with(MakeKey(Table::kDisk));
      has_group |= change.key.starts_with(MakeKey(Table::kGroup));
    }
    FAIRFS_RETURN_IF_ERROR(
        RunUntilComplete<void>(loop, [&](auto done) { store.Write(std::move(changes), std::move(done)); }));
  }
}

}  // namespace

Result<uint64_t> BackUpMetadata(const ClusterConfig& config, const std::string& path) {
  FAIRFS_RETURN_IF_ERROR(CheckReplaceable(path));
  const Result<TransportOptions> transport_options = LoadClientTransportOptions(config.security);
  if (!transport_options) return ForwardError(transport_options);
  std::string temporary_path = path + ".XXXXXX";
  const File file = CreateTemporaryFile(temporary_path);
  if (!file) return MakeSystemError(errno, "cannot create " + path);
  Result<void> written = BackupWriter(config, *transport_options, path).WriteBackup(file.get());
  if (written) written = RenameDurably(temporary_path, path);
  if (written) return ftell(file.get());
  unlink(temporary_path.c_str());
  return ForwardError(written);
}

Result<void> RestoreMetadata(const ClusterConfig& config, uint32_t index, const std::string& path) {
  FAIRFS_RETURN_IF_ERROR(ValidateMetadataServerIndex(config, index));
  const std::string& directory = config.metadata_servers[index].directory;
  const Result<ServerIdentity> identity = LoadServerIdentity(config.security, ServerKind::kMetadata);
  if (!identity) return ForwardError(identity);
  const std::unique_ptr<EventLoop> loop = EventLoop::Create();
  const std::unique_ptr<ConsensusLog> log =
      CreateEtcdLog(*loop, config.ListEtcdAddresses(), config.name, identity->key);
  const Result<LogPage> page =
      RunWithRetries<LogPage>(*loop, [&](auto done) { log->Read(0, std::move(done)); });
  if (!page) return ForwardError(page);
  if (page->head.index != 0) {
    return MakeError(ErrorCode::kNotEmpty, "etcd already holds {} log entries of cluster '{}'",
                     page->head.index, config.name);
  }
  const auto opened = OpenRocksDbStore(*loop, directory);
  if (!opened) return ForwardError(opened);
  KeyValueStore& store = **opened;
  const Result<std::optional<std::string>> old_position = store.Get(kAppliedPositionKey);
  if (!old_position) return ForwardError(old_position);
  if (*old_position) return MakeError(ErrorCode::kNotEmpty, "directory {} already holds metadata", directory);
  FAIRFS_RETURN_IF_ERROR(LoadBackup(*loop, store, path));

  const LogHead head{.log_id = loop->GenerateRandom() | 1, .index = 1, .term = loop->GenerateRandom()};
  std::string changes;
  AppendChange(kAppliedPositionKey, Encode(AppliedPosition{.log_id = head.log_id, .index = 1}), changes);
  FAIRFS_RETURN_IF_ERROR(
      RunUntilComplete<void>(*loop, [&](auto done) { store.Write(changes, std::move(done)); }));
  FAIRFS_RETURN_IF_ERROR(RunUntilComplete<void>(*loop, [&](auto done) { store.Flush(std::move(done)); }));
  // Entry 1 stands for the backup. It is invalid, so no server can replay it in place of copying the state.
  const Result<bool> is_appended =
      RunWithRetries<bool>(*loop, [&](auto done) { log->Append(LogHead(), head, "", std::move(done)); });
  if (!is_appended) return ForwardError(is_appended);
  if (!*is_appended)
    return MakeError(ErrorCode::kNotEmpty, "a metadata server started a log during the restore");
  return RunWithRetries<void>(*loop, [&](auto done) { log->Trim(1, std::move(done)); });
}

}  // namespace fairfs
