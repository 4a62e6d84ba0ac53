//! Messages, errors and input validation shared by raftvec's clients and servers.

#[allow(missing_docs, clippy::large_enum_variant)]
mod generated {
    tonic::include_proto!("raftvec.v1");
}

pub use generated::*;
