#include "security/etcd_certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <cstring>
#include <memory>

#include "common/file_io.h"

namespace fairfs {
namespace {

template <auto Free>
struct Deleter {
  void operator()(auto* object) const { Free(object); }
};

using KeyPointer = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using CertificatePointer = std::unique_ptr<X509, Deleter<X509_free>>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr const char* kAuthorityName = "fairfs etcd authority";

KeyPointer CreateKey(const SecretKey& seed) {
  return KeyPointer(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()));
}

bool SetCommonName(X509_NAME* name, const char* text) {
  return X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>(text), -1, -1,
                                    0) == 1;
}

// Returns null on failure. Certificates last as long as the cluster key, whatever the clocks say.
CertificatePointer CreateCertificate(const char* subject, EVP_PKEY* key, EVP_PKEY* authority_key,
                                     const Extensions& extensions) {
  CertificatePointer certificate(X509_new());
  X509* raw = certificate.get();
  if (raw == nullptr || key == nullptr || authority_key == nullptr) return nullptr;
  uint64_t serial_number = 0;
  std::memcpy(&serial_number, GenerateRandomBytes().data(), sizeof(serial_number));
  bool is_valid = X509_set_version(raw, X509_VERSION_3) == 1 && X509_set_pubkey(raw, key) == 1 &&
                  ASN1_INTEGER_set_uint64(X509_get_serialNumber(raw), serial_number) == 1 &&
                  ASN1_TIME_set_string_X509(X509_getm_notBefore(raw), "19700101000000Z") == 1 &&
                  ASN1_TIME_set_string_X509(X509_getm_notAfter(raw), "99991231235959Z") == 1 &&
                  SetCommonName(X509_get_subject_name(raw), subject) &&
                  SetCommonName(X509_get_issuer_name(raw), kAuthorityName);
  for (const auto& [identifier, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>> extension(
        X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value.c_str()));
    is_valid = is_valid && extension && X509_add_ext(raw, extension.get(), -1) == 1;
  }
  return is_valid && X509_sign(raw, authority_key, nullptr) > 0 ? std::move(certificate) : nullptr;
}

// Returns what `write` writes to the BIO that it is given.
std::string CaptureOutput(const auto& write) {
  const std::unique_ptr<BIO, Deleter<BIO_free>> output(BIO_new(BIO_s_mem()));
  FAIRFS_CHECK(output && write(output.get()) == 1);
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, size};
}

std::string FormatAlternativeName(std::string host) {
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const std::unique_ptr<ASN1_OCTET_STRING, Deleter<ASN1_OCTET_STRING_free>> address(
      a2i_IPADDRESS(host.c_str()));
  return (address ? "IP:" : "DNS:") + host;
}

}  // namespace

Result<TlsCredentials> IssueEtcdCertificate(const ClusterKey& cluster_key,
                                            const std::vector<std::string>& hosts) {
  std::string names = "DNS:localhost";
  for (const std::string& host : hosts) names += "," + FormatAlternativeName(host);
  const KeyPointer authority_key = CreateKey(cluster_key.DeriveKey(KeyPurpose::kEtcdAuthority));
  const KeyPointer key = CreateKey(GenerateRandomBytes());
  const CertificatePointer authority = CreateCertificate(
      kAuthorityName, authority_key.get(), authority_key.get(),
      {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}});
  const CertificatePointer certificate = CreateCertificate("fairfs", key.get(), authority_key.get(),
                                                           {{NID_basic_constraints, "critical,CA:FALSE"},
                                                            {NID_key_usage, "critical,digitalSignature"},
                                                            {NID_ext_key_usage, "serverAuth,clientAuth"},
                                                            {NID_subject_alt_name, names}});
  if (!authority || !certificate) {
    const char* reason = ERR_reason_error_string(ERR_get_error());
    return MakeError(ErrorCode::kInvalidArgument, "cannot issue a certificate for {}: {}", names,
                     reason != nullptr ? reason : "unknown OpenSSL error");
  }
  return TlsCredentials{
      CaptureOutput([&](BIO* output) { return PEM_write_bio_X509(output, authority.get()); }),
      CaptureOutput([&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); }),
      CaptureOutput([&](BIO* output) {
        return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
      })};
}

Result<EtcdTlsArguments> PrepareEtcdTls(const ClusterKey& key, const std::vector<std::string>& hosts,
                                        const std::string& directory) {
  const Result<TlsCredentials> credentials = IssueEtcdCertificate(key, hosts);
  if (!credentials) return ForwardError(credentials);
  FAIRFS_RETURN_IF_ERROR(CreateDirectories(directory));

  // A member's outgoing address may differ from the one in its certificate; the authority identifies it.
  EtcdTlsArguments arguments{.etcd = {"--client-cert-auth", "--peer-client-cert-auth",
                                      "--experimental-peer-skip-client-san-verification"}};
  for (const auto& [flag, etcdctl_flag, name, contents] :
       {std::tuple("trusted-ca-file", "cacert", "authority.pem", credentials->authority_certificate),
        std::tuple("cert-file", "cert", "certificate.pem", credentials->certificate),
        std::tuple("key-file", "key", "key.pem", credentials->private_key)}) {
    const std::string path = directory + "/" + name;
    std::remove(path.c_str());
    FAIRFS_RETURN_IF_ERROR(CreateFileWithMode(path, contents, 0600));
    arguments.etcdctl.push_back(fmt::format("--{}={}", etcdctl_flag, path));
    for (const char* prefix : {"--", "--peer-"})
      arguments.etcd.push_back(fmt::format("{}{}={}", prefix, flag, path));
  }
  return arguments;
}

}  // namespace fairfs
