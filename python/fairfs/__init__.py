"""A client of the fairfs parallel file system. `fairfs.filesystem` adapts it to fsspec."""
from fairfs.client import Client
from fairfs.file import File
from fairfs.records import Attributes, Layout, Usage

__all__ = ["Attributes", "Client", "File", "Layout", "Usage"]
