//! The scheduler of batches.

mod decisions;
