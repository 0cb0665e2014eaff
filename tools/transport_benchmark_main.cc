// Measures the TCP transport between two processes on loopback: throughput, latency, CPU and memory.
#include <sys/prctl.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "common/codec.h"
#include "rpc/blocking_call.h"
#include "rpc/event_loop.h"
#include "rpc/socket.h"
#include "security/handshake.h"

namespace fairfs {
namespace {

struct BenchmarkOptions {
  size_t request_size = 64 * kKiB;
  size_t reply_size = 0;
  size_t connection_count = 1;
  size_t call_count = 1;  // In flight, over all connections.
  double duration_s = 2;
  std::string authentication = "none";
  std::string munge_socket;
};

struct ResourceUsage {
  double cpu_us = 0;
  int64_t max_resident_kib = 0;
};

enum RequestType : uint16_t { kTransfer, kGetUsage };
constexpr size_t kBodySize = 256;  // About the size of an encoded WriteRequest.

ResourceUsage GetResourceUsage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {static_cast<double>((usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1'000'000 +
                              usage.ru_utime.tv_usec + usage.ru_stime.tv_usec),
          usage.ru_maxrss};
}

// Writes the listening address to `address_pipe`, and serves until the process is killed.
void RunServer(const BenchmarkOptions& options, const TransportOptions& transport_options, int address_pipe) {
  const auto loop = EventLoop::Create();
  const auto transport = loop->CreateTransport(transport_options);
  const Buffer payload = Buffer::CopyFrom(std::string(options.reply_size, 'r'));
  const Address address =
      transport
          ->Listen("127.0.0.1:0",
                   [&](const Peer&, Message request, Callback<Message> done) {
                     done(request.type == kGetUsage ? Message{kGetUsage, Encode(GetResourceUsage())}
                                                    : Message{kTransfer, "", payload});
                   })
          .value();
  FAIRFS_CHECK(write(address_pipe, address.data(), address.size()) > 0);
  loop->Run();
}

class BenchmarkClient {
 public:
  BenchmarkClient(const BenchmarkOptions& options, const TransportOptions& transport_options, Address address)
      : options_(options), address_(std::move(address)) {
    for (size_t index = 0; index < options.connection_count; ++index) {
      transports_.push_back(loop_->CreateTransport(transport_options));
    }
  }

  void Run() {
    // In batches, because the kernel needs seconds to find 20,000 free ports.
    double connect_s = 0;
    while (next_transport_ < transports_.size()) {
      connect_s += MakeCalls(std::min<size_t>(transports_.size() - next_transport_, 1000), 0s);
    }
    const ResourceUsage server_before = GetServerUsage();
    const ResourceUsage client_before = GetResourceUsage();
    const double elapsed_s = MakeCalls(options_.call_count, ConvertFromSeconds(options_.duration_s));
    const ResourceUsage server = GetServerUsage();
    const auto count = static_cast<double>(reply_count_);
    fmt::print(
        "{:.0f} calls/s, {:.2f} GB/s, mean latency {:.1f} us, CPU per call: client {:.2f} us, server {:.2f} "
        "us; "
        "connected in {:.3f} s, server memory {} MiB\n",
        count / elapsed_s, count * (options_.request_size + options_.reply_size) / elapsed_s / 1e9,
        elapsed_s * 1e6 * options_.call_count / count,
        (GetResourceUsage().cpu_us - client_before.cpu_us) / count,
        (server.cpu_us - server_before.cpu_us) / count, connect_s, server.max_resident_kib / 1024);
  }

 private:
  // Keeps `call_count` calls in flight for `duration`, and returns the seconds until the last reply.
  double MakeCalls(size_t call_count, Duration duration) {
    const TimePoint start_time = loop_->GetTime();
    end_time_ = start_time + duration;
    reply_count_ = 0;
    for (pending_count_ = 0; pending_count_ < call_count; ++pending_count_) SendCall();
    loop_->Run();
    return ConvertToSeconds(loop_->GetTime() - start_time);
  }

  void SendCall() {
    Transport& transport = *transports_[next_transport_++ % transports_.size()];
    transport.Call(address_, Lane::kData, {kTransfer, std::string(kBodySize, 'b'), payload_}, 60s,
                   [this](Result<Message> reply) {
                     if (!reply) throw std::runtime_error(reply.error().message);
                     ++reply_count_;
                     if (loop_->GetTime() < end_time_) return SendCall();
                     if (--pending_count_ == 0) loop_->Stop();
                   });
  }

  ResourceUsage GetServerUsage() {
    const Result<Message> reply = RunUntilComplete<Message>(*loop_, [&](auto done) {
      transports_[0]->Call(address_, Lane::kData, {kGetUsage}, 60s, std::move(done));
    });
    return Decode<ResourceUsage>(reply.value().body).value();
  }

  BenchmarkOptions options_;
  Address address_;
  Buffer payload_ = Buffer::CopyFrom(std::string(options_.request_size, 'q'));
  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  std::vector<std::unique_ptr<Transport>> transports_;
  TimePoint end_time_;
  size_t next_transport_ = 0;
  size_t pending_count_ = 0;
  uint64_t reply_count_ = 0;
};

}  // namespace
}  // namespace fairfs

int main(int argc, char** argv) {
  fairfs::BenchmarkOptions options;
  CLI::App app("Measures the TCP transport between two processes on loopback");
  app.add_option("--request-size", options.request_size)->transform(CLI::AsSizeValue(false));
  app.add_option("--reply-size", options.reply_size)->transform(CLI::AsSizeValue(false));
  app.add_option("--connections", options.connection_count)->check(CLI::PositiveNumber);
  app.add_option("--in-flight", options.call_count)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.duration_s);
  app.add_option("--authentication", options.authentication)->check(CLI::IsMember({"none", "key", "munge"}));
  app.add_option("--munge-socket", options.munge_socket);
  CLI11_PARSE(app, argc, argv);

  const auto key = fairfs::ClusterKey::Generate();
  fairfs::TransportOptions transport_options;
  if (options.authentication != "none") {
    transport_options.authenticator = fairfs::CreateKeyAuthenticator(key, {options.munge_socket});
  }
  fairfs::RaiseDescriptorLimit();
  std::array<int, 2> address_pipe{};
  FAIRFS_CHECK(pipe(address_pipe.data()) == 0);
  const pid_t server = fork();
  FAIRFS_CHECK(server >= 0);
  if (server == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    fairfs::RunServer(options, transport_options, address_pipe[1]);
  }
  close(address_pipe[1]);
  if (options.authentication == "munge") {
    transport_options.authenticator =
        fairfs::CreateUserAuthenticator(key.public_key(), {options.munge_socket});
  }
  std::array<char, 64> address{};
  FAIRFS_CHECK(read(address_pipe[0], address.data(), address.size() - 1) > 0);
  fairfs::BenchmarkClient(options, transport_options, address.data()).Run();
}
