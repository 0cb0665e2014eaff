#include "fairness/simulated_job.h"

#include <numeric>

namespace fairfs {
namespace {

constexpr uint32_t kMaxProcessCount = 256;
constexpr uint32_t kProcessesPerClient = 64;
constexpr uint64_t kInputWriteSize = kMiB;
constexpr uint32_t kInputQueueDepthPerDisk = 4;

// All requests use this memory, which stays zero.
std::span<char> GetZeros(uint64_t size) {
  static std::vector<char> zeros(16 * kMiB);
  return std::span(zeros).first(size);
}

// Falsifies the service notes that a client sends.
class FaultyNoteTransport final : public Transport {
 public:
  FaultyNoteTransport(std::unique_ptr<Transport> inner, NoteFault fault, uint64_t seed)
      : inner_(std::move(inner)), fault_(fault), random_(seed) {}

  void Call(const Address& address, Lane lane, Message request, Duration timeout,
            Callback<Message> done) override {
    if (request.type == WriteRequest::kType) FalsifyNote<WriteRequest>(request);
    if (request.type == ReadRequest::kType) FalsifyNote<ReadRequest>(request);
    inner_->Call(address, lane, std::move(request), timeout, std::move(done));
  }
  Result<Address> Listen(const Address& address, RequestHandler handler) override {
    return inner_->Listen(address, std::move(handler));
  }

 private:
  template <typename Request>
  void FalsifyNote(Message& message) {
    Request request = DecodeMessage<Request>(message.body).value();
    ServiceNote& note = request.tag.note;
    if (fault_ == NoteFault::kZero) note = {};
    if (fault_ == NoteFault::kStale) note.total_cost = random_() % (note.total_cost + 1);
    if (fault_ == NoteFault::kAbsurd) note = {{random_()}, random_(), Duration(random_())};
    message.body = Encode(request);
  }

  std::unique_ptr<Transport> inner_;
  const NoteFault fault_;
  std::mt19937_64 random_;
};

}  // namespace

SimulatedJob::SimulatedJob(Executor& executor, ModelCluster& cluster, FairnessJob spec,
                           uint32_t cluster_disk_count)
    : executor_(executor),
      cluster_(cluster),
      spec_(std::move(spec)),
      cluster_disk_count_(cluster_disk_count),
      random_(executor.GenerateRandom()) {}

ClientCore& SimulatedJob::AddClient() {
  if (spec_.note_fault == NoteFault::kNone) return cluster_.AddClient();
  return cluster_.AddClient(*transports_.emplace_back(std::make_unique<FaultyNoteTransport>(
      cluster_.network().CreateTransport(executor_), spec_.note_fault, random_())));
}

OpenRequest SimulatedJob::BuildOpenRequest(uint64_t file_index) const {
  OpenRequest open{.context = {.job = spec_.settings.name},
                   .path = {.path = fmt::format("{}.{}", spec_.settings.name, file_index)}};
  open.is_writable = open.create = spec_.IsWriter() || preparing_count_ != 0;
  std::pair disks{spec_.first_disk, spec_.disk_count};
  if (spec_.HasInput()) disks = spec_.GetFileDisks(file_index);
  if (spec_.pattern == FairnessPattern::kPinnedWrite)
    disks = {spec_.first_disk + file_index % spec_.process_count % (spec_.disk_count / 2) * 2, 2};
  open.policy = LayoutPolicy{.stripe_unit = spec_.stripe_unit};
  for (uint32_t index = 0; index < disks.second && disks.second < cluster_disk_count_; ++index)
    open.policy->servers.push_back({disks.first + index});
  return open;
}

void SimulatedJob::PrepareInput(uint64_t size) {
  const std::vector<double> fractions = spec_.ComputeFileFractions();
  input_distribution_ = {fractions.begin(), fractions.end()};
  ClientCore& client = cluster_.AddClient();
  for (size_t index = 0; index < fractions.size(); ++index) {
    inputs_.push_back({.size = AlignUp(static_cast<uint64_t>(size * fractions[index]) + 1, kInputWriteSize)});
    const uint32_t queue_depth = kInputQueueDepthPerDisk * spec_.GetFileDisks(index).second;
    inputs_.back().active_slot_count = queue_depth;
    ++preparing_count_;
    client.Open(BuildOpenRequest(index), 0, {},
                [this, index, queue_depth](Result<std::shared_ptr<FileHandle>> handle) {
                  for (uint32_t slot = 0; slot < queue_depth; ++slot) WriteInput(handle.value(), index);
                });
  }
}

void SimulatedJob::WriteInput(const std::shared_ptr<FileHandle>& handle, size_t file_index) {
  InputFile& file = inputs_[file_index];
  if (file.next_offset == file.size) {
    if (--file.active_slot_count != 0) return;
    // Until then the file's size is not settled, and a client repeats its first reads because they return
    // zeros.
    return handle->Close({}, [this, handle](const Result<void>& result) {
      FAIRFS_CHECK(result);
      --preparing_count_;
    });
  }
  handle->Write(std::exchange(file.next_offset, file.next_offset + kInputWriteSize),
                GetZeros(kInputWriteSize), {}, [this, handle, file_index](const Result<void>& result) {
                  FAIRFS_CHECK(result);
                  WriteInput(handle, file_index);
                });
}

void SimulatedJob::Start(TimePoint origin) {
  origin_ = origin;
  RotateFile();
  const size_t first_process = processes_.size();
  const uint32_t process_count = std::min(spec_.process_count, kMaxProcessCount);
  for (uint32_t index = 0; index < process_count; ++index)
    processes_.push_back({index % kProcessesPerClient == 0 ? &AddClient() : processes_.back().client});
  if (spec_.requests_per_s > 0) return ScheduleArrival(run_index_);
  for (uint32_t index = 0; index < spec_.process_count; ++index) {
    const Rank rank{run_index_, index, &processes_[first_process + index % process_count]};
    executor_.ScheduleAfter(random_() % 1000 * 10us, [this, rank] { StartRequest(rank); });
  }
}

void SimulatedJob::ScheduleArrival(uint64_t run_index) {
  const double seconds = std::exponential_distribution<double>(spec_.requests_per_s)(random_);
  executor_.ScheduleAfter(ConvertFromSeconds(seconds), [this, run_index] {
    if (run_index != run_index_) return;
    StartRequest({run_index, 0, &processes_.back()});
    ScheduleArrival(run_index);
  });
}

void SimulatedJob::StartRequest(Rank rank) {
  if (rank.run_index != run_index_) return;
  uint64_t file_index = spec_.HasInput() ? input_distribution_(random_) : output_index_;
  if (spec_.pattern == FairnessPattern::kPinnedWrite)
    file_index = run_index_ * spec_.process_count + rank.index;
  if (std::exchange(rank.file_index, file_index) != file_index) rank.request_index = 0;
  Process& process = *rank.process;
  if (process.handles.contains(file_index)) return IssueRequest(rank, executor_.GetTime());

  std::vector<Task>& waiters = process.open_waiters[file_index];
  waiters.emplace_back([this, rank, start_time = executor_.GetTime()] { IssueRequest(rank, start_time); });
  if (waiters.size() > 1) return;
  process.client->Open(BuildOpenRequest(file_index), 0, {},
                       [&process, file_index](Result<std::shared_ptr<FileHandle>> handle) {
                         process.handles[file_index] = handle.value();
                         for (Task& waiter : std::exchange(process.open_waiters[file_index], {})) waiter();
                       });
}

void SimulatedJob::IssueRequest(Rank rank, TimePoint start_time) {
  const uint64_t size = spec_.request_size;
  uint64_t offset = rank.request_index++ * size;
  if (spec_.pattern == FairnessPattern::kStripedWrite)
    offset = offset * spec_.process_count + rank.index * size;
  if (spec_.HasInput()) {
    InputFile& file = inputs_[rank.file_index];
    offset = spec_.pattern == FairnessPattern::kStreamRead ? file.next_offset % file.size
                                                           : random_() % (file.size / size) * size;
    file.next_offset = offset + size;
  }
  if (spec_.region_size != 0)
    offset = rank.index * spec_.region_size + (rank.request_index - 1) * size % spec_.region_size;
  auto done = [this, rank, start_time](const auto& result) {
    FAIRFS_CHECK(result);
    const size_t bin = (executor_.GetTime() - origin_) / kBinTime;
    binned_bytes_.resize(bin + 1);
    binned_bytes_[bin] += spec_.request_size;
    latencies_.push_back(executor_.GetTime() - start_time);
    if (spec_.requests_per_s == 0) ContinueRank(rank);
  };
  FileHandle& handle = *rank.process->handles.at(rank.file_index);
  spec_.IsWriter() ? handle.Write(offset, GetZeros(size), {}, done)
                   : handle.Read(offset, GetZeros(size), {}, done);
}

void SimulatedJob::ContinueRank(Rank rank) {
  if (pacing_.think_time > 0s) {
    executor_.ScheduleAfter(random_() % 2000 * pacing_.think_time / 1000,
                            [this, rank] { StartRequest(rank); });
  } else if (!pacing_.has_barrier) {
    StartRequest(rank);
  } else if (barrier_ranks_.push_back(rank); barrier_ranks_.size() == spec_.process_count) {
    for (const Rank& waiter : std::exchange(barrier_ranks_, {})) StartRequest(waiter);
  }
}

double SimulatedJob::GetRate(Duration begin, Duration end) const {
  const auto find_bin = [&](Duration time) {
    return binned_bytes_.begin() + std::min<ptrdiff_t>(time / kBinTime, std::ssize(binned_bytes_));
  };
  return std::accumulate(find_bin(begin), find_bin(end), 0.0) / ConvertToSeconds(end - begin);
}

}  // namespace fairfs
