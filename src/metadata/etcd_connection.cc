#include "metadata/etcd_connection.h"

#include <absl/strings/numbers.h>
#include <httplib.h>
#include <openssl/pem.h>

#include <csignal>
#include <cstdlib>

#include "common/parse.h"

namespace fairfs {
namespace {

// Makes gRPC resolve host names with getaddrinfo, as all other connections do. Its default resolver, c-ares,
// bypasses NSS and queries DNS even for a name in /etc/hosts, which can outlast the timeout of a request.
// gRPC has no API for this setting, and setenv is safe only before the first thread starts.
[[gnu::constructor]] void SelectSystemResolver() { setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/0); }

template <typename T, void (*Free)(T*)>
std::unique_ptr<T, void (*)(T*)> ParsePem(const std::string& text,
                                          T* (*read)(BIO*, T**, pem_password_cb*, void*)) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  return {read(input.get(), nullptr, nullptr, nullptr), Free};
}

std::unique_ptr<httplib::ClientImpl> CreateHttpClient(const HostPort& server,
                                                      const std::optional<TlsCredentials>& tls) {
  if (!tls) return std::make_unique<httplib::ClientImpl>(server.host, server.port);
  auto client = std::make_unique<httplib::SSLClient>(
      server.host, server.port, ParsePem<X509, X509_free>(tls->certificate, PEM_read_bio_X509).get(),
      ParsePem<EVP_PKEY, EVP_PKEY_free>(tls->private_key, PEM_read_bio_PrivateKey).get());
  X509_STORE_add_cert(SSL_CTX_get_cert_store(client->ssl_context()),
                      ParsePem<X509, X509_free>(tls->authority_certificate, PEM_read_bio_X509).get());
  return client;
}

}  // namespace

Result<LogHead> DecodeHead(const Result<etcdserverpb::RangeResponse>& response) {
  if (!response) return ForwardError(response);
  if (response->kvs().empty()) return LogHead();
  Result<LogHead> head = Decode<LogHead>(response->kvs(0).value());
  if (!head)
    return MakeError(ErrorCode::kCorrupt, "the value of etcd key {} is damaged", response->kvs(0).key());
  return head;
}

Result<EtcdHead> FetchHead(const EtcdConnection& member, const EtcdKeys& keys, Duration timeout) {
  etcdserverpb::RangeRequest request;
  request.set_key(keys.GetHeadKey());
  const Result<etcdserverpb::RangeResponse> response =
      member.Call(&etcdserverpb::KV::Stub::Range, request, timeout);
  Result<LogHead> head = DecodeHead(response);
  if (!head) return ForwardError(head);
  return EtcdHead{std::move(*head), response->header().revision()};
}

Result<void> ConfirmHead(const EtcdConnection& member, const EtcdHead& observed,
                         const std::vector<const EtcdConnection*>& others, const EtcdKeys& keys) {
  constexpr Duration kTimeout = 400ms;
  bool is_contradicted = false;
  for (const EtcdConnection* connection : others) {
    const Result<EtcdHead> other = FetchHead(*connection, keys, kTimeout);
    if (!other) continue;
    // A later read has a lower revision only if that member has skipped appends.
    if (other->head == observed.head || other->revision < observed.revision) return {};
    if (other->revision > observed.revision) {
      const Result<EtcdHead> later = FetchHead(member, keys, kTimeout);
      if (!later) return ForwardError(later);
      if (later->revision >= other->revision && later->head != observed.head) return {};
    }
    is_contradicted = true;
  }
  if (!is_contradicted)
    return MakeError(ErrorCode::kUnavailable, "no other etcd member confirms the head of the log");
  return MakeError(
      ErrorCode::kCorrupt,
      "its head (entry {}, revision {}) differs from the other members', so a database is damaged; "
      "restart the member to replace it",
      observed.head.index, observed.revision);
}

EtcdConnection::EtcdConnection(Address address, const std::optional<ClusterKey>& key)
    : address_(std::move(address)) {
  std::shared_ptr<grpc::ChannelCredentials> credentials = grpc::InsecureChannelCredentials();
  if (key) {
    const TlsCredentials& tls = tls_.emplace(IssueEtcdCertificate(*key, /*hosts=*/{}).value());
    credentials = grpc::SslCredentials({tls.authority_certificate, tls.private_key, tls.certificate});
  }
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(static_cast<int>(2 * kEtcdPageEntryCount * kMaxLogEntrySize));
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 200);
  // TCP's backoff would outlast a partition by up to two minutes. gRPC uses the keepalive timeout as
  // TCP_USER_TIMEOUT, and the minimum backoff as the timeout of a connection attempt.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 10'000);  // etcd refuses pings that are under 5 s apart.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 4'000);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 6'000);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  channel_ = grpc::CreateCustomChannel(address_, credentials, arguments);
  stubs_ = {etcdserverpb::KV::NewStub(channel_), etcdserverpb::Maintenance::NewStub(channel_),
            etcdserverpb::Cluster::NewStub(channel_)};
}

Result<double> EtcdConnection::FetchQuotaBytes(Duration timeout) const {
  constexpr std::string_view kMetric = "\netcd_server_quota_backend_bytes ";
  const Result<HostPort> server = ParseAddress(address_);
  if (!server) return ForwardError(server);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);  // OpenSSL raises it if the member closes the connection.
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const std::unique_ptr<httplib::ClientImpl> client = CreateHttpClient(*server, tls_);
  client->set_connection_timeout(timeout);
  client->set_read_timeout(timeout);
  const httplib::Result response = client->Get("/metrics");
  const std::string_view text = response ? std::string_view(response->body) : "";
  const size_t offset = text.find(kMetric);
  const std::string_view rest = offset == std::string_view::npos ? "" : text.substr(offset + kMetric.size());
  double quota_bytes = 0;
  if (absl::SimpleAtod(std::string(rest.substr(0, rest.find('\n'))), &quota_bytes) && quota_bytes > 0)
    return quota_bytes;
  return MakeError(ErrorCode::kUnavailable, "etcd at {} does not report its quota", address_);
}

}  // namespace fairfs
