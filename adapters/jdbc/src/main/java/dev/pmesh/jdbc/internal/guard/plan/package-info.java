/**
 * Decides what the guard does, with no I/O. A {@link Plan} is what follows from a statement's text
 * and the schema. The {@link Planner} adds the policy and the values, and gives the {@link Steps}.
 *
 * <p>It rests on one fact: the label of a key only rises, because deletes leave tombstones. So
 * labels that are read after a statement cover all that the statement saw, without locks or a
 * shared snapshot.
 */
package dev.pmesh.jdbc.internal.guard.plan;
