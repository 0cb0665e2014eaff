// The durations on which safety depends. Other timeouts only affect speed, and are defined where they are
// used.
//
// The holder of a lease counts from the sending of its request, and the grantor from its answer.
#pragma once

#include "common/units.h"

namespace fairfs {

// No host's monotonic clock runs more than this much faster than another's.
inline constexpr int kMaxClockDriftPercent = 20;

// Returns how long one host must wait until `duration` has passed on every other.
constexpr Duration AddClockDrift(Duration duration) { return duration * (100 + kMaxClockDriftPercent) / 100; }
// Returns how long one host can rely on `duration` not having passed on any other.
constexpr Duration SubtractClockDrift(Duration duration) {
  return duration * 100 / (100 + kMaxClockDriftPercent);
}

inline constexpr Duration kHeartbeatInterval = 200ms;

// Read leases between the members of a group. Writes wait for the grant to a dead member.
inline constexpr Duration kReplicaGrantDuration = 880ms;
inline constexpr Duration kReplicaLeaseDuration = SubtractClockDrift(kReplicaGrantDuration);
inline constexpr Duration kReplicaLeaseRenewalInterval = 200ms;
static_assert(2 * kReplicaLeaseRenewalInterval < kReplicaLeaseDuration,
              "one lost renewal must not end the lease");

// The metadata leader's lease.
inline constexpr Duration kLeaderLeaseDuration = 1s;
inline constexpr Duration kLeaderLeaseRenewalInterval = 150ms;
inline constexpr Duration kElectionTimeout = 1250ms;
static_assert(AddClockDrift(kLeaderLeaseDuration) <= kElectionTimeout, "two leaders must not overlap");
static_assert(2 * kLeaderLeaseRenewalInterval < kLeaderLeaseDuration,
              "one lost renewal must not end the lease");
// A leader counts as isolated at most this long after most storage servers have last heard it.
inline constexpr Duration kMaxIsolationDelay = 1300ms;
// A client relies on the storage servers' word that there is no leader for this long after it has asked.
inline constexpr Duration kSilenceAnswerLifetime = 1s;

// A session expires after this long without any request. Time without a leader does not count.
inline constexpr Duration kSessionTimeout = 20s;
inline constexpr Duration kKeepAliveInterval = 4s;
// How long a client relies on a confirmation of its write-behind grant, which also renews the session.
inline constexpr Duration kConfirmationLifetime = SubtractClockDrift(kSessionTimeout);
static_assert(2 * kKeepAliveInterval < kConfirmationLifetime, "one lost keep-alive must not end the session");
// For this long, a client relies on the silence of servers that a leader could drain without them.
inline constexpr Duration kMaxDrainableSilence = 60s;
// The leader's clock for sessions stands this long for such a server.
inline constexpr Duration kRemovedServerTimeout = AddClockDrift(kMaxDrainableSilence) - kSessionTimeout;
static_assert(kRemovedServerTimeout > Duration::zero());

// A kAppend lock is a lease. If the leader has had no request for it from its holder for this long, it gives
// the lock to the next client that asks. The holder still unlocks, which says that its append has ended.
inline constexpr Duration kAppendLockTimeout = 2s;
inline constexpr Duration kAppendLeaseDuration = SubtractClockDrift(kAppendLockTimeout);

// Leases on files, from the time at which the leader answers a poll.
inline constexpr Duration kFileLeaseDuration = 2200ms;
inline constexpr Duration kLeaseExpiryTime = AddClockDrift(kFileLeaseDuration);  // The leader's longest wait.
inline constexpr Duration kCachingPollTime = 900ms;  // The `wait_time` of a holder with caches.
static_assert(2 * kCachingPollTime < kFileLeaseDuration, "a lease must last until the next poll is answered");
// The highest age of a current WriterStamp, and the leader's wait for that.
inline constexpr Duration kWriterStampDuration = 2s;
inline constexpr Duration kWriterStampExpiryTime = AddClockDrift(kWriterStampDuration);
static_assert(kWriterStampExpiryTime < kLeaseExpiryTime,
              "a suspension must take effect before the lease expires");

// A storage server admits a write only within this time of its `send_time`.
inline constexpr Duration kMaxWriteAge = 90s;
// For this long, the leader announces the writes that a lost writer may have had in flight.
inline constexpr Duration kAbandonedWriteLifetime = 2min;
static_assert(AddClockDrift(kMaxWriteAge) <= kAbandonedWriteLifetime,
              "no write may arrive after its announcements have ended");

// A client must not retry a write for longer than this. Servers remember it for twice as long.
inline constexpr Duration kMaxRetryAge = 30min;

}  // namespace fairfs
