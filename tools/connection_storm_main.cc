// Starts many separately connected clients at once, which open one file and then each write it every second:
//   connection_storm CLUSTER_FILE CLIENTS SECONDS [FIRST_RANK [START_UNIX_SECONDS [STRIDE_GIB]]]
// Prints the time until all have opened and written, and the slowest write of each 5 s, which shows the cost
// of a restart during the run. Each client reads its last write back. With STRIDE_GIB, each client instead
// advances by that much four times a second; 16 gives the layout traffic of 40 TB in 10 minutes.
#include <algorithm>
#include <map>
#include <thread>

#include "client/client_core.h"
#include "common/cluster_config.h"
#include "rpc/socket.h"
#include "security/process_identity.h"

namespace fairfs {
namespace {

constexpr Duration kReportInterval = 5s;
constexpr Duration kStrideInterval = 250ms;

struct StormClient {
  uint64_t offset = 0;
  std::unique_ptr<Transport> transport;
  std::unique_ptr<ClientCore> core;
  std::shared_ptr<FileHandle> file;
  std::string written;
  std::string read;
};

class Storm {
 public:
  Storm(uint32_t client_count, Duration duration, uint64_t stride)
      : clients_(client_count), duration_(duration), stride_(stride) {}

  void Run(const ClusterConfig& config, uint64_t first_rank) {
    const TransportOptions options = LoadClientTransportOptions(config.security).value();
    for (StormClient& client : clients_) {
      client.offset = kFirstSegmentSize + first_rank++ * kMinStripeUnit;
      client.transport = loop_->CreateTransport(options);
      client.core = std::make_unique<ClientCore>(*loop_, *client.transport,
                                                 ClientCoreOptions{config.ListMetadataAddresses()});
      const OpenRequest open{.context = {{geteuid(), getegid()}},
                             .path = {.path = "storm"},
                             .is_writable = true,
                             .create = true};
      client.core->Open(open, 0, {}, [this, &client](Result<std::shared_ptr<FileHandle>> file) {
        client.file = file.value();
        open_time_ = GetElapsedTime();
        Write(client);
      });
    }
    loop_->Run();
    fmt::print("{} clients: all open after {:.2f} s, all written after {:.2f} s; slowest write of each 5 s:",
               clients_.size(), ConvertToSeconds(open_time_), ConvertToSeconds(first_write_time_));
    for (const auto& [interval, latency] : max_latencies_) fmt::print(" {:.2f}", ConvertToSeconds(latency));
    fmt::print("\n");
  }

 private:
  Duration GetElapsedTime() const { return loop_->GetTime() - start_time_; }

  TimePoint DrawNextWriteTime(const StormClient& client) const {
    const auto draw_delay = [&](Duration limit) { return Duration(loop_->GenerateRandom() % limit.count()); };
    if (stride_ == 0) return loop_->GetTime() + draw_delay(2s);
    return start_time_ + static_cast<int64_t>(client.offset / stride_ + 1) * kStrideInterval +
           draw_delay(kStrideInterval);
  }

  void Write(StormClient& client) {
    const Duration start = GetElapsedTime();
    if (start >= duration_ && !client.written.empty()) return Verify(client);
    const bool is_first = client.written.empty();
    if (!is_first) client.offset += stride_;
    client.written = fmt::format("{:20} {:20}", client.offset, start.count());
    client.file->Write(client.offset, client.written, {},
                       [this, &client, start, is_first](const Result<void>& result) {
                         FAIRFS_CHECK(result);
                         if (is_first) first_write_time_ = GetElapsedTime();
                         Duration& max_latency = max_latencies_[start / kReportInterval];
                         max_latency = std::max(max_latency, GetElapsedTime() - start);
                         loop_->ScheduleAt(DrawNextWriteTime(client), [this, &client] { Write(client); });
                       });
  }

  void Verify(StormClient& client) {
    client.read.resize(client.written.size());
    client.file->Read(client.offset, client.read, {}, [this, &client](const Result<size_t>& length) {
      FAIRFS_CHECK(length && client.read == client.written);
      if (++finished_count_ == clients_.size()) loop_->Stop();
    });
  }

  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  std::vector<StormClient> clients_;
  const Duration duration_;
  const uint64_t stride_;
  const TimePoint start_time_ = loop_->GetTime();
  Duration open_time_{};
  Duration first_write_time_{};
  std::map<int64_t, Duration> max_latencies_;
  size_t finished_count_ = 0;
};

}  // namespace
}  // namespace fairfs

int main(int argument_count, char** arguments) {
  using namespace fairfs;
  const Result<ClusterConfig> config =
      argument_count < 4
          ? MakeError(
                ErrorCode::kInvalidArgument,
                "usage: connection_storm CLUSTER_FILE CLIENTS SECONDS [FIRST_RANK [START [STRIDE_GIB]]]")
          : LoadClusterConfig(arguments[1]);
  if (!config) {
    fmt::print(stderr, "{}\n", config.error().message);
    return 2;
  }
  RaiseDescriptorLimit();
  if (argument_count > 5)
    std::this_thread::sleep_until(WallTime(std::chrono::seconds(std::stoll(arguments[5]))));
  Storm(std::stoul(arguments[2]), std::chrono::seconds(std::stoul(arguments[3])),
        argument_count > 6 ? std::stoull(arguments[6]) * kGiB : 0)
      .Run(*config, argument_count > 4 ? std::stoull(arguments[4]) : 0);
}
