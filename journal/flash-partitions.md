# Partitions of flash drives

A flash drive had one log, whose thread handed sockets and copies to others. [That cost](flash-data-path.md#one-log-with-io-threads-or-several-logs) more than it gained on an AMD EPYC machine.
A drive now has two partitions, each with a store and a thread that runs a request to completion.
