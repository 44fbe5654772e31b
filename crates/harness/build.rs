//! Compiles the fault shim into a shared library, which the crate embeds.

use std::{env, error::Error, path::PathBuf};

const HEADER_PATH: &str = "src/faults/shim.h";
const SOURCE_PATHS: [&str; 2] = ["src/faults/shim.c", "src/faults/shim_network.c"];

fn main() -> Result<(), Box<dyn Error>> {
    for path in SOURCE_PATHS.into_iter().chain([HEADER_PATH]) {
        println!("cargo::rerun-if-changed={path}");
    }
    let status = (cc::Build::new()
        .opt_level(2)
        .debug(false)
        .try_get_compiler()?
        .to_command())
    .args(SOURCE_PATHS)
    .args(["-shared", "-ldl", "-pthread", "-o"])
    .arg(PathBuf::from(env::var("OUT_DIR")?).join("shim.so"))
    .status()?;
    match status.success() {
        true => Ok(()),
        false => Err(format!("compiling {SOURCE_PATHS:?} ended with {status}").into()),
    }
}
