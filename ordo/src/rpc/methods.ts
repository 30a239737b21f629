/** The methods of R1. */

import { digestItems, extrinsics, type Hash, type Header } from "../core/codec/block.js";
import { encode, toHex } from "../core/codec/scale.js";
import { Justification } from "../core/codec/votes.js";
import { hashOf } from "../core/crypto.js";
import { CLIENT, type Node } from "../node/node.js";
import { history } from "../signing/folder.js";
import { Recording } from "../core/trie/proof.js";
import { keyAfter } from "../core/trie/trie.js";
import { chainNameIn } from "./chain-name.js";
import type { Work } from "./clients.js";
import { asBytes, asHash, asKeys, asNumber, RpcError } from "./params.js";
import { nextNonce, nonceFate, pending, presentSlot, requireCaughtUp } from "./payments.js";
import { query } from "./queries.js";
import { runtimeVersion } from "./version.js";
import { Lacking } from "./waits.js";

/** Of the values in one answer, and of the answers in one batch. */
export const MAX_ANSWER_BYTES = 2 ** 25;

/** R3.3: a node whose F is this old cannot tell what is yet to come. */
const BEHIND_UNITS = 4;

export function headerJson(header: Header) {
  return {
    parentHash: header.parentHash,
    number: "0x" + header.number.toString(16),
    stateRoot: header.stateRoot,
    extrinsicsRoot: header.bodyRoot,
    digest: { logs: digestItems(header).map(toHex) },
  };
}

function hexOrNull(value: Buffer | null | undefined) {
  return value ? toHex(value) : null;
}

/** One key a step. `read` says how many bytes it has added to the answer. */
function* readingEach(keys: Buffer[], read: (key: Buffer) => number): Work<void> {
  let total = 0;
  for (const key of keys) {
    const hexBytes = 2 * read(key);
    total += hexBytes;
    if (total > MAX_ANSWER_BYTES) throw new RpcError("internal", "the answer is too large");
    yield hexBytes;
  }
}

/** Of all the keys, or of those whose values were different in an `earlier` block. */
export function* storageChanges({ store }: Node, header: Header, keys: Buffer[], earlier?: Header) {
  const state = store.state(header);
  const changes: (string | null)[][] = [];
  yield* readingEach(keys, (key) => {
    if (earlier && state.agreesWith(store.state(earlier), key)) return 0;
    const value = state.get(key);
    changes.push([toHex(key), hexOrNull(value)]);
    return key.length + (value?.length ?? 0);
  });
  return { block: header.hash, changes };
}

export type Methods = Record<string, (...params: unknown[]) => unknown>;

export function methods(node: Node): Methods {
  const chainName = () => chainNameIn(node.store.state(node.told.finalized));
  const { blocks, consensus, store, tree } = node;

  /** A valid block, by default the head. S9: only a finalized one, until the node is caught up. */
  function find(at: unknown): Header | undefined {
    const hash = at === undefined ? undefined : asHash(at);
    const header = hash && store.isValid(hash) ? store.header(hash) : undefined;
    if (!header || !blocks.isFinal(header)) requireCaughtUp(node);
    return hash ? header : tree.head.header;
  }

  /** R3.3: a block that it lacks may be one that it has let go, or has yet to get. */
  function held(at: unknown): Header {
    return find(at) ?? lack(at, new RpcError("pruned", "this node does not hold that block"));
  }

  function lack(at: unknown, error: RpcError): never {
    const hash = asHash(at);
    throw new Lacking(
      () => store.isValid(hash),
      () => {
        throw error;
      },
    );
  }

  function notYet(): null {
    const { slots } = consensus;
    if (presentSlot(node) < tree.finalized.header.slot + slots.inSlots(BEHIND_UNITS)) return null;
    throw new RpcError("cutOff", "its last finalized block is old, so others may have more");
  }

  function withState(at: unknown): Header {
    return find(at) ?? lack(at, new RpcError("unknownBlock"));
  }

  function blockHash(at: unknown): Hash | null {
    const number = at === undefined ? undefined : asNumber(at);
    if (number === undefined || number > tree.finalized.header.number) requireCaughtUp(node);
    const head = tree.head.header;
    const [hash] = blocks.chainFrom(number ?? head.number, 1);
    if (hash || number === undefined) return hash;
    if (number - head.number > presentSlot(node) - head.slot) return notYet();
    throw new Lacking(() => tree.head.header.number >= number, notYet);
  }

  const storage = (key: unknown, at: unknown) => store.state(withState(at)).get(asBytes(key));

  return {
    chain_getBlockHash: blockHash,
    chain_getHead: blockHash,
    chain_getFinalizedHead() {
      requireCaughtUp(node);
      return tree.finalized.header.hash;
    },
    chain_getHeader: (at) => headerJson(held(at)),
    chain_getBlock(at) {
      const header = held(at);
      const all = extrinsics(store.body(header.hash)!, header.inherent).map(toHex);
      return { block: { header: headerJson(header), extrinsics: all }, justifications: null };
    },
    state_getStorage: (key, at) => hexOrNull(storage(key, at)),
    state_getStorageAt: (key, at) => hexOrNull(storage(key, at)),
    state_getStorageHash(key, at) {
      const value = storage(key, at);
      return value && hashOf(value);
    },
    *state_getKeysPaged(prefixParam, countParam, afterParam, at) {
      const prefix = asBytes(prefixParam ?? "0x");
      const count = asNumber(countParam, 1000);
      const next = afterParam === undefined ? prefix : keyAfter(asBytes(afterParam));
      const keys = [];
      for (const key of store.state(withState(at)).keys(next.compare(prefix) > 0 ? next : prefix)) {
        if (keys.length === count || !key.subarray(0, prefix.length).equals(prefix)) break;
        keys.push(toHex(key));
        yield 2 * key.length;
      }
      return keys;
    },
    *state_queryStorageAt(keys, at) {
      return [yield* storageChanges(node, withState(at), asKeys(keys))];
    },
    *state_getReadProof(keys, at) {
      const header = withState(at);
      const recording = new Recording(store.state(header));
      yield* readingEach(asKeys(keys), (key) => {
        const before = recording.bytes;
        recording.trie.get(key);
        return recording.bytes - before;
      });
      return { at: header.hash, proof: recording.proof().map(toHex) };
    },
    state_getMetadata: (at) =>
      hexOrNull(node.chain.customSection(withState(at), "tessera_metadata")),
    state_getRuntimeVersion: (at) => runtimeVersion(node, withState(at)),
    // polkadot-api sends no data as an empty string.
    state_call: (name, data, at) =>
      query(node, name, asBytes(data === "" ? "0x" : data), withState(at), at === undefined),
    author_pendingExtrinsics: () => pending(node),
    system_accountNextIndex: (account) => nextNonce(node, account, Number),
    system_chainType: () => "Live",
    system_chain: () => chainName().name,
    system_name: () => CLIENT.name,
    system_version: () => CLIENT.version,
    system_properties: () => ({
      ss58Format: 42,
      tokenDecimals: 12,
      tokenSymbol: chainName().token,
    }),
    system_health: () => ({
      peers: node.peers.size,
      isSyncing: !consensus.answersClients,
      shouldHavePeers: node.config.bootNodes.length > 0,
    }),
    tessera_justification(hash) {
      const header = held(asHash(hash));
      const justification = blocks.justification(header);
      if (justification) return toHex(encode(Justification, justification));
      if (!blocks.isFinal(header))
        return header.number > tree.finalized.header.number ? notYet() : null;
      if (header.number === 0) return null;
      throw new RpcError("pruned", "it is final, but this node holds no justification of it");
    },
    tessera_nonceFate: (account, nonce) => nonceFate(node, account, nonce),
    tessera_status: () => status(node),
    tessera_blockTimes(hash) {
      find(asHash(hash));
      return blocks.times.get(asHash(hash));
    },
  };
}

/** R4: only on the operator's listener. */
export function operatorMethods({ store, signing }: Node): Methods {
  return { tessera_signingHistory: () => history(store.genesis.hash, signing?.own ?? []) };
}

function status(node: Node) {
  const { consensus, tree, signing, pairing, peers, divergence, records, store } = node;
  const { expiry, set } = consensus;
  const change = store.lastChange(tree.finalized.header.hash);
  const summary = ({ hash, number, stateRoot }: Header) => ({ hash, number, stateRoot });
  const progress = { head: summary(tree.head.header), finalized: summary(tree.finalized.header) };
  return {
    client: CLIENT.name,
    caughtUp: consensus.answersClients,
    ...(consensus.answersClients ? progress : { head: null, finalized: null }),
    progress,
    expired: expiry.hasExpired,
    checkpoint: `${set.id}:${change.hash}:${expiry.slotText}`,
    set: set.id,
    round: consensus.rounds.current,
    peers: peers.size,
    alarm: consensus.rounds.alarm || !!records.conflict || !!pairing?.pair.dispute,
    divergence: divergence ?? null,
    keys: (signing?.own ?? consensus.signers.map(({ log }) => log)).map(({ key, trusted }) => {
      return { key, voting: node.votesWith(key), trusted };
    }),
  };
}
