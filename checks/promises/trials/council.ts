// Strangers, single members and a hasty council all try to change the program, or the council.

import { bytes, type Signer } from "../../attacks/protocol/transactions.js";
import { Site } from "../../bugs/harness/site.js";
import { program } from "../../clients/repository.js";
import { keyOf, stored } from "../../clients/wallet.js";
import { blake256 } from "../../history/crypto.js";
import { concat, uint, unhex, vec } from "../../history/scale.js";
import { Call } from "../common/program.js";
import { otherThan, settle, type Trial } from "./trial.js";

const NOTICE_BLOCKS = 20;
/** In which a call is sure to reach a block. */
const SLACK_BLOCKS = 10;
const [CANCEL, SET_COUNCIL] = ["0x0702", "0x0703"] as const;

export const council: Trial = {
  name: "council",
  promise: 52,
  async play(client, hold) {
    const site = await Site.open({
      accounts: 5,
      slotMillis: 500,
      state: (_, payers) => [
        stored("upgrade.council", { threshold: 2, members: payers.slice(2).map(({ id }) => id) }),
        stored("upgrade.notice", NOTICE_BLOCKS),
      ],
    });
    const [stranger, accomplice, first, second, third] = site.payers;
    const node = site.add(client, { keys: site.keys }).start();
    const follower = site.add(otherThan(client), { peers: [node] }).start();
    await node.reach(1);

    const code = unhex(program(2));
    const send = (sender: Signer, call: Buffer) => settle(site, node, sender, call);
    const read = (item: string) => node.ask("state_getStorage", keyOf(item));
    const approve = (sender: Signer, it = code) => send(sender, concat(Call.Approve, blake256(it)));
    /** Gives the block that it asked for, if the upgrade was scheduled. */
    const schedule = async (sender: Signer, ahead = NOTICE_BLOCKS + SLACK_BLOCKS) => {
      const at = (await node.status()).head.number + ahead;
      await send(sender, concat(Call.Schedule, bytes(code), uint(4, at)));
      return (await read("upgrade.at")) ? at : undefined;
    };

    await approve(accomplice);
    hold(!(await schedule(stranger)), "two strangers schedule nothing");
    hold(!(await schedule(first)), "nor does a member that a stranger backs");
    await approve(first);
    hold(!(await schedule(first)), "nor one that backs itself");
    hold(!(await schedule(stranger)), "nor a stranger that a member backs");
    await approve(first, unhex(program(1)));
    hold(!(await schedule(second)), "nor a member whose backer has changed its mind");
    await approve(first);
    hold(!(await schedule(second, NOTICE_BLOCKS)), "nor the council, a block short of notice");

    const members = await read("upgrade.council");
    const coup = concat(uint(4, 2), vec([stranger, accomplice].map(({ id }) => unhex(id))));
    await approve(accomplice, coup);
    for (const sender of [stranger, third]) await send(sender, concat(SET_COUNCIL, coup));
    hold((await read("upgrade.council")) === members, "one member cannot replace the council");

    await approve(first);
    hold(await schedule(second), "the council schedules an upgrade");
    await send(stranger, unhex(CANCEL));
    hold(await read("upgrade.at"), "a stranger cannot cancel it");
    await send(third, unhex(CANCEL));
    hold(!(await read("upgrade.at")), "a member can");
    hold(!(await schedule(second)), "an approval serves only once");

    await approve(first);
    const at = await schedule(second);
    if (!at) throw new Error("the last upgrade was not scheduled");
    for (const each of [node, follower]) {
      await each.reach(at + 1);
      const versionAt = async (number: number) => {
        const hash = await each.ask("chain_getBlockHash", number);
        return (await each.ask("state_getRuntimeVersion", hash)).specVersion;
      };
      hold((await versionAt(at - 1)) === 1, `${each.client} has the old program until that block`);
      hold((await versionAt(at)) === 2, `${each.client} has the new one after it`);
    }
  },
};
