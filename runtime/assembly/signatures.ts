import { AccountId } from "./bytes";
import { Context } from "./context";
import { Span, verifyEcdsa, verifyEd25519, verifySr25519 } from "./host";
import { Writer } from "./writer";

export const SIGNATURE_SIZE: u32 = 64;
const MAX_STATEMENT_SIZE: u32 = 80;

export const enum Scheme {
  Ed25519,
  Sr25519,
  /** Only admission may check it: a node without the extension aborts the call (spec H7). */
  Ecdsa,
}

/** An ECDSA signature ends with the byte from which its key is recovered. */
export function signatureSize(scheme: Scheme): u32 {
  return SIGNATURE_SIZE + u32(scheme == Scheme.Ecdsa);
}

export function isSigned(scheme: Scheme, signature: usize, message: Span, key: AccountId): bool {
  if (isOpenToAll(key)) return false;
  if (scheme == Scheme.Sr25519) return verifySr25519(signature, message, key) == 1;
  if (scheme == Scheme.Ecdsa) return verifyEcdsa(signature, message, key) == 1;
  return verifyEd25519(signature, message, key) == 1;
}

/** Starts a message that a voting key signs for one purpose on this chain. */
export function statement(purpose: string, context: Context): Writer {
  return new Writer(MAX_STATEMENT_SIZE).ascii(purpose).raw(context.genesisHash);
}

/**
 * Whether anybody can sign for the key: it encodes an Ed25519 point of small order, whose y is 0,
 * 1, -1 or one of two others, reduced or not. Zeros are also sr25519's only such key.
 */
function isOpenToAll(key: AccountId): bool {
  const a = load<u64>(key);
  const b = load<u64>(key, 8);
  const c = load<u64>(key, 16);
  const d = load<u64>(key, 24) & 0x7fff_ffff_ffff_ffff;
  if (d == 0) return (b | c) == 0 && a <= 1;
  if (d == 0x7fff_ffff_ffff_ffff) return (b & c) == u64.MAX_VALUE && a - 0xffff_ffff_ffff_ffec <= 2;
  if (d == 0x05fc_536d_8802_38b1) {
    return a == 0xb027_b2c2_8f95_e826 && b == 0xf098_eff2_89f4_c345 && c == 0x3933_c6d3_05ac_dfd5;
  }
  if (d == 0x7a03_ac92_77fd_c74e) {
    return a == 0x4fd8_4d3d_706a_17c7 && b == 0x0f67_100d_760b_3cba && c == 0xc6cc_392c_fa53_202a;
  }
  return false;
}
