/** Ends a write that would outlast its lease. */
package dev.pmesh.enforcer.internal.deadlines;
