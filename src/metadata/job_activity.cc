#include "metadata/job_activity.h"

#include "protocol/admin_messages.h"
#include "protocol/file_messages.h"
#include "protocol/metadata_messages.h"

namespace fairfs {
namespace {

constexpr size_t kMaxJobCount = 20'000;
constexpr size_t kMaxNodeEntryCount = 1'000'000;
// A job may do I/O on open files for hours without a metadata request.
constexpr Duration kJobTimeout = 24h;
constexpr Duration kCrowdedJobTimeout = 10min;  // Applies when a table is over half full.
constexpr Duration kNodeTimeout = 10min;        // Counts back from the job's last request.

}  // namespace

JobActivityTable::JobActivityTable(Executor& executor) : executor_(executor) {
  lifetime_.SchedulePeriodically(executor_, 1min, [this] { ExpireEntries(); });
}

void JobActivityTable::RecordRequest(MessageType type, const RequestContext& context) {
  if (type == KeepAliveRequest::kType || type == CloseSessionRequest::kType ||
      type == GetClusterStatusRequest::kType || type == ListJobsRequest::kType ||
      type == JobActivityRequest::kType) {
    return;
  }
  if (entries_.size() >= kMaxJobCount && !entries_.contains(context.job)) return;
  Entry& entry = entries_[context.job];
  if (entry.request_count++ == 0) entry.start_time = executor_.GetWallTime();
  entry.uid = context.credentials.uid;
  entry.request_time = executor_.GetTime();
  if (node_entry_count_ < kMaxNodeEntryCount || entry.node_request_times.contains(context.node_id)) {
    node_entry_count_ +=
        entry.node_request_times.insert_or_assign(context.node_id, entry.request_time).second ? 1 : 0;
  }
}

JobActivityReply JobActivityTable::ListActivity(Duration max_idle_time) const {
  JobActivityReply reply;
  for (const auto& [name, entry] : entries_) {
    if (executor_.GetTime() - entry.request_time > max_idle_time) continue;
    reply.jobs.push_back({.name = name,
                          .uid = entry.uid,
                          .node_count = static_cast<uint32_t>(entry.node_request_times.size()),
                          .request_count = entry.request_count,
                          .start_time = entry.start_time});
  }
  return reply;
}

void JobActivityTable::ExpireEntries() {
  const bool is_crowded = entries_.size() > kMaxJobCount / 2 || node_entry_count_ > kMaxNodeEntryCount / 2;
  absl::erase_if(entries_, [&](const auto& job) {
    return executor_.GetTime() - job.second.request_time > (is_crowded ? kCrowdedJobTimeout : kJobTimeout);
  });
  node_entry_count_ = 0;
  for (auto& job : entries_) {
    Entry& entry = job.second;
    absl::erase_if(entry.node_request_times,
                   [&](const auto& node) { return entry.request_time - node.second > kNodeTimeout; });
    node_entry_count_ += entry.node_request_times.size();
  }
}

}  // namespace fairfs
