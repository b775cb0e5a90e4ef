/**
 * Plans, runs and checks statements, behind the JDBC interfaces. Not part of the API.
 *
 * <p>It rests on one fact: the label of a key only rises, because deletes leave tombstones. So
 * labels that are read after a statement cover all that the statement saw, without locks or a
 * shared snapshot.
 */
package dev.pmesh.jdbc.internal.guard;
