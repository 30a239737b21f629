// A call that one account signed, and another sends and pays for. To a pool it is the sponsor's alone:
// it has the sponsor's name, and nothing that its signer does later can get it refused. The signer's
// own nonce is left alone too, since nodes trace each use of one to a transaction of that name.

import { ACCOUNT_ID_SIZE, AccountId, HASH_SIZE, sameAccount, span } from "./bytes";
import { dispatch } from "./calls";
import { Context } from "./context";
import { Event, Events, Result } from "./events";
import { blake2_256, set, Span } from "./host";
import { Reader } from "./reader";
import { isSigned, Scheme, signatureSize } from "./signatures";
import { getOrZeros, Keys } from "./storage";
import { MAX_NONCE, Transaction } from "./transaction";
import { Writer } from "./writer";

// A signer's record is its next nonce, then the sponsor and the sponsor's nonce that used the last.
const SPONSOR_OFFSET: u32 = 4;
const SPONSOR_NONCE_OFFSET: u32 = 36;
const RECORD_SIZE: u32 = 40;
const SUCCEEDED: u32 = 0;

@unmanaged
export class Sponsored {
  private scheme: Scheme;
  private signature: usize;
  /** All that follows the signature. */
  private signed: Span;
  private signer: AccountId;
  private nonce: u32;
  private lastBlock: u32;

  /** Reads the arguments up to the call, which is the rest of the input. */
  constructor(input: Reader) {
    this.scheme = input.u8();
    input.require(this.scheme <= Scheme.Ecdsa);
    this.signature = input.take(signatureSize(this.scheme));
    this.signed = input.rest();
    this.signer = input.accountId();
    this.nonce = input.u32();
    input.require(this.nonce <= MAX_NONCE);
    this.lastBlock = input.u32();
  }

  static of(transaction: Transaction): Sponsored {
    const input = new Reader(transaction.call);
    input.u16();
    return new Sponsored(input);
  }

  /** Naming the sponsor keeps a stranger from sending it first, and so failing the sponsor's copy. */
  isSignedFor(sponsor: AccountId, context: Context): bool {
    const purpose = "tessera/sponsored";
    const message = new Writer(purpose.length + ACCOUNT_ID_SIZE + 2 * HASH_SIZE).ascii(purpose);
    message.raw(context.genesisHash).accountId(sponsor);
    message.raw(span(blake2_256(this.signed), HASH_SIZE));
    return isSigned(this.scheme, this.signature, message.written(), this.signer);
  }

  /** Admission does this, since its writes stay: a call that failed or aborted must not run later. */
  useNonce(transaction: Transaction, context: Context): void {
    const key = Keys.sponsoredNonce(this.signer);
    const next = load<u32>(getOrZeros(key, RECORD_SIZE));
    if (this.nonce != next || context.number > this.lastBlock) return;
    const record = new Writer(RECORD_SIZE).u32(next + 1);
    set(key, record.accountId(transaction.sender).u32(transaction.nonce).written());
  }

  run(transaction: Transaction, call: Reader, context: Context, events: Events): Result {
    const record = getOrZeros(Keys.sponsoredNonce(this.signer), RECORD_SIZE);
    const usedNonce =
      load<u32>(record) == this.nonce + 1 &&
      sameAccount(record + SPONSOR_OFFSET, transaction.sender) &&
      load<u32>(record, SPONSOR_NONCE_OFFSET) == transaction.nonce;
    if (!usedNonce) {
      if (this.nonce < load<u32>(record)) return Result.Stale;
      return context.number > this.lastBlock ? Result.Expired : Result.Future;
    }
    const result = dispatch(call, this.signer, context, events);
    if (result != Result.Ok) return result;
    const fields = events.emit(Event.Dispatched).u8(SUCCEEDED);
    fields.accountId(this.signer).accountId(transaction.sender).u32(this.nonce);
    return Result.Ok;
  }
}
