package kestrel.signer;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;

/** One machine's two disks, and a validator's key. */
final class Machine {
  static final Hash GENESIS = Hash.of(new byte[] {1});
  static final byte[] SEED = new byte[32];
  static final Key KEY = Signer.keyOf(SEED);

  MemoryDisk logDisk = new MemoryDisk();
  MemoryDisk mirrorDisk = new MemoryDisk();

  /** A machine on which the key has just been generated. */
  static Machine trusted() throws SignerException {
    Machine machine = new Machine();
    try (SlashingProtection logs = machine.openLogs()) {
      logs.trust(List.of(KEY));
    }
    return machine;
  }

  /** The file that every process with this key wrote, up to release 0.2.0. */
  static String commonMirrorName() {
    Hash keys = Hash.of(new ScaleWriter().list(List.of(KEY), ScaleWriter::key).toBytes());
    return GENESIS.toString().substring(2, 26) + "-" + keys.toString().substring(2, 26) + ".mirror";
  }

  static Ballot ballot(long round, VoteKind kind, int target) {
    return new Ballot(new Position(7, round), kind, new BlockId(new Hash(0, 0, 0, target), target));
  }

  static List<SigningRequest> prevote(long round, int target) {
    return List.of(new SigningRequest.Cast(KEY, ballot(round, VoteKind.PREVOTE, target)));
  }

  /** Starts a process, after a power cut. */
  Signer start() throws SignerException {
    cutPower(0);
    return Signer.open(GENESIS, List.of(SEED), logDisk, mirrorDisk, true);
  }

  SlashingProtection openLogs() throws SignerException {
    cutPower(0);
    return SlashingProtection.open(GENESIS, List.of(KEY), logDisk, mirrorDisk, true);
  }

  SigningLog logAtStart() throws SignerException {
    return start().logs().getFirst();
  }

  void cutPower(int tornBytes) {
    logDisk.cutPower(tornBytes);
    mirrorDisk.cutPower(tornBytes);
  }
}
