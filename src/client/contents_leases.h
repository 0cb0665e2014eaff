// The kContents leases under which a client reads ahead.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "client/client_core.h"
#include "common/lifetime.h"

namespace fairfs {

// The leases belong to a second session, so the leader also reports the changes that this client makes. That
// session exists from the first Acquire on, and polls the leader only while it has a lease.
class ContentsLeases final : private LeaseCache {
 public:
  // Holds the lease of one file until it is destroyed.
  class Lease {
   public:
    Lease(ContentsLeases& owner, std::shared_ptr<FileHandle> file, Task on_end);
    ~Lease();

    // True if the file has had no writer and no truncation since the lease was granted.
    bool IsValid() const { return on_end_ && owner_.core_->GetLeaseClient().IsValid(); }
    uint64_t GetFileSize() const { return file_->GetAttributes().size; }

   private:
    friend class ContentsLeases;

    ContentsLeases& owner_;
    const std::weak_ptr<bool> owner_token_;
    const std::shared_ptr<FileHandle> file_;
    Task on_end_;  // Null once the lease has ended.
  };

  ContentsLeases(Executor& executor, Transport& transport, ClientCoreOptions options,
                 ClusterMapCache& map_cache);

  // Fails if the file is open for writing, or already has a lease or a request here. `on_end` runs before a
  // change of the file is acknowledged, unless the lease has been destroyed.
  void Acquire(const RequestContext& caller, FileId file, Task on_end, Callback<std::unique_ptr<Lease>> done);
  // Ends the session, so that no writer waits for its leases to expire.
  void Close(const CallOptions& options, Task done);

 private:
  void HandleNotice(const LeaseNotice& notice, NoticeCallback done) override;
  void HandleRenewal(TimePoint) override {}
  void HandleExpiry(Task done) override;

  void EndLease(FileId file);
  void CloseFile(FileHandle& file);

  Executor& executor_;
  Transport& transport_;
  ClientCoreOptions options_;
  std::unique_ptr<ClientCore> core_;
  absl::flat_hash_map<FileId, Lease*> leases_;
  // The leader keeps one grant for each file, so the release of a second would end the first.
  absl::flat_hash_set<FileId> requested_files_;
  Lifetime lifetime_;
};

}  // namespace fairfs
