"""Prints each meter's consumption in one month as CSV, from a Parquet export of the reports that ingest.py stores.

Usage: bill.py SNAPSHOT REGION MONTH DIRECTORY [EXPORT_FLAG...]

The first run creates the snapshot. Every later run with its name gives the same bill, whatever has been corrected since.
"""

import csv
import json
import subprocess
import sys
from datetime import timedelta
from pathlib import Path

import duckdb

from tierkv import Client

snapshot_name, region, month, directory_name, *export_flags = sys.argv[1:]
prefix, directory = f"m/{region}/", Path(directory_name).absolute()

with Client(timeout=600) as client:
    if all(snapshot.name != snapshot_name for snapshot in client.list_snapshots()):
        client.create_snapshot(snapshot_name, ttl=timedelta(days=90), prefix=prefix)

selection = ["--prefix", prefix, "--group-prefix", f"h/{month}"]
subprocess.run(["tierkv", "export", "--snapshot", snapshot_name, "--to", directory.as_uri(), *selection, *export_flags], stdout=sys.stderr, check=True)
paths = [str(directory / file["name"]) for file in json.loads((directory / "_manifest.json").read_text())["files"]]

# The row without a meter is the region's total.
query = """
    SELECT split_part(key, '/', 3) AS meter, count(*), sum((value ->> 'wh')::BIGINT)
    FROM read_parquet(?, binary_as_string = true)
    GROUP BY ROLLUP (meter) ORDER BY meter NULLS LAST
"""
csv.writer(sys.stdout, lineterminator="\n").writerows([("meter", "readings", "wh"), *duckdb.execute(query, [paths]).fetchall()])
