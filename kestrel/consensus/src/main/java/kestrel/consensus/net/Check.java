package kestrel.consensus.net;

import java.util.List;
import java.util.function.Predicate;
import kestrel.codec.Heartbeat;
import kestrel.codec.Justification;
import kestrel.codec.ValidatorSet;
import kestrel.codec.Vote;
import kestrel.codec.wire.Hello;
import kestrel.consensus.Event;
import kestrel.consensus.PeerId;
import kestrel.consensus.ValidJustification;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;

/** Signatures that a peer sent, to be checked away from the thread that owns consensus. */
public sealed interface Check {
  PeerId peer();

  /** Does the work, on any thread. It stops at a bad signature, so garbage costs little. */
  Event.Checked run();

  record OfProofs(PeerId peer, List<Hello.Proof> proofs, Hash genesisHash, Key identity)
      implements Check {
    @Override
    public Event.Checked run() {
      return untilBad(this, proofs, proof -> proof.isValidlySigned(genesisHash, identity));
    }
  }

  record OfVotes(PeerId peer, List<Vote> votes) implements Check {
    @Override
    public Event.Checked run() {
      return untilBad(this, votes, Vote::isValidlySigned);
    }
  }

  record OfHeartbeats(PeerId peer, List<Heartbeat> heartbeats, Hash genesisHash) implements Check {
    @Override
    public Event.Checked run() {
      return untilBad(this, heartbeats, heartbeat -> heartbeat.isValidlySigned(genesisHash));
    }
  }

  record OfJustification(PeerId peer, Justification justification, long setId, ValidatorSet set)
      implements Check {
    @Override
    public Event.Checked run() {
      ValidJustification valid = ValidJustification.check(justification, setId, set).orElse(null);
      return new Event.Checked(this, valid == null ? 0 : justification.precommits().size(), valid);
    }
  }

  private static <T> Event.Checked untilBad(Check check, List<T> signed, Predicate<T> isGood) {
    int good = 0;
    while (good < signed.size() && isGood.test(signed.get(good))) {
      good++;
    }
    return new Event.Checked(check, good, null);
  }
}
