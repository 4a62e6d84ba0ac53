//! gRPC requests that take much more memory than their size. None adds an item.

use prost::Message;
use raftvec_api::{
    CollectionSpec, ConditionalUpsert, Count, Filter, GenerationSpec, Get, Item, KeySelection,
    Projection, ReadRequest, Scroll, ShardRepair, ShardSnapshot, SparseVector, Target, UpsertMode,
    Vector, WriteRequest, read_request, write_request,
};
use tonic::Code;

use crate::ELEMENT_COUNT;

pub struct GrpcRequest {
    pub name: &'static str,
    /// The service, a slash, and the method.
    pub method: &'static str,
    pub body: Vec<u8>,
    pub expected_code: Code,
}

impl GrpcRequest {
    pub fn get_path(&self) -> String {
        match self.method.starts_with("qdrant.") {
            true => format!("/{}", self.method),
            false => format!("/raftvec.v1.{}", self.method),
        }
    }
}

pub fn format_header(length: usize) -> Vec<u8> {
    [&[0][..], &(length as u32).to_be_bytes()].concat()
}

pub fn encode_frame(message: &impl Message) -> Vec<u8> {
    [
        format_header(message.encoded_len()),
        message.encode_to_vec(),
    ]
    .concat()
}

fn create_target(collection: &str) -> Option<Target> {
    Some(Target {
        collection: collection.into(),
        ..Target::default()
    })
}

fn encode_read(collection: &str, operation: read_request::Operation) -> Vec<u8> {
    encode_frame(&ReadRequest {
        target: create_target(collection),
        operation: Some(operation),
        timeout_ms: Some(120_000),
        ..ReadRequest::default()
    })
}

fn encode_update(collection: &str, item_count: u64, sparse_vectors: &[SparseVector]) -> Vec<u8> {
    let items = (0..item_count).map(|id| Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[1.0, 1.0])],
        sparse_vectors: sparse_vectors.to_vec(),
        ..Item::default()
    });
    let upsert = ConditionalUpsert {
        delete_filter: None,
        items: items.collect(),
        condition: None,
        mode: UpsertMode::UpdateOnly.into(),
        ticket: None,
    };
    encode_frame(&WriteRequest {
        target: create_target(collection),
        operation: Some(write_request::Operation::ConditionalUpsert(upsert)),
        timeout_ms: Some(120_000),
        ..WriteRequest::default()
    })
}

pub fn list_grpc_requests() -> Vec<GrpcRequest> {
    use read_request::Operation;
    let mut requests = Vec::new();
    let mut add_request = |name, method, expected_code, body| {
        requests.push(GrpcRequest {
            name,
            method,
            body,
            expected_code,
        });
    };
    let names = |count: u64, length: usize| {
        Vec::from_iter((0..count).map(|index| format!("{index:0length$}")))
    };
    for collection in ["single", "sharded"] {
        let body = encode_update(collection, ELEMENT_COUNT, &[]);
        add_request("items", "Data/Write", Code::Ok, body);
        let get = Get {
            ids: (0..ELEMENT_COUNT).map(Into::into).collect(),
            projection: None,
            position: None,
        };
        add_request(
            "ids",
            "Data/Read",
            Code::Ok,
            encode_read(collection, Operation::Get(get)),
        );
        let projection = Projection {
            payload_keys: Some(KeySelection {
                keys: names(8_192, 100),
                ..KeySelection::default()
            }),
            ..Projection::new(true, false)
        };
        let scroll = Scroll {
            limit: 1,
            projection: Some(projection),
            ..Scroll::default()
        };
        add_request(
            "selected keys",
            "Data/Read",
            Code::Ok,
            encode_read(collection, Operation::Scroll(scroll)),
        );
    }
    // A decoded list of one more than a power of two elements has the most spare capacity.
    let terms = SparseVector::new("text", (0..1_025).collect(), vec![1.0; 1_025]);
    let body = encode_update("hybrid", 1_500, &[terms]);
    add_request("sparse vectors", "Data/Write", Code::Ok, body);
    let negations = (0..30).fold(Filter::default(), |filter, _| {
        raftvec_api::filter::Kind::Not(filter.into()).into()
    });
    let count = Count {
        filter: Some(Filter::or(vec![negations; 5_000])),
    };
    let body = encode_read("single", Operation::Count(count));
    add_request(
        "second message",
        "Data/Read",
        Code::Internal,
        [format_header(0), body.clone()].concat(),
    );
    add_request("negations", "Data/Read", Code::InvalidArgument, body);
    add_request(
        "missing message",
        "Data/Read",
        Code::InvalidArgument,
        format_header(60 << 20),
    );
    add_request(
        "missing message",
        "Backup/WriteFile",
        Code::Internal,
        format_header(60 << 20),
    );
    let spec = CollectionSpec {
        generations: vec![GenerationSpec::default(); 500_000],
        ..CollectionSpec::default()
    };
    add_request(
        "generations",
        "Admin/CreateCollection",
        Code::InvalidArgument,
        encode_frame(&spec),
    );
    let repairs = [
        (
            "tenants",
            ShardRepair {
                removed_tenants: names(200_000, 1),
                ..ShardRepair::default()
            },
        ),
        (
            "map",
            ShardRepair {
                tenant_shard_counts: names(200_000, 1)
                    .into_iter()
                    .map(|name| (name, 0))
                    .collect(),
                ..ShardRepair::default()
            },
        ),
    ];
    for (name, repair) in repairs {
        let snapshot = ShardSnapshot {
            repair: Some(repair),
            max_item_version: 1,
            ..ShardSnapshot::default()
        };
        add_request(
            name,
            "Backup/FinishRestore",
            Code::InvalidArgument,
            encode_frame(&snapshot),
        );
    }
    requests
}
