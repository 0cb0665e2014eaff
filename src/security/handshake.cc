#include "security/handshake.h"

#include <unistd.h>

#include <mutex>

#include "common/codec.h"
#include "security/handshake_messages.h"
#include "security/munge.h"

namespace fairfs {
namespace {

struct Identity {
  std::optional<ClusterKey> key;
  PublicKey server_key{};
  AuthenticationOptions options;
  std::optional<SecretKey> node_key;  // Only without `key`.
};

// MUNGE and the user database belong to the host, so all transports of a process share this.
struct UserVerificationState {
  std::mutex mutex;
  std::string failure;
};

UserVerificationState& GetUserVerificationState() {
  static auto* const state = new UserVerificationState();  // Background threads may outlive main.
  return *state;
}

void RecordUserVerification(const Result<Peer>& peer) {
  if (!peer && peer.error().code != ErrorCode::kUnavailable) return;  // The client is at fault.
  UserVerificationState& state = GetUserVerificationState();
  const std::lock_guard lock(state.mutex);
  state.failure = peer ? "" : peer.error().message;
}

class ClientHandshake final : public Handshake {
 public:
  ClientHandshake(std::shared_ptr<const Identity> identity, const Address& server_address)
      : identity_(std::move(identity)),
        transcript_{
            identity_->server_key, server_address,
            Encode(ClientHello{identity_->key.has_value(), geteuid(), getegid(), GenerateRandomBytes(),
                               identity_->options.cluster_name, identity_->node_key.has_value()})} {}

  bool MayBlock() const override { return step_count_ == 1 && !identity_->key && !identity_->node_key; }
  bool IsComplete() const override { return step_count_ == 3; }

  Result<std::string> Advance(std::string_view input) override {
    ++step_count_;
    if (step_count_ == 1) return transcript_.hello;
    if (step_count_ == 2) return AnswerChallenge(input);
    return std::string();
  }

 private:
  Result<std::string> AnswerChallenge(std::string_view input) {
    const Result<ServerChallenge> challenge = DecodeMessage<ServerChallenge>(input);
    if (!challenge) return ForwardError(challenge);
    transcript_.server_nonce = challenge->nonce;
    const std::string server_text = transcript_.EncodeFor(HandshakeRole::kServer);
    const std::string client_text = transcript_.EncodeFor(HandshakeRole::kClient);
    if (const std::optional<ClusterKey>& cluster_key = identity_->key; cluster_key.has_value()) {
      const SecretKey key = cluster_key->DeriveKey(KeyPurpose::kHandshake);
      const auto* mac = std::get_if<MessageAuthenticationCode>(&challenge->proof);
      if (mac != nullptr && VerifyMac(key, server_text, *mac)) return Encode(ComputeMac(key, client_text));
    } else if (const auto* signature = std::get_if<Signature>(&challenge->proof);
               signature != nullptr &&
               VerifyServerSignature(identity_->server_key, server_text, *signature)) {
      if (const std::optional<SecretKey>& key = identity_->node_key)
        return Encode(ComputeMac(*key, client_text));
      return EncodeMungeCredential(identity_->options.munge_socket, client_text);
    }
    // Retryable: another program may have the port while the real server is down.
    return MakeError(ErrorCode::kUnavailable,
                     "the server has another cluster key, or its address {} is translated on the way",
                     transcript_.server_address);
  }

  std::shared_ptr<const Identity> identity_;
  HandshakeTranscript transcript_;
  int step_count_ = 0;
};

class ServerHandshake final : public Handshake {
 public:
  ServerHandshake(std::shared_ptr<const Identity> identity, const Address& server_address)
      : identity_(std::move(identity)),
        transcript_{identity_->server_key, server_address, {}, GenerateRandomBytes()} {}

  bool MayBlock() const override { return has_hello_ && !HasKey(); }
  bool IsComplete() const override { return peer_.has_value(); }
  Peer GetPeer() const override { return peer_.value_or(Peer{.uid = UINT32_MAX, .gid = UINT32_MAX}); }

  Result<std::string> Advance(std::string_view input) override {
    const std::optional<ClusterKey>& key = identity_->key;
    if (!key) return MakeError(ErrorCode::kUnavailable, "the server has no cluster key");
    if (!std::exchange(has_hello_, true)) return AnswerHello(*key, input);
    Result<Peer> peer = HasKey() ? VerifyKeyHolder(*key, input) : VerifyUser(input);
    if (!HasKey()) RecordUserVerification(peer);
    if (!peer) return ForwardError(peer);
    peer_ = std::move(*peer);
    return std::string();
  }

 private:
  bool HasKey() const { return hello_.has_cluster_key || hello_.has_node_key; }

  Result<std::string> AnswerHello(const ClusterKey& key, std::string_view input) {
    const Result<ClientHello> hello = DecodeMessage<ClientHello>(input);
    if (!hello) return ForwardError(hello);
    // Retryable: another cluster with the same key may use a former address of the client's servers.
    if (hello->cluster_name != identity_->options.cluster_name) {
      return MakeError(
          ErrorCode::kUnavailable,
          "server {} belongs to cluster '{}', which is not the `name` in the client's cluster file",
          transcript_.server_address, identity_->options.cluster_name);
    }
    hello_ = *hello;
    transcript_.hello = input;
    const std::string text = transcript_.EncodeFor(HandshakeRole::kServer);
    if (!hello->has_cluster_key)
      return Encode(ServerChallenge{transcript_.server_nonce, key.SignAsServer(text)});
    return Encode(
        ServerChallenge{transcript_.server_nonce, ComputeMac(key.DeriveKey(KeyPurpose::kHandshake), text)});
  }

  Result<Peer> VerifyKeyHolder(const ClusterKey& key, std::string_view input) const {
    const auto mac = Decode<MessageAuthenticationCode>(input);
    const bool is_node = !hello_.has_cluster_key;
    if (!mac || !VerifyMac(key.DeriveKey(is_node ? KeyPurpose::kNode : KeyPurpose::kHandshake),
                           transcript_.EncodeFor(HandshakeRole::kClient), *mac)) {
      return MakeError(ErrorCode::kPermissionDenied, "the client's proof of the {} key is wrong",
                       is_node ? "node" : "cluster");
    }
    return Peer{.is_server = !is_node, .uid = hello_.uid, .gid = hello_.gid, .is_node = is_node};
  }

  Result<Peer> VerifyUser(std::string_view input) const {
    const auto credential = DecodeMungeCredential(identity_->options.munge_socket, std::string(input));
    if (!credential)
      return MakeError(credential.error().code, "on the server: {}", credential.error().message);
    if (credential->payload != transcript_.EncodeFor(HandshakeRole::kClient)) {
      return MakeError(ErrorCode::kPermissionDenied,
                       "the MUNGE credential of uid {} is for another connection", credential->uid);
    }
    Peer peer{.uid = credential->uid, .gid = credential->gid};
    if (!identity_->options.looks_up_groups) return peer;
    Result<std::vector<uint32_t>> groups = LookUpGroups(peer.uid);
    if (!groups) return ForwardError(groups);
    peer.groups = std::move(*groups);
    return peer;
  }

  std::shared_ptr<const Identity> identity_;
  HandshakeTranscript transcript_;
  bool has_hello_ = false;
  ClientHello hello_;
  std::optional<Peer> peer_;
};

class ClusterAuthenticator final : public Authenticator {
 public:
  explicit ClusterAuthenticator(Identity identity)
      : identity_(std::make_shared<Identity>(std::move(identity))) {}

  bool HasGroupLookup() const override { return identity_->options.looks_up_groups; }
  Result<std::vector<uint32_t>> LookUpPeerGroups(uint32_t uid) const override { return LookUpGroups(uid); }

  std::unique_ptr<Handshake> StartClientHandshake(const Address& server_address) const override {
    return std::make_unique<ClientHandshake>(identity_, server_address);
  }
  std::unique_ptr<Handshake> StartServerHandshake(const Address& server_address) const override {
    return std::make_unique<ServerHandshake>(identity_, server_address);
  }

 private:
  std::shared_ptr<const Identity> identity_;
};

}  // namespace

std::shared_ptr<const Authenticator> CreateKeyAuthenticator(const ClusterKey& key,
                                                            const AuthenticationOptions& options) {
  return std::make_shared<ClusterAuthenticator>(Identity{key, key.public_key(), options});
}

std::shared_ptr<const Authenticator> CreateNodeAuthenticator(const SecretKey& node_key,
                                                             const PublicKey& server_key,
                                                             const AuthenticationOptions& options) {
  return std::make_shared<ClusterAuthenticator>(Identity{std::nullopt, server_key, options, node_key});
}

std::shared_ptr<const Authenticator> CreateUserAuthenticator(const PublicKey& server_key,
                                                             const AuthenticationOptions& options) {
  return std::make_shared<ClusterAuthenticator>(Identity{std::nullopt, server_key, options});
}

std::string GetUserVerificationFailure() {
  UserVerificationState& state = GetUserVerificationState();
  const std::lock_guard lock(state.mutex);
  return state.failure;
}

}  // namespace fairfs
