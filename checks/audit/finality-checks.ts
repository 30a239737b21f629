// What is final, who signed for it, and that no node ever takes it back.

import type { Hex } from "../clients/repository.js";
import { join, u32, u64 } from "../clients/scale.js";
import type { Block, Chain } from "./chain.js";
import { type Check, longest, middle } from "./check.js";
import { claimOf, hashOf, isSigned, type Justification, justificationOf } from "./formats.js";
import type { Call, History, Source } from "./record.js";

/** Spec S9. */
const FRESH_MILLIS = 2_000;
const SPAN_BLOCKS = 128;

function justificationsIn(history: History): Justification[] {
  const asked = history.answers("tessera_justification");
  const told = history.streams("grandpa_subscribeJustifications").flatMap(({ notices }) => notices);
  return [...new Set([...asked, ...told].map(({ result }) => result))].map(justificationOf);
}

function anOrphan(chain: Chain) {
  return [...chain.blocks.values()].find(
    (block) => chain.final[block.number] && chain.final[block.number] !== block,
  )!;
}

const agreement: Check = {
  name: "agreement",
  judge(history, chain, expect) {
    for (const claim of chain.claims) {
      expect(chain.isFinal(chain.blocks.get(claim.hash)), claim, "final on another chain");
    }
    for (const call of history.answers("chain_getBlockHash")) {
      const number = Number(call.params[0] ?? Infinity);
      if (number > chain.floor(call.node, call.sent)) continue;
      expect(call.result === chain.final[number].hash, call, "another hash at a final height");
    }
    for (const call of history.answers("tessera_status")) {
      const { finalized, alarm, divergence } = call.result;
      const root = chain.final[finalized.number]?.header.stateRoot;
      expect(finalized.stateRoot === root, call, "another root");
      expect(!alarm && !divergence, call, "a false alarm");
    }
  },
  doctor(history, chain) {
    middle(history.answers("chain_getFinalizedHead")).result = anOrphan(chain).hash;
  },
};

const realFinality: Check = {
  name: "real-finality",
  judge(history, chain, expect) {
    for (const justification of justificationsIn(history)) {
      const target = chain.blocks.get(justification.hash);
      expect(chain.isFinal(target), justification, "a justified block is not final");
      if (!target?.parent) continue;
      const { id, members } = target.parent.set;
      const good = justification.precommits.filter(({ hash, number, key, signature }) => {
        const vote = join("0x01", hash, u32(number), u64(justification.round), u64(id));
        const backs = chain.descends(chain.blocks.get(hash), target);
        return backs && members.includes(key) && isSigned(key, vote, signature);
      });
      const signers = new Set(good.map(({ key }) => key)).size;
      expect(3 * signers > 2 * members.length, justification, "no quorum");
    }
    for (const call of history.calls("tessera_justification")) {
      const block = chain.blocks.get(call.params[0]);
      const isChange = chain.isFinal(block) && block.parent && block.set !== block.parent.set;
      if (!isChange || call.error || block.number > chain.floor(call.node, call.sent)) continue;
      expect(call.result, call, "a change block has no justification (F11)");
    }
  },
  doctor(history) {
    const notice = middle(longest(history.streams("grandpa_subscribeJustifications")).notices);
    notice.result = `0xffff${notice.result.slice(6)}`;
  },
};

/** Spec F11. What a node has shown, it had stored, so its first in that span is that one or an earlier. */
const keptJustifications: Check = {
  name: "kept-proofs",
  judge(history, chain, expect) {
    const firstShown = new Map<string, Block>();
    const placeOf = (source: Source, { number }: Block) =>
      [source.node, chain.startOf(source).disk, Math.floor(number / SPAN_BLOCKS)].join();
    const note = (source: Source, justification: Hex) => {
      const block = chain.blocks.get(justificationOf(justification).hash);
      if (!block) return;
      const first = firstShown.get(placeOf(source, block)) ?? block;
      firstShown.set(placeOf(source, block), first.number < block.number ? first : block);
    };
    history.answers("tessera_justification").forEach((call) => note(call, call.result));
    for (const stream of history.streams("grandpa_subscribeJustifications")) {
      stream.notices.forEach(({ result }) => note(stream, result));
    }

    // The audit ends by asking each node about every block, so this is the last word on each.
    const lastAnswers = new Map<string, Call>();
    for (const call of history.calls("tessera_justification")) {
      lastAnswers.set(call.node + call.params[0], call);
    }
    for (const call of lastAnswers.values()) {
      const block = chain.blocks.get(call.params[0]);
      if (!block || chain.endOf(call) < Infinity) continue;
      if (firstShown.get(placeOf(call, block)) !== block) continue;
      expect(call.result, { number: block.number, ...call }, "the first of a span is gone");
    }
  },
  doctor(history, chain) {
    const calls = history.calls("tessera_justification");
    calls.filter((call) => chain.endOf(call) === Infinity).forEach((call) => (call.result = null));
  },
};

const noDoubleSigning: Check = {
  name: "no-double-signing",
  judge(history, chain, expect) {
    const signed = new Map<string, Hex>();
    const note = (place: unknown[], hash: Hex) => {
      const first = signed.get(place.join()) ?? hash;
      signed.set(place.join(), first);
      expect(first === hash, { place, first, hash }, "signed twice");
    };
    for (const { hash, header, parent } of chain.blocks.values()) {
      const { slot, rank } = claimOf(header);
      if (parent) note([parent.set.members, slot, rank], hash);
    }
    for (const { round, hash: target, precommits } of justificationsIn(history)) {
      const set = chain.blocks.get(target)?.parent?.set.id;
      precommits.forEach(({ key, hash }) => note([key, set, round, 1], hash));
    }
    for (const { key, votes } of history
      .answers("tessera_signingHistory")
      .flatMap((call) => call.result.logs)) {
      for (const { set, round, kind, hash } of votes) note([key, set, round, kind], hash);
    }
  },
  doctor(history, chain) {
    const logs = history.answers("tessera_signingHistory").flatMap((call) => call.result.logs);
    const votes = logs.flatMap((log) => log.votes).filter((vote) => vote.kind === 1);
    votes.slice(0, 50).forEach((vote, index) => (vote.hash = chain.final[index % 2].hash));
  },
};

const neverFalls: Check = {
  name: "never-falls",
  judge(history, chain, expect) {
    for (const call of history.answers("chain_getFinalizedHead")) {
      const number = chain.blocks.get(call.result)?.number ?? -1;
      expect(number >= chain.floor(call.node, call.sent), call, "the finalized height fell");
    }
    for (const call of history.answers("tessera_status")) {
      if (!call.result.caughtUp && !chain.startOf(call).intact) continue;
      const { finalized, head } = call.result;
      expect(finalized.number >= chain.floor(call.node, call.sent), call, "the status fell");
      expect(head.number >= finalized.number, call, "the head is below the finalized block");
    }
  },
  doctor(history, chain) {
    middle(history.answers("chain_getFinalizedHead")).result = chain.final[1].hash;
  },
};

const catchingUp: Check = {
  name: "catching-up",
  judge(history, chain, expect) {
    const { genesisMillis, slotMillis } = chain.setup;
    const caughtUpAt = new Map<unknown, number>();
    for (const call of history.answers("chain_getFinalizedHead")) {
      const start = chain.startOf(call);
      const block = chain.blocks.get(call.result);
      if (!caughtUpAt.has(start)) caughtUpAt.set(start, call.got);
      if (!block) continue;
      const made = genesisMillis + claimOf(block.header).slot * slotMillis;
      expect(made > start.at + FRESH_MILLIS, call, "answered before catching up");
    }
    for (const call of history.all("call").filter(({ error }) => error?.code === 4001)) {
      const since = caughtUpAt.get(chain.startOf(call)) ?? Infinity;
      expect(call.sent <= since, call, "catching up again");
    }
  },
  doctor(history, chain) {
    history.answers("chain_getFinalizedHead").at(-1)!.result = chain.final[1].hash;
  },
};

const gaplessFeeds: Check = {
  name: "gapless-feeds",
  judge(history, chain, expect) {
    for (const { notices, ...stream } of history.streams("chain_subscribeFinalizedHeads")) {
      const numbers = notices.map(({ result }) => Number(result.number));
      numbers.forEach((number, index) => {
        const inOrder = index
          ? number === numbers[index - 1] + 1
          : number >= chain.floor(stream.node, stream.sent);
        expect(inOrder, { ...stream, number, after: numbers[index - 1] }, "out of order");
      });
    }
    for (const { notices, ...stream } of history.streams("grandpa_subscribeJustifications")) {
      const numbers = notices.map(
        ({ result }) => chain.blocks.get(justificationOf(result).hash)?.number ?? Infinity,
      );
      numbers.slice(1).forEach((number, index) => {
        expect(number > numbers[index], { ...stream, number }, "a justification out of order");
      });
    }
    for (const { notices, ...stream } of history.streams("chain_subscribeNewHeads")) {
      const hashes = notices.map(({ result }) => hashOf(result));
      hashes.slice(1).forEach((hash, index) => {
        expect(hash !== hashes[index], { ...stream, hash }, "the same head twice");
      });
    }
  },
  doctor(history) {
    longest(history.streams("chain_subscribeFinalizedHeads")).notices.splice(5, 1);
  },
};

export const FINALITY_CHECKS = [
  agreement,
  realFinality,
  keptJustifications,
  noDoubleSigning,
  neverFalls,
  catchingUp,
  gaplessFeeds,
];
