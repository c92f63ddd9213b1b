#!/usr/bin/env python3
"""Measures the mean time to send one file of a tree over TCP and receive an acknowledgement.

Run it without --tree on the receiving machine first.
"""

import argparse
import socket
import time
from pathlib import Path

HEADER_BYTES = 8


def acknowledge_files(connection: socket.socket) -> None:
    with connection.makefile("rb") as stream:
        while header := stream.read(HEADER_BYTES):
            stream.read(int.from_bytes(header))
            connection.sendall(b"\0")


def measure_mean_seconds(connection: socket.socket, contents: list[bytes]) -> float:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start_time = time.monotonic()
    for content in contents:
        connection.sendall(len(content).to_bytes(HEADER_BYTES) + content)
        connection.recv(1)
    return (time.monotonic() - start_time) / len(contents)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host", help="of the receiver")
    parser.add_argument("--port", type=int, default=7999)
    parser.add_argument("--tree", type=Path)
    options = parser.parse_args()
    address = (options.host, options.port)
    if options.tree is None:
        with socket.create_server(address) as server:
            acknowledge_files(server.accept()[0])
        return
    contents = [path.read_bytes() for path in options.tree.rglob("*") if path.is_file()]
    with socket.create_connection(address) as connection:
        print(f"mean_ms={1000 * measure_mean_seconds(connection, contents):.2f}")


if __name__ == "__main__":
    main()
