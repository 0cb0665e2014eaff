#include "security/capability_key.h"

#include "common/codec.h"

namespace fairfs {
namespace {

std::string EncodeWithoutSignature(Capability capability) {
  capability.signature = {};
  return Encode(capability);
}

// Its length differs from a capability's, so neither's signature is valid for the other.
std::string EncodeGrant(FileId file, uint32_t uid, const BaseGrant& grant) {
  return fmt::format("base grant {:020} {:010} {:020} {:020}", file.value, uid, grant.first.value,
                     grant.last.value);
}

}  // namespace

void CapabilityKey::SignGrant(FileId file, uint32_t uid, BaseGrant& grant) const {
  if (key_) grant.signature = ComputeMac(*key_, EncodeGrant(file, uid, grant));
}

Result<void> CapabilityKey::CheckGrant(const Peer& peer, const BaseGrant& grant, FileId file,
                                       BaseId base) const {
  if (peer.IsTrusted()) return {};
  if (key_ && grant.Covers(base) && VerifyMac(*key_, EncodeGrant(file, peer.uid, grant), grant.signature))
    return {};
  return MakeError(ErrorCode::kPermissionDenied, "uid {} has no valid grant for base {} of file {}", peer.uid,
                   base, file);
}

void CapabilityKey::Sign(Capability& capability) const {
  if (key_) capability.signature = ComputeMac(*key_, EncodeWithoutSignature(capability));
}

Result<void> CapabilityKey::CheckAccess(const Peer& peer, const Capability& capability,
                                        const AccessRequest& request, WallTime now) const {
  if (peer.IsTrusted()) return {};
  const auto deny = [&](std::string_view reason) {
    return MakeError(ErrorCode::kPermissionDenied, "the capability that uid {} sent for file {} {}", peer.uid,
                     request.file, reason);
  };
  if (!key_ || !VerifyMac(*key_, EncodeWithoutSignature(capability), capability.signature)) {
    return deny("has an invalid signature");
  }
  if (capability.uid != peer.uid) return deny(fmt::format("belongs to uid {}", capability.uid));
  if (capability.file != request.file) return deny(fmt::format("is for file {}", capability.file));
  if (request.access == FileAccess::kRead && !capability.is_readable) return deny("does not allow reading");
  if (request.access == FileAccess::kWrite && !capability.is_writable) return deny("does not allow writing");
  if (request.job && *request.job != capability.job) {
    return deny(fmt::format("is for job {}, not job {}", capability.job, *request.job));
  }
  if (now >= capability.expiry_time) {
    return MakeError(ErrorCode::kCapabilityExpired, "the capability for file {} expired {:.0f} s ago",
                     request.file, ConvertToSeconds(now - capability.expiry_time));
  }
  return {};
}

}  // namespace fairfs
