/**
 * What steps can do.
 *
 * <p>An action reads its own keys from the step's table when it is made, before anything runs, so a
 * mistake in a scenario costs no time. To add one, implement {@link lab.run.Action}, name it in
 * {@link lab.run.actions.Actions}, and describe it in docs/scenarios.md.
 */
package lab.run.actions;
