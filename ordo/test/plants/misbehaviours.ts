/** Planted bugs of consensus, and ways for a node to misbehave in a network. See plants.ts. */

import { sealHeader, ZERO_HASH, type Header } from "../../src/core/codec/block.js";
import { PRECOMMIT, PROPOSAL } from "../../src/core/codec/votes.js";
import { Consensus } from "../../src/core/consensus/consensus.js";
import { Rounds } from "../../src/core/consensus/rounds.js";
import { ValidatorSet } from "../../src/core/consensus/set.js";
import { BlockTree } from "../../src/core/consensus/tree.js";
import { hashOf } from "../../src/core/crypto.js";
import { Announces } from "../../src/network/announces.js";
import { Answerer } from "../../src/network/answers.js";
import { Folding } from "../../src/network/folding.js";
import { Keeping } from "../../src/network/keeping.js";
import { frame } from "../../src/network/link.js";
import type { Message } from "../../src/network/messages.js";
import { Network } from "../../src/network/network.js";
import { TransactionGossip } from "../../src/network/transactions.js";
import { Executor } from "../../src/node/executor.js";
import { Node } from "../../src/node/node.js";
import { Reports } from "../../src/node/reports.js";
import { patch, type Plant } from "./patch.js";
import { Signer } from "../../src/core/signing/signer.js";
import { Jobs } from "../../src/threads/jobs.js";

const WRONG_ROOT = { stateRoot: ZERO_HASH };

export const MISBEHAVIOURS: Record<string, Plant> = {
  "threshold-low": {
    about: "the threshold is one member too low",
    apply: () =>
      Object.defineProperty(ValidatorSet.prototype, "t", {
        get(this: ValidatorSet) {
          return Math.max(this.keys.length - this.f - 1, 1);
        },
      }),
  },
  "tie-break": {
    about: "of two blocks with the same number, the one that arrived first is better",
    apply: () => patch(BlockTree.prototype, "isBetter", (_, __, a, b) => a.number > b.number),
  },
  "vote-target": {
    about: "the candidate is on the head's chain, even if the last round's estimate is not",
    apply: () => patch(Rounds.prototype, "candidate", (_, rounds) => rounds["tree"].head.votable),
  },
  "no-cap-at-change": {
    about: "blocks past a change block are votable by the old set",
    apply: () => patch(BlockTree.prototype, "highestVotable", (_, __, block) => block),
  },
  "no-silence": {
    about: "every key votes as soon as the node starts, whatever its log",
    apply: () =>
      patch(Consensus.prototype, "startKeys", (honest, { signers }, isLaunch) => {
        honest(isLaunch);
        for (const signer of signers) {
          signer.startVoting();
          signer.shownAtTimer = -Infinity;
        }
      }),
  },
  "equivocate-votes": {
    about: "with each prevote and precommit, also signs one for the target's parent",
    apply: equivocateVotes,
  },
  "equivocate-blocks": {
    about: "seals two blocks in its slots: also an empty one, or else one with a wrong root",
    apply: equivocateBlocks,
  },
  "bad-block": { about: "authors blocks with a wrong state root", apply: authorBadBlocks },
  "forge-justification": {
    about: "claims higher finality, and serves a forged justification of the next block",
    apply: forgeJustifications,
  },
  "withhold-bodies": {
    about: "announces blocks, and gives their headers, but never their transactions",
    apply() {
      patch(Announces.prototype, "compact", (_, __, header) => {
        return frame({ type: "announce", header, entries: null });
      });
      patch(Answerer.prototype, "answer", function* (honest, _, request) {
        if (request.type === "getWitness" || request.type === "getMissing") return {};
        return yield* honest(
          request.type === "getBlocks" ? { ...request, bodies: false } : request,
        );
      });
    },
  },
  "pass-nothing-on": {
    about:
      "serves the chain, but takes no peer's transactions or challenge, and only says that it keeps copies",
    apply() {
      patch(TransactionGossip.prototype, "takeTransactions", () => {});
      patch(Folding.prototype, "takeChallenge", () => {});
      patch(Keeping.prototype, "keeping", function* (_honest, _keeping, _peer, { transactions }) {
        return transactions.map(hashOf);
      });
    },
  },
  "prune-early": {
    about: "serves no body that is over 16 blocks below its finalized one",
    apply: () =>
      patch(Answerer.prototype, "answer", function* (honest, answerer, request) {
        const answer = yield* honest(request);
        if (request.type !== "getBlocks") return answer;
        const oldest = answerer["node"].tree.finalized.header.number - 16;
        const { blocks } = answer as Message<"blocks">;
        return {
          blocks: blocks.map((it) => (it.header.number < oldest ? { ...it, body: null } : it)),
        };
      }),
  },
  "lie-state": {
    about: "flips a bit in one entry of every state range that it serves",
    apply: () =>
      patch(Answerer.prototype, "state", function* (honest, _, request) {
        const nodes = (yield* honest(request)).map((entry) => Buffer.from(entry));
        const victim = nodes.at(nodes.length >> 1);
        if (victim) victim[victim.length - 1] ^= 1;
        return nodes;
      }),
  },
};

function equivocateVotes(): void {
  patch(Reports.prototype, "accuse", () => {});
  patch(Signer.prototype, "notice", () => false);
  patch(Node.prototype, "carryOut", (honest, { blocks, consensus }, effect) => {
    if (effect.type === "voted" && effect.vote.kind !== PROPOSAL && effect.vote.targetNumber > 0) {
      const { vote } = effect;
      const targetHash = blocks.header(vote.targetHash)!.parentHash;
      const signer = consensus.signers.find(({ key }) => key === vote.key)!;
      consensus.hold(signer.sign({ ...vote, targetHash, targetNumber: vote.targetNumber - 1 }));
    }
    return honest(effect);
  });
}

function authorOf({ chain, consensus }: Node, header: Header) {
  return consensus.signer(chain.authorOf(header))!.pair!;
}

function equivocateBlocks(): void {
  patch(Reports.prototype, "accuse", () => {});
  patch(BlockTree.prototype, "add", (honest, _, header, status) => honest(header, status, true));
  patch(Node.prototype, "carryOut", async (honest, node, effect) => {
    await honest(effect);
    if (effect.type !== "sealed") return;
    const { header } = effect;
    const author = authorOf(node, header);
    const parent = node.store.header(header.parentHash)!;
    const empty = await node.chain.build({ ...header, parent, author: author.key }, []);
    if (empty.verdict !== "valid") return;
    const isSame = empty.header.bodyRoot === header.bodyRoot;
    node.blocks.add(sealHeader({ ...empty.header, ...(isSame && WRONG_ROOT) }, author), []);
  });
}

/** The node then executes its own block, and rejects it like everyone else. */
function authorBadBlocks(): void {
  patch(BlockTree.prototype, "add", (honest, _, header, status, isOwn) => {
    const isBad = header.stateRoot === ZERO_HASH;
    honest(header, isBad && status === "valid" ? "whole" : status, isOwn || isBad);
  });
  patch(Jobs.prototype, "drafted", (honest, _, built) => {
    const draft = honest(built);
    if (draft.verdict !== "valid") return draft;
    return { ...draft, header: { ...draft.header, ...WRONG_ROOT } };
  });
  patch(Executor.prototype, "commit", async (_, executor, header) => {
    executor["node"].blocks.add(header, executor["built"]!.draft.body);
  });
}

function forgeJustifications(): void {
  patch(Network.prototype, "status", (honest) => {
    const status = honest();
    return { ...status, finalizedNumber: status.headNumber + 1 };
  });
  patch(Answerer.prototype, "take", (honest, answerer, peer, request) => {
    if (request.type !== "getJustifications") return honest(peer, request);
    const node = answerer["node"].setMaxListeners(0);
    node.once("whole", (header) => {
      const { set, position, signers } = node.consensus;
      const { hash, number } = header;
      const target = { targetHash: hash, targetNumber: number };
      const own = signers.at(0)?.sign({ kind: PRECOMMIT, ...target, ...position });
      const signature = own?.signature ?? header.seal!;
      const precommits = set.keys.map((key) => ({ hash, number, signature, key }));
      const justification = { round: position.round, ...target, precommits, ancestry: [] };
      peer.send({ type: "justifications", id: request.id, justified: [{ header, justification }] });
    });
  });
}
