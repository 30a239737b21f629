import { compact, concat, Cursor, type Hex, put } from "../scale.js";

/** Each event's index bytes, and the size of its fields. A verdict's counts only its fuel figures, and `Referenced`'s leaves out the reference. */
export const EVENTS = {
  ExtrinsicSuccess: ["0x0000", 16],
  ExtrinsicFailed: ["0x0001", 16],
  CodeUpdated: ["0x0002", 0],
  NewAccount: ["0x0003", 32],
  KilledAccount: ["0x0004", 32],
  Remarked: ["0x0005", 64],
  DustLost: ["0x0101", 48],
  Transfer: ["0x0102", 80],
  Reserved: ["0x0104", 48],
  Unreserved: ["0x0105", 48],
  Deposit: ["0x0107", 48],
  Referenced: ["0x0180", 80],
  TransactionFeePaid: ["0x0200", 64],
  FeesBurned: ["0x0201", 16],
  Cleared: ["0x0300", 36],
  Computed: ["0x0400", 8],
  BatchInterrupted: ["0x0500", 10],
  BatchCompleted: ["0x0501", 0],
  BatchCompletedWithErrors: ["0x0502", 0],
  ItemCompleted: ["0x0503", 0],
  ItemFailed: ["0x0504", 6],
  Bonded: ["0x0600", 48],
  Unbonded: ["0x0601", 48],
  NewValidators: ["0x0602", 4],
  Registered: ["0x0603", 64],
  SteppedDown: ["0x0604", 32],
  Evicted: ["0x0605", 4],
  Offended: ["0x0606", 64],
  Slashed: ["0x0607", 48],
  Scheduled: ["0x0700", 4],
  Approved: ["0x0701", 64],
  Cancelled: ["0x0702", 0],
  NewCouncil: ["0x0703", 0],
  Authored: ["0x0a00", 64],
  NewMultisig: ["0x0b00", 96],
  MultisigApproval: ["0x0b01", 104],
  MultisigExecuted: ["0x0b02", 105],
  MultisigCancelled: ["0x0b03", 104],
  Dispatched: ["0x0c00", 69],
} as const;

export type EventName = keyof typeof EVENTS;

/** 4 MiB, less room for one transaction's records, and the count that comes before them all. */
const pageBytesOf = (version: number) => 2 ** 22 - 2 ** (version >= 6 ? 17 : 14) - 4;
const NAMES = new Map(
  Object.entries(EVENTS).map(([name, [id]]) => [Number(id), name as EventName]),
);
/** A record's phase, its index bytes and its empty list of topics. */
const MOST_BUT_FIELDS = 5 + 2 + 1;

/** The encoded `error` of `ExtrinsicFailed`. */
export const Failure = {
  Aborted: "0x00",
  InsufficientBalance: "0x030102000000",
  ExistentialDeposit: "0x030103000000",
  Expendability: "0x030104000000",
  Locked: "0x030600000000",
  StakeTooSmall: "0x030601000000",
  KeyTaken: "0x030602000000",
  BadProof: "0x030603000000",
  NoKey: "0x030604000000",
  Ejected: "0x030605000000",
  NotStuck: "0x030606000000",
  NotAuthorized: "0x030700000000",
  TooEarly: "0x030701000000",
  BadCouncil: "0x030702000000",
  NotNewer: "0x030703000000",
  NoMetadata: "0x030704000000",
  NotScheduled: "0x030705000000",
  NotUploaded: "0x030706000000",
  TooLarge: "0x030707000000",
  MinimumThreshold: "0x030b00000000",
  AlreadyApproved: "0x030b01000000",
  TooFewSignatories: "0x030b03000000",
  SignatoriesOutOfOrder: "0x030b05000000",
  SenderInSignatories: "0x030b06000000",
  NotFound: "0x030b07000000",
  NotOwner: "0x030b08000000",
  NoTimepoint: "0x030b09000000",
  WrongTimepoint: "0x030b0a000000",
  UnexpectedTimepoint: "0x030b0b000000",
  Future: "0x030c01000000",
  Stale: "0x030c02000000",
  Expired: "0x030c03000000",
} as const;
export type Failure = (typeof Failure)[keyof typeof Failure];

/** What only a metered host can know about a transaction. */
export interface Metering {
  aborted: boolean;
  fuel: Buffer;
}

/** A block's events, as they are built up. */
export class Events {
  private bytes = Buffer.allocUnsafe(1024);
  /** Where each record starts in `bytes`, and where the last ends. */
  private readonly starts = [0];
  /** The record with which each page starts. */
  private readonly pageStarts = [0];
  /** The transaction being applied, or undefined at the block's end. */
  transaction: number | undefined;

  get count(): number {
    return this.starts.length - 1;
  }

  /** Undoes all but the first so many. */
  keep(count: number): void {
    this.starts.length = count + 1;
  }

  emit(name: EventName, ...fields: (Buffer | Hex)[]): void {
    let at = this.starts[this.count];
    const most = fields.reduce((sum, { length }) => sum + length, at + MOST_BUT_FIELDS);
    if (most > this.bytes.length) this.bytes = Buffer.concat([this.bytes], 2 * most);
    const { bytes, transaction } = this;
    bytes[at++] = transaction === undefined ? 1 : 0;
    if (transaction !== undefined) at = bytes.writeUInt32LE(transaction, at);
    at = bytes.writeUInt16BE(Number(EVENTS[name][0]), at);
    for (const field of fields) at = put(bytes, at, field);
    bytes[at++] = 0;
    this.starts.push(at);
  }

  /** Those of a transaction's first such event from that record on. */
  fieldsOf(name: EventName, first: number): Buffer | undefined {
    const [id, size] = EVENTS[name];
    const start = this.starts
      .slice(first, -1)
      .find((at) => this.bytes.readUInt16BE(at + 5) === Number(id));
    return start === undefined
      ? undefined
      : Buffer.from(this.bytes.subarray(start + 7, start + 7 + size));
  }

  /** To be called after each transaction's last event. */
  endTransaction(version: number): void {
    const pageBytes = this.starts[this.count] - this.starts[this.pageStarts.at(-1)!];
    if (pageBytes > pageBytesOf(version)) this.pageStarts.push(this.count);
  }

  pages(): Buffer[] {
    return this.pageStarts.map((first, page) => {
      const end = this.pageStarts[page + 1] ?? this.count;
      return concat(
        compact(end - first),
        this.bytes.subarray(this.starts[first], this.starts[end]),
      );
    });
  }
}

/** An event as a node recorded it. A verdict's fields are its fuel figures alone. */
export interface RecordedEvent {
  name: EventName;
  /** Absent at the block's end. */
  transaction?: number;
  aborted: boolean;
  fields: Buffer;
}

export function readPage(cursor: Cursor): RecordedEvent[] {
  return cursor.vec(() => {
    const transaction = cursor.number(1) === 0 ? cursor.number(4) : undefined;
    const name = NAMES.get(256 * cursor.number(1) + cursor.number(1))!;
    cursor.require(name !== undefined);
    const failed = name === "ExtrinsicFailed";
    const aborted = failed && cursor.number(1) === 0;
    if (failed && !aborted) cursor.pass(5);
    // The `info` follows from the fuel figures.
    if (isVerdict(name)) {
      cursor.count();
      cursor.pass(3);
    }
    const fields = cursor.take(EVENTS[name][1]);
    if (name === "Referenced") cursor.bytes();
    cursor.pass(1);
    return { name, transaction, aborted, fields };
  });
}

/** All that the model takes from the record's events. */
export function meteringIn(events: RecordedEvent[]): Metering[] {
  return events
    .filter(({ name }) => isVerdict(name))
    .map(({ aborted, fields }) => ({ aborted, fuel: fields }));
}

function isVerdict(name: EventName): boolean {
  return name === "ExtrinsicSuccess" || name === "ExtrinsicFailed";
}
