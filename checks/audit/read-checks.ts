// Every answer about a block or its state, held against the model of that block.

import { isDeepStrictEqual as same } from "node:util";
import type { Hex } from "../clients/repository.js";
import { join } from "../clients/scale.js";
import type { Block, Chain } from "./chain.js";
import { type Check, longest, middle } from "./check.js";
import { claimOf, hash, hashOf, proven } from "./formats.js";
import { read } from "./ledger.js";
import type { Call } from "./record.js";

const STATES_KEPT = 256;
/** How far a node's finalized block may be ahead of what it has told the audit. */
const UNTOLD_MILLIS = 3_000;
/** The place of `at` among each method's parameters. */
const AT: Record<string, number> = {
  chain_getHeader: 0,
  chain_getBlock: 0,
  state_getStorage: 1,
  state_queryStorageAt: 1,
  state_getReadProof: 1,
  state_getKeysPaged: 3,
  state_getRuntimeVersion: 0,
};
const STATE_METHODS = Object.keys(AT).filter((method) => method.startsWith("state_"));

function valueIn(block: Block, key: Hex): Hex | null {
  return read(block.state, key);
}

function blockNamedBy({ method, result }: Call): Hex | undefined {
  if (method === "state_getReadProof") return result.at;
  return method === "state_queryStorageAt" ? result[0].block : undefined;
}

function isRight({ method, params, result }: Call, block: Block): boolean {
  switch (method) {
    case "state_getStorage":
      return result === valueIn(block, params[0]);
    case "state_queryStorageAt": {
      const changes = params[0].map((key: Hex) => [key, valueIn(block, key)]);
      return same(result, [{ block: block.hash, changes }]);
    }
    case "state_getReadProof": {
      const entries = new Map<Hex, Hex>(result.proof.map((entry: Hex) => [hash(entry), entry]));
      const shows = (key: Hex) =>
        proven(entries, block.header.stateRoot, key) === valueIn(block, key);
      return result.at === block.hash && params[0].every(shows);
    }
    case "state_getKeysPaged": {
      const [prefix, count, after] = params;
      const keys = [...block.state.keys()].filter(
        (key) => key.startsWith(prefix) && key > (after ?? ""),
      );
      return same(result, keys.sort().slice(0, count));
    }
    default:
      return result.specVersion === block.version;
  }
}

/** The blocks that an answer may be about. One about the head cannot be from below F, nor from the future. */
function candidates(call: Call, chain: Chain): Block[] {
  const named = call.params[AT[call.method]] ?? blockNamedBy(call);
  const floor = call.params[AT[call.method]] ? 0 : chain.floor(call.node, call.sent);
  const { genesisMillis, slotMillis } = chain.setup;
  const existed = ({ parent, header }: Block) =>
    !parent || genesisMillis + claimOf(header).slot * slotMillis <= call.got;
  const blocks = named ? [chain.blocks.get(named)!] : [...chain.blocks.values()];
  return blocks.filter((block) => block?.number >= floor && existed(block));
}

function rightAnswers(name: string, method: string, doctor: (call: Call) => void): Check {
  return {
    name,
    judge(history, chain, expect) {
      for (const call of history.calls(method).filter(({ error }) => !error)) {
        const named = blockNamedBy(call);
        // A head that was orphaned, or whose node died, before anyone could fetch it.
        if (named && !call.params[1] && !chain.blocks.has(named)) continue;
        expect(
          candidates(call, chain).some((block) => isRight(call, block)),
          call,
          "a wrong answer",
        );
      }
    },
    doctor: (history) =>
      doctor(middle(history.answers(method).filter((call) => call.params[AT[method]]))),
  };
}

const blocks: Check = {
  name: "blocks",
  judge(history, chain, expect) {
    for (const call of history.answers("chain_getHeader", "chain_getBlock")) {
      const { header = call.result, extrinsics } = call.result.block ?? {};
      const isAsked = call.params[0]
        ? hashOf(header) === call.params[0]
        : Number(header.number) >= chain.floor(call.node, call.sent);
      expect(isAsked, call, "another block");
      if (!extrinsics) continue;
      expect(hash(join(...extrinsics.map(hash))) === header.extrinsicsRoot, call, "another body");
    }
    for (const { hash, header, parent, intruders } of chain.blocks.values()) {
      expect(intruders.length === 0, { hash, intruders }, "an invalid transaction");
      if (parent)
        expect(claimOf(header).slot > claimOf(parent.header).slot, header, "an early slot");
    }
  },
  doctor(history) {
    history.answers("chain_getBlock").findLast((call) => call.result.block.extrinsics.pop());
  },
};

const noFalseAbsence: Check = {
  name: "no-false-absence",
  judge(history, chain, expect) {
    for (const call of history.calls("chain_getBlockHash", ...Object.keys(AT))) {
      const block =
        call.method === "chain_getBlockHash"
          ? chain.final[Number(call.params[0])]
          : chain.blocks.get(call.params[AT[call.method]]);
      if (!chain.isFinal(block) || block.number > chain.floor(call.node, call.sent)) continue;
      const { intact, joinedAt } = chain.startOf(call);
      const isState = STATE_METHODS.includes(call.method);
      const oldest = isState ? chain.floor(call.node, call.got + UNTOLD_MILLIS) - STATES_KEPT : -1;
      // Joining brings the header and the state of one block, but not its body (spec N11).
      const firstHeld = call.method === "chain_getBlock" && joinedAt ? joinedAt + 1 : joinedAt;
      if (call.error?.code === 4001) {
        expect(!intact || block.number < joinedAt, call, "refuses a block that it holds as final");
      } else if (block.number > 0 && block.number < firstHeld) {
        expect(isState || call.result !== null, call, "denies a final block from before it joined");
      } else if (call.error?.code === 4002) {
        expect(
          block.number <= oldest || (isState && block.number < joinedAt),
          call,
          "pruned too soon",
        );
      } else {
        expect(!call.error && (isState || call.result !== null), call, "denies a final block");
      }
    }
  },
  doctor(history) {
    middle(history.answers("chain_getBlockHash").filter(({ params }) => params[0] < 9)).result =
      null;
  },
};

const knownErrors: Check = {
  name: "known-errors",
  judge(history, _, expect) {
    for (const call of history.all("call")) {
      const allowed = /^(system_(?!account)|tessera_s|.*_subscribe)/.test(call.method)
        ? []
        : call.method.startsWith("author_")
          ? [1010, 1014, 1016, 4001]
          : [4001, 4002, ...(STATE_METHODS.includes(call.method) ? [4003] : [])];
      const isAboutHead = call.method in AT && !call.params[AT[call.method]];
      const code = call.error?.code;
      expect(
        !code || (allowed.includes(code) && (code === 4001 || !isAboutHead)),
        call,
        "not in R3",
      );
    }
  },
  doctor(history) {
    middle(history.calls("system_health")).error = { code: 4001, message: "catching up" };
  },
};

const stateFeeds: Check = {
  name: "state-feeds",
  judge(history, chain, expect) {
    for (const { notices, ...stream } of history.streams("state_subscribeStorage")) {
      const told = new Map<Hex, Hex | null>();
      for (const { result } of notices) {
        for (const [key, value] of result.changes) {
          expect(told.get(key) !== value, { ...stream, result }, "a change that is none");
          told.set(key, value);
        }
        const block = chain.blocks.get(result.block);
        if (!block) continue;
        const isWhole = stream.params[0].every((key: Hex) => told.get(key) === valueIn(block, key));
        expect(isWhole, { ...stream, result }, "the changes do not add up to the state");
      }
    }
    for (const { notices, ...stream } of history.streams("state_subscribeRuntimeVersion")) {
      const versions = notices.map(({ result }) => result.specVersion);
      const isCurrent =
        chain.endOf(stream) < Infinity || versions.at(-1) === chain.final.at(-1)!.version;
      const onlyChanges = versions.every((version, index) => version !== versions[index - 1]);
      expect(isCurrent && onlyChanges, { ...stream, versions }, "wrong versions");
    }
  },
  doctor(history) {
    longest(history.streams("state_subscribeStorage")).notices.shift();
  },
};

export const READ_CHECKS = [
  rightAnswers("values", "state_getStorage", (call) => (call.result += "00")),
  rightAnswers("queries", "state_queryStorageAt", (call) => (call.result[0].changes[0][1] = null)),
  rightAnswers("proofs", "state_getReadProof", (call) => call.result.proof.splice(1)),
  rightAnswers("paged-keys", "state_getKeysPaged", (call) => call.result.push("0x00")),
  rightAnswers("versions", "state_getRuntimeVersion", (call) => (call.result.specVersion ^= 3)),
  blocks,
  noFalseAbsence,
  knownErrors,
  stateFeeds,
];
