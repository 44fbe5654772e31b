//! Admission control against a model of the groups.
