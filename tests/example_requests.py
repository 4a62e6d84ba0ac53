"""A valid request for every HTTP operation, in an order in which they succeed."""

from dataclasses import dataclass

C = "/collections/{collection}"
R = "/raftvec/collections/{collection}"
TENANT = "acme"
ALIAS = {"alias_name": "absent"}
SCOPE = {"shard_key": TENANT}
PARAMETERS = {"size": 2, "distance": "Dot"}
FILTER = {
    "must": {"key": "n", "range": {"gte": 1}},
    "should": [{"key": "n", "match": {"any": [1]}}, {"has_id": [1]}, {"has_vector": "v1"}],
    "must_not": [{"must": [{"is_empty": {"key": "n"}}]}],
}
POINT = {"id": 1, "vector": {"v1": [1, 0]}}
QUERY = {**SCOPE, "query": {"nearest": [1, 0], "mmr": {}}, "using": "v1", "filter": FILTER}
FUSION = {**SCOPE, "prefetch": [{"query": [1, 0], "using": "v1"}], "query": {"rrf": {"k": 61}}}
SEARCH = {**SCOPE, "vector": {"name": "v1", "vector": [1, 0]}, "with_vector": True}
GROUPS = {**SCOPE, "query": [1, 0], "using": "v1", "group_by": "document", "group_size": 2}
SELECTION = {**SCOPE, "points": [1]}
BACKFILL = {**SCOPE, "points": [{"id": 1, "version": 1, "vector": {"v2": [1, 0]}}]}

# The least role that a key needs, and the tenants that it must cover.
ANY_KEY = ("read-only", "none")
READ = ("read-only", "one")
WRITE = ("read-write", "one")
TENANT_ADMIN = ("admin", "one")
MONITOR = ("read-only", "all")
ADMIN = ("admin", "all")


@dataclass
class Example:
    access: tuple | None
    method: str
    path: str
    body: dict | None = None
    name: str = ""
    expected_status: int = 200

    def send(self, client, collection, headers=None):
        """Sends the request. One without a body names its tenant in a header."""
        tenant_header = {"x-raftvec-tenant": TENANT} if self.method == "GET" else {}
        return client.request(
            self.method,
            self.path.format(collection=collection, name=self.name),
            json=self.body,
            headers=tenant_header | (headers or {}),
        )


EXAMPLES = [
    Example(None, "GET", "/livez"),
    Example(None, "GET", "/healthz"),
    Example(None, "GET", "/readyz"),
    Example(None, "GET", "/"),
    Example(ADMIN, "PUT", C, {"vectors": PARAMETERS, "sharding_method": "custom"}),
    Example(ANY_KEY, "GET", "/collections"),
    Example(ANY_KEY, "GET", f"{C}/exists"),
    Example(ADMIN, "POST", "/collections/aliases", {"actions": [{"delete_alias": ALIAS}]}),
    Example(ANY_KEY, "GET", "/aliases"),
    Example(ANY_KEY, "GET", f"{C}/aliases"),
    Example(ADMIN, "POST", f"{R}/rename-generation", {"name": "v1"}),
    Example(ADMIN, "PUT", f"{C}/index", {"field_name": "n", "field_schema": "integer"}),
    Example(TENANT_ADMIN, "PUT", f"{R}/tenants/{{name}}", {"expected_item_count": 9}, TENANT),
    Example(WRITE, "PUT", f"{C}/shards", SCOPE),
    Example(ADMIN, "PUT", f"{R}/tenant-policy", {"explicit": False}),
    Example(WRITE, "PUT", f"{C}/points", {**SCOPE, "points": [POINT]}),
    Example(WRITE, "PUT", f"{C}/points/vectors", {**SCOPE, "points": [POINT]}),
    Example(WRITE, "POST", f"{C}/points/payload/clear", SELECTION),
    Example(WRITE, "PUT", f"{C}/points/payload", {**SELECTION, "payload": {"n": 1}}),
    Example(WRITE, "POST", f"{C}/points/payload", {**SELECTION, "payload": {"b": 1}, "key": "a"}),
    Example(WRITE, "POST", f"{C}/points/payload/delete", {**SELECTION, "keys": ["a.b"]}),
    Example(WRITE, "POST", f"{C}/points/batch", {"operations": [{"clear_payload": SELECTION}]}),
    Example(READ, "GET", C),
    Example(READ, "GET", f"{C}/shards"),
    Example(READ, "GET", f"{C}/points/{{name}}", name="1"),
    Example(READ, "POST", f"{C}/points", {**SCOPE, "ids": [1], "with_payload": {"exclude": ["a"]}}),
    Example(READ, "POST", f"{C}/points/scroll", {**SCOPE, "filter": FILTER}),
    Example(READ, "POST", f"{C}/points/count", SCOPE),
    Example(READ, "POST", f"{C}/facet", {**SCOPE, "key": "n"}),
    Example(READ, "POST", f"{C}/points/query", QUERY),
    Example(READ, "POST", f"{C}/points/query/batch", {"searches": [QUERY, FUSION]}),
    Example(READ, "POST", f"{C}/points/query/groups", GROUPS),
    Example(READ, "POST", f"{C}/points/search", SEARCH),
    Example(READ, "POST", f"{C}/points/search/batch", {"searches": [SEARCH]}),
    Example(ADMIN, "PUT", f"{R}/generations/{{name}}", PARAMETERS, "v2"),
    Example(ADMIN, "PUT", f"{C}/vectors/{{name}}", {"dense": PARAMETERS}, "v3"),
    Example(READ, "POST", f"{R}/generations/{{name}}/missing", SCOPE, "v2"),
    Example(WRITE, "POST", f"{R}/backfill", BACKFILL),
    Example(TENANT_ADMIN, "POST", f"{R}/generations/{{name}}/deactivate", SCOPE, "v1"),
    Example(TENANT_ADMIN, "POST", f"{R}/generations/{{name}}/activate", SCOPE, "v1"),
    Example(READ, "GET", f"{R}/generations"),
    Example(READ, "GET", f"{R}/tenants"),
    Example(ADMIN, "POST", f"{R}/add-shards", {"shard_count": 2}),
    Example(ADMIN, "POST", f"{R}/move-tenant", {**SCOPE, "shard_indexes": [0]}),
    Example(MONITOR, "GET", f"{R}/layouts"),
    Example(ADMIN, "DELETE", f"{R}/generations/{{name}}", name="v2"),
    Example(ADMIN, "DELETE", f"{C}/vectors/{{name}}", name="v3"),
    Example(ADMIN, "DELETE", f"{C}/index/{{name}}", name="n"),
    Example(WRITE, "POST", f"{C}/points/delete", SELECTION),
    Example(WRITE, "DELETE", f"{R}/tenants/{{name}}", name=TENANT),
    Example(WRITE, "POST", f"{C}/shards/delete", SCOPE),
    Example(ANY_KEY, "GET", "/raftvec/topology"),
    Example(MONITOR, "GET", "/metrics"),
    Example(MONITOR, "GET", "/raftvec/cluster"),
    Example(ADMIN, "POST", "/raftvec/cluster/init"),
    Example(ADMIN, "POST", "/raftvec/cluster/recover", {"no_disk_restored": True}),
    Example(ADMIN, "POST", "/raftvec/cluster/force-rejoin", {"accept_data_loss": True}),
    Example(ADMIN, "POST", "/raftvec/cluster/placement", {"paused": False}),
    Example(ADMIN, "POST", "/raftvec/cluster/nodes/{name}/drain", {"cancel": True}, "n1"),
    Example(ADMIN, "DELETE", "/raftvec/cluster/nodes/{name}", name="n1", expected_status=409),
    Example(ADMIN, "DELETE", C),
]
