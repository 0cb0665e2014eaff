// Blocking calls to the metadata leader and to storage shards, for administrative tools.
#pragma once

#include <unistd.h>

#include <memory>

#include "client/metadata_client.h"
#include "client/process_credentials.h"
#include "common/cluster_config.h"
#include "common/concurrent_loop.h"
#include "protocol/admin_messages.h"
#include "rpc/blocking_call.h"
#include "rpc/event_loop.h"

namespace fairfs {

// Not thread-safe.
class AdminClient {
 public:
  static Result<std::unique_ptr<AdminClient>> Connect(const std::string& config_path);
  AdminClient(ClusterConfig config, const TransportOptions& options);

  const ClusterConfig& config() const { return config_; }

  // Retries until `timeout`. The default is enough for an election.
  template <typename Request>
  Result<typename Request::Reply> CallLeader(Request request, Duration timeout = kDefaultTimeout) {
    request.context.credentials = GetProcessCredentials();
    return RunUntilComplete<typename Request::Reply>(*loop_, [&](auto done) {
      metadata_.Call(std::move(request), metadata_.MakeDeadline({timeout}), std::move(done));
    });
  }

  // Sends a request of the servers, which has no credentials, to the last known leader. Does not repeat it.
  template <typename Request>
  Result<typename Request::Reply> SendToLeader(const Request& request) {
    return RunUntilComplete<typename Request::Reply>(
        *loop_, [&](auto done) { metadata_.SendOnce(request, kDefaultTimeout, std::move(done)); });
  }

  // Makes one attempt at each call, many at a time, and returns the results in the same order.
  template <typename Request>
  std::vector<Result<typename Request::Reply>> CallShards(
      const std::vector<std::pair<Address, Request>>& calls, Duration timeout) {
    std::vector<Result<typename Request::Reply>> results(calls.size());
    if (calls.empty()) return results;
    const auto call_shard = [&](size_t index, Callback<void> done) {
      SendRequest(*transport_, calls[index].first, calls[index].second, timeout,
                  [&results, index, done = std::move(done)](Result<typename Request::Reply> reply) mutable {
                    results[index] = std::move(reply);
                    done({});
                  });
    };
    RunConcurrentLoop(calls.size(), kMaxCallCount, call_shard,
                      [this](const Result<void>&) { loop_->Stop(); });
    loop_->Run();
    return results;
  }

  // Makes one attempt at each metadata server, and returns the results in the order of the cluster file.
  template <typename Request>
  std::vector<Result<typename Request::Reply>> CallMetadataServers(const Request& request, Duration timeout) {
    std::vector<std::pair<Address, Request>> calls;
    for (const Address& address : config_.ListMetadataAddresses()) calls.emplace_back(address, request);
    return CallShards(calls, timeout);
  }

 private:
  static constexpr Duration kDefaultTimeout = 6s;
  static constexpr size_t kMaxCallCount = 1024;

  const ClusterConfig config_;
  const std::unique_ptr<EventLoop> loop_;
  const std::unique_ptr<Transport> transport_;
  MetadataClient metadata_;
};

}  // namespace fairfs
