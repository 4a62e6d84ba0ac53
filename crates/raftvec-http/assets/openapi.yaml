openapi: 3.1.0
info:
  title: raftvec
  version: 0.5.0
  description: >-
    A subset of Qdrant's REST API, and routes under /raftvec/ for what Qdrant lacks. A point is an
    item, a named vector is a generation, and a shard key is a tenant. Any node takes any request.
    Qdrant's settings for speed are accepted and ignored, and are not listed here.
  license: {name: Apache-2.0, identifier: Apache-2.0}
security: [{ApiKey: []}, {Bearer: []}, {}]

paths:
  /:
    get:
      operationId: get_version
      summary: The version of raftvec, and of the Qdrant API that it follows
      security: []
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /collections:
    get:
      operationId: list_collections
      summary: List the collections
      responses:
        "200": {$ref: "#/components/responses/Collections"}
        default: {$ref: "#/components/responses/Error"}
  /aliases:
    get:
      operationId: list_aliases
      summary: List all aliases
      responses:
        "200": {$ref: "#/components/responses/Aliases"}
        default: {$ref: "#/components/responses/Error"}
  /collections/aliases:
    post:
      operationId: update_aliases
      summary: Create, rename and delete aliases atomically
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/UpdateAliases"}}}
      responses:
        "200": {$ref: "#/components/responses/Boolean"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/aliases:
    parameters:
      - $ref: "#/components/parameters/Collection"
    get:
      operationId: list_collection_aliases
      summary: List the aliases of a collection
      responses:
        "200": {$ref: "#/components/responses/Aliases"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}:
    parameters:
      - $ref: "#/components/parameters/Collection"
    put:
      operationId: create_collection
      summary: Create a collection
      parameters: &admin_parameters
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/CreateCollection"}}}
      responses:
        "200": {$ref: "#/components/responses/Boolean"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: get_collection
      summary: Configuration and counts
      parameters: &read_parameters
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Tenant"
        - $ref: "#/components/parameters/Routing"
        - $ref: "#/components/parameters/Model"
        - $ref: "#/components/parameters/MaxStaleness"
      responses:
        "200": {$ref: "#/components/responses/CollectionInfo"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: delete_collection
      summary: Delete a collection, and return whether it existed
      parameters: *admin_parameters
      responses:
        "200": {$ref: "#/components/responses/Boolean"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/exists:
    parameters:
      - $ref: "#/components/parameters/Collection"
    get:
      operationId: check_collection_exists
      summary: Whether the collection exists
      responses:
        "200": {$ref: "#/components/responses/Existence"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/index:
    parameters:
      - $ref: "#/components/parameters/Collection"
    put:
      operationId: create_payload_index
      summary: Index a payload field, for all tenants
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/CreateIndex"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/index/{name}:
    parameters:
      - $ref: "#/components/parameters/Collection"
      - $ref: "#/components/parameters/Name"
    delete:
      operationId: drop_payload_index
      summary: Drop the index of a payload field
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/shards:
    parameters:
      - $ref: "#/components/parameters/Collection"
    put:
      operationId: create_shard_key
      summary: Create a tenant, which is optional unless tenants are explicit
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/ShardKeyRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Boolean"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: list_shard_keys
      summary: List the tenants that have items
      parameters: *read_parameters
      responses:
        "200": {$ref: "#/components/responses/ShardKeys"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/shards/delete:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: delete_shard_key
      summary: Delete a tenant's items
      parameters: &write_parameters
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Tenant"
        - $ref: "#/components/parameters/Routing"
        - $ref: "#/components/parameters/Model"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/ShardKeyRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Boolean"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/vectors/{name}:
    parameters:
      - $ref: "#/components/parameters/Collection"
      - $ref: "#/components/parameters/Name"
    put:
      operationId: add_named_vector
      summary: Add an inactive generation
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/AddNamedVector"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: drop_named_vector
      summary: Drop an inactive generation
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/DropRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points:
    parameters:
      - $ref: "#/components/parameters/Collection"
    put:
      operationId: upsert_points
      summary: Insert or replace whole items
      parameters: *write_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Upsert"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: retrieve_points
      summary: Get the live items among some ids
      parameters: *read_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Retrieve"}}}
      responses:
        "200": {$ref: "#/components/responses/Records"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/{name}:
    parameters:
      - $ref: "#/components/parameters/Collection"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: get_point
      summary: Get one item by id
      parameters: *read_parameters
      responses:
        "200": {$ref: "#/components/responses/Record"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/vectors:
    parameters:
      - $ref: "#/components/parameters/Collection"
    put:
      operationId: update_vectors
      summary: Replace some vectors of existing items
      parameters: &vector_update_parameters
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Session"
        - $ref: "#/components/parameters/Tenant"
        - $ref: "#/components/parameters/Routing"
        - $ref: "#/components/parameters/Model"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/RemoveOmittedVectors"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/UpdateVectors"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/payload:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: set_payload
      summary: Set some payload fields
      parameters: *write_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/SetPayload"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: overwrite_payload
      summary: Replace whole payloads
      parameters: *write_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/OverwritePayload"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/payload/delete:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: delete_payload_keys
      summary: Remove some payload fields
      parameters: *write_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/DeletePayloadKeys"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/payload/clear:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: clear_payload
      summary: Remove whole payloads
      parameters: *write_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Selection"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/delete:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: delete_points
      summary: Delete items
      parameters: *write_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Selection"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/scroll:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: scroll_points
      summary: List items in id order
      parameters: *read_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Scroll"}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/count:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: count_points
      summary: Count items exactly
      parameters: *read_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Count"}}}
      responses:
        "200": {$ref: "#/components/responses/Count"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/batch:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: write_batch
      summary: Apply several writes in order
      parameters: *vector_update_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/WriteBatch"}}}
      responses:
        "200": {$ref: "#/components/responses/WriteBatch"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/facet:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: count_values
      summary: Count the items with each value of a key
      parameters: *read_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Facet"}}}
      responses:
        "200": {$ref: "#/components/responses/Facet"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/query:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: query_points
      summary: Find the nearest items
      parameters: *read_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}
      responses:
        "200": {$ref: "#/components/responses/Query"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/query/batch:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: query_batch
      summary: Run several queries
      parameters: *read_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/QueryBatch"}}}
      responses:
        "200": {$ref: "#/components/responses/QueryBatch"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/query/groups:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: query_groups
      summary: Find the nearest items, grouped by a payload key
      parameters: *read_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/QueryGroups"}}}
      responses:
        "200": {$ref: "#/components/responses/QueryGroups"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/search:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: search_points
      summary: The query route of older Qdrant clients
      parameters: *read_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Search"}}}
      responses:
        "200": {$ref: "#/components/responses/Records"}
        default: {$ref: "#/components/responses/Error"}
  /collections/{collection}/points/search/batch:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: search_batch
      summary: The batch route of older Qdrant clients
      parameters: *read_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/SearchBatch"}}}
      responses:
        "200": {$ref: "#/components/responses/SearchBatch"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/tenants:
    parameters:
      - $ref: "#/components/parameters/Collection"
    get:
      operationId: list_tenants
      summary: Each tenant's item count and coverage
      parameters: *read_parameters
      responses:
        "200": {$ref: "#/components/responses/Tenants"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/tenants/{name}:
    parameters:
      - $ref: "#/components/parameters/Collection"
      - $ref: "#/components/parameters/Name"
    put:
      operationId: declare_tenant
      summary: Spread a large tenant over shards, before its first write
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/DeclareTenant"}}}
      responses:
        "200": {$ref: "#/components/responses/Layout"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: delete_tenant
      summary: Delete a tenant's items
      parameters: *write_parameters
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/layouts:
    parameters:
      - $ref: "#/components/parameters/Collection"
    get:
      operationId: get_layouts
      summary: List the shards and the latest move of each tenant
      parameters: *read_parameters
      responses:
        "200": {$ref: "#/components/responses/Layouts"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/move-tenant:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: move_tenant
      summary: Start to move, split or merge a tenant
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/MoveTenant"}}}
      responses:
        "200": {$ref: "#/components/responses/TenantMove"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/add-shards:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: add_shards
      summary: Add empty shards until the collection has shard_count
      parameters: *admin_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/ShardCount"}}}
      responses:
        "200": {$ref: "#/components/responses/ShardCount"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/tenant-policy:
    parameters:
      - $ref: "#/components/parameters/Collection"
    put:
      operationId: set_tenant_policy
      summary: Set whether requests for unknown or deleted tenants are refused
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/TenantPolicy"}}}
      responses:
        "200": {$ref: "#/components/responses/Boolean"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/rename-generation:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: rename_generation
      summary: Name the unnamed generation
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Name"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/generations:
    parameters:
      - $ref: "#/components/parameters/Collection"
    get:
      operationId: get_coverage
      summary: Each generation's coverage
      parameters: *read_parameters
      responses:
        "200": {$ref: "#/components/responses/Coverage"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/generations/{name}:
    parameters:
      - $ref: "#/components/parameters/Collection"
      - $ref: "#/components/parameters/Name"
    put:
      operationId: add_generation
      summary: Add an inactive generation
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/VectorParameters"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: drop_generation
      summary: Drop an inactive generation
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/DropRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/generations/{name}/missing:
    parameters:
      - $ref: "#/components/parameters/Collection"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: list_missing_points
      summary: List the items that lack a vector of the generation
      parameters: *read_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/PageRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/generations/{name}/activate:
    parameters:
      - $ref: "#/components/parameters/Collection"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: activate_generation
      summary: Require the generation in upserts. It needs full coverage
      parameters: *write_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/TenantScope"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/generations/{name}/deactivate:
    parameters:
      - $ref: "#/components/parameters/Collection"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: deactivate_generation
      summary: Let upserts omit the generation
      parameters: *write_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/TenantScope"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/collections/{collection}/backfill:
    parameters:
      - $ref: "#/components/parameters/Collection"
    post:
      operationId: backfill_vectors
      summary: Attach vectors to the items that are still at the given versions
      parameters: *write_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Backfill"}}}
      responses:
        "200": {$ref: "#/components/responses/Update"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/topology:
    get:
      operationId: get_topology
      summary: The nodes and their addresses
      responses:
        "200": {$ref: "#/components/responses/Topology"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/cluster:
    get:
      operationId: get_cluster_status
      summary: Nodes, replicas, placement and replica moves
      responses:
        "200": {$ref: "#/components/responses/ClusterStatus"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/cluster/init:
    post:
      operationId: init_cluster
      summary: Form a cluster from the waiting nodes
      responses:
        "200": {$ref: "#/components/responses/Initialization"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/cluster/recover:
    post:
      operationId: recover_cluster
      summary: Let every waiting shard and the catalog continue with a majority of their replicas
      parameters: *admin_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Recover"}}}
      responses:
        "200": {$ref: "#/components/responses/Recover"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/cluster/force-rejoin:
    post:
      operationId: force_rejoin
      summary: Rejoin without an unreachable voter. It may lose acknowledged writes
      parameters: *admin_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/ForceRejoin"}}}
      responses:
        "200": {$ref: "#/components/responses/ForceRejoin"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/cluster/placement:
    post:
      operationId: configure_placement
      summary: Pause or resume balancing, or change the number of a collection's replicas
      parameters: *admin_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Placement"}}}
      responses:
        "200": {$ref: "#/components/responses/Boolean"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/cluster/nodes/{name}/drain:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: drain_node
      summary: Move every replica off a node
      parameters: *admin_parameters
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Drain"}}}
      responses:
        "200": {$ref: "#/components/responses/Drain"}
        default: {$ref: "#/components/responses/Error"}
  /raftvec/cluster/nodes/{name}:
    parameters:
      - $ref: "#/components/parameters/Name"
    delete:
      operationId: remove_node
      summary: Remove a node that holds no replica
      parameters: *admin_parameters
      responses:
        "200": {$ref: "#/components/responses/Boolean"}
        default: {$ref: "#/components/responses/Error"}
  /livez:
    get:
      operationId: check_liveness
      security: []
      responses: {"200": {description: The process answers}}
  /healthz:
    get:
      operationId: check_health
      security: []
      responses: {"200": {description: The process answers}}
  /readyz:
    get:
      operationId: check_readiness
      parameters:
        - {name: full, in: query, description: Also wait for stalled replicas that have not caught up since their start, schema: {type: boolean}}
      security: []
      responses:
        "200": {description: "The node knows its placement, and each of its replicas serves, has lost its leader or is stalled"}
        "503": {description: The node is not ready}
  /metrics:
    get:
      operationId: get_metrics
      responses:
        "200": {description: Metrics in the OpenMetrics text format}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    ApiKey: {type: apiKey, in: header, name: api-key}
    Bearer: {type: http, scheme: bearer}

  parameters:
    Collection: {name: collection, in: path, required: true, schema: {type: string}}
    Name:
      name: name
      in: path
      required: true
      description: The payload key, generation, id, tenant or node that the route applies to
      schema: {type: string}
    Timeout: {name: timeout, in: query, description: In seconds, schema: {type: integer, minimum: 1}}
    MaxStaleness:
      name: max_staleness_ms
      in: query
      description: A read with a session token may miss other sessions' writes of this age
      schema: {type: integer, default: 2000}
    Session:
      name: x-raftvec-session
      in: header
      description: Session tokens, separated by commas. A read without one is linearizable
      schema: {type: string}
    Tenant:
      name: x-raftvec-tenant
      in: header
      description: Replaces shard_key
      schema: {type: string}
    Model:
      name: x-raftvec-model
      in: header
      description: The model of the request's vectors, or a JSON object with one for each generation
      schema: {type: string}
    RemoveOmittedVectors:
      name: x-raftvec-remove-omitted-vectors
      in: header
      description: A vector update may remove the vectors of inactive generations that it omits
      schema: {type: boolean}
    Routing:
      name: x-raftvec-routing
      in: header
      description: The replicas of the receiving node answer or refuse
      schema: {enum: [local]}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: >-
        Identical requests with the same key apply once. Changes of collections and the cluster
        honor it from cluster version 3
      schema: {type: string}

  headers:
    Session: {description: The advanced session token, schema: {type: string}}
    Generation: {description: The generation that answered, schema: {type: string}}

  responses:
    Error:
      description: After 4xx or 503 a write will never apply. After 500 or 504 its outcome is unknown
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Version:
      description: Success
      content: {application/json: {schema: {$ref: "#/components/schemas/Version"}}}
    Boolean:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {type: boolean}}
    Collections:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/CollectionsResult"}}
    CollectionInfo:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/CollectionInfo"}}
    Existence:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/ExistenceResult"}}
    ShardKeys:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/ShardKeysResult"}}
    Update:
      description: Success
      headers:
        x-raftvec-session: {$ref: "#/components/headers/Session"}
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/UpdateResult"}}
    Record:
      description: Success
      headers:
        x-raftvec-session: {$ref: "#/components/headers/Session"}
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/Record"}}
    Records:
      description: Success
      headers:
        x-raftvec-session: {$ref: "#/components/headers/Session"}
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {type: array, items: {$ref: "#/components/schemas/Record"}}}
    Page:
      description: Success
      headers:
        x-raftvec-session: {$ref: "#/components/headers/Session"}
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/PageResult"}}
    Aliases:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties:
              result:
                type: object
                required: [aliases]
                properties: {aliases: {type: array, items: {$ref: "#/components/schemas/Alias"}}}
    WriteBatch:
      description: Success
      headers:
        x-raftvec-session: {$ref: "#/components/headers/Session"}
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {type: array, items: {$ref: "#/components/schemas/UpdateResult"}}}
    Facet:
      description: Success
      headers:
        x-raftvec-session: {$ref: "#/components/headers/Session"}
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/FacetResult"}}
    Count:
      description: Success
      headers:
        x-raftvec-session: {$ref: "#/components/headers/Session"}
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/CountResult"}}
    Query:
      description: Success
      headers:
        x-raftvec-session: {$ref: "#/components/headers/Session"}
        x-raftvec-generation: {$ref: "#/components/headers/Generation"}
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/QueryResult"}}
    QueryGroups:
      description: Success
      headers:
        x-raftvec-session: {$ref: "#/components/headers/Session"}
        x-raftvec-generation: {$ref: "#/components/headers/Generation"}
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/GroupsResult"}}
    QueryBatch:
      description: Success
      headers:
        x-raftvec-session: {$ref: "#/components/headers/Session"}
        x-raftvec-generation: {$ref: "#/components/headers/Generation"}
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {type: array, items: {$ref: "#/components/schemas/QueryResult"}}}
    SearchBatch:
      description: Success
      headers:
        x-raftvec-session: {$ref: "#/components/headers/Session"}
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {type: array, items: {type: array, items: {$ref: "#/components/schemas/Record"}}}}
    Layouts:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/LayoutsResult"}}
    TenantMove:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/TenantMove"}}
    ShardCount:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/ShardCount"}}
    Tenants:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/TenantsResult"}}
    Coverage:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/Coverage"}}
    Layout:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/LayoutResult"}}
    Topology:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/TopologyResult"}}
    ClusterStatus:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/ClusterStatus"}}
    Initialization:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/InitializationResult"}}
    Recover:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/RecoverResult"}}
    ForceRejoin:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/ForceRejoinResult"}}
    Drain:
      description: Success
      content:
        application/json:
          schema:
            allOf: [{$ref: "#/components/schemas/Envelope"}]
            properties: {result: {$ref: "#/components/schemas/DrainResult"}}

  schemas:
    Id:
      description: All spellings of a UUID are the same id
      anyOf: [{type: integer, minimum: 0}, {type: string, minLength: 1, maxLength: 1024}]
    ShardKey:
      description: A tenant. An integer is the same tenant as its decimal string
      anyOf: [{type: string, minLength: 1, maxLength: 255}, {type: integer, minimum: 0}]
    Vector: {type: array, items: {type: number}, minItems: 1, maxItems: 4096}
    Vectors:
      description: A vector of the unnamed generation, or vectors by generation and sparse field
      anyOf:
        - $ref: "#/components/schemas/Vector"
        - {type: object, additionalProperties: {$ref: "#/components/schemas/AnyVector"}}
    SparseVector:
      type: object
      required: [indices, values]
      properties:
        indices: {type: array, items: {type: integer, minimum: 0}, maxItems: 65536}
        values: {type: array, items: {type: number}, maxItems: 65536}
    Document:
      description: A text that the server converts to a sparse vector
      type: object
      required: [text, model]
      properties:
        text: {type: string}
        model: {type: string, description: qdrant/bm25}
        options: {type: object}
    AnyVector:
      anyOf:
        - $ref: "#/components/schemas/Vector"
        - $ref: "#/components/schemas/SparseVector"
        - $ref: "#/components/schemas/Document"
    Conditions:
      anyOf:
        - $ref: "#/components/schemas/Condition"
        - {type: array, items: {$ref: "#/components/schemas/Condition"}}
    Condition:
      anyOf:
        - $ref: "#/components/schemas/MatchCondition"
        - $ref: "#/components/schemas/RangeCondition"
        - $ref: "#/components/schemas/HasIdCondition"
        - $ref: "#/components/schemas/HasVectorCondition"
        - $ref: "#/components/schemas/IsEmptyCondition"
        - $ref: "#/components/schemas/IsNullCondition"
        - $ref: "#/components/schemas/FieldCondition"
        - $ref: "#/components/schemas/NestedCondition"
        - $ref: "#/components/schemas/Filter"
    MatchValue: {type: [string, integer, boolean]}
    PayloadSelector:
      anyOf:
        - {type: boolean}
        - {type: array, items: {type: string}}
        - {type: object, required: [include], properties: {include: {type: array, items: {type: string}}}}
        - {type: object, required: [exclude], properties: {exclude: {type: array, items: {type: string}}}}
    Origin:
      description: A vector, or the id of an item whose vector is used
      anyOf: [{$ref: "#/components/schemas/AnyVector"}, {$ref: "#/components/schemas/Id"}]
    Name:
      type: object
      required: [name]
      properties:
        name: {type: string}
    TenantScope:
      type: object
      properties:
        shard_key: {$ref: "#/components/schemas/ShardKey"}
    Filter:
      type: object
      properties:
        must: {$ref: "#/components/schemas/Conditions"}
        should: {$ref: "#/components/schemas/Conditions"}
        must_not: {$ref: "#/components/schemas/Conditions"}
        min_should:
          type: object
          required: [conditions, min_count]
          properties:
            conditions: {type: array, items: {$ref: "#/components/schemas/Condition"}}
            min_count: {type: integer, minimum: 1}
      additionalProperties: false
    Match:
      type: object
      properties:
        value: {$ref: "#/components/schemas/MatchValue"}
        any: {type: array, items: {$ref: "#/components/schemas/MatchValue"}}
        except: {type: array, items: {$ref: "#/components/schemas/MatchValue"}}
        text: {type: string, description: All of these words}
        text_any: {type: string, description: Any of these words}
        phrase: {type: string, description: These words in this order}
        prefix: {type: string}
        substring: {type: string}
    FieldCondition:
      type: object
      required: [key]
      properties:
        key: {type: string}
        values_count: {$ref: "#/components/schemas/Range"}
        is_empty: {type: boolean}
        is_null: {type: boolean}
      additionalProperties: false
    NestedCondition:
      type: object
      required: [nested]
      properties:
        nested: {type: object, required: [key, filter], properties: {key: {type: string}, filter: {$ref: "#/components/schemas/Filter"}}}
    MatchCondition:
      type: object
      required: [key, match]
      properties:
        key: {type: string}
        match: {$ref: "#/components/schemas/Match"}
    Range:
      type: object
      properties:
        gt: {type: number}
        gte: {type: number}
        lt: {type: number}
        lte: {type: number}
    DatetimeRange:
      description: RFC 3339, or without the offset (UTC), the seconds or the time
      type: object
      properties:
        gt: {type: string}
        gte: {type: string}
        lt: {type: string}
        lte: {type: string}
    RangeCondition:
      type: object
      required: [key, range]
      properties:
        key: {type: string}
        range: {anyOf: [{$ref: "#/components/schemas/Range"}, {$ref: "#/components/schemas/DatetimeRange"}]}
    HasIdCondition:
      type: object
      required: [has_id]
      properties:
        has_id: {type: array, items: {$ref: "#/components/schemas/Id"}}
    HasVectorCondition:
      type: object
      required: [has_vector]
      properties:
        has_vector: {type: string}
    IsEmptyCondition:
      type: object
      required: [is_empty]
      properties:
        is_empty: {type: object, required: [key], properties: {key: {type: string}}}
    IsNullCondition:
      type: object
      required: [is_null]
      properties:
        is_null: {type: object, required: [key], properties: {key: {type: string}}}
    VectorParameters:
      type: object
      required: [size, distance]
      properties:
        size: {type: integer, minimum: 1, maximum: 4096}
        distance: {enum: [Cosine, Dot, Euclid]}
        datatype: {enum: [float32, float16], description: How the vectors are stored}
        on_disk: {type: boolean, description: Keeps the original vectors out of memory even if they fit}
        model: {type: string, description: The embedding model. Requests that name another one are refused}
        memory: {enum: [cold, cached], description: Overrides on_disk. cold equals on_disk true}
    CreateCollection:
      type: object
      required: [vectors]
      properties:
        vectors:
          anyOf:
            - $ref: "#/components/schemas/VectorParameters"
            - {type: object, additionalProperties: {$ref: "#/components/schemas/VectorParameters"}}
        sparse_vectors:
          type: object
          additionalProperties: {type: object, properties: {modifier: {enum: [none, idf]}}}
        shard_number: {type: integer, minimum: 1, maximum: 1024}
        replication_factor: {type: integer, minimum: 1, maximum: 7}
        target_shard_item_count: {type: integer, minimum: 50, description: "By default 1000000 to 3200000, by the memory of the nodes."}
        sharding_method: {enum: [auto, custom], description: custom gives every item a tenant}
    FieldType: {enum: [keyword, integer, float, bool, uuid, datetime]}
    CreateIndex:
      type: object
      required: [field_name, field_schema]
      properties:
        field_name: {type: string}
        field_schema:
          anyOf:
            - $ref: "#/components/schemas/FieldType"
            - {type: object, required: [type], properties: {type: {$ref: "#/components/schemas/FieldType"}}}
    ShardKeyRequest:
      type: object
      required: [shard_key]
      properties:
        shard_key: {$ref: "#/components/schemas/ShardKey"}
        shards_number: {type: integer}
    AddNamedVector:
      type: object
      required: [dense]
      properties:
        dense: {$ref: "#/components/schemas/VectorParameters"}
    PointVectors:
      type: object
      required: [id, vector]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        vector: {$ref: "#/components/schemas/Vectors"}
    Point:
      allOf: [{$ref: "#/components/schemas/PointVectors"}]
      type: object
      properties:
        payload: {type: [object, "null"]}
    BackfillPoint:
      allOf: [{$ref: "#/components/schemas/PointVectors"}]
      type: object
      required: [version]
      properties:
        version: {type: integer}
        embedded_fields:
          type: [object, "null"]
          description: Each top-level payload field that was embedded, with its value. Edits of other fields then do not skip the point.
        optional_fields:
          type: [array, "null"]
          items: {type: string}
          description: The embedded_fields that a payload may lack
    VectorList: {type: array, items: {$ref: "#/components/schemas/AnyVector"}}
    Batch:
      type: object
      required: [ids, vectors]
      properties:
        ids: {type: array, items: {$ref: "#/components/schemas/Id"}}
        vectors:
          anyOf:
            - $ref: "#/components/schemas/VectorList"
            - {type: object, additionalProperties: {$ref: "#/components/schemas/VectorList"}}
        payloads: {type: array, items: {type: [object, "null"]}}
    Upsert:
      allOf: [{$ref: "#/components/schemas/TenantScope"}]
      type: object
      properties:
        points: {type: array, items: {$ref: "#/components/schemas/Point"}}
        batch: {$ref: "#/components/schemas/Batch"}
        update_filter: {$ref: "#/components/schemas/Filter"}
        update_mode: {enum: [upsert, insert_only, update_only]}
      oneOf: [{required: [points]}, {required: [batch]}]
    UpdateVectors:
      allOf: [{$ref: "#/components/schemas/TenantScope"}]
      type: object
      required: [points]
      properties:
        points: {type: array, items: {$ref: "#/components/schemas/PointVectors"}}
        update_filter: {$ref: "#/components/schemas/Filter"}
    Backfill:
      allOf: [{$ref: "#/components/schemas/TenantScope"}]
      type: object
      required: [points]
      properties:
        points: {type: array, items: {$ref: "#/components/schemas/BackfillPoint"}}
        replace: {type: boolean, description: Allows the replacement of all of a point's vectors}
    Selection:
      allOf: [{$ref: "#/components/schemas/TenantScope"}]
      type: object
      properties:
        points: {type: array, items: {$ref: "#/components/schemas/Id"}}
        filter: {$ref: "#/components/schemas/Filter"}
      oneOf: [{required: [points]}, {required: [filter]}]
    OverwritePayload:
      allOf: [{$ref: "#/components/schemas/Selection"}]
      type: object
      required: [payload]
      properties:
        payload: {type: object}
    SetPayload:
      allOf: [{$ref: "#/components/schemas/OverwritePayload"}]
      type: object
      properties:
        key: {type: string, description: Dotted path of the object that gets the fields}
    DeletePayloadKeys:
      allOf: [{$ref: "#/components/schemas/Selection"}]
      type: object
      required: [keys]
      properties:
        keys: {type: array, items: {type: string}}
    Projection:
      type: object
      properties:
        with_payload: {$ref: "#/components/schemas/PayloadSelector"}
        with_vector: {anyOf: [{type: boolean}, {type: array, items: {type: string}}]}
    Retrieve:
      allOf: [{$ref: "#/components/schemas/TenantScope"}, {$ref: "#/components/schemas/Projection"}]
      type: object
      required: [ids]
      properties:
        ids: {type: array, items: {$ref: "#/components/schemas/Id"}}
    DropRequest:
      type: object
      additionalProperties: false
      properties:
        accept_data_loss:
          type: boolean
          description: Drop the generation even if no other covers all items.
    PageRequest:
      allOf: [{$ref: "#/components/schemas/TenantScope"}]
      type: object
      properties:
        offset: {$ref: "#/components/schemas/Id"}
        limit: {type: integer, minimum: 1, maximum: 100000}
    Scroll:
      allOf: [{$ref: "#/components/schemas/PageRequest"}, {$ref: "#/components/schemas/Projection"}]
      type: object
      properties:
        filter: {$ref: "#/components/schemas/Filter"}
        order_by: {$ref: "#/components/schemas/Order"}
    Order:
      anyOf:
        - type: string
        - type: object
          required: [key]
          properties:
            key: {type: string}
            direction: {enum: [asc, desc]}
            start_from: {type: [number, string]}
    Alias: {type: object, required: [alias_name, collection_name], properties: {alias_name: {type: string}, collection_name: {type: string}}}
    UpdateAliases:
      type: object
      required: [actions]
      properties:
        actions:
          type: array
          items:
            type: object
            properties:
              create_alias: {$ref: "#/components/schemas/Alias"}
              rename_alias: {type: object, required: [old_alias_name, new_alias_name], properties: {old_alias_name: {type: string}, new_alias_name: {type: string}}}
              delete_alias: {type: object, required: [alias_name], properties: {alias_name: {type: string}}}
    Recommendation:
      type: object
      properties:
        positive: {type: array, items: {$ref: "#/components/schemas/Origin"}, maxItems: 100}
        negative: {type: array, items: {$ref: "#/components/schemas/Origin"}, maxItems: 100}
        strategy: {enum: [average_vector, best_score, sum_scores]}
    Pair:
      type: object
      required: [positive, negative]
      properties:
        positive: {$ref: "#/components/schemas/Origin"}
        negative: {$ref: "#/components/schemas/Origin"}
    Pairs:
      anyOf:
        - $ref: "#/components/schemas/Pair"
        - {type: array, items: {$ref: "#/components/schemas/Pair"}, maxItems: 100}
    Discovery:
      type: object
      required: [target]
      properties:
        target: {$ref: "#/components/schemas/Origin"}
        context: {$ref: "#/components/schemas/Pairs"}
    WriteBatch:
      type: object
      required: [operations]
      properties:
        operations:
          type: array
          minItems: 1
          maxItems: 1000
          items:
            type: object
            minProperties: 1
            maxProperties: 1
            properties:
              upsert: {$ref: "#/components/schemas/Upsert"}
              delete: {$ref: "#/components/schemas/Selection"}
              set_payload: {$ref: "#/components/schemas/SetPayload"}
              overwrite_payload: {$ref: "#/components/schemas/OverwritePayload"}
              delete_payload: {$ref: "#/components/schemas/DeletePayloadKeys"}
              clear_payload: {$ref: "#/components/schemas/Selection"}
              update_vectors: {$ref: "#/components/schemas/UpdateVectors"}
    Facet:
      allOf: [{$ref: "#/components/schemas/Count"}]
      type: object
      required: [key]
      properties:
        key: {type: string}
        limit: {type: integer, minimum: 1, maximum: 100000}
    FacetResult:
      type: object
      required: [hits]
      properties:
        hits:
          type: array
          items: {type: object, required: [value, count], properties: {value: {$ref: "#/components/schemas/MatchValue"}, count: {type: integer}}}
    Count:
      allOf: [{$ref: "#/components/schemas/TenantScope"}]
      type: object
      properties:
        filter: {$ref: "#/components/schemas/Filter"}
    QueryOptions:
      allOf: [{$ref: "#/components/schemas/Projection"}]
      type: object
      properties:
        shard_key:
          anyOf:
            - $ref: "#/components/schemas/ShardKey"
            - {type: array, items: {$ref: "#/components/schemas/ShardKey"}, minItems: 1, maxItems: 100}
        filter: {$ref: "#/components/schemas/Filter"}
        limit: {type: integer, minimum: 1, maximum: 1000}
        offset: {type: integer}
        search_after:
          description: The last hit of the previous page, or an empty object for the first page
          type: object
          properties:
            score: {type: number}
            id: {$ref: "#/components/schemas/Id"}
            shard_key: {$ref: "#/components/schemas/ShardKey"}
            statistics: {$ref: "#/components/schemas/CursorStatistics"}
        score_threshold: {type: number}
        params: {type: object, properties: {exact: {type: boolean}}}
    CursorStatistics:
      description: >-
        With search_after on a sparse field with the idf modifier, the last hit has it, and the next cursor needs it.
        Each tenant has a list of its item count and each term's document frequency.
      type: array
      maxItems: 100
      items: {type: array, items: {type: integer, minimum: 0}}
    Mmr:
      type: object
      properties:
        diversity: {type: number, minimum: 0, maximum: 1, default: 0.5}
        candidates_limit: {type: integer, minimum: 1, maximum: 1000}
    Nearest:
      type: object
      required: [nearest]
      properties:
        nearest: {$ref: "#/components/schemas/Origin"}
        mmr: {$ref: "#/components/schemas/Mmr"}
    Weights: {type: array, items: {type: number, minimum: 0}, description: One for each prefetch}
    Ranking:
      description: Scores the hits of the prefetches
      type: object
      properties:
        fusion: {enum: [rrf, dbsf]}
        rrf:
          type: object
          properties:
            k: {type: integer, minimum: 1, default: 2}
            weights: {$ref: "#/components/schemas/Weights"}
        dbsf: {type: object, properties: {weights: {$ref: "#/components/schemas/Weights"}}}
        formula: {type: [number, string, object]}
        defaults: {type: object}
      oneOf: [{required: [fusion]}, {required: [rrf]}, {required: [dbsf]}, {required: [formula]}]
    Scoring:
      type: object
      properties:
        query:
          anyOf:
            - $ref: "#/components/schemas/Origin"
            - $ref: "#/components/schemas/Nearest"
            - $ref: "#/components/schemas/Ranking"
            - {type: object, required: [recommend], properties: {recommend: {$ref: "#/components/schemas/Recommendation"}}}
            - {type: object, required: [discover], properties: {discover: {$ref: "#/components/schemas/Discovery"}}}
            - {type: object, required: [context], properties: {context: {$ref: "#/components/schemas/Pairs"}}}
            - {type: object, required: [order_by], properties: {order_by: {$ref: "#/components/schemas/Order"}}}
        using: {type: string, description: The generation or sparse field of the query}
        lookup_from:
          allOf: [{$ref: "#/components/schemas/TenantScope"}]
          type: object
          required: [collection]
          properties: {collection: {type: string}, vector: {type: string}}
        prefetch:
          anyOf:
            - $ref: "#/components/schemas/Prefetch"
            - {type: array, items: {$ref: "#/components/schemas/Prefetch"}, maxItems: 64}
    Prefetch:
      allOf: [{$ref: "#/components/schemas/Scoring"}]
      type: object
      required: [query]
      properties:
        filter: {$ref: "#/components/schemas/Filter"}
        limit: {type: integer, minimum: 1, maximum: 1000}
        score_threshold: {type: number}
        params: {type: object, properties: {exact: {type: boolean}}}
    Query:
      allOf: [{$ref: "#/components/schemas/QueryOptions"}, {$ref: "#/components/schemas/Scoring"}]
      type: object
    QueryGroups:
      description: limit counts groups, and limit times group_size is at most 1000. Takes no offset, search_after or mmr
      allOf: [{$ref: "#/components/schemas/Query"}]
      type: object
      required: [group_by]
      properties:
        group_by: {type: string, description: A payload key with strings or integers}
        group_size: {type: integer, minimum: 1, default: 3}
    QueryBatch:
      type: object
      required: [searches]
      properties:
        searches: {type: array, items: {$ref: "#/components/schemas/Query"}}
    NamedVector:
      allOf: [{$ref: "#/components/schemas/Name"}]
      type: object
      required: [vector]
      properties:
        vector: {$ref: "#/components/schemas/Vector"}
    Search:
      allOf: [{$ref: "#/components/schemas/QueryOptions"}]
      type: object
      required: [vector]
      properties:
        vector:
          anyOf:
            - $ref: "#/components/schemas/Vector"
            - $ref: "#/components/schemas/NamedVector"
    SearchBatch:
      type: object
      required: [searches]
      properties:
        searches: {type: array, items: {$ref: "#/components/schemas/Search"}}
    MoveTenant:
      type: object
      required: [shard_indexes]
      properties:
        shard_key: {$ref: "#/components/schemas/ShardKey"}
        shard_indexes: {type: array, items: {type: integer}}
    ShardCount:
      type: object
      required: [shard_count]
      properties:
        shard_count: {type: integer}
    TenantMove:
      type: object
      required: [state, source_shard_indexes, target_shard_indexes, reason]
      properties:
        state: {enum: [pending, copying, committed, aborted, finished, failed]}
        source_shard_indexes: {type: array, items: {type: integer}}
        target_shard_indexes: {type: array, items: {type: integer}}
        reason: {type: string}
        failed_attempt_count: {type: integer}
        error: {type: string}
    LayoutsResult:
      type: object
      required: [tenants]
      properties:
        tenants:
          type: array
          items:
            type: object
            required: [name, item_count, shard_indexes]
            properties:
              name: {type: string}
              item_count: {type: integer}
              shard_indexes: {type: array, items: {type: integer}}
              move: {anyOf: [{$ref: "#/components/schemas/TenantMove"}, {type: "null"}]}
    TenantPolicy:
      type: object
      required: [explicit]
      properties:
        explicit: {type: boolean}
    DeclareTenant:
      type: object
      required: [expected_item_count]
      properties:
        expected_item_count: {type: integer}
    Placement:
      type: object
      additionalProperties: false
      properties:
        paused: {type: boolean}
        collection: {$ref: "#/components/schemas/Name"}
        replication_factor: {type: integer, minimum: 1}
        min_read_replicas: {type: integer, minimum: 0}
        target_shard_item_count: {type: integer, minimum: 0}
    Drain:
      type: object
      properties:
        cancel: {type: boolean}
    ForceRejoin:
      type: object
      required: [accept_data_loss]
      properties:
        collection: {type: string, description: Absent selects the catalog}
        shard_index: {type: integer, description: Absent selects every shard}
        accept_data_loss: {const: true}
    Envelope:
      type: object
      required: [result, status, time]
      properties:
        result: {}
        status: {const: ok}
        time: {type: number, description: In seconds}
    Error:
      type: object
      required: [status]
      properties:
        status: {$ref: "#/components/schemas/ErrorStatus"}
    ErrorStatus:
      type: object
      required: [error, code]
      properties:
        error: {type: string}
        code: {type: string}
        missing_count: {type: integer}
        unfinished_shard_indexes: {type: array, items: {type: integer}}
    Version:
      type: object
      required: [title, version, raftvec_version]
      properties:
        title: {type: string}
        version: {type: string}
        raftvec_version: {type: string}
    Record:
      type: object
      required: [id, version]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        version: {type: integer}
        score: {type: number}
        order_value: {type: number}
        statistics: {$ref: "#/components/schemas/CursorStatistics"}
        shard_key: {$ref: "#/components/schemas/ShardKey"}
        payload: {type: object}
        vector: {$ref: "#/components/schemas/Vectors"}
    PayloadIndex:
      type: object
      required: [data_type, points]
      properties:
        data_type: {$ref: "#/components/schemas/FieldType"}
        points: {type: integer}
    CollectionInfo:
      type: object
      required: [status, points_count, indexed_vectors_count, payload_schema, config]
      properties:
        status: {enum: [green, yellow], description: yellow while vectors wait to be linked}
        points_count: {type: integer}
        indexed_vectors_count: {type: integer}
        payload_schema: {type: object, additionalProperties: {$ref: "#/components/schemas/PayloadIndex"}}
        config: {type: object, properties: {params: {$ref: "#/components/schemas/CreateCollection"}}}
    GenerationStatus:
      allOf: [{$ref: "#/components/schemas/VectorParameters"}]
      type: object
      required: [active, missing_count, unlinked_count]
      properties:
        active: {type: boolean}
        missing_count: {type: integer}
        unlinked_count: {type: integer}
    Coverage:
      type: object
      required: [item_count, generations]
      properties:
        name: {type: string, description: The tenant}
        item_count: {type: integer}
        generations: {type: object, additionalProperties: {$ref: "#/components/schemas/GenerationStatus"}}
    Node:
      type: object
      required: [id, name, rack, http_address, grpc_address, peer_address]
      properties:
        id: {type: integer}
        name: {type: string}
        rack: {type: string}
        http_address: {type: string}
        grpc_address: {type: string}
        peer_address: {type: string}
    Recover:
      type: object
      additionalProperties: false
      properties:
        no_disk_restored: {type: boolean, default: false}
        no_former_machine_returns: {type: boolean, default: false}
    RecoverResult: {type: object, description: The message RecoverClusterResponse of cluster.proto}
    ClusterStatus: {type: object, description: The message ClusterStatus of cluster.proto}
    CollectionsResult:
      type: object
      required: [collections]
      properties:
        collections: {type: array, items: {$ref: "#/components/schemas/Name"}}
    ExistenceResult:
      type: object
      required: [exists]
      properties:
        exists: {type: boolean}
    ShardKeysResult:
      type: object
      required: [shard_keys]
      properties:
        shard_keys: {type: array, items: {type: object, properties: {key: {type: string}}}}
    UpdateResult:
      type: object
      required: [status, affected_count]
      properties:
        status: {const: completed}
        affected_count: {type: integer}
    PageResult:
      type: object
      required: [points, next_page_offset]
      properties:
        points: {type: array, items: {$ref: "#/components/schemas/Record"}}
        next_page_offset: {anyOf: [{$ref: "#/components/schemas/Id"}, {type: "null"}]}
    CountResult:
      type: object
      required: [count]
      properties:
        count: {type: integer}
    QueryResult:
      type: object
      required: [points]
      properties:
        points: {type: array, items: {$ref: "#/components/schemas/Record"}}
        generation: {type: string}
    GroupsResult:
      type: object
      required: [groups]
      properties:
        groups:
          type: array
          items:
            type: object
            required: [id, hits]
            properties:
              id: {type: [string, integer]}
              hits: {type: array, items: {$ref: "#/components/schemas/Record"}}
        generation: {type: string}
    TenantsResult:
      type: object
      required: [tenants]
      properties:
        tenants: {type: array, items: {$ref: "#/components/schemas/Coverage"}}
        explicit: {type: boolean}
    LayoutResult:
      type: object
      required: [shard_indexes]
      properties:
        shard_indexes: {type: array, items: {type: integer}}
    TopologyResult:
      type: object
      required: [nodes]
      properties:
        uses_tls: {type: boolean}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
    InitializationResult:
      type: object
      required: [cluster_id, node_count, already_initialized]
      properties:
        cluster_id: {type: string}
        node_count: {type: integer}
        already_initialized: {type: boolean}
    ForceRejoinResult:
      type: object
      required: [replica_count]
      properties:
        replica_count: {type: integer}
    DrainResult:
      type: object
      required: [remaining_replica_count]
      properties:
        remaining_replica_count: {type: integer}
