/**
 * The node's TOML file (docs/configuration.md).
 *
 * <p>A misspelt setting is refused rather than ignored: {@code auto_resum = false} must not leave
 * an operator believing that a safeguard is on.
 */
package kestrel.node.config;
