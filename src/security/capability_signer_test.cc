#include "security/capability_signer.h"

#include "common/codec.h"
#include "common/test_support.h"

namespace fairfs {
namespace {

constexpr WallTime kNow(1000s);
constexpr FileId kFile{7};
constexpr JobId kJob = MakeJobId("ocean");

class CapabilitySignerTest : public testing::Test {
 protected:
  Capability Issue(bool is_readable, bool is_writable) const {
    Capability capability{kFile, kJob, user_.uid, is_readable, is_writable, kNow + 1s};
    signer_.Sign(capability);
    return capability;
  }

  const CapabilitySigner signer_{ClusterKey::Generate()};
  const Peer user_{.uid = 1000};
  const AccessRequest read_{kFile, FileAccess::kRead, kJob};
};

TEST_F(CapabilitySignerTest, AllowsOnlyGrantedModes) {
  for (const bool is_readable : {false, true}) {
    for (const bool is_writable : {false, true}) {
      const Capability capability = Issue(is_readable, is_writable);
      EXPECT_OK(signer_.CheckAccess(user_, capability, {kFile, FileAccess::kGetSize}, kNow));
      EXPECT_EQ(signer_.CheckAccess(user_, capability, read_, kNow).has_value(), is_readable);
      EXPECT_EQ(signer_.CheckAccess(user_, capability, {kFile, FileAccess::kWrite, kJob}, kNow).has_value(),
                is_writable);
    }
  }
}

TEST_F(CapabilitySignerTest, RefusesOtherUserFileJobAndCluster) {
  const Capability capability = Issue(true, true);
  EXPECT_ERROR(signer_.CheckAccess({.uid = 1001}, capability, read_, kNow), ErrorCode::kPermissionDenied);
  for (const AccessRequest& request : {AccessRequest{FileId{8}, FileAccess::kRead, kJob},
                                       AccessRequest{kFile, FileAccess::kRead, kUrgentJob}}) {
    EXPECT_ERROR(signer_.CheckAccess(user_, capability, request, kNow), ErrorCode::kPermissionDenied);
  }
  for (const CapabilitySigner& other : {CapabilitySigner(ClusterKey::Generate()), CapabilitySigner()}) {
    EXPECT_ERROR(other.CheckAccess(user_, capability, read_, kNow), ErrorCode::kPermissionDenied);
  }
}

TEST_F(CapabilitySignerTest, SignatureCoversEveryByte) {
  const std::string encoded = Encode(Issue(true, false));
  for (size_t index = 0; index < encoded.size(); ++index) {
    std::string altered = encoded;
    altered[index] ^= 1;
    const auto capability = Decode<Capability>(altered).value();
    EXPECT_ERROR(signer_.CheckAccess({.uid = capability.uid}, capability, {capability.file}, kNow),
                 ErrorCode::kPermissionDenied);
  }
}

TEST_F(CapabilitySignerTest, ExpiryIsRetryable) {
  EXPECT_ERROR(signer_.CheckAccess(user_, Issue(true, true), read_, kNow + 1s),
               ErrorCode::kCapabilityExpired);
}

TEST_F(CapabilitySignerTest, KeyHolderNeedsNoCapability) {
  EXPECT_OK(signer_.CheckAccess({.is_server = true}, {}, read_, kNow));
}

}  // namespace
}  // namespace fairfs
