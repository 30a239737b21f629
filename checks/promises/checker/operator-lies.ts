// Lies about keys that move, rewards and the trees.

import { answerTo, type Lie, saying } from "./lies.js";
import type { Runs } from "./runs.js";

function changing(type: string, fields: object): Pick<Lie, "fits" | "tell"> {
  return { fits: (line) => line.type === type, tell: (line) => [{ ...line, ...fields }] };
}

export function operatorLies(runs: Runs): Lie[] {
  const [move] = runs.linesOf("moved");
  const statusOf = (name?: string) =>
    answerTo("tessera_status", ({ node, time }) => node === name && time < move.time);
  return [
    {
      promise: 440,
      name: "a key that stops voting while another comes",
      fits: statusOf(move?.to),
      tell: saying((status) => ({ ...status, keys: [] })),
    },
    {
      promise: 441,
      name: "a key that votes where it was removed",
      fits: statusOf(move?.from),
      tell: saying((status) => ({ ...status, keys: [{ key: move.key, voting: true }] })),
    },
    { promise: 442, name: "a key port for all", ...changing("moved", { portModes: [0o644] }) },
    { promise: 444, name: "rewards of nothing", ...changing("rewards", { paid: -1 }) },
    {
      promise: 420,
      name: "a minute with no finality while the roots are away",
      fits: ({ type, promises }) => type === "had-quorum" && promises.includes(420),
      tell: (line) => [{ ...line, from: -60_000 }],
    },
    {
      promise: 421,
      name: "a root that has the trees turned off",
      ...changing("keeps-to-mesh", { role: 2 }),
    },
  ];
}
