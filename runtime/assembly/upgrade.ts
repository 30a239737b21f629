// A council replaces the program, after a notice in which operators can rehearse the new one.

import { ACCOUNT_ID_SIZE, AccountId, HASH_SIZE, sameAccount, sameBytes, span } from "./bytes";
import { Event, Events, Result } from "./events";
import { blake2_256, clear, set, setCode, Span } from "./host";
import { Reader } from "./reader";
import { hasMetadata, hasUnknownMetadata, isOfVersion1, specVersionOf } from "./sections";
import { ABSENT, get, getU32, Keys, setU32 } from "./storage";

const MAX_COUNCIL: u32 = 16;

@unmanaged
export class Council {
  /** As it is stored, and as `setCouncil` gives it. */
  encoded: Span;
  private threshold: u32;
  private count: u32;
  private members: usize;

  constructor(input: Reader) {
    const start = input.at;
    this.threshold = input.u32();
    this.count = u32(input.compact(MAX_COUNCIL));
    this.members = input.take(this.count * ACCOUNT_ID_SIZE);
    this.encoded = span(start, u32(input.at - start));
  }

  static sitting(): Council {
    return new Council(new Reader(get(Keys.council())));
  }

  has(id: AccountId): bool {
    return this.placeOf(id) < this.count;
  }

  /** No one key may be enough, and none may count twice. */
  isSound(): bool {
    for (let place: u32 = 0; place < this.count; place++) {
      if (this.placeOf(this.member(place)) != place) return false;
    }
    return this.threshold >= 2 && this.threshold <= this.count;
  }

  /** The sender approves by sending. Carrying a proposal uses up every approval. */
  carries(proposal: Span, sender: AccountId): bool {
    const hash = span(blake2_256(proposal), HASH_SIZE);
    let approvals: u32 = 0;
    for (let place: u32 = 0; place < this.count; place++) {
      const key = Keys.approval(this.member(place));
      approvals += u32(sameBytes(get(key), hash) || sameAccount(this.member(place), sender));
      clear(key);
    }
    return this.has(sender) && approvals >= this.threshold;
  }

  private member(place: u32): AccountId {
    return this.members + place * ACCOUNT_ID_SIZE;
  }

  private placeOf(id: AccountId): u32 {
    let place: u32 = 0;
    while (place < this.count && !sameAccount(this.member(place), id)) place++;
    return place;
  }
}

export function approve(sender: AccountId, hash: usize, events: Events): Result {
  if (!Council.sitting().has(sender)) return Result.NotAuthorized;
  set(Keys.approval(sender), span(hash, HASH_SIZE));
  events.emit(Event.Approved).accountId(sender).raw(span(hash, HASH_SIZE));
  return Result.Ok;
}

/** The host validates the code as it is stored (spec H4, H9), so enacting it cannot abort `end`. */
export function schedule(
  sender: AccountId,
  code: Span,
  at: u32,
  number: u32,
  events: Events,
  isUploaded: bool = false,
): Result {
  if (!Council.sitting().carries(code, sender)) return Result.NotAuthorized;
  if (at <= number || at - number < getU32(Keys.notice())) return Result.TooEarly;
  if (!isUploaded) {
    set(Keys.nextCode(), code);
  } else if (!setCode(Keys.nextCode(), code)) {
    unreachable();
  }
  if (!isNewer(code)) return Result.NotNewer;
  if (!hasMetadata(code) || hasUnknownMetadata(code)) return Result.NoMetadata;
  setU32(Keys.upgradeAt(), at);
  events.emit(Event.Scheduled).u32(at);
  return Result.Ok;
}

/** One member is enough to stop an upgrade. The others can replace a member who abuses that. */
export function cancel(sender: AccountId, events: Events): Result {
  if (!Council.sitting().has(sender)) return Result.NotAuthorized;
  if (get(Keys.upgradeAt()) == ABSENT) return Result.NotScheduled;
  forgetUpgrade();
  events.emit(Event.Cancelled);
  return Result.Ok;
}

export function setCouncil(sender: AccountId, next: Council, events: Events): Result {
  if (!Council.sitting().carries(next.encoded, sender)) return Result.NotAuthorized;
  if (!next.isSound()) return Result.BadCouncil;
  set(Keys.council(), next.encoded);
  events.emit(Event.NewCouncil);
  return Result.Ok;
}

/** The host calls `end` again, and says so, if the new code could not run a block (spec X2.1). */
export function enactIfDue(number: u32, failedProbation: bool, events: Events): void {
  if (getU32(Keys.upgradeAt()) != number) return;
  const code = get(Keys.nextCode());
  // A substitute may have taken its version since it was scheduled.
  if (failedProbation || !isNewer(code)) {
    forgetUpgrade();
    events.emit(Event.Cancelled);
    return;
  }
  // Nodes that lack the extension can follow an upgrade to a program of version 1.
  if (isOfVersion1(code)) {
    set(Keys.code(), code);
  } else {
    setCode(Keys.code(), code);
  }
  setU32(Keys.highestVersion(), specVersionOf(code));
  forgetUpgrade();
  events.emit(Event.CodeUpdated);
}

/**
 * A genesis, a substitute (spec X2.2) and an earlier program's upgrade all leave a version unstored.
 * Under a substitute, clients have also seen that of the code which it replaces.
 */
export function noteOwnVersion(): void {
  if (getU32(Keys.highestVersion()) >= u32(PROGRAM_VERSION)) return;
  setU32(Keys.highestVersion(), max(u32(PROGRAM_VERSION), specVersionOf(get(Keys.code()))));
}

/** Clients keep metadata by this number, and would misread all later blocks if it came twice. */
function isNewer(code: Span): bool {
  return specVersionOf(code) > max(u32(PROGRAM_VERSION), getU32(Keys.highestVersion()));
}

function forgetUpgrade(): void {
  clear(Keys.nextCode());
  clear(Keys.upgradeAt());
}
