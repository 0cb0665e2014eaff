// Messages between the members of a replica group. Types 200 to 299.
#pragma once

#include <vector>

#include "protocol/cluster_messages.h"
#include "protocol/layout.h"
#include "protocol/remote_link.h"
#include "protocol/storage_messages.h"
#include "store/record.h"

namespace fairfs {

// The receiver refuses the request unless `disk` is a member of `group` and is in exactly this epoch.
struct MemberTarget {
  DiskId disk;
  GroupId group;
  Epoch epoch;
};

struct ReplicateReply {
  LinkNotice link;
};

// Sent by the primary; answered when `record` is durable. Idempotent.
struct ReplicateRequest {
  static constexpr size_t kRequiredFieldCount = 4;
  static constexpr MessageType kType = 200;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ReplicateReply;

  MemberTarget target;
  uint64_t committed_below = 0;  // See LeaseEntry.
  RequestTag tag;
  WriteRecord record;
  // For pieces of earlier epochs: the primary has no later write of an earlier epoch in their ranges, except
  // those that it has already sent.
  bool is_latest = false;
};

// Sent by the primary once it has `record`; answered when that is durable. Idempotent.
struct ReplicateEvictionRequest {
  static constexpr MessageType kType = 112;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  MemberTarget target;
  EvictExtentsRecord record;
};

// Likewise.
struct ReplicateExpiryRequest {
  static constexpr MessageType kType = 801;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  MemberTarget target;
  ExpireEvictionsRecord record;
};

// Answered once the disk has left all earlier epochs of the group and their writes have completed. Unlike
// the other requests, it is also accepted by a disk that is not a member.
struct FenceRequest {
  static constexpr MessageType kType = 201;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  MemberTarget target;
};

// Answered once the member has every write that the primary has.
struct MergeRequest {
  static constexpr MessageType kType = 202;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  MemberTarget target;
};

struct LeaseEntry {
  static constexpr size_t kRequiredFieldCount = 3;

  GroupId group;
  Epoch epoch;
  // Nonzero if the sender is the primary and the epoch is active. Every write of this epoch with a lower
  // sequence has committed.
  uint64_t committed_below = 0;
};

struct LeaseReply {
  std::vector<GroupEpoch> granted;
  uint64_t standing_budget = 0;  // See SpaceLedger::GetStandingBudget.
};

// Asks for a read lease in each group that the two disks share.
struct LeaseRequest {
  static constexpr MessageType kType = 203;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = LeaseReply;

  DiskId disk;
  DiskId sender;
  std::vector<LeaseEntry> entries;
};

struct ListExtentsReply {
  static constexpr size_t kRequiredFieldCount = 5;

  uint64_t generation = 0;
  std::vector<Extent> extents;
  std::vector<Extent> lost_extents;  // Those of `extents` that are lost pieces.
  uint64_t end = 0;                  // `extents` describes [ListExtentsRequest::offset, end).
  bool is_page_lost = false;         // The index page is unreadable, so all of the object is listed as lost.
  // No backfill has removed extents of the object since the disk was synced or first joined the group.
  bool has_received_writes = false;
  // With `is_page_lost`, sorted; see CommittedVersionsRecord. If it is empty, any write may be in doubt.
  std::vector<Version> committed_bounds;
  std::vector<EvictionRecord> evictions;  // All of the object's. They outlast a lost page.
};

// Lists one page of an object's extents. A disk that has left the group answers from its old copy.
struct ListExtentsRequest {
  static constexpr MessageType kType = 204;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ListExtentsReply;

  MemberTarget target;
  ObjectId object;
  uint64_t offset = 0;
};

// The payload is the concatenated data of `pieces`.
struct FetchReply {
  static constexpr size_t kRequiredFieldCount = 2;

  std::vector<Piece> pieces;    // Damaged blocks are lost pieces.
  uint64_t end = kMaxFileSize;  // The parts of the ranges from here on did not fit in the reply.
  Duration server_time{};       // From the arrival of the request to the end of its reads.
  // Of the writes whose pieces have got FetchRequest::version. The receiver may never have seen them.
  std::vector<RequestEntry> requests;
  RepairCredit repair_credit;
};

// Returns a snapshot of `ranges`, committed or not, with its versions. A disk that has left the group
// answers from its old copy.
struct FetchRequest {
  static constexpr size_t kRequiredFieldCount = 5;
  static constexpr MessageType kType = 205;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = FetchReply;

  MemberTarget target;
  JobId job;
  ObjectId object;
  std::vector<ByteRange> ranges;  // In order of offset.
  // In a repair, the version of the first range at the sender. If the receiver has what was lost under it
  // (see lost_page.h), every older piece gets this version and holes fill the gaps.
  Version version;
  // If not 0, identifies the request within the epoch. A repetition gets the result of a running attempt.
  uint64_t id = 0;
  std::optional<DiskId> repaired_disk;  // As in ReadChunkRequest.
};

struct CommitProgress {
  uint64_t next_sequence = 0;
  uint64_t committed_below = 0;  // See LeaseEntry.
};

// Asks the active primary which changes of the epoch all members have.
struct GetCommitProgressRequest {
  static constexpr MessageType kType = 1420;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = CommitProgress;

  MemberTarget target;
};

// Sent by `source`, which has left the group, before it deletes its old copy. Answered once the member has
// restored from that copy what it can of its lost pieces.
struct OfferCopyRequest {
  static constexpr MessageType kType = 230;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = EmptyReply;

  MemberTarget target;
  DiskId source;
};

struct ListRequestsReply {
  std::vector<RequestEntry> requests;  // In order of client and sequence; empty at the end.
  uint64_t next_sequence = 0;          // From a primary: the sequence of its next write.
};

// Lists one page of the group's request entries, starting after `after`.
struct ListRequestsRequest {
  static constexpr MessageType kType = 206;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ListRequestsReply;

  MemberTarget target;
  RequestId after;
};

struct ReserveSpaceReply {
  uint64_t budget_bytes = 0;     // Reserved for the writes that start after the request was sent.
  uint64_t standing_budget = 0;  // As in LeaseReply.
  uint64_t free_bytes = 0;       // Includes reserved space.
  uint64_t overwrite_bytes = 0;  // See StoreUsage.
};

// Sent by the primary. Replaces the group's reservation on the member, which lasts until the epoch ends.
struct ReserveSpaceRequest {
  static constexpr MessageType kType = 220;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = ReserveSpaceReply;

  MemberTarget target;
  uint64_t number = 0;           // Increases with each request of the epoch.
  uint64_t pending_bytes = 0;    // Of writes that have started and not committed.
  uint64_t budget_bytes = 0;     // Budget from earlier replies that the primary keeps.
  uint64_t waiting_bytes = 0;    // Of writes that wait for budget.
  uint64_t immovable_bytes = 0;  // The part of `waiting_bytes` that may use StoreUsage::overwrite_bytes.
  uint64_t remainder_bytes = 0;  // See PartialUnits.
};

}  // namespace fairfs
