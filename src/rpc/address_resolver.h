// Resolves the addresses of one transport. A name lookup outlives the connection that started it, and its
// result serves later connections, so a slow or dead DNS server delays only the first.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "common/lifetime.h"
#include "common/thread_pool.h"
#include "rpc/reactor.h"
#include "rpc/socket.h"

namespace fairfs {

class AddressResolver {
 public:
  using SocketAddresses = std::vector<SocketAddress>;
  using Lookup = std::function<Result<SocketAddresses>(const Address&, NameLookup)>;

  explicit AddressResolver(Reactor& reactor, Lookup lookup = ResolveAddress);

  // `done` runs later, unless this is destroyed first or many newer calls wait for the same lookup.
  void Resolve(const Address& address, Callback<SocketAddresses> done);
  // Puts `failed` last among the results for `address`, and makes the next call look the name up again.
  void ReportFailure(const Address& address, const SocketAddress& failed);

 private:
  struct Entry {
    SocketAddresses addresses;
    TimePoint refresh_time = TimePoint::min();
    bool is_looking_up = false;
    std::deque<Callback<SocketAddresses>> waiters;
  };

  void FinishLookup(Entry& entry, const Result<SocketAddresses>& result);

  Reactor& reactor_;
  const Lookup lookup_;
  std::map<Address, Entry> entries_;
  Lifetime lifetime_;
  ThreadPool threads_;  // Apart from the reactor's, so that slow lookups delay no handshake.
};

}  // namespace fairfs
