// A member has used its key on another chain too, which the attacker made: it has this chain's slots,
// set ids and rounds, and chooses the program and the announced keys. The attacker pairs what the key
// would honestly sign there with what it signed here.
//
// Must hold: each report is refused for its signature.

import { twoSeals, twoVotes } from "../../clients/stake.js";
import { concat, hex, type Hex } from "../../history/scale.js";
import { reseal, type StoryBlock, vote } from "../../history/stories/blocks.js";
import type { Attack, Scene } from "../harness/scene.js";
import { Finalized } from "../harness/staking.js";

export const foreignEvidence: Attack = {
  name: "foreign-evidence",
  summary: "A member is reported for what it signed on another chain",
  elections: true,
  async run(scene: Scene) {
    const { network, target, random } = scene;
    const block = await Finalized.latest(scene);
    const seated = await block.keys("validators");
    const author = network.members.find(({ id }) => seated.includes(id))!;
    const here = reseal(await block.header(), { author });

    const elsewhere = { genesisHash: random.bytes(32), value: network.genesis };
    const seedItem = concat(
      "0x04",
      Buffer.from("TSRS"),
      "0x0101",
      network.genesis,
      Buffer.alloc(25),
    );
    const foreign = [
      { seed: elsewhere },
      { seed: undefined, draw: undefined },
      {
        seed: undefined,
        draw: { secret: hex(seedItem.subarray(0, 32)), commitment: hex(seedItem.subarray(32)) },
      },
      { seed: elsewhere, announced: [network.genesis] },
    ].map((changes) => reseal(here, changes));

    const cast = (one: StoryBlock): [Hex, Hex] => [
      vote(author, 1, one, { set: 1, round: 1 }),
      one.header,
    ];
    const reports = foreign.flatMap((there) => [
      twoSeals(author.id, here.header, there.header),
      twoSeals(author.id, there.header, reseal(there, { stateRoot: random.bytes(32) }).header),
      twoVotes(cast(here), cast(there)),
      twoVotes(cast(there), cast(here)),
      twoVotes(cast(here), [cast(there)[0], here.header]),
    ]);
    const replies = await target.submit(reports, scene.address());
    const accepted = replies.filter(({ result }) => result).length;
    scene.mustHold(
      accepted === 0,
      `accepted ${accepted} reports made of another chain's signatures`,
    );
    const other = replies.find(
      ({ error }) => error && !JSON.stringify(error).includes("signature"),
    );
    scene.mustHappen(!other, `a report was refused with ${JSON.stringify(other)}`);
    return `offered ${reports.length} reports, of which ${accepted} were accepted`;
  },
};
