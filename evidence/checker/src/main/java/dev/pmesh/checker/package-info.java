/**
 * Judges what a run really did. It shares no code with the mesh, and works from where each payload
 * came from and from its own reading of the rules. See docs/workloads.md.
 */
package dev.pmesh.checker;
