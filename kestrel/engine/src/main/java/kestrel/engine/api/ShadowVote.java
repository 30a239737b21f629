package kestrel.engine.api;

import kestrel.crypto.Key;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import org.jspecify.annotations.Nullable;

/** What this node would have voted with another's key, and what that key was seen to vote. */
public record ShadowVote(
    Key key, Position position, VoteKind kind, @Nullable BlockId would, @Nullable BlockId did) {}
