// What wallets are told about their transactions and nonces.

import { u8aToHex } from "@polkadot/util";
import { decodeAddress } from "@polkadot/util-crypto";
import type { Hex } from "../clients/repository.js";
import { type Check, middle } from "./check.js";
import { hash } from "./formats.js";
import { nonceIn } from "./ledger.js";
import type { Stream } from "./record.js";

const WATCH = "author_submitAndWatchExtrinsic";
/** Spec R2. A block is retracted or finalized only after it was named, and nothing follows the last status. */
const STORY =
  /^(future |ready |inBlock:(\w+) retracted:\2 )*(inBlock:(\w+) (finalized:\4 )?|usurped:\w+ |dropped |invalid )?$/;
const ENDED = /(finalized:\w+|usurped:\w+|dropped|invalid) $/;
/** A watch has ended once its nonce has been used for this many finalized blocks. */
const GRACE_BLOCKS = 20;
/** Or once it has been ready for this many. */
const PATIENCE_BLOCKS = 100;

function storyOf({ notices }: Stream): string {
  const word = (status: any) =>
    typeof status === "string" ? status : Object.entries(status)[0].join(":");
  return notices.map(({ result }) => `${word(result)} `).join("");
}

const receipts: Check = {
  name: "receipts",
  judge(history, chain, expect) {
    const byHash = new Map([...chain.transactions.values()].map((each) => [hash(each.hex), each]));
    for (const watch of history.streams(WATCH)) {
      const signed = chain.transactions.get(watch.params[0])!;
      const evidence = { node: watch.node, sent: watch.sent, story: storyOf(watch) };
      for (const { result } of watch.notices) {
        const block = chain.blocks.get(result.inBlock ?? result.finalized);
        if (block) expect(block.body.includes(signed.hex), evidence, "not in that block");
        if (!result.usurped) continue;
        const rival = byHash.get(result.usurped);
        const outbids =
          rival?.sender === signed.sender && rival.nonce === signed.nonce && rival.tip > signed.tip;
        expect(outbids, evidence, "usurped by no better rival");
      }
    }
    for (const call of history.calls(WATCH, "author_submitExtrinsic")) {
      const signed = chain.transactions.get(call.params[0])!;
      if (signed.forged) expect(call.error, call, "a forgery was accepted");
      if (call.error?.code === 1010 && !signed.forged) {
        expect(/stale/.test(call.error.data ?? ""), call, "a good transaction was refused");
      }
      if (call.result && call.method !== WATCH)
        expect(call.result === hash(signed.hex), call, "another hash");
    }
  },
  doctor(history, chain) {
    const notices = history.streams(WATCH).flatMap((watch) => watch.notices);
    middle(notices.filter(({ result }) => result.finalized)).result.finalized = chain.final[0].hash;
  },
};

const watches: Check = {
  name: "watches",
  judge(history, chain, expect) {
    for (const watch of history.streams(WATCH)) {
      const { sender, nonce } = chain.transactions.get(watch.params[0])!;
      const evidence = { node: watch.node, sent: watch.sent, story: storyOf(watch) };
      expect(STORY.test(evidence.story), evidence, "statuses out of order");
      const last = chain.floor(watch.node, chain.endOf(watch));
      const since = chain.floor(watch.node, watch.notices.at(-1)?.at ?? watch.sent);
      const isUsed = nonce < nonceIn(chain.final[Math.max(0, last - GRACE_BLOCKS)].state, sender);
      const isStuck = evidence.story.endsWith("ready ") && last - since > PATIENCE_BLOCKS;
      if (!isUsed && !isStuck) continue;
      expect(ENDED.test(evidence.story), evidence, "a watch never ended");
    }
  },
  doctor(history) {
    const ended = history.streams(WATCH).filter((watch) => ENDED.test(storyOf(watch)));
    middle(ended).notices.push({ at: 0, result: "ready" });
  },
};

const nonces: Check = {
  name: "nonces",
  judge(history, chain, expect) {
    const unused = new Map<Hex, number>();
    for (const { sender, nonce } of chain.transactions.values()) {
      unused.set(sender, Math.max(unused.get(sender) ?? 0, nonce + 1));
    }
    for (const call of history.answers("system_accountNextIndex")) {
      const user = u8aToHex(decodeAddress(call.params[0]));
      if (!chain.setup.users.includes(user)) continue;
      const least = nonceIn(chain.final[chain.floor(call.node, call.sent)].state, user);
      expect(call.result >= least, { least, ...call }, "a nonce that a finalized block has used");
      expect(call.result <= (unused.get(user) ?? 0), call, "a nonce beyond any that was signed");
    }
  },
  doctor(history) {
    history.answers("system_accountNextIndex").at(-1)!.result = 0;
  },
};

export const WALLET_CHECKS = [receipts, watches, nonces];
