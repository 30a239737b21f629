// Three of four validators finalize a wrong root. Kestrel must stop, say so, and keep its word on the past.

import { appendFileSync, existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cast } from "./cast.js";
import { accountKey, signed } from "./ledger.js";
import { found, type Node, type Plan } from "./network.js";
import { Operator } from "./operator.js";
import { REJECTION } from "./probes.js";
import { History } from "./record.js";
import { eventually } from "./shell.js";

const BAD_BLOCK = 8;
const DEADLINE_MILLIS = 120_000;
const WATCH_MILLIS = 5_000;

export async function auditDivergence(
  seed: string,
  folder: string,
  port: number,
  history: History,
) {
  const cast = new Cast(`${seed} divergence`);
  const plans = cast.validators.map(({ seed }, index): Plan => {
    const client = index === 0 ? "kestrel" : "ordo";
    return { name: `${client}-${index}`, client, seeds: [seed] };
  });
  plans.push({ name: "ordo-sound", client: "ordo", seeds: [] });
  // The checks of the other network would rightly fail this one, so it has a record of its own.
  const { network, genesisHash } = await found(cast, plans, folder, port, new History());
  const [kestrel, ...ordos] = network.nodes;
  const sound = ordos.pop()!;
  const expect = (holds: unknown, what: string) =>
    history.probe("divergence", Boolean(holds), what);
  const gone = new AbortController();
  ordos.forEach(({ config }) =>
    appendFileSync(config, `[test]\nplant = "wrong-root@${BAD_BLOCK}"\n`),
  );
  network.nodes.forEach((node) => void node.attend(gone.signal, () => {}));
  const deed = { op: "delete", key: "0x" } as const;
  const transaction = signed(genesisHash, cast.guest, { nonce: 0, tip: 0, deed }).hex;
  try {
    network.nodes.forEach((node) => node.start());
    let first: string | undefined;
    for (const moment of ["once diverged", "after a kill"]) {
      if (first) await kestrel.stop().then(() => kestrel.start());
      const status = () => kestrel.ask("tessera_status");
      const diverged = await eventually(DEADLINE_MILLIS, async () => (await status())?.divergence);
      expect(diverged, `${moment}: no report`);
      if (!diverged) return;

      const { divergence, finalized, keys } = await status();
      const theirs = await ordos[0].ask("chain_getHeader", divergence.hash);
      const isExact =
        divergence.number === BAD_BLOCK && divergence.headerRoot === theirs?.stateRoot;
      expect(
        isExact && divergence.computedRoot !== divergence.headerRoot,
        JSON.stringify(divergence),
      );
      expect(existsSync(divergence.report), `${moment}: no file ${divergence.report}`);
      expect(finalized.number < BAD_BLOCK && !keys[0].voting, `${moment}: it carried on`);
      const refusal = await kestrel.connection?.call("author_submitExtrinsic", transaction);
      expect(refusal?.error?.code === 4004, `${moment}: ${JSON.stringify(refusal)}`);
      expect(
        !(await fetch(`http://127.0.0.1:${kestrel.port + 2}/health`)).ok,
        `${moment}: healthy`,
      );

      const key = accountKey(cast.guest.id);
      const read = (node: Node) => node.ask("state_getStorage", key, finalized.hash);
      const value = await read(kestrel);
      expect(value && value === (await read(ordos[0])), `${moment}: it read ${value}`);
      first ??= await standing(kestrel);
      await sleep(WATCH_MILLIS);
      const now = await standing(kestrel);
      expect(now === first, `${moment}: it went from ${first} to ${now}`);
    }
    // The other network's logs must lack these words, which means something only if they are used.
    for (const node of [kestrel, sound]) {
      expect(REJECTION.test(node.log()), `${node.name} logged no rejection`);
    }
    await kestrel.stop();
    await new Operator(kestrel.folder, history).isRefused(
      "kestrel join --config node.toml",
      /diverged/,
    );
  } finally {
    gone.abort();
    await network.stop();
  }
}

/** What it has finalized and signed. */
async function standing(node: Node): Promise<string> {
  const { finalized } = await node.ask("tessera_status");
  const [{ last_slot, votes }] = (await node.ask("tessera_signingHistory")).logs;
  return JSON.stringify({ finalized, last_slot, votes });
}
