#include "security/cluster_key.h"

#include <fcntl.h>
#include <sodium.h>
#include <sys/stat.h>

#include "common/file_descriptor.h"
#include "common/file_io.h"

namespace fairfs {
namespace {

using KeyBytes = std::array<uint8_t, 32>;

constexpr mode_t kForbiddenSecretMode = S_IRWXO | S_IWGRP;

void InitializeSodium() {
  static const int kResult = sodium_init();
  FAIRFS_CHECK(kResult >= 0);
}

const uint8_t* GetBytes(std::string_view text) { return reinterpret_cast<const uint8_t*>(text.data()); }

std::string FormatKeyFile(const KeyBytes& key) { return fmt::format("{:02x}\n", fmt::join(key, "")); }

Result<KeyBytes> ReadKeyFile(const std::string& path, mode_t forbidden_mode) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  std::array<char, 256> text{};
  const ssize_t size =
      file && fstat(file.get(), &status) == 0 ? read(file.get(), text.data(), text.size()) : -1;
  if (size < 0) return MakeSystemError(errno, "cannot read key file " + path);
  if ((status.st_mode & forbidden_mode) != 0) {
    return MakeError(ErrorCode::kNotPermitted,
                     "key file {} has mode {:04o}, which is open to other users; use 0600", path,
                     status.st_mode & ALLPERMS);
  }
  KeyBytes key{};
  size_t key_size = 0;
  if (sodium_hex2bin(key.data(), key.size(), text.data(), size, " \t\r\n", &key_size, nullptr) != 0 ||
      key_size != key.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "key file {} does not hold {} hexadecimal digits", path,
                     2 * key.size());
  }
  return key;
}

}  // namespace

ClusterKey::ClusterKey(const SecretKey& secret) : secret_(secret) {
  InitializeSodium();
  crypto_sign_seed_keypair(public_key_.data(), signing_key_.data(),
                           DeriveKey(KeyPurpose::kServerIdentity).data());
}

ClusterKey ClusterKey::Generate() { return ClusterKey(GenerateRandomBytes()); }

Result<ClusterKey> ClusterKey::Load(const std::string& path) {
  const Result<KeyBytes> secret = ReadKeyFile(path, kForbiddenSecretMode);
  if (!secret) return ForwardError(secret);
  return ClusterKey(*secret);
}

Result<void> ClusterKey::Save(const std::string& path) const {
  FAIRFS_RETURN_IF_ERROR(CreateFileWithMode(path, FormatKeyFile(secret_), 0600));
  const std::string public_path = path + std::string(kPublicKeySuffix);
  unlink(public_path.c_str());
  return CreateFileWithMode(public_path, FormatKeyFile(public_key_), 0644);
}

Result<void> ClusterKey::SaveNodeKey(const std::string& path) const {
  const std::string node_path = path + std::string(kNodeKeySuffix);
  unlink(node_path.c_str());
  return CreateFileWithMode(node_path, FormatKeyFile(DeriveKey(KeyPurpose::kNode)), 0600);
}

SecretKey ClusterKey::DeriveKey(KeyPurpose purpose) const {
  SecretKey key{};
  crypto_kdf_derive_from_key(key.data(), key.size(), static_cast<uint64_t>(purpose), "fairfs01",
                             secret_.data());
  return key;
}

Signature ClusterKey::SignAsServer(std::string_view message) const {
  Signature signature{};
  crypto_sign_detached(signature.data(), nullptr, GetBytes(message), message.size(), signing_key_.data());
  return signature;
}

Result<PublicKey> LoadPublicKey(const std::string& key_path) {
  return ReadKeyFile(key_path + std::string(kPublicKeySuffix), /*forbidden_mode=*/0);
}

Result<SecretKey> LoadNodeKey(const std::string& key_path) {
  return ReadKeyFile(key_path + std::string(kNodeKeySuffix), kForbiddenSecretMode);
}

bool VerifyServerSignature(const PublicKey& key, std::string_view message, const Signature& signature) {
  InitializeSodium();
  return crypto_sign_verify_detached(signature.data(), GetBytes(message), message.size(), key.data()) == 0;
}

MessageAuthenticationCode ComputeMac(const SecretKey& key, std::string_view message) {
  MessageAuthenticationCode mac{};
  crypto_generichash(mac.data(), mac.size(), GetBytes(message), message.size(), key.data(), key.size());
  return mac;
}

bool VerifyMac(const SecretKey& key, std::string_view message, const MessageAuthenticationCode& mac) {
  return crypto_verify_16(ComputeMac(key, message).data(), mac.data()) == 0;
}

std::array<uint8_t, 32> GenerateRandomBytes() {
  InitializeSodium();
  std::array<uint8_t, 32> bytes{};
  randombytes_buf(bytes.data(), bytes.size());
  return bytes;
}

}  // namespace fairfs
