#include "common/cluster_config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "common/test_support.h"

namespace fairfs {
namespace {

constexpr char kPath[] = "/etc/fairfs/cluster.toml";
constexpr char kText[] = R"(name = "lab"
[scheduler]
policy = "Per_Server"
seek_discount = inf
merging = false
[[etcd]]
client_address = "meta0:2379"
peer_address = "meta0:2380"
directory = "/var/lib/etcd"
[[metadata]]
address = "meta0:7000"
directory = "metadata"
[[storage]]
host = "oss0"
port = 7100
shard_count = 2
disks = [{ path = "/dev/sda" }, { path = "disk", size = "1 GiB", model = { seek_ms = 8 } }]
[[storage]]
host = "oss1"
port = 7101
rack = "r1"
disks = [{ path = "/dev/sda" }]
)";

TEST(ClusterConfigTest, ReadsHandWrittenFile) {
  const Result<ClusterConfig> config = ParseClusterConfig(kText, kPath);
  ASSERT_OK(config);
  EXPECT_EQ(config->scheduler.policy, PolicyName::kPerServer);
  EXPECT_FALSE(config->scheduler.use_merging);
  EXPECT_EQ(config->metadata_servers[0].directory, "/etc/fairfs/metadata");
  const StorageServerConfig& server = config->storage_servers[0];
  EXPECT_EQ(server.GetShardAddress(1), "oss0:7101");
  EXPECT_EQ(server.disks[1].size, kGiB);
  EXPECT_EQ(server.disks[1].model, DiskModelConfig{.seek_ms = 8});
  EXPECT_EQ(server.GetFailureDomain(), "oss0");
  EXPECT_EQ(config->storage_servers[1].GetFailureDomain(), "r1");
}

TEST(ClusterConfigTest, ShardsTakeTheirHostsInTurn) {
  const Result<ClusterConfig> original = ParseClusterConfig(
      absl::StrReplaceAll(kText,
                          {{"shard_count = 2", "shard_count = 2\nshard_hosts = [\"OSS0-a\", \"fd00::2\"]"}}),
      kPath);
  ASSERT_OK(original);
  const Result<ClusterConfig> config = ParseClusterConfig(FormatClusterConfig(*original, "/"), kPath);
  ASSERT_OK(config);
  const StorageServerConfig& server = config->storage_servers[0];
  EXPECT_EQ(server.GetShardAddress(0), "oss0-a:7100");
  EXPECT_EQ(server.GetShardAddress(1), "[fd00::2]:7101");
  EXPECT_EQ(server.GetFailureDomain(), "oss0");
}

TEST(ClusterConfigTest, WritesBaselinesOutsideTheSchedulerTable) {
  Result<ClusterConfig> config = ParseClusterConfig(kText, kPath);
  ASSERT_OK(config);
  EXPECT_THAT(
      FormatClusterConfig(*config, "/"),
      testing::HasSubstr("[scheduler]\nseek_discount = inf\n\n[baseline]\npolicy = \"per_server\"\n"));
  config->scheduler = {};
  EXPECT_THAT(FormatClusterConfig(*config, "/"), testing::Not(testing::HasSubstr("baseline")));
}

TEST(ClusterConfigTest, FormattedFileReadsBackEqual) {
  Result<ClusterConfig> config = ParseClusterConfig(kText, kPath);
  ASSERT_OK(config);
  config->storage_servers[1].disks[0].path = "/mnt/a \"quoted\" \\ päth";
  const std::string text = FormatClusterConfig(*config, "/etc/fairfs");
  const Result<ClusterConfig> copy = ParseClusterConfig(text, kPath);
  ASSERT_OK(copy);
  EXPECT_EQ(copy->scheduler, config->scheduler);
  EXPECT_EQ(copy->storage_servers[1].disks[0].path, config->storage_servers[1].disks[0].path);
  EXPECT_EQ(FormatClusterConfig(*copy, "/etc/fairfs"), text);
}

TEST(ClusterConfigTest, ErrorsNameFieldAndValue) {
  const std::tuple<std::string, std::string, std::string> cases[] = {
      {"port = 7100", "prot = 7100", "cluster.toml:15: storage[0].prot = 7100: unknown key"},
      {"port = 7100", "port = 70000",
       "storage[0].port = 70000: expected an unquoted integer from 1 to 65535"},
      {"port = 7100", "", "storage[0].port: this key is required"},
      {"port = 7100", "port = 65535", "the ports of 2 shards would pass 65535"},
      {"port = 7100", "port = 1\nport = 2", "cluster.toml:16:"},
      {"oss1", "OSS0", "on oss0 is already used by storage[0]"},
      {"oss1", "oss1:7100", "storage[1].host = \"oss1:7100\""},
      {"\"disk\"", "\"/dev/../dev/sda\"", "path /dev/sda on oss0 is already used by storage[0]"},
      {"meta0:7000", "meta0:2380", "port 2380 on meta0 is already used by etcd[0]"},
      {"meta0:7000", "0.0.0.0:7000", "metadata[0].address = \"0.0.0.0:7000\""},
      {"1 GiB", "1 GiG", "storage[0].disks[1].size = \"1 GiG\""},
      {"inf", "nan", "scheduler.seek_discount = nan"},
      {"Per_Server", "fifo", "expected one of fair, per_server"},
      {"shard_count = 2", "shard_count = 3", "shard_count = 3"},
      {"shard_count = 2", "shard_hosts = \"a\"", "expected a list of quoted strings"},
      {"shard_count = 2", "shard_hosts = [\"0.0.0.0\"]", "that clients can reach"},
      {"shard_count = 2", "shard_hosts = [\"a\", \"b\"]", "expected at most 1 host names"},
      {"shard_count = 2", "shard_count = 2\nshard_hosts = [\"oss1\"]", "port 7101 on oss1 is already used"},
      {"\"lab\"", "\"a/b\"", "name = \"a/b\""},
      {"[scheduler]", "[" + absl::StrReplaceAll(std::string(100'000, 'a'), {{"a", "a."}}) + "a]", "dots"}};
  for (const auto& [original, replacement, expected] : cases) {
    const Result<ClusterConfig> config =
        ParseClusterConfig(absl::StrReplaceAll(kText, {{original, replacement}}), kPath);
    ASSERT_FALSE(config) << expected;
    EXPECT_THAT(config.error().message, testing::HasSubstr(expected));
  }
}

}  // namespace
}  // namespace fairfs
