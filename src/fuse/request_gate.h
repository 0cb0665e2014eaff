// Tracks the kernel's requests until their replies, and holds new ones back while the mount prepares a
// restart. It sees the bytes of the FUSE protocol, and performs no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace fairfs {

class RequestGate {
 public:
  // Returns false if it holds `request` back. With `is_agent_waiting`, the requests that a call of the agent
  // may wait for pass a closed gate.
  bool AdmitRequest(std::string_view request, bool is_agent_waiting);
  // Returns false if the kernel must not get this reply, because its request is held again.
  bool AdmitReply(uint64_t unique, int error);

  // A wait for a lock may never end. Returns the FUSE_INTERRUPT requests that withdraw those waits, which the
  // caller must process.
  std::vector<std::string> Close();
  void Open() { is_closed_ = false; }
  bool IsClosed() const { return is_closed_; }
  size_t GetRunningCount() const { return running_.size(); }
  // Returns the unique ids of the running and the held requests.
  std::vector<uint64_t> ListPendingRequests() const;
  // Returns the held requests that may now pass, in order. They count as admitted.
  std::vector<std::string> ReadmitHeldRequests(bool is_agent_waiting);
  const std::vector<std::string>& held_requests() const { return held_; }

 private:
  bool MayPassClosedGate(std::string_view request, bool is_agent_waiting) const;
  void RecordAdmission(std::string_view request);

  bool is_closed_ = false;
  absl::flat_hash_set<uint64_t> running_;
  // By unique id. Those that no signal has interrupted, and those that Close has.
  absl::flat_hash_map<uint64_t, std::string> lock_waits_;
  absl::flat_hash_map<uint64_t, std::string> withdrawn_waits_;
  std::vector<std::string> held_;
};

// Returns the struct at `offset` of a FUSE message, with zeros for the bytes that the message lacks.
template <typename T>
T ReadFuseStruct(std::string_view message, size_t offset = 0) {
  T value{};
  if (offset < message.size()) message.copy(reinterpret_cast<char*>(&value), sizeof(value), offset);
  return value;
}

template <typename... Structs>
std::string BuildFuseMessage(const Structs&... parts) {
  std::string message;
  (message.append(reinterpret_cast<const char*>(&parts), sizeof(parts)), ...);
  return message;
}

}  // namespace fairfs
