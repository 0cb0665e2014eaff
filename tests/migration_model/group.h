// A replica group's part of the migration protocol. Its synced members count as one linearizable state.
#pragma once

#include <map>
#include <set>

#include "migration_model/model.h"

namespace fairfs::migration_model {

struct Extent {
  uint64_t sequence = 0;
  WriteId value = kHole;  // The hole of a truncation hides the base.

  friend bool operator==(const Extent&, const Extent&) = default;
};

// Stands for the generations and eviction records of the objects that a group has forgotten.
struct Floor {
  LogPosition position = 0;  // Requests from before it are refused.
  uint64_t sequence = 0;     // No forgotten write had this one or a higher one.

  friend bool operator==(const Floor&, const Floor&) = default;
};

struct Object {
  Floor floor;  // The group's, when the object was created.
  uint64_t generation = 0;
  std::array<std::optional<Extent>, kCellCount> extents;
  std::vector<EvictionRecord> evictions;

  friend bool operator==(const Object&, const Object&) = default;
};

struct CellWrite {
  WriteId id = 0;
  uint32_t cell = 0;
  bool requires_hole = false;              // As an append does.
  std::optional<uint64_t> sequence_limit;  // As a write under a lock has; see WriteRequest::version_limit.
};

enum class WriteStatus : uint8_t { kPending, kAcknowledged, kStaleLayout, kConditionFailed };

class Group {
 public:
  Group(uint32_t index, Rule omitted_rule, ReferenceFile& reference)
      : index_(index), omitted_rule_(omitted_rule), reference_(reference) {}

  // Returns the object as a request sees it, also if it is absent.
  Object GetObject() const { return object_.value_or(Object{.floor = floor_}); }
  uint64_t next_sequence() const { return next_sequence_; }
  uint64_t GetDataEnd(ByteRange range) const;

  // Returns false if a read of `cell` under `layout` is refused.
  bool IsReadable(const Layout& layout, uint32_t cell) const;
  WriteStatus StartWrite(const Layout& layout, const CellWrite& write);
  void CommitWrite(WriteId id);
  void CommitAllWrites();
  ObjectSnapshot TakeSnapshot(ByteRange range) const;

  // These return false if the leader must send the request again, with its current position.
  bool Truncate(LogPosition position, uint64_t generation, uint64_t size);
  bool Evict(LogPosition position, const EvictionRecord& record);

  // Forgets the object if it holds nothing but eviction records and still equals `expected`.
  bool Expire(const Object& expected, LogPosition position);

  // A member leaves with its copy, or the one that has left returns and takes part in a merge.
  void ToggleMember();

 private:
  struct PendingWrite {
    uint32_t cell = 0;
    uint64_t sequence = 0;
  };

  bool HasRule(Rule rule) const { return omitted_rule_ != rule; }
  bool IsCurrent(const Layout& layout) const;
  bool KnowsEvictedBase(const Layout& layout, uint32_t cell) const;
  WriteStatus CheckNewWrite(const Layout& layout, const CellWrite& write) const;
  Object& CreateObject();
  void StoreExtent(uint32_t cell, Extent extent);
  void ApplyEviction(const EvictionRecord& record);

  uint32_t index_;
  Rule omitted_rule_;
  ReferenceFile& reference_;
  uint64_t reference_generation_ = 0;

  std::optional<Object> object_;
  Floor floor_;
  uint64_t next_sequence_ = 1;
  std::map<WriteId, PendingWrite> pending_writes_;
  std::map<WriteId, uint64_t> request_table_;
  std::set<WriteId> failed_writes_;
  std::optional<Object> past_member_copy_;
};

}  // namespace fairfs::migration_model
