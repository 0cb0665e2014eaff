// Which holders have leases on which files, and which replies wait for their notices. Exists for one term.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>

#include "common/clock_origin.h"
#include "metadata/access_lease_table.h"
#include "metadata/buffer_grants.h"
#include "metadata/lease_holders.h"
#include "metadata/operation.h"
#include "metadata/storage_contact.h"
#include "metadata/writer_fences.h"
#include "protocol/cluster_map.h"

namespace fairfs {

class FileLeaseTable final : private LeaseHolders::Observer {
 public:
  // `has_previous_sessions`: clients may hold kWrite leases of an earlier leader.
  FileLeaseTable(SpeculativeState& state, const ClusterMap& map, StorageContact& storage_contact,
                 bool has_previous_sessions);

  LeaseHolders& holders() { return holders_; }
  WriterFences& fences() { return fences_; }
  BufferGrantTable& buffer_grants() { return buffer_grants_; }
  // Answers every waiting request with `error`.
  void FailRequests(const Error& error);

  // These two bracket one execution of a client request. EndRequest returns the barrier that the reply must
  // wait for, or null. A retry of the mutation `id` gets the barrier of its first execution.
  void BeginRequest(RequestScope scope, const RequestId& id);
  std::shared_ptr<NoticeBarrier> EndRequest();

  Result<OpenReply> Execute(Operation& operation, const OpenRequest& request);
  Result<RemoveReply> Execute(Operation& operation, const RemoveRequest& request);
  Result<FileAttributes> Execute(Operation& operation, const SetAttributesRequest& request);
  Result<LeaseGrant> Execute(Operation& operation, const AcquireLeaseRequest& request);
  Result<EmptyReply> Execute(Operation& operation, const AcquireAccessRequest& request);
  Result<DrainWritesReply> Execute(Operation& operation, const DrainWritesRequest& request);
  Result<TestLockReply> Execute(Operation& operation, const TestLockRequest& request);
  Result<EmptyReply> Execute(Operation& operation, const CheckExecutionRequest& request);
  Result<LookUpReply> Execute(Operation& operation, const LookUpRequest& request);
  Result<LeasedListReply> Execute(Operation& operation, const LeasedListRequest& request);

 private:
  struct Lease {
    uint64_t grant_number = 0;
    uint64_t notice_sequence = 0;  // The last unacknowledged notice since the grant, or zero.
    bool is_revoked = false;       // A writer stays listed without its kWrite lease.
    uint32_t writer_count = 0;     // With kWrite: at most the number of the holder's writable handles.
  };

  // Addresses would make the order of notices differ between runs of one simulation.
  struct HolderOrder {
    bool operator()(const LeaseHolder* left, const LeaseHolder* right) const {
      return left->client < right->client;
    }
  };

  struct LeasedFile {
    size_t inode_digest = 0;
    size_t contents_digest = 0;
    uint32_t writer_count = 0;
    FileTime writer_loss_time;
    std::array<absl::btree_map<LeaseHolder*, Lease, HolderOrder>, kLeaseKindCount> leases;

    auto& operator[](LeaseKind kind) { return leases[static_cast<size_t>(kind)]; }
  };

  void HandleAcknowledgement(LeaseHolder& holder, const LeaseNotice& notice, bool is_retained) override;
  void HandleRelease(LeaseHolder& holder, const LeaseRelease& release) override;
  void HandleRemoval(LeaseHolder& holder) override;
  TimePoint GetLeaseLimit(const LeaseHolder& holder) override;
  bool IsWriter(LeaseHolder& holder, FileId file) override {
    return FindLease(holder, file, LeaseKind::kWrite) != nullptr;
  }

  // Sends the notices that the writes of a transaction require.
  void HandleWrites(const WriteSet& writes);
  // Makes a read of any inode that a change of names writes wait for the notices of all of them.
  void JoinRevocationBarriers(const WriteSet& writes);
  void HandleInodeWrite(FileId id, const std::optional<std::string>& value);
  // Delays a request that reads a changed inode while a holder may still serve the old one.
  void HandleRead(std::string_view key);
  // Exempts the requester's lease `grant` from this request's notices, and returns the new attributes.
  std::optional<FileAttributes> RetainDirectoryLease(Operation& operation, FileId directory,
                                                     const DirectoryGrant& grant);
  void RevokeInodeLeases(FileId id);
  // Notifies the holders of `kind` other than the requester. Returns false if there are none.
  bool NotifyOthers(FileId id, LeaseKind kind);
  void Notify(LeaseHolder& holder, FileId id, LeaseKind kind, Lease& lease);
  void WaitForNotice(LeaseHolder& holder, uint64_t sequence);

  LeaseHolder* FindHolder(Operation& operation, LeaseEpoch epoch);
  Lease* FindLease(LeaseHolder& holder, FileId id, LeaseKind kind);
  bool HasOtherHolder(FileId id, LeaseKind kind);
  bool IsContended(FileId id) const {
    return contended_files_[0].contains(id) || contended_files_[1].contains(id);
  }
  bool MayHaveUnknownWriter(const Inode& inode);
  // Whether a writable handle belongs to a client that has not listed itself in its present registration,
  // and whose writes may still take effect. Starts the fences that end that.
  bool FenceSilentWriters(FileId id);
  bool HasClockSteppedForward() const;
  // Whether pieces of a write that nobody will announce may still become durable.
  bool MayHaveAbandonedWrites(FileTime writer_loss_time) const;
  // Whether the data may change other than by the writes of `client`. The counts and times are the inode's.
  bool HasOtherWriter(FileId id, ClientId client, uint32_t writer_count, FileTime writer_loss_time) const;
  // Sends the notices that a silent or lost writer does not. Returns false once the file can need none.
  bool WatchWriters(FileId id);
  void AddLease(LeaseHolder& holder, const Inode& inode, LeaseKind kind, const Lease& lease);
  void GrantInodeLease(LeaseHolder* holder, const Inode& inode, InodeLeases& leases);
  void RemoveLease(LeaseHolder& holder, FileId id, LeaseKind kind);

  Executor& executor_;
  StorageContact& storage_contact_;
  const TimePoint writer_grace_end_time_;
  size_t up_disk_count_ = 0;
  TimePoint disk_return_time_;                          // Or that of the last forward step of the wall clock.
  WallTime clock_origin_ = ReadClockOrigin(executor_);  // As of the last periodic check.
  absl::btree_set<FileId> watched_files_;  // They have kContents leases, and other or lost writers.
  absl::flat_hash_map<FileId, LeasedFile> files_;
  size_t lease_count_ = 0;
  uint64_t last_grant_number_ = 0;
  // Inodes that one client changed under the lease of another, in this period and in the previous one.
  std::array<absl::flat_hash_set<FileId>, 2> contended_files_;

  // Pending while a notice for the kInode leases of the file is unacknowledged.
  absl::flat_hash_map<FileId, std::shared_ptr<NoticeBarrier>> revocation_barriers_;

  std::optional<RequestId> request_;
  bool is_namespace_request_ = false;
  FileId retained_directory_;
  std::shared_ptr<NoticeBarrier> request_barrier_;
  absl::flat_hash_map<std::pair<ClientId, uint64_t>, std::shared_ptr<NoticeBarrier>> mutation_barriers_;
  LeaseHolders holders_;
  WriterTracker writers_{executor_, holders_};
  WriterFences fences_;
  BufferGrantTable buffer_grants_{executor_, holders_};
  AccessLeaseTable access_leases_{executor_, holders_, fences_,
                                  [this](FileId id) { return FenceSilentWriters(id); }};
  Lifetime lifetime_;
};

}  // namespace fairfs
