// The scheduling fields of data requests and replies, and job settings. Types 300 to 399.
#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "common/units.h"

namespace fairfs {

// The service that the sender's job received from other disks since its previous note to this disk.
struct ServiceNote {
  ClientId client;        // Also the incarnation: a restarted client has a new id.
  uint64_t sequence = 0;  // Increases with each note, so that a disk consumes a note at most once.
  uint64_t cost = 0;
  uint64_t reserved_cost = 0;  // The part of `cost` that was served under the job's reservation.
  Duration age{};              // The time span that the note covers.
};

struct RequestTag {
  JobId job;
  // The start time of the application's operation. All fragments of one operation carry the same key.
  WallTime ordering_key;
  uint32_t fragment_count = 1;  // The number of requests in the operation.
  Duration client_wait{};       // The time from the start of the operation to this attempt.
  ServiceNote note;
};

struct ServiceReceipt {
  // False if admission control deferred the request: it was not started, and the rest of the reply is
  // empty. The client sends it again after `retry_delay`.
  bool is_admitted = true;
  Duration retry_delay{};
  uint64_t credit_bytes = 0;  // The bytes that this client may have in flight for the job on this disk.
  uint64_t cost = 0;
  bool is_reserved = false;
  Duration queue_time{};  // From admission to dispatch.
  Duration disk_time{};   // From dispatch to completion.
};

struct JobSettings {
  std::string name;
  double weight = 1;
  uint64_t reservation_bytes_per_s = 0;  // Cluster-wide.
  uint64_t limit_bytes_per_s = 0;        // Cluster-wide; 0 is unlimited.
  std::string account;                   // If not empty, the job shares this account's weight.
};

struct AccountSettings {
  std::string name;
  double weight = 1;
};

// Jobs and accounts that are not listed have the default settings.
struct JobTable {
  uint64_t version = 0;
  std::vector<JobSettings> jobs;
  std::vector<AccountSettings> accounts;
};

// What placement knows about the load on a disk.
struct DiskLoad {
  float utilization = 0;
};

}  // namespace fairfs
