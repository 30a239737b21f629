package kestrel.node.monitor;

import kestrel.node.service.DisputeService;
import org.jspecify.annotations.Nullable;

/**
 * How a node whose keys a signer holds stands with it and with its partner.
 *
 * @param trouble why the signer cannot be reached, or null
 */
public record PairReport(
    @Nullable String trouble,
    boolean partnerPresent,
    long disputes,
    DisputeService.@Nullable LastDispute lastDispute) {}
