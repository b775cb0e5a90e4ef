/** What the roots agree on, as a deterministic state machine with no Raft in it. */
package dev.pmesh.control.ledger;
