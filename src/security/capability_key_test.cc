#include "security/capability_key.h"

#include "common/codec.h"
#include "common/test_support.h"

namespace fairfs {
namespace {

constexpr WallTime kNow(1000s);
constexpr FileId kFile{7};
constexpr JobId kJob = MakeJobId("ocean");

class CapabilityKeyTest : public testing::Test {
 protected:
  Capability Issue(bool is_readable, bool is_writable) const {
    Capability capability{kFile, kJob, user_.uid, is_readable, is_writable, kNow + 1s};
    key_.Sign(capability);
    return capability;
  }

  const CapabilityKey key_{ClusterKey::Generate()};
  const Peer user_{.uid = 1000};
  const AccessRequest read_{kFile, FileAccess::kRead, kJob};
};

TEST_F(CapabilityKeyTest, AllowsOnlyGrantedModes) {
  for (const bool is_readable : {false, true}) {
    for (const bool is_writable : {false, true}) {
      const Capability capability = Issue(is_readable, is_writable);
      EXPECT_OK(key_.CheckAccess(user_, capability, {kFile, FileAccess::kGetSize}, kNow));
      EXPECT_EQ(key_.CheckAccess(user_, capability, read_, kNow).has_value(), is_readable);
      EXPECT_EQ(key_.CheckAccess(user_, capability, {kFile, FileAccess::kWrite, kJob}, kNow).has_value(),
                is_writable);
    }
  }
}

TEST_F(CapabilityKeyTest, RefusesOtherUserFileJobAndCluster) {
  const Capability capability = Issue(true, true);
  EXPECT_ERROR(key_.CheckAccess({.uid = 1001}, capability, read_, kNow), ErrorCode::kPermissionDenied);
  for (const AccessRequest& request : {AccessRequest{FileId{8}, FileAccess::kRead, kJob},
                                       AccessRequest{kFile, FileAccess::kRead, kUrgentJob}}) {
    EXPECT_ERROR(key_.CheckAccess(user_, capability, request, kNow), ErrorCode::kPermissionDenied);
  }
  for (const CapabilityKey& other : {CapabilityKey(ClusterKey::Generate()), CapabilityKey()}) {
    EXPECT_ERROR(other.CheckAccess(user_, capability, read_, kNow), ErrorCode::kPermissionDenied);
  }
}

TEST_F(CapabilityKeyTest, SignatureCoversEveryByte) {
  const std::string encoded = Encode(Issue(true, false));
  for (size_t index = 0; index < encoded.size(); ++index) {
    std::string altered = encoded;
    altered[index] ^= 1;
    const auto capability = Decode<Capability>(altered).value();
    EXPECT_ERROR(key_.CheckAccess({.uid = capability.uid}, capability, {capability.file}, kNow),
                 ErrorCode::kPermissionDenied);
  }
}

TEST_F(CapabilityKeyTest, ExpiryIsRetryable) {
  EXPECT_ERROR(key_.CheckAccess(user_, Issue(true, true), read_, kNow + 1s), ErrorCode::kCapabilityExpired);
}

TEST_F(CapabilityKeyTest, KeyHolderNeedsNoCapability) {
  EXPECT_OK(key_.CheckAccess({.is_server = true}, {}, read_, kNow));
}

}  // namespace
}  // namespace fairfs
