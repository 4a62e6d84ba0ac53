//! Compiles the library that is preloaded into the node processes.

use std::path::PathBuf;

const SOURCE_PATH: &str = "src/injection/preload.c";

fn main() -> std::io::Result<()> {
    println!("cargo::rerun-if-changed={SOURCE_PATH}");
    let output_directory = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let status = cc::Build::new()
        .get_compiler()
        .to_command()
        .args(["-shared", SOURCE_PATH, "-ldl", "-o"])
        .arg(output_directory.join("preload.so"))
        .status()?;
    assert!(
        status.success(),
        "compiling {SOURCE_PATH} ended with {status}"
    );
    Ok(())
}
