#include "storage_server/upload_queue.h"

#include <gmock/gmock.h>

#include "fakes/manual_executor.h"

namespace fairfs {
namespace {

using testing::ElementsAre;

constexpr JobId kJob{1};
constexpr ByteRange kRange{0, 16 * kMiB};

class UploadQueueTest : public testing::Test {
 protected:
  // The upload's id is that of its base.
  void RequestGrant(uint64_t base, JobId job = kJob) {
    queue_.RequestGrant(job, {.base = BaseId{base}}, {{DiskId(), base}, kRange},
                        [this, base](const Result<UploadGrantReply>& reply) {
                          (reply.value().is_granted ? granted_bases_ : refused_bases_).push_back(base);
                        });
  }
  void WriteRange(uint64_t base) {
    for (uint64_t offset = kRange.begin; offset < kRange.end; offset += kMiB)
      queue_.RecordPiece(kJob, {DiskId(), base}, offset, kMiB);
  }

  ManualExecutor executor_;
  UploadQueue queue_{executor_};
  std::vector<uint64_t> granted_bases_;
  std::vector<uint64_t> refused_bases_;
};

TEST_F(UploadQueueTest, OldestBaseGoesFirstAndOtherJobsDoNotWait) {
  for (const uint64_t base : {5, 6, 9, 7, 8}) RequestGrant(base);
  RequestGrant(10, JobId{2});
  EXPECT_THAT(granted_bases_, ElementsAre(5, 6, 10));
  WriteRange(5);
  EXPECT_THAT(granted_bases_, ElementsAre(5, 6, 10, 7));
  for (const uint64_t base : {6, 7}) WriteRange(base);
  EXPECT_THAT(granted_bases_, ElementsAre(5, 6, 10, 7, 8, 9));
}

TEST_F(UploadQueueTest, RepeatedRequestTakesNoSecondGrant) {
  for (const uint64_t base : {1, 1, 1, 2}) RequestGrant(base);
  EXPECT_THAT(granted_bases_, ElementsAre(1, 1, 1, 2));
}

TEST_F(UploadQueueTest, GrantsOfDeadWorkersExpire) {
  for (const uint64_t base : {1, 2, 3}) RequestGrant(base);
  executor_.RunFor(1200ms);
  EXPECT_THAT(granted_bases_, ElementsAre(1, 2, 3));
}

TEST_F(UploadQueueTest, WaiterBehindSlowUploadsIsAnsweredInTime) {
  for (const uint64_t base : {1, 2, 3}) RequestGrant(base);
  for (int step = 0; step < 11; ++step) {
    for (const uint64_t base : {1, 2}) queue_.RecordPiece(kJob, {DiskId(), base}, 0, /*written_bytes=*/0);
    executor_.RunFor(kMaxUploadGrantWait / 10);
  }
  EXPECT_THAT(granted_bases_, ElementsAre(1, 2));
  EXPECT_THAT(refused_bases_, ElementsAre(3));
}

}  // namespace
}  // namespace fairfs
