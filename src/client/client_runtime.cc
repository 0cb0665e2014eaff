#include "client/client_runtime.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "client/job_identity.h"
#include "client/process_credentials.h"
#include "client/shared_lock_table.h"
#include "common/cluster_config.h"
#include "rpc/parallel_transport.h"
#include "security/process_identity.h"

namespace fairfs {
namespace {

constexpr uint32_t kMaxThreadCount = 256;
// A session that cannot be closed in this time expires by itself.
constexpr Duration kCloseSessionTimeout = 1s;

std::string GetSetting(const std::string& value, const char* variable) {
  const char* fallback = std::getenv(variable);
  return value.empty() && fallback != nullptr ? fallback : value;
}

std::string ChooseJob(const ClientOptions& options) {
  std::string job = GetSetting(options.job, "FAIRFS_JOB");
  if (!job.empty()) return job;
  return IdentifyJob(ReadProcessFile("self", "cgroup"), ReadJobEnvironment("self"));
}

}  // namespace

ClientThread::ClientThread(std::unique_ptr<EventLoop> loop, const TransportOptions& transport_options,
                           const ClientCoreOptions& options)
    : process_id_(getpid()),
      loop_(std::move(loop)),
      transport_(CreateParallelTransport(*loop_, transport_options, [this] { current_thread = this; })),
      core_(*loop_, *transport_, options) {
  // The new thread inherits this mask, so that the application's signal handlers never run on it.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  const absl::Cleanup restore_signals = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "fairfs-client");
    current_thread = this;
    loop_->Run();
  });
}

ClientThread::~ClientThread() {
  loop_->PostFromAnyThread([this] {
    core_.CloseSession({.timeout = kCloseSessionTimeout}, [this](Result<void>) { loop_->Stop(); });
  });
  thread_.join();
  transport_->DetachPayloads();  // Its threads outlive the core.
}

bool ClientThread::IsInChildProcess() const { return getpid() != process_id_; }

Result<void> ClientThread::CheckMayBlock() const {
  if (IsAnyCurrent())
    return MakeError(ErrorCode::kNotPermitted, "a completion must not make a blocking call");
  return CheckProcess();
}

Result<void> ClientThread::CheckProcess() const {
  if (!IsInChildProcess()) return {};
  return MakeError(ErrorCode::kNotPermitted, "a client of process {} cannot be used after fork", process_id_);
}

Result<std::shared_ptr<ClientRuntime>> ClientRuntime::Create(const ClientOptions& options) {
  if (options.thread_count == 0 || options.thread_count > kMaxThreadCount) {
    return MakeError(ErrorCode::kInvalidArgument, "thread_count {} is not in [1, {}]", options.thread_count,
                     kMaxThreadCount);
  }
  const std::string config_path = GetSetting(options.config_path, "FAIRFS_CONFIG");
  const Result<ClusterConfig> config = LoadClusterConfig(config_path);
  if (!config) return ForwardError(config);
  Result<TransportOptions> transport_options = LoadClientTransportOptions(config->security);
  if (!transport_options) return ForwardError(transport_options);
  transport_options->polls_for_replies = true;
  transport_options->max_io_thread_count = ChooseMaxIoThreadCount() / options.thread_count;
  const Result<uint64_t> read_ahead_bytes = ChooseReadAheadBytes();
  if (!read_ahead_bytes) return ForwardError(read_ahead_bytes);

  std::shared_ptr<ClientRuntime> runtime(new ClientRuntime(), &ClientRuntime::Destroy);
  runtime->caller_ = {.credentials = GetProcessCredentials(), .job = ChooseJob(options)};
  const ClientCoreOptions core_options{
      .metadata_addresses = config->ListMetadataAddresses(),
      .timeout = options.timeout,
      .is_zero_copy = true,
      .max_read_ahead_bytes = *read_ahead_bytes / options.thread_count,
      .description = DescribeProcess(),
      .shared_locks = options.thread_count > 1 ? std::make_shared<SharedLockTable>() : nullptr};
  for (uint32_t index = 0; index < options.thread_count; ++index) {
    Result<std::unique_ptr<EventLoop>> loop = EventLoop::TryCreate();
    if (!loop) return ForwardError(loop);
    try {
      runtime->threads_.push_back(
          std::make_unique<ClientThread>(std::move(*loop), *transport_options, core_options));
    } catch (const std::system_error& error) {
      return MakeSystemError(error.code().value(), "cannot start a client thread");
    }
  }
  return runtime;
}

void ClientRuntime::Destroy(ClientRuntime* runtime) {
  // A child process has none of the threads, and shares the connections with its parent.
  if (!runtime->threads_.empty() && runtime->threads_.front()->IsInChildProcess()) return;
  if (!ClientThread::IsAnyCurrent()) return delete runtime;
  try {
    std::thread([runtime] { delete runtime; }).detach();
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread to disconnect, so the client stays connected: {}", error.what());
  }
}

}  // namespace fairfs
