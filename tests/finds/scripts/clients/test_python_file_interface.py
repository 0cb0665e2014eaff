"""Python file objects: copy.copy makes a reader return wrong bytes, and ordinary NumPy calls fail.

With --control, the copy is deep, the offset is an int, and NumPy goes through io.BytesIO.
"""
import copy
import io
import sys

import numpy
from harness.build import create_file_system
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference

DATA = bytes(range(256))


def read_after_copy(file_system):
    reader = file_system.open("/data", block_size=16)
    reader.read(10)
    duplicate = copy.deepcopy(reader) if IS_CONTROL else copy.copy(reader)
    return list(reader.read(10)), duplicate.closed


def read_after_seek(file_system):
    with file_system.client.open("/data") as file:
        file.seek(10 if IS_CONTROL else numpy.uint64(10))
        return list(file.read(2) + file.read(2))


def load_array(file_system):
    contents = io.BytesIO()
    numpy.save(contents, numpy.arange(3))
    file_system.pipe_file("/array.npy", contents.getvalue())
    with file_system.open("/array.npy") as file:
        return numpy.load(io.BytesIO(file.read()) if IS_CONTROL else file).tolist()


with LocalCluster(disk_size="512MiB"):
    file_system = create_file_system()
    file_system.pipe_file("/data", DATA)
    cases = {
        read_after_copy: (list(range(10, 20)), False),
        read_after_seek: [10, 11, 12, 13],
        load_array: [0, 1, 2],
    }
    failures = []
    for function, expected in cases.items():
        try:
            actual = function(file_system)
        except Exception as error:
            actual = repr(error)
        failures.append(report_difference(function.__name__, expected, actual))
sys.exit(any(failures))
