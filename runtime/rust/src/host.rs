//! The host's functions (spec H1), and its memory.

use crate::scale::Reader;
use std::alloc::{GlobalAlloc, Layout};

pub type Hash = [u8; 32];

#[link(wasm_import_module = "env")]
extern "C" {
    fn ext_allocator_malloc_version_1(size: usize) -> *mut u8;
    fn ext_hashing_blake2_128_version_1(data: u64) -> *const [u8; 16];
    fn ext_hashing_blake2_256_version_1(data: u64) -> *const Hash;
    fn ext_crypto_ed25519_verify_version_1(signed: *const u8, text: u64, key: *const u8) -> i32;
    fn ext_crypto_sr25519_verify_version_2(signed: *const u8, text: u64, key: *const u8) -> i32;
    /// The build turns this import into a stub (spec H7).
    fn ext_tessera_ecdsa_verify_version_1(signed: *const u8, text: u64, id: *const u8) -> i32;
    /// And this one (spec H9).
    fn ext_tessera_set_code_version_1(key: u64, value: u64) -> i32;
    fn ext_storage_get_version_1(key: u64) -> u64;
    fn ext_storage_set_version_1(key: u64, value: u64);
    fn ext_storage_clear_version_1(key: u64);
}

fn span(bytes: &[u8]) -> u64 {
    (bytes.len() as u64) << 32 | bytes.as_ptr() as u64
}

/// Runs an entry (spec P7).
///
/// # Safety
/// The address and the length must be those that the host gave.
pub unsafe fn entry(address: *const u8, length: usize, run: fn(&[u8]) -> Vec<u8>) -> u64 {
    span(run(std::slice::from_raw_parts(address, length)).leak())
}

pub fn blake2_128(data: &[u8]) -> [u8; 16] {
    unsafe { *ext_hashing_blake2_128_version_1(span(data)) }
}

pub fn blake2_256(data: &[u8]) -> Hash {
    unsafe { *ext_hashing_blake2_256_version_1(span(data)) }
}

pub fn is_ed25519(signature: &[u8; 64], text: &[u8], key: &[u8; 32]) -> bool {
    unsafe {
        ext_crypto_ed25519_verify_version_1(signature.as_ptr(), span(text), key.as_ptr()) == 1
    }
}

pub fn is_sr25519(signature: &[u8; 64], text: &[u8], key: &[u8; 32]) -> bool {
    unsafe {
        ext_crypto_sr25519_verify_version_2(signature.as_ptr(), span(text), key.as_ptr()) == 1
    }
}

pub fn is_ecdsa(signature: &[u8; 65], text: &[u8], id: &[u8; 32]) -> bool {
    unsafe { ext_tessera_ecdsa_verify_version_1(signature.as_ptr(), span(text), id.as_ptr()) == 1 }
}

pub fn get(key: &[u8]) -> Option<&'static [u8]> {
    let mut answer = Reader(unsafe {
        let found = ext_storage_get_version_1(span(key));
        std::slice::from_raw_parts(found as u32 as *const u8, (found >> 32) as usize)
    });
    answer.expect(&[1])?;
    answer.bytes()
}

pub fn set(key: &[u8], value: &[u8]) {
    unsafe { ext_storage_set_version_1(span(key), span(value)) }
}

/// `None` unless it is a valid program.
pub fn set_code(key: &[u8], code: &[u8]) -> Option<()> {
    (unsafe { ext_tessera_set_code_version_1(span(key), span(code)) } == 1).then_some(())
}

pub fn clear(key: &[u8]) {
    unsafe { ext_storage_clear_version_1(span(key)) }
}

/// Nothing is freed, since each call has a fresh memory (spec P11).
struct HostMemory;

unsafe impl GlobalAlloc for HostMemory {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let start = ext_allocator_malloc_version_1(layout.size() + layout.align() - 1);
        start.add((start as usize).wrapping_neg() % layout.align())
    }

    unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
}

#[global_allocator]
static MEMORY: HostMemory = HostMemory;
