// The scheduling fields of data requests and replies, and job settings. Types 300 to 399.
#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "common/units.h"

namespace fairfs {

// The service that the sender's job received through this client from all disks. The count is cumulative, so
// a duplicated, reordered or forwarded note adds nothing at a disk that has seen a later one.
struct ServiceNote {
  ClientId client;          // Also the incarnation: a restarted client has a new id.
  uint64_t total_cost = 0;  // The sum of ServiceReceipt::cost.
  Duration age{};           // The time span that `total_cost` covers.
};

struct RequestTag {
  JobId job;
  // The start time of the application's operation. All fragments of one operation carry the same key.
  WallTime ordering_key;
  uint32_t fragment_count = 1;  // The number of requests in the operation.
  Duration client_wait{};       // The time from the start of the operation to this attempt.
  ServiceNote note;
  uint64_t written_bytes = 0;  // For a write: the total length of the earlier writes through its handle.
  uint64_t credit_id = 0;      // Of the link credit that the receiver has granted for the payload, or 0.
  TimePoint send_time;         // Of the payload, estimated on the receiver's clock. Zero if unknown.
  bool is_local = false;       // Set by the receiver: the sender runs on its host.
};

// What a reply says about the link of the server that sends it. See link_messages.h.
struct LinkNotice {
  uint64_t credit_id = 0;     // Unless 0, the receiver of the reply returns this credit at once.
  bool needs_credit = false;  // Large payloads for this server must wait for credit.
  TimePoint server_time;      // For RequestTag::send_time. Zero in a reply that has no notice.
  Duration reply_wait{};      // How long the job's next large reply would take to cross the link.
};

struct ServiceReceipt {
  // False if admission control deferred the request: it was not started, and the rest of the reply is
  // empty. The client sends it again after `retry_delay`.
  bool is_admitted = true;
  Duration retry_delay{};
  uint64_t window_bytes = 0;  // The bytes that this client may have in flight for the job on this disk.
  uint64_t cost = 0;          // Application bytes, or more for a seek-bound read.
  Duration queue_time{};      // From admission to dispatch.
  Duration disk_time{};       // From dispatch to completion.
  // Unless zero, the job's requests gather at some disk. See RequestPacer.
  Duration min_latency{};
  // For a read: the job waits much longer at this disk than at its others, so it should use other replicas.
  bool is_bottleneck = false;
  LinkNotice link;
};

struct JobSettings {
  std::string name;
  double weight = 1;
  uint64_t reservation_bytes_per_s = 0;  // Cluster-wide.
  uint64_t limit_bytes_per_s = 0;        // Cluster-wide; 0 is unlimited.
  std::string account;                   // If not empty, the job shares this account's weight.
};

struct AccountSettings {
  static constexpr size_t kRequiredFieldCount = 2;

  std::string name;
  double weight = 1;
};

// Jobs and accounts that are not listed have the default settings.
struct JobTable {
  static constexpr size_t kRequiredFieldCount = 3;

  uint64_t version = 0;
  std::vector<JobSettings> jobs;
  std::vector<AccountSettings> accounts;
};

// The load of one job on one disk, averaged over about a second.
struct JobLoad {
  static constexpr size_t kRequiredFieldCount = 8;

  JobId job;
  float weight = 1;
  float cost_per_s = 0;
  // Fractions of the disk's time.
  float read_fraction = 0;
  float write_fraction = 0;
  float backlog_fraction = 0;  // In which the job has queued work.
  bool is_limited = false;
  float write_backlog_s = 0;      // The transfer time of the writes that are queued now.
  float reserved_cost_per_s = 0;  // The job's cluster-wide reservation, in the unit of `cost_per_s`.
};

// The large payloads that a server receives, copies included, averaged over about 0.3 s.
struct LinkLoad {
  float bytes_per_s = 0;
  // The time that one takes to get its credit, to cross the network and to be handled by its shard. The
  // server is at the limit of its link or its CPU if `is_limited`, and `bytes_per_s` is then that limit.
  float wait_s = 0;
  bool is_limited = false;
};

// What placement knows about the load on a disk.
struct DiskLoad {
  static constexpr size_t kRequiredFieldCount = 5;

  float utilization = 0;
  float streaming_bytes_per_s = 0;  // Zero until the disk has streamed for a second.
  std::vector<JobLoad> jobs;        // The busiest client jobs.
  float other_fraction = 0;         // The time that the remaining client jobs use.
  float excess_wait_s = 0;          // By how much the jobs wait longer here than on their average disk.
  LinkLoad link;                    // The same for all disks of a server.
};

}  // namespace fairfs
