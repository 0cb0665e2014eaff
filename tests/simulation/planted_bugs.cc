#include "simulation/planted_bugs.h"

#include "replication/peer_messages.h"

namespace fairfs {
namespace {

void ForgeReplicaReply(const InterceptedCall& call) {
  if (call.request.type != ReplicateRequest::kType) return;
  call.executor.Post([done = std::exchange(call.done, [](const Result<Message>&) {})]() mutable {
    done(Message{ReplicateRequest::kType, Encode(ReplicateReply{})});
  });
}

void ForgeLeaseGrant(const InterceptedCall& call) {
  if (call.request.type != LeaseRequest::kType) return;
  LeaseReply forged{.standing_budget = kGiB};
  const LeaseRequest request = Decode<LeaseRequest>(call.request.body).value();
  for (const LeaseEntry& entry : request.entries) forged.granted.push_back({entry.group, entry.epoch});
  call.executor.Post([forged, done = std::exchange(call.done, [](const Result<Message>&) {})]() mutable {
    done(Message{LeaseRequest::kType, Encode(forged)});
  });
}

void ChangeRequestId(const InterceptedCall& call) {
  if (call.request.type != WriteRequest::kType) return;
  WriteRequest request = Decode<WriteRequest>(call.request.body).value();
  request.id.client.value = call.executor.GenerateRandom();
  call.request.body = Encode(request);
}

void DropSealedRange(const InterceptedCall& call) {
  if (call.request.type != SealObjectRequest::kType) return;
  call.done = [done = std::move(call.done)](Result<Message> message) mutable {
    if (message) {
      SealObjectReply reply = Decode<SealObjectReply>(message->body).value();
      if (!reply.held_ranges.empty()) reply.held_ranges.pop_back();
      message->body = Encode(reply);
    }
    done(std::move(message));
  };
}

// Raises the generation of each write to that of the last seal of its object.
Interceptor MakeSealBypass() {
  return [generations = std::map<ObjectId, uint64_t>()](const InterceptedCall& call) mutable {
    if (call.request.type == SealObjectRequest::kType) {
      const ObjectTarget target = Decode<SealObjectRequest>(call.request.body).value().target;
      generations[target.object] = target.generation;
    } else if (call.request.type == WriteRequest::kType) {
      WriteRequest request = Decode<WriteRequest>(call.request.body).value();
      request.target.generation = std::max(request.target.generation, generations[request.target.object]);
      call.request.body = Encode(request);
    }
  };
}

}  // namespace

std::unique_ptr<SimulatedCluster> CreateCluster(uint64_t seed, ClusterOptions options, PlantedBug bug) {
  options.disk.ignores_flushes = bug == PlantedBug::kAcknowledgeBeforeFlush;
  auto cluster = std::make_unique<SimulatedCluster>(seed, options);
  if (bug == PlantedBug::kAcknowledgeOneCopy) cluster->network().InterceptOutgoing(ForgeReplicaReply);
  if (bug == PlantedBug::kReadWithoutLease) cluster->network().InterceptOutgoing(ForgeLeaseGrant);
  if (bug == PlantedBug::kApplyRetryTwice) cluster->network().InterceptOutgoing(ChangeRequestId);
  if (bug == PlantedBug::kSealForgetsRange) cluster->network().InterceptOutgoing(DropSealedRange);
  if (bug == PlantedBug::kSealDoesNotFence) cluster->network().InterceptOutgoing(MakeSealBypass());
  return cluster;
}

}  // namespace fairfs
