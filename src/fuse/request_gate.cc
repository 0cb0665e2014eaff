#include "fuse/request_gate.h"

#include <linux/fuse.h>

#include <cerrno>

namespace fairfs {
namespace {

template <typename T>
T ReadArgument(std::string_view request) {
  return ReadFuseStruct<T>(request, sizeof(fuse_in_header));
}

}  // namespace

bool RequestGate::MayPassClosedGate(std::string_view request, bool is_agent_waiting) const {
  switch (ReadFuseStruct<fuse_in_header>(request).opcode) {
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
      return true;
    case FUSE_INTERRUPT: {
      const uint64_t unique = ReadArgument<fuse_interrupt_in>(request).unique;
      return running_.contains(unique) && !withdrawn_waits_.contains(unique);
    }
    case FUSE_LOOKUP:
    case FUSE_GETATTR:
    case FUSE_GETXATTR:
      return is_agent_waiting;
    case FUSE_READ:  // Only a read that fills the page cache has no owner.
      return is_agent_waiting && ReadArgument<fuse_read_in>(request).lock_owner == 0;
    case FUSE_WRITE:
      return is_agent_waiting && (ReadArgument<fuse_write_in>(request).write_flags & FUSE_WRITE_CACHE) != 0;
    default:
      return false;
  }
}

bool RequestGate::AdmitRequest(std::string_view request, bool is_agent_waiting) {
  if (is_closed_ && !MayPassClosedGate(request, is_agent_waiting)) {
    held_.emplace_back(request);
    return false;
  }
  RecordAdmission(request);
  return true;
}

std::vector<std::string> RequestGate::ReadmitHeldRequests(bool is_agent_waiting) {
  std::vector<std::string> admitted;
  for (std::string& request : std::exchange(held_, {})) {
    const bool may_pass = !is_closed_ || MayPassClosedGate(request, is_agent_waiting);
    if (may_pass) RecordAdmission(request);
    (may_pass ? admitted : held_).push_back(std::move(request));
  }
  return admitted;
}

std::vector<uint64_t> RequestGate::ListPendingRequests() const {
  std::vector<uint64_t> uniques(running_.begin(), running_.end());
  for (const std::string& request : held_) uniques.push_back(ReadFuseStruct<fuse_in_header>(request).unique);
  return uniques;
}

void RequestGate::RecordAdmission(std::string_view request) {
  const auto header = ReadFuseStruct<fuse_in_header>(request);
  if (header.opcode == FUSE_INTERRUPT) {
    const uint64_t unique = ReadArgument<fuse_interrupt_in>(request).unique;
    lock_waits_.erase(unique);
    withdrawn_waits_.erase(unique);
  } else if (header.opcode != FUSE_FORGET && header.opcode != FUSE_BATCH_FORGET) {
    running_.insert(header.unique);
    if (header.opcode == FUSE_SETLKW) lock_waits_.emplace(header.unique, request);
  }
}

bool RequestGate::AdmitReply(uint64_t unique, int error) {
  running_.erase(unique);
  lock_waits_.erase(unique);
  auto withdrawn = withdrawn_waits_.extract(unique);
  if (!withdrawn || error != -EINTR) return true;
  // It precedes a FUSE_INTERRUPT for it that has arrived meanwhile.
  held_.insert(held_.begin(), std::move(withdrawn.mapped()));
  return false;
}

std::vector<std::string> RequestGate::Close() {
  is_closed_ = true;
  std::vector<std::string> interrupts;
  for (auto& [unique, request] : std::exchange(lock_waits_, {})) {
    const fuse_in_header header{.len = sizeof(fuse_in_header) + sizeof(fuse_interrupt_in),
                                .opcode = FUSE_INTERRUPT,
                                .unique = unique | 1};
    interrupts.push_back(BuildFuseMessage(header, fuse_interrupt_in{unique}));
    withdrawn_waits_.emplace(unique, std::move(request));
  }
  return interrupts;
}

}  // namespace fairfs
