// A GoogleTest fixture for scripted faults around one file.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "common/test_support.h"
#include "protocol/storage_messages.h"
#include "simulation/planted_bugs.h"

namespace fairfs {

// File 0 starts with one acknowledged write, `first_write_`, of kLength bytes at offset 0. Every client has
// read it. Each test ends with the checks of SimulatedCluster::ListViolations.
class Scenario : public testing::Test {
 protected:
  static constexpr uint64_t kLength = 8 * kKiB;

  void StartCluster(const ClusterOptions& options = {.storage_host_count = 4},
                    PlantedBug bug = PlantedBug::kNone, uint64_t seed = 1) {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
    cluster_.reset();
    cluster_ = CreateCluster(seed, options, bug);
    cluster_->network().InterceptOutgoing([this](const InterceptedCall& call) {
      if (call.request.type == WriteRequest::kType) last_write_request_ = call.request;
    });
    cluster_->network().AddDeliveryFilter([this](const Envelope& envelope, Delivery& delivery) {
      delivery.is_dropped |= is_dropped_ && is_dropped_(envelope);
    });
    FAIRFS_CHECK(cluster_->WaitUntilSettled() && cluster_->CreateFile(0));
    first_write_ = Run(0, MakeWrite()).id;
    group_ = Decode<WriteRequest>(last_write_request_.body).value().target.object.group;
    const ClusterMap map = cluster_->WaitUntilSettled().value().map;
    primary_ = &GetMemberHost(map, 0);
    secondary_ = &GetMemberHost(map, 1);
    for (uint32_t client = 0; client < options.client_host_count; ++client) ExpectData(client, first_write_);
  }

  void TearDown() override {
    if (!cluster_) return;
    EXPECT_THAT(cluster_->ListViolations(), testing::IsEmpty());
  }

  static Operation MakeWrite(uint64_t offset = 0, uint64_t length = kLength) {
    return {.kind = OperationKind::kWrite, .offset = offset, .length = length};
  }
  static Operation MakeRead(uint64_t offset = 0, uint64_t length = kLength) {
    return {.kind = OperationKind::kRead, .offset = offset, .length = length};
  }
  static Operation MakeTruncation(uint64_t size) {
    return {.kind = OperationKind::kTruncate, .offset = size};
  }

  ClientHost& GetClient(uint32_t index) { return cluster_->client_hosts().at(index); }
  StorageHost& GetMemberHost(const ClusterMap& map, size_t index) {
    return cluster_->storage_hosts().at(
        map.FindDisk(map.FindGroup(group_)->members.at(index).disk)->server.value);
  }

  OperationId Submit(uint32_t client, const Operation& operation) {
    return GetClient(client).Submit(operation);
  }
  void RunFor(Duration duration) { cluster_->scheduler().RunFor(duration); }
  bool IsPending(OperationId id) const {
    return cluster_->history().GetOperation(id).end_time == TimePoint::max();
  }

  Operation ExpectSuccess(OperationId id, Duration timeout = 60s) {
    Operation operation = cluster_->WaitForOperation(id, timeout);
    EXPECT_TRUE(operation.IsSuccessful()) << DescribeOperation(operation);
    return operation;
  }
  Operation Run(uint32_t client, const Operation& operation, Duration timeout = 60s) {
    return ExpectSuccess(Submit(client, operation), timeout);
  }
  void ExpectData(uint32_t client, OperationId source) {
    EXPECT_THAT(Run(client, MakeRead()).runs, testing::ElementsAre(DataRun{0, kLength, source}));
  }

  // Cuts the links between `host` and each other host for which `is_cut` holds. HealNetwork undoes it.
  void CutLinks(const SimulatedHost& host, const std::function<bool(const SimulatedHost&)>& is_cut) {
    for (const SimulatedHost* peer : cluster_->hosts()) {
      if (peer == &host || !is_cut(*peer)) continue;
      for (const auto& link : {std::pair(host.name(), peer->name()), std::pair(peer->name(), host.name())}) {
        cluster_->network().BlockLink(link.first, link.second);
        cut_links_.push_back(link);
      }
    }
  }
  void DropMessages(MessageType type, bool is_reply, const SimulatedHost& destination) {
    is_dropped_ = [type, is_reply, name = destination.name()](const Envelope& envelope) {
      return envelope.type == type && envelope.is_reply == is_reply && envelope.destination == name;
    };
  }
  void HealNetwork() {
    is_dropped_ = nullptr;
    for (const auto& [source, destination] : std::exchange(cut_links_, {})) {
      cluster_->network().UnblockLink(source, destination);
    }
  }

  static void WipeDisks(StorageHost& host) {
    host.CutPower();
    for (SimulatedDisk& disk : host.disks()) disk.Wipe();
  }
  void RestartServersAfterPowerLoss(PowerLossMode mode) {
    for (SimulatedHost& host : cluster_->storage_hosts()) host.CutPower(mode);
    for (SimulatedHost& host : cluster_->metadata_hosts()) host.CutPower(mode);
    for (SimulatedHost* host : cluster_->hosts()) host->Start();
  }

  std::unique_ptr<SimulatedCluster> cluster_;
  OperationId first_write_ = 0;
  GroupId group_;  // Of the first segment. The next two are its members at the start.
  StorageHost* primary_ = nullptr;
  StorageHost* secondary_ = nullptr;
  Message last_write_request_;

 private:
  std::function<bool(const Envelope&)> is_dropped_;
  std::vector<std::pair<std::string, std::string>> cut_links_;
};

}  // namespace fairfs
