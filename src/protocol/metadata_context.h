// The fields that all metadata requests share.
//
// Only the leader answers; other servers return kNotLeader (see LeaderClient). After a retryable error or
// kOutcomeUnknown the client sends the identical request again, and it takes effect exactly once.
#pragma once

#include <string>
#include <vector>

#include "fairfs/types.h"
#include "protocol/object.h"
#include "rpc/typed_rpc.h"

namespace fairfs {

inline constexpr FileId kRootDirectory{kRootInode};
inline constexpr size_t kMaxSupplementaryGroupCount = 65536;  // Linux's NGROUPS_MAX.
inline constexpr size_t kMaxJobNameLength = 128;
// The limit on `sequence - completed_below`. Beyond it, a request gets kUnavailable.
inline constexpr uint64_t kMaxMetadataRequestWindow = 65536;

struct IdRange {
  uint32_t first = 0;
  uint32_t count = 0;
};

// The effective Linux capabilities of a process. They apply to the inodes whose uid and gid its user
// namespace maps.
struct ProcessCapabilities {
  uint64_t mask = 0;  // Bit CAP_CHOWN, and so on.
  std::vector<IdRange> mapped_uids;
  std::vector<IdRange> mapped_gids;
};

// Only a peer that holds the cluster key may claim a uid other than its own.
struct Credentials {
  static constexpr size_t kRequiredFieldCount = 3;

  uint32_t uid = 0;
  uint32_t gid = 0;
  std::vector<uint32_t> groups;
  // Set by the leader: the user's groups that the request does not name. They only deny access.
  std::vector<uint32_t> omitted_groups;
  ProcessCapabilities capabilities;
  // A mount cannot see the process, and its kernel has checked the request with the process's groups.
  bool has_unknown_groups = false;
};

// The `id.sequence` of the OpenRequest that created the handle, so a client that abandons an open can still
// close it. Zero is no handle.
using HandleId = uint64_t;

inline constexpr size_t kMaxLockHandleCount = 256;  // In one request: one for each thread of a client.

struct SessionHandle {
  ClientId client;
  HandleId handle = 0;
};

struct RequestContext {
  static constexpr size_t kRequiredFieldCount = 4;

  Credentials credentials;
  std::string job;  // The name of the job that is charged; its id is MakeJobId(job). Empty: "user.<uid>".
  // Needed by requests with `kIsMutation`; the others need only `id.client`. A client's first mutation
  // starts its session. The sequence is independent of the one for writes to storage servers.
  RequestId id;
  uint64_t node_id = 0;  // The same for all clients on one machine. Used only to count a job's nodes.
  // Nobody waits for the reply, so the commit may wait a few milliseconds for one that somebody does wait
  // for.
  bool is_background = false;
  // If it is not zero, a change of a file or a name gives kUnavailable unless the session still has this
  // handle, and so the locks that the change relies on.
  HandleId lock_handle = 0;
  // The version of the map after the last `disk accept-loss` that the client knows of. It takes no server
  // with an earlier map for a witness of an outage.
  uint64_t loss_map_version = 0;
  // As `lock_handle`, for the sessions of the client's other threads.
  std::vector<SessionHandle> other_lock_handles;
};

// A path relative to the directory `base`, as in openat. An absolute path starts at the root, and an empty
// one means `base` itself, which may then have any type (kStaleHandle if it has been deleted).
// Symlinks in all components but the last are followed.
struct PathReference {
  static constexpr size_t kRequiredFieldCount = 2;

  FileId base = kRootDirectory;
  std::string path;
};

enum class RequestScope : uint8_t {
  // Reveals names or attributes, so its reply waits for the revocations of the inodes that it has read.
  kNamespace,
  // Uses a file that is already open. A holder may need the reply before it can acknowledge a revocation,
  // and it is served even if its job has got another owner.
  kOpenFile,
  // Sessions, polls, administration, and other requests that need neither.
  kOther,
};

// Declares what Dispatcher needs of a request struct. `Body` is the reply.
#define FAIRFS_METADATA_REQUEST(type, Body, is_mutation, scope) \
  static constexpr MessageType kType = type;                    \
  static constexpr Access kAccess = Access::kAnyPeer;           \
  static constexpr bool kIsMutation = is_mutation;              \
  static constexpr RequestScope kScope = RequestScope::scope;   \
  using Reply = Body

}  // namespace fairfs
