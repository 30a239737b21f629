// A thief has a member's disk, and so its voting key. It tries every call that could move the owner's
// money, in the owner's name and in the key's. Then, for spite, it signs twice and reports itself.
//
// Must hold: the owner loses only a lone offender's penalty, the thief gains nothing, and the key
// loses its seat.

import { stakerOf, twoSeals } from "../../clients/stake.js";
import { reseal } from "../../history/stories/blocks.js";
import { MEMBER_STAKE, TERMS } from "../harness/network.js";
import type { Attack, Scene } from "../harness/scene.js";
import { Finalized, send } from "../harness/staking.js";
import { call, Signer, TSR } from "../protocol/transactions.js";

const MOST_BLOCKS = 20 * TERMS.period;

export const stolenKey: Attack = {
  name: "stolen-key",
  summary: "A thief with a member's voting key goes after its stake",
  elections: true,
  once: true,
  async run(scene: Scene) {
    const { network, target } = scene;
    const start = await Finalized.latest(scene);
    const seated = await start.keys("validators");
    const key = target.settings.keys.find(({ id }) => seated.includes(id));
    scene.mustHappen(key, "the target had no seat");
    const { owner } = stakerOf(key);
    const [thief, accomplice] = network.takeAccounts(2);
    const wealth = async (block: Finalized, ...holders: { id: string }[]) => {
      const accounts = await Promise.all(holders.map(({ id }) => block.read("system.account", id)));
      return accounts.reduce(
        (sum, { data }) => sum + data.free.toBigInt() + data.reserved.toBigInt(),
        0n,
      );
    };
    const settle = async (sender: Signer, ...calls: Buffer[]) => {
      scene.mustHappen(
        await send(scene, sender, ...calls),
        "a transaction of the thief's was refused",
      );
      const nonce = await target.ask("system_accountNextIndex", sender.id);
      for await (const block of Finalized.next(scene, MOST_BLOCKS)) {
        if ((await block.read("system.account", sender.id)).nonce.eqn(nonce)) return block;
      }
      scene.mustHappen(false, "a transaction of the thief's was lost");
    };

    const theft = [
      call.stepDown(),
      call.unbond(MEMBER_STAKE),
      call.transfer(accomplice.id, MEMBER_STAKE),
    ];
    const impostor = Object.assign(new Signer(key.seed), { id: owner.id });
    const forged = await scene.submit(
      theft.map((action, nonce) => impostor.transaction(network.genesis, nonce, action)),
    );
    scene.mustHold(forged === 0, "took the voting key's signature for the owner's");
    await settle(
      thief,
      call.transfer(key.id, TSR),
      call.bond(MEMBER_STAKE),
      call.register(network.genesis, thief.id, key),
    );
    const robbed = await settle(key, ...theft);
    const record = await robbed.read("staking.keys", key.id);
    scene.mustHold(record.owner.eq(owner.id), "gave the key, and its rewards, to the thief");

    const header = await robbed.header();
    const rivals = [0, 1].map(() =>
      reseal(header, { author: key, stateRoot: scene.random.bytes(32) }),
    );
    const reported = await scene.submit([twoSeals(key.id, ...rivals.map(({ header }) => header))]);
    scene.mustHold(reported === 1, "refused the report of two seals");
    let end = robbed;
    for await (end of Finalized.next(scene, MOST_BLOCKS)) {
      if (!(await end.keys("validators")).includes(key.id)) break;
    }
    scene.mustHold(!(await end.keys("validators")).includes(key.id), "left the key its seat");

    const { seats } = await end.read("staking.incidents", 1);
    const penalty = MEMBER_STAKE / (seats.toBigInt() || 1n) ** 2n;
    const burned = MEMBER_STAKE - (await end.stakeOf(owner));
    scene.mustHold(burned === penalty, `burned ${burned} of the stake, and not ${penalty}`);
    const lost = (await wealth(start, owner)) - (await wealth(end, owner));
    scene.mustHold(lost <= penalty, `let the owner lose ${lost}`);
    const gang = [thief, accomplice, key];
    scene.mustHold(
      (await wealth(end, ...gang)) < (await wealth(start, ...gang)),
      "let the thief gain",
    );
    return `moved nothing, and burned ${burned / TSR} of ${MEMBER_STAKE / TSR} TSR, with ${seats} seats`;
  },
};
