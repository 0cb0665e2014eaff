#include "cluster/admin_client.h"

#include "security/process_identity.h"

namespace fairfs {

Result<std::unique_ptr<AdminClient>> AdminClient::Connect(const std::string& config_path) {
  Result<ClusterConfig> config = LoadClusterConfig(config_path);
  FAIRFS_RETURN_IF_ERROR(config);
  const Result<TransportOptions> options = LoadClientTransportOptions(config->security);
  FAIRFS_RETURN_IF_ERROR(options);
  return std::make_unique<AdminClient>(std::move(*config), *options);
}

AdminClient::AdminClient(ClusterConfig config, const TransportOptions& options)
    : config_(std::move(config)),
      loop_(EventLoop::Create()),
      transport_(loop_->CreateTransport(options)),
      metadata_(*loop_, *transport_, config_.ListMetadataAddresses(), kDefaultTimeout) {}

}  // namespace fairfs
