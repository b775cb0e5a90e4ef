/** Ends a write that would outlast its lease. */
package dev.pmesh.weaver.deadlines;
