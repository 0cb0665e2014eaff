#!/usr/bin/env python3
"""Measure plain TCP round trips with 4 KiB replies beside a run: the floor of a small read's latency."""
import argparse
import random
import socket
import socketserver
import statistics
import time

REPLY = bytes(4096)
PROBE_INTERVAL_S = 0.01
TIMEOUT_S = 10


class ReplyHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        while self.rfile.read(1):
            self.wfile.write(REPLY)


def measure_round_trips_ms(hosts: list[str], port: int, start_time: float, duration_s: float) -> list[float]:
    streams = [socket.create_connection((host, port), TIMEOUT_S).makefile("rwb") for host in hosts]
    time.sleep(max(0, start_time - time.time()))
    end_time = time.monotonic() + duration_s
    round_trips_ms = []
    while (send_time := time.monotonic()) < end_time:
        index = random.randrange(len(hosts))
        streams[index].write(b"\0")
        streams[index].flush()
        if streams[index].read(len(REPLY)) != REPLY:
            raise ConnectionError(f"host {hosts[index]} sent no complete reply")
        round_trips_ms.append(1000 * (time.monotonic() - send_time))
        time.sleep(PROBE_INTERVAL_S)
    return round_trips_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=("serve", "measure"))
    parser.add_argument("hosts", nargs="+", help="the address to listen on, or the hosts that serve")
    parser.add_argument("--port", type=int, default=7900)
    parser.add_argument("--start-time", type=float, default=0, help="the Unix time of the start")
    parser.add_argument("--duration-s", type=float, default=30)
    arguments = parser.parse_args()
    if arguments.role == "serve":
        socketserver.TCPServer.allow_reuse_address = True
        socketserver.ThreadingTCPServer((arguments.hosts[0], arguments.port), ReplyHandler).serve_forever()
    samples = measure_round_trips_ms(
        arguments.hosts, arguments.port, arguments.start_time, arguments.duration_s
    )
    percentiles = statistics.quantiles(samples, n=100, method="inclusive")
    print(f"round trip: p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms")


if __name__ == "__main__":
    main()
