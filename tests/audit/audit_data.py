"""File contents that the recorder and the checker both derive from a write's id."""
import hashlib
import zlib

UNIT_SIZE = 64 << 10
CELL_BOUNDARIES = [0, 17, 4096, 5001, 12288, 30011, 32768, 61441, UNIT_SIZE]  # Within one stripe unit.
CELL_COUNT = len(CELL_BOUNDARIES) - 1
DAMAGED = -1  # The decoded id of bytes that no write contains. Zeros decode as id 0.
BLOCK_SIZE = 16 << 10


def generate_bytes(seed, length):
    return hashlib.shake_128(repr(seed).encode()).digest(length)


def encode_block(write_id, position, length):
    """Return `length` bytes that identify the write and their `position` in the file."""
    return write_id.to_bytes(8, "little") + generate_bytes((write_id, position), length - 8)


def decode_block(data, position, length):
    """Return the id that `encode_block` received, 0 for zeros, or DAMAGED."""
    if data == bytes(length):
        return 0
    write_id = int.from_bytes(data[:8], "little")
    return write_id if data == encode_block(write_id, position, length) else DAMAGED


def summarize_bytes(data):
    return [len(data), zlib.crc32(data)]
