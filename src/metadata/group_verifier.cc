#include "metadata/group_verifier.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr Duration kResultLifetime = 10s;  // Longer than a client's interval between attempts.
constexpr Duration kRetryInterval = 1s;

}  // namespace

GroupVerifier::Key GroupVerifier::MakeKey(const CallerCredentials& credentials) {
  return {credentials.uid, absl::HashOf(credentials.unverified_groups)};
}

void GroupVerifier::ApplyRecentLookup(CallerCredentials& credentials) const {
  if (!look_up_groups_) credentials.unverified_groups.clear();
  if (credentials.unverified_groups.empty()) return;
  const auto entry = recent_groups_.find(MakeKey(credentials));
  if (entry == recent_groups_.end()) return;
  for (const uint32_t gid : std::exchange(credentials.unverified_groups, {})) {
    if (std::ranges::binary_search(entry->second, gid)) credentials.groups.push_back(gid);
  }
  credentials.omitted_groups.insert(credentials.omitted_groups.end(), entry->second.begin(),
                                    entry->second.end());
}

void GroupVerifier::StartLookup(const CallerCredentials& credentials) {
  if (credentials.unverified_groups.empty() || !busy_uids_.insert(credentials.uid).second) return;
  look_up_groups_(credentials.uid, credentials.unverified_groups,
                  lifetime_.Guard([this, key = MakeKey(credentials)](Result<std::vector<uint32_t>> groups) {
                    if (!groups) {
                      executor_.ScheduleAfter(kRetryInterval,
                                              lifetime_.Guard([this, key] { busy_uids_.erase(key.first); }));
                      return;
                    }
                    busy_uids_.erase(key.first);
                    if (recent_groups_.try_emplace(key, std::move(*groups)).second)
                      executor_.ScheduleAfter(kResultLifetime,
                                              lifetime_.Guard([this, key] { recent_groups_.erase(key); }));
                  }));
}

}  // namespace fairfs
