#include "metadata/log_witness.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "common/checksum.h"
#include "common/file_io.h"
#include "metadata/log_format.h"

namespace fairfs {
namespace {

constexpr Duration kFlushInterval = 250ms;

std::string EncodeMark(LogMark mark) { return Encode(WitnessRecord{mark, ComputeChecksum(Encode(mark))}); }

LogMark LoadMark(const std::string& path) {
  const Result<WitnessRecord> record =
      Decode<WitnessRecord>(ReadSmallFile(path, kKiB).value_or(""), UnknownFields::kSkip);
  return record && record->checksum == ComputeChecksum(Encode(record->mark)) ? record->mark : LogMark();
}

}  // namespace

Result<std::unique_ptr<LogWitness>> LogWitness::Open(EventLoop& loop, const std::string& path) {
  const LogMark mark = LoadMark(path);
  FAIRFS_RETURN_IF_ERROR(ReplaceFile(path, EncodeMark(mark)));
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file) return MakeSystemError(errno, "cannot open " + path);
  return std::make_unique<LogWitness>(loop, std::move(file), mark);
}

LogWitness::LogWitness(EventLoop& loop, FileDescriptor file, LogMark mark)
    : file_(std::move(file)), mark_(mark), flushed_mark_(mark), flusher_(loop, 1) {
  lifetime_.SchedulePeriodically(loop, kFlushInterval, [this] { FlushIfChanged(); });
}

void LogWitness::RecordMark(LogMark mark) {
  const std::lock_guard lock(mutex_);
  if (mark.index == 0 || (mark.log_id == mark_.log_id && mark.index <= mark_.index)) return;
  const std::string record = EncodeMark(mark);
  if (pwrite(file_.get(), record.data(), record.size(), 0) < 0)
    spdlog::warn("{}", MakeSystemError(errno, "cannot record the log position").value().message);
  mark_ = mark;
}

LogMark LogWitness::GetMark() const {
  const std::lock_guard lock(mutex_);
  return mark_;
}

void LogWitness::FlushIfChanged() {
  const LogMark mark = GetMark();
  if (mark == flushed_mark_ || std::exchange(is_flushing_, true)) return;
  Flush(lifetime_.Guard([this, mark](const Result<void>& flushed) {
    is_flushing_ = false;
    if (flushed) flushed_mark_ = mark;
  }));
}

void LogWitness::Flush(Callback<void> done) {
  flusher_.Run<void>(
      [this]() -> Result<void> {
        if (fdatasync(file_.get()) != 0) return MakeSystemError(errno, "cannot flush the log position");
        return {};
      },
      std::move(done));
}

}  // namespace fairfs
