// The components that all operations of one client share.
#pragma once

#include <map>
#include <memory>

#include "client/base_reader.h"
#include "client/client_core.h"
#include "client/contents_leases.h"
#include "client/deadline_monitor.h"
#include "client/lease_client.h"
#include "client/session.h"
#include "client/stall_monitor.h"
#include "client/storage_client.h"

namespace fairfs {

struct SharedFile;

struct ClientContext {
  ClientContext(Executor& executor, Transport& transport, ClientCoreOptions core_options)
      : executor(executor),
        transport(transport),
        options(std::move(core_options)),
        deadlines(executor),
        metadata(executor, transport, options.metadata_addresses, options.timeout, options.saved_session,
                 options.shared_locks),
        own_map_cache(executor, transport, metadata),
        session(*this),
        leases(
            executor, transport, metadata, map_cache,
            [this](const LeaseNotice& notice, NoticeCallback done) {
              HandleWriteNotice(notice, std::move(done));
            },
            [this] { ReclaimWriteLeases(); }),
        // The sequence of writes starts again, so a continued session needs another id for them.
        storage(executor, transport, map_cache, leases,
                options.saved_session ? ClientId{executor.GenerateRandom()} : metadata.client_id()) {}

  void HandleWriteNotice(const LeaseNotice& notice, NoticeCallback done);
  void ReclaimWriteLeases();

  // The deadline of one round of work that several operations may wait for.
  Deadline MakeSharedDeadline() const { return {executor.GetTime() + 10s}; }

  template <typename T>
  void PostResult(Callback<T> done, std::type_identity_t<Result<T>> result) {
    executor.Post(
        [done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); });
  }

  Executor& executor;
  Transport& transport;
  const ClientCoreOptions options;
  DeadlineMonitor deadlines;
  MetadataClient metadata;
  ClusterMapCache own_map_cache;
  ClusterMapCache& map_cache =
      options.parent_map_cache != nullptr ? *options.parent_map_cache : own_map_cache;
  Session session;
  LeaseClient leases;
  StorageClient storage;
  // The data that read-ahead holds for all files. Its buffers may outlive this object.
  const std::shared_ptr<uint64_t> read_ahead_bytes = std::make_shared<uint64_t>();
  BaseReader bases{executor, transport, map_cache, storage, {read_ahead_bytes, options.max_read_ahead_bytes}};
  std::map<FileId, std::shared_ptr<SharedFile>> open_files;
  bool has_buffered_writes = false;  // At any time so far.
  StallMonitor buffered_transfers{options.timeout};
  bool is_stall_check_scheduled = false;
  // Destroyed first, so that the destruction of a file sends no request.
  ContentsLeases contents_leases{executor, transport, options, map_cache};
};

// Returns a callback that passes on only whether a request succeeded.
template <typename T>
Callback<T> DiscardValue(Callback<void> done) {
  return [done = std::move(done)](Result<T> result) mutable {
    done(result ? Result<void>() : ForwardError(result));
  };
}

}  // namespace fairfs
