#include "metadata/etcd_log.h"

#include <grpcpp/grpcpp.h>
#include <lz4.h>
#include <spdlog/spdlog.h>

#include <atomic>

#include "common/checksum.h"
#include "common/codec.h"
#include "etcd.grpc.pb.h"
#include "metadata/worker_pool.h"
#include "security/etcd_certificates.h"

namespace fairfs {
namespace {

using etcdserverpb::TxnRequest;
using etcdserverpb::TxnResponse;

// A request that a failed etcd leader has dropped is retried soon. The timeout doubles while requests
// keep timing out, so that a slow etcd still makes progress.
constexpr Duration kMinCallTimeout = 400ms;
constexpr int kMaxTimeoutDoublingCount = 3;
constexpr Duration kConnectionWait = 50ms;
constexpr Duration kTrimTimeout = 10s;
constexpr uint64_t kPageEntryCount = 32;
constexpr uint64_t kTrimStepEntryCount = 256;  // etcd delays appends while it deletes a range.

struct StoredEntry {
  uint32_t size = 0;
  uint32_t checksum = 0;  // Of the uncompressed entry.
  std::string compressed;
};

std::string CompressEntry(std::string_view entry) {
  const auto size = static_cast<int>(entry.size());
  StoredEntry stored{static_cast<uint32_t>(size), ComputeChecksum(entry),
                     std::string(LZ4_compressBound(size), 0)};
  stored.compressed.resize(
      LZ4_compress_default(entry.data(), stored.compressed.data(), size, LZ4_compressBound(size)));
  return Encode(stored);
}

Result<std::string> DecompressEntry(const etcdserverpb::KeyValue& pair) {
  const Result<StoredEntry> stored = Decode<StoredEntry>(pair.value());
  if (stored && stored->size <= kMaxLogEntrySize) {
    std::string entry(stored->size, 0);
    const auto size = static_cast<int>(stored->size);
    if (LZ4_decompress_safe(stored->compressed.data(), entry.data(),
                            static_cast<int>(stored->compressed.size()), size) == size &&
        ComputeChecksum(entry) == stored->checksum) {
      return entry;
    }
  }
  return MakeError(ErrorCode::kCorrupt, "the value of etcd key {} is damaged", pair.key());
}

// An empty `value` requires the key to be missing.
void RequireValue(TxnRequest& request, const std::string& key, std::string value) {
  etcdserverpb::Compare& comparison = *request.add_compare();
  comparison.set_key(key);
  if (value.empty()) return comparison.set_version(0);
  comparison.set_target(etcdserverpb::Compare::VALUE);
  comparison.set_value(std::move(value));
}

void AddPut(TxnRequest& request, const std::string& key, std::string value) {
  etcdserverpb::PutRequest& put = *request.add_success()->mutable_request_put();
  put.set_key(key);
  put.set_value(std::move(value));
}

// Decodes the result of the single-key read number `index`; a missing key gives the default value.
template <typename T>
Result<T> DecodeRead(const TxnResponse& response, int index) {
  if (index >= response.responses_size()) {
    return MakeError(ErrorCode::kUnavailable, "etcd sent no result for operation {}", index);
  }
  const auto& pairs = response.responses(index).response_range().kvs();
  if (pairs.empty()) return T();
  Result<T> value = Decode<T>(pairs[0].value());
  if (!value) return MakeError(ErrorCode::kCorrupt, "the value of etcd key {} is damaged", pairs[0].key());
  return value;
}

std::shared_ptr<grpc::ChannelCredentials> CreateCredentials(const std::optional<ClusterKey>& key) {
  if (!key) return grpc::InsecureChannelCredentials();
  const Result<TlsCredentials> tls = IssueEtcdCertificate(*key, /*hosts=*/{});
  FAIRFS_CHECK(tls.has_value());
  return grpc::SslCredentials({tls->authority_certificate, tls->private_key, tls->certificate});
}

class EtcdLog final : public ConsensusLog {
 public:
  EtcdLog(EventLoop& loop, const std::vector<Address>& endpoints, std::string_view cluster_name,
          const std::optional<ClusterKey>& key)
      : endpoints_(endpoints),
        prefix_(fmt::format("/fairfs/{}/", cluster_name)),
        head_key_(prefix_ + "head"),
        trimmed_key_(prefix_ + "trimmed"),
        call_thread_(loop, 1),
        trim_thread_(loop, 1) {
    FAIRFS_CHECK(!endpoints.empty());
    grpc::ChannelArguments arguments;
    arguments.SetMaxReceiveMessageSize(static_cast<int>(2 * kPageEntryCount * kMaxLogEntrySize));
    arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
    arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 200);
    arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
    arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
    for (const Address& endpoint : endpoints) {
      channels_.push_back(grpc::CreateCustomChannel(endpoint, CreateCredentials(key), arguments));
      stubs_.push_back(etcdserverpb::KV::NewStub(channels_.back()));
    }
  }

  void Append(const LogHead& expected, const LogHead& next, std::string entry, Callback<bool> done) override {
    call_thread_.Run<bool>([=, this, entry = std::move(entry)] { return AppendNow(expected, next, entry); },
                           std::move(done));
  }
  void Read(uint64_t first_index, Callback<LogPage> done) override {
    call_thread_.Run<LogPage>([=, this] { return ReadNow(first_index); }, std::move(done));
  }
  void Trim(uint64_t index, Callback<void> done) override {
    trim_thread_.Run<void>([=, this] { return TrimNow(index); }, std::move(done));
  }

 private:
  std::string GetEntryKey(uint64_t index) const { return fmt::format("{}log/{:020}", prefix_, index); }

  Result<TxnResponse> RunTransaction(const TxnRequest& request, Duration min_timeout = kMinCallTimeout) {
    size_t attempt = failure_count_;
    const size_t index = attempt % stubs_.size();
    const int doubling_count = std::min<int>(timeout_count_ / (2 * stubs_.size()), kMaxTimeoutDoublingCount);
    // A call on a failed channel returns at once, and gRPC advances a handshake only while a thread waits on
    // the channel, or else every 5 s. At that rate TLS never completes within gRPC's connection timeout.
    channels_[index]->WaitForConnected(std::chrono::system_clock::now() + kConnectionWait);
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + min_timeout * (1 << doubling_count));
    context.AddMetadata("hasleader", "true");  // A member without a leader refuses at once.
    TxnResponse response;
    const grpc::Status status = stubs_[index]->Txn(&context, request, &response);
    if (status.ok()) {
      timeout_count_ = 0;
      is_failing_ = false;
      return response;
    }
    failure_count_.compare_exchange_strong(attempt, attempt + 1);
    if (status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED) ++timeout_count_;
    const auto error =
        MakeError(ErrorCode::kOutcomeUnknown, "etcd at {}: {}", endpoints_[index], status.error_message());
    if (!is_failing_.exchange(true)) spdlog::warn("{}", error.value().message);
    return error;
  }

  Result<bool> AppendNow(const LogHead& expected, const LogHead& next, std::string_view entry) {
    TxnRequest request;
    RequireValue(request, head_key_, expected.index == 0 ? "" : Encode(expected));
    AddPut(request, head_key_, Encode(next));
    AddPut(request, GetEntryKey(next.index), CompressEntry(entry));
    request.add_failure()->mutable_request_range()->set_key(head_key_);
    const Result<TxnResponse> response = RunTransaction(request);
    if (!response) return ForwardError(response);
    if (response->succeeded()) return true;
    const Result<LogHead> head = DecodeRead<LogHead>(*response, 0);
    if (!head) return ForwardError(head);
    return *head == next;
  }

  Result<LogPage> ReadNow(uint64_t first_index) {
    TxnRequest request;
    request.add_success()->mutable_request_range()->set_key(head_key_);
    request.add_success()->mutable_request_range()->set_key(trimmed_key_);
    // etcd walks a whole range even with a limit, so the range itself is short.
    etcdserverpb::RangeRequest& range = *request.add_success()->mutable_request_range();
    range.set_key(GetEntryKey(first_index));
    range.set_range_end(GetEntryKey(first_index + kPageEntryCount));
    const Result<TxnResponse> response = RunTransaction(request);
    if (!response) return ForwardError(response);
    const Result<LogHead> head = DecodeRead<LogHead>(*response, 0);
    if (!head) return ForwardError(head);
    const Result<uint64_t> trimmed_index = DecodeRead<uint64_t>(*response, 1);
    if (!trimmed_index) return ForwardError(trimmed_index);
    LogPage page{.head = *head, .trimmed_index = *trimmed_index};
    if (first_index <= page.trimmed_index || response->responses_size() < 3) return page;
    for (const etcdserverpb::KeyValue& pair : response->responses(2).response_range().kvs()) {
      const std::string expected_key = GetEntryKey(first_index + page.entries.size());
      if (pair.key() != expected_key)
        return MakeError(ErrorCode::kCorrupt, "etcd key {} is missing", expected_key);
      Result<std::string> entry = DecompressEntry(pair);
      if (!entry) return ForwardError(entry);
      page.entries.push_back(std::move(*entry));
    }
    return page;
  }

  // Each step compares the trimmed index, so a delayed request cannot lower it.
  Result<void> TrimNow(uint64_t index) {
    TxnRequest read;
    read.add_success()->mutable_request_range()->set_key(trimmed_key_);
    Result<TxnResponse> response = RunTransaction(read, kTrimTimeout);
    if (!response) return ForwardError(response);
    const Result<uint64_t> old_index = DecodeRead<uint64_t>(*response, 0);
    if (!old_index) return ForwardError(old_index);
    for (uint64_t trimmed_index = *old_index; trimmed_index < index;) {
      TxnRequest request;
      RequireValue(request, trimmed_key_, trimmed_index == 0 ? "" : Encode(trimmed_index));
      etcdserverpb::DeleteRangeRequest& range = *request.add_success()->mutable_request_delete_range();
      range.set_key(GetEntryKey(trimmed_index + 1));
      trimmed_index = std::min(index, trimmed_index + kTrimStepEntryCount);
      range.set_range_end(GetEntryKey(trimmed_index + 1));
      AddPut(request, trimmed_key_, Encode(trimmed_index));
      response = RunTransaction(request, kTrimTimeout);
      if (!response) return ForwardError(response);
      if (!response->succeeded())
        return MakeError(ErrorCode::kUnavailable, "another server is trimming the log");
    }
    // etcd reuses the space only after a compaction. If this one fails, the next one covers it.
    etcdserverpb::CompactionRequest compaction;
    compaction.set_revision(response->header().revision());
    etcdserverpb::CompactionResponse ignored;
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + kTrimTimeout);
    std::ignore = stubs_[failure_count_ % stubs_.size()]->Compact(&context, compaction, &ignored);
    return {};
  }

  const std::vector<Address> endpoints_;
  const std::string prefix_;
  const std::string head_key_;
  const std::string trimmed_key_;
  std::vector<std::shared_ptr<grpc::Channel>> channels_;
  std::vector<std::unique_ptr<etcdserverpb::KV::Stub>> stubs_;
  std::atomic<size_t> failure_count_ = 0;  // Selects the member.
  std::atomic<size_t> timeout_count_ = 0;  // Since the last success.
  std::atomic<bool> is_failing_ = false;
  WorkerPool call_thread_;
  WorkerPool trim_thread_;
};

}  // namespace

std::unique_ptr<ConsensusLog> CreateEtcdLog(EventLoop& loop, const std::vector<Address>& endpoints,
                                            std::string_view cluster_name,
                                            const std::optional<ClusterKey>& key) {
  return std::make_unique<EtcdLog>(loop, endpoints, cluster_name, key);
}

}  // namespace fairfs
