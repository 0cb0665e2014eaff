// Shares of the metadata leader, as clients observe them.
#include "client/test_fixture.h"

namespace fairfs {
namespace {

class MetadataWeightsTest : public ClientTest {
 protected:
  static constexpr size_t kRequestCount = 6000;

  // Sends kRequestCount requests of each job at once, the jobs' in turn.
  template <typename BuildRequest>
  void SendRequests(const std::vector<std::string>& jobs, BuildRequest build_request) {
    // In virtual time the leader is infinitely fast, so it has a backlog only if all arrive together.
    network.SetDeliveryPolicy([this, type = decltype(build_request("", 0))::kType,
                               arrival_time = executor.GetTime() + 100ms](const Envelope& envelope) {
      const Duration delay = arrival_time - executor.GetTime();
      return envelope.type == type && !envelope.is_reply && delay > 0s ? Delivery{.delay = delay}
                                                                       : Delivery{};
    });
    for (size_t index = 0; index < kRequestCount; ++index) {
      for (const std::string& job : jobs) {
        auto request = build_request(job, index);
        request.context.job = job;
        first.core.CallMetadata(std::move(request), {}, [this, job](const auto& reply) {
          EXPECT_OK(reply);
          completed_jobs_.push_back(job);
        });
      }
    }
    ASSERT_TRUE(executor.RunUntil([&] { return completed_jobs_.size() == jobs.size() * kRequestCount; }));
  }

  // Returns the job's part of the replies in the second half of the time in which every job was backlogged.
  double MeasureShare(const std::string& job) const {
    std::map<std::string, size_t> counts;
    const auto end = std::ranges::find_if(
        completed_jobs_, [&](const std::string& name) { return ++counts[name] == kRequestCount * 9 / 10; });
    const auto begin = completed_jobs_.begin() + (end - completed_jobs_.begin()) / 2;
    return static_cast<double>(std::count(begin, end, job)) / static_cast<double>(end - begin);
  }

  static StatRequest BuildStatRequest(const std::string& /*job*/, size_t /*index*/) { return {}; }

 private:
  std::vector<std::string> completed_jobs_;
};

TEST_F(MetadataWeightsTest, LookupsFollowWeights) {
  ASSERT_OK(Call(first, SetJobRequest{.name = "heavy", .weight = 4}));
  SendRequests({"light", "heavy"}, BuildStatRequest);
  EXPECT_NEAR(MeasureShare("heavy"), 0.8, 0.02);
}

TEST_F(MetadataWeightsTest, LogSpaceFollowsWeights) {
  ASSERT_OK(Call(first, SetJobRequest{.name = "heavy", .weight = 4}));
  SendRequests({"light", "heavy"}, [](const std::string& job, size_t index) {
    return MakeNodeRequest{.path = {.path = fmt::format("{}{}", job, index)},
                           .type = FileType::kSymlink,
                           .symlink_target = std::string(2000, 't')};
  });
  EXPECT_NEAR(MeasureShare("heavy"), 0.8, 0.03);
}

TEST_F(MetadataWeightsTest, JobsOfAnAccountShareItsWeight) {
  for (const char* name : {"a", "b", "c"})
    ASSERT_OK(Call(first, SetJobRequest{.name = name, .account = "lab"}));
  SendRequests({"a", "b", "c", "alone"}, BuildStatRequest);
  EXPECT_NEAR(MeasureShare("alone"), 0.5, 0.05);
}

TEST_F(MetadataWeightsTest, ScansPayForTheEntriesThatTheyVisit) {
  for (int index = 0; index < 50; ++index)
    ASSERT_OK(Call(first, MakeNodeRequest{.path = {.path = std::to_string(index)}}));
  SendRequests({"scan", "empty"}, [](const std::string& job, size_t /*index*/) {
    return PreviewScanRequest{
        .parameters = {kRootDirectory, {{kRootDirectory, job == "scan" ? 0 : kEndCookie}}}};
  });
  EXPECT_GT(MeasureShare("empty"), 0.8);
}

}  // namespace
}  // namespace fairfs
