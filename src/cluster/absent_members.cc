#include "cluster/absent_members.h"

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <numeric>
#include <thread>

#include "cluster/etcd_programs.h"
#include "common/file_io.h"
#include "metadata/etcd_log.h"
#include "security/process_identity.h"

namespace fairfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kStartTimeout = 10s;
constexpr Duration kPollInterval = 200ms;

// `config.etcd_members[0].directory` receives a client certificate.
Result<void> RemoveMembers(const ClusterConfig& config, const std::optional<ClusterKey>& key,
                           const Address& endpoint, const std::vector<uint32_t>& indexes) {
  const Result<EtcdPrograms> programs = EtcdPrograms::Create(config, 0, key);
  if (!programs) return ForwardError(programs);
  const Result<std::vector<ListedEtcdMember>> members = programs->ListMembers(endpoint);
  if (!members) return ForwardError(members);
  for (const uint32_t index : indexes) {
    const auto member =
        std::ranges::find(*members, programs->DescribeMember(index).peer_url, &ListedEtcdMember::peer_url);
    if (member != members->end()) FAIRFS_RETURN_IF_ERROR(programs->RemoveMember(endpoint, member->id));
  }
  return {};
}

}  // namespace

Result<std::vector<uint32_t>> RemoveAbsentEtcdMembers(const ClusterConfig& config) {
  const Result<ServerIdentity> identity = LoadServerIdentity(config.security, ServerKind::kMetadata);
  if (!identity) return ForwardError(identity);
  std::vector<uint32_t> absent(config.etcd_members.size());
  std::iota(absent.begin(), absent.end(), 0);
  Address endpoint;
  TimePoint deadline = Clock::now() + kStartTimeout;
  for (; Clock::now() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    for (const uint32_t index : std::vector(absent)) {
      const Address& address = config.etcd_members[index].client_address;
      const Result<LogHead> head = ReadEtcdHead(address, config.name, identity->key, EtcdRead::kLinearizable);
      if (!head) continue;
      if (head->index != 0) {
        return MakeError(ErrorCode::kNotEmpty, "etcd already holds {} log entries of cluster '{}'",
                         head->index, config.name);
      }
      if (std::exchange(endpoint, address).empty()) deadline = Clock::now() + kStartTimeout;
      std::erase(absent, index);
    }
    if (absent.empty()) return absent;
  }
  if (endpoint.empty()) return MakeError(ErrorCode::kUnavailable, "no etcd member is in a quorum");

  ClusterConfig client_config = config;
  std::error_code error;
  std::string& directory = client_config.etcd_members[0].directory;
  directory = std::filesystem::temp_directory_path(error) / "fairfs-restore-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return MakeSystemError(errno, "cannot create " + directory);
  const Result<void> removed = RemoveMembers(client_config, identity->key, endpoint, absent);
  std::filesystem::remove_all(directory, error);
  if (!removed) return ForwardError(removed);
  return absent;
}

}  // namespace fairfs
