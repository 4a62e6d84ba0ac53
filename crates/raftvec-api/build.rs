//! Generates the protobuf messages and gRPC services.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let files = ["raftvec/v1/service.proto", "raftvec/v1/log.proto"];
    tonic_prost_build::configure()
        .bytes(".")
        .btree_map(".")
        .boxed(".raftvec.v1.Error.layout")
        .type_attribute(".raftvec.v1.ItemId", "#[derive(PartialOrd, Ord)]")
        .compile_fds(protox::compile(files, ["proto"])?)?;
    Ok(())
}
