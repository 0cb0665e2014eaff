#include "rpc/address_resolver.h"

#include <atomic>
#include <future>

#include "rpc/loop_test_support.h"

namespace fairfs {
namespace {

using SocketAddresses = AddressResolver::SocketAddresses;

class AddressResolverTest : public testing::Test {
 protected:
  Result<SocketAddresses> LookUp(NameLookup lookup) {
    if (lookup == NameLookup::kNumericOnly) return MakeError(ErrorCode::kNotFound, "not numeric");
    answers_.at(lookup_count_++).get_future().wait();
    return SocketAddresses{ResolveAddress("127.0.0.1:1", NameLookup::kNumericOnly)->front(),
                           ResolveAddress("127.0.0.2:1", NameLookup::kNumericOnly)->front()};
  }

  SocketAddress ResolveFirstAddress() {
    return WaitForResult<SocketAddresses>(*loop_,
                                          [&](auto done) { resolver_.Resolve("host:1", std::move(done)); })
        ->front();
  }

  std::atomic<int> lookup_count_ = 0;
  std::array<std::promise<void>, 2> answers_;
  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  AddressResolver resolver_{static_cast<Reactor&>(*loop_),
                            [this](const Address&, NameLookup lookup) { return LookUp(lookup); }};
};

TEST_F(AddressResolverTest, ConnectionsShareOneLookupAndDoNotWaitForTheNext) {
  resolver_.Resolve("host:1", [](const Result<SocketAddresses>&) {});
  answers_[0].set_value();
  const SocketAddress first = ResolveFirstAddress();
  EXPECT_EQ(FormatAddress(first), "127.0.0.1:1");
  EXPECT_EQ(lookup_count_, 1);
  resolver_.ReportFailure("host:1", first);
  EXPECT_EQ(FormatAddress(ResolveFirstAddress()), "127.0.0.2:1");
  answers_[1].set_value();
}

}  // namespace
}  // namespace fairfs
