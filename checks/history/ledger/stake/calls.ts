// The staking calls of runtime/STAKE.md.

import { hasSmallOrder, isSigned } from "../../crypto.js";
import { concat, type Hex, uint } from "../../scale.js";
import { Failure } from "../events.js";
import { Key, MIN_BALANCE, type State } from "../state.js";
import type { Named } from "../transactions.js";
import { LEAST_BOND, NO_KEY, SERVING, SETTLED, Stake, type Staker } from "./records.js";

export function bond(state: State, sender: Hex, value: bigint): Failure | void {
  const stake = new Stake(state);
  const [account, staker] = [state.account(sender), stake.staker(sender)];
  if (!account || account.free < value + MIN_BALANCE) return Failure.InsufficientBalance;
  if (staker.incident !== 0) return Failure.Ejected;
  state.events.emit("Bonded", sender, uint(16, value));
  return move(stake, staker, value);
}

export function unbond(state: State, sender: Hex, value: bigint): Failure | void {
  const stake = new Stake(state);
  let staker = stake.staker(sender);
  if (!state.account(sender)) return Failure.InsufficientBalance;
  if (staker.key !== NO_KEY || stake.now < staker.freeAt) return Failure.Locked;
  if (staker.incident !== 0 && staker.incident !== SETTLED) {
    staker = { ...stake.settle(staker), incident: SETTLED };
  }
  const moved = value < staker.stake ? value : staker.stake;
  state.events.emit("Unbonded", sender, uint(16, moved));
  return move(stake, staker, -moved);
}

/** From `free` to the stake. */
function move(stake: Stake, staker: Staker, value: bigint): Failure | void {
  const account = stake.state.account(staker.id)!;
  stake.state.save({ ...account, free: account.free - value, reserved: account.reserved + value });
  const total = staker.stake + value;
  if (total === 0n) return stake.removeStaker(staker);
  return total < LEAST_BOND ? Failure.StakeTooSmall : stake.saveStaker({ ...staker, stake: total });
}

export function register(
  state: State,
  sender: Hex,
  { key, proof }: Named<"register">,
): Failure | void {
  const stake = new Stake(state);
  const staker = stake.staker(sender);
  if (staker.incident !== 0) return Failure.Ejected;
  if (staker.key === NO_KEY && stake.now < staker.freeAt) return Failure.Locked;
  if (!stake.mayStand(staker)) return Failure.StakeTooSmall;
  if (stake.key(key)) return Failure.KeyTaken;
  const message = concat(Buffer.from("tessera/owns"), state.genesisHash, sender);
  if (hasSmallOrder(key) || !isSigned(key, message, proof)) return Failure.BadProof;
  if (!stake.queue.withdraw(sender)) return Failure.Locked;
  stake.saveKey({ id: key, owner: sender, seen: 0, since: 0, freeAt: 0n });
  stake.saveStaker({ ...staker, key });
  state.events.emit("Registered", sender, key);
}

export function stepDown(state: State, sender: Hex): Failure | void {
  const stake = new Stake(state);
  const staker = stake.staker(sender);
  if (staker.key === NO_KEY) return Failure.NoKey;
  if (!stake.queue.withdraw(sender)) return Failure.Locked;
  stake.saveStaker({ ...staker, key: NO_KEY });
  state.events.emit("SteppedDown", sender);
}

export function release(state: State, id: Hex): Failure | void {
  const stake = new Stake(state);
  const key = stake.key(id);
  const seats = [...stake.list(Key.Validators), ...stake.list(Key.Elected)];
  if (key?.freeAt !== SERVING || seats.includes(id)) return Failure.NotStuck;
  stake.release([id], seats, stake.now + stake.lock);
}
