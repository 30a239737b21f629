package kestrel.rpc.json;

/** Why a client was refused or dropped. */
public enum Refusal {
  ORIGIN,
  HOST,
  CONNECTIONS,
  DISPLACED,
  SUBSCRIPTIONS,
  REQUEST_SIZE,
  ANSWER_SIZE,
  BATCH_LENGTH,
  CALL_RATE,
  BACKLOG
}
