// The command migrate.
#include <unistd.h>

#include <iostream>

#include "cli/client_connection.h"
#include "cli/tree_scanner.h"
#include "client/threaded_client.h"
#include "common/parse.h"
#include "common/thread_pool.h"
#include "migration/blocking_migration.h"

namespace fairfs {
namespace {

class TreeMigration {
 public:
  explicit TreeMigration(ClientRuntime& runtime) : runtime_(runtime) {}

  Result<void> Run(const std::string& path) {
    const Result<FileAttributes> top = AddPathToError(
        path, runtime_.CallMetadata(StatRequest{.path = {.path = path}, .follow_symlink = true}));
    FAIRFS_RETURN_IF_ERROR(top);
    if (top->type == FileType::kDirectory) {
      const Result<TreeScanTotals> totals =
          ScanTree(runtime_, {.path = path,
                              .filter = {.type = FileType::kRegular},
                              .handle_matches = std::bind_front(&TreeMigration::AddMatches, this)});
      FAIRFS_RETURN_IF_ERROR(totals);
      failure_count_ += totals->failure_count;
    } else {
      AddFile(path, *top);
    }
    FAIRFS_RETURN_IF_ERROR(MigrateBatch());
    std::cerr << fmt::format("{}Encoded {} in {} files\n", GetLineStart(), FormatSize(encoded_bytes_),
                             file_count_);
    if (failure_count_ == 0) return {};
    return MakeError(ErrorCode::kIoError, "{} entries have not migrated", failure_count_);
  }

 private:
  static constexpr size_t kBatchSize = 16384;

  // Erases the progress line of a terminal.
  static std::string_view GetLineStart() { return isatty(STDERR_FILENO) != 0 ? "\r\033[K" : ""; }

  void AddFile(std::string path, const FileAttributes& attributes) {
    paths_.push_back(std::move(path));
    files_.push_back(FileId{attributes.inode});
    size_sum_ += attributes.size;
  }

  Result<void> AddMatches(const std::string& directory, const std::vector<ScanMatch>& matches) {
    for (const auto& [name, attributes] : matches)
      AddFile(JoinPath(directory, name), attributes.value_or(FileAttributes()));
    return files_.size() < kBatchSize ? Result<void>() : MigrateBatch();
  }

  void PrintProgress() {
    const bool is_terminal = !GetLineStart().empty();
    const TimePoint now = GetMonotonicTime();
    if (now - print_time_ < (is_terminal ? 500ms : 10s)) return;
    print_time_ = now;
    const auto rate =
        static_cast<uint64_t>(static_cast<double>(encoded_bytes_) / ConvertToSeconds(now - start_time_));
    std::cerr << fmt::format("{}Encoded {} at {}/s; the {} files found so far have {}{}", GetLineStart(),
                             FormatSize(encoded_bytes_), FormatSize(rate), file_count_ + files_.size(),
                             FormatSize(size_sum_), is_terminal ? "" : "\n");
  }

  Result<void> MigrateBatch() {
    const std::vector<Result<void>> results =
        MigrateFiles(runtime_, files_, [&, earlier_bytes = encoded_bytes_](uint64_t bytes) {
          encoded_bytes_ = earlier_bytes + bytes;
          PrintProgress();
        });
    // A cause that applies to every file, such as a missing code, is printed once.
    const auto is_like_first = [&](const Result<void>& result) {
      return !result && !results.front() && result.error().message == results.front().error().message;
    };
    if (file_count_ == 0 && !results.empty() && std::ranges::all_of(results, is_like_first))
      return AddPathToError(paths_.front(), results.front());
    for (size_t index = 0; index < results.size(); ++index) {
      ++(results[index] ? file_count_ : failure_count_);
      if (results[index]) continue;
      std::cerr << fmt::format("{}{}: {}\n", GetLineStart(), EscapeText(paths_[index]),
                               EscapeText(results[index].error().message));
    }
    paths_.clear();
    files_.clear();
    return {};
  }

  ClientRuntime& runtime_;
  const TimePoint start_time_ = GetMonotonicTime();
  TimePoint print_time_ = start_time_;
  std::vector<std::string> paths_;  // Of the batch.
  std::vector<FileId> files_;
  uint64_t size_sum_ = 0;
  uint64_t encoded_bytes_ = 0;
  uint64_t file_count_ = 0;
  uint64_t failure_count_ = 0;
};

void RegisterCommands(Command root) {
  const auto path = std::make_shared<std::string>();
  root.AddSubcommand("migrate", "Erasure-code a file or all files below a directory now, and wait for that")
      .AddRequiredOption("PATH", *path, "The file or directory")
      .SetAction(
          MakeClientAction([path](Client& client) { return TreeMigration(GetRuntime(client)).Run(*path); }));
}

const CommandRegistrar kRegistrar(RegisterCommands);

}  // namespace
}  // namespace fairfs
