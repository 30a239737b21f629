package kestrel.wallet;

import java.util.Arrays;
import java.util.Map;

/** Why a call failed, in words for whoever sent it. */
public enum CallError {
  ABORTED(0, "it aborted, as an upgrade does whose code is not a valid program"),
  INSUFFICIENT_BALANCE(0x0102, "the account has too little that is free"),
  EXISTENTIAL_DEPOSIT(0x0103, "that is too little to open an account"),
  EXPENDABILITY(0x0104, "the account would be left with less than the minimum"),
  LOCKED(0x0600, "the stake is locked: step down, and wait for the lock to end"),
  STAKE_TOO_SMALL(0x0601, "the stake would be too small"),
  KEY_TAKEN(0x0602, "that voting key has been registered before: generate a new one"),
  BAD_PROOF(0x0603, "the proof was made for another account or another chain"),
  NO_KEY(0x0604, "the account has no voting key"),
  EJECTED(0x0605, "one of the account's keys signed twice, so it can only withdraw"),
  NOT_STUCK(0x0606, "that key has a seat, or has been released already"),
  NOT_AUTHORIZED(0x0700, "the sender is not on the council, or too few members have approved"),
  TOO_EARLY(0x0701, "that block gives less than the notice"),
  BAD_COUNCIL(0x0702, "the members must differ, and the threshold be from 2 to their number"),
  NOT_NEWER(0x0703, "the program's spec_version is not above the running one's"),
  NO_METADATA(0x0704, "the program has no metadata, which clients need"),
  NOT_SCHEDULED(0x0705, "no upgrade was scheduled by then: it may have come into force"),
  NOT_UPLOADED(0x0706, "a chunk of the program is missing: run kestrel council upload"),
  TOO_LARGE(
      0x0707,
      "that block lacks the fuel to enact so large a program: try one that holds no election"),
  MINIMUM_THRESHOLD(0x0b00, "a multisig's threshold must be at least 2"),
  ALREADY_APPROVED(0x0b01, "the sender has approved already, or no more approvals are needed"),
  TOO_FEW_SIGNATORIES(0x0b03, "the multisig has too few signatories for its threshold"),
  SIGNATORIES_OUT_OF_ORDER(0x0b05, "the other signatories must differ, and ascend"),
  SENDER_IN_SIGNATORIES(0x0b06, "the sender is listed among the other signatories"),
  NOT_FOUND(0x0b07, "the multisig has no such open operation"),
  NOT_OWNER(0x0b08, "only whoever opened the operation may cancel it"),
  NO_TIMEPOINT(0x0b09, "the operation is open, so an approval must say when it was opened"),
  WRONG_TIMEPOINT(0x0b0a, "the operation was opened in another block"),
  UNEXPECTED_TIMEPOINT(0x0b0b, "the operation is not open: it may have run, or been cancelled"),
  FUTURE(0x0c01, "the sponsored call's nonce is ahead of its signer's"),
  STALE(0x0c02, "the sponsored call's nonce has been used"),
  EXPIRED(0x0c03, "the sponsored call's last block has passed"),
  UNKNOWN(-1, "the program gave an error that this version does not know");

  private static final Map<Integer, String> PALLETS =
      Map.of(1, "Balances.", 6, "Staking.", 7, "Upgrade.", 11, "Multisig.", 12, "MetaTx.");

  private final int index;
  private final String explanation;

  CallError(int index, String explanation) {
    this.index = index;
    this.explanation = explanation;
  }

  /** From an event of the kind {@link ProgramEvent.Kind#EXTRINSIC_FAILED}. */
  public static CallError of(ProgramEvent failure) {
    byte[] fields = failure.fields();
    int index = fields[0] == 0 ? 0 : (fields[1] & 0xff) << 8 | (fields[2] & 0xff);
    return Arrays.stream(values()).filter(each -> each.index == index).findAny().orElse(UNKNOWN);
  }

  /**
   * By its name in the program's metadata, after its pallet's: others have a {@code NotFound} too.
   */
  public static CallError named(String name) {
    return Arrays.stream(values())
        .filter(each ->
            (PALLETS.getOrDefault(each.index >> 8, "") + each.name().replace("_", ""))
                .equalsIgnoreCase(name))
        .findAny()
        .orElse(UNKNOWN);
  }

  public String explanation() {
    return explanation;
  }
}
