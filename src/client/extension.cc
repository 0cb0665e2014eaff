// Grows a file that has unfinished appends.
#include "client/append_lock.h"
#include "client/appending.h"
#include "client/transfer.h"

namespace fairfs {
namespace {

// While this holds the lock, the file's size covers every reserved range. Any other unfinished append is one
// conditional write, which ends in the same block of kMinStripeUnit as the file. If the new size lies in that
// block too, this writes the last byte, so an append that covers it either precedes it or starts again.
class Extension : public std::enable_shared_from_this<Extension> {
 public:
  Extension(HandleAccess access, TruncateRequest request, Deadline deadline, Callback<TruncateReply> done,
            Task on_idle)
      : access_(std::move(access)),
        lock_(std::make_shared<AppendLock>(access_, std::move(on_idle))),
        request_(std::move(request)),
        deadline_(std::move(deadline)),
        done_(std::move(done)) {}

  void AcquireLock() {
    auto query_size = [this, self = shared_from_this()](const Result<void>& locked) {
      if (!locked) return Finish(ForwardError(locked));
      access_.file->sizes->Query(*access_.handle, deadline_, [this, self](Result<SizeSnapshot> snapshot) {
        if (!snapshot) return Finish(ForwardError(snapshot));
        access_.file->layouts->ObserveGeneration(snapshot->generation);
        const uint64_t size = snapshot->attributes.size;
        const bool is_in_last_block =
            size < request_.size && size / kMinStripeUnit == request_.size / kMinStripeUnit;
        is_in_last_block ? WriteLastByte(snapshot->generation) : SendRequest();
      });
    };
    // With a `write_offset`, the size covers the tentative reservations too. This one conflicts with none.
    lock_->Acquire(deadline_, std::move(query_size), /*write_offset=*/kMaxFileSize);
  }

 private:
  // After a truncation, the byte could lie in the tail of another append.
  void WriteLastByte(uint64_t generation) {
    lock_->Verify(deadline_, [this, self = shared_from_this(), generation](Result<bool> is_held) {
      if (!is_held) return Finish(ForwardError(is_held));
      if (!*is_held) return AcquireLock();
      static constexpr char kZero = 0;
      const WriteExtent extent{request_.size - 1, {&kZero, 1}};
      auto finish = [this, self](const Result<void>& written) {
        if (!written && written.error().code == ErrorCode::kStaleGeneration) return AcquireLock();
        written || written.error().code == ErrorCode::kAlreadyExists ? SendRequest()
                                                                     : Finish(ForwardError(written));
      };
      StartHeadFirstWrite(access_, extent,
                          std::make_shared<HeadFirstWrite>(HeadFirstWrite{.part = AppendPart{generation}}),
                          deadline_, std::move(finish));
    });
  }

  void SendRequest() {
    access_.handle->CallWithHandle(
        request_, deadline_, [this, self = shared_from_this()](Result<TruncateReply> reply) {
          const bool has_lost_lock = !reply && reply.error().code == ErrorCode::kWouldBlock;
          has_lost_lock ? AcquireLock() : Finish(std::move(reply));
        });
  }

  void Finish(Result<TruncateReply> reply) {
    lock_->Release();
    done_(std::move(reply));
  }

  const HandleAccess access_;
  const std::shared_ptr<AppendLock> lock_;
  const TruncateRequest request_;
  const Deadline deadline_;
  Callback<TruncateReply> done_;
};

}  // namespace

void StartExtension(HandleAccess access, const TruncateRequest& request, Deadline deadline,
                    Callback<TruncateReply> done, Task on_idle) {
  std::make_shared<Extension>(std::move(access), request, std::move(deadline), std::move(done),
                              std::move(on_idle))
      ->AcquireLock();
}

}  // namespace fairfs
