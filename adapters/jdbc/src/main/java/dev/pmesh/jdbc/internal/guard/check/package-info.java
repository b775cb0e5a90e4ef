/**
 * Asks the enforcer for verdicts on results and writes, and counts their flows. It sends no SQL.
 */
package dev.pmesh.jdbc.internal.guard.check;
