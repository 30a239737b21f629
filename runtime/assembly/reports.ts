// What nodes tell the chain by themselves (spec X12). A report has no sender and pays no fee, so
// one is admitted only if it is true and news.

import { AccountId, HASH_SIZE, sameAccount, sameBytes, span } from "./bytes";
import { Context } from "./context";
import { Events } from "./events";
import { Header } from "./header";
import { blake2_256, Span } from "./host";
import { Queue } from "./queue";
import { Reader } from "./reader";
import { RollCall } from "./roll";
import { isSigned, Scheme, SIGNATURE_SIZE, statement } from "./signatures";
import { isLiable, punish } from "./slashing";
import { Rules, SERVING, Staker, VotingKey } from "./stakers";
import { ABSENT } from "./storage";
import { Writer } from "./writer";

export const UNSIGNED_VERSION_4: u32 = 0x04;
const REPORTS_PALLET: u32 = 8;

const LEAST_PRIORITY: u64 = 1 << 62;
const SEATED_LEAD: u64 = 1 << 61;

const enum Kind {
  Presence,
  Votes,
  Seals,
}

export const enum Finding {
  True,
  Unproven,
  Stale,
}

const BALLOT_SIZE: u32 = 53;
const PRECOMMIT: u32 = 1;
const TARGET_OFFSET: u32 = 1;
const POSITION_OFFSET: u32 = 37;

/** One signature, with the header that it seals or votes for. */
@unmanaged
class Exhibit {
  key: AccountId;
  ballot: usize;
  signature: usize;
  header: Span;

  static vote(input: Reader): Exhibit {
    const exhibit = new Exhibit();
    exhibit.ballot = input.take(BALLOT_SIZE);
    exhibit.key = input.accountId();
    exhibit.signature = input.take(SIGNATURE_SIZE);
    exhibit.header = input.bytes();
    return exhibit;
  }

  static seal(input: Reader, key: AccountId): Exhibit {
    const exhibit = new Exhibit();
    exhibit.key = key;
    exhibit.header = input.bytes();
    return exhibit;
  }

  /** A vote names no chain, but its target's header does, and no honest node skips that check. */
  isVoteOnChain(context: Context): bool {
    const hash = span(blake2_256(this.header), HASH_SIZE);
    return (
      load<u8>(this.ballot) <= PRECOMMIT &&
      sameBytes(hash, span(this.ballot + TARGET_OFFSET, HASH_SIZE)) &&
      (sameBytes(hash, context.genesisHash) || new Header(this.header).isOf(context)) &&
      isSigned(Scheme.Ed25519, this.signature, span(this.ballot, BALLOT_SIZE), this.key)
    );
  }
}

@unmanaged
export class Report {
  private kind: Kind;
  private key: AccountId;
  private number: u32;
  private signature: usize;
  private first!: Exhibit;
  private second!: Exhibit;

  /** Reads what follows the version byte. */
  constructor(input: Reader) {
    input.require(input.u8() == REPORTS_PALLET);
    this.kind = input.u8();
    if (this.kind == Kind.Votes) {
      this.first = Exhibit.vote(input);
      this.second = Exhibit.vote(input);
      this.key = this.first.key;
    } else if (this.kind == Kind.Seals) {
      this.key = input.accountId();
      this.first = Exhibit.seal(input, this.key);
      this.second = Exhibit.seal(input, this.key);
    } else {
      input.require(this.kind == Kind.Presence);
      this.key = input.accountId();
      this.number = input.u32();
      this.signature = input.take(SIGNATURE_SIZE);
    }
    input.require(input.remaining() == 0);
  }

  /** Stands for the sender in a pool, which then holds one presence and one offence of a key. */
  subject(): AccountId {
    const isOffence = this.kind != Kind.Presence;
    return blake2_256(new Writer(1 + HASH_SIZE).u8(u32(isOffence)).accountId(this.key).written());
  }

  /**
   * Above any bid, so that no flood can get a member evicted or shield an offender. Members' answers
   * go before offences, which are large and can wait. Candidates go by stake, so the first to enter
   * a block fill the queue, and the rest are refused.
   */
  priority(): u64 {
    const staker = new Staker(new VotingKey(this.key).owner);
    if (this.kind != Kind.Presence) return LEAST_PRIORITY + SEATED_LEAD;
    if (staker.seated) return LEAST_PRIORITY + SEATED_LEAD + 1;
    return (
      LEAST_PRIORITY + (staker.stake.isBelow(SEATED_LEAD) ? staker.stake.low : SEATED_LEAD - 1)
    );
  }

  judge(context: Context): Finding {
    const key = new VotingKey(this.key);
    if (!key.isRegistered) return Finding.Stale;
    if (this.kind == Kind.Presence) return this.judgePresence(key, context);
    if (!isLiable(key)) return Finding.Stale;
    const conflict =
      this.kind == Kind.Votes ? this.votesConflict(context) : this.sealsConflict(context);
    return conflict ? Finding.True : Finding.Unproven;
  }

  apply(events: Events): void {
    const key = new VotingKey(this.key);
    if (this.kind != Kind.Presence) {
      punish(key, events);
      return;
    }
    key.seen = this.number;
    key.save();
    const staker = new Staker(key.owner);
    if (!staker.seated) new Queue().join(staker.id, staker.stake);
  }

  private judgePresence(key: VotingKey, context: Context): Finding {
    const rules = new Rules();
    if (rules.period == 0) return Finding.Stale;
    if (!new RollCall(context.number, rules).wants(key, this.number)) return Finding.Stale;
    if (key.freeAt != SERVING && !canGainSeat(key)) return Finding.Stale;

    const hash = context.hashOf(this.number);
    if (hash == ABSENT) return Finding.Unproven;
    const claim = statement("tessera/here", context).u32(this.number).raw(hash).written();
    return isSigned(Scheme.Ed25519, this.signature, claim, this.key)
      ? Finding.True
      : Finding.Unproven;
  }

  private votesConflict(context: Context): bool {
    const first = this.first.ballot;
    const second = this.second.ballot;
    const positionSize = BALLOT_SIZE - POSITION_OFFSET;
    return (
      sameAccount(this.key, this.second.key) &&
      load<u8>(first) == load<u8>(second) &&
      sameBytes(
        span(first + POSITION_OFFSET, positionSize),
        span(second + POSITION_OFFSET, positionSize),
      ) &&
      !sameBytes(span(first, BALLOT_SIZE), span(second, BALLOT_SIZE)) &&
      this.first.isVoteOnChain(context) &&
      this.second.isVoteOnChain(context)
    );
  }

  private sealsConflict(context: Context): bool {
    const first = new Header(this.first.header);
    const second = new Header(this.second.header);
    if (!first.isOf(context) || !second.isOf(context) || first.slot != second.slot) return false;
    // Two signatures of one header are no conflict, so it is the messages that must differ.
    const firstMessage = first.sealMessage();
    const secondMessage = second.sealMessage();
    return (
      !sameBytes(firstMessage, secondMessage) &&
      isSigned(Scheme.Ed25519, first.seal, firstMessage, this.key) &&
      isSigned(Scheme.Ed25519, second.seal, secondMessage, this.key)
    );
  }
}

/** As the successor of its owner's seated key, or through the queue. */
function canGainSeat(key: VotingKey): bool {
  const staker = new Staker(key.owner);
  return staker.standsWith(key) && (staker.seated || new Queue().hasRoomFor(staker.stake));
}
