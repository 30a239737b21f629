/** Validating many transactions for the pool (X7), so that their signatures share a batch. */

import type { Body, Params, Transaction } from "../core/codec/block.js";
import { MAX_TRANSACTION_BYTES } from "../core/execution/execution.js";
import { placesOf } from "../core/execution/places.js";
import { askToValidate, validationIn } from "../core/execution/validation.js";
import type { Answer, Asked } from "../core/execution/validation.js";
import type { Assumption } from "../core/sandbox/machine.js";

/** Gives each one's answer and its time, which its origin pays for (N4). */
export function validateTogether(asked: Asked, params: Params, transactions: Body) {
  let lastMillis = performance.now();
  const lap = () => -lastMillis + (lastMillis = performance.now());
  function ask(transaction: Transaction, assumed?: Assumption[]): Answer {
    if (transaction.length > MAX_TRANSACTION_BYTES) return { refused: "malformed" };
    return validationIn(askToValidate(asked, transaction, assumed));
  }

  const tried = transactions.map((transaction) => {
    const assumed: Assumption[] = [];
    return { transaction, assumed, answer: ask(transaction, assumed), millis: lap() };
  });

  // Those that spoil a batch pay for all of it.
  const all = tried.flatMap(({ assumed }) => assumed);
  const doubted = all.filter(({ isAccepted }) => !isAccepted).length;
  const millisEach = lap() / (doubted || all.length || 1);

  return tried.map(({ transaction, assumed, answer, millis }) => {
    const charged = assumed.filter(({ isAccepted }) => doubted === 0 || !isAccepted).length;
    if (!assumed.every(({ isValid }) => isValid)) answer = ask(transaction);
    if ("sender" in answer) answer.places = placesOf(asked, params, transaction);
    return { answer, millis: millis + charged * millisEach + lap() };
  });
}
