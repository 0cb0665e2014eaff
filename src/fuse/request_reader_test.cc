#include "fuse/request_reader.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/fuse.h>
#include <sys/socket.h>

#include <random>
#include <set>
#include <thread>

#include "common/file_descriptor.h"
#include "fuse/reply_writer.h"
#include "fuse/request_gate.h"

namespace fairfs {
namespace {

// Like the FUSE device, a sequenced-packet socket passes one whole message in each call.
class DeviceThreadsTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors.data()), 0);
    kernel_ = FileDescriptor(descriptors[0]);
    device_ = FileDescriptor(descriptors[1]);
    const int buffer_size = 8 * kMiB;  // Without the privilege, fewer messages wait at a time.
    setsockopt(kernel_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_size, sizeof(buffer_size));
  }

  FileDescriptor kernel_;
  FileDescriptor device_;
};

std::string BuildRequest(uint64_t unique) {
  constexpr auto kSizes =
      std::to_array<size_t>({0, 100, 16 * kKiB, 64 * kKiB, 129 * kKiB, 129 * kKiB, 160 * kKiB});
  std::mt19937_64 random(unique);
  std::string request = BuildFuseMessage(fuse_in_header{.unique = unique});
  for (size_t size = kSizes[random() % kSizes.size()]; size >= sizeof(uint64_t); size -= sizeof(uint64_t))
    request += BuildFuseMessage(random());
  return request;
}

TEST_F(DeviceThreadsTest, RequestsOfChangingSizesStayIntactAndInOrder) {
  constexpr uint64_t kRequestCount = 600;
  std::vector<std::string> sent;
  while (sent.size() < kRequestCount) sent.push_back(BuildRequest(2 * sent.size()));
  ASSERT_EQ(fcntl(device_.get(), F_SETFL, O_NONBLOCK), 0);
  const std::jthread kernel([&] {
    for (const std::string& request : sent)
      EXPECT_EQ(write(kernel_.get(), request.data(), request.size()), std::ssize(request));
    shutdown(kernel_.get(), SHUT_WR);
  });
  RequestReader reader(/*max_helper_count=*/3);
  std::vector<Buffer> requests;
  for (ReceivedRequests received; !received.has_ended;) {
    received = reader.ReadRequests(device_.get());
    std::ranges::move(received.requests, std::back_inserter(requests));
  }
  ASSERT_EQ(requests.size(), kRequestCount);
  for (uint64_t index = 0; index < kRequestCount; ++index)
    ASSERT_TRUE(requests[index].view() == sent[index]) << index;
}

TEST_F(DeviceThreadsTest, AllRepliesAreWrittenWhenTheWaitEnds) {
  constexpr uint64_t kReplyCount = 40;
  ReplyWriter writer(/*max_thread_count=*/4);
  for (uint64_t unique = 0; unique < kReplyCount; ++unique)
    writer.StartReply(device_.get(), unique,
                      {{Buffer::CopyFrom("#"), Buffer::CopyFrom(std::to_string(unique))}});
  writer.WaitUntilWritten();
  std::set<uint64_t> uniques;
  std::array<char, 100> bytes{};
  for (ssize_t size = 0; (size = recv(kernel_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT)) > 0;) {
    const std::string_view reply(bytes.data(), size);
    const auto header = ReadFuseStruct<fuse_out_header>(reply);
    EXPECT_EQ(header.len, reply.size());
    EXPECT_EQ(reply.substr(sizeof(header)), "#" + std::to_string(header.unique));
    uniques.insert(header.unique);
  }
  EXPECT_EQ(uniques.size(), kReplyCount);
}

}  // namespace
}  // namespace fairfs
