#include "cluster/absent_members.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>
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

// Returns the id that etcd derives from `peer_url` and `token` at a bootstrap.
uint64_t ComputeBootstrapId(const std::string& peer_url, const std::string& token) {
  const std::string text = peer_url + token;
  std::array<unsigned char, SHA_DIGEST_LENGTH> hash{};
  SHA1(reinterpret_cast<const unsigned char*>(text.data()), text.size(), hash.data());
  return std::accumulate(hash.begin(), hash.begin() + sizeof(uint64_t), uint64_t{0},
                         [](uint64_t id, unsigned char byte) { return id << 8 | byte; });
}

// Without a token, the new cluster has the old one's id. A process of the old cluster may have the id of a
// replacement, which the new one does not know and cannot remove. A refused connection does not prove that it
// has stopped, because a firewall may reject it.
Result<void> CheckExcluded(const ClusterConfig& config, const std::vector<ListedEtcdMember>& members,
                           uint32_t absent_index) {
  const auto has_default_id = [&](const ListedEtcdMember& member) {
    return member.id == ComputeBootstrapId(member.peer_url, config.name);
  };
  if (std::ranges::none_of(members, has_default_id)) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "etcd member {} does not answer and may still run with its old log; empty the directories of "
      "the other members, and bootstrap them again with one new token in their bootstrap files",
      absent_index);
}

// `config.etcd_members[0].directory` receives a client certificate.
Result<void> RemoveMembers(const ClusterConfig& config, const std::optional<ClusterKey>& key,
                           const Address& endpoint, const std::vector<uint32_t>& indexes) {
  const Result<EtcdPrograms> programs = EtcdPrograms::Create(config, 0, key);
  if (!programs) return ForwardError(programs);
  const Result<std::vector<ListedEtcdMember>> members = programs->ListMembers(endpoint);
  if (!members) return ForwardError(members);
  for (const uint32_t index : indexes) {
    FAIRFS_RETURN_IF_ERROR(CheckExcluded(config, *members, index));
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
