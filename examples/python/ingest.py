"""Stores JSON reports from standard input, with the keys and values of docs/tutorial.md.

A report is a line such as {"time": "2027-01-09T10:00:00Z", "region": "0042", "meter": "00000001", "wh": 17.2}.
Reports may be late or repeated, so after an error the same input can be sent again. A new value for a stored time is a
correction. A value that was corrected counts as a repetition from then on, and is ignored.
"""

import json
import re
import sys
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Any, NamedTuple

from tierkv import BatchError, Client, ConditionFailedError, Error, Put

# A state starts with {"time":"20270109100000, so these bytes sort by time.
STATE_VERSION_SIZE = 23


def encode_json(fields: dict[str, Any]) -> str:
    return json.dumps(fields, separators=(",", ":"), allow_nan=False)


class Report(NamedTuple):
    meter_prefix: str
    time: str
    reading: dict[str, Any]

    def get_history_key(self) -> str:
        return f"{self.meter_prefix}h/{self.time}"

    def build_state_put(self) -> Put:
        return Put(f"{self.meter_prefix}state", encode_json({"time": self.time, **self.reading}), if_newer=STATE_VERSION_SIZE)


def parse_report(line: bytes) -> Report:
    reading = dict(json.loads(line))
    time, region, meter = datetime.fromisoformat(reading.pop("time")), str(reading.pop("region")), str(reading.pop("meter"))
    if time.tzinfo is None or time.microsecond:
        raise ValueError(f"time is {time}, expected whole seconds and a zone")
    if not re.fullmatch(r"[0-9]{1,4}/[0-9]{1,8}", f"{region}/{meter}"):
        raise ValueError(f"region is {region!r} and meter is {meter!r}, expected up to 4 and 8 digits")
    if type(reading["wh"]) not in (int, float) or "replaced" in reading:
        raise ValueError(f"the reading is {reading}, expected a number in wh, and no field replaced")
    encode_json(reading)  # It refuses NaN.
    return Report(f"m/{region:0>4}/{meter:0>8}/", f"{time.astimezone(UTC):%4Y%m%d%H%M%S}", reading)


def store_correction(client: Client, report: Report) -> None:
    """Takes a report whose time already has a reading. It raises ConditionFailedError if another process writes meanwhile."""
    state_put = report.build_state_put()
    stored = client.get(report.get_history_key())
    (state,) = client.batch_get([state_put.key])
    stored_reading = json.loads(stored)
    if not isinstance(stored_reading, dict):
        stored_reading = {"wh": stored_reading}  # An import can store bare numbers.
    known_readings = [*stored_reading.pop("replaced", []), stored_reading]
    if report.reading == stored_reading:
        client.write_atomically([state_put])  # An imported reading has no state.
    if report.reading in known_readings:
        return
    # Another process may store the state of the replaced value meanwhile, whose version equals that of state_put.
    if not state:
        state_put = Put(state_put.key, state_put.value, if_exists=False)
    elif state[:STATE_VERSION_SIZE] <= str(state_put.value).encode()[:STATE_VERSION_SIZE]:
        state_put = Put(state_put.key, state_put.value, if_value=state)
    client.write_atomically([Put(report.get_history_key(), encode_json({**report.reading, "replaced": known_readings}), if_value=stored), state_put])


def store_reports(client: Client, reports: list[Report]) -> None:
    first_reports: dict[str, Report] = {}
    for report in reports:
        first_reports.setdefault(report.get_history_key(), report)
    new_reports = dict(first_reports)
    try:
        client.batch_write_atomically([Put(key, encode_json(report.reading), if_exists=False), report.build_state_put()] for key, report in new_reports.items())
    except BatchError as error:
        for key, result in zip(first_reports, error.results, strict=True):
            if isinstance(result, ConditionFailedError):
                del new_reports[key]
            elif isinstance(result, Error):
                raise
    for report in reports:
        while new_reports.get(report.get_history_key()) is not report:
            try:
                store_correction(client, report)
                break
            except ConditionFailedError:
                continue


def read_available_lines() -> Iterator[list[bytes]]:
    """Yields the lines that have arrived, without waiting for a full batch."""
    with open(sys.stdin.fileno(), "rb", closefd=False) as reports:
        while data := reports.read1(1 << 17):
            yield (data if data.endswith(b"\n") else data + reports.readline()).removesuffix(b"\n").split(b"\n")


def ingest_reports(client: Client) -> int:
    """Returns the count of invalid lines."""
    line_number = invalid_count = 0
    for lines in read_available_lines():
        reports = []
        for line in lines:
            line_number += 1
            try:
                if line.strip():
                    reports.append(parse_report(line))
            except (KeyError, OverflowError, RecursionError, TypeError, ValueError) as error:
                print(f"line {line_number} is not stored: {error!r}", file=sys.stderr)
                invalid_count += 1
        store_reports(client, reports)
    return invalid_count


with Client() as cluster_client:
    sys.exit(1 if ingest_reports(cluster_client) else 0)
