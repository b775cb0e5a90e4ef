/**
 * Runs the planner's steps. {@link Run} performs each duty, and {@link QuerySender}, {@link
 * WriteSender} and {@link PipedRun} carry the SQL. Not part of the API.
 */
package dev.pmesh.jdbc.internal.guard;
