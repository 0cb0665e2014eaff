#include "client/test_fixture.h"
#include "fakes/forwarding_executor.h"

namespace fairfs {
namespace {

class SkewedExecutor final : public ForwardingExecutor {
 public:
  SkewedExecutor(Executor& parent, Duration skew) : ForwardingExecutor(parent), skew_(skew) {}

  WallTime GetWallTime() const override { return ForwardingExecutor::GetWallTime() + skew_; }

 private:
  const Duration skew_;
};

// The parameter is the skew of the writer's wall clock.
class LeaderClockTest : public ClientTest, public testing::WithParamInterface<Duration> {
 protected:
  // Writes a file and sets its modification time, 200 ms apart. A writer whose clock is ahead writes first,
  // and its open's request is delayed. Otherwise it writes last, and the reply is delayed. Returns whether
  // the later of the two determines the time.
  bool IsOrderKept(Duration open_delay) {
    const bool is_write_later = GetParam() < 0s;
    network.SetDeliveryPolicy([=](const Envelope& envelope) {
      const bool is_delayed = envelope.type == OpenRequest::kType && envelope.is_reply == is_write_later;
      return is_delayed ? Delivery{.delay = open_delay} : Delivery{};
    });
    const std::shared_ptr<FileHandle> file =
        Wait<std::shared_ptr<FileHandle>>([&](auto done) {
          writer_.Open({.path = {.path = "file"}, .is_writable = true, .create = true}, 0, {},
                       std::move(done));
        }).value();
    const FileTime explicit_time(1234s);
    for (const bool is_write : {!is_write_later, is_write_later}) {
      if (is_write) {
        EXPECT_OK(Write(*file, 0, "data"));
      } else {
        EXPECT_OK(Call(second, SetAttributesRequest{.path = {.path = "file"},
                                                    .modification_time = {{.time = explicit_time}}}));
      }
      executor.RunFor(200ms);
    }
    EXPECT_OK(Close(*file));
    const FileAttributes attributes = Wait<FileAttributes>([&](auto done) {
                                        second.core.Stat({.path = {.path = "file"}}, {}, std::move(done));
                                      }).value();
    return (attributes.modification_time == explicit_time) != is_write_later;
  }

  SkewedExecutor writer_executor_{executor, GetParam()};
  std::unique_ptr<Transport> writer_transport_ =
      network.CreateTransport(executor, "writer", {.is_server = true});
  ClientCore writer_{writer_executor_, *writer_transport_, {.metadata_addresses = {kMetadataAddress}}};
};

TEST_P(LeaderClockTest, LaterOfAWriteAndAnExplicitTimePrevails) {
  EXPECT_TRUE(IsOrderKept(/*open_delay=*/1ms));
}

TEST_P(LeaderClockTest, SlowOpenKeepsTheOrderOfAWriteAndAnExplicitTime) {
  EXPECT_TRUE(IsOrderKept(/*open_delay=*/400ms));
}

TEST_P(LeaderClockTest, SlowOpenUsesTheClockSampleOfAnEarlierOne) {
  EXPECT_TRUE(IsOrderKept(/*open_delay=*/1ms));
  EXPECT_TRUE(IsOrderKept(/*open_delay=*/400ms));
}

INSTANTIATE_TEST_SUITE_P(Skews, LeaderClockTest, testing::Values(Duration(2s), Duration(-2s)));

}  // namespace
}  // namespace fairfs
