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

    def get_state_key(self) -> str:
        return f"{self.meter_prefix}state"

    def build_first_puts(self) -> list[Put]:
        return [Put(self.get_history_key(), encode_json(self.reading), if_exists=False), self.build_state_put()]

    def build_state_put(self) -> Put:
        return Put(self.get_state_key(), encode_json({"time": self.time, **self.reading}), if_newer=STATE_VERSION_SIZE)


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


def plan_correction(report: Report, stored: bytes | None, state: bytes | None) -> list[Put]:
    """Returns the atomic write for a report whose time had a reading. Its conditions fail if another process writes meanwhile."""
    if stored is None:
        return report.build_first_puts()
    state_put = report.build_state_put()
    version = str(state_put.value).encode()[:STATE_VERSION_SIZE]
    stored_reading = json.loads(stored)
    if not isinstance(stored_reading, dict):
        stored_reading = {"wh": stored_reading}  # An import can store bare numbers.
    known_readings = [*stored_reading.pop("replaced", []), stored_reading]
    if report.reading == stored_reading and (state or b"")[:STATE_VERSION_SIZE] < version:
        return [state_put]  # An imported reading has no state.
    if report.reading in known_readings:
        return []
    # Another process may store the state of the replaced value meanwhile, whose version equals that of state_put.
    if not state:
        state_put = Put(state_put.key, state_put.value, if_exists=False)
    elif state[:STATE_VERSION_SIZE] <= version:
        state_put = Put(state_put.key, state_put.value, if_value=state)
    return [Put(report.get_history_key(), encode_json({**report.reading, "replaced": known_readings}), if_value=stored), state_put]


def write_reports(client: Client, writes: dict[int, list[Put]]) -> set[int]:
    """Takes atomic writes by the index of their report, and returns the indexes of those whose condition failed."""
    try:
        client.batch_write_atomically(writes.values())
    except BatchError as error:
        if any(isinstance(result, Error) and not isinstance(result, ConditionFailedError) for result in error.results):
            raise
        return {index for index, result in zip(writes, error.results, strict=True) if isinstance(result, Error)}
    return set()


def store_corrections(client: Client, reports: list[Report]) -> list[Report]:
    """Takes repeated and corrected reports, and returns those that need another round, in their order."""
    keys = list({key for report in reports for key in (report.get_history_key(), report.get_state_key())})
    values = dict(zip(keys, client.batch_get(keys), strict=True))
    writes: dict[int, list[Put]] = {}
    postponed_indexes: set[int] = set()
    changed_history_keys: set[str] = set()
    state_puts: dict[str, Put] = {}
    for index, report in enumerate(reports):
        history_key, state_key = report.get_history_key(), report.get_state_key()
        puts = plan_correction(report, values[history_key], values[state_key])
        # In one batch, only puts with if_newer can share a key. The last of puts is that of the state.
        has_state_conflict = puts and state_key in state_puts and not (puts[-1].if_newer and state_puts[state_key].if_newer)
        if has_state_conflict or history_key in changed_history_keys:
            postponed_indexes.add(index)
            changed_history_keys.add(history_key)
        elif puts:
            writes[index], state_puts[state_key] = puts, puts[-1]
            changed_history_keys.add(history_key)
    return [reports[index] for index in sorted(postponed_indexes | write_reports(client, writes))]


def store_reports(client: Client, reports: list[Report]) -> None:
    first_indexes: dict[str, int] = {}
    for index, report in enumerate(reports):
        first_indexes.setdefault(report.get_history_key(), index)
    writes = {index: reports[index].build_first_puts() for index in first_indexes.values()}
    stored_indexes = writes.keys() - write_reports(client, writes)
    remaining = [report for index, report in enumerate(reports) if index not in stored_indexes]
    while remaining:
        remaining = store_corrections(client, remaining)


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
