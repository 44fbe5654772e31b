//! Servers, and a source that reads them.

mod server;
mod source;

pub use self::{server::*, source::*};
