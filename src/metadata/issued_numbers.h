// Keeps numbers unique when the metadata is rolled back.
//
// Disks and clients may hold file ids, generations, epochs and versions that the metadata has lost. So each
// restarts from a multiple of the wall time, which grows faster than the number does.
#pragma once

#include <string>
#include <string_view>

#include "common/executor.h"
#include "metadata/key_value_store.h"

namespace fairfs {

class Transaction;

// Raises the next file id and base id. Runs at the start of every term, because a leader cannot know whether
// the log has been rolled back.
void SkipIssuedIds(Transaction& transaction, Executor& executor);

// Returns the record `value` of `key` with its other numbers raised. A replica group or a code table is
// also detached from its disks, and a session expires. Fails if `now` is too early to yield a higher number.
Result<std::string> SkipIssuedNumbers(std::string_view key, std::string_view value, WallTime now);

// Applies SkipIssuedNumbers to every record of `store`, which nothing else may write meanwhile.
void SkipIssuedNumbersInStore(KeyValueStore& store, WallTime now, Callback<void> done);

}  // namespace fairfs
