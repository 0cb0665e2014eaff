#include "admin/load_sources.h"

#include <thread>

#include "common/escape_text.h"
#include "common/thread_pool.h"
#include "protocol/namespace_messages.h"

namespace fairfs {
namespace {

constexpr size_t kListedSourceCount = 5;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kNameLifetime = 30s;
constexpr size_t kMaxPageCount = 64;  // For one directory.

std::vector<SourceLoad> SumSources(const std::vector<Result<MeasureLoadReply>>& replies,
                                   std::vector<SourceLoad> MeasureLoadReply::*list) {
  std::map<std::pair<uint64_t, JobId>, SourceLoad> sums;
  for (const Result<MeasureLoadReply>& reply : replies) {
    if (!reply) continue;
    for (const SourceLoad& load : (*reply).*list) {
      SourceLoad& sum = sums[{load.id, load.job}];
      sum = {load.id, load.job, sum.bytes + load.bytes, sum.request_count + load.request_count};
    }
  }
  std::vector<SourceLoad> sources;
  sources.reserve(sums.size());
  for (const auto& [key, sum] : sums) sources.push_back(sum);
  KeepLargestSources(sources, kListedSourceCount);
  return sources;
}

}  // namespace

Result<void> LoadSources::MeasureLoad(Duration duration) {
  const TimePoint end_time = GetMonotonicTime() + duration;
  std::vector<std::pair<Address, MeasureLoadRequest>> calls;
  for (const StorageServerConfig& server : client_.config().storage_servers) {
    for (uint32_t shard = 0; shard < server.shard_count; ++shard)
      calls.emplace_back(server.GetShardAddress(shard), MeasureLoadRequest{duration});
  }
  const std::vector<Result<MeasureLoadReply>> replies = client_.CallShards(calls, duration + kCallTimeout);
  silent_shard_count_ = 0;
  for (const Result<MeasureLoadReply>& reply : replies) {
    if (reply) continue;
    if (ClassifyError(reply.error().code) == ErrorClass::kPermanent) return ForwardError(reply);
    ++silent_shard_count_;
  }
  duration_ = duration;
  totals_ = {SumSources(replies, &MeasureLoadReply::clients), SumSources(replies, &MeasureLoadReply::files)};
  std::this_thread::sleep_until(end_time);  // In case no shard has answered.
  return {};
}

Json LoadSources::DescribeSources(const Interval& interval) {
  is_leader_silent_ = false;
  if (GetMonotonicTime() >= names_expiry_time_) {
    names_.clear();
    names_expiry_time_ = GetMonotonicTime() + kNameLifetime;
  }
  const auto describe_load = [&](const SourceLoad& load) -> Json {
    const double duration_s = ConvertToSeconds(duration_);
    return {{"id", load.id},
            {"job", interval.jobs.contains(load.job) ? DescribeJob(interval, load.job)["name"]
                                                     : Json(fmt::format("#{:016x}", load.job))},
            {"bytes_per_s", static_cast<double>(load.bytes) / duration_s},
            {"requests_per_s", static_cast<double>(load.request_count) / duration_s}};
  };
  Json sources = {
      {"clients", Json::array()}, {"files", Json::array()}, {"silent_shard_count", silent_shard_count_}};
  for (const SourceLoad& load : totals_.clients) {
    const std::optional<ClientStatus> client = FindClient(load.id);
    Json& row = sources["clients"].emplace_back(describe_load(load));
    row["id"] = client ? Json(client->id.value) : Json();
    row["name"] = client ? EscapeText(client->description) : "";
  }
  for (const SourceLoad& load : totals_.files)
    sources["files"].emplace_back(describe_load(load))["name"] = EscapeText(FindPath(FileId{load.id}));
  return sources;
}

std::optional<ClientStatus> LoadSources::FindClient(uint64_t prefix) {
  if (is_leader_silent_) return std::nullopt;
  Result<ListClientsReply> page =
      client_.CallLeader(ListClientsRequest{.first_id = ClientId{prefix}}, kCallTimeout);
  is_leader_silent_ = !page;
  if (!page) return std::nullopt;
  std::erase_if(page->clients,
                [&](const ClientStatus& client) { return (client.id.value & kClientPrefixMask) != prefix; });
  return page->clients.size() == 1 ? std::optional(page->clients[0]) : std::nullopt;
}

std::string LoadSources::FindPath(FileId file) {
  std::string path;
  while (file != kRootDirectory) {
    const std::optional<Name> name = names_.contains(file) ? names_[file] : FindName(file);
    if (!is_leader_silent_) names_[file] = name;
    // Names from before and after a rename can form a cycle.
    if (!name || path.size() > kMaxPathLength) return "";
    path.insert(0, "/" + name->text);
    file = name->parent;
  }
  return path;
}

std::optional<LoadSources::Name> LoadSources::FindName(FileId file) {
  const auto has_failed = [this](const auto& reply) {
    is_leader_silent_ = !reply && ClassifyError(reply.error().code) != ErrorClass::kPermanent;
    return !reply;
  };
  if (is_leader_silent_) return std::nullopt;
  const Result<GetParentReply> reply = client_.CallLeader(GetParentRequest{.file = file}, kCallTimeout);
  if (has_failed(reply)) return std::nullopt;
  ListRequest request{.path = {.base = reply->parent}};
  for (size_t index = 0; index < kMaxPageCount; ++index) {
    const Result<ListReply> page = client_.CallLeader(request, kCallTimeout);
    if (has_failed(page)) break;
    for (const DirectoryEntry& entry : page->entries) {
      if (entry.attributes.inode == file.value) return Name{reply->parent, entry.name};
      request.cookie = entry.cookie;
    }
    if (page->is_last_page) break;
  }
  return std::nullopt;
}

}  // namespace fairfs
