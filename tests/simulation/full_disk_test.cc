// Writes to groups that have a full disk.
#include "simulation/scenario.h"

namespace fairfs {
namespace {

class FullDiskTest : public Scenario {
 protected:
  // The history checker reports each write that is refused.
  void TearDown() override {
    std::vector<std::string> violations = cluster_->ListViolations();
    std::erase_if(violations, [&](const std::string& text) {
      return std::ranges::any_of(refused_writes_, [&](const std::string& write) {
        return text == "the error is not retryable\n  " + write;
      });
    });
    EXPECT_THAT(violations, testing::IsEmpty());
  }

  // Returns false if the write is refused for lack of space.
  bool WaitForWrite(OperationId id) {
    const Operation write = cluster_->WaitForOperation(id);
    if (write.IsSuccessful()) return true;
    EXPECT_TRUE(write.error && write.error->code == ErrorCode::kNoSpace && !IsPending(id))
        << DescribeOperation(write);
    refused_writes_.push_back(DescribeOperation(write));
    return false;
  }

 private:
  std::vector<std::string> refused_writes_;
};

TEST_F(FullDiskTest, TinyWritesThatFillTheDisksAreRefusedAndNeverWait) {
  StartCluster({.storage_host_count = 2});
  uint64_t offset = kLength;
  for (; primary_->reports().at(0).free_bytes > kMiB / 4; offset += 64 * kKiB) {
    if (!WaitForWrite(Submit(0, MakeWrite(offset, 64 * kKiB)))) break;
    RunFor(kHeartbeatInterval);
  }
  for (bool has_space = true; has_space;) {
    std::vector<OperationId> writes;
    for (uint32_t index = 0; index < 3000; ++index, offset += 2 * kWordSize)
      writes.push_back(Submit(index % 3, MakeWrite(offset, kWordSize)));
    for (const OperationId write : writes) {
      has_space &= WaitForWrite(write);
      if (HasFailure()) return;
    }
  }
}

}  // namespace
}  // namespace fairfs
