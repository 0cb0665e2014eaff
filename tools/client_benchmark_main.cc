// Measures what one client process moves through libfairfs.so, against the cluster in FAIRFS_CONFIG.
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <latch>

#include "fairfs/client.h"

namespace fairfs {
namespace {

struct Settings {
  uint32_t thread_count = 0;
  uint64_t queue_depth = 0;
  uint64_t request_size = 0;
  uint64_t file_size = 0;
};

template <typename T>
T GetOrExit(Result<T> result) {
  if (!result) {
    std::fprintf(stderr, "%s\n", result.error().message.c_str());
    std::_Exit(1);
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// One of `queue_depth` interleaved chains of requests. Each request starts with its offset.
struct RequestChain {
  void StartRequest(uint64_t offset) {
    if (offset >= settings.file_size) return finished->count_down();
    const uint64_t next_offset = offset + settings.queue_depth * settings.request_size;
    if (is_write) {
      std::memcpy(data.data(), &offset, sizeof(offset));
      return file.WriteAsync(offset, data, [this, next_offset](Result<void> written) {
        GetOrExit(std::move(written));
        StartRequest(next_offset);
      });
    }
    file.ReadAsync(offset, data, [this, offset, next_offset](Result<size_t> length) {
      if (GetOrExit(std::move(length)) != data.size() ||
          std::memcmp(data.data(), &offset, sizeof(offset)) != 0) {
        GetOrExit<void>(
            tl::unexpected(Error{ErrorCode::kCorrupt, "wrong data at offset " + std::to_string(offset)}));
      }
      StartRequest(next_offset);
    });
  }

  const Settings& settings;
  File& file;
  std::vector<char> data;
  bool is_write = false;
  std::latch* finished = nullptr;
};

void MeasurePhase(const Settings& settings, std::vector<RequestChain>& chains, bool is_write) {
  std::latch finished(std::ssize(chains));
  const auto start_time = std::chrono::steady_clock::now();
  const std::clock_t start_cpu_time = std::clock();
  for (size_t index = 0; index < chains.size(); ++index) {
    chains[index].is_write = is_write;
    chains[index].finished = &finished;
    chains[index].StartRequest(index * settings.request_size);
  }
  finished.wait();
  const double seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  const double request_count =
      static_cast<double>(settings.file_size) / static_cast<double>(settings.request_size);
  std::printf("%s: %.2f GB/s, %.0f requests/s, %.2f client cores\n", is_write ? "write" : "read",
              static_cast<double>(settings.file_size) / seconds / 1e9, request_count / seconds,
              static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC / seconds);
}

void RunBenchmark(const Settings& settings) {
  const std::unique_ptr<Client> client = GetOrExit(Client::Connect({.thread_count = settings.thread_count}));
  const std::string path = "/client-benchmark-" + std::to_string(getpid());
  std::vector<std::unique_ptr<File>> files(settings.thread_count);
  for (auto& file : files) file = GetOrExit(client->Open(path, {.write = true, .create = true}));
  GetOrExit(client->Unlink(path));
  std::vector<RequestChain> chains;
  chains.reserve(settings.queue_depth);
  for (uint64_t index = 0; index < settings.queue_depth; ++index) {
    chains.push_back({settings, *files[index % files.size()], std::vector<char>(settings.request_size, 'x')});
  }
  MeasurePhase(settings, chains, /*is_write=*/true);
  MeasurePhase(settings, chains, /*is_write=*/false);
}

}  // namespace
}  // namespace fairfs

int main(int argument_count, char** arguments) {
  std::vector<uint64_t> values;
  for (int index = 1; index < argument_count; ++index)
    values.push_back(std::strtoull(arguments[index], nullptr, 10));
  if (values.size() != 4 ||
      std::ranges::any_of(values, [](uint64_t value) { return value == 0 || value > 1 << 20; })) {
    std::fputs(
        "usage: client_benchmark THREAD_COUNT QUEUE_DEPTH REQUEST_KIB FILE_MIB, each in [1, 1048576]\n",
        stderr);
    return 2;
  }
  fairfs::RunBenchmark({static_cast<uint32_t>(values[0]), values[1], values[2] << 10, values[3] << 20});
  return 0;
}
