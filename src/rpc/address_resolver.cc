#include "rpc/address_resolver.h"

#include <algorithm>
#include <cstring>

namespace fairfs {
namespace {

constexpr size_t kMaxLookupThreadCount = 16;
constexpr Duration kRefreshInterval = 30s;
// The connections of older waiters have been retired.
constexpr size_t kMaxWaiterCount = 64;

bool IsSameAddress(const SocketAddress& first, const SocketAddress& second) {
  return first.size == second.size && std::memcmp(&first.storage, &second.storage, first.size) == 0;
}

}  // namespace

AddressResolver::AddressResolver(Reactor& reactor, Lookup lookup)
    : reactor_(reactor), lookup_(std::move(lookup)), threads_(kMaxLookupThreadCount) {}

void AddressResolver::Resolve(const Address& address, Callback<SocketAddresses> done) {
  const auto post_result = [&](Result<SocketAddresses> result) {
    reactor_.Post(
        [result = std::move(result), done = std::move(done)]() mutable { done(std::move(result)); });
  };
  Result<SocketAddresses> numeric = lookup_(address, NameLookup::kNumericOnly);
  if (numeric || numeric.error().code != ErrorCode::kNotFound) return post_result(std::move(numeric));
  Entry& entry = entries_[address];
  if (entry.addresses.empty()) {
    if (entry.waiters.size() == kMaxWaiterCount) entry.waiters.pop_front();
    entry.waiters.push_back(std::move(done));
  } else {
    post_result(entry.addresses);
  }
  if (reactor_.GetTime() < entry.refresh_time || std::exchange(entry.is_looking_up, true)) return;
  auto finish =
      lifetime_.Guard([this, &entry](const Result<SocketAddresses>& result) { FinishLookup(entry, result); });
  threads_.Post([this, address, finish = std::move(finish)]() mutable {
    reactor_.PostFromAnyThread([result = lookup_(address, NameLookup::kBlocking),
                                finish = std::move(finish)]() mutable { finish(result); });
  });
}

void AddressResolver::FinishLookup(Entry& entry, const Result<SocketAddresses>& result) {
  entry.is_looking_up = false;
  if (result) {
    // An unchanged result keeps the order that the failures have produced.
    if (!std::ranges::is_permutation(entry.addresses, *result, IsSameAddress)) entry.addresses = *result;
    entry.refresh_time = reactor_.GetTime() + kRefreshInterval;
  }
  for (Callback<SocketAddresses>& waiter : std::exchange(entry.waiters, {})) waiter(result);
}

void AddressResolver::ReportFailure(const Address& address, const SocketAddress& failed) {
  const auto entry = entries_.find(address);
  if (entry == entries_.end()) return;
  SocketAddresses& addresses = entry->second.addresses;
  std::stable_partition(addresses.begin(), addresses.end(),
                        [&](const SocketAddress& other) { return !IsSameAddress(other, failed); });
  entry->second.refresh_time = TimePoint::min();
}

}  // namespace fairfs
