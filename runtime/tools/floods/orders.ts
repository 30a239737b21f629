// The ways in which an author may choose among transactions of equal rank.

export interface Waiting {
  /** How many of its sender's must run before it. */
  turn: number;
  /** How many its sender has pooled. */
  holds: number;
  /** In slots. */
  waited: number;
}

type Comparison = (a: Waiting, b: Waiting) => number;

/** Given how many blocks' worth is pooled, the comparisons that a block's places use in turn. */
export type Order = (blocksPooled: number) => Comparison[];

const oldest: Comparison = (a, b) => b.waited - a.waited;
const fewest: Comparison = (a, b) => a.holds - b.holds || oldest(a, b);
const turns: Comparison = (a, b) => a.turn - b.turn || fewest(a, b);

export const ARRIVAL: Order = () => [oldest];
/** Spec X11. */
export const HALVES: Order = () => [oldest, fewest];
export const QUARTERS: Order = () => [oldest, fewest, fewest, fewest];

export const TURNS_ALONE: Order = (pooled) => [
  pooled > 3 ? (a, b) => a.turn - b.turn || oldest(a, b) : oldest,
];

export function turnsBeyond(blocks: number): Order {
  return (pooled) => [pooled > blocks ? turns : oldest];
}

/** What has waited 32 slots goes first. */
export const AGED: Order = (pooled) => [
  (a, b) => (pooled > 3 && Math.max(a.waited, b.waited) < 32 ? turns(a, b) : oldest(a, b)),
];
