// `put --archive` and `get --archive`: makes a destination equal to a source, and removes nothing from it.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>
#include <iostream>
#include <map>

#include "cli/tree_node.h"
#include "common/parse.h"
#include "protocol/archive_marker.h"
#include "protocol/namespace_messages.h"

namespace fairfs {
namespace {

constexpr uint32_t kMaxPartCount = 65536;
constexpr uint32_t kSetIdBits = S_ISUID | S_ISGID;
constexpr uint32_t kMaxCopyAttemptCount = 8;

using ExtendedAttributes = std::map<std::string, std::string, std::greater<>>;  // ACLs come last.
using NodeIdentity = std::pair<uint64_t, uint64_t>;
// With the generation, because a source inode can be freed, and its number reused, during the copy.
using SourceIdentity = std::pair<NodeIdentity, uint64_t>;

struct Part {
  uint32_t index = 0;
  uint32_t count = 1;
};

Result<Part> ParsePart(const std::string& text) {
  const std::pair<std::string, std::string> numbers = absl::StrSplit(text, absl::MaxSplits('/', 1));
  Part part;
  if (absl::SimpleAtoi(numbers.first, &part.index) && absl::SimpleAtoi(numbers.second, &part.count) &&
      part.index < part.count && part.count <= kMaxPartCount)
    return part;
  return MakeError(ErrorCode::kInvalidArgument, "--part {}: expected I/N with 0 <= I < N <= {}", text,
                   kMaxPartCount);
}

uint64_t HashName(const std::string& name) { return MakeJobId(name).value; }

struct TemporaryName {
  uint32_t part_index = 0;
  uint64_t name_hash = 0;  // Of the name that the file is to get.
};

std::optional<TemporaryName> ParseTemporaryName(std::string_view name) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(name), '.');
  TemporaryName parsed;
  if (fields.size() == 5 && fields[0].empty() && fields[1].starts_with("fairfs-") && fields[2] == "part" &&
      absl::SimpleAtoi(fields[3], &parsed.part_index) && absl::SimpleAtoi(fields[4], &parsed.name_hash))
    return parsed;
  return std::nullopt;
}

// The value of kArchiveSourceAttribute.
struct SourceMarker {
  std::string path;    // Absolute, and without symlinks.
  std::string origin;  // See LocalNode::DescribeOrigin.
  std::string name;    // The last component of the argument, which may be a symlink.

  std::string Format() const { return fmt::format("{}{}{}{}{}", path, '\0', origin, '\0', name); }
  std::string Describe() const { return origin.empty() ? path : fmt::format("{} ({})", path, origin); }
  bool HasName(const std::string& other_name) const {
    return name == other_name || GetBaseName(path) == other_name;
  }
};

// The marker of release 0.4.0 has only the last component of the path.
SourceMarker ParseSourceMarker(const std::string& value) {
  std::vector<std::string> fields = absl::StrSplit(value, '\0');
  fields.resize(3);
  return {fields[0], fields[1], fields[2]};
}

// Whether the error is particular to one entry, so that the others can still be copied.
bool AffectsOneEntry(ErrorCode code) {
  return ClassifyError(code) == ErrorClass::kPermanent && code != ErrorCode::kNoSpace;
}

template <typename Source, typename Destination>
class ArchiveCopier {
 public:
  ArchiveCopier(Client& client, const CopyArguments& arguments, Part part)
      : session_(client, /*keeps_access_times=*/true), arguments_(arguments), part_(part) {}

  Result<void> Run() {
    const Result<void> copied = session_.tasks().Run([&] { return CopyArgument(); });
    session_.StopProgress();
    for (const auto& [omission, count] : omission_counts_)
      std::cerr << fmt::format("{} entries lack {}\n", count, EscapeText(omission));
    fmt::print("{} copied ({}), {} updated, {} unchanged, {} failed\n", copied_count_.load(),
               FormatSize(copied_bytes_), updated_count_.load(), unchanged_count_.load(),
               failed_count_.load());
    FAIRFS_RETURN_IF_ERROR(copied);
    if (failed_count_ == 0) return {};
    return MakeError(ErrorCode::kIoError, "{} entries were not copied", failed_count_.load());
  }

 private:
  struct DirectoryPair {
    Source source;
    Destination copy;
    uint64_t path_hash = 0;  // Of its path below the top.
    bool is_new = false;
    bool passes_on_attributes = true;  // New entries may inherit extended attributes.
    absl::flat_hash_map<std::string, DirectoryEntry> existing_entries;
    std::atomic<size_t> pending_count = 1;  // Its listing, and the entries that are not yet in `copy`.
  };

  struct CopiedNode {
    typename Destination::LinkSource link_source;
    NodeIdentity identity;
  };

  // The names of one source inode. The first is copied, and the others are linked to that copy.
  struct LinkGroup {
    std::shared_future<Result<CopiedNode>> copy;
    uint32_t remaining_count = 0;
  };

  Result<void> CopyArgument() {
    const Result<Source> source = Source::Open(session_, arguments_.source);
    if (!source) return ForwardError(source);
    const bool is_directory = source->attributes().type == FileType::kDirectory;
    if (is_directory && !arguments_.is_recursive)
      return MakeError(ErrorCode::kIsDirectory, "{} is a directory; use -r", arguments_.source);
    const std::string source_name = GetBaseName(arguments_.source);
    const bool copies_contents = source_name.empty() || source_name == "." || source_name == "..";
    const std::string& path = arguments_.destination;
    const std::string name = GetBaseName(path);
    const auto open_parent = [&] {
      return Destination::Open(session_, path.substr(0, path.rfind(name)) + ".");
    };

    Result<Destination> target = Destination::Open(session_, path);
    if (!target && target.error().code != ErrorCode::kNotFound) return ForwardError(target);
    if (!is_directory && (!target || target->attributes().type != FileType::kDirectory)) {
      if (path.ends_with('/')) return MakeError(ErrorCode::kNotDirectory, "{} is not a directory", path);
      return CopyInto(*source, open_parent(), name);
    }
    if (!is_directory) return CopyInto(*source, target, source_name);
    // A symlink in the argument may lead to another source in a later run.
    const Result<std::string> source_path = Source::FindCanonicalPath(session_, arguments_.source);
    if (!source_path) return ForwardError(source_path);
    const Result<std::string> origin = source->DescribeOrigin(*source_path);
    if (!origin) return ForwardError(origin);
    const SourceMarker marker{*source_path, *origin, source_name};
    if (!target) {
      const Result<bool> is_created = CreateTopDirectory(open_parent(), name, marker);
      if (!is_created) return ForwardError(is_created);
      target = Destination::Open(session_, path);
      if (!target) return ForwardError(target);
      if (*is_created) return CopyDirectory(*source, *target, /*is_new=*/true, 0);
    }
    if (target->attributes().type != FileType::kDirectory)
      return MakeError(ErrorCode::kNotDirectory, "{} is not a directory", path);
    if (copies_contents) return CopyDirectory(*source, *target, /*is_new=*/false, 0);
    const Result<std::string> value = target->GetExtendedAttribute(std::string(kArchiveSourceAttribute));
    if (!value && !AffectsOneEntry(value.error().code)) return ForwardError(value);
    if (!value) return CopyInto(*source, target, source_name);
    const SourceMarker stored = ParseSourceMarker(*value);
    if (stored.path == marker.path && stored.origin == marker.origin)
      return CopyDirectory(*source, *target, /*is_new=*/false, 0);
    // This is either another source, or the same one under another path, and a wrong guess overwrites files.
    if (stored.HasName(source_name) || stored.HasName(GetBaseName(marker.path))) {
      return MakeError(ErrorCode::kAlreadyExists,
                       "{} is a copy of {}, and not of {}; copy {} to update it, or name another destination",
                       path, stored.Describe(), marker.Describe(), JoinPath(arguments_.source, "."));
    }
    return CopyInto(*source, target, source_name);
  }

  // The marker tells later runs, and those of other parts, that this is the copy and not its parent. Returns
  // false if another run has created the directory first.
  Result<bool> CreateTopDirectory(const Result<Destination>& parent, const std::string& name,
                                  const SourceMarker& marker) {
    if (!parent) return ForwardError(parent);
    const std::string temporary = MakeTemporaryName(name);
    const Result<Destination> directory = parent->CreateEntry(temporary, {});
    if (!directory) return ForwardError(directory);
    Result<void> created =
        directory->SetExtendedAttribute(std::string(kArchiveSourceAttribute), marker.Format());
    if (!created && created.error().code == ErrorCode::kUnsupported) {
      created.error().message +=
          fmt::format("; create {} and copy {}", arguments_.destination, JoinPath(arguments_.source, "."));
    }
    std::optional<FileId> renamed_id;
    if (created) {
      renamed_id = FileId{directory->attributes().inode};
      created = parent->RenameEntry(temporary, name, RenameMode::kNoReplace);
    }
    if (!created) {
      created = ResolveFailure(created.error(),
                               parent->RemoveTemporary(temporary, /*is_directory=*/true, name, renamed_id),
                               temporary);
    }
    if (created) return true;
    if (created.error().code == ErrorCode::kAlreadyExists || created.error().code == ErrorCode::kNotEmpty)
      return false;
    return ForwardError(created);
  }

  Result<void> CopyInto(const Source& source, const Result<Destination>& directory, const std::string& name) {
    if (!directory) return ForwardError(directory);
    const Result<Destination> existing = directory->FindEntry(name);
    if (!existing && existing.error().code != ErrorCode::kNotFound) return ForwardError(existing);
    return CopyEntry({source, *directory}, source, name, existing ? &*existing : nullptr, 0);
  }

  Result<void> CopyEntry(const DirectoryPair& parent, const Source& source, const std::string& name,
                         const Destination* existing, uint64_t path_hash) {
    const FileAttributes& attributes = source.attributes();
    const bool is_directory = attributes.type == FileType::kDirectory;
    if (!is_directory && !IsInPart(attributes, path_hash)) return {};
    // Replacing a file with a symlink could destroy the only copy of that symlink's target.
    if (existing && existing->attributes().type != attributes.type) {
      return MakeError(ErrorCode::kAlreadyExists, "{} has another file type than {}; remove it first",
                       existing->path(), source.path());
    }
    if (is_directory) {
      if (existing) return CopyDirectory(source, *existing, /*is_new=*/false, path_hash);
      const Result<Destination> created =
          ChangeEntries(parent, [&] { return parent.copy.CreateEntry(name, {}); });
      if (created) return CopyDirectory(source, *created, /*is_new=*/true, path_hash);
      if (created.error().code != ErrorCode::kAlreadyExists) return ForwardError(created);
      const Result<Destination> found = parent.copy.FindEntry(name);  // Another part has created it.
      return found ? CopyEntry(parent, source, name, &*found, path_hash) : ForwardError(found);
    }
    if (existing)
      FAIRFS_RETURN_IF_ERROR(CheckDistinct(source, *existing, "the source and destination are one file"));
    if (attributes.link_count > 1) return CopyLinkedNode(parent, source, name, existing);
    FAIRFS_RETURN_IF_ERROR(CopyNode(parent, source, name, existing));
    return {};
  }

  // Hosts may see different inode numbers, so the names of one inode are grouped by its size and time.
  bool IsInPart(const FileAttributes& attributes, uint64_t path_hash) const {
    const uint64_t link_hash =
        MixBits(MixBits(attributes.size) + attributes.modification_time.time_since_epoch().count());
    return (attributes.link_count > 1 ? link_hash : path_hash) % part_.count == part_.index;
  }

  Result<void> CheckDistinct(const Source& source, const Destination& copy, std::string_view problem) {
    const Result<bool> is_same = IsSameNode(session_, source, copy);
    if (!is_same) return ForwardError(is_same);
    if (*is_same) return MakeError(ErrorCode::kInvalidArgument, "{}: {}", source.path(), problem);
    return {};
  }

  Result<void> CopyDirectory(const Source& source, const Destination& copy, bool is_new, uint64_t path_hash) {
    if (!top_copy_) top_copy_ = copy;
    FAIRFS_RETURN_IF_ERROR(CheckDistinct(source, *top_copy_, "cannot copy a directory into itself"));
    FAIRFS_RETURN_IF_ERROR(CheckDistinct(source, copy, "the source and destination are one directory"));
    Result<std::vector<DirectoryEntry>> entries = source.List();
    if (!entries) return ForwardError(entries);
    if (const uint32_t mode = copy.attributes().mode; !is_root_ && (mode & S_IRWXU) != S_IRWXU)
      FAIRFS_RETURN_IF_ERROR(copy.Change({.mode = mode | S_IRWXU}));
    const std::shared_ptr<DirectoryPair> pair(new DirectoryPair{source, copy, path_hash, is_new});
    const Result<std::vector<std::string>> attribute_names = copy.ListExtendedAttributes();
    if (!attribute_names) return ForwardError(attribute_names);
    pair->passes_on_attributes = !attribute_names->empty();
    if (!is_new) FAIRFS_RETURN_IF_ERROR(LoadExistingEntries(*pair, *entries));
    pair->pending_count += entries->size();
    for (DirectoryEntry& entry : *entries) {
      session_.tasks().Add([this, pair, entry = std::move(entry)]() -> Result<void> {
        FAIRFS_RETURN_IF_ERROR(
            ReportFailure(JoinPath(pair->source.path(), entry.name), CopyChild(*pair, entry)));
        return CompleteEntry(*pair);
      });
    }
    return CompleteEntry(*pair);
  }

  // Also removes the temporary files that a killed run of this part has left. Those for names that the source
  // lacks belong to a copy of another source, which may be running.
  Result<void> LoadExistingEntries(DirectoryPair& pair, const std::vector<DirectoryEntry>& source_entries) {
    Result<std::vector<DirectoryEntry>> entries = pair.copy.List();
    if (!entries) return ForwardError(entries);
    absl::flat_hash_set<uint64_t> name_hashes;
    for (const DirectoryEntry& entry : source_entries) name_hashes.insert(HashName(entry.name));
    for (DirectoryEntry& entry : *entries) {
      const std::optional<TemporaryName> temporary = ParseTemporaryName(entry.name);
      if (temporary && temporary->part_index % part_.count == part_.index &&
          name_hashes.contains(temporary->name_hash) && !name_hashes.contains(HashName(entry.name))) {
        std::ignore = pair.copy.RemoveTemporary(entry.name, /*is_directory=*/false);
      } else {
        pair.existing_entries[entry.name] = entry;
      }
    }
    return {};
  }

  Result<void> CopyChild(const DirectoryPair& parent, const DirectoryEntry& entry) {
    FAIRFS_RETURN_IF_ERROR(session_.CheckInterruption());
    Result<Source> source = parent.source.OpenEntry(entry);
    if (!source) return ForwardError(source);
    const uint64_t path_hash = MixBits(parent.path_hash + HashName(entry.name));
    const auto found = parent.existing_entries.find(entry.name);
    Result<Destination> existing = MakeError(ErrorCode::kNotFound, "{} has no copy", entry.name);
    if (found != parent.existing_entries.end()) {
      existing = parent.copy.OpenEntry(found->second);
      if (!existing) return ForwardError(existing);
    }
    for (uint32_t attempt_count = 1;; ++attempt_count) {
      Result<void> copied =
          CopyEntry(parent, *source, entry.name, existing ? &*existing : nullptr, path_hash);
      if (copied || attempt_count == kMaxCopyAttemptCount || !MayRepeatCopy(*source, copied.error()))
        return copied;
      // The later run may have copied a newer version, which the first attempt's source must not replace.
      source = parent.source.FindEntry(entry.name);
      if (!source) return ForwardError(source);
      existing = parent.copy.FindEntry(entry.name);
      if (!existing && existing.error().code != ErrorCode::kNotFound) return ForwardError(existing);
    }
  }

  // Each later run of the same copy takes this run's temporary files for a killed run's, and removes them. A
  // LinkGroup counts each name once, so a source with several names has only one attempt.
  static bool MayRepeatCopy(const Source& source, const Error& error) {
    return source.attributes().type != FileType::kDirectory && source.attributes().link_count <= 1 &&
           (error.code == ErrorCode::kNotFound || error.code == ErrorCode::kStaleHandle);
  }

  // Each new entry changes the directory's time, and its final mode may deny new entries.
  Result<void> CompleteEntry(DirectoryPair& pair) {
    if (--pair.pending_count != 0) return {};
    const Result<Destination> copy = pair.copy.Refresh();
    const Result<bool> is_changed =
        copy ? CopyAttributes(pair.source, *copy, pair.passes_on_attributes || part_.count > 1, pair.is_new)
             : ForwardError(copy);
    if (!is_changed) return ReportFailure(pair.source.path(), ForwardError(is_changed));
    ++(pair.is_new ? copied_count_ : *is_changed ? updated_count_ : unchanged_count_);
    return {};
  }

  Result<void> ReportFailure(const std::string& path, Result<void> result) {
    result = AddPathToError(path, std::move(result));
    if (result || !AffectsOneEntry(result.error().code)) return result;
    ++failed_count_;
    std::cerr << EscapeText(result.error().message) + '\n';
    return {};
  }

  static Result<SourceIdentity> GetSourceIdentity(const Source& source) {
    const Result<uint64_t> generation = source.GetGeneration();
    if (!generation) return ForwardError(generation);
    return SourceIdentity{source.GetIdentity(), *generation};
  }

  Result<void> CopyLinkedNode(const DirectoryPair& parent, const Source& source, const std::string& name,
                              const Destination* existing) {
    const Result<SourceIdentity> identity = GetSourceIdentity(source);
    if (!identity) return ForwardError(identity);
    std::promise<Result<CopiedNode>> promise;
    std::unique_lock lock(mutex_);
    const auto [group, is_first] = link_groups_.try_emplace(*identity);
    if (is_first) group->second = {promise.get_future().share(), source.attributes().link_count};
    const std::shared_future<Result<CopiedNode>> future = group->second.copy;
    if (--group->second.remaining_count == 0) link_groups_.erase(group);
    lock.unlock();
    if (is_first) promise.set_value(CopyNode(parent, source, name, existing));
    const Result<CopiedNode>& first = future.get();
    if (!first) return ForwardError(first);
    if (is_first) return {};
    session_.CountFile();
    if (existing && existing->GetIdentity() == first->identity) {
      ++unchanged_count_;
      return {};
    }
    const std::string temporary = MakeTemporaryName(name);
    const Result<void> linked =
        ChangeEntries(parent, [&] { return parent.copy.LinkEntry(temporary, first->link_source); });
    FAIRFS_RETURN_IF_ERROR(Publish(parent, temporary, name,
                                   linked ? Result<NodeIdentity>(first->identity) : ForwardError(linked)));
    ++copied_count_;
    return {};
  }

  // Renames `temporary` to `name` if it has been created, and otherwise removes it.
  Result<void> Publish(const DirectoryPair& parent, const std::string& temporary, const std::string& name,
                       const Result<NodeIdentity>& created) {
    const auto rename = [&] { return parent.copy.RenameEntry(temporary, name, RenameMode::kReplace); };
    const Result<void> renamed = created ? ChangeEntries(parent, rename) : ForwardError(created);
    if (renamed) return {};
    const std::optional<FileId> renamed_id = created ? std::optional(FileId{created->second}) : std::nullopt;
    const Result<bool> is_renamed = ChangeEntries(parent, [&] {
      return parent.copy.RemoveTemporary(temporary, /*is_directory=*/false, name, renamed_id);
    });
    return ResolveFailure(renamed.error(), is_renamed, temporary);
  }

  template <typename Change>
  auto ChangeEntries(const DirectoryPair& parent, Change change) -> decltype(change()) {
    return ChangeCopy(parent.source, parent.copy, change);
  }

  // Returns the result of `change`. Each other part may twice give a directory permissions that deny it: with
  // its ACL, and with its final mode.
  template <typename Change>
  auto ChangeCopy(const Source& source, const Destination& copy, Change change) -> decltype(change()) {
    const FileAttributes& expected = source.attributes();
    const bool may_be_denied = expected.type == FileType::kDirectory && (expected.mode & S_IRWXU) != S_IRWXU;
    auto result = change();
    for (uint32_t count = 0; may_be_denied && count < 2 * (part_.count - 1) && !result &&
                             result.error().code == ErrorCode::kPermissionDenied;
         ++count) {
      FAIRFS_RETURN_IF_ERROR(copy.Change({.mode = S_IRWXU | (copy.attributes().mode & ACCESSPERMS)}));
      result = change();
    }
    return result;
  }

  // Copies anything but a directory.
  Result<CopiedNode> CopyNode(const DirectoryPair& parent, const Source& source, const std::string& name,
                              const Destination* existing) {
    const Result<bool> is_current = existing ? IsCurrent(source, *existing) : false;
    if (!is_current) return ForwardError(is_current);
    if (*is_current) {
      const Result<bool> is_changed =
          CopyAttributes(source, *existing, /*may_have_attributes=*/true, /*is_new=*/false);
      if (!is_changed) return ForwardError(is_changed);
      ++(*is_changed ? updated_count_ : unchanged_count_);
      session_.CountFile();
      return CopiedNode{existing->GetLinkSource(existing->path()), existing->GetIdentity()};
    }
    const std::string temporary = MakeTemporaryName(name);
    const Result<Destination> copy = CreateCopy(parent, source, temporary);
    FAIRFS_RETURN_IF_ERROR(Publish(parent, temporary, name,
                                   copy ? Result<NodeIdentity>(copy->GetIdentity()) : ForwardError(copy)));
    ++copied_count_;
    if (source.attributes().type == FileType::kRegular) copied_bytes_ += source.attributes().size;
    session_.CountFile();
    return CopiedNode{copy->GetLinkSource(JoinPath(parent.copy.path(), name)), copy->GetIdentity()};
  }

  // Whether `existing` can stay, with at most a change of its attributes.
  Result<bool> IsCurrent(const Source& source, const Destination& existing) {
    const FileAttributes& expected = source.attributes();
    const FileAttributes& actual = existing.attributes();
    // A writer's data changes the time only at its next fsync or close.
    if (!expected.is_size_exact || !actual.is_size_exact) return false;
    if (actual.size != expected.size || actual.modification_time != expected.modification_time ||
        actual.link_count > expected.link_count)
      return false;
    // A user could have put any program there, with this size and time.
    if ((expected.mode & kSetIdBits) != 0 &&
        std::tie(actual.uid, actual.gid, actual.mode) != std::tie(expected.uid, expected.gid, expected.mode))
      return false;
    if (actual.link_count > 1) {
      const Result<SourceIdentity> identity = GetSourceIdentity(source);
      if (!identity) return ForwardError(identity);
      const std::lock_guard lock(mutex_);
      if (link_owners_.try_emplace(existing.GetIdentity(), *identity).first->second != *identity)
        return false;
    }
    if (expected.type == FileType::kSymlink) {
      const Result<std::string> expected_target = source.ReadLink();
      if (!expected_target) return ForwardError(expected_target);
      const Result<std::string> actual_target = existing.ReadLink();
      if (!actual_target) return ForwardError(actual_target);
      return *actual_target == *expected_target;
    }
    // The name may have become a link to another file of this size and time, whose copy it would then
    // replace.
    const bool has_new_links = actual.link_count != expected.link_count;
    if (expected.type != FileType::kRegular || !(arguments_.verifies || has_new_links)) return true;
    Result<bool> is_equal = HaveEqualContents(session_, source, existing);
    if (is_equal && !*is_equal)
      std::cerr << fmt::format("{} differs despite its size and time, and is copied again\n",
                               EscapeText(existing.path()));
    return is_equal;
  }

  Result<Destination> CreateCopy(const DirectoryPair& parent, const Source& source, const std::string& name) {
    const FileAttributes& attributes = source.attributes();
    const bool is_regular = attributes.type == FileType::kRegular;
    const Result<std::string> target =
        attributes.type == FileType::kSymlink ? source.ReadLink() : std::string();
    if (!target) return ForwardError(target);
    Result<Destination> copy = ChangeEntries(parent, [&] {
      return is_regular
                 ? CopyContents(session_, source, parent.copy, name)
                 : parent.copy.CreateEntry(
                       name, {attributes.type, IsDevice(attributes.type) ? attributes.size : 0, *target});
    });
    if (!copy) return copy;
    if (is_regular && arguments_.verifies) {
      const Result<bool> is_equal = HaveEqualContents(session_, source, *copy);
      if (!is_equal) return ForwardError(is_equal);
      if (!*is_equal)
        return MakeError(ErrorCode::kIoError, "the copy differs from the source, which may have changed");
    }
    // Another part may have given the directory its default ACL by now.
    FAIRFS_RETURN_IF_ERROR(
        CopyAttributes(source, *copy, parent.passes_on_attributes || part_.count > 1, /*is_new=*/true));
    FAIRFS_RETURN_IF_ERROR(session_.CheckInterruption());
    return copy;
  }

  template <typename Node>
  Result<ExtendedAttributes> ReadExtendedAttributes(const Node& node) {
    ExtendedAttributes attributes;
    if (node.attributes().type == FileType::kSymlink) return attributes;
    const Result<std::vector<std::string>> names = node.ListExtendedAttributes();
    if (!names) return ForwardError(names);
    for (const std::string& name : *names) {
      if (name == kArchiveSourceAttribute) continue;
      if (!name.starts_with("user.") && !IsAclAttribute(name)) {
        if (std::is_same_v<Node, Source>) CountOmission("the attribute " + name);
        continue;
      }
      Result<std::string> value = node.GetExtendedAttribute(name);
      if (!value) return ForwardError(value);
      attributes[name] = std::move(*value);
    }
    return attributes;
  }

  // Returns whether `copy` had other extended attributes or ACLs.
  Result<bool> CopyExtendedAttributes(const Source& source, const Destination& copy,
                                      bool may_have_attributes) {
    const Result<ExtendedAttributes> expected = ReadExtendedAttributes(source);
    if (!expected) return ForwardError(expected);
    Result<ExtendedAttributes> actual =
        may_have_attributes ? ReadExtendedAttributes(copy) : ExtendedAttributes();
    if (!actual) return ForwardError(actual);
    // This one is a setting of the destination.
    if (!expected->contains(std::string(kWriteBehindAttribute)))
      actual->erase(std::string(kWriteBehindAttribute));
    if (*actual == *expected) return false;
    if (const uint32_t mode = copy.attributes().mode; !is_root_ && (mode & S_IWUSR) == 0)
      FAIRFS_RETURN_IF_ERROR(copy.Change({.mode = mode | S_IWUSR}));
    const auto set_attribute = [&](const std::string& name, const std::optional<std::string>& value) {
      return ChangeCopy(source, copy, [&] { return copy.SetExtendedAttribute(name, value); });
    };
    for (const auto& [name, value] : *actual) {
      if (!expected->contains(name)) FAIRFS_RETURN_IF_ERROR(set_attribute(name, std::nullopt));
    }
    for (const auto& [name, value] : *expected) {
      const auto old = actual->find(name);
      if (old == actual->end() || old->second != value) FAIRFS_RETURN_IF_ERROR(set_attribute(name, value));
    }
    return true;
  }

  // Returns whether anything has changed.
  Result<bool> CopyAttributes(const Source& source, const Destination& copy, bool may_have_attributes,
                              bool is_new) {
    const FileAttributes& expected = source.attributes();
    const FileAttributes& actual = copy.attributes();
    Result<bool> is_changed = CopyExtendedAttributes(source, copy, may_have_attributes);
    if (!is_changed) return is_changed;
    // Only root gives files away, and other users choose among their own groups.
    const FileAttributes owner{.uid = is_root_ ? expected.uid : actual.uid,
                               .gid = is_root_ || group_member(expected.gid) != 0 || expected.gid == getegid()
                                          ? expected.gid
                                          : actual.gid};
    if (owner.uid != expected.uid || owner.gid != expected.gid)
      CountOmission("their owner or group, which only root can set");
    const uint32_t mode = (expected.mode & ~kSetIdBits) | GetKeptSetIdBits(expected, owner);
    const bool has_mode = expected.type != FileType::kSymlink;
    if (!is_new && !*is_changed && actual.uid == owner.uid && actual.gid == owner.gid &&
        (!has_mode || actual.mode == mode) && actual.modification_time == expected.modification_time)
      return false;
    NodeChanges changes{.access_and_modification_time = {{expected.access_time, expected.modification_time}}};
    if (actual.uid != owner.uid) changes.uid = owner.uid;
    if (actual.gid != owner.gid) changes.gid = owner.gid;
    if (has_mode) changes.mode = mode;
    FAIRFS_RETURN_IF_ERROR(copy.Change(changes));
    return true;
  }

  void CountOmission(const std::string& omission) {
    const std::lock_guard lock(mutex_);
    ++omission_counts_[omission];
  }

  std::string MakeTemporaryName(const std::string& name) {
    return fmt::format("{}.{}.{}", session_.MakeTemporaryPath(""), part_.index, HashName(name));
  }

  CopySession session_;
  const CopyArguments& arguments_;
  const Part part_;
  const bool is_root_ = geteuid() == 0;
  std::optional<Destination> top_copy_;  // It is set before a second task exists.
  std::atomic<uint64_t> copied_count_ = 0;
  std::atomic<uint64_t> copied_bytes_ = 0;
  std::atomic<uint64_t> updated_count_ = 0;
  std::atomic<uint64_t> unchanged_count_ = 0;
  std::atomic<uint64_t> failed_count_ = 0;
  std::mutex mutex_;
  absl::flat_hash_map<SourceIdentity, LinkGroup> link_groups_;
  absl::flat_hash_map<NodeIdentity, SourceIdentity>
      link_owners_;  // The source of each kept copy with several names.
  std::map<std::string, uint64_t> omission_counts_;
};

template <typename Source, typename Destination>
Result<void> CopyArchive(Client& client, const CopyArguments& arguments) {
  const Result<Part> part = ParsePart(arguments.part.value_or("0/1"));
  if (!part) return ForwardError(part);
  return ArchiveCopier<Source, Destination>(client, arguments, *part).Run();
}

}  // namespace

Result<void> PutArchive(Client& client, const CopyArguments& arguments) {
  if (FindNamedDescriptor(arguments.source)) {
    return MakeError(ErrorCode::kInvalidArgument, "--archive cannot read the stream {}; omit the option",
                     arguments.source);
  }
  return CopyArchive<LocalNode, RemoteNode>(client, arguments);
}

Result<void> GetArchive(Client& client, const CopyArguments& arguments) {
  if (arguments.destination == "-")
    return MakeError(ErrorCode::kInvalidArgument, "--archive cannot write to standard output");
  return CopyArchive<RemoteNode, LocalNode>(client, arguments);
}

}  // namespace fairfs
