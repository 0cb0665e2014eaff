#include "client/request_pacer.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

// Returns the number of consecutive fast requests that are paced.
int CountPacedRequests(RequestPacer& pacer) {
  int count = 0;
  while (pacer.RecordRequest(10ms)) ++count;
  return count;
}

TEST(RequestPacerTest, HandleWithoutSlowRequestsIsNotPaced) {
  RequestPacer pacer;
  EXPECT_EQ(CountPacedRequests(pacer), 0);
}

TEST(RequestPacerTest, StripedHandleIsPacedBetweenItsSlowRequests) {
  RequestPacer pacer;
  for (int index = 1; index <= 100; ++index)
    EXPECT_EQ(pacer.RecordRequest(index % 8 == 0 ? 1200ms : 10ms), index >= 8) << index;
  EXPECT_LT(CountPacedRequests(pacer), 32);
}

TEST(RequestPacerTest, HandleThatUsedOnlyTheBottleneckIsSoonReleased) {
  RequestPacer pacer;
  for (int index = 0; index < 16; ++index) pacer.RecordRequest(1200ms);
  EXPECT_LE(CountPacedRequests(pacer), 4);
}

}  // namespace
}  // namespace fairfs
