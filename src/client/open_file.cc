#include "client/open_file.h"

#include "client/access_pattern.h"
#include "client/access_recorder.h"
#include "client/appending.h"
#include "client/locking.h"
#include "client/transfer.h"
#include "common/concurrent_loop.h"

namespace fairfs {
namespace {

constexpr size_t kMinParallelHandleCount = 8;

// A layout that is allocated early cannot avoid a disk that fails before it is written.
// So the distance is this, or what a writer to flash covers in the time of a few commits of the metadata log.
constexpr uint64_t kLayoutPrefetchDistance = 32 * kMiB;
constexpr Duration kLayoutPrefetchTime = 50ms;
constexpr uint64_t kMaxPrefetchedSegmentCount = 2;

constexpr size_t kMaxExtentCount = 1 << 20;

// Whether `lock` releases or downgrades a lock of its owner that has `mode`.
bool EndsLock(const SharedFile& file, const FileLock& lock, LockMode mode) {
  const auto is_ended = [&](const FileLock& held) {
    return held.mode == mode && held.kind == lock.kind && held.owner == lock.owner && held.begin < lock.end &&
           lock.begin < held.end;
  };
  return lock.mode != LockMode::kExclusive && lock.mode != mode &&
         std::ranges::any_of(file.lock_holders, [&](const auto& holder) {
           return std::ranges::any_of(holder->locks(), is_ended);
         });
}

// Waits for the buffered writes of the locked file. A lock can guard other files, so its end also waits for
// the buffered writes and the announcements of those that its user has open for writing; with a shared lock,
// only in the same job.
void WaitForGuardedWrites(const HandleAccess& access, const FileLock& lock, const Deadline& deadline,
                          Callback<void> done) {
  const ClientContext& context = access.file->context;
  if (!context.has_buffered_writes) return done({});
  const bool is_exclusive = EndsLock(*access.file, lock, LockMode::kExclusive);
  if (!is_exclusive && !EndsLock(*access.file, lock, LockMode::kShared))
    return WaitForBufferedWrites(access.file, deadline, std::move(done));
  const auto is_guarded = [&](const HandleState& writer) {
    return writer.caller().credentials.uid == access.handle->caller().credentials.uid &&
           (is_exclusive || writer.capability().job == access.handle->capability().job);
  };
  std::vector<std::shared_ptr<SharedFile>> files = {access.file};
  for (const auto& [id, file] : context.open_files) {
    if (file != access.file && (!file->write_behind.IsEmpty() || !file->write_lease->IsAnnounced()) &&
        file->write_lease->HasHandle(is_guarded))
      files.push_back(file);
  }
  RunConcurrentLoop(
      files.size(), files.size(),
      [files, deadline](size_t index, Callback<void> stored) {
        if (index == 0) return WaitForBufferedWrites(files.front(), deadline, std::move(stored));
        WaitForBufferedWrites(
            files[index], deadline,
            [lease = files[index]->write_lease, deadline,
             stored = std::move(stored)](Result<void> flushed) mutable {
              if (!flushed) return stored(std::move(flushed));
              lease->WaitForAnnouncement(
                  deadline, [deadline, stored = std::move(stored)](const Result<void>& announced) mutable {
                    // That file's Sync reports a refused announcement.
                    if (announced || announced.error().code != ErrorCode::kOutcomeUnknown) return stored({});
                    stored(deadline.MakeExpiryError(false, "waiting for other clients to drop their caches"));
                  });
            });
      },
      std::move(done));
}

class OpenFile final : public FileHandle, public std::enable_shared_from_this<OpenFile> {
 public:
  OpenFile(HandleAccess access, const OpenRequest& request, const OpenReply& reply,
           uint64_t contents_grant_number, uint64_t write_behind_bytes,
           std::shared_ptr<BufferGrant> buffer_grant)
      : access_(std::move(access)),
        context_(access_.file->context),
        attributes_(reply.file.attributes),
        is_created_(reply.is_created),
        directory_attributes_(reply.directory),
        contents_grant_number_(contents_grant_number),
        write_behind_setting_(reply.write_behind_bytes),
        write_behind_bytes_(write_behind_bytes),
        buffer_grant_(std::move(buffer_grant)),
        earlier_failure_count_(access_.file->write_behind.failure_count()),
        session_key_(context_.session.AddHandle(access_.handle)),
        access_recorder_(context_, request, reply) {
    access_.handle->SetWillPrepareWrite(access_recorder_.MustPrepareWrite(/*end=*/0));
  }

  const FileAttributes& GetAttributes() const override { return attributes_; }
  bool IsCreated() const override { return is_created_; }
  JobId GetJob() const override { return access_.handle->capability().job; }
  void ChangeJob(std::string job) override { access_.handle->ChangeJob(std::move(job)); }
  const std::optional<FileAttributes>& GetDirectoryAttributes() const override {
    return directory_attributes_;
  }
  std::optional<uint64_t> GetWriteBehindSetting() const override { return write_behind_setting_; }
  void SetWriteBehindBytes(uint64_t byte_count) override { write_behind_bytes_ = byte_count; }
  bool HasBufferedWrites() const override { return !access_.file->write_behind.IsEmpty(); }
  std::optional<Error> GetBufferedWriteError() const override {
    const WriteBehindBuffer& buffer = access_.file->write_behind;
    return buffer.failure_count() == earlier_failure_count_ ? std::nullopt : buffer.last_error();
  }
  FileStatistics GetStatistics() const override { return access_.handle->source().statistics; }

  void DiscardModificationTime() override { access_.handle->DiscardModificationTime(); }
  void RecordReuse(const FileAttributes& attributes) override {
    access_recorder_.RecordAttributes(attributes);
  }
  void RecordRead() override { access_recorder_.RecordRead(*access_.handle); }

  void Read(uint64_t offset, std::span<char> data, const CallOptions& options,
            Callback<size_t> done) override {
    if (CheckAccess(access_.handle->is_readable())) RecordRead();
    Prefetch(offset, data, options,
             VerifyLocksAfter(/*is_write=*/false, MakeDeadline(options), std::move(done)));
  }

  void Prefetch(uint64_t offset, std::span<char> data, const CallOptions& options,
                Callback<size_t> done) override {
    const ReadExtent extent{offset, data};
    ReadExtents({&extent, 1}, options, [done = std::move(done)](Result<std::vector<size_t>> lengths) mutable {
      done(lengths ? Result<size_t>(lengths->front()) : ForwardError(lengths));
    });
  }

  void ReadList(std::span<const ReadExtent> extents, const CallOptions& options,
                Callback<std::vector<size_t>> done) override {
    if (CheckAccess(access_.handle->is_readable())) RecordRead();
    ReadExtents(extents, options,
                VerifyLocksAfter(/*is_write=*/false, MakeDeadline(options), std::move(done)));
  }

  void ReadExtents(std::span<const ReadExtent> extents, const CallOptions& options,
                   Callback<std::vector<size_t>> done) {
    const Result<void> checked = CheckAccess(access_.handle->is_readable(), "reading", extents.size());
    if (!checked) return context_.PostResult(std::move(done), ForwardError(checked));
    const uint64_t max_size = GetMaxFileSize(*access_.file);
    const auto is_in_range = [&](const ReadExtent& extent) {
      return extent.data.size() <= max_size - std::min(extent.offset, max_size);
    };
    if (access_.file->write_behind.IsEmpty() && std::ranges::all_of(extents, is_in_range)) {
      return SubmitRead(extents, MakeDeadline(options), TrackOperation(std::move(done)));
    }
    std::vector<ReadExtent> clipped(extents.begin(), extents.end());
    for (ReadExtent& extent : clipped) {
      if (!is_in_range(extent)) extent.data = extent.data.first(max_size - std::min(extent.offset, max_size));
    }
    const auto is_buffered = [this](const ReadExtent& extent) {
      return access_.file->write_behind.Overlaps({extent.offset, extent.offset + extent.data.size()});
    };
    const Deadline deadline = MakeDeadline(options);
    done = TrackOperation(std::move(done));
    // The check takes time in proportion to the buffer, so a list skips it.
    if (clipped.size() != 1 || is_buffered(clipped.front()))
      return ReadAfterBufferedWrites(std::move(clipped), deadline, std::move(done));
    SubmitRead(
        clipped, deadline,
        [this, clipped, deadline, done = std::move(done)](Result<std::vector<size_t>> lengths) mutable {
          if (!lengths || lengths->front() == clipped.front().data.size()) return done(std::move(lengths));
          // A buffered write at a higher offset may have extended the file.
          ReadAfterBufferedWrites(std::move(clipped), deadline, std::move(done));
        });
  }

  void ReadAfterBufferedWrites(std::vector<ReadExtent> extents, const Deadline& deadline,
                               Callback<std::vector<size_t>> done) {
    WaitForBufferedWrites(access_.file, deadline,
                          [this, extents = std::move(extents), deadline,
                           done = std::move(done)](const Result<void>& flushed) mutable {
                            flushed ? SubmitRead(extents, deadline, std::move(done))
                                    : done(ForwardError(flushed));
                          });
  }

  void Write(uint64_t offset, std::span<const char> data, const CallOptions& options,
             Callback<void> done) override {
    const WriteExtent extent{offset, data};
    WriteList({&extent, 1}, options, std::move(done));
  }

  void WriteWithPrefix(uint64_t offset, std::span<const char> data, const CallOptions& options,
                       std::shared_ptr<ByteRange> prefix, Callback<void> done) override {
    const WriteExtent extent{offset, data};
    SubmitWrite({&extent, 1}, /*is_write_back=*/false, options, std::move(done), /*condition=*/std::nullopt,
                std::move(prefix));
  }

  void WriteList(std::span<const WriteExtent> extents, const CallOptions& options,
                 Callback<void> done) override {
    SubmitWrite(extents, /*is_write_back=*/false, options, std::move(done));
  }

  void WriteBack(std::span<const WriteExtent> extents, std::optional<WriteCondition> condition,
                 const CallOptions& options, Callback<void> done) override {
    SubmitWrite(extents, /*is_write_back=*/true, options, std::move(done), std::move(condition));
  }

  void WaitForAnnouncement(const CallOptions& options, Callback<void> done) override {
    access_.file->write_lease->WaitForAnnouncement(
        MakeDeadline(options), [&context = context_, done = std::move(done)](Result<void> announced) mutable {
          context.PostResult(std::move(done), std::move(announced));
        });
  }

  void QueryVersionLimits(std::span<const ByteRange> ranges, const CallOptions& options,
                          Callback<std::vector<VersionLimit>> done) override {
    if (const Result<void> checked = CheckAccess(); !checked)
      return context_.PostResult(std::move(done), ForwardError(checked));
    done = [layouts = access_.file->layouts,
            done = std::move(done)](Result<std::vector<VersionLimit>> limits) mutable {
      if (!limits) return done(std::move(limits));
      for (VersionLimit& limit : *limits) {
        if (limit.generation == layouts->generation())
          limit.zero_truncation_count = layouts->zero_truncation_count();
      }
      done(std::move(limits));
    };
    StartVersionQuery(access_, ranges, MakeDeadline(options), TrackOperation(std::move(done)));
  }

  uint64_t GetContentsGrantNumber() const override { return contents_grant_number_; }

  void AcquireContentsLease(LeaseEpoch epoch, bool is_optional, const CallOptions& options,
                            Callback<LeaseGrant> done) override {
    access_.handle->CallWithHandle(
        AcquireLeaseRequest{.file = access_.handle->file(), .epoch = epoch, .is_optional = is_optional},
        MakeDeadline(options), std::move(done));
  }

  void AcquirePageLease(bool is_exclusive, Callback<void> done) override {
    access_.file->access_lease->AcquirePages(access_.handle, is_exclusive, std::move(done));
  }

  void SubmitWrite(std::span<const WriteExtent> extents, bool is_write_back, const CallOptions& options,
                   Callback<void> done, std::optional<WriteCondition> condition = std::nullopt,
                   std::shared_ptr<ByteRange> prefix = nullptr) {
    Result<void> checked = CheckWriteAccess(extents.size());
    uint64_t byte_count = 0;
    uint64_t end = 0;
    for (const WriteExtent& extent : extents) {
      if (!extent.data.empty()) end = std::max(end, extent.offset + extent.data.size());
      if (checked) checked = CheckWriteRange(*access_.file, extent.offset, extent.data.size());
      byte_count += extent.data.size();
    }
    if (!checked) return context_.PostResult(std::move(done), checked);
    const bool needs_access = byte_count != 0 && !(condition && condition->is_dirty_page);
    const bool must_prepare = byte_count != 0 && access_recorder_.MustPrepareWrite(end);
    const bool is_ready = !must_prepare && (!needs_access || access_.file->access_lease->MayWrite());
    WriteBehindBuffer& buffer = access_.file->write_behind;
    if (is_ready && byte_count != 0 && byte_count <= write_behind_bytes_ && !is_write_back &&
        (buffer_grant_ ? buffer_grant_->AdmitWrite() : !context_.options.needs_buffer_grants)) {
      access_.handle->RecordBufferedWrite();
      context_.has_buffered_writes = true;
      buffer.Write(access_.file, access_.handle, buffer_grant_, extents, write_behind_bytes_,
                   MakeDeadline(options), TrackOperation(std::move(done)));
    } else if (is_ready && buffer.IsEmpty()) {
      const Deadline deadline = MakeDeadline(options);
      StartWrite(access_, extents, deadline,
                 TrackWrite(is_write_back, deadline, TrackOperation(std::move(done))), std::move(condition),
                 /*may_be_paced=*/true, std::move(prefix));
    } else {
      const auto start = [this, is_write_back, condition, prefix,
                          copy = std::vector(extents.begin(), extents.end())](const Deadline& deadline,
                                                                              auto tracked) {
        StartWrite(access_, copy, deadline, TrackWrite(is_write_back, deadline, std::move(tracked)),
                   condition, /*may_be_paced=*/true, prefix);
      };
      if (byte_count == 0) return RunAfterBufferedWrites(options, std::move(done), start);
      RunPreparedWrite(end, options, std::move(done), start, needs_access);
      if (must_prepare) return;
    }
    if (byte_count == 0) return;
    const uint64_t length = extents.back().data.size();
    PrefetchLayouts(extents.back().offset, write_pattern_.RecordAccess(extents.back().offset, length),
                    length);
  }

  void AppendWithPrefix(std::span<const char> data, const CallOptions& options,
                        std::shared_ptr<ByteRange> prefix, Callback<uint64_t> done) override {
    const Result<void> checked = CheckWriteAccess();
    if (!checked) return context_.PostResult(std::move(done), ForwardError(checked));
    RunPreparedWrite(/*end=*/UINT64_MAX, options, std::move(done),
                     [this, data, prefix = std::move(prefix)](const Deadline& deadline, auto tracked) {
                       StartAppend(access_, data, prefix, deadline,
                                   TrackWrite(/*is_write_back=*/false, deadline, std::move(tracked)),
                                   TrackAppendLock());
                     });
  }

  void WritePossibleAppend(const PossibleAppend& write, const CallOptions& options,
                           Callback<void> done) override {
    const uint64_t offset = write.extent.offset;
    const uint64_t length = write.extent.data.size();
    Result<void> checked = CheckWriteAccess();
    if (checked) checked = CheckWriteRange(*access_.file, offset, length);
    if (!checked) return context_.PostResult(std::move(done), checked);
    RunPreparedWrite(offset + length, options, std::move(done),
                     [this, write](const Deadline& deadline, auto tracked) {
                       StartPossibleAppend(access_, write, deadline,
                                           TrackWrite(/*is_write_back=*/false, deadline, std::move(tracked)),
                                           TrackAppendLock());
                     });
    PrefetchLayouts(offset, write_pattern_.RecordAccess(offset, length), length);
  }

  void Stat(const CallOptions& options, Callback<FileAttributes> done) override {
    if (const Result<void> checked = CheckAccess(); !checked) {
      return context_.PostResult(std::move(done), ForwardError(checked));
    }
    RunAfterBufferedWrites(options, std::move(done), [this](const Deadline& deadline, auto tracked) {
      access_.file->sizes->Query(*access_.handle, deadline,
                                 [done = std::move(tracked)](Result<SizeSnapshot> size) mutable {
                                   done(size ? Result<FileAttributes>(size->attributes) : ForwardError(size));
                                 });
    });
  }

  void Truncate(uint64_t size, bool grow_only, const CallOptions& options,
                Callback<FileAttributes> done) override {
    Result<void> checked = CheckWriteAccess();
    if (checked) checked = CheckWriteRange(*access_.file, size, 0);
    if (!checked) return context_.PostResult(std::move(done), ForwardError(checked));
    const TruncateRequest request{
        .path = {.base = access_.handle->file()}, .size = size, .grow_only = grow_only};
    RunAfterBufferedWrites(options, std::move(done),
                           [this, request, loss_count = access_.handle->lock_loss_count()](
                               const Deadline& deadline, auto tracked) {
                             if (const Result<void> held = access_.handle->CheckLocks(loss_count); !held)
                               return tracked(ForwardError(held));
                             SendTruncation(request, deadline, std::move(tracked));
                           });
  }

  void PrepareWrite(uint64_t end, const Deadline& deadline, Callback<void> done) {
    access_recorder_.PrepareWrite(
        *access_.handle, end, deadline,
        [this, end, deadline, done = std::move(done)](Result<void> prepared) mutable {
          if (prepared || prepared.error().code != ErrorCode::kQuotaExceeded)
            return done(std::move(prepared));
          access_.file->sizes->Query(
              *access_.handle, deadline,
              [this, end, deadline, prepared, done = std::move(done)](Result<SizeSnapshot> size) mutable {
                if (!size) return done(ForwardError(size));
                if (size->attributes.size < end) return done(std::move(prepared));
                access_recorder_.RecordSize(size->attributes.size);
                access_recorder_.PrepareWrite(*access_.handle, end, deadline, std::move(done));
              });
        });
  }

  void SendTruncation(TruncateRequest request, const Deadline& deadline, Callback<FileAttributes> done) {
    auto finish = [this, request, deadline, done = std::move(done)](Result<TruncateReply> reply) mutable {
      if (reply) {
        access_.file->layouts->ObserveGeneration(reply->generation);
        prefetched_index_ = 0;
        return done(reply->attributes);
      }
      if (!request.MayNeedKnownSize(reply.error())) return done(ForwardError(reply));
      access_.file->sizes->Query(
          *access_.handle, deadline,
          [this, request, deadline, done = std::move(done)](Result<SizeSnapshot> size) mutable {
            if (!size) return done(ForwardError(size));
            if (const Result<void> held = access_.handle->CheckLocks(access_.handle->lock_loss_count());
                !held)
              return done(ForwardError(held));
            request.known_size = size->attributes.size;
            SendTruncation(std::move(request), deadline, std::move(done));
          });
    };
    access_.handle->CallWithHandle(
        request, deadline,
        [this, request, deadline, finish = std::move(finish)](Result<TruncateReply> reply) mutable {
          if (reply || !request.grow_only || reply.error().code != ErrorCode::kWouldBlock)
            return finish(std::move(reply));
          // The extension may write a byte.
          WaitForAccessBefore(deadline, [this, request, deadline,
                                         finish = std::move(finish)](const Result<void>& granted) mutable {
            if (!granted) return finish(ForwardError(granted));
            StartExtension(access_, request, deadline,
                           TrackWrite<TruncateReply>(/*is_write_back=*/false, deadline, std::move(finish)),
                           TrackAppendLock());
          })({});
        });
  }

  // A Close waits for the returned task, because an append lock and its writes outlast their caller's
  // callback.
  Task TrackAppendLock() {
    return [self = shared_from_this(), sequence = operations_.Allocate()] { self->EndOperation(sequence); };
  }

  void Sync(const CallOptions& options, Callback<void> done) override {
    if (const Result<void> checked = CheckAccess(); !checked)
      return context_.PostResult(std::move(done), checked);
    const Deadline deadline = MakeDeadline(options);
    // The error is taken only if the caller is still waiting, so that a Sync that times out loses none.
    Callback<void> report = [this, self = shared_from_this(), deadline,
                             done = std::move(done)](Result<void> drained) mutable {
      const Result<void> written = drained ? access_.handle->TakeDeferredError() : drained;
      if (!written) return context_.PostResult(std::move(done), written);
      // A report that reopens the handle may find that earlier writes are lost.
      access_.handle->SendReport(
          access_.file->write_lease->HasWritesInFlight(), deadline,
          [handle = access_.handle, done = std::move(done)](Result<void> reported) mutable {
            done(reported ? handle->TakeDeferredError() : std::move(reported));
          });
    };
    report = context_.deadlines.Guard(deadline, true, "waiting for earlier writes", std::move(report));
    RunWhenDrained([report = std::move(report)]() mutable { report({}); });
  }

  bool AreLocksCurrent() const override { return access_.handle->AreLocksCurrent(); }

  void VerifyLocks(const CallOptions& options, Callback<void> done) override {
    access_.handle->VerifyLocks(access_.handle->lock_loss_count(), MakeDeadline(options), std::move(done));
  }

  void AddWriter(const RequestContext& writer, const CallOptions& options, Callback<void> done) override {
    access_.handle->AddWriter(writer);
    access_.handle->Confirm(/*generation=*/0, MakeDeadline(options), std::move(done));
  }

  void AddDependentUid(uint32_t uid) override { access_.handle->AddDependentUid(uid); }
  const std::set<uint32_t>& GetDependentUids() const override { return access_.handle->dependent_uids(); }

  bool HasLock(const LockFilter& is_owned) const override {
    return std::ranges::any_of(access_.handle->locks(), std::cref(is_owned));
  }

  void VerifyOwnerLocks(LockFilter is_owned, bool adopts_locks, const CallOptions& options,
                        Callback<void> done) override {
    if (access_.file->lock_holders.empty()) return done({});
    VerifyLocksOfOtherHandles(access_, std::move(is_owned), adopts_locks, MakeDeadline(options),
                              std::move(done));
  }

  void RecoverLocks(LockKind kind, uint64_t owner) override { RecoverFileLocks(access_, kind, owner); }

  void SetLock(const FileLock& lock, bool wait, const CallOptions& options, Callback<void> done) override {
    if (const Result<void> checked = CheckAccess(); !checked)
      return context_.PostResult(std::move(done), checked);
    // The next holder of the lock must see this one's writes. A wait for a lock must not delay a Sync, so
    // it is not a tracked operation.
    const Deadline deadline = MakeDeadline(options);
    WaitForGuardedWrites(
        access_, lock, deadline,
        [access = access_, lock, wait, deadline, done = std::move(done)](Result<void> flushed) mutable {
          if (!flushed) return done(std::move(flushed));
          access.file->write_lease->WaitForAnnouncement(deadline, [access, lock, wait, deadline,
                                                                   done = std::move(done)](
                                                                      Result<void> announced) mutable {
            if (!announced && announced.error().code == ErrorCode::kOutcomeUnknown)
              return done(deadline.MakeExpiryError(false, "waiting for other clients to drop their caches"));
            // Sync reports a refused announcement, which must not keep the lock held.
            if (!announced && (lock.mode != LockMode::kUnlocked ||
                               ClassifyError(announced.error().code) != ErrorClass::kPermanent)) {
              return done(std::move(announced));
            }
            SetFileLock(access, lock, wait, deadline, std::move(done));
          });
        });
  }

  void TestLock(const FileLock& lock, const CallOptions& options,
                Callback<std::optional<FileLock>> done) override {
    if (const Result<void> checked = CheckAccess(); !checked) {
      return context_.PostResult(std::move(done), ForwardError(checked));
    }
    TestFileLock(access_, lock, MakeDeadline(options), std::move(done));
  }

  SavedHandle Save() const override {
    SavedHandle saved = access_.handle->Save();
    saved.keeps_access_time = access_recorder_.KeepsAccessTime();
    saved.view.attributes = attributes_;
    saved.view.attributes.size = 0;
    saved.view.generation = access_.file->layouts->generation();
    saved.view.segment_size = access_.file->layouts->segment_size();
    saved.write_behind_bytes = write_behind_bytes_;
    saved.buffer_grant_number = buffer_grant_ ? buffer_grant_->number() : 0;
    return saved;
  }

  void CloseAndUnlock(std::vector<FileLock> unlocks, const CallOptions& options,
                      Callback<void> done) override {
    if (const Result<void> checked = CheckAccess(); !checked)
      return context_.PostResult(std::move(done), checked);
    is_closing_ = true;
    done = context_.deadlines.Guard(MakeDeadline(options), true, "closing the file", std::move(done));
    // A closed handle gets no further lock, and the next holder sees its writes.
    for (const FileLock& unlock : unlocks) {
      done = [access = access_, unlock, done = std::move(done)](Result<void> closed) mutable {
        SetFileLock(access, unlock, /*wait=*/false, {},
                    [closed = std::move(closed), done = std::move(done)](Result<void> unlocked) mutable {
                      done(closed ? std::move(unlocked) : std::move(closed));
                    });
      };
    }
    RunWhenDrained([this, done = std::move(done)]() mutable {
      HandleState& handle = *access_.handle;
      context_.session.RemoveHandle(session_key_);
      if (buffer_grant_) access_.file->write_behind.RemoveGrant(buffer_grant_);
      access_.file->log_order_reader->RemoveHandle(handle);
      access_.file->chunk_prefetcher.RemoveHandle(handle);
      std::erase(access_.file->lock_holders, access_.handle);
      if (handle.is_writable()) access_.file->write_lease->RemoveHandle(handle);
      if (--access_.file->handle_count == 0) {
        access_.file->base_lease.Release();
        context_.open_files.erase(handle.file());
      }
      if (!handle.is_writable()) {
        handle.Close([](Result<void>) {});
        return context_.PostResult(std::move(done), {});
      }
      handle.Close([state = access_.handle, done = std::move(done)](Result<void> closed) mutable {
        Result<void> written = state->TakeDeferredError();
        done(written ? std::move(closed) : std::move(written));
      });
    });
  }

 private:
  Deadline MakeDeadline(const CallOptions& options) const { return context_.metadata.MakeDeadline(options); }

  Result<void> CheckAccess(bool is_permitted = true, std::string_view purpose = "",
                           size_t extent_count = 0) const {
    if (is_closing_) return MakeError(ErrorCode::kInvalidArgument, "file {} is closed", attributes_.inode);
    if (!is_permitted) {
      return MakeError(ErrorCode::kPermissionDenied, "file {} is not open for {}", attributes_.inode,
                       purpose);
    }
    if (extent_count <= kMaxExtentCount) return {};
    return MakeError(ErrorCode::kLimitExceeded, "extent count {} exceeds {}", extent_count, kMaxExtentCount);
  }

  Result<void> CheckWriteAccess(size_t extent_count = 0) const {
    FAIRFS_RETURN_IF_ERROR(CheckAccess(access_.handle->is_writable(), "writing", extent_count));
    return access_.handle->CheckLocks(access_.handle->lock_loss_count());
  }

  // Makes an operation that starts now fail unless the handle's locks last until its end.
  template <typename T>
  Callback<T> VerifyLocksAfter(bool is_write, const Deadline& deadline, Callback<T> done) {
    const std::shared_ptr<HandleState>& handle = access_.handle;
    if (!handle->HasLocks() && handle->AreLocksCurrent()) return done;
    return [handle, is_write, deadline, loss_count = handle->lock_loss_count(),
            done = std::move(done)](Result<T> result) mutable {
      if (!result) return done(std::move(result));
      handle->VerifyLocks(loss_count, deadline,
                          [is_write, result, done = std::move(done)](Result<void> verified) mutable {
                            if (verified) return done(std::move(result));
                            if (is_write && ClassifyError(verified.error().code) == ErrorClass::kRetryable)
                              verified.error().code = ErrorCode::kOutcomeUnknown;
                            done(ForwardError(verified));
                          });
    };
  }

  // Makes Sync and Close wait until the returned callback has run, and keeps this handle alive until then.
  template <typename T>
  Callback<T> TrackOperation(Callback<T> done) {
    return [self = shared_from_this(), sequence = operations_.Allocate(),
            done = std::move(done)](Result<T> result) mutable {
      done(std::move(result));
      self->EndOperation(sequence);
    };
  }

  // Returns the callback of a write that starts now. It acknowledges once other clients' caches are current.
  template <typename T>
  Callback<T> TrackWrite(bool is_write_back, const Deadline& deadline, Callback<T> done) {
    WriteLease& lease = *access_.file->write_lease;
    done = VerifyLocksAfter(/*is_write=*/true, deadline, std::move(done));
    return [&lease, is_write_back, deadline, sequence = lease.BeginWrite(),
            done = std::move(done)](Result<T> result) mutable {
      lease.EndWrite(sequence);
      if (!result || is_write_back || lease.IsAnnounced()) return done(std::move(result));
      lease.WaitForAnnouncement(deadline, [result, done = std::move(done)](Result<void> announced) mutable {
        done(announced ? std::move(result) : ForwardError(announced));
      });
    };
  }

  void EndOperation(uint64_t sequence) {
    operations_.Complete(sequence);
    while (!barriers_.empty() && barriers_.front().first <= operations_.completed_below()) {
      Task task = std::move(barriers_.front().second);
      barriers_.pop_front();
      access_.file->write_behind.Flush(
          access_.file, [self = shared_from_this(), task = std::move(task)]() mutable {
            if (!self->access_.handle->is_writable()) return task();
            self->access_.file->write_lease->WaitForAnnouncement(
                {}, [self, task = std::move(task)](Result<void> announced) mutable {
                  HandleState& handle = *self->access_.handle;
                  if (!announced && handle.HasUnreportedWrites())
                    handle.RecordDeferredError(announced.error());
                  task();
                });
          });
    }
  }

  // Runs `task` once the operations that have been started, and their buffered writes, have ended and are
  // announced. Keeps this handle alive until then; a `task` that owned it would form a reference cycle.
  void RunWhenDrained(Task task) {
    barriers_.emplace_back(operations_.next_sequence(), std::move(task));
    EndOperation(operations_.Allocate());
  }

  // Calls `start(deadline, done)` as a tracked operation that sees this client's buffered writes.
  template <typename T, typename Start>
  void RunAfterBufferedWrites(const CallOptions& options, Callback<T> done, Start start) {
    const Deadline deadline = MakeDeadline(options);
    WaitForBufferedWrites(access_.file, deadline,
                          [deadline, start = std::move(start),
                           done = TrackOperation(std::move(done))](Result<void> flushed) mutable {
                            if (!flushed) return done(ForwardError(flushed));
                            start(deadline, std::move(done));
                          });
  }

  // As RunAfterBufferedWrites, but also waits until the set-id bits have been cleared and, with
  // `needs_access`, until no other client has pages.
  template <typename T, typename Start>
  void RunPreparedWrite(uint64_t end, const CallOptions& options, Callback<T> done, Start start,
                        bool needs_access = true) {
    RunAfterBufferedWrites(
        options, std::move(done), [=, this](const Deadline& deadline, Callback<T> tracked) {
          Callback<void> run = [start, deadline,
                                tracked = std::move(tracked)](const Result<void>& prepared) mutable {
            prepared ? start(deadline, std::move(tracked)) : tracked(ForwardError(prepared));
          };
          if (needs_access) run = WaitForAccessBefore(deadline, std::move(run));
          access_recorder_.MustPrepareWrite(end) ? PrepareWrite(end, deadline, std::move(run)) : run({});
        });
  }

  // Returns a callback that passes a success on to `done` once a write may be sent.
  Callback<void> WaitForAccessBefore(const Deadline& deadline, Callback<void> done) {
    return [this, deadline, done = std::move(done)](const Result<void>& prepared) mutable {
      AccessLease& lease = *access_.file->access_lease;
      if (!prepared || lease.MayWrite()) return done(prepared);
      // The wait can outlast the locks under which the write began.
      lease.WaitUntilWritable(access_.handle, deadline,
                              [handle = access_.handle, loss_count = access_.handle->lock_loss_count(),
                               done = std::move(done)](const Result<void>& granted) mutable {
                                done(granted ? handle->CheckLocks(loss_count) : granted);
                              });
    };
  }

  void SubmitRead(std::span<const ReadExtent> extents, Deadline deadline,
                  Callback<std::vector<size_t>> done) {
    const ReadExtent last = extents.empty() ? ReadExtent{} : extents.back();
    const uint64_t stride = read_pattern_.RecordAccess(last.offset, last.data.size());
    const bool is_streaming = stride != 0 || last.data.size() >= kMinStripeUnit;
    const bool is_read_ahead =
        extents.size() == 1 && !access_.handle->is_writable() && attributes_.is_size_exact &&
        access_.file->log_order_reader->TryRead(access_, last, attributes_.size, deadline, done);
    if (!is_read_ahead) StartRead(access_, extents, is_streaming, std::move(deadline), std::move(done));
    if (!last.data.empty()) PrefetchLayouts(last.offset, stride, /*write_size=*/0);
    access_.file->chunk_prefetcher.RecordReads(access_.handle, extents);
  }

  bool IsOnFlash(uint64_t offset) const {
    const LayoutCache& layouts = *access_.file->layouts;
    const StripeMap* stripes = layouts.FindLayout(GetSegmentIndex(offset, layouts.segment_size()));
    const ClusterMap& map = context_.map_cache.map();
    const GroupInfo* group = stripes == nullptr ? nullptr : map.FindGroup(stripes->GetGroup(offset));
    return group != nullptr && map.disks[group->members.front().disk.value].is_flash;
  }

  // Resolves the segment of the next access, and the one that a sequential stream is about to enter. That
  // distance starts small, so that a small file allocates no second segment.
  void PrefetchLayouts(uint64_t offset, uint64_t stride, uint64_t write_size) {
    if (stride == 0) return;
    LayoutCache& layouts = *access_.file->layouts;
    const uint64_t segment_length = layouts.segment_size().GetFullLength();
    uint64_t distance = std::min(segment_length / 2, kLayoutPrefetchDistance);
    if (write_size != 0) {
      const uint64_t advance =
          write_rate_.PredictAdvance(offset, context_.executor.GetTime(), kLayoutPrefetchTime);
      if (advance > distance && IsOnFlash(offset))
        distance = std::min(advance, kMaxPrefetchedSegmentCount * segment_length);
    }
    distance = std::max(stride, std::min(offset, distance));
    for (const uint64_t position : {offset + stride, offset + distance}) {
      const uint64_t index = GetSegmentIndex(position, layouts.segment_size());
      if (position >= GetMaxFileSize(*access_.file) || index <= prefetched_index_) continue;
      prefetched_index_ = index;
      layouts.Prefetch({access_.handle, static_cast<uint32_t>(index), write_size});
    }
  }

  const HandleAccess access_;
  ClientContext& context_;
  const FileAttributes attributes_;
  const bool is_created_;
  const std::optional<FileAttributes> directory_attributes_;
  const uint64_t contents_grant_number_;
  const std::optional<uint64_t> write_behind_setting_;
  uint64_t write_behind_bytes_;
  const std::shared_ptr<BufferGrant> buffer_grant_;  // May be null.
  const uint64_t earlier_failure_count_;
  const uint64_t session_key_;
  AccessRecorder access_recorder_;
  bool is_closing_ = false;
  SequenceWindow operations_;
  std::deque<std::pair<uint64_t, Task>> barriers_;  // Each waits for the operations below its sequence.
  AccessPattern read_pattern_;
  AccessPattern write_pattern_;
  OffsetRate write_rate_;
  uint64_t prefetched_index_ = 0;
};

}  // namespace

std::shared_ptr<FileHandle> CreateFileHandle(ClientContext& context, const OpenRequest& request,
                                             OpenReply reply, const LeaseTicket& ticket,
                                             uint64_t write_behind_bytes, const SavedHandle* saved) {
  const auto handle = std::make_shared<HandleState>(context, request, reply,
                                                    saved != nullptr ? TimePoint::min() : ticket.time,
                                                    saved != nullptr ? saved->report : WriteReport());
  std::shared_ptr<SharedFile>& file = context.open_files[handle->file()];
  if (!file) file = std::make_shared<SharedFile>(context, handle->file(), reply.file.segment_size);
  if (saved != nullptr) handle->RestoreState(*saved);
  if (handle->HasLocks()) file->lock_holders.push_back(handle);
  // A parallel job starts its I/O in a burst, which should not also have to set up every connection.
  const bool is_parallel = ++file->handle_count >= kMinParallelHandleCount;
  if (is_parallel) context.map_cache.ConnectToShards(Lane::kData);
  // Otherwise the first small read from each shard takes four round trips. See journal/scale.md.
  const bool has_full_stripe = std::ranges::any_of(reply.file.segments, [&](const SegmentLayout& layout) {
    return layout.targets.size() > 1 &&
           reply.file.attributes.size >= layout.targets.size() * layout.stripe_unit;
  });
  if (handle->is_readable() && (is_parallel || has_full_stripe))
    context.map_cache.ConnectToShards(Lane::kControl);
  if (handle->is_writable()) file->write_lease->AddHandle(handle, ticket, reply.lease);
  file->settled_size->Record(reply.file.generation, std::min(reply.file.attributes.size,
                                                             reply.file.append_floor.value_or(UINT64_MAX)));
  const bool has_contents_lease =
      reply.lease.has_contents &&
      context.leases.IsGrantCurrent(ticket, handle->file(), NoticeKind::kContentsChanged, reply.lease.number);
  std::shared_ptr<BufferGrant> buffer_grant;
  if (reply.buffer_grant_number != 0) {
    // A restored handle has no ticket.
    buffer_grant =
        std::make_shared<BufferGrant>(context, handle, reply.buffer_grant_number,
                                      ticket.time == TimePoint() ? std::nullopt : std::optional(ticket.time));
    file->write_behind.AddGrant(buffer_grant);
    if (context.leases.HasLaterNotice(ticket, handle->file(), NoticeKind::kRevokeBuffer))
      file->write_behind.RevokeGrants(file);
  }
  auto open_file = std::make_shared<OpenFile>(HandleAccess{file, handle}, request, reply,
                                              has_contents_lease ? reply.lease.number : 0, write_behind_bytes,
                                              std::move(buffer_grant));
  if (context.options.parent_map_cache != nullptr) return open_file;

  // Caching the remaining layouts now lets the handle work through an outage of the metadata servers.
  const uint64_t size = reply.file.attributes.size;
  const uint64_t last_index = GetSegmentIndex(size == 0 ? 0 : size - 1, reply.file.segment_size);
  file->layouts->InstallView(std::move(reply.file));
  if (last_index != 0) {
    file->layouts->Prefetch(
        {handle, static_cast<uint32_t>(std::min<uint64_t>(last_index, kMaxSegmentsPerRequest - 1))});
  }
  return open_file;
}

}  // namespace fairfs
