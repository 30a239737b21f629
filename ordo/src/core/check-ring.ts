/** The memory in which the node posts signatures, and other threads say which are valid. */

export const PLACES = 4096;
export const MAX_MESSAGE_BYTES = 256;
/** A key, a signature and the message's length come first. */
const MESSAGE_AT = 32 + 64 + 2;
const PLACE_BYTES = MESSAGE_AT + MAX_MESSAGE_BYTES;

/** Waking a thread can cost as much as a check, so none is woken for fewer. */
const CHECKS_PER_WAKING = 4;

/** A place's state has the count of its uses above these, so that a late verdict is not taken. */
const [REFUSED, WAITING, TAKEN, ACCEPTED] = [0, 1, 2, 3];

export type Question = [key: Buffer, message: Buffer, signature: Buffer];

export class CheckRing {
  /** The last is the next place to be posted in. */
  private readonly states: Int32Array;
  private readonly bytes: Buffer;

  constructor(readonly memory = new SharedArrayBuffer(4 + PLACES * (4 + PLACE_BYTES))) {
    this.states = new Int32Array(memory, 0, PLACES + 1);
    this.bytes = Buffer.from(memory, this.states.byteLength);
  }

  get nextPlace(): number {
    return Atomics.load(this.states, PLACES);
  }

  post(key: Buffer, message: Buffer, signature: Buffer): void {
    const { bytes, states, nextPlace: place } = this;
    const unused = (Atomics.load(states, place) | 3) + 1;
    Atomics.store(states, place, unused);
    bytes.set(key, place * PLACE_BYTES);
    bytes.set(signature, place * PLACE_BYTES + 32);
    bytes.set(message, bytes.writeUInt16LE(message.length, place * PLACE_BYTES + 96));
    Atomics.store(states, place, unused + WAITING);
    Atomics.store(states, PLACES, (place + 1) % PLACES);
    const earlier = Atomics.load(states, (place + PLACES - CHECKS_PER_WAKING) % PLACES);
    if (place % CHECKS_PER_WAKING === 0 && (earlier & 3) === WAITING)
      Atomics.notify(states, PLACES, 1);
  }

  wakeIfWaiting(): void {
    const last = Atomics.load(this.states, (this.nextPlace + PLACES - 1) % PLACES);
    if ((last & 3) === WAITING) Atomics.notify(this.states, PLACES, 1);
  }

  /** A copy. */
  read(place: number): Question {
    const all = Buffer.from(this.bytes.subarray(place * PLACE_BYTES, (place + 1) * PLACE_BYTES));
    const message = all.subarray(MESSAGE_AT, MESSAGE_AT + all.readUInt16LE(96));
    return [all.subarray(0, 32), message, all.subarray(32, 96)];
  }

  /** Gives its new state, or 0 if it was not waiting. */
  take(place: number): number {
    const state = Atomics.load(this.states, place);
    if ((state & 3) !== WAITING) return 0;
    const taken = state - WAITING + TAKEN;
    return Atomics.compareExchange(this.states, place, state, taken) === state ? taken : 0;
  }

  isTaken(place: number): boolean {
    return (Atomics.load(this.states, place) & 3) === TAKEN;
  }

  isAccepted(place: number): boolean {
    return (Atomics.load(this.states, place) & 3) === ACCEPTED;
  }

  /** Sleeps until something is posted there, and judges it unless another has taken it. */
  serve(place: number, accepts: (...question: Question) => boolean): void {
    while (this.nextPlace === place) Atomics.wait(this.states, PLACES, place);
    const taken = this.take(place);
    if (!taken) return;
    const verdict = accepts(...this.read(place)) ? ACCEPTED : REFUSED;
    Atomics.compareExchange(this.states, place, taken, taken - TAKEN + verdict);
  }
}
