package kestrel.engine.api;

import java.util.List;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.SignedMessage;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.GoodSignatures;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Roll;

/** Signatures that a peer sent, to be checked away from the thread that owns consensus. */
public sealed interface SignatureCheck {
  PeerId peer();

  /** Does the work, on any thread. It stops at a bad signature, so garbage costs little. */
  Event.Checked run();

  record OfProofs(PeerId peer, List<Hello.Proof> proofs, Hash genesisHash, Key identity)
      implements SignatureCheck {
    @Override
    public Event.Checked run() {
      byte[] message = Hello.Proof.message(genesisHash, identity);
      return untilBad(
          this, proofs, proof -> new SignedMessage(proof.key(), message, proof.signature()));
    }
  }

  record OfVotes(PeerId peer, List<Vote> votes) implements SignatureCheck {
    @Override
    public Event.Checked run() {
      return untilBad(this, votes, Vote::signed);
    }
  }

  record OfHeartbeats(PeerId peer, List<Heartbeat> heartbeats, Hash genesisHash)
      implements SignatureCheck {
    @Override
    public Event.Checked run() {
      return untilBad(
          this,
          heartbeats,
          each ->
              new SignedMessage(each.member(), each.beat().message(genesisHash), each.signature()));
    }
  }

  record OfWords(PeerId peer, List<Word> words, Hash genesisHash) implements SignatureCheck {
    @Override
    public Event.Checked run() {
      return untilBad(this, words, word -> word.signed(genesisHash));
    }
  }

  record OfRoll(PeerId peer, Roll roll, Hash genesisHash) implements SignatureCheck {
    @Override
    public Event.Checked run() {
      return new Event.Checked(this, roll.heartbeat().isValidlySigned(genesisHash) ? 1 : 0, null);
    }
  }

  record OfJustification(PeerId peer, Justification justification, long setId, ValidatorSet set)
      implements SignatureCheck {
    @Override
    public Event.Checked run() {
      ValidJustification valid = ValidJustification.check(justification, setId, set).orElse(null);
      return new Event.Checked(this, valid == null ? 0 : justification.precommits().size(), valid);
    }
  }

  private static <T> Event.Checked untilBad(
      SignatureCheck check, List<T> signed, Function<T, SignedMessage> toMessage) {
    return new Event.Checked(check, GoodSignatures.count(signed, toMessage), null);
  }
}
