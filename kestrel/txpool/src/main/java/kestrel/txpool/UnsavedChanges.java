package kestrel.txpool;

import java.util.List;
import kestrel.crypto.Hash;

/**
 * What a restart must learn of the accepted transactions (R5). A replacement and what it replaced
 * are always in the same changes.
 */
public record UnsavedChanges(List<SavedTransaction> kept, List<Hash> letGo) {}
