/** Apache Ratis, run for exactly one incarnation over the node's own gRPC port. */
package dev.pmesh.control.raft;
