"""Tests of `raftvec import`, `export` and `generation`, on files that NumPy and Python write."""

import gzip
import json
import subprocess
from pathlib import Path

import httpx
import numpy as np
import pytest

GOOD_LINE = '{"id":1,"tenant":"acme","vector":{"v1":[1.0,2.0,3.0]},"payload":{"text":"é"}}\n'


class Collection:
    """Runs the commands on one collection, in the current directory."""

    def __init__(self, binary, url, name):
        self.binary, self.url, self.name = binary, url, name

    def run_command(self, command, arguments="", *, should_fail=False):
        words = [self.binary, *command.split(), self.name, *arguments.split(), "--url", self.url]
        result = subprocess.run(words, capture_output=True, text=True, check=False)
        assert result.returncode == int(should_fail), result.stderr
        return result.stderr if should_fail else result.stdout

    def get_error(self, command, arguments):
        return self.run_command(command, arguments, should_fail=True)

    def export_text(self, arguments=""):
        path = Path("export.jsonl")
        path.unlink(missing_ok=True)
        self.run_command("export", f"{path} {arguments}")
        return path.read_text(encoding="utf-8")

    def export_rows(self, arguments=""):
        return [json.loads(line) for line in self.export_text(arguments).splitlines()]

    def import_rows(self, rows, arguments=""):
        write_rows("rows.jsonl", rows)
        return self.run_command("import", f"rows.jsonl {arguments}")

    def get_coverage(self, generation):
        rows = json.loads(self.run_command("generation status", "--json"))
        rows = [row for row in rows if row["generation"] == generation]
        return {row["tenant"]: (row["missing_count"], row["active"]) for row in rows}


def write_rows(name, rows):
    Path(name).write_text("".join(json.dumps(row) + "\n" for row in rows))


@pytest.fixture
def create_collection(binary, cluster, collection, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    url, names = cluster.nodes[0].url, []

    def create(*, generation="v1", distance="Dot", has_tenants=True):
        names.append(f"{collection}-{len(names)}")
        vectors = {"size": 3, "distance": distance}
        spec = {
            "vectors": {generation: vectors} if generation else vectors,
            "shard_number": 2,
            "sharding_method": "custom" if has_tenants else "auto",
        }
        httpx.put(f"{url}/collections/{names[-1]}", json=spec, timeout=120).raise_for_status()
        return Collection(binary, url, names[-1])

    yield create
    for name in names:
        httpx.delete(f"{url}/collections/{name}", timeout=120).raise_for_status()


@pytest.mark.parametrize("distance", ["Dot", "Cosine"])
def test_both_formats_round_trip_exactly(create_collection, distance):
    vectors = np.random.default_rng(0).normal(size=(20_000, 3)).astype("float32")
    rows = [
        {
            "id": f'"é" {index}' if index % 3 else 2**64 - 1 - index,
            "tenant": "large" if index % 2 else f"small {index % 40}",
            "vector": {"v1": vector.tolist()},
            "payload": {"index": index, "large": 2**70, "nested": [{"text": "a\nb"}, None]},
        }
        for index, vector in enumerate(vectors)
    ]
    source, json_copy, npy_copy = (create_collection(distance=distance) for _ in range(3))
    assert source.import_rows(rows) == "Imported 20000 rows.\n"
    exported = sorted(source.export_rows(), key=lambda row: row["payload"]["index"])
    stored_vectors = np.array([row["vector"]["v1"] for row in exported], dtype="float32")
    assert [row | {"vector": None} for row in exported] == [row | {"vector": None} for row in rows]
    assert distance == "Cosine" or np.array_equal(stored_vectors, vectors)

    source.run_command("export", "a.jsonl")
    source.run_command("export", "b.npy --metadata b.jsonl")
    indexes = [
        json.loads(line)["payload"]["index"] for line in Path("b.jsonl").read_text().splitlines()
    ]
    assert np.array_equal(np.load("b.npy"), stored_vectors[indexes])
    json_copy.run_command("import", "a.jsonl")
    npy_copy.run_command("import", "b.npy --metadata b.jsonl --generation v1")
    assert len({copy.export_text() for copy in (source, json_copy, npy_copy)}) == 1
    assert len(source.export_rows("--tenant large")) == 10_000


def test_last_row_of_an_id_wins_across_batches_and_chunks(create_collection):
    target = create_collection(generation="", has_tenants=False)
    target.import_rows({"id": index % 7_000, "vector": [index, 0, 0]} for index in range(140_000))
    assert [row["vector"][0] for row in target.export_rows()] == list(range(133_000, 140_000))


def test_uuid_is_normalized_in_an_id_but_not_in_a_tenant(create_collection):
    target, text = create_collection(), "0123456789ABCDEF" * 2
    target.import_rows([{"id": text, "tenant": text, "vector": {"v1": [1, 2, 3]}}])
    [row] = target.export_rows()
    assert (row["id"], row["tenant"]) == ("01234567-89ab-cdef-0123-456789abcdef", text)


def test_text_as_editors_save_it_is_read(create_collection):
    target = create_collection()
    encodings = ["utf-16", "utf-8", "utf-8-sig"]
    for encoding in encodings:
        text = f"\n{GOOD_LINE.replace('acme', encoding)}  \n\n"
        Path("in.jsonl").write_text(text, encoding=encoding, newline="\r\n")
        target.run_command("import", "in.jsonl")
    assert target.export_text() == "".join(GOOD_LINE.replace("acme", name) for name in encodings)


@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be"])
def test_utf16_is_decoded_without_replacement(create_collection, encoding):
    target = create_collection(generation="", has_tenants=False)

    def encode_file(item_id):
        text = f'\ufeff\n{{"id": "{item_id}", "vector": [1, 2, 3]}}'
        return text.encode(encoding, "surrogatepass")

    for content in [encode_file("a\ud83d"), encode_file("a\ude00"), encode_file("a") + b" "]:
        Path("in.jsonl").write_bytes(content)
        assert "line 2 is not valid UTF-16" in target.get_error("import", "in.jsonl")
    # U+0A0A consists of the bytes of two line feeds in UTF-8.
    valid_id = "\u0a0a\U0001f600"
    Path("in.jsonl").write_bytes(encode_file(valid_id))
    target.run_command("import", "in.jsonl")
    assert [row["id"] for row in target.export_rows()] == [valid_id]


def test_arrays_of_every_float_type_and_order_are_read(create_collection):
    target = create_collection(generation="", has_tenants=False)
    generator = np.random.default_rng(0)
    for dtype in ["float16", "float32", "float64"]:
        for order in "CF":
            array = generator.normal(size=(50, 3)).astype(dtype, order=order)
            np.save("in.npy", array)
            target.run_command("import", "in.npy --first-id 100")
            rows = target.export_rows()
            assert [row["id"] for row in rows] == list(range(100, 150))
            stored = np.array([row["vector"] for row in rows], dtype="float32")
            assert np.array_equal(stored, array.astype("float32"))


def test_bad_line_is_named_and_nothing_is_stored(create_collection):
    target = create_collection()
    for old, new, message in [
        ('"id":1', '"id":-1', "field id: invalid type: integer `-1`"),
        ('"id":1,', "", "missing field `id`"),
        ("2.0", "NaN", "field vector.v1[1]: expected value"),
        ("2.0", '"2"', 'field vector.v1[1]: invalid type: string "2"'),
        ("2.0", "1e30", "id 1: vector value at index 1 is 1e30"),
        ("2.0,", "", 'field vector has 2 values, but generation "v1" has dimension 3'),
        ("v1", "v2", 'generation "v2" does not exist'),
        ('{"v1":[1.0,2.0,3.0]}', "[1,2,3]", "the vector names no generation"),
        ('{"v1":[1.0,2.0,3.0]}', "{}", 'field vector lacks the active generation "v1"'),
        ('"tenant":"acme",', "", "field tenant is missing"),
        ("payload", "metadata", "field metadata: unknown field"),
        ('{"text":"é"}', "[]", "id 1: payload is not a JSON object"),
        ('"text"', '"text":1,"text"', 'payload: duplicate key "text"'),
        ("}}", "}", "the line ends before its JSON object does"),
        ('{"id"', '[{"id"', "expected one JSON object on each line"),
    ]:
        text = f"{GOOD_LINE}\n{GOOD_LINE.replace(old, new)}"
        Path("in.jsonl").write_text(text, encoding="utf-8")
        assert f"line 3: {message}" in target.get_error("import", "in.jsonl")
    Path("in.jsonl").write_text(GOOD_LINE * 140_000 + "{", encoding="utf-8")
    assert "line 140001" in target.get_error("import", "in.jsonl")
    assert 'differs from --tenant "other"' in target.get_error("import", "in.jsonl --tenant other")
    Path("in.gz").write_bytes(gzip.compress(GOOD_LINE.encode()))
    assert "expected uncompressed JSON Lines" in target.get_error("import", "in.gz")
    assert "must be a regular file" in target.get_error("import", ".")
    assert target.export_text() == ""


def test_bad_array_is_named_and_nothing_is_stored(create_collection):
    target = create_collection(generation="", has_tenants=False)
    for array, message in [
        (np.ones(3), "shape [3]"),
        (np.ones((2, 0)), "0 columns"),
        (np.ones((2, 4)), "array row 0: field vector has 4 values"),
        (np.ones((2, 3), dtype="int64"), "dtype '<i8'"),
        (np.ones((2, 3), dtype=">f4"), "dtype '>f4'"),
        (np.ones((2, 3), dtype=object), "dtype '|O"),
        (
            np.array([[1, 2, 3], [1, 2, np.nan]]),
            "array row 1: id 1: vector value at index 2 is NaN",
        ),
    ]:
        np.save("in.npy", array)
        assert message in target.get_error("import", "in.npy --first-id 0")
    np.save("in.npy", np.ones((2, 3)))
    assert "pass --metadata or --first-id" in target.get_error("import", "in.npy")
    for row_count, message in [(1, "has 1 rows, but the array has 2"), (3, "has more rows")]:
        write_rows("in.jsonl", [{"id": index} for index in range(row_count)])
        assert message in target.get_error("import", "in.npy --metadata in.jsonl")
    Path("in.npy").write_bytes(Path("in.npy").read_bytes()[:-1])
    assert "truncated" in target.get_error("import", "in.npy --first-id 0")
    assert target.export_text() == ""


def test_failed_export_leaves_no_file_and_replaces_none(create_collection):
    source = create_collection()
    source.import_rows([json.loads(GOOD_LINE)])
    source.run_command("generation add", "v2 --dimension 2 --metric dot")
    for arguments, message in [
        ("rows.jsonl", "already exists"),
        ("out.jsonl --generation v3", 'generation "v3" does not exist'),
        ("out.npy --metadata out.jsonl", "pass --generation"),
        ("out.npy --metadata out.jsonl --generation v2", 'id 1 of tenant "acme" lacks'),
    ]:
        assert message in source.get_error("export", arguments)
    assert [path.name for path in Path().iterdir()] == ["rows.jsonl"]


def test_migration_through_files(create_collection):
    target = create_collection(generation="")
    rows = [{"id": index, "tenant": "ab"[index % 2], "vector": [1, 2, 3]} for index in range(4)]
    target.import_rows(rows)
    new_generation = "v2 --dimension 1 --metric euclidean"
    assert "renamed first" in target.get_error("generation add", new_generation)
    target.run_command("generation rename", "v1")
    target.run_command("generation add", new_generation)
    assert target.get_coverage("v2") == {None: (4, False), "a": (2, False), "b": (2, False)}

    embedded_rows = [row | {"vector": [7]} for row in target.export_rows("--missing v2")]
    target.import_rows(rows[:1], "--generation v1")
    output = target.import_rows(embedded_rows, "--generation v2 --backfill")
    assert output.startswith("Attached 3 vectors. Skipped 1 ")
    assert "lacks vectors for 1 of 4 items" in target.get_error("generation activate", "v2")
    target.run_command("generation activate", "v2 --tenant b")
    assert target.get_coverage("v2") == {None: (1, False), "a": (1, False), "b": (0, True)}
    table = target.run_command("generation status", "--tenant a").splitlines()
    assert table[2].split() == ["a", "v2", "1", "euclidean", "inactive", "2", "1", "50.0%"]

    [row] = target.export_rows("--missing v2")
    target.import_rows([row | {"vector": {"v2": [7]}}], "--backfill")
    target.run_command("generation activate", "v2")
    assert "deactivate it" in target.get_error("generation drop", "v1")
    target.run_command("generation deactivate", "v1")
    target.run_command("generation drop", "v1")
    assert [row["vector"] for row in target.export_rows()] == [{"v2": [7]}] * 4


def test_backfill_of_a_deactivated_alias_is_refused_before_any_row_is_stored(create_collection):
    target = create_collection(generation="")
    target.import_rows([{"id": 1, "tenant": tenant, "vector": [1, 2, 3]} for tenant in "ab"])
    target.run_command("generation rename", "v1")
    target.run_command("generation add", "v2 --dimension 1 --metric dot")
    target.import_rows([{"id": 1, "tenant": "b", "vector": {"v1": [1, 2, 3], "v2": [7]}}])
    target.run_command("generation activate", "v2 --tenant b")
    target.run_command("generation deactivate", "v1 --tenant b")
    target.run_command("generation add", "v3 --dimension 1 --metric dot")
    rows, versioned_rows = target.export_rows(), target.export_rows("--missing v3")
    write_rows("backfill.jsonl", [row | {"vector": [4, 5, 6]} for row in versioned_rows])
    error = target.get_error("import", "backfill.jsonl --backfill")
    assert "line 2" in error
    assert "has been deactivated" in error
    assert target.export_rows() == rows


def test_backfill_without_a_generation_replaces_no_vector(create_collection):
    target = create_collection(generation="")
    target.import_rows([{"id": 1, "tenant": "acme", "vector": [1, 0, 0]}])
    target.run_command("generation rename", "v1")
    target.run_command("generation add", "v2 --dimension 3 --metric dot")
    rows, versioned_rows = target.export_rows(), target.export_rows("--missing v2")
    write_rows("backfill.jsonl", [row | {"vector": [0, 1, 0]} for row in versioned_rows])
    assert "would replace" in target.get_error("import", "backfill.jsonl --backfill")
    assert target.export_rows() == rows
    target.run_command("import", "backfill.jsonl --backfill --replace")
    assert [row["vector"] for row in target.export_rows()] == [{"v1": [0, 1, 0]}]


def test_only_complete_generation_is_dropped_only_after_confirmation(create_collection):
    target = create_collection()
    row = {"id": 1, "tenant": "acme", "vector": {"v1": [1, 2, 3]}}
    target.import_rows([row])
    target.run_command("generation add", "v2 --dimension 1 --metric Euclid")
    for command, arguments in [
        ("generation activate", "v2"),
        ("generation status", ""),
        ("export", "out.jsonl"),
    ]:
        assert "does not exist" in target.get_error(command, f"{arguments} --tenant misspelled")
    target.run_command("generation deactivate", "v1")
    assert "no other generation covers all items" in target.get_error("generation drop", "v1")
    assert target.export_rows() == [row]
    target.run_command("generation drop", "v1 --accept-data-loss")
    assert target.get_coverage("v1") == {}


def test_import_checks_the_model_also_after_a_restore(create_collection, binary):
    original = create_collection()
    original.run_command("generation add", "v2 --dimension 3 --metric dot --model e5")
    original.import_rows([json.loads(GOOD_LINE)])
    original.run_command("backup", "backups")
    restored = Collection(binary, original.url, f"{original.name}-restored")
    arguments = ["backups", "--collection", restored.name, "--url", restored.url]
    subprocess.run([binary, "restore", *arguments], check=True)
    try:
        for collection in [original, restored]:
            [row] = collection.export_rows("--missing v2")
            write_rows("rows.jsonl", [row | {"vector": {"v2": [1, 2, 3]}}])
            error = collection.get_error("import", "rows.jsonl --backfill --model minilm")
            assert "nothing was imported" in error
            assert 'model "minilm", but generation "v2" has model "e5"' in error
            assert collection.get_coverage("v2")[None] == (1, False)
            collection.run_command("import", "rows.jsonl --backfill --model e5")
            assert collection.get_coverage("v2")[None] == (0, False)
    finally:
        httpx.delete(f"{restored.url}/collections/{restored.name}")


def test_restore_items_refuses_the_vectors_of_another_model(create_collection):
    source, target = create_collection(), create_collection()
    for collection, model in [(source, "e5"), (target, "minilm")]:
        collection.run_command("generation add", f"v2 --dimension 3 --metric dot --model {model}")
    source.import_rows([json.loads(GOOD_LINE)])
    error = target.get_error("restore-items", f"--from {source.name} --tenant acme --undelete")
    assert 'model "e5" in --from, but "minilm"' in error
    assert target.export_rows() == []
