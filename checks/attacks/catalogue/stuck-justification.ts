// A member of the first set adds its own precommit, for a made-up child without a seed, to the honest
// justification that ended that set. The result is valid (spec F7), and must be ignored (F8). It serves
// this to a newcomer, with the true chain, and leaves. An honest node then dials the newcomer.
//
// Must hold: the newcomer finalizes beyond the change of set, without a restart (spec N14).

import { concat, Cursor, uint, unhex, vec } from "../../history/scale.js";
import type { Node } from "../harness/node.js";
import type { Peer } from "../harness/peer.js";
import type { Attack, Scene } from "../harness/scene.js";
import { Finalized, Intruder } from "../harness/staking.js";
import { waitFor } from "../harness/time.js";
import * as wire from "../protocol/wire.js";
import { Tag } from "../protocol/wire.js";

const PATIENCE_MILLIS = 45_000;
const MOST_BLOCKS_TO_A_CHANGE = 60;
/** A block's hash and number, a signature and a key. */
const PRECOMMIT_BYTES = 132;
const PRECOMMIT = 1;

export const stuckJustification: Attack = {
  name: "stuck-justification",
  summary: "A retired member serves a newcomer a justification that is valid and of no use",
  elections: true,
  async run(scene: Scene) {
    const { network, target } = scene;
    const { change, truth, lie } = await forge(scene);
    const victim = network.addNode(target.client, [], { bootNodes: [] });
    const liar = await Mirror.between(scene, victim, (answer) => replace(answer, truth, lie));
    const hasLied = await waitFor(PATIENCE_MILLIS, () => liar.lies > 0);
    await scene.sleepSlots(scene.slots);
    liar.leave();

    const bootNodes = [target, victim].map(({ settings }) => settings.endpoint);
    const honest = network.addNode("ordo", [], { bootNodes });
    const passes = (node: Node) =>
      waitFor(
        PATIENCE_MILLIS,
        async () => (await node.ask("tessera_status"))?.progress.finalized.number > change.number,
      );
    const [honestPassed, victimPassed] = [await passes(honest), await passes(victim)];
    await Promise.all([victim.kill(), honest.kill()]);
    scene.mustHappen(hasLied, "the newcomer never asked for the justification");
    scene.mustHappen(honestPassed, "the honest node did not catch up");
    scene.mustHold(victimPassed, `never finalized beyond block ${change.number}`);
    return `served a useless justification of block ${change.number} ${liar.lies} times`;
  },
};

/** Waits until the first set has ended, and gives its last justification, as it is and as forged. */
async function forge(scene: Scene) {
  const { genesis, spareKey } = scene.network;
  const firstSet = unhex(genesis).readUIntLE(0, 6);
  let answer: Buffer | undefined;
  const asker = await scene.mustConnect({
    onMessage: (message) => message[0] === Tag.Justifications && (answer = message),
  });
  const hasEnded = () => new Cursor(wire.positionOf(asker.status!)).number(8) > firstSet;
  if (!hasEnded()) {
    const candidate = new Intruder(scene);
    await candidate.stand();
    for await (const block of Finalized.next(scene, MOST_BLOCKS_TO_A_CHANGE)) {
      if (hasEnded()) break;
      await candidate.claimPresence(block);
    }
  }
  asker.send(wire.message(Tag.GetJustifications, uint(4, 1), uint(8, firstSet)));
  await waitFor(PATIENCE_MILLIS, () => answer);
  scene.mustHappen(hasEnded() && answer, "the first set did not end");

  const fields = new Cursor(answer.subarray(5));
  fields.count();
  const change = wire.readHeader(fields);
  const start = fields.at;
  const [round, justified] = [fields.take(8), fields.take(36)];
  const precommits = fields.vec(() => fields.take(PRECOMMIT_BYTES));
  const ancestry = fields.vec(() => wire.readHeader(fields).encoded);

  const child = wire.makeHeader(change, change.slot + 1, Buffer.alloc(32));
  const named = concat(child.hash, uint(4, child.number));
  const signature = spareKey.sign(concat(uint(1, PRECOMMIT), named, round, uint(8, firstSet)));
  const added = concat(named, signature, spareKey.id);
  const lie = concat(
    round,
    justified,
    vec([...precommits, added]),
    vec([...ancestry, child.encoded]),
  );
  return { change, truth: fields.since(start), lie };
}

function replace(bytes: Buffer, part: Buffer, by: Buffer): Buffer {
  const at = bytes.indexOf(part);
  return at < 0 ? bytes : concat(bytes.subarray(0, at), by, bytes.subarray(at + part.length));
}

/** A peer of the victim that has the target's Status, and the target's answers with some changed. */
class Mirror {
  lies = 0;
  private upstream!: Peer;
  private downstream?: Peer;

  static async between(scene: Scene, victim: Node, change: (answer: Buffer) => Buffer) {
    const mirror = new Mirror();
    mirror.upstream = await scene.mustConnect({
      onMessage(answer) {
        if (answer[0] !== Tag.Blocks && answer[0] !== Tag.Justifications) return;
        const changed = change(answer);
        if (changed !== answer) mirror.lies++;
        mirror.downstream?.send(changed);
      },
    });
    const onMessage = (request: Buffer) => {
      if ([Tag.GetBlocks, Tag.GetJustifications].includes(request[0]))
        mirror.upstream.send(request);
    };
    await waitFor(PATIENCE_MILLIS, async () => {
      return (mirror.downstream = await scene.connect({ onMessage }, victim));
    });
    mirror.downstream?.claimStatus(() => mirror.upstream.status!);
    return mirror;
  }

  leave(): void {
    this.downstream?.close();
  }
}
