//! Compiles the fault shim into a shared library, which the crate embeds.

use std::{env, error::Error, path::PathBuf};

const SOURCE_PATH: &str = "src/faults/shim.c";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={SOURCE_PATH}");
    let status = (cc::Build::new()
        .opt_level(2)
        .debug(false)
        .try_get_compiler()?
        .to_command())
    .args(["-shared", SOURCE_PATH, "-ldl", "-pthread", "-o"])
    .arg(PathBuf::from(env::var("OUT_DIR")?).join("shim.so"))
    .status()?;
    match status.success() {
        true => Ok(()),
        false => Err(format!("compiling {SOURCE_PATH} ended with {status}").into()),
    }
}
