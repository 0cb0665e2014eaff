// The environment of one execution of a client request.
#pragma once

#include "metadata/caller_credentials.h"
#include "metadata/inodes.h"
#include "metadata/metadata_options.h"
#include "metadata/path_checkpoint.h"
#include "metadata/space_demand.h"

namespace fairfs {

class ClusterState;
class JobRegistry;
class RestoreAuditor;
class SegmentMover;
class SharedHandleTable;

// A handler is a function `Result<Reply> Execute(Operation&, const Request&)`. Its writes are discarded if
// it fails, and it may be executed again, so it must change nothing but the transaction.
struct Operation {
  Transaction& transaction;
  const Peer& peer;
  const RequestContext& context;  // Validated; `job` is not empty.
  const JobId job;                // Of `context`.
  ClusterState& cluster;
  SegmentMover& mover;
  RestoreAuditor& auditor;
  SharedHandleTable& shared_handles;
  const CapabilitySigner& sign_capability;
  const CallerCredentials& caller;
  std::vector<PathCheckpoint>& path_checkpoints;  // They last for all executions of the request.
  const JobRegistry& jobs;
  const GrantSigner& sign_grant;
  Duration clock_offset{};  // Added to a wall time, it gives the time on the ReportClock.

  // Set with a failure: the request is executed again once this file's truncation or move is complete.
  std::optional<FileId> blocking_file;
  // Set with a success: the reply is withheld until this truncation is complete.
  std::optional<Truncation> awaited_truncation;
  // Set with `blocking_file` if the request waits for the release of this grant.
  std::optional<BufferGrantRecord> blocking_grant;
  // Set with a failure: a checkpoint has advanced, and the request is queued again.
  bool has_unfinished_path = false;
  // Set with an error if the deletion of trash could help.
  std::optional<SpaceDemand> space_demand;
  // Set with a success: the mutation has changed nothing, so a retry may be executed again.
  bool is_unlogged = false;
  bool may_wait = true;  // False once `blocking_file` would no longer delay the request.

  const CallerCredentials& credentials() const { return caller; }

  Result<void> WaitForTruncation(const Inode& inode) {
    if (!inode.is_truncating) return {};
    blocking_file = inode.GetId();
    return MakeError(ErrorCode::kUnavailable, "file {} is being truncated", inode.GetId());
  }
};

}  // namespace fairfs
