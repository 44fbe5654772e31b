//! `Zeroizing<Vec<_>>` erases one byte at a time, which takes longer than computing a share.

use std::ops::{Deref, DerefMut};

/// A buffer of secret values that is zeroed when dropped.
#[derive(Clone, Default)]
pub struct SecretBuffer<T: Copy + Default>(Box<[T]>);

impl<T: Copy + Default> SecretBuffer<T> {
    /// Returns a buffer of `length` default values.
    pub fn new(length: usize) -> Self {
        Self(vec![T::default(); length].into())
    }
}

impl<T: Copy + Default> Deref for SecretBuffer<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T: Copy + Default> DerefMut for SecretBuffer<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.0
    }
}

impl<T: Copy + Default> Drop for SecretBuffer<T> {
    fn drop(&mut self) {
        self.0.fill(T::default());
        zeroize::optimization_barrier(&*self.0);
    }
}
