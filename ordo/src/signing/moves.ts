/** What a key was retired for, and how often it has moved, so that one retirement serves one heir (S11). */

import { natural } from "../core/codec/scale.js";

/** Named as in the exchange format. */
export type Moves = { retired_for: string | null; moves: number };

/** Earlier releases wrote neither. */
export function movesIn({ retired_for, moves }: Partial<Moves>): Partial<Moves> {
  if (typeof (retired_for ?? "") !== "string")
    throw new Error("retired_for must be a text, or null");
  return { retired_for, moves: moves === undefined ? undefined : natural(moves, 2 ** 48) };
}
