// Credit for large payloads on a server's link. It orders transfers, and no promise about data depends on it.
#pragma once

#include "protocol/remote_link.h"
#include "protocol/storage_messages.h"

namespace fairfs {

struct CreditReply {
  uint64_t credit_id = 0;  // For RequestTag::credit_id, or 0 if the request has not had its turn yet.
  LinkNotice link;
  std::optional<ServiceReceipt> deferral;  // If set, the disk would defer the write, so it gets no credit.
};

// A server answers a request for credit within this time.
inline constexpr Duration kMaxCreditWait = 2s;

// Asks the primary for credit for the payload of a write. kStaleGeneration says that a new write would get it
// too, and nothing about earlier attempts.
struct WriteCreditRequest {
  static constexpr MessageType kType = 303;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = CreditReply;

  ObjectTarget target;
  RequestTag tag;
  uint32_t size = 0;
};

// Asks a secondary for credit for its copy of a write that the primary has not started, or a disk
// for credit for the reply to its repair.
struct CopyCreditRequest {
  static constexpr MessageType kType = 304;
  static constexpr Access kAccess = Access::kServerOnly;
  using Reply = CreditReply;

  DiskId disk;
  RequestTag tag;
  uint32_t size = 0;
};

// Says that the reply with this credit has arrived, or that credit for a write will not be used.
struct ReturnCreditRequest {
  static constexpr MessageType kType = 305;
  static constexpr Access kAccess = Access::kAnyPeer;
  using Reply = EmptyReply;

  uint64_t credit_id = 0;
};

// Does nothing for an id of 0. Credit that is not returned expires.
inline void ReturnCredit(Transport& transport, const Address& address, uint64_t credit_id) {
  if (credit_id == 0) return;
  transport.Call(address, Lane::kData, {ReturnCreditRequest::kType, Encode(ReturnCreditRequest{credit_id})},
                 /*timeout=*/30s, [](const Result<Message>&) {});
}

// For a shard that relays a request to `address`, which the client cannot reach.
template <typename Reply>
Callback<WithPayload<Reply>> ReturnCreditOfReply(Transport& transport, Address address,
                                                 Callback<WithPayload<Reply>> done) {
  return [&transport, address = std::move(address),
          done = std::move(done)](Result<WithPayload<Reply>> reply) mutable {
    if constexpr (requires { reply->body.receipt; }) {
      if (reply) ReturnCredit(transport, address, std::exchange(reply->body.receipt.link.credit_id, 0));
    }
    done(std::move(reply));
  };
}

}  // namespace fairfs
