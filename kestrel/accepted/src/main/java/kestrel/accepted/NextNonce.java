package kestrel.accepted;

/**
 * Where an account's run of nonces ends (R1.1).
 *
 * @param isFree false if a kept transaction has it, which only another fork or program could run
 */
public record NextNonce(long nonce, boolean isFree) {}
