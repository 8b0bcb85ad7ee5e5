"""Prints each meter's consumption in one month as CSV, from a Parquet export of the readings of docs/tutorial.md and ingest.py.

Usage: bill.py SNAPSHOT REGION MONTH DIRECTORY [EXPORT_FLAG...]

MONTH is in UTC, as in 2027-01. The first run creates the snapshot.
Every later run with its name gives the same bill, whatever has been corrected since.
The snapshot expires after 90 days; from then on, that takes the export in DIRECTORY.
"""

import csv
import json
import re
import subprocess
import sys
from datetime import timedelta
from pathlib import Path

import duckdb

from tierkv import Client

snapshot_name, region, month, directory_name, *export_flags = sys.argv[1:]
if not re.fullmatch(r"[0-9]{4}-[0-9]{2}", month):
    sys.exit(f"MONTH is {month!r}, expected one such as 2027-01")
prefix, directory = f"m/{region}/", Path(directory_name).absolute()
manifest_path = directory / "_manifest.json"

with Client(timeout=600) as client:
    has_snapshot = any(snapshot.name == snapshot_name for snapshot in client.list_snapshots())
    # Another snapshot of the same name would include later corrections.
    has_expired = not has_snapshot and manifest_path.exists() and json.loads(manifest_path.read_text())["snapshot"] == snapshot_name
    if not has_snapshot and not has_expired:
        client.create_snapshot(snapshot_name, ttl=timedelta(days=90), prefix=prefix)

# Times with hyphens are selected only to be reported, since their readings would otherwise be missing from the bill.
selection = ["--prefix", prefix, "--group-prefix", f"h/{month.replace('-', '')}", "--group-prefix", f"h/{month}"]
if has_expired:
    print(f"this cluster has no snapshot {snapshot_name}; billing the export that {directory} holds", file=sys.stderr)
else:
    subprocess.run(["tierkv", "export", "--snapshot", snapshot_name, "--to", directory.as_uri(), *selection, *export_flags], stdout=sys.stderr, check=True)
paths = [str(directory / file["name"]) for file in json.loads(manifest_path.read_text())["files"]]

# The row without a meter is the region's total. A float would round the sum, and an integer each reading.
query = """
    SELECT split_part(key, '/', 3) AS meter, count(*), sum(wh), min(key) FILTER (wh IS NULL OR NOT regexp_full_match(key, $key_pattern))
    FROM (SELECT key, try((value ->> 'wh')::DECIMAL(38, 18)) AS wh FROM read_parquet($paths, binary_as_string = true))
    GROUP BY ROLLUP (meter) ORDER BY meter NULLS LAST
"""
key_pattern = rf"{re.escape(prefix)}[^/]*/h/{month.replace('-', '')}\d{{8}}"
rows = duckdb.execute(query, {"paths": paths, "key_pattern": key_pattern}).fetchall()
_, reading_count, _, invalid_key = rows[-1]
if invalid_key:
    sys.exit(f'{invalid_key!r} is no reading of {month} in {region}, expected a key that ends as h/20270131130000, and a value such as {{"wh":17.2}}')
if not reading_count:
    sys.exit(f"snapshot {snapshot_name} has no readings of region {region} in {month}")
totals = [(meter, count, f"{wh:f}".rstrip("0").rstrip(".")) for meter, count, wh, _ in rows]
csv.writer(sys.stdout, lineterminator="\n").writerows([("meter", "readings", "wh"), *totals])
