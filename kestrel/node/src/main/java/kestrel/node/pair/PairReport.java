package kestrel.node.pair;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a node whose keys a signer holds stands with it and with its partner.
 *
 * @param trouble why the signer cannot be reached, or null
 * @param oneClient whether one node of two is absent, which may be this one, or both are Kestrels
 * @param sameClient whether it is the latter
 * @param drafts whether this node builds the pair's blocks
 * @param dispute what the two disagree on, or null
 * @param barred the last transactions that were found to be disputed
 * @param report the last file that was written for {@code kestrel explain}
 */
public record PairReport(
    @Nullable String trouble,
    boolean partnerPresent,
    boolean oneClient,
    boolean sameClient,
    boolean drafts,
    @Nullable String dispute,
    long disputes,
    List<String> barred,
    @Nullable String report) {}
