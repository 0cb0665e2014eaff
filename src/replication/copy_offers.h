// Offers a former member's old copy of a group to the members, before that copy is deleted.
#pragma once

#include <map>

#include "replication/group_context.h"

namespace fairfs {

// The old copy may have the only good version of a block that the members hold as lost.
class CopyOffers {
 public:
  explicit CopyOffers(DiskContext& disk) : disk_(disk) {}

  // Returns true once every member has taken what it needs in this epoch. Until then, repeats the offer.
  bool HasOffered(const GroupInfo& group);

 private:
  struct Offer {
    bool is_running = false;
    Epoch accepted_epoch;
  };

  DiskContext& disk_;
  std::map<GroupId, Offer> offers_;
};

}  // namespace fairfs
