#include "bench/file_series.h"

#include <algorithm>
#include <thread>

namespace fairfs {
namespace {

constexpr size_t kSamplesPerJob = 64;  // For each file that remains after the run, shared among series.
// During the run, each sample costs a disk two seeks: about 0.1% of the disk time that 512 MiB take to write.
constexpr uint64_t kBytesPerLiveSample = 512 * kMiB;
constexpr uint64_t kMaxSampleLength = 128 * kKiB;
constexpr Duration kWorkerPollInterval = 25ms;

}  // namespace

FileSeries::FileSeries(JobContext& job, Client& client, ThreadPool& background, uint32_t series_index,
                       uint32_t writer_count)
    : job_(job),
      client_(client),
      background_(background),
      series_index_(series_index),
      writer_count_(writer_count),
      worker_count_(job.spec.has_file_per_process ? 1 : job.assignment.worker_count),
      random_(job.assignment.seed + series_index),
      writable_end_(job.spec.GetRotationWindow()) {}

std::string FileSeries::GetPath(uint32_t file_index) const {
  return fmt::format("{}/{}-{}-{}", job_.assignment.directory, job_.assignment.file_prefix, series_index_,
                     file_index);
}

void FileSeries::RunWhenWritable(uint32_t file_index, Task task) {
  if (file_index >= writable_end_) {
    const std::scoped_lock lock(mutex_);
    if (file_index >= writable_end_) {
      waiters_.emplace(file_index, [this, wait_start = GetMonotonicTime(), task = std::move(task)]() mutable {
        job_.AddTotals({.rotation_wait_us = static_cast<uint64_t>((GetMonotonicTime() - wait_start) / 1us)});
        task();
      });
      return;
    }
  }
  task();
}

void FileSeries::RecordWrite(const PlannedRequest& request) {
  const std::scoped_lock lock(mutex_);
  FileState& file = files_[request.file_index];
  // A reservoir in random order, so that each prefix is a uniform sample too.
  const uint64_t index = random_() % ++file.write_count;
  if (file.samples.size() < std::max<size_t>(kSamplesPerJob / job_.spec.CountFiles(), 1)) {
    file.samples.push_back(request);
    std::swap(file.samples[index], file.samples.back());
  } else if (index < file.samples.size()) {
    file.samples[index] = request;
  }
}

void FileSeries::CompleteFile(uint32_t file_index) {
  const std::scoped_lock lock(mutex_);
  ++files_[file_index].completed_writer_count;
  if (job_.spec.is_preparation) return;
  // With several requests in flight, a file may complete while its predecessor is still being written.
  for (auto file = files_.find(completed_end_);
       file != files_.end() && file->second.completed_writer_count == writer_count_;
       file = files_.find(++completed_end_)) {
    background_.Post([this, index = completed_end_] { RetirePredecessor(index); });
  }
}

void FileSeries::VerifyRemainingFiles() {
  while (!files_.empty()) VerifyFile(files_.begin()->first, SIZE_MAX);
}

void FileSeries::RetirePredecessor(uint32_t file_index) {
  if (file_index != 0)
    VerifyFile(file_index - 1, job_.spec.file_size / worker_count_ / kBytesPerLiveSample + 1);
  const Result<bool> is_complete = worker_count_ == 1 ? Result<bool>(true) : WaitForOtherWorkers(file_index);
  if (!is_complete) {
    RecordError(is_complete.error());
  } else if (*is_complete && file_index != 0) {
    if (const Result<void> deleted = DeleteFile(file_index - 1); !deleted) RecordError(deleted.error());
  }
  const std::scoped_lock lock(mutex_);
  ++writable_end_;
  while (!waiters_.empty() && waiters_.begin()->first < writable_end_) {
    job_.timers.Post(std::move(waiters_.extract(waiters_.begin()).mapped()));
  }
}

void FileSeries::VerifyFile(uint32_t file_index, size_t max_sample_count) {
  std::vector<PlannedRequest> samples;
  {
    const std::scoped_lock lock(mutex_);
    if (auto file = files_.extract(file_index)) samples = std::move(file.mapped().samples);
  }
  samples.resize(std::min(samples.size(), max_sample_count));
  JobMeasurements totals;
  if (const Result<void> read = VerifySamples(file_index, samples, totals); !read) RecordError(read.error());
  job_.AddTotals(totals);
}

Result<void> FileSeries::VerifySamples(uint32_t file_index, std::span<const PlannedRequest> samples,
                                       JobMeasurements& totals) {
  const Result<std::unique_ptr<File>> file = client_.Open(GetPath(file_index), {});
  if (!file) return ForwardError(file);
  std::vector<char> buffer(kMaxSampleLength);
  for (const PlannedRequest& sample : samples) {
    const uint64_t skipped = sample.length > kMaxSampleLength
                                 ? MixBits(sample.offset) % (sample.length - kMaxSampleLength + 1)
                                 : 0;
    const std::span<char> data(buffer.data(), std::min(sample.length, kMaxSampleLength));
    const Result<size_t> length = (*file)->Read(sample.offset + skipped, data);
    if (!length) return ForwardError(length);
    ++totals.sample_count;
    if (*length == data.size() && history_.VerifyRead((*file)->GetInode(), sample.offset + skipped, data,
                                                      history_.BeginRead(sample.offset))) {
      continue;
    }
    totals.Add({.sample_mismatch_count = 1,
                .first_error = fmt::format("{} has wrong data in the {} bytes at offset {}",
                                           GetPath(file_index), data.size(), sample.offset + skipped)});
  }
  return (*file)->Close();
}

// Workers share nothing but fairfs, so each adds an entry to a directory when it completes the file.
Result<bool> FileSeries::WaitForOtherWorkers(uint32_t file_index) {
  const std::string directory = GetPath(file_index) + ".done";
  const Result<void> created = client_.MakeDirectory(directory);
  if (!created && created.error().code != ErrorCode::kAlreadyExists) return ForwardError(created);
  FAIRFS_RETURN_IF_ERROR(
      client_.MakeDirectory(fmt::format("{}/{}", directory, job_.assignment.first_process)));
  for (; !job_.is_stopping; std::this_thread::sleep_for(kWorkerPollInterval)) {
    const Result<std::vector<DirectoryEntry>> entries = client_.List(directory);
    if (!entries) return ForwardError(entries);
    if (entries->size() >= worker_count_) return true;
  }
  return false;
}

Result<void> FileSeries::DeleteFile(uint32_t file_index) {
  Result<void> deleted = client_.Unlink(GetPath(file_index));
  if (!deleted && deleted.error().code == ErrorCode::kNotFound && worker_count_ > 1) return {};
  return deleted;
}

void FileSeries::RecordError(const Error& error) {
  job_.AddTotals({.sample_error_count = 1, .first_error = "verification or deletion: " + error.message});
}

}  // namespace fairfs
