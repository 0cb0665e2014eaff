#include "metadata/data_end_query.h"

namespace fairfs {
namespace {

constexpr Duration kQueryTimeout = 2s;

}  // namespace

void QueryDataEnd(Transport& transport, const Lifetime& lifetime, const ClusterMap& map,
                  const ObjectId& object, uint64_t generation, Callback<DataEndReply> done) {
  const GroupInfo& group = map.groups.at(object.group.value);
  const DiskInfo& primary = map.disks[group.members.front().disk.value];
  DataEndRequest request{{.object = object,
                          .disk = primary.id,
                          .epoch = group.epoch,
                          .generation = generation,
                          .capability = {.file = object.file, .job = kUrgentJob, .is_readable = true}}};
  // The primary's heartbeats do not prove that it accepts connections from this host.
  auto relay = [&transport, request, address = map.disks[group.members.back().disk.value].address,
                done = lifetime.Guard(std::move(done))](Result<DataEndReply> direct) mutable {
    if (direct) return done(std::move(direct));
    request.target.is_relayed = true;
    SendRequest(transport, address, request, kQueryTimeout, std::move(done));
  };
  SendRequest(transport, primary.address, request, kQueryTimeout, lifetime.Guard(std::move(relay)));
}

}  // namespace fairfs
