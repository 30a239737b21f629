// Only the set in force can finalize its successor, so a set with no quorum stops finality until
// its members return. The set that was elected an epoch ago therefore takes over only if it has
// just answered the roll call. If it has not, it is forgotten, and another is elected.

import { sameBytes, span } from "./bytes";
import { Election } from "./elections";
import { Event, Events } from "./events";
import { clear, set, Span } from "./host";
import { Queue } from "./queue";
import { RollCall } from "./roll";
import { capacity, Seats } from "./seats";
import { recountSeated } from "./slashing";
import { Rules } from "./stakers";
import { ABSENT, get, Keys } from "./storage";

/** Returns the encoded set that this block announces, or `ABSENT`. */
export function closeEpoch(number: u32, now: u64, rules: Rules, events: Events): Span {
  const roll = new RollCall(number, rules);
  const queue = new Queue();
  clear(Keys.queue());
  const stored = get(Keys.validators());
  const serving = Seats.read(stored, new Seats());
  const next = get(Keys.elected());
  const elected = Seats.read(next == ABSENT ? stored : next, serving);
  recountSeated(serving, elected, now, rules.lock, events);
  keepReturned(serving, elected, roll);
  const handsOver = roll.hasQuorum(elected);
  if (!handsOver && !roll.hasQuorum(serving)) {
    set(Keys.stalled(), span(0, 0));
    return ABSENT;
  }

  const winner = handsOver ? elected : serving;
  const loser = handsOver ? serving : elected;
  for (let index: u32 = 0; index < loser.count; index++) {
    const seat = loser.at(index);
    if (!seat.isInBoth) seat.release(now + rules.lock, winner.hasOwner(seat.key.owner));
  }
  const incoming = winner.encode();
  const isNew = !sameBytes(incoming, stored);
  if (isNew) {
    set(Keys.validators(), incoming);
    events.emit(Event.NewValidators).u32(winner.count);
  }

  new Election(winner, roll, queue).hold(events);
  return isNew ? incoming : ABSENT;
}

/** A larger set tolerates more faults, so an evicted member that has come back takes a spare seat. */
function keepReturned(serving: Seats, elected: Seats, roll: RollCall): void {
  const most = capacity();
  for (let index: u32 = 0; index < serving.count && elected.count < most; index++) {
    const seat = serving.at(index);
    if (!seat.isInBoth && roll.isPresent(seat.key) && seat.owner.standsWith(seat.key)) {
      seat.isInBoth = true;
      elected.add(seat);
    }
  }
}
