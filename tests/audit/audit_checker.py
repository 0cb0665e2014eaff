"""Checks a record of calls against the promises. Each check yields one message for each violation."""
import bisect
import graphlib
import itertools
import math
from collections import defaultdict

from audit_data import BLOCK_SIZE, CELL_COUNT, generate_bytes, summarize_bytes

_EXPECTED_NAME_ERRORS = {"create": "EEXIST", "rename": "ENOENT", "unlink": "ENOENT", "lookup": "ENOENT"}


def group_calls(calls, field):
    groups = defaultdict(list)
    for call in calls:
        groups[call[field]].append(call)
    return groups


def check_cell(writes, reads, cell):
    """Check linearizability of one register with unique values, by the zones of Gibbons and Korach."""
    covering_writes = {write["id"]: write for write in writes if cell in range(*write["cells"])}
    zones = {write_id: [write["end"], write["start"]] for write_id, write in covering_writes.items()}
    for read in reads:
        write_id = read["ids"][cell]
        if write_id not in zones or read["end"] < covering_writes[write_id]["start"]:
            yield f"cell {cell} holds data that nobody had written: {read}"
            continue
        zones[write_id] = [min(zones[write_id][0], read["end"]), max(zones[write_id][1], read["start"])]
    # A value is certainly current from the first end to the last start of its calls.
    current = sorted(
        (first_end, last_start, write_id)
        for write_id, (first_end, last_start) in zones.items()
        if first_end < last_start
    )
    for earlier, later in itertools.pairwise(current):
        if later[0] < earlier[1]:
            yield f"stale read of cell {cell}: the zones {earlier} and {later} overlap"
    for write_id, (first_end, last_start) in zones.items():
        index = bisect.bisect(current, (last_start,)) - 1
        if last_start <= first_end and index >= 0 and first_end < current[index][1]:
            yield f"stale read of cell {cell}: write {write_id} is inside the zone {current[index]}"


def check_atomicity(writes, reads):
    """A read that shows part of a write must show only later writes in the rest of that write's range."""
    writes_by_id = {write["id"]: write for write in writes}
    later_ids = defaultdict(set)
    for read in reads:
        for write_id in set(read["ids"]) & writes_by_id.keys():
            write = writes_by_id[write_id]
            for other_id in set(read["ids"][slice(*write["cells"])]) & writes_by_id.keys() - {write_id}:
                later_ids[write_id].add(other_id)
                if writes_by_id[other_id]["end"] < write["start"]:
                    yield f"torn write {write}: {read}"
    try:
        graphlib.TopologicalSorter(later_ids).prepare()
    except graphlib.CycleError as error:
        yield f"torn writes: each of {error.args[1]} has overwritten the next"


def check_overwrite(calls):
    for unit_calls in group_calls(calls, "unit").values():
        groups = group_calls(unit_calls, "operation")
        yield from check_atomicity(groups["write"], groups["read"])
        for cell in range(CELL_COUNT):
            yield from check_cell(groups["write"], groups["read"], cell)


def check_extend(calls):
    """Bound each size and read by the writes that must, and that may, have survived the truncations."""
    groups = group_calls(calls, "operation")
    for write in groups["write"]:
        truncations = [call for call in groups["truncate"] if call["end"] > write["start"]]
        write["certain_until"] = min((call["start"] for call in truncations), default=math.inf)
        write["possible_until"] = min(
            (call["end"] for call in truncations if call["start"] > write["end"]), default=math.inf
        )
    pending_writes, live_writes = groups["write"][::-1], []
    for call in sorted(groups["size"] + groups["read"], key=lambda call: call["start"]):
        while pending_writes and pending_writes[-1]["start"] < call["end"]:
            live_writes.append(pending_writes.pop())
        live_writes = [write for write in live_writes if write["possible_until"] > call["start"]]
        possible = [write for write in live_writes if write["start"] < call["end"]]
        certain = [
            write
            for write in possible
            if write["end"] < call["start"] and call["end"] < write["certain_until"] and "error" not in write
        ]
        min_size = max((write["offset"] + BLOCK_SIZE for write in certain), default=0)
        sizes = {0} | {write["offset"] + BLOCK_SIZE for write in possible}
        if call["operation"] == "size":
            if call["size"] < min_size or call["size"] not in sizes:
                yield f"wrong size, expected the end of a live write and at least {min_size}: {call}"
            continue
        newest_start = max(
            (write["start"] for write in certain if write["offset"] == call["offset"]), default=-math.inf
        )
        expected_ids = {
            write["id"]
            for write in possible
            if write["offset"] == call["offset"] and write["end"] > newest_start
        }
        if min_size <= call["offset"]:
            expected_ids.add(None)  # The end of the file.
        if newest_start == -math.inf and max(sizes) > call["offset"]:
            expected_ids.add(0)  # A hole.
        if call["id"] not in expected_ids:
            yield f"wrong block, expected one of {expected_ids}: {call}"


def compute_expected_bytes(changes, begin, end):
    data = bytearray(max(end - begin, 0))
    for change in changes:
        low = max(change["offset"], begin)
        if change["operation"] == "truncate":
            data[low - begin :] = bytes(max(end - low, 0))
        elif low < (high := min(change["offset"] + change["length"], end)):
            written = generate_bytes(change["id"], high - change["offset"])
            data[low - begin : high - begin] = written[low - high :]
    return data


def check_sequential(calls):
    for file_calls in group_calls(calls, "path").values():
        size, changes = 0, []
        for call in file_calls:
            if call["operation"] in ("write", "truncate"):
                changes.append(call)
                is_write = call["operation"] == "write"
                size = max(size, call["offset"] + call["length"]) if is_write else call["offset"]
            elif call["operation"] == "size" and call["size"] != size:
                yield f"wrong size, expected {size}: {call}"
            elif call["operation"] == "read":
                end = min(call["offset"] + call["length"], size)
                expected = summarize_bytes(compute_expected_bytes(changes, call["offset"], end))
                if call["summary"] != expected:
                    yield f"wrong bytes, expected {expected}: {call}"


def check_racing(calls):
    for call in calls:
        if any(summary != call["expected"] for summary in call["summaries"].values()):
            yield f"a mount and the library disagree after concurrent size changes: {call}"


def check_follow(calls):
    """A read shows the last acknowledged count or a later one, and the blocks from it on without a gap."""
    for file_calls in group_calls(calls, "file").values():
        groups = group_calls(file_calls, "operation")
        write_ends = [write["end"] for write in groups["write"]]
        for read in groups["read"]:
            acknowledged_count = bisect.bisect(write_ends, read["start"])
            expected_ids = list(range(read["count"], read["count"] + max(len(read["ids"]), 1)))
            if read["count"] < acknowledged_count or read["ids"] != expected_ids:
                yield f"expected a count of at least {acknowledged_count} and the blocks from it on: {read}"


def check_mapped(calls):
    """Each counter that a read shows is between its last acknowledged and its last started write."""
    groups = group_calls(calls, "operation")
    for index, writes in group_calls(groups["write"], "index").items():
        starts, ends = [write["start"] for write in writes], [write["end"] for write in writes]
        for read in groups["read"]:
            low, high = bisect.bisect(ends, read["start"]), bisect.bisect(starts, read["end"])
            if not low <= read["counts"][index] <= high:
                yield f"expected counter {index} in [{low}, {high}]: {read}"


def check_append(calls):
    groups = group_calls(calls, "operation")
    appends = {call["id"]: call for call in groups["append"]}
    for read in groups["read"]:
        if sorted(read["ids"]) != sorted(appends):
            yield (
                f"{len(read['ids'])} records for {len(appends)} appends; lost or unknown: "
                f"{sorted(appends.keys() ^ set(read['ids']))[:20]}"
            )
            continue
        latest_start = -math.inf
        for index, write_id in enumerate(read["ids"]):
            call = appends[write_id]
            if call["end"] < latest_start or call["offset"] not in (None, index * read["record_size"]):
                yield f"record {index} is out of order: {call}"
            latest_start = max(latest_start, call["start"])


_MIN_EXPIRY_WAIT_S = 15  # A session lasts for 20 s from its last renewal.


def apply_name_call(inodes, call):
    """Return the inode of each name after `call`, or None if its result contradicts `inodes`."""
    inode, operation = inodes[call["name"]], call["operation"]
    if (inode is None) != ((operation == "create") != ("error" in call)):
        return None
    if "error" in call or operation == "lookup":
        return inodes if call.get("inode", inode) == inode else None
    changed = list(inodes)
    changed[call["name"]] = call["inode"] if operation == "create" else None
    if operation == "rename":
        changed[call["destination"]] = inode
    return tuple(changed)


def check_names(calls):
    """Each inode that only lookups have shown must belong to one create whose inode is unknown (negative)."""
    created = [call["inode"] for call in calls if call["operation"] == "create" and "error" not in call]
    if len(set(created)) != len(created):
        yield "an inode number was used twice"
    unmatched = {call["inode"] for call in calls if "inode" in call} - set(created)
    violations = [f"no create explains the inodes {sorted(unmatched)}"]
    for matched in itertools.permutations([inode for inode in created if inode < 0], len(unmatched)):
        updates = {inode: {"inode": unknown} for inode, unknown in zip(unmatched, matched)}
        violations = list(check_name_order([call | updates.get(call.get("inode"), {}) for call in calls]))
        if not violations:
            break
    yield from violations


def check_name_order(calls):
    """Check linearizability by tracking every state that is possible at the end of each call."""
    events = sorted(
        (call[field], field == "end", index) for index, call in enumerate(calls) for field in ("start", "end")
    )
    states, running = {((None,) * 3, frozenset())}, set()
    for _, is_end, index in events:
        if not is_end:
            running.add(index)
            continue
        unexplored = list(states)
        while unexplored:
            inodes, applied = unexplored.pop()
            for other in running - applied:
                changed = apply_name_call(inodes, calls[other])
                if changed is not None and (state := (changed, applied | {other})) not in states:
                    states.add(state)
                    unexplored.append(state)
        running.remove(index)
        states = {(inodes, applied - {index}) for inodes, applied in states if index in applied}
        if calls[index].get("is_stale"):  # ESTALE is right only if the open file has lost its name.
            states = {state for state in states if calls[index]["inode"] not in state[0]}
        if not states:
            yield f"no order of the calls explains {calls[index]}"
            return


def check_stale_calls(faults, calls):
    """ESTALE is right only after a call has waited through a fault that expires its session."""
    for call in filter(lambda call: call.get("is_stale"), calls):
        overlaps_s = [
            min(call["end"], fault["end"]) - max(call["start"], fault["start"])
            for fault in faults
            if fault["operation"] == "expire_sessions:mount" and call["interface"] != "library"
        ]
        if max(overlaps_s, default=0) < _MIN_EXPIRY_WAIT_S:
            yield f"ESTALE without a session expiry: {call}"


def check_locks(calls):
    previous = {"unlocking": -math.inf, "value": -1}
    for call in sorted(calls, key=lambda call: call["locked"]):
        if call["locked"] < previous["unlocking"] or call["value"] != previous["value"] + 1:
            yield f"the lock did not exclude, or an update was lost: {previous} then {call}"
        previous = call


def check_faults(faults, calls):
    for fault in faults:
        for probe, servers in fault.get("servers_by_probe", {}).items():
            if len(servers) < 2:
                yield f"{fault['operation']}: acknowledged write {probe} is only on servers {servers}"
        if "outage" in fault:
            begin, end = fault["outage"]
            completed = {
                (call["interface"], call["operation"])
                for call in calls
                if begin < call["start"] and call["end"] < end
            }
            for missing in {(call["interface"], call["operation"]) for call in calls} - completed:
                yield f"{fault['operation']}: no {missing} of an open file completed during the outage"


_CHECKS = {
    "overwrite": check_overwrite,
    "extend": check_extend,
    "sequential": check_sequential,
    "bulk": check_sequential,
    "follow": check_follow,
    "growing": check_sequential,
    "cached": check_sequential,
    "rewritten": check_sequential,
    "descriptors": check_sequential,
    "racing": check_racing,
    "tiny": check_sequential,
    "mapped": check_mapped,
    "append": check_append,
    "names": check_names,
    "fcntl": check_locks,
    "flock": check_locks,
}


def find_violations(record):
    violations, groups = [], defaultdict(list)
    for call in sorted(record, key=lambda call: call["start"]):
        expected_error = _EXPECTED_NAME_ERRORS[call["operation"]] if call["workload"] == "names" else None
        if call.get("error", expected_error) != expected_error:
            violations.append(f"{call['workload']}: an application saw an error: {call}")
            if call["workload"] not in ("overwrite", "extend") or call["operation"] != "write":
                continue
            call = call | {"end": math.inf}  # It may take effect at any later time.
        groups[call["workload"]].append(call)
    for workload, check in _CHECKS.items():
        violations += [f"{workload}: {message}" for message in check(groups[workload])]
    violations += check_stale_calls(groups["fault"], groups["names"])
    return violations + list(check_faults(groups["fault"], groups["overwrite"]))
