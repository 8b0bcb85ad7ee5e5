"""Stores JSON reports from standard input. They may be late or repeated, so after an error the same input can be sent again."""

import itertools
import json
import sys

from tierkv import Client, Put


def build_writes(line: bytes) -> list[Put]:
    report = json.loads(line)
    # The value starts with {"time": "2027-01-09T10:00:00Z, so its first 30 bytes sort by time.
    meter, value = f"m/{report['region']}/{report['meter']}/", json.dumps({"time": report["time"], **report})
    return [Put(f"{meter}h/{report['time']}", value), Put(f"{meter}state", value, if_newer=30)]


with Client() as client:
    for lines in itertools.batched(filter(bytes.strip, sys.stdin.buffer), 2000):
        client.batch_write_atomically(map(build_writes, lines))
