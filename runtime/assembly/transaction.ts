import { AccountId, HASH_SIZE, lengthOf, span } from "./bytes";
import { Context } from "./context";
import { blake2_256, Span } from "./host";
import { Reader } from "./reader";
import { isSigned, Scheme, SIGNATURE_SIZE, signatureSize } from "./signatures";
import { ABSENT } from "./storage";
import { Writer } from "./writer";

/** The longest era, and so the number of block hashes kept. */
export const MAX_PERIOD: u32 = 4096;
const MIN_PERIOD: u32 = 4;

const SIGNED_VERSION_4: u32 = 0x84;
const TRANSACTION_VERSION: u32 = 1;
export const MAX_NONCE: u64 = 0xffff_fffe;
/** Keeps a fee within 64 bits. */
const MAX_TIP: u64 = 0x3fff_ffff_ffff_ffff;
const MAX_UNHASHED_PAYLOAD: u32 = 256;

/** Reads what every transaction starts with: its length, and then the version that it returns. */
export function readVersion(input: Reader): u32 {
  input.require(input.compact(u32.MAX_VALUE) == input.remaining());
  return input.u8();
}

/** A signed extrinsic, version 4. */
@unmanaged
export class Transaction {
  sender: AccountId;
  nonce: u32;
  tip: u64;
  call: Span;
  private scheme: Scheme;
  private signature: usize;
  /** 0 if it is immortal. */
  private period: u32;
  private phase: u32;
  /** The era, nonce and tip, as they were signed. */
  private extensions: Span;

  /** Reads from after the version byte up to the call, which is the rest of the input. */
  constructor(input: Reader, version: u32) {
    input.require(version == SIGNED_VERSION_4);
    this.sender = input.address();
    this.scheme = input.u8();
    input.require(this.scheme <= Scheme.Ecdsa);
    this.signature = input.take(signatureSize(this.scheme));

    const start = input.at;
    this.readEra(input);
    this.nonce = u32(input.compact(MAX_NONCE));
    this.tip = input.compact(MAX_TIP);
    this.extensions = span(start, u32(input.at - start));
    this.call = input.rest();
  }

  get isMortal(): bool {
    return this.period != 0;
  }

  /** Wallets quote a draft with a signature of 64 bytes, whatever the scheme, so more are free. */
  paidLength(length: u32): u32 {
    return length - min(length, signatureSize(this.scheme) - SIGNATURE_SIZE);
  }

  /** How many blocks before this one a mortal era began. */
  age(context: Context): u32 {
    return (context.number - this.phase) & (this.period - 1);
  }

  /** Whether it is mortal, and its era began in some block before this one. */
  hasBirth(context: Context): bool {
    return this.isMortal && this.age(context) > 0 && this.age(context) <= context.number;
  }

  /** The last block of a mortal era. */
  lastBlock(context: Context): u64 {
    return u64(context.number - this.age(context)) + this.period - 1;
  }

  /** The hash of the block in which the era began, or `ABSENT` if there is none before this one. */
  eraHash(context: Context): Span {
    if (!this.isMortal) return context.genesisHash;
    return this.hasBirth(context) ? context.hashOf(context.number - this.age(context)) : ABSENT;
  }

  isSigned(genesisHash: Span, eraHash: Span): bool {
    const size = lengthOf(this.call) + lengthOf(this.extensions) + sizeof<u32>() + 2 * HASH_SIZE;
    let payload = new Writer(u32(size))
      .raw(this.call)
      .raw(this.extensions)
      .u32(TRANSACTION_VERSION)
      .raw(genesisHash)
      .raw(eraHash)
      .written();
    if (lengthOf(payload) > MAX_UNHASHED_PAYLOAD) payload = span(blake2_256(payload), HASH_SIZE);
    return isSigned(this.scheme, this.signature, payload, this.sender);
  }

  private readEra(input: Reader): void {
    const first = input.u8();
    if (first == 0) return;
    const era = first | (input.u8() << 8);
    this.period = 2 << (era & 15);
    this.phase = era >> 4;
    input.require(this.period >= MIN_PERIOD && this.period <= MAX_PERIOD);
    input.require(this.phase < this.period);
  }
}
