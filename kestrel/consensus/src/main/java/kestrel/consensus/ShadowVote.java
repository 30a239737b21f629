package kestrel.consensus;

import kestrel.codec.BlockId;
import kestrel.codec.Position;
import kestrel.codec.VoteKind;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/** What this node would have voted with another's key, and what that key was seen to vote. */
public record ShadowVote(
    Key key, Position position, VoteKind kind, @Nullable BlockId would, @Nullable BlockId did) {}
