#include "metadata/etcd_log.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "common/codec.h"
#include "metadata/etcd_maintenance.h"
#include "metadata/log_format.h"
#include "metadata/log_witness.h"

namespace fairfs {
namespace {

using etcdserverpb::KV;
using etcdserverpb::RangeRequest;
using etcdserverpb::RangeResponse;
using etcdserverpb::TxnRequest;

// A request that a failed etcd leader has dropped is retried soon. The timeout doubles while requests
// keep timing out, so that a slow etcd still makes progress.
constexpr Duration kMinCallTimeout = 400ms;
constexpr int kMaxTimeoutDoublingCount = 3;
constexpr Duration kMaxPageTimeout = 30s;
// A server that reaches only one member relies on it after this many attempts to reach another.
constexpr int kMaxUnconfirmedCount = 3;
constexpr Duration kTrimTimeout = 10s;
constexpr uint64_t kTrimStepEntryCount = 256;  // etcd delays appends while it deletes a range.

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

std::deque<EtcdConnection> ConnectToMembers(const std::vector<Address>& endpoints,
                                            const std::optional<ClusterKey>& key) {
  FAIRFS_CHECK(!endpoints.empty());
  std::deque<EtcdConnection> connections;
  for (const Address& endpoint : endpoints) connections.emplace_back(endpoint, key);
  return connections;
}

// Only appends use transactions, because etcd refuses even a read-only one when it is above its quota.
class EtcdLog final : public ConsensusLog {
 public:
  EtcdLog(EventLoop& loop, const std::vector<Address>& endpoints, std::string_view cluster_name,
          const std::optional<ClusterKey>& key, LogWitness* witness)
      : keys_(cluster_name),
        connections_(ConnectToMembers(endpoints, key)),
        witness_(witness),
        maintenance_(loop, connections_, keys_, [this](size_t leader_index) { SelectLeader(leader_index); }),
        call_thread_(loop, 1),
        trim_thread_(loop, 1) {}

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
  void Inspect(Callback<LogHealth> done) override { maintenance_.Inspect(std::move(done)); }
  void ReclaimSpace(Callback<void> done) override {
    trim_thread_.Run<void>([this] { return maintenance_.ReclaimSpace(); }, std::move(done));
  }
  LogMark GetWitnessedMark() const override { return witness_ == nullptr ? LogMark() : witness_->GetMark(); }
  void StoreWitnessedMark(LogMark mark, Callback<void> done) override {
    FAIRFS_CHECK(witness_ != nullptr);
    witness_->RecordMark(mark);
    witness_->Flush(std::move(done));
  }

 private:
  // A follower would forward each append to the leader, which costs a round trip.
  void SelectLeader(size_t index) {
    if (member_index_.exchange(index) != index) spdlog::info("using etcd's leader, member {}", index);
  }

  // Calls the current member, and moves to the next one after a failure.
  template <typename Request, typename Response>
  Result<Response> Call(EtcdConnection::Method<KV::Stub, Request, Response> method, const Request& request,
                        Duration min_timeout = kMinCallTimeout) {
    return CallMember(member_index_, method, request, min_timeout);
  }

  template <typename Request, typename Response>
  Result<Response> CallMember(size_t index, EtcdConnection::Method<KV::Stub, Request, Response> method,
                              const Request& request, Duration min_timeout = kMinCallTimeout) {
    const int doubling_count =
        std::min<int>(timeout_count_ / (2 * connections_.size()), kMaxTimeoutDoublingCount);
    Result<Response> response =
        connections_[index].Call(method, request, min_timeout * (1 << doubling_count));
    if (response) {
      timeout_count_ = 0;
      is_failing_ = false;
      return response;
    }
    if (response.error().code == ErrorCode::kDeadlineExceeded) ++timeout_count_;
    return SkipMember(index, response.error());
  }

  tl::unexpected<Error> SkipMember(size_t index, const Error& error) {
    member_index_.compare_exchange_strong(index, (index + 1) % connections_.size());
    if (!is_failing_.exchange(true)) spdlog::warn("{}", error.message);
    return MakeError(ErrorCode::kOutcomeUnknown, "{}", error.message);
  }

  // Selects the entries from `first_index` to `last_index`, both inclusive.
  template <typename Request>
  Request SelectEntries(uint64_t first_index, uint64_t last_index) const {
    Request request;
    request.set_key(keys_.GetEntryKey(first_index));
    request.set_range_end(keys_.GetEntryKey(last_index + 1));
    return request;
  }

  Result<RangeResponse> ReadHeadKey(size_t index) {
    RangeRequest request;
    request.set_key(keys_.GetHeadKey());
    return CallMember(index, &KV::Stub::Range, request);
  }

  void RecordHead(EtcdHead observed) {
    if (witness_ != nullptr) witness_->RecordMark(observed.head.GetMark());
    known_head_ = std::move(observed);
  }

  // True if appends of the same term lead from the known head to `observed`. Each raises the revision.
  bool ContinuesKnownHead(const EtcdHead& observed) const {
    if (!known_head_ || observed.revision < known_head_->revision) return false;
    LogHead expected = known_head_->head;
    const uint64_t append_count = observed.head.index - std::exchange(expected.index, observed.head.index);
    return observed.head == expected &&
           append_count <= static_cast<uint64_t>(observed.revision - known_head_->revision);
  }

  // Returns the head in `response`, which member `index` has sent at `revision`, unless it may be damaged.
  Result<LogHead> AcceptHead(size_t index, const RangeResponse& response, int64_t revision) {
    Result<LogHead> head = DecodeHead(response);
    if (!head) return connections_.size() == 1 ? ForwardError(head) : SkipMember(index, head.error());
    const EtcdHead observed{*head, revision};
    if (connections_.size() > 1 && !ContinuesKnownHead(observed)) {
      std::vector<const EtcdConnection*> others = maintenance_.ListOtherMembers(index, /*is_silent=*/false);
      std::ranges::copy(maintenance_.ListOtherMembers(index, /*is_silent=*/true), std::back_inserter(others));
      const Result<void> confirmed = ConfirmHead(connections_[index], observed, others, keys_);
      if (!confirmed && confirmed.error().code != ErrorCode::kUnavailable)
        return SkipMember(index, confirmed.error());
      if (!confirmed && ++unconfirmed_count_ < kMaxUnconfirmedCount)
        return MakeError(ErrorCode::kOutcomeUnknown, "{}", confirmed.error().message);
    }
    unconfirmed_count_ = 0;
    RecordHead(observed);
    return head;
  }

  Result<bool> AppendNow(const LogHead& expected, const LogHead& next, std::string_view entry) {
    TxnRequest request;
    RequireValue(request, keys_.GetHeadKey(), expected.index == 0 ? "" : Encode(expected));
    AddPut(request, keys_.GetHeadKey(), Encode(next));
    if (next.index == expected.index + 1) {
      AddPut(request, keys_.GetEntryKey(next.index), CompressEntry(entry, next.term, expected.term));
    } else {
      *request.add_success()->mutable_request_delete_range() =
          SelectEntries<etcdserverpb::DeleteRangeRequest>(0, next.index);
    }
    request.add_failure()->mutable_request_range()->set_key(keys_.GetHeadKey());
    const size_t index = member_index_;
    const Result<etcdserverpb::TxnResponse> response = CallMember(index, &KV::Stub::Txn, request);
    if (!response) return ForwardError(response);
    if (response->responses().empty()) return MakeError(ErrorCode::kOutcomeUnknown, "etcd sent no result");
    if (response->succeeded()) {
      RecordHead({next, response->header().revision()});
      return true;
    }
    const Result<LogHead> head =
        AcceptHead(index, response->responses(0).response_range(), response->header().revision());
    if (!head) return ForwardError(head);
    return *head == next;
  }

  // Returns the lowest index in [first_index, last_index] that has an entry, or else `last_index + 1`.
  Result<uint64_t> FindFirstEntry(size_t member_index, uint64_t first_index, uint64_t last_index) {
    auto request = SelectEntries<RangeRequest>(first_index, last_index);
    request.set_limit(1);
    request.set_keys_only(true);
    const Result<RangeResponse> response = CallMember(member_index, &KV::Stub::Range, request, kTrimTimeout);
    if (!response) return ForwardError(response);
    if (response->kvs().empty()) return last_index + 1;
    const std::string& key = response->kvs(0).key();
    uint64_t index = 0;
    if (absl::SimpleAtoi(key.substr(key.rfind('/') + 1), &index)) return index;
    return MakeError(ErrorCode::kCorrupt, "etcd key {} is not a log entry", key);
  }

  Result<LogPage> ReadNow(uint64_t first_index) {
    const size_t index = member_index_;
    Result<LogPage> page = ReadFromMember(index, first_index);
    // A damaged entry is fatal only if no member has an intact one.
    for (size_t count = 1; count < connections_.size() && !page && page.error().code == ErrorCode::kCorrupt;
         ++count)
      page = ReadFromMember((index + count) % connections_.size(), first_index);
    return page;
  }

  // A page may be too large for the link, so it shrinks after a failure, and its timeout grows.
  Result<RangeResponse> ReadEntries(size_t index, uint64_t first_index, uint64_t head_index) {
    // etcd walks a whole range even with a limit, so the range itself is short.
    const uint64_t last_index = std::min(head_index, first_index + page_entry_count_ - 1);
    const TimePoint start_time = std::chrono::steady_clock::now();
    Result<RangeResponse> response = CallMember(
        index, &KV::Stub::Range, SelectEntries<RangeRequest>(first_index, last_index), page_timeout_);
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    if (!response && elapsed >= page_timeout_) {
      page_entry_count_ = std::max<uint64_t>(page_entry_count_ / 4, 1);
      page_timeout_ = std::min(2 * page_timeout_, kMaxPageTimeout);
    } else if (response && 4 * elapsed < page_timeout_) {
      page_entry_count_ = std::min(page_entry_count_ + 1, kEtcdPageEntryCount);
      if (8 * elapsed < page_timeout_) page_timeout_ = std::max(page_timeout_ / 2, kMinCallTimeout);
    }
    return response;
  }

  Result<LogPage> ReadFromMember(size_t index, uint64_t first_index) {
    const Result<RangeResponse> head_response = ReadHeadKey(index);
    if (!head_response) return ForwardError(head_response);
    const Result<LogHead> head = AcceptHead(index, *head_response, head_response->header().revision());
    if (!head) return ForwardError(head);
    LogPage page{.head = *head};
    if (first_index > head->index) return page;
    const Result<RangeResponse> response = ReadEntries(index, first_index, head->index);
    if (!response) return ForwardError(response);
    if (response->kvs().empty() || response->kvs(0).key() != keys_.GetEntryKey(first_index)) {
      const Result<uint64_t> retained_index = FindFirstEntry(index, first_index, head->index);
      if (!retained_index) return ForwardError(retained_index);
      page.trimmed_index = *retained_index - 1;
      return page;
    }
    for (const etcdserverpb::KeyValue& pair : response->kvs()) {
      const std::string expected_key = keys_.GetEntryKey(first_index + page.entries.size());
      if (pair.key() != expected_key)
        return MakeError(ErrorCode::kCorrupt, "etcd key {} is missing", expected_key);
      Result<LogEntry> entry = DecompressEntry(pair.key(), pair.value());
      if (!entry) return ForwardError(entry);
      page.entries.push_back(std::move(*entry));
    }
    return page;
  }

  // Every step removes a prefix of the log, so steps may be delayed or repeated.
  Result<void> TrimNow(uint64_t index) {
    const Result<uint64_t> first_index = FindFirstEntry(member_index_, 0, index);
    if (!first_index) return ForwardError(first_index);
    if (*first_index > index) return {};
    for (uint64_t trimmed_index = *first_index - 1; trimmed_index < index;) {
      const uint64_t step_index = trimmed_index + 1;
      trimmed_index = std::min(index, trimmed_index + kTrimStepEntryCount);
      FAIRFS_RETURN_IF_ERROR(Call(&KV::Stub::DeleteRange,
                                  SelectEntries<etcdserverpb::DeleteRangeRequest>(step_index, trimmed_index),
                                  kTrimTimeout));
    }
    // etcd reuses the space only after a compaction. If this one fails, the next one covers it.
    const Result<RangeResponse> response = ReadHeadKey(member_index_);
    if (!response) return {};
    etcdserverpb::CompactionRequest compaction;
    compaction.set_revision(response->header().revision());
    compaction.set_physical(true);
    std::ignore = connections_[member_index_].Call(&KV::Stub::Compact, compaction, kTrimTimeout);
    return {};
  }

  const EtcdKeys keys_;
  const std::deque<EtcdConnection> connections_;
  LogWitness* const witness_;
  std::atomic<size_t> member_index_ = 0;   // Receives the calls.
  std::atomic<size_t> timeout_count_ = 0;  // Since the last success.
  std::atomic<bool> is_failing_ = false;
  // Only `call_thread_` uses these.
  std::optional<EtcdHead> known_head_;
  int unconfirmed_count_ = 0;
  uint64_t page_entry_count_ = kEtcdPageEntryCount;
  Duration page_timeout_ = kMinCallTimeout;

  EtcdMaintenance maintenance_;
  WorkerPool call_thread_;
  WorkerPool trim_thread_;
};

}  // namespace

std::unique_ptr<ConsensusLog> CreateEtcdLog(EventLoop& loop, const std::vector<Address>& endpoints,
                                            std::string_view cluster_name,
                                            const std::optional<ClusterKey>& key, LogWitness* witness) {
  return std::make_unique<EtcdLog>(loop, endpoints, cluster_name, key, witness);
}

Result<LogHead> ReadEtcdHead(const Address& endpoint, std::string_view cluster_name,
                             const std::optional<ClusterKey>& key, EtcdRead read, int64_t* revision) {
  const EtcdConnection connection(endpoint, key);
  connection.WaitUntilConnected(500ms);
  RangeRequest request;
  request.set_key(EtcdKeys(cluster_name).GetHeadKey());
  request.set_serializable(read == EtcdRead::kLocal);
  const Result<RangeResponse> response =
      connection.Call(&KV::Stub::Range, request, 1s, read == EtcdRead::kLinearizable);
  if (response && revision != nullptr) *revision = response->header().revision();
  return DecodeHead(response);
}

}  // namespace fairfs
