#include "migration/blocking_migration.h"

#include <future>

#include "common/concurrent_loop.h"
#include "migration/file_migrator.h"

namespace fairfs {

std::vector<Result<void>> MigrateFiles(ClientRuntime& runtime, std::span<const FileId> files,
                                       const std::function<void(uint64_t)>& report_progress) {
  constexpr size_t kMaxFilesInProgress = 512;
  ClientThread& thread = runtime.SelectThread();
  FileMigrator migrator(thread.loop(), thread.transport(), thread.core(), runtime.caller());
  std::vector<Result<void>> results(files.size());
  const auto migrate_file = [&](size_t index, Callback<void> done) {
    migrator.MigrateFile(files[index],
                         [&results, index, done = std::move(done)](Result<void> result) mutable {
                           results[index] = std::move(result);
                           done({});
                         });
  };
  std::future<Result<void>> finished = std::async(std::launch::async, [&] {
    return thread.Wait<void>([&](auto done) {
      RunConcurrentLoop(files.size(), kMaxFilesInProgress, migrate_file, std::move(done));
    });
  });
  while (finished.wait_for(1s) == std::future_status::timeout) report_progress(migrator.GetEncodedBytes());
  report_progress(migrator.GetEncodedBytes());
  return results;
}

}  // namespace fairfs
