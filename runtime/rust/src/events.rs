//! One event for each transaction, from which wallets learn whether it succeeded.

use crate::{host, keys, scale::Reader};

/// An event's two index bytes, and for a failure the error that names no cause.
const SUCCESS: &[u8] = &[0, 0];
const FAILURE: &[u8] = &[0, 1, 0];
const NO_WEIGHT: &[u8] = &[0; 4];

pub fn record_outcomes(receipts: &mut Reader) -> Option<()> {
    let start = receipts.0;
    let count = receipts.compact()? as u32;
    let mut events = start[..start.len() - receipts.0.len()].to_vec();
    for index in (0..count).map(u32::to_le_bytes) {
        let (_note, [outcome]) = (receipts.bytes()?, receipts.array()?);
        let (_output, fuel) = (receipts.bytes()?, receipts.take(16)?);
        let event = if outcome == 0 { SUCCESS } else { FAILURE };
        for part in [&[0][..], &index, event, NO_WEIGHT, fuel, &[0]] {
            events.extend_from_slice(part);
        }
    }
    host::set(&keys::EVENTS.key(), &events);
    clear_later_pages();
    Some(())
}

/// Readers would take those of the last program's last block for this block's (spec R6.1).
fn clear_later_pages() {
    let pages = host::get(&keys::EVENT_PAGES.key()).and_then(|count| Reader(count).u32());
    for page in 1..=pages.unwrap_or(0) {
        host::clear(&keys::MORE_EVENTS.with(&page.to_le_bytes()));
    }
    host::clear(&keys::EVENT_PAGES.key());
}
