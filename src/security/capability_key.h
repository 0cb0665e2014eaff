// Signs capabilities on metadata servers, and checks them on storage servers. Performs no I/O.
#pragma once

#include <optional>

#include "protocol/base_grant.h"
#include "protocol/capability.h"
#include "rpc/transport.h"
#include "security/cluster_key.h"

namespace fairfs {

enum class FileAccess : uint8_t { kGetSize, kRead, kWrite };

struct AccessRequest {
  FileId file;
  FileAccess access = FileAccess::kGetSize;
  std::optional<JobId> job;  // The job that the request is charged to, if any.
};

class CapabilityKey {
 public:
  // Without a key, as in a cluster without authentication, no capability is valid.
  CapabilityKey() = default;
  explicit CapabilityKey(const ClusterKey& key) : key_(key.DeriveKey(KeyPurpose::kCapability)) {}

  void Sign(Capability& capability) const;
  void SignGrant(FileId file, uint32_t uid, BaseGrant& grant) const;

  // Returns kCapabilityExpired or kPermissionDenied unless `capability` allows `peer` to make `request`.
  // A peer that holds the cluster key could sign its own, so it needs none.
  Result<void> CheckAccess(const Peer& peer, const Capability& capability, const AccessRequest& request,
                           WallTime now) const;
  // Returns kPermissionDenied unless `grant` allows `peer` to read the chunks of `base`, or it needs none.
  Result<void> CheckGrant(const Peer& peer, const BaseGrant& grant, FileId file, BaseId base) const;

 private:
  std::optional<SecretKey> key_;
};

}  // namespace fairfs
