//! Each rule fires on a history that breaks it.
