#include "scheduler/counter_exchange.h"

#include "common/test_support.h"
#include "fakes/memory_transport.h"

namespace fairfs {
namespace {

constexpr JobId kJob = MakeJobId("job");
constexpr Slice kSlice{.bytes = 64 * kKiB, .device_time = 1ms};
constexpr Duration kSliceInterval = 10ms;
constexpr double kShardBytesPerSecond = kSlice.bytes * (1s / kSliceInterval);

// Every shard has one disk, which serves kJob at kShardBytesPerSecond.
class CounterExchangeTest : public testing::Test {
 protected:
  struct Shard {
    Shard(CounterExchangeTest& test, const std::string& host)
        : transport(test.network_.CreateTransport(test.executor_, host)),
          queue(test.executor_),
          exchange(test.executor_, *transport, dispatcher, test.map_) {}

    std::unique_ptr<Transport> transport;
    Dispatcher dispatcher;
    FairQueue queue;
    CounterExchange exchange;
  };

  CounterExchangeTest() {
    map_.version = 1;
    network_.SetDeliveryPolicy([this](const Envelope& envelope) {
      const bool is_remote = envelope.source != envelope.destination;
      remote_call_count_ += is_remote && !envelope.is_reply;
      return Delivery{.is_dropped = is_remote && (envelope.source == isolated_host_ ||
                                                  envelope.destination == isolated_host_)};
    });
    executor_.SchedulePeriodically(kSliceInterval, [this] {
      for (Shard& shard : shards_) {
        shard.queue.SetBacklog(kJob, Backlog{executor_.GetTime()});
        if (shard.queue.PickNext().job) shard.queue.Charge(kJob, kSlice);
      }
    });
  }

  void AddShard(uint32_t server) {
    const std::string host = fmt::format("server{}", server);
    const Address address = fmt::format("{}:{}", host, 7100 + shards_.size());
    map_.disks.push_back(
        {.id = {static_cast<uint32_t>(shards_.size())}, .server = {server}, .address = address});
    Shard& shard = shards_.emplace_back(*this, host);
    ASSERT_TRUE(shard.transport->Listen(address, std::bind_front(&Dispatcher::Dispatch, &shard.dispatcher)));
    shard.exchange.SetAddress(address);
    shard.exchange.AddQueue(shard.queue);
  }

  // The shards of one server do not register in sequence.
  void AddServers(uint32_t server_count, uint32_t shard_count) {
    for (uint32_t index = 0; index < server_count * shard_count; ++index) AddShard(index % server_count);
  }

  void ExpectSum(size_t shard_index, size_t expected_shard_count) {
    const std::vector<JobStatistics> statistics = shards_[shard_index].exchange.GetJobStatistics();
    ASSERT_EQ(statistics.size(), 1);
    EXPECT_NEAR(statistics[0].bytes_per_s / kShardBytesPerSecond, expected_shard_count, 0.3) << shard_index;
  }

  ManualExecutor executor_;
  MemoryNetwork network_;
  ClusterMap map_;
  std::deque<Shard> shards_;
  std::string isolated_host_;
  int remote_call_count_ = 0;
};

TEST_F(CounterExchangeTest, EveryShardCountsEveryShardOnce) {
  AddServers(/*server_count=*/7, /*shard_count=*/1);
  for (const uint32_t server : {2, 2, 2, 6}) AddShard(server);
  executor_.RunFor(20s);
  for (size_t index = 0; index < shards_.size(); ++index) ExpectSum(index, shards_.size());
}

TEST_F(CounterExchangeTest, NetworkCallsDoNotDependOnShardCount) {
  AddServers(/*server_count=*/16, /*shard_count=*/8);
  executor_.RunFor(1s);
  remote_call_count_ = 0;
  executor_.RunFor(kRoundTime);
  EXPECT_EQ(remote_call_count_, 16 * 6);
}

TEST_F(CounterExchangeTest, IsolatedServerHidesOnlyItsOwnService) {
  AddServers(/*server_count=*/8, /*shard_count=*/3);
  executor_.RunFor(1s);
  isolated_host_ = "server0";
  executor_.RunFor(30s);
  for (size_t index = 0; index < shards_.size(); ++index) ExpectSum(index, index % 8 == 0 ? 3 : 21);
}

}  // namespace
}  // namespace fairfs
