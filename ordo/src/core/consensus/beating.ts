/** When a key signs a heartbeat, and what that carries (S7.1). */

import { ZERO_CHALLENGE, type Challenge } from "../codec/block.js";
import { UNTRUSTED, type Beat } from "../codec/votes.js";
import type { Signer } from "../signing/signer.js";
import { CLOCK_SPREAD_MILLIS } from "./clock.js";
import { commitmentOf } from "./commitments.js";
import type { Consensus } from "./consensus.js";
import type { Firing } from "./effects.js";

/** How far past F every key beats, which lets the others go on sealing (S4). */
const RENEW_UNITS = 4;

export function beat(node: Consensus): Firing | undefined {
  const { clock, heartbeats, set } = node;
  if (clock.slot < 0) return undefined;
  const { pendingChanges } = node;
  const mayBeat = ({ key }: Signer) => set.has(key) || node.isIncoming(key, pendingChanges);
  const due = node.dueForKeys((signer) => (mayBeat(signer) ? dueBeat(node, signer) : undefined));
  if (due.length === 0) return undefined;
  return due.map(({ signer, beat, roll }) => {
    signer.noteBeat(beat, clock.timer);
    if (!signer.pair) return { type: "wishBeat", key: signer.key, beat, roll };
    const heartbeat = signer.beat(node.genesis.hash, beat);
    heartbeats.hold(heartbeat);
    if (roll) node.rolls.hold({ heartbeat, values: roll });
    return { type: "beat", heartbeat, roll };
  });
}

/** With the list of the roll that it makes, if any (S7.3). */
type Due = { signer: Signer; beat: Beat; roll?: Challenge[] };

function dueBeat(node: Consensus, signer: Signer): Due | undefined {
  const { clock, heartbeats, rolls, slots } = node;
  const toAnswer = heartbeats
    .of(signer.key)
    .filter((held) => signer.isOthers(held) && signer.standingAt(node) !== UNTRUSTED);
  // A twin whose clock is a little ahead would hold no answer of a lower slot than its own.
  const latest = slots.at(clock.now + CLOCK_SPREAD_MILLIS);
  const slot = Math.max(clock.slot, ...toAnswer.map((it) => it.slot).filter((it) => it <= latest));
  const commitment = commitmentOf(node, signer);
  const value = valueToSend(node, signer, slot, {
    mustAnswer: toAnswer.length > 0,
    isCommitted: !!commitment,
  });
  if (!value) return undefined;
  const roll = rolls.toMake(signer.key, slot);
  const beat = {
    ...node.position,
    slot,
    head: rolls.headField(roll),
    challenge: commitment ?? value,
    standing: signer.standingAt(node),
  };
  return { signer, beat, roll };
}

function valueToSend(
  node: Consensus,
  signer: Signer,
  slot: number,
  { mustAnswer, isCommitted }: { mustAnswer: boolean; isCommitted: boolean },
): Challenge | undefined {
  const { clock, heartbeats, slots, tree } = node;
  const { lastBeat, shownAtTimer = -Infinity } = signer;
  // One of a later slot would hide a twin's answer to the first (S7.2).
  if (!signer.admitted && clock.timer < shownAtTimer + 2 * slots.T && !mustAnswer) return undefined;
  const own = signer.claimant!.value ?? node.challenge;
  if (signer.hasUnsentClaim && !isCommitted && heartbeats.of(signer.key).length <= 1) return own;
  if (lastBeat?.slot === slot) return undefined;
  const period = slots.periodOf(clock.slot);
  if (lastBeat && slots.periodOf(lastBeat.slot) === period && !mustAnswer) return undefined;
  const passedMillis = clock.now - slots.start(0) - period * slots.U;
  // One that came at the end of every slot would never be echoed.
  const mayCarry = node.set.has(signer.key) && slots.U - passedMillis > Math.floor(slots.U / 6);
  if (mayCarry && !isCommitted && signer.toCarry) return signer.toCarry;
  if (mustAnswer) return own;
  const mayNameBlock = slots.periodOf(tree.head.header.slot) === period;
  const mayWait = lastBeat && !mayNameBlock && passedMillis < Math.floor(slots.U / 2);
  if (mayWait && !node.rolls.toMake(signer.key, slot)) return undefined;
  if (!signer.admitted) return own;
  const lagSlots = Math.max(clock.slot - tree.finalized.header.slot, clock.finalityAge);
  return clock.isAheadOfConfirmed(clock.slot) || lagSlots >= slots.inSlots(RENEW_UNITS)
    ? ZERO_CHALLENGE
    : undefined;
}
