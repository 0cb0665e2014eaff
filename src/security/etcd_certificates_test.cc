#include "security/etcd_certificates.h"

#include "rpc/loop_test_support.h"
#include "rpc/socket.h"
#include "security/process_test_support.h"

namespace fairfs {
namespace {

TEST(EtcdCertificatesTest, EtcdServesOnlyHoldersOfClusterKey) {
  const TemporaryDirectory directory;
  const auto loop = EventLoop::Create();
  const ClusterKey key = ClusterKey::Generate();
  std::vector<ListeningSocket> reservations(4);
  std::vector<std::string> urls;
  for (ListeningSocket& reservation : reservations) {
    reservation = OpenListeningSocket("127.0.0.1:0").value();
    urls.push_back("https://" + reservation.address);
  }
  reservations.clear();

  // A write needs both members, so it also exercises TLS between them.
  std::vector<std::unique_ptr<ChildProcess>> members;
  for (const size_t index : {0, 1}) {
    const std::string name = fmt::format("member{}", index);
    std::vector<std::string> arguments =
        PrepareEtcdTls(key, {"127.0.0.1"}, directory.GetPath(name)).value().etcd;
    arguments.insert(
        arguments.begin(),
        {"etcd", "--name=" + name, "--data-dir=" + directory.GetPath(name + "/data"),
         "--listen-client-urls=" + urls[index], "--advertise-client-urls=" + urls[index],
         "--listen-peer-urls=" + urls[2 + index], "--initial-advertise-peer-urls=" + urls[2 + index],
         fmt::format("--initial-cluster=member0={},member1={}", urls[2], urls[3])});
    members.push_back(std::make_unique<ChildProcess>(arguments, directory.GetPath(name + ".log")));
  }

  // `certificate_owner` names the directory of the client's certificate; if empty, it presents none.
  const auto put_value = [&](const std::string& certificate_owner, std::string_view timeout) {
    std::vector<std::string> arguments = {"etcdctl",
                                          "put",
                                          "key",
                                          "value",
                                          "--endpoints=" + urls[0],
                                          "--cacert=" + directory.GetPath("member0/authority.pem"),
                                          fmt::format("--command-timeout={}", timeout)};
    if (!certificate_owner.empty()) {
      arguments.push_back("--cert=" + directory.GetPath(certificate_owner + "/certificate.pem"));
      arguments.push_back("--key=" + directory.GetPath(certificate_owner + "/key.pem"));
    }
    ChildProcess client(arguments, directory.GetPath("client.log"));
    EXPECT_TRUE(RunUntil(*loop, [&] { return client.HasExited(); }));
    return client.HasSucceeded();
  };
  ASSERT_OK(PrepareEtcdTls(key, {"localhost"}, directory.GetPath("holder")));
  ASSERT_OK(PrepareEtcdTls(ClusterKey::Generate(), {"127.0.0.1"}, directory.GetPath("stranger")));
  ASSERT_TRUE(RunUntil(*loop, [&] { return put_value("holder", "5s"); }));
  EXPECT_FALSE(put_value("stranger", "500ms"));
  EXPECT_FALSE(put_value("", "500ms"));
}

}  // namespace
}  // namespace fairfs
