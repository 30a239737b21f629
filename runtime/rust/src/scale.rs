//! Reads the encodings of spec E1.

/// The bytes that are left. Each method gives nothing if they do not begin as it expects.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn take(&mut self, count: usize) -> Option<&'a [u8]> {
        let taken = self.0.get(..count)?;
        self.0 = &self.0[count..];
        Some(taken)
    }

    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.take(N)?.try_into().ok()
    }

    pub fn expect(&mut self, bytes: &[u8]) -> Option<()> {
        (self.take(bytes.len())? == bytes).then_some(())
    }

    pub fn u32(&mut self) -> Option<u32> {
        self.array().map(u32::from_le_bytes)
    }

    /// Only the shortest form of a number is taken.
    pub fn compact(&mut self) -> Option<u128> {
        let first = *self.0.first()?;
        let (value, least) = match first & 3 {
            0 => (self.number(1)? >> 2, 0),
            1 => (self.number(2)? >> 2, 1 << 6),
            2 => (self.number(4)? >> 2, 1 << 14),
            _ => {
                let length = self.number(1)? as usize / 4 + 4;
                (self.number(length)?, 1 << (8 * length - 8).max(30))
            }
        };
        (value >= least).then_some(value)
    }

    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.compact()?.try_into().ok()?;
        self.take(length)
    }

    fn number(&mut self, length: usize) -> Option<u128> {
        let mut bytes = [0; 16];
        bytes.get_mut(..length)?.copy_from_slice(self.take(length)?);
        Some(u128::from_le_bytes(bytes))
    }
}
