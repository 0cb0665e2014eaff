// Counts the bytes that files hold on one disk.
#pragma once

#include "common/coroutine.h"
#include "protocol/space_messages.h"
#include "store/store.h"

namespace fairfs {

// Works in short tasks of `executor`, which must drop them once `store` is destroyed.
Coroutine MeasureFiles(Executor& executor, Store& store, MeasureFilesRequest request,
                       Callback<MeasureFilesReply> done);

}  // namespace fairfs
