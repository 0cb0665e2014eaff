// The request that tells a file's data from its holes.
#include "metadata/operations.h"
#include "metadata/paths.h"

namespace fairfs {

Result<DataRangesReply> Execute(Operation& operation, const FindDataRangesRequest& request) {
  const Result<Inode> inode = LoadReachableInode(operation, request.file);
  if (!inode) return ForwardError(inode);
  if (inode->attributes.type != FileType::kRegular) {
    return MakeError(ErrorCode::kInvalidArgument, "inode {} is not a regular file", request.file);
  }
  FAIRFS_RETURN_IF_ERROR(operation.WaitForTruncation(*inode));
  DataRangesReply reply;
  for (const SegmentLayout& segment :
       LoadSegments(operation.transaction, *inode, GetSegmentIndex(request.offset, inode->segment_size),
                    /*end_index=*/uint64_t{1} << 32, kMaxSegmentsPerRequest, ScanOrder::kAscending)) {
    reply.ranges.push_back(GetSegmentRange(segment.index, inode->segment_size));
  }
  return reply;
}

}  // namespace fairfs
