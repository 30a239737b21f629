package kestrel.engine.validator;

import kestrel.crypto.Key;

/** Where one of the node's own keys stands (S2, S5, S6). */
public record KeyState(
    Key key, boolean member, boolean trusted, boolean voting, boolean contested) {}
