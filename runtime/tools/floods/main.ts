// Plays designs against each flood, in about four minutes for each design, and prints
// the tables of journal/decisions/execution/fees-in-a-flood.md.
//
//     node runtime/dist/tools/floods/main.js [SEED [DESIGN...]]

import { DESIGNS } from "./designs.js";
import { type Case, HEAVY_PUT, LARGE_PUT, type Outcome, PUT, Run, TRANSFER, UNIT } from "./run.js";

const CASES: Record<string, Case> = {
  "Puts, untipped": { flood: { kind: PUT } },
  "Puts, tipping one unit": { flood: { kind: PUT, tip: UNIT } },
  "Puts, signed again": { flood: { kind: PUT, signsAgain: true } },
  "The same, short of bytes": { flood: { kind: LARGE_PUT, signsAgain: true, tip: UNIT } },
  "The same, short of fuel": { flood: { kind: HEAVY_PUT, signsAgain: true, tip: UNIT } },
  "The same, at any price": { flood: { kind: PUT, signsAgain: true, budget: Infinity } },
  "The same, beside 90% load": { flood: { kind: PUT, signsAgain: true }, paymentsPerSlot: 1800 },
  "The same, wallets with no expiry": {
    flood: { kind: PUT, signsAgain: true },
    immortalWallets: true,
  },
  "The same, a fifth of blocks emptied": { flood: { kind: PUT, signsAgain: true }, emptiers: 0.2 },
  "Puts with no expiry, tipping one unit": { flood: { kind: PUT, isImmortal: true, tip: UNIT } },
  "Puts, tipping half a fee": { flood: { kind: PUT, tip: 0.5 } },
  "Puts, tipping three fees": { flood: { kind: PUT, tip: 3 } },
  "Transfers with no expiry, tipping one unit": {
    flood: { kind: TRANSFER, isImmortal: true, tip: UNIT },
  },
  "Transfers, untipped": { flood: { kind: TRANSFER } },
  "Transfers, tipping one unit": { flood: { kind: TRANSFER, tip: UNIT } },
  "Transfers, tipping a quarter of a fee": { flood: { kind: TRANSFER, tip: 0.25 } },
  "Transfers, signed again": { flood: { kind: TRANSFER, signsAgain: true } },
  "Transfers from 30,000 senders": { flood: { kind: TRANSFER, senders: 30_000 } },
  "Transfers from 20 senders, beside 90% load": {
    flood: { kind: TRANSFER, senders: 20 },
    paymentsPerSlot: 1800,
  },
  "Ten lost slots at 90% load": { paymentsPerSlot: 1800, lostSlots: 10 },
  "Thirty lost slots at 90% load": { paymentsPerSlot: 1800, lostSlots: 30 },
  "A third of authors fill their own blocks": { stuffers: 1 / 3 },
};

const FIGURES: Record<string, (outcome: Outcome) => string> = {
  "Ordinary payments: p99 in seconds, and the shares that took over 30 s and that never got in": (
    outcome,
  ) => `${rounded(outcome.p99Seconds)} (${percent(outcome.late)}, ${percent(outcome.lost)})`,
  "The share of applications' puts that took over 30 s": (outcome) => percent(outcome.latePuts),
  "The most paid over a quote; the price's peak; slots until it stays at its base": (outcome) =>
    [outcome.overQuote, outcome.peak, outcome.slotsToBase].map(rounded).join("; "),
  "The longest wait of a payment that outbids, in seconds": (outcome) =>
    rounded(outcome.outbidderSeconds),
};

function percent(share: number): string {
  return `${Math.round(100 * share)}%`;
}

function rounded(value: number): string {
  return value === Infinity ? "never" : String(Number(value.toPrecision(value < 10 ? 2 : 3)));
}

const seed = Number(process.argv[2] ?? 1);
const designs = process.argv.length > 3 ? process.argv.slice(3) : Object.keys(DESIGNS);
const rows = Object.entries(CASES).map(([name, setup]) => ({
  name,
  outcomes: designs.map((design) => new Run(DESIGNS[design], setup, seed).play()),
}));
for (const [title, figure] of Object.entries(FIGURES)) {
  const heading = ["", ...designs];
  const body = rows.map(({ name, outcomes }) => [name, ...outcomes.map(figure)]);
  const lines = [heading, heading.map(() => "---"), ...body];
  console.log(`${title}\n\n${lines.map((cells) => `| ${cells.join(" | ")} |\n`).join("")}`);
}
