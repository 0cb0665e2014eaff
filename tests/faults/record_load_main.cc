// fairfs_record_load: loads a running cluster until a signal arrives, and then checks what its clients saw.
// The faults come from outside, so the cluster may span machines.
#include <CLI/CLI.hpp>
#include <csignal>
#include <deque>
#include <thread>

#include "common/ids.h"
#include "faults/recorded_load.h"
#include "history/checker.h"

namespace fairfs {
namespace {

constexpr uint32_t kFileWriterCount = 4;
constexpr uint64_t kMaxFileLength = 3 * kMiB;

// Writes each file once, so that no later write hides a lost one.
class FileWriter {
 public:
  FileWriter(Client& client, uint64_t index) : client_(client), index_(index) {}

  void WriteUntilStopped(const std::stop_token& stop) {
    for (; !stop.stop_requested() && result_; std::this_thread::sleep_for(50ms)) result_ = WriteNextFile();
  }

  Result<uint64_t> VerifyFiles() {
    FAIRFS_RETURN_IF_ERROR(result_);
    for (uint64_t number = 0; number < file_count_; ++number) {
      const Result<std::unique_ptr<File>> file = client_.Open(GetPath(number), {});
      FAIRFS_RETURN_IF_ERROR(file);
      std::string data(kMaxFileLength + 1, '\0');
      const Result<uint64_t> length = (*file)->Read(0, data);
      FAIRFS_RETURN_IF_ERROR(length);
      if (data.substr(0, *length) != BuildContents(number))
        return MakeError(ErrorCode::kCorrupt, "{} differs from what was acknowledged", GetPath(number));
    }
    return file_count_;
  }

 private:
  std::string GetPath(uint64_t number) const { return fmt::format("/once-{}-{}", index_, number); }

  std::string BuildContents(uint64_t number) const {
    const uint64_t id = number * kFileWriterCount + index_ + 1;
    std::string data(AlignUp(Random(id).DrawLogarithmic(kKiB, kMaxFileLength), kWordSize), '\0');
    FillWriteData(id, 0, data);
    return data;
  }

  Result<void> WriteNextFile() {
    const Result<std::unique_ptr<File>> file =
        client_.Open(GetPath(file_count_), {.write = true, .create = true, .exclusive = true});
    FAIRFS_RETURN_IF_ERROR(file);
    FAIRFS_RETURN_IF_ERROR((*file)->Write(0, BuildContents(file_count_)));
    ++file_count_;
    return {};
  }

  Client& client_;
  const uint64_t index_;
  uint64_t file_count_ = 0;
  Result<void> result_;
};

Result<void> RunLoad(const std::string& config_path, uint64_t seed) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const Result<std::unique_ptr<Client>> client = Client::Connect({.config_path = config_path});
  FAIRFS_RETURN_IF_ERROR(client);
  RecordedLoad load(config_path, seed);
  FAIRFS_RETURN_IF_ERROR(load.Start());
  std::deque<FileWriter> writers;
  std::vector<std::jthread> threads;
  threads.reserve(kFileWriterCount);
  for (uint32_t index = 0; index < kFileWriterCount; ++index) {
    threads.emplace_back([&writer = writers.emplace_back(**client, index)](const std::stop_token& stop) {
      writer.WriteUntilStopped(stop);
    });
  }
  int received_signal = 0;
  sigwait(&signals, &received_signal);
  threads.clear();
  load.Stop();

  FAIRFS_RETURN_IF_ERROR(load.ReadBack());
  const std::vector<Violation> violations = CheckHistory(load.history());
  for (const Violation& violation : violations) fmt::print("violation: {}\n", violation.description);
  fmt::print("{} operations, {} violations\n", load.history().operations().size(), violations.size());
  for (FileWriter& writer : writers) {
    const Result<uint64_t> file_count = writer.VerifyFiles();
    FAIRFS_RETURN_IF_ERROR(file_count);
    fmt::print("{} files verified\n", *file_count);
  }
  if (violations.empty()) return {};
  return MakeError(ErrorCode::kCorrupt, "the history has {} violations", violations.size());
}

}  // namespace
}  // namespace fairfs

int main(int argc, char** argv) {
  std::string config_path;
  uint64_t seed = 1;
  CLI::App app("Loads an empty, running cluster until SIGINT or SIGTERM, and checks what its clients saw.");
  app.add_option("--config", config_path, "The cluster file")->required();
  app.add_option("--seed", seed)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  const fairfs::Result<void> result = fairfs::RunLoad(config_path, seed);
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
