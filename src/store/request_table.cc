#include "store/request_table.h"

#include <algorithm>

namespace fairfs::store {
namespace {

constexpr uint64_t kEncodedKeySize = 13;
constexpr uint64_t kEncodedRowSize = 20;
constexpr uint64_t kEncodedRequestSize = 20;

auto FindSequence(auto& requests, uint64_t sequence) {
  return std::ranges::lower_bound(requests, sequence, {}, &RequestVersion::sequence);
}

}  // namespace

void RequestTable::AddRequest(GroupId group, const RequestEntry& entry, Duration uptime) {
  const ClientKey key{group, entry.id.client};
  ClientRequests& client = table_.rows()[key];
  table_.MarkChanged(key);
  std::vector<RequestVersion>& requests = client.requests;
  request_count_ -= requests.size();
  client.update_time = uptime;
  client.completed_below = std::max(client.completed_below, entry.id.completed_below);
  requests.erase(requests.begin(), FindSequence(requests, client.completed_below));
  const auto position = FindSequence(requests, entry.id.sequence);
  if (position != requests.end() && position->sequence == entry.id.sequence) {
    position->version = std::max(position->version, entry.version);
  } else if (entry.id.sequence >= client.completed_below) {
    requests.insert(position, {entry.id.sequence, entry.version});
  }
  request_count_ += requests.size();
}

void RequestTable::DiscardRequests(GroupId group, Epoch discard_below) {
  if (discard_below == Epoch{}) return;
  auto& rows = table_.rows();
  for (auto row = rows.lower_bound({group}); row != rows.end() && row->first.group == group; ++row) {
    const size_t erased_count = std::erase_if(row->second.requests, [&](const RequestVersion& request) {
      return request.version.epoch < discard_below;
    });
    if (erased_count != 0) table_.MarkChanged(row->first);
    request_count_ -= erased_count;
  }
}

void RequestTable::DropGroup(GroupId group) {
  auto& rows = table_.rows();
  for (auto row = rows.lower_bound({group}); row != rows.end() && row->first.group == group;) {
    request_count_ -= row->second.requests.size();
    table_.MarkChanged(row->first);
    row = rows.erase(row);
  }
}

RequestStatus RequestTable::FindRequest(GroupId group, const RequestId& id) const {
  const auto row = table_.rows().find({group, id.client});
  if (row == table_.rows().end()) return {};
  const ClientRequests& client = row->second;
  RequestStatus status{.is_abandoned = id.sequence < client.completed_below};
  const auto request = FindSequence(client.requests, id.sequence);
  if (request != client.requests.end() && request->sequence == id.sequence) status.version = request->version;
  return status;
}

std::vector<RequestEntry> RequestTable::ListRequests(GroupId group, const RequestId& after,
                                                     size_t max_count) const {
  std::vector<RequestEntry> entries;
  const auto& rows = table_.rows();
  for (auto row = rows.lower_bound({group, after.client}); row != rows.end() && row->first.group == group;
       ++row) {
    const std::vector<RequestVersion>& requests = row->second.requests;
    auto request = requests.begin();
    if (row->first.client == after.client) {
      request = std::ranges::upper_bound(requests, after.sequence, {}, &RequestVersion::sequence);
    }
    for (; request != requests.end(); ++request) {
      if (entries.size() == max_count) return entries;
      entries.push_back(
          {{row->first.client, request->sequence, row->second.completed_below}, request->version});
    }
  }
  return entries;
}

void RequestTable::AdvancePass(std::optional<ClientKey>& cursor, uint32_t step_count, bool is_last_step,
                               Duration expiry_time) {
  table_.AdvancePass(cursor, step_count, is_last_step, [&](const ClientRequests& client) {
    if (client.update_time >= expiry_time) return false;
    request_count_ -= client.requests.size();
    return true;
  });
}

Result<void> RequestTable::FinishRestore() {
  for (const auto& [key, client] : table_.rows()) {
    if (!std::ranges::is_sorted(client.requests, {}, &RequestVersion::sequence)) {
      return MakeError(ErrorCode::kCorrupt, "the requests of client {} in group {} are not sorted",
                       key.client, key.group);
    }
    request_count_ += client.requests.size();
  }
  return {};
}

uint64_t RequestTable::GetEncodedBytes() const {
  return table_.rows().size() * (kEncodedKeySize + kEncodedRowSize) + request_count_ * kEncodedRequestSize +
         table_.GetChangedCount() * kEncodedKeySize;
}

}  // namespace fairfs::store
