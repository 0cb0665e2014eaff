#include "replication/copy_offers.h"

#include "common/concurrent_loop.h"

namespace fairfs {
namespace {

constexpr Duration kOfferTimeout = 3s;

}  // namespace

bool CopyOffers::HasOffered(const GroupInfo& group) {
  Offer& offer = offers_[group.id];
  if (offer.accepted_epoch == group.epoch) return true;
  if (std::exchange(offer.is_running, true)) return false;
  RunConcurrentLoop(
      group.members.size(), 1,
      [this, group](size_t index, Callback<void> done) {
        const DiskId member = group.members[index].disk;
        SendRequest(disk_.transport, disk_.map.disks[member.value].address,
                    OfferCopyRequest{{member, group.id, group.epoch}, disk_.disk}, kOfferTimeout,
                    [done = std::move(done)](const Result<EmptyReply>& reply) mutable {
                      done(reply ? Result<void>() : ForwardError(reply));
                    });
      },
      [&offer, epoch = group.epoch](const Result<void>& result) {
        offer = {.accepted_epoch = result ? epoch : Epoch{}};
      });
  return false;
}

}  // namespace fairfs
