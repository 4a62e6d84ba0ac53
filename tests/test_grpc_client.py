"""A client generated from the .proto files, used as docs/reference/grpc-api.md describes."""

import importlib
import secrets
import struct
import subprocess
import sys
from types import SimpleNamespace

import grpc
import pytest


@pytest.fixture(scope="module")
def api(pytestconfig, tmp_path_factory):
    """Every generated message, enum value and stub."""
    proto_directory = pytestconfig.rootpath / "crates/raftvec-api/proto"
    proto_paths = list(proto_directory.glob("raftvec/v1/*.proto"))
    output_directory = tmp_path_factory.mktemp("stubs")
    options = [f"--python_out={output_directory}", f"--grpc_python_out={output_directory}"]
    subprocess.check_call(
        [sys.executable, "-m", "grpc_tools.protoc", f"-I{proto_directory}", *options, *proto_paths]
    )
    definitions = {}
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(output_directory)
        for name in [*(f"{path.stem}_pb2" for path in proto_paths), "service_pb2_grpc"]:
            definitions |= vars(importlib.import_module(f"raftvec.v1.{name}"))
    return SimpleNamespace(**definitions)


@pytest.fixture
def stubs(api, cluster, collection):
    """Creates the collection, and returns a `Data` stub for each node."""
    channels = [grpc.insecure_channel(node.grpc_address) for node in cluster.nodes]
    generation = api.GenerationSpec(name="v1", dimension=2, metric=api.METRIC_EUCLIDEAN)
    spec = api.CollectionSpec(name=collection, shard_count=3, generations=[generation])
    api.AdminStub(channels[0]).CreateCollection(spec)
    yield [api.DataStub(channel) for channel in channels]
    for channel in channels:
        channel.close()


def pack_vector(*values):
    return {"generation": "v1", "values": struct.pack(f"<{len(values)}f", *values)}


def test_query_with_a_token_sees_a_write_through_another_node(api, stubs, collection):
    target = api.Target(collection=collection)
    items = [
        api.Item(id={"number": number}, vectors=[pack_vector(number, 0)], payload=b'{"a":1}')
        for number in range(20)
    ]
    token = stubs[0].Write(api.WriteRequest(target=target, upsert={"items": items})).token
    query = api.Query(vector=pack_vector(7.25, 0), k=3, projection={"payload": True})
    result = stubs[1].Read(api.ReadRequest(target=target, tokens=[token], query=query)).query
    assert [hit.item.id.number for hit in result.hits] == [7, 8, 6]
    assert (result.generation, result.hits[0].item.payload) == ("v1", b'{"a":1}')


def test_retry_with_a_write_id_does_not_undo_a_delete(api, stubs, collection):
    target = api.Target(collection=collection)
    upsert = api.WriteRequest(
        target=target,
        write_id={"client_id": secrets.token_bytes(16), "sequence": 1},
        upsert={"items": [{"id": {"text": "a"}, "vectors": [pack_vector(1, 0)]}]},
    )
    stubs[0].Write(upsert)
    stubs[1].Write(api.WriteRequest(target=target, delete={"ids": [{"text": "a"}]}))
    assert stubs[2].Write(upsert).affected_count == 1
    assert stubs[0].Read(api.ReadRequest(target=target, count={})).count == 0


def test_status_details_hold_the_error(api, stubs, collection):
    query = api.Query(vector=pack_vector(1, 2, 3), k=1)
    with pytest.raises(grpc.RpcError) as failure:
        stubs[0].Read(api.ReadRequest(target={"collection": collection}, query=query))
    error = api.Error.FromString(dict(failure.value.trailing_metadata())["grpc-status-details-bin"])
    assert failure.value.code() == grpc.StatusCode.INVALID_ARGUMENT
    assert error.code == api.ERROR_CODE_INVALID_ARGUMENT
    assert "dimension" in error.message


def test_uuid_that_http_could_not_address_is_refused(api, stubs, collection):
    upsert = {"items": [{"id": {"text": 32 * "A"}, "vectors": [pack_vector(1, 0)]}]}
    with pytest.raises(grpc.RpcError, match="aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa"):
        stubs[0].Write(api.WriteRequest(target={"collection": collection}, upsert=upsert))


def test_creation_with_one_replica_returns_a_warning(api, cluster, http, collection):
    generation = api.GenerationSpec(name="v1", dimension=2, metric=api.METRIC_EUCLIDEAN)
    spec = api.CollectionSpec(name=collection, replication_factor=1, generations=[generation])
    with grpc.insecure_channel(cluster.nodes[0].grpc_address) as channel:
        _, call = api.AdminStub(channel).CreateCollection.with_call(spec)
    http.delete(f"/collections/{collection}").raise_for_status()
    assert "replication_factor 1" in dict(call.initial_metadata())["x-raftvec-warning"]


def test_hybrid_query_with_texts(api, cluster, collection):
    with grpc.insecure_channel(cluster.nodes[0].grpc_address) as channel:
        spec = api.CollectionSpec(
            name=collection,
            shard_count=3,
            generations=[{"name": "v1", "dimension": 2, "metric": api.METRIC_EUCLIDEAN}],
            sparse_fields=[{"name": "text", "modifier": api.SPARSE_MODIFIER_IDF}],
        )
        api.AdminStub(channel).CreateCollection(spec)
        stub, target = api.DataStub(channel), api.Target(collection=collection)
        texts = [{"field": "text", "document": {"text": f"error E{number}"}} for number in range(9)]
        items = [
            api.Item(id={"number": number}, vectors=[pack_vector(number, 0)], sparse_vectors=[text])
            for number, text in enumerate(texts)
        ]
        stub.Write(api.WriteRequest(target=target, upsert={"items": items}))
        prefetch = [{"vector": pack_vector(0, 0), "k": 2}, {"sparse_vector": texts[7], "k": 1}]
        query = api.Query(prefetch=prefetch, ranking={"rank_fusion": {"weights": [1, 2]}}, k=5)
        result = stub.Read(api.ReadRequest(target=target, query=query)).query
    assert [hit.item.id.number for hit in result.hits] == [7, 0, 1]
    assert [hit.score for hit in result.hits] == pytest.approx([2 / 3, 1 / 2, 1 / 3])
    assert result.generation == "v1"


def test_hybrid_query_whose_candidates_exceed_a_message(api, stubs, collection):
    target = api.Target(collection=collection)
    payloads = [b'{"%d": "%s"}' % (number, b"x" * 900_000) for number in range(270)]
    for number, payload in enumerate(payloads):
        item = api.Item(id={"number": number}, vectors=[pack_vector(number, 0)], payload=payload)
        stubs[0].Write(api.WriteRequest(target=target, upsert={"items": [item]}))
    query = api.Query(
        prefetch=[{"vector": pack_vector(0, 0), "k": len(payloads)}],
        ranking={"rank_fusion": {}},
        k=4,
        projection={"payload": True},
    )
    result = stubs[1].Read(api.ReadRequest(target=target, query=query)).query
    assert [hit.item.payload for hit in result.hits] == payloads[:4]
