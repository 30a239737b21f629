package kestrel.protocol.signing;

import java.util.List;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.Word;

/** What the signer let out for one batch of orders, each list in the orders' order. */
public record SigningResult(
    List<Vote> cast,
    List<Vote> repeated,
    List<Header> sealed,
    List<Heartbeat> heartbeats,
    List<Word> words) {}
