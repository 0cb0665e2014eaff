// Client cores against the production metadata and storage servers, in virtual time.
#pragma once

#include <deque>
#include <random>
#include <set>

#include "client/client_core.h"
#include "common/test_support.h"
#include "fakes/memory_device.h"
#include "fakes/memory_log.h"
#include "fakes/memory_store.h"
#include "fakes/memory_transport.h"
#include "metadata/metadata_service.h"
#include "protocol/storage_messages.h"
#include "storage_server/storage_shard.h"

namespace fairfs {

// Lets a test observe a client's calls, and replace or alter their replies.
class InterceptingTransport final : public Transport {
 public:
  // Returns true if it has taken over the call. It may instead wrap `done`.
  using Interceptor = std::function<bool(const Address&, const Message&, Callback<Message>& done)>;

  explicit InterceptingTransport(std::unique_ptr<Transport> inner) : inner_(std::move(inner)) {}

  void Call(const Address& address, Lane lane, Message request, Duration timeout,
            Callback<Message> done) override {
    ++call_counts[request.type];
    if (interceptor && interceptor(address, request, done)) return;
    inner_->Call(address, lane, std::move(request), timeout, std::move(done));
  }
  void Connect(const Address& address, Lane lane) override { eager_connections.emplace(address, lane); }
  Result<Address> Listen(const Address& address, RequestHandler handler) override {
    return inner_->Listen(address, std::move(handler));
  }

  Interceptor interceptor;
  std::map<MessageType, size_t> call_counts;
  std::set<std::pair<Address, Lane>> eager_connections;

 private:
  std::unique_ptr<Transport> inner_;
};

inline std::string GenerateBytes(size_t size, uint64_t seed = 1) {
  std::minstd_rand random(seed);
  std::string bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(random() >> 8);
  return bytes;
}

class ClientTest : public testing::Test {
 protected:
  static constexpr uint32_t kServerCount = 4;
  static constexpr const char* kMetadataAddress = "metadata:1";

  struct TestClient {
    TestClient(ClientTest& test, const std::string& host, const Peer& identity = {.is_server = true},
               std::shared_ptr<SharedLockTable> shared_locks = nullptr)
        : transport(test.network.CreateTransport(test.executor, host, identity)),
          core(test.executor, transport,
               {.metadata_addresses = {kMetadataAddress}, .shared_locks = std::move(shared_locks)}) {}

    InterceptingTransport transport;
    ClientCore core;
  };

  struct StorageServer {
    StorageServer(ClientTest& test, uint32_t index, const std::string& host)
        : transport(test.network.CreateTransport(test.executor, host)),
          device(test.executor, test.disk_sizes[index]),
          shard(test.executor, transport, {ServerId{index}, host, host + ":1", {kMetadataAddress}},
                {{0, &device}}) {}

    InterceptingTransport transport;
    MemoryDevice device;
    StorageShard shard;
  };

  void SetUp() override {
    network.SetDeliveryPolicy([this](const Envelope& envelope) {
      const bool is_isolated =
          isolated_hosts.contains(envelope.source) || isolated_hosts.contains(envelope.destination);
      return Delivery{.is_dropped = is_isolated || (drop_message && drop_message(envelope))};
    });
    ASSERT_OK(metadata.Start());
    for (uint32_t index = 0; index < disk_sizes.size(); ++index) {
      ASSERT_OK(servers.emplace_back(*this, index, fmt::format("storage{}", index)).shard.Start());
    }
    executor.RunFor(5s);
  }

  template <typename T, typename Start>
  Result<T> Wait(Start start) {
    return WaitForResult<T>(executor, std::move(start), 10min);
  }

  std::shared_ptr<FileHandle> Open(TestClient& client, const std::string& path = "file",
                                   uint64_t write_behind_bytes = 0) {
    const auto file = Wait<std::shared_ptr<FileHandle>>([&](auto done) {
      client.core.Open({.path = {.path = path}, .is_writable = true, .create = true}, write_behind_bytes, {},
                       std::move(done));
    });
    FAIRFS_CHECK(file.has_value());
    return *file;
  }

  Result<void> Write(FileHandle& file, uint64_t offset, std::string_view data,
                     const CallOptions& options = {}) {
    return Wait<void>([&](auto done) { file.Write(offset, data, options, std::move(done)); });
  }

  Result<std::string> TryRead(FileHandle& file, uint64_t offset, size_t length,
                              const CallOptions& options = {}) {
    std::string data(length, '?');
    const Result<size_t> read_length =
        Wait<size_t>([&](auto done) { file.Read(offset, data, options, std::move(done)); });
    if (!read_length) return ForwardError(read_length);
    return data.substr(0, *read_length);
  }

  std::string Read(FileHandle& file, uint64_t offset, size_t length) {
    const Result<std::string> data = TryRead(file, offset, length);
    EXPECT_OK(data);
    return data.value_or("");
  }

  Result<FileAttributes> Truncate(FileHandle& file, uint64_t size) {
    return Wait<FileAttributes>([&](auto done) { file.Truncate(size, false, {}, std::move(done)); });
  }

  Result<void> Sync(FileHandle& file, const CallOptions& options = {}) {
    return Wait<void>([&](auto done) { file.Sync(options, std::move(done)); });
  }

  Result<void> Close(FileHandle& file) {
    return Wait<void>([&](auto done) { file.Close({}, std::move(done)); });
  }

  uint64_t GetSize(TestClient& client) {
    const Result<FileAttributes> attributes = Wait<FileAttributes>(
        [&](auto done) { client.core.Stat({.path = {.path = "file"}}, {}, std::move(done)); });
    EXPECT_OK(attributes);
    return attributes ? attributes->size : UINT64_MAX;
  }

  template <typename Request>
  Result<typename Request::Reply> Call(TestClient& client, Request request, const CallOptions& options = {}) {
    return Wait<typename Request::Reply>(
        [&](auto done) { client.core.CallMetadata(std::move(request), options, std::move(done)); });
  }

  // Makes the next `count` calls of `type` by `client` fail with `code` without being sent.
  void RefuseCalls(TestClient& client, MessageType type, ErrorCode code, size_t count = SIZE_MAX) {
    client.transport.interceptor = [=, this](const Address&, const Message& request,
                                             Callback<Message>& done) mutable {
      if (request.type != type || count == 0) return false;
      --count;
      executor.Post([code, done = std::move(done)]() mutable { done(MakeError(code, "injected")); });
      return true;
    };
  }

  std::vector<uint64_t> disk_sizes = std::vector(kServerCount, kGiB);  // One for each server.
  ManualExecutor executor;
  MemoryNetwork network;
  std::set<std::string, std::less<>> isolated_hosts;
  std::function<bool(const Envelope&)> drop_message;
  MemoryLogState log_state;
  MemoryStoreImage store_image;
  MemoryLog log{executor, log_state};
  MemoryStore store{executor, store_image};
  std::unique_ptr<Transport> metadata_transport = network.CreateTransport(executor, "metadata");
  MetadataService metadata{executor, *metadata_transport, log, store, {.addresses = {kMetadataAddress}}};
  std::deque<StorageServer> servers;
  TestClient first{*this, "first"};
  TestClient second{*this, "second"};
};

}  // namespace fairfs
