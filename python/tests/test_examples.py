import json
import os
import random
import re
import subprocess
import sys
from pathlib import Path

from conftest import BINARY, start_cluster, wait_until

import tierkv

CHECKOUT = Path(__file__).parents[2]
INGEST_COMMAND = [sys.executable, CHECKOUT / "examples/python/ingest.py"]


def build_environment(endpoints):
    return {**os.environ, "TIERKV_ENDPOINTS": endpoints, "PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}"}


def run_program(command, endpoints, **options):
    return subprocess.run(command, env=build_environment(endpoints), capture_output=True, text=True, timeout=120, **options)


def format_reports(region, readings):
    return "".join(json.dumps({"time": time, "region": region, "meter": meter, "wh": wh}) + "\r\n" for meter, time, wh in readings)


def scan_values(client, prefix):
    return {key.decode().removeprefix(prefix): json.loads(value) for key, value in client.scan(prefix)}


def test_ingest_stores_late_and_repeated_reports(client, endpoints):
    readings = [(f"{meter:08}", f"2027-01-09T10:{minute:02}:00Z", minute) for minute in range(30) for meter in range(100)]
    generator = random.Random(1)
    messages = readings + generator.sample(readings, 300)
    generator.shuffle(messages)
    run_program(INGEST_COMMAND, endpoints, input="\ufeff" + format_reports("0001", messages) + "\r\n", check=True)
    history = {f"{meter}/h/2027010910{wh:02}00": {"wh": wh} for meter, _, wh in readings}
    assert scan_values(client, "m/0001/") == history | {f"{meter:08}/state": {"time": "20270109102900", "wh": 29} for meter in range(100)}


def test_ingest_keeps_corrections_and_the_order_of_local_times(client, endpoints):
    summer, winter = (1, "2026-10-25T02:45:00+02:00", 1), (1, "2026-10-25T02:00:00+01:00", 2)
    for readings in ([winter, summer, (1, "2026-10-25T01:00:00Z", 3)], [winter, summer]):
        result = run_program(INGEST_COMMAND, endpoints, input=format_reports("0002", [(1, "2026-10-25T03:00:00", 9), (1, winter[1], None), *readings]))
        assert (result.returncode, re.findall(r"line \d+", result.stderr)) == (1, ["line 1", "line 2"])
        assert scan_values(client, "m/0002/00000001/") == {
            "h/20261025004500": {"wh": 1},
            "h/20261025010000": {"wh": 3, "replaced": [{"wh": 2}]},
            "state": {"time": "20261025010000", "wh": 3},
        }


def test_ingest_applies_many_corrections_of_one_batch_in_order(client, endpoints):
    times = [f"2027-01-09T10:0{minute}:00Z" for minute in range(3)]
    readings = [(1, time, wh) for wh in (1, 2, 1, 3) for time in reversed(times)]
    for _ in range(2):
        run_program(INGEST_COMMAND, endpoints, input=format_reports("0005", readings), check=True)
        history = {f"h/20270109100{minute}00": {"wh": 3, "replaced": [{"wh": 1}, {"wh": 2}]} for minute in range(3)}
        assert scan_values(client, "m/0005/00000001/") == history | {"state": {"time": "20270109100200", "wh": 3}}


def test_ingest_keeps_a_correction_beside_a_concurrent_repetition(client, endpoints, tmp_path):
    # The other process stores the state of the imported value just before the correction is sent.
    (tmp_path / "sitecustomize.py").write_text(
        "import tierkv\n"
        "read = tierkv.Client.batch_get\n"
        "def read_before_repetition(client, keys):\n"
        "    tierkv.Client.batch_get = read\n"
        "    values = read(client, keys)\n"
        """    client.put("m/0004/00000001/state", '{"time":"20270101000000","wh":10}')\n"""
        "    return values\n"
        "tierkv.Client.batch_get = read_before_repetition\n"
    )
    client.put("m/0004/00000001/h/20270101000000", '{"wh":10}')
    environment = build_environment(endpoints)
    environment["PYTHONPATH"] = f"{tmp_path}:{Path(tierkv.__file__).parents[1]}"
    subprocess.run(INGEST_COMMAND, env=environment, input=format_reports("0004", [(1, "2027-01-01T00:00:00Z", 20)]), text=True, timeout=120, check=True)
    assert scan_values(client, "m/0004/00000001/")["state"] == {"time": "20270101000000", "wh": 20}


def test_ingest_stores_a_report_while_its_input_is_open(client, endpoints):
    client.put("m/0003/00000001/h/20270109100000", "1")
    with subprocess.Popen(INGEST_COMMAND, env=build_environment(endpoints), stdin=subprocess.PIPE, text=True) as process:
        print(format_reports("0003", [(1, "2027-01-09T10:00:00Z", 1)]), file=process.stdin, flush=True)
        wait_until(lambda: scan_values(client, "m/0003/00000001/state"))
    assert process.returncode == 0


def test_tutorial_and_examples_bill_imported_and_live_readings_exactly(tmp_path):
    tutorial = (CHECKOUT / "docs/tutorial.md").read_text().partition("## 2.")[2].partition("## 7.")[0]
    with start_cluster(tmp_path / "cluster") as nodes:
        endpoints = ",".join(node["address"] for node in nodes)

        def run_bill(name, month):
            return run_program([sys.executable, CHECKOUT / "examples/python/bill.py", name, "0042", month, tmp_path / f"{name}-{month}"], endpoints)

        result = run_program(["bash", "-euc", "".join(re.findall(r"```sh\n(.*?)```", tutorial, re.DOTALL))], endpoints, cwd=tmp_path, check=True)
        assert result.stdout.endswith(re.search(r"```\n(00000001 .*?)```", tutorial, re.DOTALL)[1])
        assert run_bill("bill-2027-01", "2027-01").stdout.split() == [
            "meter,readings,wh",
            *("00000001,722,80770", "00000002,720,152280", "00000003,720,224280", ",2162,457330"),
        ]

        # One reading replaces an imported one, and the last is of January in UTC.
        live = [(2, f"2027-01-31T{hour:02}:00:00Z", 17.1) for hour in range(23)] + [(2, "2027-01-01T00:00:00Z", 0.25), (2, "2027-02-01T00:00:00+01:00", 17.1)]
        run_program(INGEST_COMMAND, endpoints, input=format_reports("0042", [*live, (2, "2027-02-01T00:00:00Z", 5)]), check=True)
        for key, value in {"20270301000000": '{"kwh":1}', "2027-04-01T00:00:00Z": '{"wh":1}'}.items():
            run_program([BINARY, "put", f"m/0042/00000001/h/{key}", value], endpoints, check=True)
        assert run_bill("second", "2027-01").stdout.split()[2:] == ["00000002,744,152490.65", "00000003,720,224280", ",2186,458299.65"]
        for month, cause in {"2027-03": "20270301000000", "2027-04": "2027-04-01T", "2027-05": "no readings", "202701": "MONTH"}.items():
            result = run_bill("second", month)
            assert (result.returncode, result.stdout, cause in result.stderr) == (1, "", True)

        # The deletion stands for the snapshot's expiry.
        run_program([BINARY, "snapshot", "delete", "bill-2027-01"], endpoints, check=True)
        assert run_bill("bill-2027-01", "2027-01").stdout.split()[-1] == ",2162,457330"
        assert "bill-2027-01" not in run_program([BINARY, "snapshot", "list"], endpoints, check=True).stdout
        (tmp_path / "bill-2027-01-2027-01").rename(tmp_path / "bill-2027-01-2027-02")
        assert "no reading of 2027-02" in run_bill("bill-2027-01", "2027-02").stderr
