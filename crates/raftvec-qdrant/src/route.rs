//! The routes of the REST API that serve gRPC calls.

/// A route of the REST API. It also determines the message of the response.
#[derive(Clone, Copy, Debug, PartialEq)]
#[expect(
    missing_docs,
    reason = "docs/reference/http-api.md describes each route"
)]
pub enum Route {
    GetVersion,
    ListCollections,
    CreateCollection,
    GetCollection,
    CheckExistence,
    DeleteCollection,
    UpdateAliases,
    ListAliases,
    ListCollectionAliases,
    CreateShardKey,
    ListShardKeys,
    DeleteShardKey,
    CreateIndex,
    DropIndex,
    AddVector,
    DropVector,
    Upsert,
    UpdateVectors,
    Delete,
    SetPayload,
    OverwritePayload,
    DeletePayloadKeys,
    ClearPayload,
    WriteBatch,
    Facet,
    Retrieve,
    Scroll,
    Count,
    Query,
    QueryBatch,
    QueryGroups,
}
