// The administrator's requests about client sessions. Types 760 to 769.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/units.h"
#include "protocol/metadata_context.h"

namespace fairfs {

inline constexpr uint32_t kMaxListedClientCount = 64;
inline constexpr uint32_t kMaxListedFileCount = 100;

enum class ClientState : uint8_t {
  kActive,
  // It may rely on storage servers that this leader does not hear, so its session does not expire.
  kRetained,
  kEvicting,
};

struct ClientStatus {
  static constexpr size_t kRequiredFieldCount = 7;

  ClientId id;
  ClientState state = ClientState::kActive;
  uint32_t uid = 0;
  Duration idle_time{};  // At most the length of the leader's term.
  // Both are at most kMaxListedFileCount.
  uint32_t handle_count = 0;
  uint32_t locked_file_count = 0;
  std::string description;  // Empty until the client has had a file open for a keep-alive interval.
};

struct ListClientsReply {
  std::vector<ClientStatus> clients;  // In the order of their ids.
  std::optional<ClientId> next_id;    // Absent on the last page.
};

// Lists up to kMaxListedClientCount of the sessions that have not ended.
struct ListClientsRequest {
  FAIRFS_METADATA_REQUEST(760, ListClientsReply, false, kOther);

  RequestContext context;
  ClientId first_id;
};

// Refuses the client's requests until its session has expired, and does not let it take its locks back. The
// reply does not wait for that. Returns kNotFound if there is no such session.
struct EvictClientRequest {
  FAIRFS_METADATA_REQUEST(761, EmptyReply, true, kOther);

  RequestContext context;
  ClientId client;
  bool is_powered_off = false;  // The administrator's word, which ClientState::kRetained requires.
};

}  // namespace fairfs
