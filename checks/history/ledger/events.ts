import { concat, Cursor, type Hex, uint, vec } from "../scale.js";

/** Each event's index bytes, and the size of its fields. That of a failure leaves out its error. */
const EVENTS = {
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
  Scheduled: ["0x0700", 4],
} as const;

const SIZES = new Map<string, number>(
  Object.values(EVENTS).map(([id, size]) => [id.slice(2), size]),
);

/** The encoded `error` of `ExtrinsicFailed`. */
export const Failure = {
  Aborted: "0x00",
  InsufficientBalance: "0x030102000000",
  ExistentialDeposit: "0x030103000000",
  Expendability: "0x030104000000",
  NotBonded: "0x030600000000",
  StakeTooSmall: "0x030601000000",
  NotAuthorized: "0x030700000000",
  TooEarly: "0x030701000000",
} as const;
export type Failure = (typeof Failure)[keyof typeof Failure];

/** What only a metered host can know about a transaction. */
export interface Metering {
  aborted: boolean;
  fuel: Buffer;
}

/** The value of `System.Events`, as it is built up. */
export class Events {
  readonly records: Buffer[] = [];
  /** The transaction being applied, or undefined at the block's end. */
  transaction: number | undefined;

  emit(name: keyof typeof EVENTS, ...fields: (Buffer | Hex)[]): void {
    const phase =
      this.transaction === undefined ? "0x01" : concat("0x00", uint(4, this.transaction));
    this.records.push(concat(phase, EVENTS[name][0], ...fields, "0x00"));
  }

  encode(): Buffer {
    return vec(this.records);
  }
}

/** Takes each transaction's metering from a recorded `System.Events`, and nothing else. */
export function readMetering(cursor: Cursor): Metering[] {
  const records = cursor.vec(() => {
    if (cursor.number(1) === 0) cursor.take(4);
    const id = cursor.take(2).toString("hex");
    cursor.require(SIZES.has(id));
    const failed = id === "0001";
    const aborted = failed && cursor.number(1) === 0;
    if (failed && !aborted) cursor.take(5);
    const fields = cursor.take(SIZES.get(id)!);
    cursor.take(1);
    return failed || id === "0000" ? [{ aborted, fuel: fields }] : [];
  });
  return records.flat();
}
