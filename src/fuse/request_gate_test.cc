#include "fuse/request_gate.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

#include <cerrno>

namespace fairfs {
namespace {

template <typename Argument = uint64_t>
std::string BuildRequest(fuse_opcode opcode, uint64_t unique, Argument argument = {}) {
  return BuildFuseMessage(fuse_in_header{.opcode = opcode, .unique = unique}, argument);
}

std::string BuildInterrupt(uint64_t unique) {
  return BuildRequest(FUSE_INTERRUPT, unique | 1, fuse_interrupt_in{unique});
}

TEST(RequestGateTest, ClosedGatePassesOnlyWhatTheAgentMayWaitFor) {
  RequestGate gate;
  gate.Close();
  const std::string write = BuildRequest(FUSE_WRITE, 2, fuse_write_in{});
  const std::string write_back = BuildRequest(FUSE_WRITE, 4, fuse_write_in{.write_flags = FUSE_WRITE_CACHE});
  const std::string read = BuildRequest(FUSE_READ, 6, fuse_read_in{.lock_owner = 1});
  const std::string page_read = BuildRequest(FUSE_READ, 8, fuse_read_in{});
  for (const std::string& request : {write, write_back, read, page_read})
    EXPECT_FALSE(gate.AdmitRequest(request, /*is_agent_waiting=*/false));
  EXPECT_TRUE(gate.AdmitRequest(BuildRequest(FUSE_FORGET, 10), /*is_agent_waiting=*/false));
  EXPECT_EQ(gate.GetRunningCount(), 0);
  EXPECT_EQ(gate.ReadmitHeldRequests(/*is_agent_waiting=*/true), (std::vector{write_back, page_read}));
  EXPECT_EQ(gate.GetRunningCount(), 2);
  gate.Open();
  EXPECT_EQ(gate.ReadmitHeldRequests(/*is_agent_waiting=*/false), (std::vector{write, read}));
}

TEST(RequestGateTest, WithdrawnLockWaitIsHeldBeforeItsInterrupt) {
  RequestGate gate;
  const std::string wait = BuildRequest(FUSE_SETLKW, 2);
  ASSERT_TRUE(gate.AdmitRequest(wait, /*is_agent_waiting=*/false));
  EXPECT_EQ(gate.Close().size(), 1);
  EXPECT_FALSE(gate.AdmitRequest(BuildInterrupt(2), /*is_agent_waiting=*/false));
  EXPECT_FALSE(gate.AdmitReply(2, -EINTR));
  EXPECT_EQ(gate.GetRunningCount(), 0);
  EXPECT_EQ(gate.held_requests(), (std::vector{wait, BuildInterrupt(2)}));
}

TEST(RequestGateTest, GrantedOrInterruptedLockWaitIsAnswered) {
  RequestGate gate;
  for (const std::string& request :
       {BuildRequest(FUSE_SETLKW, 2), BuildRequest(FUSE_SETLKW, 4), BuildInterrupt(4)})
    ASSERT_TRUE(gate.AdmitRequest(request, /*is_agent_waiting=*/false));
  EXPECT_EQ(gate.Close().size(), 1);
  EXPECT_TRUE(gate.AdmitReply(2, 0));
  EXPECT_TRUE(gate.AdmitReply(4, -EINTR));
  EXPECT_TRUE(gate.held_requests().empty());
}

}  // namespace
}  // namespace fairfs
