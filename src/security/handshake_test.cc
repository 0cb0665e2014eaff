#include "security/handshake.h"

#include <gmock/gmock.h>
#include <grp.h>

#include "common/codec.h"
#include "common/file_io.h"
#include "rpc/loop_test_support.h"
#include "security/handshake_messages.h"
#include "security/munge.h"
#include "security/process_test_support.h"

namespace fairfs {
namespace {

using testing::HasSubstr;

const Address kServerAddress = "127.0.0.1:7000";
constexpr uint32_t kNobody = 65534;

class HandshakeTest : public testing::Test {
 protected:
  void StartMunge(const std::string& name = "munge") {
    const std::string prefix = directory_.GetPath(name);
    ASSERT_OK(CreateFileWithMode(prefix + ".key", Encode(GenerateRandomBytes()), 0600));
    daemons_.push_back(std::make_unique<ChildProcess>(
        std::vector<std::string>{"/usr/sbin/munged", "--foreground", "--force", "--socket=" + prefix,
                                 "--key-file=" + prefix + ".key", "--pid-file=" + prefix + ".pid",
                                 "--seed-file=" + prefix + ".seed"},
        prefix + ".log"));
    ASSERT_TRUE(RunUntil(*loop_, [&] { return std::filesystem::exists(prefix + ".pid"); }));
  }

  // The server answers each call with the encoded Peer.
  void StartServer(std::shared_ptr<const Authenticator> authenticator) {
    server_ = loop_->CreateTransport({.authenticator = std::move(authenticator)});
    address_ = server_
                   ->Listen("127.0.0.1:0",
                            [this](const Peer& peer, Message, Callback<Message> done) {
                              peers_.push_back(peer);
                              done(Message{});
                            })
                   .value();
  }

  Result<Message> Call(std::shared_ptr<const Authenticator> authenticator, EventLoop& loop) const {
    const auto client = loop.CreateTransport({.authenticator = std::move(authenticator)});
    return WaitForResult<Message>(loop, [&](Callback<Message> done) {
      client->Call(address_, Lane::kControl, {}, 30s, std::move(done));
    });
  }

  // Runs the first three steps of a handshake, and returns the client's proof.
  static Result<std::string> GetClientProof(Handshake& client, Handshake& server) {
    return client.Advance(server.Advance(client.Advance("").value()).value());
  }

  TemporaryDirectory directory_;
  std::vector<std::unique_ptr<ChildProcess>> daemons_;
  const ClusterKey key_ = ClusterKey::Generate();
  const AuthenticationOptions options_{.munge_socket = directory_.GetPath("munge"), .looks_up_groups = true};
  const std::shared_ptr<const Authenticator> key_holder_ = CreateKeyAuthenticator(key_, options_);
  const std::shared_ptr<const Authenticator> user_ = CreateUserAuthenticator(key_.public_key(), options_);
  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  std::unique_ptr<Transport> server_;
  Address address_;
  std::vector<Peer> peers_;
};

TEST_F(HandshakeTest, ClientOfAnotherClusterWithTheSameKeyIsRefused) {
  StartServer(CreateKeyAuthenticator(key_, {.cluster_name = "first"}));
  EXPECT_ERROR(Call(CreateKeyAuthenticator(key_, {.cluster_name = "second"}), *loop_),
               ErrorCode::kUnavailable);
  EXPECT_TRUE(peers_.empty());
  EXPECT_OK(Call(CreateKeyAuthenticator(key_, {.cluster_name = "first"}), *loop_));
  EXPECT_ERROR(Call(key_holder_, *loop_), ErrorCode::kUnavailable);
}

TEST_F(HandshakeTest, KeyHolderNeedsNoMunge) {
  StartServer(key_holder_);
  ASSERT_OK(Call(key_holder_, *loop_));
  EXPECT_TRUE(peers_.at(0).is_server);
  EXPECT_EQ(peers_.at(0).uid, geteuid());
}

TEST_F(HandshakeTest, SecondUserIsIdentifiedByMunge) {
  if (geteuid() != 0) GTEST_SKIP() << "changing the uid requires root";
  StartMunge();
  StartServer(key_holder_);
  ChildProcess client([&] {
    FAIRFS_CHECK(setgroups(0, nullptr) == 0 && setgid(4321) == 0 && setuid(kNobody) == 0);
    return Call(user_, *EventLoop::Create()) ? 0 : 1;
  });
  ASSERT_TRUE(RunUntil(*loop_, [&] { return client.HasExited(); }));
  ASSERT_TRUE(client.HasSucceeded());
  EXPECT_FALSE(peers_.at(0).is_server);
  EXPECT_EQ(peers_.at(0).uid, kNobody);
  EXPECT_EQ(peers_.at(0).gid, 4321);
  EXPECT_THAT(peers_.at(0).groups, testing::ElementsAre(kNobody));
}

TEST_F(HandshakeTest, MismatchedAuthenticationSettingsAreNamed) {
  StartServer(key_holder_);
  EXPECT_THAT(Call(nullptr, *loop_).error().message, HasSubstr("requires authentication"));
  StartServer(nullptr);
  EXPECT_THAT(Call(key_holder_, *loop_).error().message, HasSubstr("has disabled authentication"));
  EXPECT_TRUE(peers_.empty());
}

TEST_F(HandshakeTest, ClientsSendNoRequestToServerOfAnotherCluster) {
  StartServer(CreateKeyAuthenticator(ClusterKey::Generate(), options_));
  for (const auto& authenticator : {key_holder_, user_}) {
    const Result<Message> reply = Call(authenticator, *loop_);
    EXPECT_ERROR(reply, ErrorCode::kUnavailable);
    EXPECT_THAT(reply.error().message, HasSubstr("another cluster key"));
  }
  EXPECT_TRUE(peers_.empty());
}

TEST_F(HandshakeTest, UserOfAnotherMungeRealmIsRefused) {
  StartMunge();
  StartMunge("other");
  StartServer(key_holder_);
  const auto reply = Call(CreateUserAuthenticator(key_.public_key(), {directory_.GetPath("other")}), *loop_);
  EXPECT_ERROR(reply, ErrorCode::kUnavailable);
  ASSERT_FALSE(reply.has_value());
  EXPECT_NE(reply.error().message.find("on the server: MUNGE: Invalid credential"), std::string::npos);
  EXPECT_TRUE(peers_.empty());
}

TEST_F(HandshakeTest, MungeOutageIsRetryable) {
  StartServer(key_holder_);
  EXPECT_ERROR(Call(user_, *loop_), ErrorCode::kUnavailable);
  StartMunge();
  EXPECT_OK(Call(user_, *loop_));
}

TEST_F(HandshakeTest, ProofIsValidOnlyForItsOwnConnection) {
  StartMunge();
  for (const auto& authenticator : {key_holder_, user_}) {
    const auto client = authenticator->StartClientHandshake(kServerAddress);
    const auto server = key_holder_->StartServerHandshake(kServerAddress);
    const auto other_server = key_holder_->StartServerHandshake(kServerAddress);
    const std::string hello = client->Advance("").value();
    ASSERT_OK(other_server->Advance(hello));
    EXPECT_ERROR(other_server->Advance(client->Advance(server->Advance(hello).value()).value()),
                 ErrorCode::kPermissionDenied);
    EXPECT_FALSE(other_server->IsComplete());
  }
}

TEST_F(HandshakeTest, ServerProofIsNotValidAsClientProof) {
  const auto server = key_holder_->StartServerHandshake(kServerAddress);
  const auto challenge = Decode<ServerChallenge>(server->Advance(Encode(ClientHello{true})).value());
  EXPECT_ERROR(server->Advance(Encode(std::get<MessageAuthenticationCode>(challenge->proof))),
               ErrorCode::kPermissionDenied);
}

TEST_F(HandshakeTest, ServerAcceptsAndAuthenticatesUnknownFieldsOfTheHello) {
  const auto server = key_holder_->StartServerHandshake(kServerAddress);
  HandshakeTranscript transcript{key_.public_key(), kServerAddress, Encode(ClientHello{true}) + "unknown"};
  transcript.server_nonce = Decode<ServerChallenge>(server->Advance(transcript.hello).value()).value().nonce;
  EXPECT_OK(server->Advance(Encode(
      ComputeMac(key_.DeriveKey(KeyPurpose::kHandshake), transcript.EncodeFor(HandshakeRole::kClient)))));
}

TEST_F(HandshakeTest, ClientSkipsUnknownFieldsOfTheChallenge) {
  const auto client = key_holder_->StartClientHandshake(kServerAddress);
  const auto server = key_holder_->StartServerHandshake(kServerAddress);
  const std::string challenge = server->Advance(client->Advance("").value()).value();
  EXPECT_OK(server->Advance(client->Advance(challenge + "unknown").value()));
}

TEST_F(HandshakeTest, HandshakeCannotBeRelayedToAnotherAddress) {
  for (const auto& authenticator : {key_holder_, user_}) {
    const Result<std::string> proof = GetClientProof(*authenticator->StartClientHandshake("127.0.0.1:7001"),
                                                     *key_holder_->StartServerHandshake(kServerAddress));
    EXPECT_THAT(proof.error().message, HasSubstr("127.0.0.1:7001"));
  }
}

}  // namespace
}  // namespace fairfs
