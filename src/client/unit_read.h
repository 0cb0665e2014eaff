// Reads a range inside one stripe unit from its replica group and from the segment's base.
#pragma once

#include "client/shared_file.h"

namespace fairfs {

// As StorageClient::Submit for a read whose layout is cached, but the reply also has the bytes of the base.
// Fails with kStaleGeneration if the base has been replaced. The range may span the units of a kMaxStripeUnit
// that BaseLease covers. See journal/base-reads.md.
void SubmitUnitRead(const HandleAccess& access, StorageRequest request, StorageCallback done);

// Puts the parts of `base_data` that lie in `reply.unwritten_ranges` into `reply`, which answers a read of
// `range`, and counts the rest of them as holes. Unless `has_exact_holes`, zeros in `base_data` may be holes.
StorageReply MergeBaseData(ByteRange range, StorageReply reply, const std::vector<BaseData>& base_data,
                           bool has_exact_holes);

}  // namespace fairfs
