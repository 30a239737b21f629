import { concat, Cursor, type Hex, uint, vec } from "../scale.js";

/** Each event's index bytes, and the size of its fields. That of a verdict is its fuel figures' alone. */
export const EVENTS = {
  ExtrinsicSuccess: ["0x0000", 16],
  ExtrinsicFailed: ["0x0001", 16],
  CodeUpdated: ["0x0002", 0],
  NewAccount: ["0x0003", 32],
  KilledAccount: ["0x0004", 32],
  DustLost: ["0x0101", 48],
  Transfer: ["0x0102", 80],
  Deposit: ["0x0107", 48],
  TransactionFeePaid: ["0x0200", 64],
  Cleared: ["0x0300", 36],
  Computed: ["0x0400", 8],
  BatchCompleted: ["0x0501", 0],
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
} as const;

/** 2 MiB, less the count of records that comes before them. */
const PAGE_BYTES = 2 ** 21 - 4;
const SIZES = new Map<string, number>(
  Object.values(EVENTS).map(([id, size]) => [id.slice(2), size]),
);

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
  NotAuthorized: "0x030700000000",
  TooEarly: "0x030701000000",
  BadCouncil: "0x030702000000",
} as const;
export type Failure = (typeof Failure)[keyof typeof Failure];

/** What only a metered host can know about a transaction. */
export interface Metering {
  aborted: boolean;
  fuel: Buffer;
}

/** A block's events, as they are built up. */
export class Events {
  readonly records: Buffer[] = [];
  /** Where each page starts in `records`. */
  private readonly pageStarts = [0];
  private measured = 0;
  private pageBytes = 0;
  /** The transaction being applied, or undefined at the block's end. */
  transaction: number | undefined;

  emit(name: keyof typeof EVENTS, ...fields: (Buffer | Hex)[]): void {
    const phase =
      this.transaction === undefined ? "0x01" : concat("0x00", uint(4, this.transaction));
    this.records.push(concat(phase, EVENTS[name][0], ...fields, "0x00"));
  }

  /** To be called after each transaction's last event. */
  endTransaction(): void {
    while (this.measured < this.records.length)
      this.pageBytes += this.records[this.measured++].length;
    if (this.pageBytes <= PAGE_BYTES) return;
    this.pageStarts.push(this.measured);
    this.pageBytes = 0;
  }

  pages(): Buffer[] {
    return this.pageStarts.map((start, page, starts) =>
      vec(this.records.slice(start, starts[page + 1])),
    );
  }
}

/** Takes each transaction's metering from a recorded page of events, and nothing else. */
export function readMetering(cursor: Cursor): Metering[] {
  const records = cursor.vec(() => {
    if (cursor.number(1) === 0) cursor.take(4);
    const id = cursor.take(2).toString("hex");
    cursor.require(SIZES.has(id));
    const failed = id === "0001";
    const aborted = failed && cursor.number(1) === 0;
    if (failed && !aborted) cursor.take(5);
    const isVerdict = failed || id === "0000";
    // The `info` follows from the fuel figures.
    if (isVerdict) {
      cursor.count();
      cursor.take(3);
    }
    const fields = cursor.take(SIZES.get(id)!);
    cursor.take(1);
    return isVerdict ? [{ aborted, fuel: fields }] : [];
  });
  return records.flat();
}
