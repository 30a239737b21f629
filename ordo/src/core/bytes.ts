/** For a few bytes, the checks and native calls of `Buffer` cost several times the work. */

/** A loop is quicker than a view and a native copy up to this. */
const SHORT_BYTES = 80;

const ofTypedArrays = Object.getPrototypeOf(Uint8Array.prototype);
const getBuffer = Object.getOwnPropertyDescriptor(ofTypedArrays, "buffer")!.get!;

/** For `.buffer`, V8 makes a slow look-up each time. */
export const bufferOf = (bytes: Uint8Array): ArrayBufferLike => getBuffer.call(bytes);

/** Returns where the copy ends. */
export function copyBytes(
  source: Uint8Array,
  start: number,
  end: number,
  target: Uint8Array,
  at: number,
): number {
  if (end - start <= SHORT_BYTES) {
    while (start < end) target[at++] = source[start++];
    return at;
  }
  target.set(new Uint8Array(bufferOf(source), source.byteOffset + start, end - start), at);
  return at + end - start;
}

export function copyOf(source: Uint8Array): Buffer {
  const copy = Buffer.allocUnsafe(source.length);
  copy.set(source);
  return copy;
}

export function compareBytes(a: Uint8Array, b: Uint8Array): number {
  const shorter = Math.min(a.length, b.length);
  for (let at = 0; at < shorter; at++) if (a[at] !== b[at]) return a[at] - b[at];
  return a.length - b.length;
}

/** From the end, since keys that differ mostly begin alike. */
export function isSame(a: Uint8Array, b: Uint8Array): boolean {
  if (a.length !== b.length) return false;
  for (let at = a.length - 1; at >= 0; at--) if (a[at] !== b[at]) return false;
  return true;
}

/** Little-endian. */
export const read24 = (bytes: Uint8Array, at: number) =>
  bytes[at] | (bytes[at + 1] << 8) | (bytes[at + 2] << 16);

/** The low 24 bits. */
export function write24(bytes: Uint8Array, at: number, value: number): void {
  bytes[at] = value;
  bytes[at + 1] = value >> 8;
  bytes[at + 2] = value >> 16;
}
