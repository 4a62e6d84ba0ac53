"""The served OpenAPI document agrees with the real routes."""

import re

import jsonschema
import openapi_spec_validator
import pytest
import yaml
from example_requests import EXAMPLES

METHODS = {"get", "put", "post", "delete", "patch"}


@pytest.fixture
def document(http):
    return yaml.safe_load(http.get("/openapi.yaml").text)


def check_body(document, definition, body):
    """Validates `body` against the definition of a request body or of a response."""
    if reference := definition.get("$ref"):
        definition = document["components"]["responses"][reference.rpartition("/")[2]]
    schema = definition["content"]["application/json"]["schema"]
    jsonschema.validate(body, {**schema, "components": document["components"]})


def test_document_is_valid(document, http):
    openapi_spec_validator.validate(document)
    assert document["info"]["version"] == http.get("/").json()["raftvec_version"]


def test_every_operation_has_an_example(document):
    paths = document["paths"]
    operations = {(method, path) for path in paths for method in METHODS & paths[path].keys()}
    assert operations == {(example.method.lower(), example.path) for example in EXAMPLES}


def test_requests_and_responses_match_their_schemas(document, http, collection):
    for example in EXAMPLES:
        operation = document["paths"][example.path][example.method.lower()]
        if example.body:
            check_body(document, operation["requestBody"], example.body)
        response = example.send(http, collection)
        assert response.status_code == example.expected_status, (example, response.text)
        definition = operation["responses"]["200" if response.is_success else "default"]
        if "$ref" in definition:
            check_body(document, definition, response.json())


def test_every_route_is_documented(document, http, pytestconfig):
    # A router cannot list its routes, so they are read from its source.
    source = (pytestconfig.rootpath / "crates/raftvec-http/src/routes/mod.rs").read_text()
    suffixes = re.findall(r'\.route\(\s*"([^"]+)"', source)
    assert suffixes
    for suffix in suffixes:
        assert any(path.endswith(suffix) for path in document["paths"]), suffix
    for path, operations in document["paths"].items():
        for method in METHODS - operations.keys():
            response = http.request(method, path.format(collection="absent", name="absent"))
            # Such a GET is the documented `get_point`, whose id equals the last segment.
            if method.lower() == "get" and re.search(r"/points/\w+$", path):
                assert 'collection "absent"' in response.json()["status"]["error"], path
            # These are the documented operations of the collection named `aliases`.
            elif path == "/collections/aliases" and method != "patch":
                assert response.status_code != 405, method
            else:
                assert response.status_code == 405, (method, path)
