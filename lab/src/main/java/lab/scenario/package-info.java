/**
 * What a scenario file says, and the plan that follows from it.
 *
 * <p>A plan is a pure function of the file, the seed and the list of hosts. Every host works out
 * the whole of it and then does its own share, so hosts need no channel between them, and the judge
 * can work it out once more to see what should have happened. The format is in docs/scenarios.md.
 */
package lab.scenario;
