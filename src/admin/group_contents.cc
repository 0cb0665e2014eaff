#include "admin/group_contents.h"

#include <thread>

namespace fairfs {
namespace {

constexpr Duration kListTimeout = 5s;

}  // namespace

Result<std::vector<ObjectSummary>> ListGroupObjects(AdminClient& client, const ClusterMap& map,
                                                    const GroupInfo& group, DiskId member,
                                                    int max_failure_count) {
  std::vector<ObjectSummary> objects;
  for (int failure_count = 0;;) {
    const ListObjectsRequest request{
        member, group.epoch, objects.empty() ? ObjectId{group.id} : GetSuccessor(objects.back().object)};
    const Result<ListObjectsReply> page =
        client.CallShards<ListObjectsRequest>({{map.disks[member.value].address, request}}, kListTimeout)
            .front();
    if (page && page->objects.empty()) return objects;
    if (page) {
      objects.insert(objects.end(), page->objects.begin(), page->objects.end());
    } else if (ClassifyError(page.error().code) != ErrorClass::kRetryable ||
               ++failure_count == max_failure_count) {
      return ForwardError(page);
    } else {
      std::this_thread::sleep_for(kHeartbeatInterval);
    }
  }
}

}  // namespace fairfs
