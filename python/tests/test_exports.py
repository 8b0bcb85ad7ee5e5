"""Reads exports with pyarrow and DuckDB, and imports the files that those write."""

import itertools
import json
import random
from datetime import timedelta

import duckdb
import pyarrow
import pyarrow.csv
import pyarrow.dataset
import pyarrow.json
import pyarrow.parquet
import pytest
from conftest import run_command

import tierkv

# DuckDB guesses a CSV file's dialect from its first 20,480 rows.
PLAIN_ROW_COUNT = 21_000
UNUSUAL_VALUES = ['{"wh":17}', "off peak", "'ok'", "", "#1", "a#b", "a,b;c|d\te", "a\r\nb\n", "\\", '\\"', "é", "NULL", " 1 ", "x" * 100_000]
TEXT_COLUMNS = {"key": pyarrow.string(), "value": pyarrow.string()}


@pytest.fixture(scope="module")
def rows(endpoints):
    values = [f"'{index % 7}'" if index % 2 else "007" for index in range(PLAIN_ROW_COUNT)]
    rows = {f"export/apostrophes/{index:05}": value for index, value in enumerate(values + UNUSUAL_VALUES)}
    rows |= {f"export/plain/{index:05}": value for index, value in enumerate(["007"] * PLAIN_ROW_COUNT + UNUSUAL_VALUES)}
    with tierkv.Client(endpoints, timeout=120) as client:
        for batch in itertools.batched(rows.items(), 10_000):
            client.batch_write(tierkv.Put(key, value) for key, value in batch)
        client.create_snapshot("exports", ttl=timedelta(hours=1), prefix="export/")
        yield rows
        client.delete_snapshot("exports")


def export_files(endpoints, directory, file_format, *flags):
    run_command("export", "--endpoints", endpoints, "--snapshot", "exports", "--format", file_format, "--to", directory.as_uri(), *flags)
    return [str(directory / file["name"]) for file in json.loads((directory / "_manifest.json").read_text())["files"]]


def list_rows(table):
    return [(row["key"], row["value"]) for row in table.cast(pyarrow.schema(TEXT_COLUMNS)).to_pylist()]


@pytest.mark.parametrize("prefix", ["export/apostrophes/", "export/plain/"])
def test_text_exports_keep_their_values(endpoints, rows, tmp_path, prefix):
    expected = [row for row in rows.items() if row[0].startswith(prefix)]
    (path,) = export_files(endpoints, tmp_path / "csv", "csv", "--prefix", prefix)
    assert duckdb.execute("FROM read_csv(?, all_varchar = true, allow_quoted_nulls = false)", [path]).fetchall() == expected
    options = {"parse_options": pyarrow.csv.ParseOptions(newlines_in_values=True), "convert_options": pyarrow.csv.ConvertOptions(column_types=TEXT_COLUMNS)}
    assert list_rows(pyarrow.csv.read_csv(path, **options)) == expected
    (path,) = export_files(endpoints, tmp_path / "jsonl", "jsonl", "--prefix", prefix)
    assert duckdb.execute("FROM read_json(?)", [path]).fetchall() == expected
    assert list_rows(pyarrow.json.read_json(path)) == expected


def test_filters_on_parquet_exports_skip_no_row(endpoints, rows, tmp_path):
    paths = export_files(endpoints, tmp_path, "parquet", "--file-size", "16KiB")
    dataset = pyarrow.dataset.dataset(tmp_path)
    assert len(paths) > 1
    assert list_rows(dataset.to_table()) == list(rows.items())
    for column_index, column in enumerate(TEXT_COLUMNS):
        for text in ("", "off peak", "007", "é", min(rows), max(rows), "export/plain/12345"):
            expected = [row for row in rows.items() if row[column_index] == text]
            assert list_rows(dataset.to_table(filter=pyarrow.dataset.field(column) == text.encode())) == expected
            assert duckdb.execute(f"FROM read_parquet(?, binary_as_string = true) WHERE {column} = ?", [paths, text]).fetchall() == expected
    # Spark also filters by the page index, whose bounds a test of internal/base/rowformat compares with the rows.
    row_group = pyarrow.parquet.read_metadata(paths[0]).row_group(0)
    assert [row_group.column(index).has_column_index for index in range(2)] == [True, False]


def test_import_stores_the_values_of_other_writers(client, endpoints, tmp_path):
    generator, row_count = random.Random(1), 600
    numbers = {
        "int32": [generator.randint(-(2**31), 2**31 - 1) for _ in range(row_count)],
        "uint32": [generator.getrandbits(32) for _ in range(row_count)],
        "int64": [generator.randint(-(2**63), 2**63 - 1) for _ in range(row_count)],
        "uint8": [generator.getrandbits(2) for _ in range(row_count)],
    }
    texts = [generator.choice(UNUSUAL_VALUES[:-1]) for _ in range(row_count)]
    columns = {name: pyarrow.array(values, name) for name, values in numbers.items()} | {"text": texts}
    deltas = dict.fromkeys(numbers, "DELTA_BINARY_PACKED") | {"text": "DELTA_BYTE_ARRAY"}
    splits = dict.fromkeys(numbers, "BYTE_STREAM_SPLIT") | {"text": "DELTA_LENGTH_BYTE_ARRAY"}
    writers = [
        lambda table, path: pyarrow.parquet.write_table(table, path, row_group_size=250, compression="lz4", write_page_checksum=True),
        lambda table, path: pyarrow.parquet.write_table(table, path, use_dictionary=False, column_encoding=deltas, data_page_version="2.0"),
        lambda table, path: pyarrow.parquet.write_table(table, path, use_dictionary=False, column_encoding=splits, compression="gzip"),
        lambda table, path: duckdb.execute(f"COPY \"table\" TO '{path}' (PARQUET_VERSION v1)"),
        lambda table, path: duckdb.execute(f"COPY \"table\" TO '{path}' (PARQUET_VERSION v2, COMPRESSION zstd)"),
    ]
    paths = [tmp_path / f"{index}.parquet" for index in range(len(writers))]
    for path, write_file in zip(paths, writers, strict=True):
        write_file(pyarrow.table({"key": [f"imported/{path.stem}/{index:03}" for index in range(row_count)], **columns}), path)
    template = " ".join("{{" + name + "}}" for name in columns)
    run_command("import", "run", "--endpoints", endpoints, "--prefix", "imported/", "--format", "parquet", "--value-template", template, *paths)
    expected = [" ".join(map(str, row)).encode() for row in zip(*numbers.values(), texts, strict=True)]
    assert [value for _, value in client.scan("imported/")] == expected * len(paths)
