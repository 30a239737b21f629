/**
 * Data folders as earlier commits wrote them, which today's nodes must open.
 *
 * <p>{@link lab.samples.SampleCommand} runs a small network of a commit, packs its folders, and
 * notes what that commit's nodes say when they open them. A test asks today's nodes the same.
 */
package lab.samples;
