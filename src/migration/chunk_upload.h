// Sends one chunk to its disk.
#pragma once

#include "erasure/reed_solomon.h"
#include "migration/worker_context.h"
#include "protocol/upload_messages.h"

namespace fairfs {

// Must outlive its operations, as must `resources`.
class ChunkUpload {
 public:
  ChunkUpload(WorkerContext& context, JobResources& resources, DiskId disk, ChunkDescription description,
              uint64_t length, uint64_t stream, bool may_reclaim_trash);

  Coroutine Create(Callback<void> done);
  // Sends consecutive pieces together, so that the disk writes them without a seek.
  // The seal starts as soon as the disk has every piece.
  Coroutine WritePieces(uint64_t offset, std::vector<CodedPiece> pieces, Callback<void> done);
  // Call this once, when no WritePieces is in progress. Fails if a piece is missing.
  void WaitForSeal(Callback<void> done);

  uint64_t incarnation() const { return incarnation_; }  // Of the disk, after the seal.

 private:
  tl::unexpected<Error> GiveUpDisk(const Error& error);
  // Repeats the request after a transient error. Only a payload that times out fails with kOutcomeUnknown.
  template <typename Request>
  Coroutine Call(const Request& request, Buffer payload, ReplyCallback<Request> done);
  Coroutine WritePiece(uint64_t offset, CodedPiece piece, WallTime ordering_key, Callback<void> done);
  // Succeeds if the piece was only late, and should be sent again: its disk answers on the control lane.
  Coroutine HandlePieceError(Error error, uint32_t timeout_exponent, Callback<void> done);
  // Returns the transit time of the attempt that was admitted.
  Coroutine SendPiece(WriteChunkRequest request, Buffer data, Callback<Duration> done);
  // The pieces may wait for the link, or for the worker's memory, for longer than kUploadTimeout.
  void RenewUpload();
  Coroutine Seal();

  WorkerContext& context_;
  RequestSource& source_;
  MigrationPacer& pacer_;
  const CreateChunkRequest creation_;
  const bool may_reclaim_trash_;
  uint64_t missing_bytes_;
  std::optional<Result<void>> seal_result_;
  // In the frame of Seal. The waiter owns this object, so as a member it would leak at shutdown.
  Callback<void>* seal_waiter_ = nullptr;
  uint64_t incarnation_ = 0;
  uint32_t timeout_exponent_ = 0;  // Of pieces. It grows while none is answered.
  Result<void> piece_failure_;     // Ends the pieces that wait for the window.
  Lifetime lifetime_;
};

}  // namespace fairfs
