#include "security/cluster_key.h"

#include "common/file_io.h"
#include "common/test_support.h"
#include "security/process_test_support.h"

namespace fairfs {
namespace {

class ClusterKeyTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath("cluster.key");
  const ClusterKey key_ = ClusterKey::Generate();
};

TEST_F(ClusterKeyTest, SavedKeyIsPrivateAndIsNeverReplaced) {
  ASSERT_OK(key_.Save(path_));
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms{0600});
  EXPECT_ERROR(ClusterKey::Generate().Save(path_), ErrorCode::kAlreadyExists);
  EXPECT_EQ(ClusterKey::Load(path_)->DeriveKey(KeyPurpose::kCapability),
            key_.DeriveKey(KeyPurpose::kCapability));
  EXPECT_EQ(LoadPublicKey(path_).value(), key_.public_key());
}

TEST_F(ClusterKeyTest, RefusesKeyFileThatOtherUsersCanRead) {
  ASSERT_OK(key_.Save(path_));
  chmod(path_.c_str(), 0644);
  EXPECT_ERROR(ClusterKey::Load(path_), ErrorCode::kNotPermitted);
}

TEST_F(ClusterKeyTest, AcceptsOnlyCompleteHexadecimalKeys) {
  const auto load_text = [&](const std::string& text) {
    std::filesystem::remove(path_);
    EXPECT_OK(CreateFileWithMode(path_, text, 0600));
    return ClusterKey::Load(path_);
  };
  EXPECT_EQ(load_text(std::string(64, 'A') + "\r\n").value().public_key(),
            load_text(std::string(64, 'a')).value().public_key());
  for (const std::string& text :
       {std::string(), std::string(62, 'a'), std::string(66, 'a'), std::string(64, 'x')}) {
    EXPECT_ERROR(load_text(text), ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace fairfs
